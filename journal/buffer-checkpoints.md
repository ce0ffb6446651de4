# Checkpoints of a `ReplayBuffer`

**Problem.** The documented loop saves the buffer each round. In 0.2.0, `torch.save(buffer.state_dict())` needed 4.5 times the
buffer's size in extra memory, and rewrote every row.

## Figures

`python -m benchmarks.checkpoints`, with `torch.save` and an fsync, on two cores and a virtual disk of a host with a load
average of 50 to 100, so times are rough. Ranges are of three alternating runs; the last row is one run. "Next" follows one new segment.

| Buffer | Version | First save | Next save | Extra memory |
|---|---|---|---|---|
| 400 MB of `crop_int16` | 0.2.0 | 4.8 to 6.7 s | 3.7 to 6.0 s | 454% |
| | No directory | 1.3 to 1.4 s | 1.2 to 1.4 s | 26% |
| 400 MB of random bytes | 0.2.0 | 4.4 to 5.2 s | 3.6 to 5.6 s | 450% |
| | No directory | 4.8 to 5.4 s | 3.3 to 4.1 s | 401% |
| 1 GB of random bytes | 0.2.0 | 12 to 19 s | 9.5 to 14 s | 450% |
| | Directory | 2.3 to 2.8 s | 0.05 to 0.06 s | 0.1% |
| 20 MB in 5,000 segments | 0.2.0 | 0.3 s | 0.2 to 0.3 s | 515% |
| | Directory | 1.8 to 4.6 s | 0.07 to 0.08 s | 25% |
| 8 GB of random bytes | Directory | 18.7 s | 0.16 s | under 0.1% |

Loading the 8 GB took 9.7 s. A repeat with 6 GB on one core gave 17.7 s, 0.08 s and under 0.1%. A file for each segment costs an fsync each, which shows with 4 kB segments. One file for each
checkpoint would avoid that, but a prune would have to rewrite it.

## With a directory

- **Rows stay in memory, and `state_dict` writes them.** Mapping the files was not built: a learner would get unhashed bytes
  or SIGBUS from a failing disk, and a process has about 65,000 mappings. Rows that are evicted before a checkpoint are never written.
- **The buffer cannot see when a state is saved.** It keeps the files of the new state, the previous one and the loaded one.
  An explicit release call would be exact, but a loop that forgets it fills the disk.
- **A prune beats a checkpoint.** Its files go at once, so a state must load with files missing. The manifest tells that
  from a loss: a file that it lists must exist and match its hash. The same rule lets an older state load, with a warning.
- **A second writer fences the first,** as with an agent's name. A lock for the buffer's lifetime would refuse a process
  that only evaluates a checkpoint, and forked data loaders would keep it after a crash.

A loop that added and saved was killed with SIGKILL 200 times at random moments. Its last checkpoint loaded whole each time.
That run found temporary manifests that nothing deleted; opening the directory now does.

## Without a directory

The aim is at most one more copy. The rows marked "No directory" above are of a first design, with zstd frames as base64 text. Its 401% for
random bytes fit three copies of that text at 133% each: ours, the pickle that `torch.save` builds in memory, and the copy that it writes.
Plain `bytes` are worse, because protocol 2 has no opcode for them. Only tensors bypass the pickle.

So the state now has `bytes`, in a dictionary whose `__reduce_ex__` presents them as tensors under protocol 2, without a copy. For 400 MB of
random bytes, one run measured 101% more memory, saves of 1.8 and 1.7 s, and a load of 0.9 s; for 1 GB, 100.5%. The costs: `json.dump` refuses
such a state, and `map_location="cuda"` loads the compressed rows onto the GPU. `pickle.dumps` adds its own result to the one copy.
