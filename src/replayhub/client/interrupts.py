"""Keeps data structures consistent when a signal handler raises an exception, such as KeyboardInterrupt."""

import operator
from collections.abc import Callable


def run_uninterrupted(*steps: Callable[[], object]) -> None:
    """Run all `steps` or none. Each must be a `functools.partial` of a built-in function that cannot fail or block.

    CPython runs signal handlers only between bytecode instructions, and none is executed between these steps.
    NumPy also runs them while it converts a list, so give it only arrays, scalars and slices.
    """
    list(map(operator.call, steps))
