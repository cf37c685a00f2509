"""Times what users wait for, through the command line and HTTP, on a local cluster of 3 nodes.

Run with PYTHONPATH=tests. Prints one table row per operation. The time of a request excludes
encoding and decoding in this process.
"""

import argparse
import contextlib
import json
import os
import statistics
import tempfile
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from support.client import (
    BRUTE_FORCE,
    CONNECTION_ERRORS,
    MAX_TIMEOUT_MS,
    Collection,
    Json,
    encode_rows,
    encode_vector,
)
from support.cluster import Cluster
from support.datasets import generate_clustered
from support.workload import run_client_command

FILE_ROW_COUNT = 250_000
REPLICATION_FACTOR = 2
POLL_INTERVAL_S = 0.01
ALLOCATOR_DECAY_S = 20  # A node returns freed pages to the kernel within this time.
MAX_BODY_BYTES = 64 << 20
REQUEST_COUNTS = {1: 50, 100: 20, 10_000: 3}  # By the number of rows per request.


def print_times(name: str, seconds: list[float]) -> None:
    median_ms, max_ms = 1000 * statistics.median(seconds), 1000 * max(seconds)
    print(f"| {name} | {len(seconds)} | {median_ms:,.1f} | {max_ms:,.1f} |", flush=True)


@contextlib.contextmanager
def time_block(name: str) -> Iterator[None]:
    start = time.monotonic()
    yield
    print_times(name, [time.monotonic() - start])


def get_cpu_seconds(cluster: Cluster) -> float:
    """Returns the CPU time of the nodes and of the commands that have finished."""
    tick_count = 0
    for node_id in cluster.node_ids:
        status = Path(f"/proc/{cluster.get_pid(node_id)}/stat").read_text()
        tick_count += sum(map(int, status.rpartition(")")[2].split()[11:13]))
    times = os.times()
    return tick_count / os.sysconf("SC_CLK_TCK") + times.children_user + times.children_system


def get_anonymous_bytes(cluster: Cluster) -> int:
    """Returns the resident memory of the nodes without the page cache."""
    paths = (Path(f"/proc/{cluster.get_pid(node_id)}/status") for node_id in cluster.node_ids)
    return sum(1024 * int(path.read_text().partition("RssAnon:")[2].split()[0]) for path in paths)


