"""The checker accepts a correct record, and names the promise that each doctored record breaks."""

import copy
import itertools

import numpy as np
import pytest
from availability import MAX_OUTAGE_S
from checker import check_record
from record import (
    ALL_LISTS,
    GROUP_SIZE,
    NO_RESPONSE,
    ROW_COUNT,
    Call,
    Fault,
    Record,
    RecordWriter,
    Retransmission,
    compute_ranks,
    generate_vectors,
    get_row_ids,
    read_record,
)
from static_load import classify_result
from violation import Promise

STEP_S = 0.1
QUERY = generate_vectors(0, 0)[0]
UNAVAILABLE = {"error": {"code": "UNAVAILABLE", "retryable": True}}

# Maps each live group to the write whose rows it has.
Contents = dict[int, int]


class RecordBuilder:
    """Appends consecutive calls to one running node. It begins with contents {0: 1, 1: 1}."""

    def __init__(self) -> None:
        self.record = Record()
        self._time = 0.0
        self._versions = itertools.count(1)
        self.version = 0
        self.add_write("upsert", 1, [0, 1])
        self.add_search({0: 1, 1: 1})

    def add_call(self, operation: str, status: int, request: dict, response: dict) -> Call:
        call = Call(operation, 0, self._time, self._time + STEP_S / 2, status, request, response)
        self.record.calls.append(call)
        self.advance_time(STEP_S)
        return call

    def advance_time(self, duration_s: float, probe_status: int = 200) -> None:
        for _ in range(round(duration_s / STEP_S)):
            self.record.calls.append(Call("livez", 0, self._time, self._time, probe_status))
            self._time += STEP_S

    def add_write(self, operation: str, write_id: int, groups: list[int], status=200) -> Call:
        self.version = next(self._versions)
        response = {"snapshot_version": str(self.version)} if status == 200 else UNAVAILABLE
        call = self.add_call(operation, status, {"groups": groups}, response)
        call.write_id = write_id
        return call

    def add_get(self, contents: Contents) -> Call:
        rows = [
            {"id": str(row_id), "vector": vector.tolist()} for row_id, vector in list_rows(contents)
        ]
        return self.add_call("get", 200, {"ids": get_row_ids([0, 1])}, {"rows": rows})

    def add_restored_backup(self, contents: Contents) -> Call:
        call = self.add_get(contents)
        call.operation = "restored_backup"
        rows = call.response["rows"]
        call.response |= {"snapshot_version": str(self.version), "row_count": len(rows)}
        for row in rows:
            group, offset = divmod(int(row["id"]), GROUP_SIZE)
            row["attributes"] = {"rank": compute_ranks(contents[group])[offset]}
        return call

    def add_search(self, contents: Contents, **options) -> Call:
        request = {"vector": QUERY.tolist(), "k": ROW_COUNT, "timeout_ms": 500}
        request |= {"precision": "exact", "nprobe": ALL_LISTS} | options
        hits = sorted(
            (float(((vector.astype(np.float64) - QUERY) ** 2).sum()), row_id)
            for row_id, vector in list_rows(contents)
        )
        response = {
            "hits": [{"id": str(i), "distance": distance} for distance, i in hits[: request["k"]]],
            "partial": False,
            "missing_segment_ids": [],
            "snapshot_version": str(self.version),
            "routing": "shared",
        }
        return self.add_call("search", 200, request, response)

    def add_description(self, row_count: int, fingerprints: str = "aa") -> Call:
        segments = [
            {"segment_id": str(i), "fingerprint": fingerprint, "node_ids": ["n0", "n1"]}
            for i, fingerprint in enumerate(fingerprints)
        ]
        response = {"row_count": row_count, "segments": segments}
        return self.add_call(
            "describe", 200, {}, response | {"snapshot_version": str(self.version)}
        )

    def get_violated_promises(self) -> set[Promise]:
        return {violation.promise for violation in check_record(self.record).violations}


