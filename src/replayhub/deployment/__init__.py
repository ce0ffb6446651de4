"""Turns configuration files into running nodes: provisioning, certificates and processes."""
