"""Times backups and a restore on a local cluster of 3 nodes, and the searches during a backup.

Run with PYTHONPATH=tests. One client searches on each node in turn, without pauses. Periods with
and without a backup alternate.
"""

import argparse
import collections
import functools
import itertools
import shutil
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
from time_operations import OperationTimer, get_cpu_seconds, print_times

from support.client import Json
from support.cluster import Cluster, run_sivf
from support.workload import repeat_concurrently

ROUND_COUNT = 5
IDLE_PERIOD_S = 2
GARBAGE_COLLECTION_DELAY_S = 7


def time_backups(timer: OperationTimer, directory: Path) -> None:
    cluster, name = timer.cluster, timer.collection.name
    nodes = itertools.cycle([cluster.get_collection(name, node) for node in cluster.node_ids])
    queries = itertools.cycle(timer.generate_rows(1000))

    def time_search() -> Json:
        start = time.monotonic()
        next(nodes).search(next(queries), k=50)
        return {"seconds": time.monotonic() - start}

    def run_backup(endpoints: list[str]) -> None:
        run_sivf("backup", "--endpoint", ",".join(endpoints), "--collection", name, directory)

    actions: dict[str, Callable[[], None]] = {
        "No backup": functools.partial(time.sleep, IDLE_PERIOD_S),
        "Backup, one endpoint": functools.partial(run_backup, cluster.get_endpoints()[:1]),
        "Backup, all endpoints": functools.partial(run_backup, cluster.get_endpoints()),
    }
    durations, latencies = collections.defaultdict(list), collections.defaultdict(list)
    for _, (label, action) in itertools.product(range(ROUND_COUNT), actions.items()):
        shutil.rmtree(directory, ignore_errors=True)
        with repeat_concurrently(time_search) as searches:
            start = time.monotonic()
            action()
            durations[label].append(time.monotonic() - start)
        latencies[label].append([search["seconds"] for search in searches])
    for label in actions:
        print_times(label, durations[label])
        for percent in (50, 99):
            percentiles = [float(np.percentile(period, percent)) for period in latencies[label]]
            print_times(f"{label}: p{percent} of searches", percentiles)


def time_command(cluster: Cluster, command: str, *arguments: object) -> None:
    start, cpu_seconds = time.monotonic(), get_cpu_seconds(cluster)
    run_sivf(command, "--endpoint", ",".join(cluster.get_endpoints()), *arguments)
    print_times(f"`sivf {command}` alone", [time.monotonic() - start])
    print_times("Its CPU time, in nodes and client", [get_cpu_seconds(cluster) - cpu_seconds])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=3_000_000)
    parser.add_argument("--dimension", type=int, default=128)
    arguments = parser.parse_args()
    print("| Operation | Runs | Median ms | Maximum ms |\n|---|---|---|---|")
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory, "cluster"), threads_per_node=4) as cluster,
    ):
        timer = OperationTimer(cluster, arguments.rows, arguments.dimension)
        collection, backup_directory = timer.collection, Path(directory, "backup")
        timer.time_import(Path(directory))
        collection.post("compact", full=True)
        time.sleep(GARBAGE_COLLECTION_DELAY_S)
        time_command(cluster, "backup", "--collection", collection.name, backup_directory)
        time_backups(timer, backup_directory)
        collection.client.call("DELETE", collection.path)
        time_command(cluster, "restore", backup_directory)


if __name__ == "__main__":
    main()