def list_rows(contents: Contents) -> list[tuple[int, np.ndarray]]:
    return [
        row
        for group, write_id in sorted(contents.items())
        for row in zip(get_row_ids([group]), generate_vectors(write_id, group), strict=True)
    ]


@pytest.fixture
def builder() -> RecordBuilder:
    return RecordBuilder()


@pytest.fixture(params=["add_get", "add_search"])
def add_read(request, builder):
    return getattr(builder, request.param)


def test_accepts_sequential_history_after_file_round_trip(builder, add_read, tmp_path):
    builder.add_write("upsert", 2, [1])
    add_read({0: 1, 1: 2})
    builder.add_write("delete", 3, [0])
    builder.add_write("upsert", 2, [1])
    add_read({1: 2})
    builder.add_description(GROUP_SIZE)
    builder.record.faults.append(Fault("kill node", 0.0, 0.1))
    writer = RecordWriter(tmp_path / "record")
    for event in builder.record.calls + builder.record.faults:
        writer.append_event(event)
    writer.close()
    assert read_record([tmp_path / "record"]) == builder.record
    assert builder.get_violated_promises() == set()


@pytest.mark.parametrize("status", [NO_RESPONSE, 503])
def test_accepts_unacknowledged_write_that_applies_after_later_write(builder, add_read, status):
    builder.add_write("upsert", 2, [0], status)
    builder.add_write("delete", 3, [0])
    add_read({1: 1})
    builder.version += 1
    add_read({0: 2, 1: 1})
    assert builder.get_violated_promises() == set()


@pytest.mark.parametrize("write_id", [1, 2])
def test_accepts_either_value_during_write(builder, add_read, write_id):
    write = builder.add_write("upsert", 2, [0])
    builder.version -= write_id == 1
    write.end = add_read({0: write_id, 1: 1}).end + STEP_S / 4
    assert builder.get_violated_promises() == set()


@pytest.mark.parametrize("operation", ["upsert", "import"])
def test_detects_lost_write(builder, add_read, operation):
    builder.add_write(operation, 2, [0])
    add_read({0: 1, 1: 1})
    assert builder.get_violated_promises() == {Promise.DURABILITY}


def test_detects_write_missing_from_snapshot_with_its_version(builder):
    write = builder.add_write("upsert", 2, [0])
    write.end = builder.add_search({0: 1, 1: 1}).end + STEP_S
    assert builder.get_violated_promises() == {Promise.DURABILITY}


def test_detects_unacknowledged_write_that_disappears_after_it_was_read(builder, add_read):
    builder.add_write("upsert", 2, [0], NO_RESPONSE)
    builder.add_get({0: 2, 1: 1})
    add_read({0: 1, 1: 1})
    assert builder.get_violated_promises() == {Promise.DURABILITY}


def test_detects_replay_that_undoes_delete(builder, add_read):
    builder.add_write("delete", 2, [0, 1])
    builder.add_write("upsert", 1, [0, 1])
    add_read({0: 1, 1: 1})
    assert builder.get_violated_promises() == {Promise.DELETION}


@pytest.mark.parametrize(
    ("contents", "expected"), [({1: 2}, set()), ({0: 2, 1: 2}, {Promise.DELETION})]
)
def test_delete_after_the_creation_of_an_import_must_win(builder, add_read, contents, expected):
    import_call = builder.add_write("import", 2, [0, 1])
    import_call.request["creation_time"] = import_call.end
    import_call.end = builder.add_write("delete", 3, [0]).end + STEP_S / 4
    add_read(contents)
    assert builder.get_violated_promises() == expected


@pytest.mark.parametrize(("operation", "status"), [("upsert", 429), ("import", 400)])
def test_detects_applied_rejection(builder, add_read, operation, status):
    builder.add_write(operation, 2, [0], status)
    add_read({0: 2, 1: 1})
    assert builder.get_violated_promises() == {Promise.REJECTION}


