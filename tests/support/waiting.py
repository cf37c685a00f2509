"""Waiting on conditions."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

# Reached only by a failing test, so it allows for sanitizer builds and loaded machines.
DEFAULT_TIMEOUT_S = 120.0
POLL_INTERVAL_S = 0.05


def poll_until(condition: Callable[[], T], timeout_s: float) -> T:
    """Returns the first truthy result of `condition`, or the last result after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(POLL_INTERVAL_S)
    return result


def wait_until(
    condition: Callable[[], T], description: str, timeout_s: float = DEFAULT_TIMEOUT_S
) -> T:
    """Returns the first truthy result of `condition`, or fails after `timeout_s`."""
    result = poll_until(condition, timeout_s)
    assert result, f"timeout after {timeout_s} s: {description}"
    return result
