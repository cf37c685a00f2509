"""Workers without another role, which with one thread scan on the thread of their event loop."""

import contextlib
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import sivf
from support.client import MAX_TIMEOUT_MS, Client
from support.cluster import BINARY, Cluster
from support.ports import reserve_ports
from support.waiting import wait_until

WORKER_COUNT = 2
ROW_COUNT = 2000
DIMENSION = 16
RESULT_COUNT = 10


def start_worker(cluster: Cluster, directory: Path, stack: contextlib.ExitStack) -> Client:
    port = reserve_ports(2, stack)
    options = {
        "node-id": directory.name,
        "data-dir": directory,
        "etcd-endpoints": f"http://127.0.0.1:{cluster.port + 8}",
        "http-address": f"127.0.0.1:{port}",
        "rpc-address": f"127.0.0.1:{port + 1}",
        "roles": "worker",
        "threads": 1,
    }
    arguments = [f"--{name}={value}" for name, value in options.items()]
    process = stack.enter_context(subprocess.Popen([BINARY, "serve", *arguments]))
    stack.callback(process.kill)
    return Client(f"http://127.0.0.1:{port}")


def test_workers_with_one_thread_answer_concurrent_searches_exactly(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(serve_arguments=["--roles", "coordinator,log,controller"])
    vectors = np.random.default_rng(1).integers(0, 100, (ROW_COUNT, DIMENSION)).astype(np.float32)
    with contextlib.ExitStack() as stack:
        workers = [
            start_worker(cluster, tmp_path / f"worker{index}", stack)
            for index in range(WORKER_COUNT)
        ]

        def count_live_workers() -> int:
            nodes = cluster.get_client().call("GET", "/v1/cluster")["nodes"]
            return sum(node["live"] and "worker" in node["roles"] for node in nodes)

        wait_until(
            lambda: (
                all(worker.is_ready() for worker in workers)
                and count_live_workers() == WORKER_COUNT
            ),
            "the workers are live",
        )
        client = stack.enter_context(sivf.Client(cluster.get_endpoints()))
        items = client.create_collection("items", DIMENSION)
        items.upsert(np.arange(ROW_COUNT), vectors)
        items.compact()

        def search_ids(query: np.ndarray) -> list[int]:
            result = items.search(
                query,
                k=RESULT_COUNT,
                nprobe=ROW_COUNT,
                precision="exact",
                timeout_ms=MAX_TIMEOUT_MS,
            )
            assert result.stats["worker_count"] > 0
            return list(result.ids)

        queries = vectors[:100]
        with ThreadPoolExecutor(4) as executor:
            for query, ids in zip(queries, executor.map(search_ids, queries), strict=True):
                distances = ((vectors - query) ** 2).sum(axis=1)
                assert ids == list(np.argsort(distances, kind="stable")[:RESULT_COUNT])
