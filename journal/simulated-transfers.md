# Transfers in the simulator, and tests that can fail

## The problem

The simulator joined each body before delivering it, and its segments of 500 to 1,300 random bytes fit one block. Twenty
seeds never allocated a block, passed a segment through or diverted a download. One generator served the whole run, so any
new message changed every later fault. Removing four safety checks failed no test, and CI checked three of 21 mutants.

## Large segments

| Option | Result |
|---|---|
| Segments of many megabytes | Not tried. The oracle compares every copy at each commit, and caps and caches would have to grow too. |
| A block size in `Environment` | Not tried. About ten constants depend on the size, and each would become an option that only tests set. |
| Scale the constants for the run | Chosen. Link rates scale too, so timeouts that derive from throughput keep their real durations. |

Line coverage of seeds 0 to 19, before compression: `store/incoming.py` 99%, `store/blocks.py` 94%, `node/fetcher.py` 99%,
`node/source_load.py` and `node/upload_attempt.py` 100%, `node/hedging.py` 97%, and the pass-through 89%. Those seeds took
4.28 million steps and 150 CPU seconds, against 4.01 million and 152 before, both on a saturated machine.

## Wrong guesses

- **Reserving link time when a piece is written.** A refused upload then kept the link busy with its whole window, and
  retries filled a slow link 22 s ahead, until a drain missed its deadline. TCP drops unsent bytes at a reset. A connection
  now reserves one piece at a time.
- **Scaling every run.** Two scripts count on their segments' sizes, and compression kept them under their caps. Scripts now
  keep the constants of production unless they ask.
- **Failing on a missing constant.** One rename failed three seeds in four. It now fails one test.
- **Keeping the cap.** Compression halved the cap prunes, to 105 in 200 seeds. A cap of 20,000 bytes instead of 25,000 gives 226.
- **A full disk as the only cause of a pass-through.** 3 of 20 scaled seeds ran one. With a fault that fills only the cache,
  3 of 10 do.

New generators also exposed two scripted tests that depended on a race. They failed in 2 of 8 other seeds with the old
simulator too, and now fix the order of their race.

## Mutants

A seed that detects a mutant changes with the protocol, and some mutants needed over 100 seeds. A scripted scenario takes
a few seconds, and a mutant must fail it with a named error, so that an import error does not count as a detection.

The first scenario for `R16-generation` returned a site's old disk, and passed with the mutant: the site's stored report
reveals the same rollback. A hub has no such report, so the scenario uses a hub.

## Pausing background checks

Suspending a check could leave it holding a segment's lock, and block the request under test. The hook cancels the step
instead, as a shutdown does. It covers the check of second copies too, which also notices a missing or truncated file.
The hook is opt-in, so that other tests run the unmodified process.
