"""Replaces the rows of a local cluster continuously, and samples everything that could grow.

Run with PYTHONPATH=tests. Of the writes, 40% insert, 40% delete and 20% replace a row, so the row
count is constant. Prints each sample as a JSON line, then a table by quarter of the run.
"""

import argparse
import itertools
import json
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
from matplotlib import rcParams
from matplotlib.figure import Figure

from support.client import Collection, encode_rows
from support.cluster import Cluster
from support.datasets import generate_clustered
from support.metrics import scrape_metrics
from support.workload import import_vectors

DIMENSION = 128
CLUSTER_SIZE = 4
WRITES_PER_BATCH = 100
DELETES_PER_BATCH = 40  # And as many inserts.
SAMPLE_INTERVAL_S = 7  # No divisor of the flush period.
MEBIBYTE = 1 << 20

Sample = dict[str, float]


def schedule_periodically(interval_s: float, duration_s: float) -> Iterator[int]:
    """Yields consecutive indexes, each no earlier than its time."""
    start = time.monotonic()
    for index in range(1, int(duration_s / interval_s) + 1):
        time.sleep(max(0, start + index * interval_s - time.monotonic()))
        yield index


def generate_vector_stream(first_seed: int) -> Iterator[np.ndarray]:
    for seed in itertools.count(first_seed):
        yield from generate_clustered(1000, DIMENSION, seed)


def write_rows(collection: Collection, arguments: argparse.Namespace) -> None:
    random, vectors = np.random.default_rng(1), generate_vector_stream(1 << 32)
    live_ids = np.arange(arguments.rows)
    for index in schedule_periodically(WRITES_PER_BATCH / arguments.write_rate, arguments.duration):
        written = random.choice(arguments.rows, WRITES_PER_BATCH - DELETES_PER_BATCH, replace=False)
        deleted = written[:DELETES_PER_BATCH]
        collection.post("delete", ids=live_ids[deleted].tolist())
        live_ids[deleted] = arguments.rows + index * len(deleted) + np.arange(len(deleted))
        rows = encode_rows(live_ids[written], itertools.islice(vectors, len(written)))
        collection.post("upsert", rows=rows)


def send_queries(collection: Collection, first_seed: int, arguments: argparse.Namespace) -> None:
    queries = generate_vector_stream(first_seed)
    for _ in schedule_periodically(CLUSTER_SIZE / arguments.query_rate, arguments.duration):
        collection.search(next(queries), k=50)


class ClusterSampler:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.process_directories = [
            Path(f"/proc/{cluster.get_pid(node_id)}") for node_id in cluster.node_ids
        ]
        self.query_count = self.cpu_us = 0.0

    def measure_file_mebibytes(self, subdirectory: str) -> float:
        byte_count = 0
        for path in self.cluster.directory.glob(f"n*/{subdirectory}/*/*"):
            with suppress(FileNotFoundError):
                byte_count += path.stat().st_size
        return byte_count / MEBIBYTE

    def measure_anonymous_mebibytes(self) -> float:
        statuses = ((directory / "status").read_text() for directory in self.process_directories)
        return sum(int(status.split("RssAnon:")[1].split()[0]) for status in statuses) / 1024

    def measure_query_thread_us(self) -> float:
        return sum(
            int((thread / "schedstat").read_text().split()[0]) / 1000
            for directory in self.process_directories
            for thread in directory.glob("task/*")
            if (thread / "comm").read_text() == "sivf-query\n"
        )

    def take_sample(self) -> Sample:
        metrics = [scrape_metrics(self.cluster.get_client(i)) for i in self.cluster.node_ids]
        previous_query_count, previous_cpu_us = self.query_count, self.cpu_us
        self.cpu_us = self.measure_query_thread_us()
        self.query_count = sum(
            node.get_sum("sivf_request_items_total", operation="search") for node in metrics
        )
        query_count = self.query_count - previous_query_count
        return {
            "Tail rows": metrics[0].get_sum("sivf_collection_tail_rows"),
            "Segments": metrics[0].get_sum("sivf_collection_segments"),
            "Recorded changes": metrics[0].get_sum("sivf_collection_recorded_changes"),
            "Log files, MiB": self.measure_file_mebibytes("logs"),
            "Segment files, MiB": self.measure_file_mebibytes("files"),
            "Anonymous memory, MiB": self.measure_anonymous_mebibytes(),
            "Queries per second": query_count / SAMPLE_INTERVAL_S,
            "Query thread µs per query": (self.cpu_us - previous_cpu_us) / max(query_count, 1),
        }


def run_workload(cluster: Cluster, arguments: argparse.Namespace) -> list[Sample]:
    collections = [cluster.get_collection("listings", node_id) for node_id in cluster.node_ids]
    collections[0].create(DIMENSION, segment_rows=arguments.segment_rows)
    import_vectors(collections[0], generate_clustered(arguments.rows, DIMENSION, seed=0))
    collections[0].post("compact", full=True)
    sampler, samples = ClusterSampler(cluster), []
    sampler.take_sample()
    with ThreadPoolExecutor(1 + CLUSTER_SIZE) as executor:
        futures = [executor.submit(write_rows, collections[0], arguments)]
        for index, collection in enumerate(collections):
            futures.append(executor.submit(send_queries, collection, (2 + index) << 32, arguments))
        for _ in schedule_periodically(SAMPLE_INTERVAL_S, arguments.duration):
            samples.append(sampler.take_sample())
            print(json.dumps(samples[-1], ensure_ascii=False), flush=True)
        for future in futures:
            future.result()
    if (row_count := collections[0].describe()["row_count"]) != arguments.rows:
        raise RuntimeError(f"row_count is {row_count}, expected {arguments.rows}")
    return samples


def print_table(samples: list[Sample]) -> None:
    print("| Mean (maximum) by quarter | 1 | 2 | 3 | 4 |\n|---|---|---|---|---|")
    for name in samples[0]:
        quarters = np.array_split([sample[name] for sample in samples], 4)
        cells = (f"{values.mean():,.0f} ({values.max():,.0f})" for values in quarters)
        print(f"| {name} | {' | '.join(cells)} |")


def plot_samples(samples: list[Sample], output_path: Path) -> None:
    rcParams.update({"svg.fonttype": "none", "font.size": 8})
    figure = Figure(figsize=(8, 6), layout="tight")
    minutes = np.arange(1, len(samples) + 1) * SAMPLE_INTERVAL_S / 60
    for axes, name in zip(figure.subplots(4, 2, sharex=True).flat, samples[0], strict=True):
        values = [sample[name] for sample in samples]
        axes.plot(minutes, values, linewidth=0.7)
        axes.set(title=name, ylim=(0, 1.1 * max(values)))
    figure.supxlabel("Minutes")
    figure.savefig(output_path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot_path", type=Path)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--segment-rows", type=int, default=50_000)
    parser.add_argument("--write-rate", type=int, default=2000, help="rows per second")
    parser.add_argument("--query-rate", type=int, default=100, help="queries per second")
    parser.add_argument("--duration", type=int, default=3600, help="seconds")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory, "cluster"), CLUSTER_SIZE) as cluster,
    ):
        samples = run_workload(cluster, arguments)
    print_table(samples)
    plot_samples(samples, arguments.plot_path)


if __name__ == "__main__":
    main()