def test_detects_half_applied_write_within_group(builder):
    builder.add_write("upsert", 2, [0], NO_RESPONSE)
    builder.add_get({0: 1, 1: 1}).response["rows"][1]["vector"] = generate_vectors(2, 0)[1].tolist()
    assert builder.get_violated_promises() == {Promise.ATOMICITY}


def test_detects_half_applied_write_across_groups(builder, add_read):
    builder.add_write("import", 2, [0, 1], NO_RESPONSE)
    add_read({0: 2, 1: 1})
    assert builder.get_violated_promises() == {Promise.ATOMICITY}


def test_detects_mix_of_two_snapshots(builder):
    first_write = builder.add_write("upsert", 2, [0])
    builder.add_write("upsert", 3, [1])
    builder.add_get({0: 1, 1: 3}).start = first_write.start
    assert builder.get_violated_promises() == {Promise.SNAPSHOT}


def test_detects_snapshot_version_below_acknowledged_version(builder):
    builder.add_write("delete", 2, [5])
    builder.version -= 1
    builder.add_search({0: 1, 1: 1})
    assert builder.get_violated_promises() == {Promise.SNAPSHOT}


def test_detects_two_versions_in_batch(builder):
    call = builder.add_search({0: 1, 1: 1})
    results = [call.response, call.response | {"snapshot_version": "9"}]
    call.operation, call.response = "search_batch", {"results": results}
    call.request["vectors"] = 2 * [call.request.pop("vector")]
    assert builder.get_violated_promises() == {Promise.SNAPSHOT}


def test_detects_different_approximate_results_of_one_snapshot(builder):
    builder.add_search({0: 1}, k=5, precision="quantized")
    assert builder.get_violated_promises() == set()
    builder.add_search({1: 1}, k=5, precision="quantized", routing="per_segment")
    assert builder.get_violated_promises() == {Promise.DETERMINISM}


@pytest.mark.parametrize(
    ("edit_hits", "promise"),
    [
        (lambda hits: hits.reverse(), Promise.ORDER),
        (lambda hits: hits.insert(0, copy.copy(hits[0])), Promise.ORDER),
        (lambda hits: hits.pop(3), Promise.COMPLETENESS),
        (lambda hits: hits.clear(), Promise.COMPLETENESS),
        (lambda hits: hits[0].update(id=str(ROW_COUNT)), Promise.VALUES),
        (lambda hits: hits[0].update(distance=hits[0]["distance"] * (1 - 1e-9)), Promise.VALUES),
    ],
)
def test_detects_wrong_hits(builder, edit_hits, promise):
    edit_hits(builder.add_search({0: 1, 1: 1}, k=100).response["hits"])
    assert builder.get_violated_promises() == {promise}


@pytest.mark.parametrize(
    ("offsets", "expected"),
    [([15], set()), ([], {Promise.COMPLETENESS}), ([0], {Promise.VALUES})],
)
def test_checks_filtered_search(builder, offsets, expected):
    """Write 1 gives rank 0 to the last row of each group."""
    response = builder.add_search({0: 1, 1: 1}, filter={"field": "rank", "lt": 1}).response
    response["hits"] = [h for h in response["hits"] if int(h["id"]) % GROUP_SIZE in offsets]
    assert builder.get_violated_promises() == expected


def test_detects_dropped_segment_in_full_top_k(builder):
    builder.add_search({0: 1}, k=GROUP_SIZE)
    assert builder.get_violated_promises() == {Promise.COMPLETENESS}


@pytest.mark.parametrize(
    ("edit_rows", "promise"),
    [
        (lambda rows: rows.reverse(), Promise.ORDER),
        (lambda rows: rows.pop(), Promise.COMPLETENESS),
        (lambda rows: rows[1].update(vector=QUERY.tolist()), Promise.VALUES),
    ],
)
def test_detects_wrong_rows(builder, edit_rows, promise):
    edit_rows(builder.add_get({0: 1, 1: 1}).response["rows"])
    assert builder.get_violated_promises() == {promise}


