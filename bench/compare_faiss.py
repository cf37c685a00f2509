"""Compares the engine with Faiss on one core, in process, with routing included.

Each candidate index is tuned on one set of queries. The best of each family are then timed in
interleaved rounds on another set. docs/benchmarks.md describes the method.
"""

import argparse
import itertools
import json
import math
import os
import pickle
import re
import subprocess
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, field, replace
from functools import partial
from pathlib import Path

import numpy as np
from faiss_index import FaissHnswIndex, FaissIvfIndex, build_flat_index, configure_faiss
from report import FIGURE_RECALL, Curve, Point, draw_plot, format_table
from sivf_index import SivfIndex
from tuning import Index, Mode, Setting, Tuner
from workload import QUERY_COUNT, REPORTED_QUERIES, SyntheticDataset, Workload

PLOTTED_RECALLS = (0.9, FIGURE_RECALL, 0.98)
BATCH_SIZES = (QUERY_COUNT, 1)
WARM_UP_QUERIES = slice(QUERY_COUNT, QUERY_COUNT + 100)
# This many codecs of a family are tried at further list counts, and this many of its indexes
# enter the timed rounds. The default is 1.
FINALIST_COUNTS = {"Faiss PQ": 3}
HNSW_DEGREE = 24

Tuning = dict[tuple[int, float], tuple[float, Setting | None]]


@dataclass(frozen=True)
class Candidate:
    family: str
    codec: str
    list_count: int  # 0 for a graph.

    def __str__(self) -> str:
        return f"{self.codec}, {self.list_count} lists" if self.list_count else self.codec


def list_codecs(dimension: int) -> dict[str, list[str]]:
    """Returns each family's codecs, in the syntax of faiss.index_factory without the lists.

    A trailing r encodes residuals, and _64 doubles the block size.
    """
    half, quarter, reduced = dimension // 2, dimension // 4, min(dimension // 2, 128)
    return {
        "Faiss PQ": [
            *(f"PQ{half}x4fs", f"PQ{half}x4fs_64", f"PQ{half}x4fsr"),
            *(f"PQ{quarter}x4fs", f"PQ{quarter}x4fsr"),
            *(f"PCAR{reduced},PQ{reduced // 2}x4fs", f"PCAR{reduced},PQ{reduced // 2}x4fsr"),
            *(f"PCAR{size},PQ{size}x4fs" for size in (128, 64, 48, 32, 24) if size <= half),
            # Real embeddings need more components.
            *(f"PCAR{size},PQ{size // 2}x4fs" for size in (384, 256) if size <= half),
            *(f"PCAR{size},PQ{size}x4fs" for size in (256, 192) if size <= half),
        ],
        "Faiss RaBitQ": [f"RR{dimension},RaBitQfs{bit_count}" for bit_count in (1, 2)],
        "Faiss SQ": ["SQ8"],
        "Faiss HNSW": [f"HNSW{HNSW_DEGREE}"],
        "sivf": ["sivf"],
    }


@dataclass
class Entry:
    """A built candidate, with its tuned rate and setting by (batch size, recall)."""

    candidate: Candidate
    index: Index
    tuned: Tuning = field(default_factory=dict)

    def get_rates(self) -> list[float]:
        return [self.tuned[batch_size, FIGURE_RECALL][0] for batch_size in BATCH_SIZES]


def rank_entries(entries: list[Entry]) -> list[Entry]:
    """Orders `entries` by their best share of the highest rate at one batch size."""
    highest = np.max([entry.get_rates() for entry in entries], axis=0).clip(1)
    return sorted(entries, key=lambda entry: sorted(-(entry.get_rates() / highest)))