class OperationTimer:
    def __init__(self, cluster: Cluster, row_count: int, dimension: int) -> None:
        self.cluster = cluster
        self.collection: Collection = cluster.get_collection("operations")
        self.row_count = row_count
        self.dimension = dimension
        self.random = np.random.default_rng(1)

    def generate_rows(self, row_count: int) -> np.ndarray:
        return generate_clustered(row_count, self.dimension, int(self.random.integers(1 << 62)))

    def draw_ids(self, id_count: int) -> list[int]:
        return list(map(int, self.random.choice(self.row_count, id_count, replace=False)))

    def time_requests(self, name: str, action: str, bodies: Iterable[Json]) -> None:
        """An empty `action` is a GET of the collection."""
        method, path = ("POST", f"/{action}") if action else ("GET", "")
        seconds = []
        for body in [json.dumps(body).encode() for body in bodies]:
            if len(body) > MAX_BODY_BYTES:
                return
            start = time.monotonic()
            response = self.collection.client.send(method, self.collection.path + path, body)
            seconds.append(time.monotonic() - start)
            if response.status != 200:
                raise RuntimeError(f"{name}: status {response.status}: {response.content!r}")
        print_times(name, seconds)

    def time_searches(self, name: str, request_count: int, **options: object) -> None:
        bodies = (
            {"vector": encode_vector(query), "k": 50, "timeout_ms": MAX_TIMEOUT_MS, **options}
            for query in self.generate_rows(request_count)
        )
        self.time_requests(name, "search", bodies)

    def time_import(self, directory: Path) -> None:
        paths = []
        for first in range(0, self.row_count, FILE_ROW_COUNT):
            paths.append(directory / f"rows-{first}.npy")
            np.save(paths[-1], self.generate_rows(min(FILE_ROW_COUNT, self.row_count - first)))
        cpu_seconds = get_cpu_seconds(self.cluster)
        with time_block("Import with training"):
            run_client_command("import", self.collection, *paths)
        print_times(
            "Import, CPU of nodes and client", [get_cpu_seconds(self.cluster) - cpu_seconds]
        )
        for path in paths:
            path.unlink()
        self.time_searches("First searches after the import", 10)
        self.time_job("Shuffle into list ranges", "compact", full=True)

    def time_reads(self) -> None:
        self.time_requests("GET of the collection", "", [{}] * 20)
        for k, request_count in ((1, 50), (50, 50), (10_000, 5)):
            self.time_searches(f"Search, k = {k:,}", request_count, k=k)
        self.time_id_requests("Get", "get")
        self.time_id_requests("Get as base64", "get", vector_encoding="base64")
        self.time_searches("Exact search over all lists", 10, **BRUTE_FORCE)
        for name, query_count, options in (("", 1024, {}), (", exact", 200, BRUTE_FORCE)):
            vectors = list(map(encode_vector, self.generate_rows(query_count)))
            body = {"vectors": vectors, "k": 50, "timeout_ms": MAX_TIMEOUT_MS, **options}
            self.time_requests(
                f"Batch of {query_count:,} searches{name}", "search_batch", [body] * 2
            )

    def time_id_requests(self, name: str, action: str, **options: object) -> None:
        for size, request_count in REQUEST_COUNTS.items():
            bodies = ({"ids": self.draw_ids(size), **options} for _ in range(request_count))
            self.time_requests(f"{name} {size:,}", action, bodies)

    def create_upsert(self, row_count: int, is_base64: bool) -> Json:
        ids, vectors = self.draw_ids(row_count), self.generate_rows(row_count)
        if is_base64:
            return {"rows": encode_rows(ids, vectors)}
        pairs = zip(ids, vectors.astype(np.float64).round(4).tolist(), strict=True)
        return {"rows": [{"id": row_id, "vector": vector} for row_id, vector in pairs]}

    def time_writes(self) -> None:
        for size, request_count in REQUEST_COUNTS.items():
            for encoding in ("base64", "numbers"):
                bodies = (
                    self.create_upsert(size, encoding == "base64") for _ in range(request_count)
                )
                self.time_requests(f"Upsert {size:,}, {encoding}", "upsert", bodies)
        self.time_id_requests("Delete", "delete")
        self.time_requests("GET of the collection after the writes", "", [{}] * 20)
        self.time_searches("Search after the writes", 50)

    def time_job(self, name: str, action: str, **options: object) -> None:
        with time_block(name):
            job_id = self.collection.post(action, wait=False, **options)["job_id"]
            job = self.collection.client.wait_for_job(job_id)
        if job["state"] != "succeeded":
            raise RuntimeError(f"{name} ended as {job}")

    def time_maintenance(self) -> None:
        self.time_job("Compaction", "compact")
        self.time_job("Full compaction", "compact", full=True)
        self.time_job("Training", "train")

    def time_restart(self, cache_state: str) -> None:
        """Restarts all nodes, so that no other replica can answer for one."""
        self.cluster.kill(*self.cluster.node_ids)
        for node_id in self.cluster.node_ids if cache_state == "cold" else []:
            evict_files(self.cluster.get_data_directory(node_id))
        query = encode_vector(self.generate_rows(1)[0])
        with (
            time_block(f"Restart until all files are verified, {cache_state} page cache"),
            ThreadPoolExecutor(1) as executor,
        ):
            with time_block(f"Restart until the first answer, {cache_state} page cache"):
                start = executor.submit(self.cluster.start)
                while not self.is_search_answered(query) and not start.done():
                    time.sleep(POLL_INTERVAL_S)
            start.result()
        self.time_searches(f"First searches, {cache_state} page cache", 10)

    def is_search_answered(self, query: str) -> bool:
        """Probes all lists, so an answer requires every segment."""
        try:
            response = self.collection.send("search", vector=query, nprobe=BRUTE_FORCE["nprobe"])
        except CONNECTION_ERRORS:
            return False
        return response.status == 200

    def measure_idle_memory(self) -> None:
        time.sleep(ALLOCATOR_DECAY_S)
        row_bytes = get_anonymous_bytes(self.cluster) / (REPLICATION_FACTOR * self.row_count)
        print(f"| Anonymous bytes per row copy, not ms | 1 | {row_bytes:.1f} | |")


def evict_files(directory: Path) -> None:
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--dimension", type=int, default=128)
    parser.add_argument("--threads-per-node", type=int, default=4)
    arguments = parser.parse_args()
    print("| Operation | Calls | Median ms | Maximum ms |\n|---|---|---|---|")
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        with time_block("`sivf up`"):
            cluster = Cluster(
                Path(directory, "cluster"), threads_per_node=arguments.threads_per_node
            )
            stack.enter_context(cluster)
        timer = OperationTimer(cluster, arguments.rows, arguments.dimension)
        timer.time_import(Path(directory))
        timer.time_reads()
        for cache_state in ("warm", "cold"):
            timer.time_restart(cache_state)
        timer.measure_idle_memory()
        timer.time_writes()
        timer.time_maintenance()


if __name__ == "__main__":
    main()
