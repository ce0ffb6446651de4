"""Runnable designs that were measured against the chosen ones. None is part of the installed package."""