class Comparison:
    """Builds and tunes candidates in parallel, and times the finalists one at a time."""

    def __init__(self, workload: Workload, instruction_sets: list[str], job_count: int):
        self._workload = workload
        self._instruction_sets = instruction_sets
        self._job_count = job_count
        self._pool = ThreadPoolExecutor(job_count)

    def select_finalists(
        self, codecs: dict[str, list[str]], list_counts: dict[str, list[int]]
    ) -> list[Entry]:
        """Both arguments are by family."""
        all_counts = set(itertools.chain(*list_counts.values()))
        list(self._pool.map(self._workload.load_partition, all_counts))
        build_flat_index(self._workload)
        with ThreadPoolExecutor(len(codecs)) as pool:
            groups = pool.map(lambda f: self._sweep(f, codecs[f], list_counts[f]), codecs)
        return list(itertools.chain(*groups))

    def rebuild_finalists(self, tunings: dict[Candidate, Tuning]) -> list[Entry]:
        build_flat_index(self._workload)
        indexes = self._pool.map(self._build_index, tunings)
        return [Entry(c, index, tunings[c]) for c, index in zip(tunings, indexes, strict=True)]

    def measure_curves(self, finalists: list[Entry], core: int, round_count: int) -> list[Curve]:
        curves, runs = [], []
        modes = [Mode(*pair) for pair in itertools.product(self._instruction_sets, BATCH_SIZES)]
        for mode, entry in itertools.product(modes, finalists):
            settings = [entry.tuned[mode.batch_size, recall][1] for recall in PLOTTED_RECALLS]
            points = [Point(setting) for setting in settings if setting]
            runs += [(entry.index, mode, point) for point in points]
            names = (entry.candidate.family, str(entry.candidate))
            row_bytes = entry.index.resident_byte_count / len(self._workload.rows)
            curves.append(Curve(*names, mode, row_bytes, entry.index.build_cpu_seconds, points))
        os.sched_setaffinity(0, {core})
        for index, mode, point in runs * round_count:
            # Other queries first replace the previous index in the caches.
            index.run_search(point.setting, replace(mode, batch_size=1), WARM_UP_QUERIES)
            seconds, ids = index.run_search(point.setting, mode, REPORTED_QUERIES)
            point.recall = self._workload.compute_recall(ids, REPORTED_QUERIES)
            point.rates.append(QUERY_COUNT / seconds)
        return curves

    def _sweep(self, family: str, codecs: list[str], list_counts: list[int]) -> list[Entry]:
        if family == "Faiss HNSW":
            finalists = [self._build_entry(Candidate(family, codecs[0], 0))]
        elif family == "sivf":
            # A collection has one list count at all batch sizes.
            candidates = [Candidate(family, codecs[0], count) for count in list_counts]
            built = self._pool.map(self._build_entry, candidates)
            finalists = [max(built, key=lambda entry: math.prod(entry.get_rates()))]
        else:
            first = [Candidate(family, codec, list_counts[0]) for codec in codecs]
            entries = list(self._pool.map(self._build_entry, first))
            best = rank_entries(entries)[: FINALIST_COUNTS.get(family, 1)]
            others = [replace(e.candidate, list_count=n) for e in best for n in list_counts[1:]]
            entries += self._pool.map(self._build_entry, others)
            finalists = rank_entries(entries)[: len(best)]
        list(self._pool.map(partial(self._tune, PLOTTED_RECALLS), finalists))
        return finalists

    def _build_entry(self, candidate: Candidate) -> Entry:
        entry = Entry(candidate, self._build_index(candidate))
        self._tune([FIGURE_RECALL], entry)
        return entry

    def _build_index(self, candidate: Candidate) -> Index:
        if candidate.family == "sivf":
            return SivfIndex(self._workload, candidate.list_count)
        if candidate.family == "Faiss HNSW":
            return FaissHnswIndex(self._workload, HNSW_DEGREE, self._job_count)
        transform, _, codec = candidate.codec.rpartition(",")
        return FaissIvfIndex(self._workload, candidate.list_count, transform, codec)

    def _tune(self, recalls: Sequence[float], entry: Entry) -> None:
        """Tunes all options for FIGURE_RECALL, and then only the first for other recalls."""
        for batch_size, recall in itertools.product(BATCH_SIZES, recalls):
            if (batch_size, recall) in entry.tuned:
                continue
            choices = entry.index.get_option_choices()
            options = {name: values[0] for name, values in choices.items()}
            if known := entry.tuned.get((batch_size, FIGURE_RECALL), (0, None))[1]:
                choices, options = dict(itertools.islice(choices.items(), 1)), known.options
            mode = Mode(self._instruction_sets[0], batch_size)
            tuner = Tuner(self._workload, entry.index, recall)
            rate, setting = tuner.find_best_setting(mode, choices, options)
            entry.tuned[batch_size, recall] = rate, setting
            print(f"{entry.candidate}; {mode}; {recall}: {rate:.0f} QPS at {setting}", flush=True)


