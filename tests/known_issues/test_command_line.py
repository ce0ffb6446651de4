"""Commands do what the manual says, or refuse with a reason."""
