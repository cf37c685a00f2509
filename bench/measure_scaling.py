"""Compares the cost per process of clusters of 50 to 400 single-thread nodes on one machine.

Run with PYTHONPATH=tests. Each cluster holds 15 segments of 1,000 rows per node and gets the same
load. Prints one table column per cluster. Fails on a wrong answer, on a search that ranks the
centroids more than once, and if a paused worker is not hedged around.
"""

import argparse
import contextlib
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from support.client import BRUTE_FORCE, Client, Collection, Json, encode_rows, get_hits
from support.cluster import BINARY, Cluster
from support.metrics import scrape_metrics
from support.oracle import Oracle, compute_distances, generate_vectors
from support.waiting import wait_until
from support.workload import DIMENSION, import_vectors

SEGMENTS_PER_NODE = 15
SEGMENT_ROW_COUNT = 1000
LIST_COUNT = 64
K = 10
QUERY_COUNT = 20
SEARCHES_PER_SECOND = 2
WRITES_PER_SECOND = 10
PHASE_SECONDS = QUERY_COUNT / SEARCHES_PER_SECOND
# Written rows are so far from the queries that they change no expected answer.
WRITTEN_VECTOR = np.full(DIMENSION, 1000)
ETCD_NAMES = ("etcd0", "etcd1", "etcd2")
# Enough for every node to learn of a change of membership.
PROPAGATION_SECONDS = 2
NICENESS = 10


def get_cpu_seconds(pid: int) -> float:
    paths = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def get_status_field(pid: int, name: str) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().partition(f"\n{name}:")[2].split()[0])


def count_sockets(pid: int) -> int:
    count = 0
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            count += os.readlink(path).startswith("socket:")
    return count


def repeat_at_rate(count: int, rate: float, action: Callable[[int], object]) -> None:
    start = time.monotonic()
    for index in range(count):
        action(index)
        time.sleep(max(0, start + (index + 1) / rate - time.monotonic()))