@pytest.mark.parametrize(
    ("allow_partial", "missing_ids", "expected"),
    [
        (True, ["1"], set()),
        (False, ["1"], {Promise.PARTIAL_RESULTS}),
        (True, [], {Promise.PARTIAL_RESULTS}),
        (True, ["7"], {Promise.PARTIAL_RESULTS}),
    ],
)
def test_checks_partial_result(builder, allow_partial, missing_ids, expected):
    builder.add_description(2 * GROUP_SIZE)
    call = builder.add_search({0: 1}, allow_partial=allow_partial)
    call.response.update(partial=True, missing_segment_ids=missing_ids)
    assert builder.get_violated_promises() == expected


def test_detects_shared_routing_of_two_fingerprints(builder):
    builder.add_description(2 * GROUP_SIZE, fingerprints="ab")
    assert builder.get_violated_promises() == {Promise.ROUTING}


@pytest.mark.parametrize("row_count", [0, GROUP_SIZE + 1, 3 * GROUP_SIZE])
def test_detects_wrong_row_count(builder, row_count):
    builder.add_write("delete", 2, [0], NO_RESPONSE)
    builder.add_description(row_count)
    assert builder.get_violated_promises() == {Promise.ROW_COUNT}


@pytest.mark.parametrize("status", [400, 404, 500])
def test_detects_non_retryable_error(builder, status):
    builder.add_call("get", status, {}, {"error": {"retryable": False}})
    assert builder.get_violated_promises() == {Promise.STATUS}


@pytest.mark.parametrize(
    ("probe_status", "expected"), [(200, {Promise.DEADLINE}), (NO_RESPONSE, set())]
)
def test_detects_late_refusal_unless_node_was_paused(builder, probe_status, expected):
    builder.add_call("search", 504, {"timeout_ms": 500}, UNAVAILABLE).end += 2
    builder.advance_time(2, probe_status)
    assert builder.get_violated_promises() == expected


@pytest.mark.parametrize(
    ("client_port", "intervals", "expected"),
    [
        pytest.param(5000, [(0, 0.6)], set(), id="explains_the_delay"),
        pytest.param(5000, [(0, 0.3), (1.7, 2)], set(), id="request_and_response"),
        pytest.param(5001, [(0, 2)], {Promise.DEADLINE}, id="other_connection"),
        pytest.param(5000, [(0, 0.5)], {Promise.DEADLINE}, id="too_short"),
        pytest.param(5000, [(0, 0.4), (0.1, 0.5)], {Promise.DEADLINE}, id="both_ends_at_once"),
        pytest.param(5000, [(-2, 0.1)], {Promise.DEADLINE}, id="before_the_call"),
        pytest.param(5000, [(1.6, 3)], {Promise.DEADLINE}, id="late_response_was_lost"),
    ],
)
def test_deadline_excludes_only_retransmission_on_the_connection_of_the_call(
    builder, client_port, intervals, expected
):
    call = builder.add_call("search", 504, {"timeout_ms": 500}, UNAVAILABLE)
    call.end, call.client_port = call.end + 2, 5000
    builder.advance_time(4)
    builder.record.unix_offset_s = 1e9
    builder.record.retransmissions = [
        Retransmission(client_port, 1e9 + call.start + start, 1e9 + call.start + end)
        for start, end in intervals
    ]
    assert builder.get_violated_promises() == expected
    call.response = UNAVAILABLE | {"stats": {"server_time_ms": 1600}}
    assert builder.get_violated_promises() == {Promise.DEADLINE}


@pytest.mark.parametrize(("duration_s", "expected"), [(0.9, {Promise.DEADLINE}), (1.1, set())])
def test_retransmission_must_explain_most_of_an_unanswered_call(builder, duration_s, expected):
    call = builder.add_call("search", NO_RESPONSE, {"timeout_ms": 500}, {})
    call.end, call.client_port = call.start + 2, 5000
    builder.advance_time(4)
    builder.record.retransmissions = [Retransmission(5000, call.start, call.start + duration_s)]
    assert builder.get_violated_promises() == expected


