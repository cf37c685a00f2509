"""The record of a run: what the clients sent and received, and which faults were injected.

A record is a JSON Lines file. Times are `time.monotonic()` of the clients' machine.
"""

import json
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

DIMENSION = 16
# Row `id` belongs to group `id // GROUP_SIZE`. A write replaces or deletes whole groups, so a
# read that returns rows of two writes in one group has seen half of a write.
GROUP_SIZE = 16
# The live rows fill three shards, and one search can still return all rows.
GROUP_COUNT = 624
ROW_COUNT = GROUP_SIZE * GROUP_COUNT
LIST_COUNT = 32
# An `nprobe` that the server clamps to the list count.
ALL_LISTS = 10_000
# Components are far from zero, so that float32 arithmetic gives visibly wrong distances.
COMPONENT_OFFSET = 100.0

# The attribute `rank` of each row of a write is a permutation of range(GROUP_SIZE) that depends on
# the write, so a filter that saw the attributes of another write returns other rows.
RANK_ATTRIBUTE = "rank"

# Values of Call.status when there is no HTTP status.
NOT_SENT = -1
NO_RESPONSE = 0


@dataclass
class Call:
    """One HTTP request, or one whole job. All attempts of a write have the same `write_id`."""

    operation: str
    node_index: int
    start: float
    end: float
    status: int
    # The body. For a write: its `groups`, whose vectors are `generate_vectors(write_id, group)`.
    request: dict = field(default_factory=dict)
    response: dict = field(default_factory=dict)
    write_id: int | None = None
    # The local port of the call's connection. gRPC calls have it only if they were slow.
    client_port: int | None = None

    def get_version(self) -> int | None:
        version = self.response.get("snapshot_version")
        return None if version is None else int(version)


@dataclass
class Fault:
    """A fault, from its injection to the start of its repair, or a series of faults of one kind."""

    kind: str
    start: float
    end: float
    # Whether the cluster must serve reads and writes while the fault lasts.
    allows_reads: bool = True
    allows_writes: bool = True


@dataclass
class Retransmission:
    """An interval in which one end of a connection awaited the acknowledgment of lost data."""

    client_port: int
    unix_start: float
    unix_end: float


@dataclass
class ClockOffset:
    """The difference between `time.time()` and `time.monotonic()`."""

    unix_offset_s: float


@dataclass
class Record:
    calls: list[Call] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    retransmissions: list[Retransmission] = field(default_factory=list)
    # Of the clients' machine.
    unix_offset_s: float = 0.0


class RecordWriter:
    """Appends to a record file. Thread-safe."""

    def __init__(self, path: Path):
        self._file = path.open("a", buffering=1)
        self._lock = threading.Lock()

    def append_event(self, event: Call | Fault | Retransmission | ClockOffset) -> None:
        line = json.dumps(vars(event), separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")

    def close(self) -> None:
        self._file.close()


def read_record(paths: Iterable[Path]) -> Record:
    record = Record()
    for path in paths:
        with path.open() as lines:
            for fields in map(json.loads, lines):
                if "operation" in fields:
                    record.calls.append(Call(**fields))
                elif "unix_start" in fields:
                    record.retransmissions.append(Retransmission(**fields))
                elif "unix_offset_s" in fields:
                    record.unix_offset_s = fields["unix_offset_s"]
                else:
                    record.faults.append(Fault(**fields))
    return record


def get_clock_offset() -> ClockOffset:
    return ClockOffset(time.time() - time.monotonic())


def get_row_ids(groups: Iterable[int]) -> list[int]:
    return [group * GROUP_SIZE + offset for group in groups for offset in range(GROUP_SIZE)]


def compute_ranks(write_ids: np.ndarray | int) -> np.ndarray:
    """Returns the `rank` attributes that each write stores in a group, along a new last axis."""
    return np.add.outer(write_ids, np.arange(GROUP_SIZE)) % GROUP_SIZE


def generate_vectors(write_id: int, group: int) -> np.ndarray:
    """Returns the (GROUP_SIZE, DIMENSION) float32 vectors that a write stores in `group`."""
    values = np.random.default_rng([write_id, group]).standard_normal((GROUP_SIZE, DIMENSION))
    return (values + COMPONENT_OFFSET).astype("<f4")
