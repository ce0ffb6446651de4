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

Loading the 8 GB took 9.7 s. A file for each segment costs an fsync each, which shows with 4 kB segments. One file for each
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

The aim was at most one more copy. It is met for data that compresses over 4 times, and **missed for random bytes**.
A state is documented to have built-in types. `torch.save` builds the whole pickle in memory, and protocol 2 has no opcode
for bytes, so each built-in representation exists at least twice: in the state, and in the pickle. Only tensors bypass that.
A state with tensors was not built: it breaks programs that rely on built-in types, and `map_location="cuda"` would load the buffer onto the GPU.

The first version decoded base64 with the standard library, and loaded 1 GB of random bytes in 13 to 15 s, against 0.2.0's 8 to 9.6 s.
With msgspec, 400 MB load in 2.6 to 3.2 s, against 3.3 to 4.0 s.
