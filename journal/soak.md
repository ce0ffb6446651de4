# What the soak test found

No test ran a node for more than a few minutes, so a slow leak could not show. `python -m benchmarks.soak` does;
[Testing](../benchmarks/soak/README.md) has its load and its rule. The runs below are single runs on an 8-core
virtual machine with one ext4 disk.

## The rule

Comparing the end of a run with its start would flag every warm-up: a hub's private memory rose from 165 to 254 MB in
the first seven minutes. So the first third is ignored, and the medians of the other two are compared. The restart
schedule repeats every 20 minutes, so that in an hour both thirds have the same faults. The tolerances were set before
the first run.

The rule has a floor. At 250 MB it allows 17 MB between thirds, so an hour's run passes a leak of under 50 MB an hour.
Read the twelve windows as well as the verdict.

## A leak in pyroaring

The first run (`07727f3`, 20 minutes, 11,931 segments) failed on two figures: the private memory of both hubs that never
restart, 258 to 276 MB and 239 to 258 MB. Every delivery check passed.

| Guess | Measurement | Result |
|---|---|---|
| Python objects accumulate | `sys.getallocatedblocks()` stayed between 192,000 and 211,000 | Wrong |
| The HTTP client's allocator retains buffers | Its region held 77, 73 and 80 MB at minutes 5, 11 and 16 | Wrong |
| SQLite's page cache fills | The whole database had 0.8 MB | Wrong |
| The glibc heap fragments | It grew from 27 to 43 MB in that period, but its free chunks held only 4 MB | Wrong |
| Native code leaks | A walk of that heap found 112,720 live chunks of 224 bytes in a hub, and 21,098 in a site | Right |

The chunks had the layout of a CRoaring 64-bit iterator without a value. A loop over 52 bitmap operations, each
measured with `mallinfo2`, narrowed it down: pyroaring 1.2.0, the latest release, does not free a `BitMap64` iterator
that yields nothing. That happens for an empty bitmap, and for `iter_equal_or_larger` past the maximum. A hub lost
1.6 MB a minute, or 2.3 GB a day at this load. A site lost 0.3 MB a minute, which the rule did not flag.

A guard at each loop would last until the next loop is written. Instead, `catalog/bitmap.py` overrides the two methods
in a subclass, which the library's operations preserve, and ruff refuses any other import of pyroaring.

## After the fix

The second run (`536764b`, 18 minutes, 10,524 segments) also contains other changes. The first hub's main glibc heap
had 17.0 MB at minutes 5 and 17. Its live chunks grew by 0.8 MB, of which 0.5 MB have the size of SQLite pages. Every
delivery check passed, but **two figures were still not flat**:

| Private memory, MB, until minute | 3 | 6 | 9 | 12 | 15 | 18 | Middle third | Last third | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| hub-1 | 216 | 236 | 231 | 241 | 242 | 238 | 235 | 240 | Flat |
| hub-2 | 198 | 224 | 226 | 224 | 242 | 252 | 223 | 246 | Not flat |
| agent-1, 4 saves a second | 49.6 | 51.4 | 51.4 | 55.2 | 55.3 | 50.7 | 54.7 | 55.2 | Flat |
| agent-5, 0.5 saves a second | 38.9 | 42.3 | 46.0 | 55.5 | 55.5 | 60.3 | 46.0 | 55.5 | Not flat |

Neither is explained, since those two heaps were not inspected. A leak for each operation is unlikely, because hub-1
and agent-1 run the same code with as much load or more. The untested guess is that allocators retain the peak of a
burst: hub-2 rose when it gained two threads, and the other agents' memory steps both ways by up to 9 MB.
The tolerances were not changed.

## A failure at c3d90ab

One-hour runs at `5e72141` and `d2967c3` had passed, with hubs ending at 261 to 273 MB, although one hub gained 20 MB and
one site 40 MB in the last 30 minutes. At `c3d90ab` the hubs ended at 328 and 353 MB, and one hub and one site exceeded the
allowed growth. Both had started two or three more threads. The suspect is the larger `malloc` thresholds, with which
each thread's arena keeps up to 16 MB of free memory.

