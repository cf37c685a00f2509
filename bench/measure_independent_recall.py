"""Measures default searches on independent_datasets.py against its own float64 brute force.

Run with PYTHONPATH=tests, after scripts/build. Prints a Markdown table, and exits with status 1
if a case misses the target. "Reported" is POST /recall for the first 100 queries, or
`measured_recall`; the true recall of the same queries follows in parentheses.
"""

import argparse
import re
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from independent_datasets import GENERATORS, Dataset, Integers, Vectors, normalize_vectors

from support.attributes import encode_part, import_parts
from support.client import Client, Collection, get_hit_ids
from support.cluster import Cluster

TARGET_RECALL = 0.95
QUERY_COUNTS = {1: 4000, 3: 3000, 10: 1500, 30: 1000, 100: 800}  # By k.
BATCH_SIZE = 100
PART_ROW_COUNT = 10_000
SAMPLE_COUNT = 8
SAMPLE_TIMEOUT_S = 10
COLUMNS = ["Case", "k", "Queries", "Recall", "Standard error", "Share", "Reported", "Miss factor"]


class Reference:
    """The distances of each query's nearest rows among `eligible_ids`."""

    def __init__(self, dataset: Dataset, eligible_ids: Integers) -> None:
        self.dataset = dataset
        self.is_eligible = np.isin(np.arange(len(dataset.rows)), eligible_ids)
        self._rows = self._convert_vectors(dataset.rows)
        self._queries = self._convert_vectors(dataset.queries)
        self._offsets = (self._rows**2).sum(axis=1) / 2 * (dataset.metric == "l2")
        rows, offsets = self._rows[eligible_ids], self._offsets[eligible_ids]
        max_k = max(QUERY_COUNTS)
        self._distances = [
            np.sort(np.partition(offsets - products, max_k)[:max_k])
            for first in range(0, len(self._queries), BATCH_SIZE)
            for products in self._queries[first : first + BATCH_SIZE] @ rows.T
        ]

    def _convert_vectors(self, vectors: Vectors) -> Vectors:
        rounded = vectors.astype(np.float32).astype(np.float64)
        return normalize_vectors(rounded) if self.dataset.metric == "cosine" else rounded

    def compute_recall(self, query_index: int, result: dict[str, Any], k: int) -> float:
        ids = get_hit_ids(result)
        assert len(ids) == len(set(ids)) == k, f"query {query_index} lacks {k} distinct hits"
        assert self.is_eligible[ids].all(), f"query {query_index} has an excluded hit"
        distances = self._offsets[ids] - self._rows[ids] @ self._queries[query_index]
        return float(np.mean(distances <= self._distances[query_index][k - 1] + 1e-10))


def print_row(*cells: object) -> None:
    print(f"| {' | '.join(map(str, cells))} |", flush=True)


def import_dataset(collection: Collection, dataset: Dataset) -> None:
    row_count, dimension = dataset.rows.shape
    categories = np.zeros(row_count, np.int64) if dataset.categories is None else dataset.categories
    collection.create(dimension, metric=dataset.metric, attributes={"category": "integer"})
    parts = (
        encode_part(
            ids.tolist(), dataset.rows[ids], [{"category": int(value)} for value in categories[ids]]
        )
        for ids in np.array_split(np.arange(row_count), row_count // PART_ROW_COUNT + 1)
    )
    import_parts(collection, parts)


def compare_measured_recall(collection: Collection, reference: Reference, **options: Any) -> None:
    """Sends one query per sample, so that both means cover the same queries."""
    recalls: list[float] = []
    measured = collection.describe()["measured_recall"]
    for index, query in enumerate(reference.dataset.queries[:SAMPLE_COUNT]):
        result = collection.search(query, k=100, **options)
        deadline = time.monotonic() + SAMPLE_TIMEOUT_S
        while measured["sample_count"] <= index and time.monotonic() < deadline:
            time.sleep(1)
            measured = collection.describe()["measured_recall"]
        if measured["sample_count"] <= index:
            break
        recalls.append(reference.compute_recall(index, result, 100))
    reported = "no sample"
    if recalls and measured["sample_count"] == len(recalls):
        reported = f"{measured['mean_recall']:.4f} ({np.mean(recalls):.4f})"
    name = f"{collection.name}/measured_recall"
    print_row(name, 100, len(recalls), "", "", "", reported, measured["miss_factor"])


def measure_case(collection: Collection, reference: Reference, phase: str, **options: Any) -> bool:
    """Prints one row per k. Returns whether all of them reach the target."""
    queries = reference.dataset.queries
    is_reached = True
    for k, query_count in QUERY_COUNTS.items():
        results = []
        for first in range(0, query_count, BATCH_SIZE):
            results += collection.search_batch(queries[first : first + BATCH_SIZE], k=k, **options)
        recalls = np.array([reference.compute_recall(*pair, k) for pair in enumerate(results)])
        scanned_row_count = np.mean([result["stats"]["scanned_row_count"] for result in results])
        reported = ""
        if k == 10 and not options:
            response = collection.post("recall", vectors=queries[:BATCH_SIZE].tolist(), k=k)
            reported = f"{response['mean_recall']:.4f} ({recalls[:BATCH_SIZE].mean():.4f})"
        recall = float(recalls.mean())
        is_reached &= recall >= TARGET_RECALL
        print_row(
            f"{collection.name}/{phase}",
            k,
            query_count,
            f"{recall:.4f}" if recall >= TARGET_RECALL else f"**{recall:.4f}**",
            f"{recalls.std() / np.sqrt(query_count):.4f}",
            f"{scanned_row_count / reference.is_eligible.sum():.1%}",
            reported,
            collection.describe()["measured_recall"]["miss_factor"],
        )
    return is_reached


def run_dataset(client: Client, seed: int, name: str) -> bool:
    dataset = GENERATORS[name](np.random.default_rng(seed))
    collection = Collection(client, name)
    import_dataset(collection, dataset)
    if dataset.categories is None:
        reference = Reference(dataset, np.arange(len(dataset.rows)))
        compare_measured_recall(collection, reference)
        return measure_case(collection, reference, "imported")
    is_excluded = np.isin(dataset.categories, dataset.excluded_categories)
    reference = Reference(dataset, np.flatnonzero(~is_excluded))
    clause = {"not": {"field": "category", "in": list(dataset.excluded_categories)}}
    compare_measured_recall(collection, reference, filter=clause)
    outcomes = [measure_case(collection, reference, "filtered", filter=clause)]
    excluded_ids = np.flatnonzero(is_excluded).tolist()
    for first in range(0, len(excluded_ids), PART_ROW_COUNT):
        collection.delete(excluded_ids[first : first + PART_ROW_COUNT])
    outcomes.append(measure_case(collection, reference, "deleted"))
    collection.post("compact", full=True)
    outcomes.append(measure_case(collection, reference, "compacted"))
    return all(outcomes)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="regular expression of the datasets")
    parser.add_argument("--seed", type=int, default=21)
    parser.add_argument("--jobs", type=int, default=4, help="concurrent collections")
    arguments = parser.parse_args()
    names = [name for name in GENERATORS if re.search(arguments.pattern, name)]
    print_row(*COLUMNS)
    print_row(*["---"] * len(COLUMNS))
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), threads_per_node=4) as cluster,
        ProcessPoolExecutor(arguments.jobs) as executor,
    ):
        run = partial(run_dataset, cluster.get_client(), arguments.seed)
        outcomes = list(executor.map(run, names))
    return 0 if outcomes and all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
