"""Content-addressed segment files: atomic writes, verification and the bounded cache.

Every node receives a segment in the same way (`store/incoming.py`). It copies the bytes into reused 2 MiB blocks of
memory (`store/blocks.py`), at most eight for one transfer. Each block is hashed, written to a temporary file and
forwarded to the next hop from that memory; a hop that falls behind reads the file. The file gets its name, and the next
hop the last bytes, only after the whole hash is verified.

Replicas and outbox files are synced, and their full blocks are written with `O_DIRECT`. A replica is verified from the
disk by the scrub and before each vouch. An outbox file is not, because the hubs hash what they receive. Cache files are
buffered and not synced, because readers need their pages at once and verify them.

The kernel can evict a page and read it from the disk again at any time. So an agent locks a cached file's pages in
memory, or copies them, and then hashes them (`client/resident_memory.py`). It decodes a compressed file, unless the
site shares the decoded bytes (`store/decoded_memory.py`). The site's own verification of a file lasts one hour, and
ends if the file's size or change time changes.
"""
