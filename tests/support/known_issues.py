"""Expected failures for the rows of the README's known issues."""

import os
from collections.abc import Callable, Container

import pytest

from support.client import CONNECTION_ERRORS, Response
from support.waiting import poll_until

# With SIVF_OMIT_TRIGGERS=1, each test of tests/known_bugs leaves out its trigger and must pass.
HAS_TRIGGER = os.environ.get("SIVF_OMIT_TRIGGERS") != "1"


class KnownIssueError(Exception):
    """The symptom of a known issue. Any other exception, as from a setup, fails the test."""


def mark_known_issue(title: str, is_strict: bool = True) -> pytest.MarkDecorator:
    """Expects KnownIssueError, for the README row `title`.

    Without `is_strict` the test may also pass. That is for a trigger that races with a timer of
    the product, which a loaded machine can miss.
    """
    return pytest.mark.xfail(HAS_TRIGGER, reason=title, raises=KnownIssueError, strict=is_strict)


def expect_success(
    send_request: Callable[[], Response], timeout_s: float, statuses: Container[int] = (200,)
) -> None:
    """Repeats a request until it gets one of `statuses`, or raises KnownIssueError."""
    outcomes: list[str] = []

    def try_send() -> bool:
        try:
            response = send_request()
        except CONNECTION_ERRORS as error:
            outcomes.append(repr(error))
            return False
        outcomes.append(f"{response.status} {response.content!r}")
        return response.status in statuses

    if not poll_until(try_send, timeout_s):
        raise KnownIssueError(f"no success within {timeout_s} s; last response: {outcomes[-1]}")
