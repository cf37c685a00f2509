"""Measures goodput, fairness and memory of a local cluster of 3 nodes under overload.

Run with PYTHONPATH=tests. The nodes are pinned to --cores, and this process uses the other cores.
"""

import argparse
import collections
import contextlib
import json
import os
import socket
import statistics
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
from time_operations import get_cpu_seconds

from support.client import BRUTE_FORCE, MAX_TIMEOUT_MS, encode_rows, encode_vector
from support.cluster import Cluster
from support.datasets import generate_clustered
from support.metrics import scrape_metrics
from support.workload import run_client_command

DIMENSION = 128
WIDE_DIMENSION = 1536
ROW_COUNT = 200_000
DURATION_S = 6
OVERLOAD_FACTOR = 2.5
MAX_CONNECTION_COUNT = 1000


class Request(NamedTuple):
    path: str
    body: bytes


class Outcome(NamedTuple):
    status: int
    seconds: float


def make_request(collection_name: str, action: str, **fields: object) -> Request:
    return Request(f"/v1/collections/{collection_name}/{action}", json.dumps(fields).encode())


def make_search(collection_name: str, query_count: int, **options: object) -> Request:
    vectors = list(map(encode_vector, generate_clustered(query_count, DIMENSION, 1)))
    if query_count == 1:
        return make_request(collection_name, "search", vector=vectors[0], **options)
    return make_request(collection_name, "search_batch", vectors=vectors, **options)


def format_outcomes(outcomes: Sequence[Outcome]) -> str:
    """Returns the count and the median latency of each status."""
    seconds = collections.defaultdict(list)
    for outcome in outcomes:
        seconds[outcome.status].append(outcome.seconds)
    return ", ".join(
        f"{len(values)} x {status} (p50 {1000 * statistics.median(values):.1f} ms)"
        for status, values in sorted(seconds.items())
    )


def count_answers(outcomes: Sequence[Outcome]) -> int:
    return sum(outcome.status == 200 for outcome in outcomes)


