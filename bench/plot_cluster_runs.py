"""Plots output of merge_reports.py: latency against load, or one run's latency over time."""

import argparse
import json
import math
from pathlib import Path

from matplotlib import rcParams
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from merge_reports import LATENCY_LIMIT_MS, Json

WINDOW_SECONDS = 5
QUANTILES = ("p50", "p99")


def replace_infinite(latency_ms: float | None) -> float:
    """Leaves a gap for a quantile that includes refused requests."""
    return math.nan if latency_ms is None else latency_ms


def plot_load_curve(axes: Axes, runs: list[Json]) -> None:
    runs = sorted(runs, key=lambda run: run["offered_qps"])
    for quantile in QUANTILES:
        latencies = [replace_infinite(run[f"{quantile}_ms"]) for run in runs]
        axes.plot([run["offered_qps"] for run in runs], latencies, marker="o", label=quantile)
    axes.set_xlabel("Offered queries per second")


def plot_timeline(axes: Axes, run: Json, faults: list[list[str]]) -> None:
    for quantile in QUANTILES:
        latencies = [replace_infinite(value) for value in run[f"window_{quantile}_ms"]]
        edges = [index * WINDOW_SECONDS for index in range(len(latencies) + 1)]
        axes.stairs(latencies, edges, baseline=None, linewidth=1.5, label=quantile)
    for begin, end, label in faults:
        axes.axvspan(float(begin), float(end), color="0.9", zorder=0)
        axes.text((float(begin) + float(end)) / 2, 3, label, ha="center", fontsize="small")
    axes.set_xlabel(f"Seconds at {run['offered_qps']:,} queries per second")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs_path", type=Path, help="one JSON line per run; one gives a timeline")
    parser.add_argument("output_path", type=Path)
    parser.add_argument(
        "--fault", nargs=3, action="append", default=[], metavar=("BEGIN", "END", "LABEL")
    )
    arguments = parser.parse_args()
    runs = [json.loads(line) for line in arguments.runs_path.read_text().splitlines()]

    rcParams["svg.fonttype"] = "none"
    figure = Figure(figsize=(7, 3.2), layout="tight")
    axes = figure.subplots()
    if len(runs) == 1:
        plot_timeline(axes, runs[0], arguments.fault)
    else:
        plot_load_curve(axes, runs)
    axes.axhline(LATENCY_LIMIT_MS, color="0.4", linestyle="--", linewidth=1)
    axes.set(ylabel="Latency, ms", ylim=(0, None))
    axes.legend(loc="upper left")
    figure.savefig(arguments.output_path)


if __name__ == "__main__":
    main()
