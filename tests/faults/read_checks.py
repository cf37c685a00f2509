"""Checks the rows that each successful read returned against the history of writes."""

import bisect
import itertools
from collections.abc import Callable, Iterator

import numpy as np
from history import History
from record import (
    ALL_LISTS,
    DIMENSION,
    GROUP_COUNT,
    GROUP_SIZE,
    RANK_ATTRIBUTE,
    ROW_COUNT,
    Call,
    compute_ranks,
)
from violation import Promise, Violation

# Allows for another summation order in float64. A float32 error is 10^5 times larger.
DISTANCE_TOLERANCE = 1e-12

# Maps states to two boolean arrays of shape (state, row of the group): whether the read returned
# the state's row, and whether it had to.
RowComparison = Callable[[np.ndarray], tuple[np.ndarray, np.ndarray]]


def list_search_results(call: Call) -> list[tuple[list[float], dict]]:
    """Returns the queries of a successful search or batch, each with its result."""
    if call.status != 200 or not call.operation.startswith("search"):
        return []
    if call.operation == "search":
        return [(call.request["vector"], call.response)]
    return list(zip(call.request["vectors"], call.response["results"], strict=True))


def get_read_version(call: Call) -> int | None:
    results = call.response.get("results")
    return int(results[0]["snapshot_version"]) if results else call.get_version()


