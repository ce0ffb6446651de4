"""Runs the black-box check with each node in its own QEMU virtual machine."""
