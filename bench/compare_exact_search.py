"""Compares routing, tail scans and import with Faiss, in CPU time and alternating rounds.

Run with PYTHONPATH=tests, after building `sivf` and `exact_search_benchmark`. Faiss gets clustered
rows of the same shape as the benchmark's catalog rows, since its matrix products cost the same for
any values. `sivf import` gets the same rows as Faiss.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import faiss
import numpy as np

from support.cluster import BINARY, Cluster
from support.datasets import generate_clustered
from support.workload import run_client_command

# isort: split
from time_operations import get_cpu_seconds

PROGRAM = BINARY.parent / "src/bench/exact_search_benchmark"
DIMENSION = 128
ROW_COUNT = 2_000_000
CENTROID_COUNT = 65_536
IMPORT_LIST_COUNT = 2048
# Its fastest index to search: 4-bit PQ fast scan, refined with the float32 rows.
FAISS_INDEX = f"IVF{IMPORT_LIST_COUNT},PQ64x4fs,RFlat"
FAISS_TRAINING_ROW_COUNT = 256 * IMPORT_LIST_COUNT

# Seconds per query, or per import, by the name of the case.
Timings = dict[str, float]


def time_faiss_search(rows: np.ndarray, batch_size: int, k: int, call_count: int) -> float:
    """Returns the time per query by BLAS or without it, whichever is lower."""
    index = faiss.IndexFlatL2(DIMENSION)
    index.add(rows)
    queries = generate_clustered(batch_size, DIMENSION, 2)
    seconds = []
    # Without BLAS, a large batch takes many times as long.
    for threshold in (0,) if batch_size > 8 else (0, 1 << 30):
        faiss.cvar.distance_compute_blas_threshold = threshold
        index.search(queries[:1], k)
        start = time.process_time()
        for _ in range(call_count):
            index.search(queries, k)
        seconds.append((time.process_time() - start) / call_count / batch_size)
    faiss.cvar.distance_compute_blas_threshold = 0
    return min(seconds)


def time_faiss(rows: np.ndarray) -> Timings:
    timings = {
        f"routing, batch {size}": time_faiss_search(rows[:CENTROID_COUNT], size, 64, 30)
        for size in (1, 8, 64)
    }
    timings["assignment"] = time_faiss_search(rows[:CENTROID_COUNT], 1024, 1, 3)
    timings["tail of 2M rows"] = time_faiss_search(rows, 256, 50, 1)
    start = time.process_time()
    index = faiss.index_factory(DIMENSION, FAISS_INDEX)
    index.train(rows[:FAISS_TRAINING_ROW_COUNT])
    timings["training"] = time.process_time() - start
    index.add(rows)
    timings["import"] = time.process_time() - start
    return timings


def time_engine(pattern: str) -> Timings:
    command = [str(PROGRAM), f"--benchmark_filter={pattern}", "--benchmark_format=json"]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
    return {
        result["name"].removeprefix("Benchmark"): result.get("per_query", result["cpu_time"])
        for result in json.loads(output)["benchmarks"]
        if not result.get("error_occurred")
    }


def time_import_command(rows: np.ndarray, instruction_set: str) -> float:
    """Returns the CPU time of the command and of all nodes, which store two copies."""
    options = ["--instruction-set", instruction_set]
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory, "nodes"), serve_arguments=options) as cluster,
    ):
        path = Path(directory, "rows.npy")
        np.save(path, rows)
        start = get_cpu_seconds(cluster)
        collection = cluster.get_collection("imported")
        run_client_command("import", collection, "--list-count", IMPORT_LIST_COUNT, path)
        return get_cpu_seconds(cluster) - start


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--filter", default="Lists.*65536|TailScan|(Training|Import).*2048")
    parser.add_argument(
        "--instruction-set",
        choices=["avx512", "avx2"],
        default="avx512",
        help="of Faiss and the nodes",
    )
    arguments = parser.parse_args()
    if arguments.instruction_set == "avx2":
        faiss.SIMDConfig.set_level(faiss.SIMDLevel_AVX2)
    faiss.omp_set_num_threads(1)
    rows = generate_clustered(ROW_COUNT, DIMENSION, 1)
    all_cores = os.sched_getaffinity(0)
    results: dict[str, list[float]] = defaultdict(list)
    for _ in range(arguments.rounds):
        os.sched_setaffinity(0, {max(all_cores)})
        timings = {f"Faiss {name}": value for name, value in time_faiss(rows).items()}
        os.sched_setaffinity(0, all_cores)
        timings |= time_engine(arguments.filter)
        timings["`sivf import`"] = time_import_command(rows, arguments.instruction_set)
        for name, seconds in timings.items():
            results[name].append(seconds)
    for name, values in results.items():
        unit, factor = ("s", 1) if values[0] > 1 else ("us", 1e6)
        print(name, *(f"{value * factor:.1f}" for value in values), unit)


if __name__ == "__main__":
    main()
