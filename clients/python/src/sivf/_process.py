"""Identifies the running process, so that it does not use state that it inherited in a fork."""

import os

ProcessIdentity = tuple[int, int]

_fork_depth = 0


def get_process_identity() -> ProcessIdentity:
    """Returns a value that differs from that of every ancestor.

    The PID alone does not, since a descendant can get the PID of an ancestor that has exited. The
    fork depth alone does not, since a fork in a C library runs no hook.
    """
    return os.getpid(), _fork_depth


def _increment_fork_depth() -> None:
    global _fork_depth
    _fork_depth += 1


if hasattr(os, "register_at_fork"):  # Windows has no fork.
    os.register_at_fork(after_in_child=_increment_fork_depth)