class ReadChecker:
    def __init__(self, calls: list[Call]):
        self._history = History(calls)
        versioned = sorted((c.end, v) for c in calls if (v := get_read_version(c)) is not None)
        self._version_times = [end for end, _ in versioned]
        self._highest_versions = list(itertools.accumulate((v for _, v in versioned), max))

    def check_call(self, call: Call) -> Iterator[Violation]:
        version = get_read_version(call)
        if call.status != 200 or call.write_id is not None:
            return
        if version is not None:
            index = bisect.bisect_left(self._version_times, call.start)
            if index > 0 and version < (expected := self._highest_versions[index - 1]):
                message = f"snapshot_version {version} follows a response with {expected}"
                yield Violation(Promise.SNAPSHOT, message, call)
                return
        if call.operation == "get":
            yield from self._check_get(call)
        elif call.operation == "restored_backup":
            yield from self._check_restored_backup(call)
        elif call.operation == "describe":
            yield from self._check_row_count(call)
        for query, result in list_search_results(call):
            if int(result["snapshot_version"]) != version:
                yield Violation(Promise.SNAPSHOT, "the batch has two snapshot versions", call)
            yield from self._check_search(call, query, result)

    def _select_states(self, call: Call) -> np.ndarray:
        version, end = get_read_version(call), call.end
        if version is not None:
            # The snapshot existed when the first response with its version or a later one arrived.
            end = self._version_times[bisect.bisect_left(self._highest_versions, version)]
        return self._history.select_states(call.start, end, version)

    def _check_row_count(self, call: Call) -> Iterator[Violation]:
        states = self._select_states(call)
        groups, is_delete = self._history.groups[states], self._history.is_delete[states]
        minimum = (GROUP_COUNT - len(set(groups[is_delete]))) * GROUP_SIZE
        maximum = len(set(groups[~is_delete])) * GROUP_SIZE
        row_count = call.response["row_count"]
        if row_count not in range(minimum, maximum + 1, GROUP_SIZE):
            message = f"row_count is {row_count}, expected whole groups in [{minimum}, {maximum}]"
            yield Violation(Promise.ROW_COUNT, message, call)

    def _check_restored_backup(self, call: Call) -> Iterator[Violation]:
        """Checks the restored rows as a `get` of all IDs at the backup's time and version."""
        rows, expected_count = call.response["rows"], call.response["row_count"]
        if len(rows) != expected_count:
            message = f"{len(rows)} rows were restored, expected {expected_count}"
            yield Violation(Promise.BACKUP, message, call)
        ranks = np.full((GROUP_COUNT, GROUP_SIZE), -1)
        for row in rows:
            ranks.flat[int(row["id"])] = row.get("attributes", {}).get(RANK_ATTRIBUTE, -1)
        for violation in self._check_get(call, ranks):
            yield Violation(Promise.BACKUP, f"{violation.promise.name}: {violation.message}", call)

    def _check_get(self, call: Call, ranks: np.ndarray | None = None) -> Iterator[Violation]:
        row_ids = [int(row["id"]) for row in call.response["rows"]]
        returned_ids = set(row_ids)
        if row_ids != [row_id for row_id in call.request["ids"] if row_id in returned_ids]:
            yield Violation(Promise.ORDER, f"IDs {row_ids} are not in request order", call)
            return
        is_requested = np.zeros((GROUP_COUNT, GROUP_SIZE), bool)
        is_requested.flat[call.request["ids"]] = True
        vectors = np.full((GROUP_COUNT, GROUP_SIZE, DIMENSION), np.inf)
        for row_id, row in zip(row_ids, call.response["rows"], strict=True):
            vectors[divmod(row_id, GROUP_SIZE)] = row["vector"]

        def compare_rows(states: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
            groups = self._history.groups[states]
            is_equal = (self._history.vectors[states] == vectors[groups]).all(axis=2)
            if ranks is not None:
                is_equal &= compute_ranks(self._history.write_ids[states]) == ranks[groups]
            return is_equal, is_requested[groups] & ~self._history.is_delete[states, None]

        yield from self._check_rows(call, row_ids, compare_rows)

    def _check_search(self, call: Call, query: list[float], result: dict) -> Iterator[Violation]:
        request = call.request
        hits = [(hit["distance"], int(hit["id"])) for hit in result["hits"]]
        row_ids = [row_id for _, row_id in hits]
        if hits != sorted(hits) or len(set(row_ids)) != len(hits) or len(hits) > request["k"]:
            yield Violation(Promise.ORDER, f"expected at most k distinct sorted hits: {hits}", call)
            return
        if max(row_ids, default=0) >= ROW_COUNT:
            yield Violation(Promise.VALUES, f"ID {max(row_ids)} was never written", call)
            return
        returned_distances = np.full((GROUP_COUNT, GROUP_SIZE), np.nan)
        returned_distances.flat[row_ids] = [distance for distance, _ in hits]
        # Every live row that is nearer than `threshold` must be a hit.
        threshold = 0.0
        if not result["partial"] and len(hits) < request["k"]:
            threshold = np.inf
        elif not result["partial"] and (request.get("precision"), request.get("nprobe")) == (
            "exact",
            ALL_LISTS,
        ):
            threshold = hits[-1][0] * (1 - DISTANCE_TOLERANCE)

        def compare_rows(states: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
            differences = self._history.vectors[states] - np.array(query, np.float64)
            distances = np.einsum("srd,srd->sr", differences, differences)
            errors = np.abs(distances - returned_distances[self._history.groups[states]])
            ranks = compute_ranks(self._history.write_ids[states])
            is_match = ranks < request.get("filter", {}).get("lt", GROUP_SIZE)
            is_equal = errors <= DISTANCE_TOLERANCE * distances
            return is_equal & is_match, (distances < threshold) & is_match

        yield from self._check_rows(call, row_ids, compare_rows)

    def _check_rows(
        self, call: Call, row_ids: list[int], compare_rows: RowComparison
    ) -> Iterator[Violation]:
        """Requires for each group a possible state that explains the returned and absent rows."""
        history = self._history
        is_returned = np.zeros((GROUP_COUNT, GROUP_SIZE), bool)
        is_returned.flat[row_ids] = True
        states = self._select_states(call)
        is_equal, is_required = compare_rows(states)
        has_rows = is_returned[history.groups[states]]
        is_match = np.where(has_rows, is_equal, ~is_required).all(axis=1)
        if groups := self._list_groups_without_state(states[is_match]):
            yield self._classify_mismatch(call, groups[0], states, is_returned, compare_rows)
            return
        # A snapshot that holds a write also holds all that were complete before that write began.
        observed = states[is_match & has_rows.any(axis=1)]
        start = history.starts[observed].max(initial=call.start)
        matches = states[is_match & (history.replacement_times[states] >= start)]
        if groups := self._list_groups_without_state(matches):
            message = f"group {groups[0]} was replaced before another returned write began"
            yield Violation(Promise.SNAPSHOT, message, call)
            return
        # The other groups of a returned write have its rows, or those of a write that may follow.
        latest_proofs = np.full(GROUP_COUNT, -np.inf)
        np.maximum.at(latest_proofs, history.groups[matches], history.proof_times[matches])
        siblings = states[np.isin(history.write_ids[states], history.write_ids[observed])]
        for state in siblings[latest_proofs[history.groups[siblings]] < history.starts[siblings]]:
            message = f"group {history.groups[state]} lacks write {history.write_ids[state]}"
            yield Violation(Promise.ATOMICITY, message, call)

    def _list_groups_without_state(self, states: np.ndarray) -> list[int]:
        counts = np.bincount(self._history.groups[states], minlength=GROUP_COUNT)
        return np.flatnonzero(counts == 0).tolist()

    def _classify_mismatch(
        self,
        call: Call,
        group: int,
        possible_states: np.ndarray,
        is_returned: np.ndarray,
        compare_rows: RowComparison,
    ) -> Violation:
        history = self._history
        states = np.flatnonzero(history.groups == group)
        is_equal, _ = compare_rows(states)
        observed = states[is_equal.any(axis=1)]
        expected = np.intersect1d(states, possible_states)
        if (is_returned[group] != is_equal.any(axis=0)).any():
            promise = Promise.VALUES
        elif history.is_rejected[observed].any():
            promise = Promise.REJECTION
        elif len(observed) > 1:
            promise = Promise.ATOMICITY
        elif len(observed) == 0 or observed[0] in expected:
            promise = Promise.COMPLETENESS
        elif history.starts[observed[0]] > history.starts[expected].max(initial=-np.inf):
            promise = Promise.SNAPSHOT
        else:
            promise = Promise.DELETION if history.is_delete[expected].all() else Promise.DURABILITY
        message = (
            f"group {group} at version {get_read_version(call)} has {is_returned[group].sum()} rows"
            f" of {[history.writes[s].write_id for s in observed]},"
            f" expected one of {[history.writes[s].write_id for s in expected]}"
        )
        return Violation(promise, message, call)