def parse_arguments() -> argparse.Namespace:
    cores = os.sched_getaffinity(0)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, required=True, help="engine_benchmark")
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--dimension", type=int, default=128)
    parser.add_argument("--generator", choices=["catalog", "embedding"], default="catalog")
    parser.add_argument("--dataset", type=Path, help="reads DATASET/{rows,queries}.npy instead")
    parser.add_argument("--lists", type=int, nargs="+", default=[8192, 2048, 32768])
    parser.add_argument("--sivf-lists", type=int, nargs="+", help="by default, --lists")
    parser.add_argument("--instruction-sets", nargs="+", help="by default, those of this CPU")
    parser.add_argument("--jobs", type=int, default=len(cores), help="for building and tuning")
    parser.add_argument("--core", type=int, default=max(cores), help="for the timed rounds")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--codecs", default=".*", help="a regular expression that selects codecs")
    parser.add_argument("--plot", type=Path, help="the SVG or PNG file to write")
    parser.add_argument("--json", type=Path, help="the file for all measured points")
    parser.add_argument("--repeat", action="store_true", help="times the last run's finalists")
    return parser.parse_args()


def list_instruction_sets(program: Path) -> list[str]:
    """Returns the vector instruction sets of this CPU, best first."""
    return subprocess.check_output([program, "instruction-sets"], text=True).split()


def main() -> None:
    arguments = parse_arguments()
    configure_faiss()
    dataset = arguments.dataset or SyntheticDataset(
        arguments.generator, arguments.dimension, arguments.rows
    )
    title = dataset.name
    if isinstance(dataset, SyntheticDataset):
        title += f"-{dataset.row_count}x{dataset.dimension}"
    cache_directory = arguments.cache_directory / title
    cache_directory.mkdir(parents=True, exist_ok=True)
    program = arguments.program.resolve()
    workload = Workload(program, cache_directory, dataset)
    instruction_sets = arguments.instruction_sets or list_instruction_sets(program)
    comparison = Comparison(workload, instruction_sets, arguments.jobs)
    codecs = {
        family: selected
        for family, names in list_codecs(workload.dimension).items()
        if (selected := [name for name in names if re.fullmatch(arguments.codecs, name)])
    }
    list_counts = dict.fromkeys(codecs, arguments.lists)
    list_counts["sivf"] = arguments.sivf_lists or arguments.lists
    tuning_path = cache_directory / "finalists.pickle"
    if arguments.repeat:
        finalists = comparison.rebuild_finalists(pickle.loads(tuning_path.read_bytes()))
    else:
        finalists = comparison.select_finalists(codecs, list_counts)
        tuning_path.write_bytes(pickle.dumps({entry.candidate: entry.tuned for entry in finalists}))
    curves = comparison.measure_curves(finalists, arguments.core, arguments.rounds)
    print(format_table(curves))
    if arguments.plot:
        draw_plot(curves, title, arguments.plot)
    if arguments.json:
        arguments.json.write_text(json.dumps([asdict(curve) for curve in curves]))


if __name__ == "__main__":
    main()
