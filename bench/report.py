"""The table and the plot of a comparison."""

import math
import statistics
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from matplotlib import rcParams
from matplotlib.figure import Figure
from tuning import Mode, Setting

FIGURE_RECALL = 0.95


@dataclass
class Point:
    setting: Setting
    recall: float = 0
    rates: list[float] = field(default_factory=list)  # Queries per second, by round.


@dataclass
class Curve:
    family: str
    index_name: str
    mode: Mode
    resident_bytes_per_row: float
    build_seconds: float
    points: list[Point]

    def interpolate_rates(self) -> list[float]:
        """Returns each round's rate at FIGURE_RECALL, which the reported queries only approach."""
        recalls = [point.recall for point in self.points]
        rounds = zip(*(point.rates for point in self.points), strict=True)
        return [float(np.exp(np.interp(FIGURE_RECALL, recalls, np.log(r)))) for r in rounds]

    def get_median_rate(self) -> float:
        return statistics.median(self.interpolate_rates())


def select_best_curves(curves: list[Curve]) -> dict[Mode, dict[str, Curve]]:
    """Returns the fastest curve of each mode and family."""
    best: dict[Mode, dict[str, Curve]] = {curve.mode: {} for curve in curves}
    for curve in sorted((curve for curve in curves if curve.points), key=Curve.get_median_rate):
        best[curve.mode][curve.family] = curve
    return best


def format_table(curves: list[Curve]) -> str:
    lines = [
        "| Mode | Family | Index | Setting | Recall | QPS | sivf's ratio | Bytes/row "
        "| Build CPU s |",
        "|---" * 9 + "|",
    ]
    for mode, families in select_best_curves(curves).items():
        for curve in reversed(families.values()):
            point = min(curve.points, key=lambda point: abs(point.recall - FIGURE_RECALL))
            rates = curve.interpolate_rates()
            sivf_rate = families["sivf"].get_median_rate() if "sivf" in families else math.nan
            ratio = sivf_rate / curve.get_median_rate()
            lines.append(
                f"| {mode} | {curve.family} | {curve.index_name} | {point.setting} "
                f"| {point.recall:.3f} "
                f"| {curve.get_median_rate():,.0f} ({min(rates):,.0f} to {max(rates):,.0f}) "
                f"| {ratio:.2f} | {curve.resident_bytes_per_row:.1f} | {curve.build_seconds:.0f} |"
            )
    return "\n".join(lines)


def draw_plot(curves: list[Curve], title: str, path: Path) -> None:
    rcParams["svg.fonttype"] = "none"
    best = select_best_curves(curves)
    family_names = sorted({curve.family for curve in curves}, reverse=True)
    figure = Figure(figsize=(3.2 * len(best), 4), layout="constrained")
    figure.suptitle(f"{title}, one core")
    all_axes = figure.subplots(1, len(best), sharey=True, squeeze=False)[0]
    for axes, (mode, families) in zip(all_axes, best.items(), strict=True):
        for family, curve in reversed(families.items()):
            axes.semilogy(
                [point.recall for point in curve.points],
                [statistics.median(point.rates) for point in curve.points],
                f"o-C{family_names.index(family)}",
                label=family,
            )
        axes.set(title=str(mode), xlabel="recall@50")
        axes.grid(which="both", alpha=0.3)
    all_axes[0].set_ylabel("queries per second")
    figure.legend(*all_axes[0].get_legend_handles_labels(), loc="outside right center")
    figure.savefig(path, metadata={"Date": None})
