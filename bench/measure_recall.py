"""Measures recall@50 at the default nprobe on a local cluster, for each dataset and metric.

Run with PYTHONPATH=tests. A dataset NAME consists of NAME-base.npy and NAME-queries.npy.
"""

import argparse
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from support import datasets
from support.client import Collection
from support.cluster import Cluster
from support.workload import import_vectors

QUERY_COUNT = 1000
DIMENSION = 128
SCHEDULING_DELAY_S = 1  # The controller starts background work within this time.


def load_datasets(
    row_count: int, directory: Path | None
) -> Iterator[tuple[str, np.ndarray, np.ndarray]]:
    """Yields each dataset's name, rows and queries."""
    for name, (generate_rows, generate_queries) in datasets.DISTRIBUTIONS.items():
        rows = generate_rows(row_count, DIMENSION, 1)
        yield name, rows, generate_queries(QUERY_COUNT, DIMENSION, 2)
    for path in sorted(directory.glob("*-base.npy")) if directory else []:
        name = path.name.removesuffix("-base.npy")
        yield name, np.load(path), np.load(path.with_name(f"{name}-queries.npy"))[:QUERY_COUNT]


def generate_far_queries(rows: np.ndarray) -> np.ndarray:
    """Returns isotropic queries, three times as far from the mean as a typical row."""
    noise = np.random.default_rng(3).standard_normal((QUERY_COUNT, rows.shape[1]))
    sample = rows[:10_000].astype(np.float64)
    return np.asarray(sample.mean(axis=0) + 3 * np.sqrt(sample.var(axis=0).mean()) * noise, "f4")


def print_recall(
    name: str, collection: Collection, metric: str, rows: np.ndarray, queries: np.ndarray
) -> None:
    recall, scanned_share = datasets.measure_recall(collection, metric, rows, queries)
    far_recall, _ = datasets.measure_recall(collection, metric, rows, generate_far_queries(rows))
    description = collection.describe()
    print(
        f"| {name} | {metric} | {description['default_nprobe']} of "
        f"{description['model_list_count']} | {scanned_share:.1%} | {recall:.3f} "
        f"| {far_recall:.3f} |",
        flush=True,
    )


def measure_drift(collection: Collection, metric: str, rows: np.ndarray) -> None:
    """Adds rows of another distribution. Queries follow the mixture, or only the new rows."""
    queries = datasets.generate_drifted(QUERY_COUNT, DIMENSION, 2)
    old_queries = datasets.generate_clustered(QUERY_COUNT, DIMENSION, 2)
    initial_count = len(rows)
    for seed, share in enumerate((0.003, 0.01, 0.03, 0.1, 0.5), start=3):
        row_count = int(initial_count * (1 + share)) - len(rows)
        drifted_rows = datasets.generate_drifted(row_count, DIMENSION, seed)
        datasets.insert_and_compact(collection, len(rows), drifted_rows)
        rows = np.concatenate([rows, drifted_rows])
        time.sleep(SCHEDULING_DELAY_S)
        collection.post("compact")  # Waits for a retraining, because jobs run in order.
        old_count = round(QUERY_COUNT / (1 + share))
        mixture = np.concatenate([old_queries[:old_count], queries[old_count:]])
        print_recall(f"{share:.1%} drifted, mixture", collection, metric, rows, mixture)
        print_recall(f"{share:.1%} drifted, new rows", collection, metric, rows, queries)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=100_000, help="of each synthetic dataset")
    parser.add_argument("--dataset-directory", type=Path)
    arguments = parser.parse_args()
    print(
        "| Dataset | Metric | nprobe | Rows scanned | Recall | Far queries |\n" + "|---" * 6 + "|"
    )
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory)) as cluster:
        for name, rows, queries in load_datasets(arguments.rows, arguments.dataset_directory):
            for metric in ("l2", "cosine", "dot"):
                collection = cluster.get_collection(f"{name}-{metric}")
                import_vectors(collection, rows, "--metric", metric)
                print_recall(name, collection, metric, rows, queries)
                if name == "clustered":
                    measure_drift(collection, metric, rows)
                collection.client.call("DELETE", collection.path)


if __name__ == "__main__":
    main()
