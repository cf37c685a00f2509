"""Identifies the running process, so that its writes differ from those of its copies."""

import os
import secrets
import time

ProcessIdentity = tuple[int, int]

_fork_depth = 0


def get_process_identity() -> ProcessIdentity:
    """Returns a value that differs from that of every ancestor.

    The PID alone does not, since a descendant can get the PID of an ancestor that has exited. The
    fork depth alone does not, since a fork in a C library runs no hook.
    """
    return os.getpid(), _fork_depth


def generate_write_nonce() -> int:
    """Returns a nonzero uint64, which differs among copies that resume from one memory snapshot."""
    # A virtual machine's snapshot may include the state of the kernel's generator.
    return (secrets.randbits(63) ^ time.time_ns()) | (1 << 63)


def _increment_fork_depth() -> None:
    global _fork_depth
    _fork_depth += 1


if hasattr(os, "register_at_fork"):  # Windows has no fork.
    os.register_at_fork(after_in_child=_increment_fork_depth)