class ScalingRun:
    """Extends a cluster of three nodes, and collects its `figures` by row name."""

    def __init__(self, cluster: Cluster, node_count: int) -> None:
        self.cluster = cluster
        self.node_count = node_count
        self.figures: dict[str, float] = {}
        self.pids = {name: cluster.get_pid(name) for name in (*cluster.node_ids, *ETCD_NAMES)}
        self.clients = {name: cluster.get_client(name) for name in cluster.node_ids}
        self.etcd_urls = [f"http://127.0.0.1:{cluster.port + offset}" for offset in (8, 18, 28)]
        self.vectors = generate_vectors(
            node_count * SEGMENTS_PER_NODE * SEGMENT_ROW_COUNT, DIMENSION, seed=0
        )
        self.queries = generate_vectors(QUERY_COUNT, DIMENSION, seed=1)

    @property
    def collection(self) -> Collection:
        """The last node coordinates all requests."""
        return Collection(self.clients[f"n{self.node_count - 1}"], "items")

    def record(self, name: str, value: float) -> None:
        self.figures[name] = value
        print(f"{self.node_count} nodes: {name}: {value:,.2f}", file=sys.stderr, flush=True)

    def get_counters(self) -> dict[str, float]:
        counters = {name: get_cpu_seconds(pid) for name, pid in self.pids.items()}
        etcd_metrics = [scrape_metrics(Client(url)) for url in self.etcd_urls]
        for key, name in (
            ("requests", "grpc_server_started_total"),
            ("bytes", "etcd_network_client_grpc_sent_bytes_total"),
        ):
            counters[key] = sum(metrics.get_sum(name) for metrics in etcd_metrics)
        return counters | {"seconds": time.monotonic()}

    @contextlib.contextmanager
    def measure_phase(self, phase: str, is_rate: bool = True) -> Iterator[dict[str, float]]:
        """Records etcd's costs. Afterwards the result holds each process's CPU milliseconds."""
        before = self.get_counters()
        cpu_ms: dict[str, float] = {}
        yield cpu_ms
        increases = {key: value - before.get(key, 0) for key, value in self.get_counters().items()}
        divisor, unit = (increases["seconds"], "/s") if is_rate else (1, "")
        cpu_ms.update({name: 1000 * increases[name] / divisor for name in self.pids})
        self.record(f"{phase}: etcd requests{unit}", increases["requests"] / divisor)
        self.record(f"{phase}: etcd kB{unit} sent", increases["bytes"] / 1000 / divisor)
        self.record(f"{phase}: etcd CPU, ms{unit}", sum(map(cpu_ms.pop, ETCD_NAMES)))
        self.record(f"{phase}: median node CPU, ms{unit}", statistics.median(cpu_ms.values()))

    def wait_until_ready(self) -> None:
        def wait_for_node(name: str) -> None:
            wait_until(self.clients[name].is_ready, f"{name} is ready")

        with ThreadPoolExecutor() as executor:
            list(executor.map(wait_for_node, self.clients))

    def wait_until_live(self, names: Iterable[str]) -> None:
        """Waits until the coordinator has seen each of `names` live."""
        pending_names = set(names)

        def has_seen_all() -> bool:
            nodes = self.collection.client.call("GET", "/v1/cluster")["nodes"]
            pending_names.difference_update(node["node_id"] for node in nodes if node["live"])
            return not pending_names

        wait_until(has_seen_all, "the nodes are live")

    def start_nodes(self, first_port: int, stack: contextlib.ExitStack) -> None:
        start = time.monotonic()
        with self.measure_phase("Start", is_rate=False):
            for index in range(len(self.clients), self.node_count):
                name, port = f"n{index}", first_port + 4 * index
                command = [str(BINARY), "serve", "--node-id", name, "--threads", "1"]
                command += ["--data-dir", str(self.cluster.get_data_directory(name))]
                command += ["--etcd-endpoints", ",".join(self.etcd_urls)]
                command += ["--http-address", f"127.0.0.1:{port}"]
                command += ["--rpc-address", f"127.0.0.1:{port + 2}"]
                with open(self.cluster.directory / f"logs/{name}.log", "w") as log:
                    process = stack.enter_context(subprocess.Popen(command, stderr=log))
                stack.callback(process.kill)
                self.pids[name] = process.pid
                self.clients[name] = Client(f"http://127.0.0.1:{port}")
            self.wait_until_ready()
            self.wait_until_live(self.clients)
        self.record("Start: seconds", time.monotonic() - start)

    def import_rows(self) -> None:
        start = time.monotonic()
        with self.measure_phase("Import", is_rate=False) as cpu_ms:
            self.collection.create(DIMENSION, segment_rows=SEGMENT_ROW_COUNT, auto_compaction=False)
            import_vectors(self.collection, self.vectors, "--list-count", LIST_COUNT)
            self.wait_until_ready()
        self.record("Import: controller CPU, ms", cpu_ms[self.get_controller_id()])
        self.record("Import: seconds", time.monotonic() - start)
        description = self.collection.describe()
        assert description["row_count"] == len(self.vectors)
        self.record("Segments", len(description["segments"]))

    def get_controller_id(self) -> str:
        return str(self.collection.client.call("GET", "/v1/cluster")["controller_node_id"])

    def check_answers(self) -> list[Json]:
        """Compares searches with NumPy, and returns the results at the default settings."""
        results, recalls = [], []
        for query in self.queries:
            result = self.collection.search(query, k=K)
            assert (result["routing"], result["stats"]["routing_count"]) == ("shared", 1)
            ids = np.argpartition(compute_distances("l2", query, self.vectors), K)[:K].tolist()
            ids += [row_id for row_id, _ in get_hits(result)]
            oracle = Oracle()
            oracle.upsert(ids, self.vectors[ids])
            oracle.assert_valid(result, query, K)
            oracle.assert_exact(self.collection.search(query, k=K, **BRUTE_FORCE), query, K)
            recalls.append(oracle.compute_recall([result], query[np.newaxis], K))
            results.append(result)
        self.record("Recall@10", statistics.mean(recalls))
        self.record(
            "Workers per search", statistics.mean(r["stats"]["worker_count"] for r in results)
        )
        return results

    def run_searches(self, phase: str, expected_results: list[Json]) -> None:
        milliseconds = []

        def search(index: int) -> None:
            expected = expected_results[index]
            result = self.collection.search(
                self.queries[index], k=K, nprobe=expected["stats"]["nprobe"]
            )
            assert (result["hits"], result["partial"]) == (expected["hits"], False)
            milliseconds.append(result["stats"]["server_time_ms"])

        repeat_at_rate(QUERY_COUNT, SEARCHES_PER_SECOND, search)
        self.record(f"{phase}: median search, ms", statistics.median(milliseconds))
        self.record(f"{phase}: slowest search, ms", max(milliseconds))

    def measure_idle(self) -> None:
        with self.measure_phase("Idle") as cpu_ms:
            time.sleep(PHASE_SECONDS)
        self.record("Idle: controller CPU, ms/s", cpu_ms[self.get_controller_id()])

    def measure_load(self, expected_results: list[Json]) -> None:
        def write(index: int) -> None:
            rows = encode_rows([len(self.vectors) + index], [WRITTEN_VECTOR])
            self.collection.post("upsert", rows=rows)

        write_count = round(WRITES_PER_SECOND * PHASE_SECONDS)
        before = scrape_metrics(self.collection.client)
        with self.measure_phase("Load") as cpu_ms, ThreadPoolExecutor() as executor:
            writes = executor.submit(repeat_at_rate, write_count, WRITES_PER_SECOND, write)
            self.run_searches("Load", expected_results)
            writes.result()
        after = scrape_metrics(self.collection.client)
        seconds, count = (
            after.get_sum(name, stage="read_index") - before.get_sum(name, stage="read_index")
            for name in (f"sivf_search_stage_duration_seconds_{part}" for part in ("sum", "count"))
        )
        self.record("Load: mean read index, ms", 1000 * seconds / count)
        description = self.collection.describe()
        assert description["row_count"] == len(self.vectors) + write_count
        self.record("Load: log leader CPU, ms/s", cpu_ms[description["log_node_ids"][0]])
        self.record("Load: controller CPU, ms/s", cpu_ms[self.get_controller_id()])
        self.record("Load: coordinator CPU, ms/s", cpu_ms[f"n{self.node_count - 1}"])

    def measure_pause(self, expected_results: list[Json]) -> None:
        """Pauses a worker for longer than its lease, so that it also leaves and rejoins."""
        description = self.collection.describe()
        holders = {name for segment in description["segments"] for name in segment["node_ids"]}
        holders -= {*description["log_node_ids"], self.get_controller_id()}
        name = min(holders - {f"n{self.node_count - 1}"})

        def count_hedges() -> float:
            metrics = scrape_metrics(self.collection.client)
            return metrics.get_sum("sivf_worker_requests_total", attempt="hedge")

        hedge_count = count_hedges()
        with self.measure_phase("Pause", is_rate=False):
            os.kill(self.pids[name], signal.SIGSTOP)
            self.run_searches("Pause", expected_results)
            os.kill(self.pids[name], signal.SIGCONT)
            self.wait_until_live([name])
            time.sleep(PROPAGATION_SECONDS)
        hedge_count = count_hedges() - hedge_count
        assert hedge_count > 0, "no request to the paused worker was hedged"
        self.record("Pause: hedges", hedge_count)

    def measure_resources(self) -> None:
        getters: dict[str, Callable[[int], float]] = {
            "Sockets": count_sockets,
            "Threads": lambda pid: get_status_field(pid, "Threads"),
            "Anonymous memory, MiB": lambda pid: get_status_field(pid, "RssAnon") / 1024,
        }
        for name, get_value in getters.items():
            values = [get_value(self.pids[node_id]) for node_id in self.clients]
            self.record(f"{name}: median node", statistics.median(values))
            self.record(f"{name}: maximum", max(values))
        self.record("Sockets: etcd", sum(count_sockets(self.pids[name]) for name in ETCD_NAMES))
        logs = (self.cluster.directory / "logs").glob("n*.log")
        self.record("Expired leases", sum(log.read_text().count("expired") for log in logs))


def measure_cluster(node_count: int, first_port: int) -> dict[str, float]:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        run = ScalingRun(stack.enter_context(Cluster(directory, threads_per_node=1)), node_count)
        run.start_nodes(first_port, stack)
        run.import_rows()
        expected_results = run.check_answers()
        run.measure_idle()
        run.measure_load(expected_results)
        run.measure_pause(expected_results)
        run.measure_resources()
        return run.figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, nargs="+", default=[50, 100, 200, 400])
    parser.add_argument(
        "--port",
        type=int,
        default=20_001,
        help="node i listens on PORT + 4i and PORT + 4i + 2; Linux gives outgoing connections even "
        "ports first, so an odd PORT also works in the ephemeral range",
    )
    arguments = parser.parse_args()
    os.nice(NICENESS)
    columns = [measure_cluster(node_count, arguments.port) for node_count in arguments.nodes]
    print("| Nodes |", " | ".join(map(str, arguments.nodes)), "|")
    print("|---|" + "---:|" * len(columns))
    for name in columns[0]:
        cells = [f"{c[name]:,.0f}" if c[name] >= 100 else f"{c[name]:.3g}" for c in columns]
        print(f"| {name} |", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
