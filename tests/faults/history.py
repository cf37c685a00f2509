"""Derives from a record which writes a read may observe.

Each group is a register. A write takes effect once, between its first attempt and the earliest
proof of its effect: an acknowledgment, or a `get` that returned its vectors. Without such a
proof it may take effect at any later time, or never. An import becomes visible in the same way,
but ranks below every write that began after its job was created.
"""

import bisect
import math
from collections import defaultdict
from dataclasses import dataclass

import numpy as np
from record import DIMENSION, GROUP_COUNT, GROUP_SIZE, NOT_SENT, Call, generate_vectors


@dataclass
class Write:
    """All attempts of one write."""

    write_id: int | None
    groups: list[int]
    is_delete: bool
    start: float
    # True if every attempt was answered 4xx or not sent.
    is_rejected: bool = False
    proof_time: float = math.inf
    # The lowest acknowledged snapshot version.
    version: float = math.inf
    # When the job of an import was known to exist.
    creation_time: float = math.inf


def collect_writes(calls: list[Call]) -> list[Write]:
    """Returns the writes, preceded by a delete that stands for the empty collection."""
    attempts_by_id = defaultdict(list)
    for call in calls:
        if call.write_id is not None:
            attempts_by_id[call.write_id].append(call)
    writes = [Write(None, list(range(GROUP_COUNT)), True, -math.inf, proof_time=-math.inf)]
    for write_id, attempts in attempts_by_id.items():
        successes = [call for call in attempts if call.status == 200]
        writes.append(
            Write(
                write_id,
                attempts[0].request["groups"],
                is_delete=attempts[0].operation == "delete",
                start=min(call.start for call in attempts),
                is_rejected=all(c.status == NOT_SENT or 400 <= c.status < 500 for c in attempts),
                proof_time=min((call.end for call in successes), default=math.inf),
                version=min((c.get_version() or math.inf for c in successes), default=math.inf),
                creation_time=attempts[0].request.get("creation_time", math.inf),
            )
        )
    return writes


class History:
    """A table with one *state* per write and group. The arrays are indexed by state."""

    def __init__(self, calls: list[Call]):
        states = [(write, group) for write in collect_writes(calls) for group in write.groups]
        self.writes = [write for write, _ in states]
        self.groups = np.array([group for _, group in states])
        self.starts = np.array([write.start for write in self.writes])
        self.write_ids = np.array([write.write_id or 0 for write in self.writes])
        self.is_delete = np.array([write.is_delete for write in self.writes])
        self.is_rejected = np.array([write.is_rejected for write in self.writes])
        # NaN for a delete.
        self.vectors = np.full((len(states), GROUP_SIZE, DIMENSION), np.nan, np.float32)
        for state in np.flatnonzero(~self.is_delete):
            self.vectors[state] = generate_vectors(self.writes[state].write_id, self.groups[state])
        self._derive_replacements(self._collect_observations(calls))
        self.proof_times = np.array([write.proof_time for write in self.writes])

    def select_states(self, start: float, end: float, version: int | None) -> np.ndarray:
        """Returns the states that a snapshot `version`, taken in [start, end], may contain."""
        is_possible = (self.starts <= end) & (self.replacement_times >= start) & ~self.is_rejected
        if version is not None:
            is_possible &= self.replacement_versions > version
        return np.flatnonzero(is_possible)

    def _collect_observations(self, calls: list[Call]) -> list[tuple[Call, int]]:
        """Returns each `get` with each state that it returned, and updates the proof times."""
        states = {self.vectors[s, 0].tobytes(): s for s in np.flatnonzero(~self.is_delete)}
        observations = []
        for call in calls:
            for row in call.response.get("rows", [])[::GROUP_SIZE]:
                state = states.get(np.array(row["vector"], np.float32).tobytes())
                if state is not None and not self.is_rejected[state]:
                    write = self.writes[state]
                    write.proof_time = min(write.proof_time, call.end)
                    observations.append((call, state))
        return observations

    def _derive_replacements(self, observations: list[tuple[Call, int]]) -> None:
        """Finds the time and the version by which each state has certainly been replaced.

        The evidence is a write of another state, or a read of one, that began after the proof. For
        an import, it is also a write that began after the creation of its job.
        """
        events = defaultdict(list)
        for state, write in enumerate(self.writes):
            if write.proof_time < math.inf:
                event = (write.start, write.proof_time, write.version, state)
                events[self.groups[state]].append(event)
        write_events = {group: sorted(group_events) for group, group_events in events.items()}
        for call, state in observations:
            events[self.groups[state]].append((call.start, call.end, math.inf, state))
        for group_events in events.values():
            group_events.sort()

        self.replacement_times = np.full(len(self.writes), math.inf)
        self.replacement_versions = np.full(len(self.writes), math.inf)
        for state, write in enumerate(self.writes):
            group_events = events[self.groups[state]]
            time = version = math.inf
            for candidates, min_start in (
                (group_events, write.proof_time),
                (write_events.get(self.groups[state], []), write.creation_time),
            ):
                first_index = bisect.bisect_right(candidates, min_start, key=lambda e: e[0])
                for start, end, other_version, other_state in candidates[first_index:]:
                    if start > time:
                        break
                    if other_state != state:
                        time, version = min(time, end), min(version, other_version)
            self.replacement_times[state], self.replacement_versions[state] = time, version
