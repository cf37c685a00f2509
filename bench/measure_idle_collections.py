"""Measures the CPU time and memory that idle collections cost a local cluster of three nodes.

Run with PYTHONPATH=tests. Prints one table row per process.
"""

import argparse
import os
import tempfile
import time
from pathlib import Path

from support.cluster import Cluster
from support.datasets import generate_clustered

ROWS_PER_UPSERT = 500


def read_cpu_seconds(pid: int) -> float:
    """Returns the sum of utime and stime; see proc(5)."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_resident_megabytes(pid: int) -> tuple[float, float]:
    """Returns the anonymous memory, and the mapped pages of files, which the kernel can evict."""
    page_counts = Path(f"/proc/{pid}/statm").read_text().split()
    resident, mapped = (int(count) * os.sysconf("SC_PAGE_SIZE") / 1e6 for count in page_counts[1:3])
    return resident - mapped, mapped


def create_collections(cluster: Cluster, count: int, row_count: int, dimension: int) -> None:
    vectors = generate_clustered(row_count, dimension, seed=0)
    for index in range(count):
        collection = cluster.get_collection(f"items{index}")
        collection.create(dimension)
        for start in range(0, row_count, ROWS_PER_UPSERT):
            batch = vectors[start : start + ROWS_PER_UPSERT]
            collection.upsert(list(range(start, start + len(batch))), batch)


def print_usage(cluster: Cluster, duration_s: float) -> None:
    pids = {name: entry["pid"] for name, entry in cluster.get_processes().items()}
    start_seconds = {name: read_cpu_seconds(pid) for name, pid in pids.items()}
    time.sleep(duration_s)
    print("| Process | Cores | Anonymous MB | Mapped MB |\n|---|---|---|---|")
    total_core_count = 0.0
    for name, pid in pids.items():
        anonymous, mapped = read_resident_megabytes(pid)
        core_count = (read_cpu_seconds(pid) - start_seconds[name]) / duration_s
        total_core_count += core_count
        print(f"| {name} | {core_count:.3f} | {anonymous:,.0f} | {mapped:,.0f} |")
    print(f"| All | {total_core_count:.3f} | | |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--collections", type=int, default=1000)
    parser.add_argument("--rows", type=int, default=1, help="per collection")
    parser.add_argument("--dimension", type=int, default=8)
    parser.add_argument("--delay-s", type=float, default=90, help="idle time before measuring")
    parser.add_argument("--duration-s", type=float, default=30)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory, "cluster")) as cluster,
    ):
        create_collections(cluster, arguments.collections, arguments.rows, arguments.dimension)
        time.sleep(arguments.delay_s)
        print_usage(cluster, arguments.duration_s)


if __name__ == "__main__":
    main()
