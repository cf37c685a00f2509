"""Finds the fastest setting of an index that reaches a recall on the tuning queries."""

import bisect
import math
from abc import ABC, abstractmethod
from dataclasses import dataclass, replace
from functools import cached_property

from workload import QUERY_COUNT, TUNING_QUERIES, RowIds, Workload

# Efforts that differ by less than this factor are not told apart.
EFFORT_STEP = 1.02
TIMING_COUNT = 2
FIRST_EFFORT_INDEX = 3
# A numeric option moves no further once the rate is below this share of the best.
MIN_RATE_SHARE = 0.85

Options = dict[str, float | str]
Choices = dict[str, list[float | str]]


@dataclass(frozen=True)
class Mode:
    instruction_set: str
    batch_size: int

    def __str__(self) -> str:
        return f"{self.instruction_set}, batch {self.batch_size}"


@dataclass(frozen=True)
class Setting:
    effort: int  # The probe count, or the size of a graph search's queue.
    options: Options

    def __str__(self) -> str:
        return " ".join([str(self.effort), *(f"{k}={v}" for k, v in self.options.items())])


class Index(ABC):
    """A built index of either engine."""

    resident_byte_count: int
    build_cpu_seconds: float  # Without training the lists and assigning rows to them.

    @cached_property
    def lowest_settings(self) -> dict[tuple[float, str], Setting | None]:
        """Memoizes the Tuner's search by (recall, options), which all modes share."""
        return {}

    @abstractmethod
    def get_effort_range(self, recall: float) -> range:
        """Returns the efforts to consider for `recall`."""

    def get_option_choices(self) -> Choices:
        """Returns the values of each option. The first is the initial value.

        The best value of the first option depends on the recall.
        """
        return {}

    @abstractmethod
    def run_search(self, setting: Setting, mode: Mode, queries: slice) -> tuple[float, RowIds]:
        """Returns the CPU seconds and the results, using one thread on the caller's cores."""


def order_alternatives(values: list[float | str], current: float | str) -> list[list[float | str]]:
    """Returns the other values, as sequences that lead away from `current`."""
    if isinstance(current, str):
        return [[value] for value in values if value != current]
    ordered = sorted(values)
    index = ordered.index(current)
    return [ordered[:index][::-1], ordered[index + 1 :]]


class Tuner:
    """Tunes one index for one recall, by coordinate descent over its options."""

    def __init__(self, workload: Workload, index: Index, recall: float):
        self._workload = workload
        self._index = index
        self._recall = recall
        efforts = index.get_effort_range(recall)
        step_count = math.ceil(math.log(efforts[-1] / efforts[0], EFFORT_STEP))
        self._efforts = sorted(
            {min(round(efforts[0] * EFFORT_STEP**i), efforts[-1]) for i in range(step_count + 1)}
        )

    def find_best_setting(
        self, mode: Mode, choices: Choices, options: Options
    ) -> tuple[float, Setting | None]:
        """Starts from `options`. Returns the queries per second and the setting, or (0, None)."""
        best = self._find_setting(options, mode)
        for name, values in choices.items():
            for sequence in order_alternatives(values, options[name]):
                for value in sequence:
                    trial = self._find_setting(options | {name: value}, mode)
                    best_rate, trial_rate = self._measure_rates([best, trial], mode)
                    if trial_rate > best_rate:
                        best, options = trial, options | {name: value}
                    elif trial_rate < MIN_RATE_SHARE * best_rate:
                        break
        return self._measure_rates([best], mode)[0], best

    def _measure_rates(self, settings: list[Setting | None], mode: Mode) -> list[float]:
        """Alternates between the settings, so that a changing load affects them equally."""
        rates = [0.0] * len(settings)
        for position, setting in [*enumerate(settings)] * TIMING_COUNT:
            if setting is not None:
                seconds, _ = self._index.run_search(setting, mode, TUNING_QUERIES)
                rates[position] = max(rates[position], QUERY_COUNT / seconds)
        return rates

    def _find_setting(self, options: Options, mode: Mode) -> Setting | None:
        key = (self._recall, str(options))
        if key not in self._index.lowest_settings:
            self._index.lowest_settings[key] = self._find_lowest_effort(options, mode)
        return self._index.lowest_settings[key]

    def _find_lowest_effort(self, options: Options, mode: Mode) -> Setting | None:
        def reaches_recall(effort: int) -> bool:
            batched = replace(mode, batch_size=QUERY_COUNT)
            _, ids = self._index.run_search(Setting(effort, options), batched, TUNING_QUERIES)
            return self._workload.compute_recall(ids, TUNING_QUERIES) >= self._recall

        # The result is usually among the first efforts, which are also the fastest to try.
        begin, end = 0, min(FIRST_EFFORT_INDEX, len(self._efforts) - 1)
        while not reaches_recall(self._efforts[end]):
            if end == len(self._efforts) - 1:
                return None
            begin, end = end + 1, min(4 * end, len(self._efforts) - 1)
        position = bisect.bisect_left(self._efforts, True, begin, end, key=reaches_recall)
        return Setting(self._efforts[position], options)
