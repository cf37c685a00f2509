"""Checks a record of recorder.py against each promise. Exits with 1 if one is violated."""

import argparse
import sys
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from availability import (
    JOB_OPERATIONS,
    Outage,
    check_deadlines,
    check_operator_progress,
    check_progress,
    check_reads_on_full_disks,
    check_statuses,
    measure_outages,
)
from read_checks import ReadChecker, list_search_results
from record import LIST_COUNT, Call, Record, read_record
from violation import Promise, Violation

MAX_PRINTED_VIOLATION_COUNT = 20
MIN_SEEDED_WORKER_COUNT = 4


@dataclass
class Report:
    violations: list[Violation] = field(default_factory=list)
    # How often each kind of call and comparison occurred, which shows what a run has covered.
    counts: Counter[str] = field(default_factory=Counter)
    outages: dict[str, Outage] = field(default_factory=dict)
    longest_job_s: float = 0.0

    def __str__(self) -> str:
        lines = [", ".join(f"{name}: {count}" for name, count in sorted(self.counts.items()))]
        lines.append(f"{'fault':42} count  write outage  read outage")
        for kind, outage in sorted(self.outages.items()):
            lines.append(
                f"{kind:42} {outage.fault_count:5} {outage.write_s:11.2f} s {outage.read_s:10.2f} s"
            )
        lines.append(f"longest job: {self.longest_job_s:.1f} s")
        lines += [str(violation) for violation in self.violations[:MAX_PRINTED_VIOLATION_COUNT]]
        promise_counts = Counter(violation.promise.name for violation in self.violations)
        lines.append(f"{len(self.violations)} violations {dict(promise_counts) or ''}")
        return "\n".join(lines)


def check_determinism(calls: list[Call], counts: Counter[str]) -> Iterator[Violation]:
    first_results = {}
    for call in calls:
        options = str([call.request.get(name) for name in ("k", "nprobe", "precision", "filter")])
        results = [
            ((result["snapshot_version"], options, *query), result["hits"])
            for query, result in list_search_results(call)
            if not result["partial"]
        ]
        if call.operation == "describe" and call.status == 200:
            results.append((call.get_version(), call.response["row_count"]))
        for key, result in results:
            first_call, first_result = first_results.setdefault(key, (call, result))
            counts["results compared across nodes"] += first_call.node_index != call.node_index
            if result != first_result:
                message = f"differs from node {first_call.node_index} at {first_call.start:.3f}"
                yield Violation(Promise.DETERMINISM, message, call)


def has_seed_round(result: dict, segments: list[dict]) -> bool:
    """Returns whether a search of some lists asked several of enough workers with shards."""
    return (
        len({node_id for s in segments for node_id in s["node_ids"]}) >= MIN_SEEDED_WORKER_COUNT
        and result["routing"] == "shared"
        and result["stats"]["worker_count"] > 1
        and result["stats"]["nprobe"] < LIST_COUNT
        and all(2 * (s["list_end"] - s["list_begin"]) <= LIST_COUNT for s in segments)
    )


def check_segment_claims(calls: list[Call], counts: Counter[str]) -> Iterator[Violation]:
    """Checks `partial`, `missing_segment_ids` and `routing`."""
    manifests = {
        call.response["snapshot_version"]: call.response["segments"]
        for call in calls
        if call.operation == "describe" and call.status == 200
    }
    for call in calls:
        for _, result in list_search_results(call):
            segments = manifests.get(result["snapshot_version"])
            missing_ids = set(result["missing_segment_ids"])
            counts["partial results"] += result["partial"]
            counts["filtered searches"] += "filter" in call.request
            counts["searches with a seed round"] += has_seed_round(result, segments or [])
            if (
                result["partial"] != bool(missing_ids)
                or (result["partial"] and not call.request.get("allow_partial"))
                or (segments is not None and missing_ids - {s["segment_id"] for s in segments})
            ):
                message = f"partial is {result['partial']} with missing segments {missing_ids}"
                yield Violation(Promise.PARTIAL_RESULTS, message, call)
            if len({segment["fingerprint"] for segment in segments or []}) > 1:
                counts["searches of mixed fingerprints"] += 1
                if result["routing"] == "shared":
                    yield Violation(Promise.ROUTING, "shared routing of two fingerprints", call)


def check_record(record: Record) -> Report:
    calls = record.calls
    report = Report()
    report.counts.update(f"{c.operation} {c.status}" for c in calls if c.operation != "livez")
    report.counts.update(
        f"gRPC {c.operation} {c.status}" for c in calls if "protocol" in c.response
    )
    job_durations_s = (c.end - c.start for c in calls if c.operation in JOB_OPERATIONS)
    report.longest_job_s = max(job_durations_s, default=0.0)
    read_checker = ReadChecker(calls)
    for call in calls:
        report.violations += read_checker.check_call(call)
    report.violations += check_determinism(calls, report.counts)
    report.violations += check_segment_claims(calls, report.counts)
    report.violations += check_statuses(calls)
    report.violations += check_deadlines(record, report.counts)
    report.violations += check_progress(record)
    report.violations += check_operator_progress(calls)
    report.violations += check_reads_on_full_disks(record)
    if record.faults:
        report.outages = measure_outages(record)
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, help="files of calls and other events")
    report = check_record(read_record(parser.parse_args().paths))
    print(report)
    sys.exit(bool(report.violations))


if __name__ == "__main__":
    main()
