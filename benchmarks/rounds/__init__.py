"""The benchmark of the round exchange. benchmarks/README.md defines its figures."""
