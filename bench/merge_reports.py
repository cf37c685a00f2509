"""Merges the JSON reports of the load processes of one `sivf bench --rate` run."""

import argparse
import json
import math
from collections import Counter
from collections.abc import Iterable
from itertools import zip_longest
from pathlib import Path
from typing import Any

LATENCY_LIMIT_MS = 80

Json = dict[str, Any]


def merge_histograms(histograms: Iterable[Json]) -> Counter[float]:
    """Returns request counts by latency bound. Unanswered requests are infinitely slow."""
    counts: Counter[float] = Counter()
    for histogram in histograms:
        for bound_ms, count in histogram["buckets"]:
            counts[bound_ms] += count
        counts[math.inf] += histogram["count"] - sum(count for _, count in histogram["buckets"])
    return counts


def compute_quantile_ms(counts: Counter[float], fraction: float) -> float | None:
    """Returns None if the quantile is infinite or there is no request."""
    remaining_count = fraction * counts.total()
    for bound_ms in sorted(counts):
        remaining_count -= counts[bound_ms]
        if remaining_count <= 0:
            return round(bound_ms, 1) if math.isfinite(bound_ms) else None
    return None


def compute_recall(mixes: list[Json], kind: str) -> float | None:
    samples = [(mix[f"{kind}_recall"], mix[f"{kind}_query_count"]) for mix in mixes]
    query_count = sum(count for _, count in samples)
    if query_count == 0:
        return None
    return round(float(sum(recall * count for recall, count in samples if count) / query_count), 4)


def merge_mixes(mixes: list[Json]) -> Json:
    trials = [mix["trials"][-1] for mix in mixes]
    windows = [
        merge_histograms(filter(None, histograms))
        for histograms in zip_longest(*(trial["window_histograms"] for trial in trials))
    ]
    searches = sum(windows, Counter[float]())
    writes = merge_histograms(trial["write_histogram"] for trial in trials)
    duration_s = max(trial["duration_s"] for trial in trials)
    timely_count = sum(count for bound, count in searches.items() if bound < LATENCY_LIMIT_MS)
    failures: Counter[str] = Counter()
    for trial in trials:
        failures.update({name: entry["count"] for name, entry in trial["failures"].items()})

    def compute_mean(field: str) -> int:
        return round(float(sum(trial[field] or 0 for trial in trials) / len(trials)))

    return {
        "process_count": len(trials),
        "duration_s": round(duration_s),
        "offered_qps": round(sum(trial["offered_qps"] for trial in trials)),
        "answered_qps": round((searches.total() - searches[math.inf]) / duration_s),
        "timely_qps": round(timely_count / duration_s),
        "p50_ms": compute_quantile_ms(searches, 0.5),
        "p99_ms": compute_quantile_ms(searches, 0.99),
        "window_p50_ms": [compute_quantile_ms(window, 0.5) for window in windows],
        "window_p99_ms": [compute_quantile_ms(window, 0.99) for window in windows],
        "write_p99_ms": compute_quantile_ms(writes, 0.99),
        "write_max_ms": compute_quantile_ms(+writes, 1),
        "truth_recall": compute_recall(mixes, "truth"),
        "mix_recall": compute_recall(mixes, "mix"),
        "exact_recall": compute_recall(mixes, "exact"),
        "wrong_answer_count": sum(mix["wrong_answer_count"] for mix in mixes),
        "nprobe": compute_mean("nprobe"),
        "scanned_row_count": compute_mean("scanned_row_count"),
        "tail_row_count": compute_mean("tail_row_count"),
        "send_delay_p99_ms": max(trial["send_delay_p99_ms"] for trial in trials),
        "failures": failures,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_paths", nargs="+", type=Path, metavar="REPORT")
    reports = [json.loads(path.read_text()) for path in parser.parse_args().report_paths]
    for name in reports[0]["mixes"]:
        merged = merge_mixes([report["mixes"][name] for report in reports])
        print(json.dumps({"mix": name, **merged}))


if __name__ == "__main__":
    main()
