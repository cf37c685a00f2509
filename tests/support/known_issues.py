"""Expected failures for the rows of the README's known issues."""

import os

import pytest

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
