"""Checks statuses, deadlines and progress, and measures outages."""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from record import NO_RESPONSE, NOT_SENT, ROW_COUNT, Call, Fault, Record
from violation import Promise, Violation

WRITE_OPERATIONS = ("upsert", "delete")
READ_OPERATIONS = ("search", "search_batch", "get", "describe")
JOB_OPERATIONS = ("import", "compact", "full_compact", "train")
RETRYABLE_STATUSES = (429, 503, 504)
# For scheduling on a loaded machine.
DEADLINE_SLACK_S = 1.0
# A node counts as running while its liveness probes succeed at most this far apart.
MAX_PROBE_GAP_S = 0.5
# Several election timeouts of the log and of etcd, with slack for a loaded machine.
MAX_OUTAGE_S = 15.0


@dataclass
class Outage:
    """The longest times without a success on any node, among the faults of one kind."""

    fault_count: int = 0
    write_s: float = 0.0
    read_s: float = 0.0


def check_statuses(calls: list[Call]) -> Iterator[Violation]:
    for call in calls:
        if call.status in (NOT_SENT, NO_RESPONSE) or call.operation in JOB_OPERATIONS:
            continue
        error = call.response.get("error", {})
        is_retryable = call.status in RETRYABLE_STATUSES and error.get("retryable")
        # A part or a commit of an import that a fault has failed is refused.
        is_upload = call.operation == "job_request" and call.request["method"] != "GET"
        is_refused_upload = is_upload and "/jobs/" in call.request["path"] and call.status != 404
        expected_status = 400 if call.operation == "invalid_upsert" else 200
        if call.status != expected_status and not is_retryable and not is_refused_upload:
            yield Violation(Promise.STATUS, f"status {call.status}: {error}", call)


def extend_deadline(start: float, deadline: float, intervals: list[tuple[float, float]]) -> float:
    """Returns when `deadline - start` seconds outside of `intervals` have passed since `start`."""
    for interval_start, interval_end in sorted(intervals):
        if interval_start < deadline and interval_end > start:
            deadline += interval_end - max(start, interval_start)
            start = interval_end
    return deadline


def get_server_time_s(call: Call) -> float:
    """Returns the handling time that the node reported, or 0 without a result."""
    result = call.response.get("results", [call.response])[0]
    return result.get("stats", {}).get("server_time_ms", 0) / 1000


def check_deadlines(record: Record, counts: Counter[str]) -> Iterator[Violation]:
    """Requires a running node to respond by `timeout_ms`.

    The time in which a kernel retransmitted on the call's own connection does not count,
    unless the node itself reports that it was late. A call without a response gets only half the
    slack then, because the client's timeout would otherwise end it before the extended deadline.
    """
    probe_times, retransmissions = defaultdict(list), defaultdict(list)
    for call in record.calls:
        if call.operation == "livez" and call.status == 200:
            probe_times[call.node_index].append(call.end)
    for event in record.retransmissions:
        interval = (event.unix_start - record.unix_offset_s, event.unix_end - record.unix_offset_s)
        retransmissions[event.client_port].append(interval)

    def is_late(call: Call, deadline: float) -> bool:
        if call.end <= deadline:
            return False
        times = probe_times[call.node_index]
        times = times[bisect.bisect(times, call.start) : bisect.bisect(times, deadline)]
        gaps = itertools.pairwise([call.start, *times, deadline])
        return all(end - start <= MAX_PROBE_GAP_S for start, end in gaps)

    for call in record.calls:
        if "timeout_ms" not in call.request or call.status == NOT_SENT:
            continue
        deadline = call.start + call.request["timeout_ms"] / 1000 + DEADLINE_SLACK_S
        if not is_late(call, deadline):
            continue
        reduction_s = DEADLINE_SLACK_S / 2 if call.status == NO_RESPONSE else 0
        intervals = retransmissions[call.client_port]
        extended_deadline = extend_deadline(call.start, deadline - reduction_s, intervals)
        if call.start + get_server_time_s(call) > deadline or is_late(call, extended_deadline):
            message = f"status {call.status} after {call.end - call.start:.3f} s"
            yield Violation(Promise.DEADLINE, message, call)
        else:
            counts["searches delayed by retransmission"] += 1


