"""Processes that are no children of the test, so that the kernel may reuse their IDs."""

import contextlib
import os
import select
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from support.waiting import wait_until

# In the result of `read_stat_fields`.
STATE_INDEX, START_TIME_INDEX = 0, 19


def read_stat_fields(directory: str) -> list[str] | None:
    """Returns the fields of proc_pid_stat(5) after the name, or None after the task's removal."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(directory, "stat").read_text(errors="replace").rpartition(")")[2].split()
    return None


def get_thread_states(pid: int) -> set[str]:
    """Returns the state letters of proc(5) of the threads of `pid` that have not exited."""
    states = set()
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            if fields := read_stat_fields(f"/proc/{pid}/task/{thread_id}"):
                states.add(fields[STATE_INDEX])
    return states - {"Z", "X"}


def list_child_pids(pid: int) -> list[int]:
    return [int(text) for text in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


@dataclass(frozen=True)
class Process:
    """The start time distinguishes it from a later process with the same ID."""

    pid: int
    start_time: str

    def is_running(self) -> bool:
        """Uses a pidfd, because a listing of threads may skip live ones while others exit."""
        try:
            descriptor = os.pidfd_open(self.pid)
        except OSError:
            return False
        with open(descriptor) as pidfd:
            return find_process(self.pid) == self and not select.select([pidfd], [], [], 0)[0]


def find_process(pid: int) -> Process:
    """Returns the present process with `pid`, or one that is not running."""
    fields = read_stat_fields(f"/proc/{pid}")
    return Process(pid, fields[START_TIME_INDEX] if fields else "")


def send_signal(processes: Sequence[Process], signal_number: int) -> None:
    """Skips those that have exited. Checks all first, so that the signals follow each other."""
    for process in list(filter(Process.is_running, processes)):
        with contextlib.suppress(ProcessLookupError):
            os.kill(process.pid, signal_number)


def wait_for_exit(processes: Sequence[Process], description: str) -> None:
    wait_until(lambda: not any(map(Process.is_running, processes)), f"the exit of {description}")
