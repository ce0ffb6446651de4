# AC6: Four chunked polls made a site refuse its agents

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** while four long polls with chunked bodies of 97 bytes were open, every other message got 429.
- **Cause:** a body without a declared length counted as 16 MiB, of the client's 64 MiB, until its response.
- **Fix:** such a body counts with the bytes that have arrived. The limit on memory is unchanged.
- **Cost:** a chunked message can get its 429 after a part of its body was read.
- **Test:** `tests/limits/test_chunked_messages.py`. The finder's script and its control pass.