class OverloadMeter:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.clients = [cluster.get_client(node_id) for node_id in cluster.node_ids]

    def send_request(self, request: Request, node_index: int = 0) -> Outcome:
        start = time.monotonic()
        response = self.clients[node_index % len(self.clients)].send("POST", *request)
        return Outcome(response.status, time.monotonic() - start)

    def offer_load(self, request: Request, rate: float, node_count: int = 3) -> list[Outcome]:
        """Sends Poisson arrivals at `rate` per second, independently of the responses."""
        count = round(rate * DURATION_S)
        times = time.monotonic() + np.sort(np.random.default_rng(1).uniform(0, DURATION_S, count))
        futures = []
        with ThreadPoolExecutor(MAX_CONNECTION_COUNT) as executor:
            for index, send_time in enumerate(times):
                time.sleep(max(0, send_time - time.monotonic()))
                futures.append(executor.submit(self.send_request, request, index % node_count))
        return [future.result() for future in futures]

    @contextlib.contextmanager
    def keep_sending(
        self, request: Request, client_count: int, node_count: int = 1, interval_s: float = 0
    ) -> Iterator[list[Outcome]]:
        """Runs closed-loop clients, and yields the list that collects their outcomes."""
        outcomes: list[Outcome] = []
        is_done = threading.Event()

        def run_client(index: int) -> None:
            while not is_done.wait(interval_s):
                outcomes.append(self.send_request(request, index % node_count))

        with ThreadPoolExecutor(client_count) as executor:
            futures = [executor.submit(run_client, index) for index in range(client_count)]
            try:
                yield outcomes
            finally:
                is_done.set()
        for future in futures:
            future.result()

    def format_peak_memory(self) -> str:
        paths = (Path(f"/proc/{self.cluster.get_pid(n)}/status") for n in self.cluster.node_ids)
        peak = max(int(path.read_text().partition("VmHWM:")[2].split()[0]) for path in paths)
        return f"peak of one node {peak >> 10} MiB"

    def import_collections(self) -> None:
        for name, row_count in (("items", ROW_COUNT), ("other", ROW_COUNT // 10)):
            collection = self.cluster.get_collection(name)
            collection.create(DIMENSION, attributes={"tag": "keyword"})
            path = self.cluster.directory / f"{name}.npy"
            np.save(path, generate_clustered(row_count, DIMENSION, 1))
            run_client_command("import", collection, path)
            collection.post("compact", full=True)

    def measure_goodput(self) -> None:
        for name, request in {
            "Batches of 256": make_search("items", 256, k=10, nprobe=64),
            "Exact searches": make_search("items", 1, k=10, **BRUTE_FORCE),
            "Exact batches of 16": make_search("items", 16, k=10, **BRUTE_FORCE),
        }.items():
            cpu_seconds = get_cpu_seconds(self.cluster)
            with self.keep_sending(request, client_count=6, node_count=3) as outcomes:
                time.sleep(DURATION_S)
            capacity = count_answers(outcomes)
            answers_per_cpu_second = capacity / (get_cpu_seconds(self.cluster) - cpu_seconds)
            print(f"{name}, 6 clients: {format_outcomes(outcomes)}")
            cpu_seconds = get_cpu_seconds(self.cluster)
            outcomes = self.offer_load(request, OVERLOAD_FACTOR * capacity / DURATION_S)
            cpu_capacity = answers_per_cpu_second * (get_cpu_seconds(self.cluster) - cpu_seconds)
            print(
                f"  at {OVERLOAD_FACTOR} times that rate: {format_outcomes(outcomes)}; goodput "
                f"{count_answers(outcomes) / capacity:.0%}, "
                f"per CPU second {count_answers(outcomes) / cpu_capacity:.0%}"
            )

    def measure_fairness(self) -> None:
        single = make_search("other", 1, k=10)
        values = [f"{index:01000}" for index in range(10_000)]
        large_filter = {"field": "tag", "in": values}
        print(f"Single searches alone: {format_outcomes(self.offer_load(single, 50, 1))}")
        for name, client_count, query_count, options in (
            ("batches of 1,000 with k = 1,000", 1, 1000, {"k": 1000}),
            ("10 MB filters", 4, 1, {"filter": large_filter}),
        ):
            request = make_search("items", query_count, timeout_ms=MAX_TIMEOUT_MS, **options)
            with self.keep_sending(request, client_count) as outcomes:
                single_outcomes = self.offer_load(single, 50, 1)
            print(f"Beside {client_count} x {name}: {format_outcomes(single_outcomes)}")
            print(f"  those: {format_outcomes(outcomes)}")

    def measure_long_batch(self) -> None:
        options = {"k": 10_000, "precision": "exact", "nprobe": 1}  # Widens in several rounds.
        batch = make_search("items", 1024, timeout_ms=MAX_TIMEOUT_MS, **options)
        upsert = make_request("items", "upsert", rows=encode_rows([1], np.ones((1, DIMENSION))))
        with self.keep_sending(upsert, client_count=1, interval_s=0.5):
            outcome = self.send_request(batch)
        restart_count = scrape_metrics(self.clients[0]).get_sum("sivf_expired_snapshots_total")
        print(
            f"Long batch beside writes: {format_outcomes([outcome])}, {restart_count:.0f} restarts"
        )

    def make_wide_upsert(self, first_id: int, row_count: int) -> Request:
        vectors = generate_clustered(row_count, WIDE_DIMENSION, first_id)
        rows = encode_rows(range(first_id, first_id + row_count), vectors)
        return make_request("wide", "upsert", rows=rows)

    def measure_slow_readers(self) -> None:
        self.cluster.get_collection("wide").create(WIDE_DIMENSION)
        for first_id in range(0, 10_000, 2000):
            self.send_request(self.make_wide_upsert(first_id, 2000))
        print(f"Before the readers: {self.format_peak_memory()}")
        request = make_request("wide", "get", ids=list(range(10_000)))
        with contextlib.ExitStack() as stack:
            connections = [self.clients[0].connect() for _ in range(24)]
            for connection in connections:
                stack.callback(connection.close)
                connection.request("POST", *request)
            statuses = collections.Counter(
                connection.sock.recv(12, socket.MSG_PEEK)[9:].decode() for connection in connections
            )
            upserts = [self.send_request(self.make_wide_upsert(0, 100)) for _ in range(5)]
        print(f"24 stalled readers: {dict(statuses)}; {self.format_peak_memory()}")
        print(f"  upserts of 100 rows: {format_outcomes(upserts)}")

    def measure_overwrites(self) -> None:
        self.cluster.get_collection("wide").create(WIDE_DIMENSION)
        requests = [self.make_wide_upsert(first_id, 5000) for first_id in range(0, 50_000, 5000)]
        with contextlib.ExitStack() as stack:
            outcomes = [stack.enter_context(self.keep_sending(r, 1)) for r in requests]
            time.sleep(5 * DURATION_S)
        merged = [outcome for client_outcomes in outcomes for outcome in client_outcomes]
        print(f"Overwrites of 300 MB: {format_outcomes(merged)}; {self.format_peak_memory()}")


def main() -> None:
    scenarios: dict[str, Callable[[OverloadMeter], None]] = {
        "goodput": OverloadMeter.measure_goodput,
        "fairness": OverloadMeter.measure_fairness,
        "long-batch": OverloadMeter.measure_long_batch,
        "slow-readers": OverloadMeter.measure_slow_readers,
        "overwrites": OverloadMeter.measure_overwrites,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("scenarios", nargs="+", choices=scenarios)
    arguments = parser.parse_args()
    other_cores = os.sched_getaffinity(0) - set(arguments.cores)
    os.sched_setaffinity(0, arguments.cores)
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory) / "data") as cluster:
        os.sched_setaffinity(0, other_cores)
        meter = OverloadMeter(cluster)
        if set(arguments.scenarios) - {"slow-readers", "overwrites"}:
            meter.import_collections()
        for name in arguments.scenarios:
            scenarios[name](meter)


if __name__ == "__main__":
    main()
