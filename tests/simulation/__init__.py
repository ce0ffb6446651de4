"""Runs the production hub, site and cursor logic on a simulated clock, network and disk. A seed reproduces a run."""