def list_gaps(calls: list[Call], is_write: bool) -> list[tuple[float, float]]:
    """Returns the intervals between successive new writes, or complete searches, of the load."""
    probes = [call for call in calls if call.operation == "livez"]
    start, end = min(call.start for call in probes), max(call.start for call in probes)
    successes = [call for call in calls if call.status == 200]
    if is_write:
        writes = sorted(successes, key=lambda call: -call.end)
        times = {c.write_id: c.end for c in writes if c.operation in WRITE_OPERATIONS}.values()
    else:
        times = [c.end for c in successes if c.operation == "search" and not c.response["partial"]]
    return list(itertools.pairwise([start, *sorted(t for t in times if start < t < end), end]))


def check_reads_on_full_disks(record: Record) -> Iterator[Violation]:
    """A 503 means that a node considers itself unable to read, which no write error may cause."""
    faults = [f for f in record.faults if f.kind.startswith(("fill_disk", "fail_sync"))]
    for call in record.calls:
        is_refused = call.operation in READ_OPERATIONS and call.status in (429, 503)
        if is_refused and any(get_overlap(fault, call.start, call.end) for fault in faults):
            yield Violation(Promise.PROGRESS, f"refused on a full disk: {call.response}", call)


def get_overlap(fault: Fault, start: float, end: float) -> float:
    return max(0.0, min(end, fault.end) - max(start, fault.start))


def check_progress(record: Record) -> Iterator[Violation]:
    """Requires bounded outages, and that each node wrote and finally returned all rows."""
    calls = record.calls
    node_indexes = {call.node_index for call in calls if call.operation == "livez"}
    if not node_indexes:
        yield Violation(Promise.PROGRESS, "the record holds no load")
        return
    for is_write, name in ((True, "write"), (False, "search")):
        excuses = [
            f for f in record.faults if not (f.allows_writes if is_write else f.allows_reads)
        ]
        for start, end in list_gaps(calls, is_write):
            if end - start - sum(get_overlap(f, start, end) for f in excuses) > MAX_OUTAGE_S:
                yield Violation(Promise.PROGRESS, f"no {name} from {start:.3f} to {end:.3f}")
    successes = [call for call in calls if call.status == 200]
    writers = {call.node_index for call in successes if call.operation in WRITE_OPERATIONS}
    readers = {call.node_index for call in successes if call.request.get("k") == ROW_COUNT}
    # Only the last fault may leave a node unreachable.
    lost_node_count = sum(fault.kind == "lose_node" for fault in record.faults)
    if node_indexes - writers or len(node_indexes - readers) > lost_node_count:
        message = f"of nodes {node_indexes}, {writers} wrote and {readers} returned all rows"
        yield Violation(Promise.PROGRESS, message)


def check_operator_progress(calls: list[Call]) -> Iterator[Violation]:
    """Requires a success of each operation of the extended load that the record has attempted."""
    for operation in ("restored_backup", "drain"):
        statuses = [call.status for call in calls if call.operation == operation]
        if statuses and 200 not in statuses:
            yield Violation(Promise.PROGRESS, f"no {operation} in {len(statuses)} attempts")
    grpc_calls = [call for call in calls if call.response.get("protocol") == "grpc"]
    served_indexes = {call.node_index for call in grpc_calls if call.status == 200}
    if node_indexes := {call.node_index for call in grpc_calls} - served_indexes:
        yield Violation(Promise.PROGRESS, f"nodes {node_indexes} served no gRPC request")


def measure_outages(record: Record) -> dict[str, Outage]:
    """Attributes each gap to the last fault that began before its end, so recovery counts too."""
    write_gaps, read_gaps = list_gaps(record.calls, True), list_gaps(record.calls, False)

    outages = defaultdict(Outage)
    faults = sorted(record.faults, key=lambda fault: fault.start)
    for fault, end in zip(faults, [*(f.start for f in faults[1:]), math.inf], strict=True):
        outage = outages[fault.kind]
        outage.fault_count += 1
        outage.write_s = max(
            [outage.write_s, *(e - s for s, e in write_gaps if fault.start < e <= end)]
        )
        outage.read_s = max(
            [outage.read_s, *(e - s for s, e in read_gaps if fault.start < e <= end)]
        )
    return dict(outages)
