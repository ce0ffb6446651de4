"""An executable model of the rules Q1 to Q8 in journal/quorum.md. It imports nothing from the product.

Not modelled: segment bytes, caps, credentials, forwarding, request retries, `start`, clones and memory snapshots.
"""