Three 9-minute runs side by side point the same way, but are too short to show flatness. The hubs ended at 269 and 280 MB
unchanged, at 221 and 235 MB without the thresholds, and at 202 and 210 MB with `MALLOC_ARENA_MAX=2`. In each, a site
still grew by 12 to 20 MB. Their final checks were void: they shared one `--output`, and so read each other's saves.

## One arena

`mallinfo2` confirmed the suspect. After three minutes of the soak, a hub had 10 MB of live `malloc` memory in each of these:

| Variant | glibc's arenas, MiB | Private memory, MiB |
|---|---|---|
| `malloc_trim` every 5 s | 78 | 240 |
| `M_ARENA_MAX` of 1, set after the HTTP client had started its threads, and so without effect | 90 | 243 |
| **The same, set before them** | 24 | 201 |

The pool of blocks also kept its peak of up to 48 MiB, so it now unmaps one block every 5 s. That gain was not measured
alone. With both changes, a hub's peak in the one-machine storm fell from 591-673 MB to 333-350 MB. In three alternating
pairs, one save took 108, 171 and 104 ms before, and 98, 233 and 95 ms after; the host was busy during the second pair.

## A failure at 63edc52

Memory was flat for an hour: hubs went from 197 to 200 and from 194 to 197 MB between the thirds, and sites from 159 to 162
and from 154 to 158. All six median latencies were not:

| agent-1, ms, until minute | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 | 60 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Save under 2 MiB | 211 | 137 | 77 | 90 | 85 | 69 | 67 | 46 | 48 | 84 | 190 | 186 |
| Pull | 66 | 60 | 23 | 26 | 25 | 19 | 21 | 15 | 15 | 26 | 65 | 67 |

A fault run shared the machine for the first eight minutes, and package installations around minute 20. Nothing known did
at the end. The rise was a step between minutes 47 and 49, and as large at two sites that restart every 200 s. That
suggests the virtual machine's host rather than an aging process, but proves nothing: the soak recorded neither steal time
nor the latency of a plain fsync.

## With controls, at eeaef46

The soak now reports four measurements of the host. Its load, schedule and tolerances are unchanged, and nothing else ran.
Every figure was flat.

| Until minute | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 | 60 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| agent-1, save under 2 MiB, ms | 58 | 59 | 58 | 56 | 58 | 54 | 67 | 67 | 62 | 64 | 64 | 59 |
| agent-1, pull, ms | 18 | 18 | 19 | 18 | 18 | 18 | 21 | 22 | 19 | 20 | 20 | 19 |
| Fixed loop, ms | 2.34 | 2.44 | 2.30 | 2.30 | 2.28 | 2.15 | 2.39 | 2.32 | 2.48 | 2.44 | 2.45 | 2.30 |
| 4 kB fsync, ms | 1.24 | 1.35 | 1.36 | 1.31 | 1.34 | 1.25 | 1.46 | 1.61 | 1.33 | 1.37 | 1.29 | 1.25 |
| site-1, private memory, MB | 136 | 137 | 141 | 142 | 144 | 144 | 163 | 163 | 164 | 168 | 166 | 167 |

The step at minute 47 did not recur, so neither the schedule nor the nodes' age is enough to cause it. The one visible rise,
at minutes 30 to 40, is also in the plain fsync. Both facts favour the host as the earlier cause, without proving it.
No change between the two runs was aimed at that failure, so this run is not evidence of a fix.

One site's memory stepped up by 19 MB in the middle third, within the rule. The other site went from 133 to 142 MB in the hour.

The checks of all 35,859 saved segments passed. In the last third, hubs had 186 and 190 MB, sites 140 and 166 MB, and the
median save under 2 MiB took 62 and 64 ms. Median steal time was 0.2%.

## 0.3.0

The first attempt was void after 161 s: a restarted agent got its own publication. 0.3.0 redelivers the publications since the last commit, so the soak now
accepts an own segment if, and only if, it is `redelivered`.

Then ten minutes ran at `16220f7`, on a saturated machine. The checks of all 5,898 saved segments passed. One figure was not flat: a hub's memory
went from 258 MB in the middle third to 278 MB in the last, where 276 are allowed. Whether that is warm-up or a leak is unknown. **No full hour has run on 0.3.0.**
