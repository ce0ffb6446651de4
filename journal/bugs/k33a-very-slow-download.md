# K33a: A download below 17 kB/s counted as stalled

- **Found by:** a model that read the source of pyreqwest.
- **Cause:** pyreqwest returns nothing until its buffer is full, and 512 KiB take over 30 s at that rate.
- **Fix:** the buffer has 16 KiB, unless the link's recent downloads exceeded 512 KiB/s. A timeout clears those
  measurements. Reads double in size while they take under 0.1 s. The limit is now about 550 B/s, or one zstd block of
  128 KiB for what a pull counts as progress.
- **Test:** `tests/transport/test_slow_downloads.py::test_very_slow_download_completes`.
- **Cost:** a link that has carried no segment of 4 MB uses the small buffer, and five more reads for each download.
  That was not measured.