@pytest.mark.parametrize(
    ("allows_requests", "expected"), [(True, {Promise.PROGRESS}), (False, set())]
)
def test_detects_long_outage_unless_fault_permits_it(builder, allows_requests, expected):
    builder.advance_time(MAX_OUTAGE_S + 1)
    builder.record.faults.append(Fault("kill", 0, MAX_OUTAGE_S, allows_requests, allows_requests))
    assert builder.get_violated_promises() == expected
    outage = check_record(builder.record).outages["kill"]
    assert (outage.write_s, outage.read_s) == pytest.approx((16.05, 15.95))


def test_detects_cluster_that_refuses_everything(builder):
    for call in builder.record.calls:
        if call.operation != "livez":
            call.status, call.response = 503, UNAVAILABLE
    assert builder.get_violated_promises() == {Promise.PROGRESS}


def test_detects_read_refused_on_full_disk(builder):
    call = builder.add_call("get", 503, {}, UNAVAILABLE)
    assert builder.get_violated_promises() == set()
    builder.record.faults.append(Fault("fill_disk leader", call.start, call.end))
    assert builder.get_violated_promises() == {Promise.PROGRESS}


@pytest.mark.parametrize(
    ("contents", "expected"),
    [
        pytest.param({0: 2, 1: 2}, set(), id="snapshot"),
        pytest.param({0: 1, 1: 1}, {Promise.BACKUP}, id="stale"),
        pytest.param({0: 2}, {Promise.BACKUP}, id="incomplete"),
        pytest.param({0: 2, 1: 4}, {Promise.BACKUP}, id="write_during_download"),
    ],
)
def test_compares_restored_backup_with_its_snapshot(builder, contents, expected):
    builder.add_write("upsert", 2, [0, 1])
    backup = builder.add_restored_backup(contents)
    builder.add_write("upsert", 3, [1])
    backup.end = builder.add_write("upsert", 4, [1]).end
    assert builder.get_violated_promises() == expected


def test_detects_restored_backup_without_attributes(builder):
    del builder.add_restored_backup({0: 1, 1: 1}).response["rows"][5]["attributes"]
    assert builder.get_violated_promises() == {Promise.BACKUP}


def test_detects_backup_with_wrong_row_count(builder):
    builder.add_restored_backup({0: 1, 1: 1}).response["row_count"] += 1
    assert builder.get_violated_promises() == {Promise.BACKUP}


@pytest.mark.parametrize("operation", ["restored_backup", "drain"])
def test_detects_operation_that_never_succeeds(builder, operation):
    builder.add_call(operation, NO_RESPONSE, {}, {})
    assert builder.get_violated_promises() == {Promise.PROGRESS}


def test_detects_node_that_serves_no_grpc_request(builder):
    builder.add_call("get", NO_RESPONSE, {}, {"protocol": "grpc"})
    assert builder.get_violated_promises() == {Promise.PROGRESS}
    builder.add_get({0: 1, 1: 1}).response["protocol"] = "grpc"
    assert builder.get_violated_promises() == set()


@pytest.mark.parametrize(
    ("status", "row_id", "distance", "expected"),
    [
        (200, "7", 0.1, "correct"),
        (200, "8", 0.1, "wrong"),
        (200, "7", float(np.float32(0.1)), "wrong"),
        (404, "7", 0.1, "wrong"),
        (503, "7", 0.1, "unanswered"),
    ],
)
def test_classifies_result_of_static_load(status, row_id, distance, expected):
    call = Call("search", 0, 0, 0, status, {}, {"hits": [{"id": row_id, "distance": distance}]})
    assert classify_result(call, [7], np.array([0.1])) == expected
