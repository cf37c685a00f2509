"""Merges the results of all hosts of a trial. See scale_benchmark.py."""

import itertools
import json
import math
import re
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from scale_cluster import STAGE_BUCKET_METRIC

LATENCY_LIMIT_MS = 80
WRITE_LATENCY_LIMIT_MS = 1000
MIN_RECALL = 0.95

JsonObject = dict[str, Any]


def compute_quantile_ms(histograms: list[JsonObject], fraction: float) -> float:
    """A request without an answer is in a histogram's `count`, but in no bucket."""
    remaining_count = math.ceil(fraction * sum(histogram["count"] for histogram in histograms))
    if remaining_count == 0:
        return 0
    for bound_ms, count in sorted(bucket for entry in histograms for bucket in entry["buckets"]):
        remaining_count -= count
        if remaining_count <= 0:
            return float(bound_ms)
    return math.inf


def compute_weighted_mean(records: list[JsonObject], field: str, weight_field: str) -> float:
    known = [record for record in records if record[field] is not None]
    total_weight = sum(record[weight_field] for record in known)
    weighted_sum = sum(record[field] * record[weight_field] for record in known)
    return float(weighted_sum / total_weight) if total_weight else math.nan


def summarize_searches(results: list[JsonObject], process_count: int) -> JsonObject:
    """`results` are the outputs of `sivf bench --json`, of `process_count` load processes."""
    mixes = [mix for result in results for mix in result["mixes"].values()]
    trials = [mix["trials"][-1] for mix in mixes]
    histograms = [trial["window_histograms"] for trial in trials]
    windows = [list(filter(None, window)) for window in itertools.zip_longest(*histograms)]
    latencies = [histogram for window in windows for histogram in window]
    failures: Counter[str] = Counter()
    for trial in trials:
        failures.update({name: entry["count"] for name, entry in trial["failures"].items()})
    summary: JsonObject = {
        "missing_load_process_count": process_count - len(results),
        "answered_qps": sum(trial["answered_qps"] for trial in trials),
        "p50_ms": compute_quantile_ms(latencies, 0.5),
        "p99_ms": compute_quantile_ms(latencies, 0.99),
        "window_p99_ms": [round(compute_quantile_ms(window, 0.99), 0) for window in windows],
        "window_p50_ms": [round(compute_quantile_ms(window, 0.5), 0) for window in windows],
        "write_p99_ms": compute_quantile_ms([trial["write_histogram"] for trial in trials], 0.99),
        "truth_recall": compute_weighted_mean(mixes, "truth_recall", "truth_query_count"),
        "truth_query_count": sum(mix["truth_query_count"] for mix in mixes),
        "mix_recall": compute_weighted_mean(mixes, "mix_recall", "mix_query_count"),
        "wrong_answer_count": sum(mix["wrong_answer_count"] for mix in mixes),
        "failures": dict(failures),
    }
    for field in ["nprobe", "worker_count", "scanned_row_count", "send_delay_p99_ms"]:
        summary[field] = compute_weighted_mean(trials, field, "answered_qps")
    summary["sustained"] = (
        len(results) == process_count
        and summary["p99_ms"] < LATENCY_LIMIT_MS
        and summary["write_p99_ms"] < WRITE_LATENCY_LIMIT_MS
        and summary["truth_recall"] >= MIN_RECALL
        and not summary["mix_recall"] < MIN_RECALL  # NaN if it was not measured.
        and summary["wrong_answer_count"] == 0
    )
    return summary


def interpolate_quantile_ms(buckets: list[tuple[float, float]], fraction: float) -> float:
    """`buckets` are ascending pairs of an upper bound in seconds and a cumulative count."""
    rank = fraction * buckets[-1][1]
    for (lower, lower_count), (upper, upper_count) in itertools.pairwise([(0, 0), *buckets]):
        if upper_count >= rank:
            share = (rank - lower_count) / (upper_count - lower_count)
            return 1000 * (lower + (upper - lower) * share)
    return math.inf


def summarize_stages(totals: dict[str, float]) -> JsonObject:
    stages = defaultdict(list)
    for name, rate in totals.items():
        if match := re.match(STAGE_BUCKET_METRIC + r'{stage="(\w+)",le="([^"]+)"', name):
            stages[match[1]].append((float(match[2]), rate))
    return {
        f"{stage} p50 and p99 ms": [
            round(interpolate_quantile_ms(sorted(buckets), fraction), 1) for fraction in [0.5, 0.99]
        ]
        for stage, buckets in stages.items()
        if max(buckets)[1] > 0
    }


def summarize_servers(usages: list[JsonObject]) -> JsonObject:
    """Each of `usages` has a process's role, and the increase per second of its counters."""
    core_counts = defaultdict(list)
    totals: defaultdict[str, float] = defaultdict(float)
    for usage in usages:
        core_counts[usage["role"]].append(usage["rates"].get("cpu_seconds", 0))
        for name, rate in usage["rates"].items():
            totals[name] += rate
    summary: JsonObject = {
        f"{role}_cores": f"{sum(counts):.2f} in {len(counts)} processes, at most {max(counts):.2f}"
        for role, counts in sorted(core_counts.items())
    }
    for name, rate in sorted(totals.items()):
        count = totals.get(name.replace("_sum", "_count", 1), 0)
        if re.match(r"sivf_search_\w+_sum", name) and count > 0:
            summary[f"mean {name.replace('_sum', '', 1)}"] = rate / count
        elif re.match(r"sivf_(search|worker)_\w+_total", name) and rate > 0:
            summary[f"rate {name}"] = rate
    return summary | summarize_stages(totals)


def summarize_trial(directory: Path, trial_name: str, process_count: int) -> JsonObject:
    """Reads the files of the trial at any depth below `directory`."""

    def read_files(suffix: str) -> list[JsonObject]:
        texts = [path.read_text() for path in directory.rglob(f"{trial_name}.*.{suffix}")]
        return [json.loads(text) for text in texts if text]

    searches = summarize_searches(read_files("bench.json"), process_count)
    events = {name: text for event in read_files("event.json") for name, text in event.items()}
    return searches | events | summarize_servers(read_files("usage.json"))


def format_summary(trial_name: str, summary: JsonObject) -> str:
    lines = [
        f"  {name}: {value:.5g}" if isinstance(value, float) else f"  {name}: {value}"
        for name, value in summary.items()
    ]
    return "\n".join([trial_name, *lines])
