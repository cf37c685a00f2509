"""Runs `sivf bench` at a fixed rate without and with each feature, on local clusters of 4 nodes.

Run with PYTHONPATH=tests. Each round has one trial per feature. An operation is repeated from
before its trial until after it. Prints each trial, then a table of medians and ranges.
"""

import argparse
import collections
import contextlib
import hashlib
import json
import math
import os
import shutil
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from unittest import mock

import numpy as np

from support.client import Json
from support.cluster import Cluster, run_sivf
from support.datasets import generate_clustered

CLUSTER_SIZE = 4
DIMENSION = 128
COLLECTION = "catalog"
ATTRIBUTE_COLLECTION = "catalog_with_attributes"
IMPORTED_ROW_COUNT = 250_000
DASHBOARD_INTERVAL_S = 1
# Lets the rebalancing and garbage collection that follow an operation end before the next trial.
SETTLING_TIME_S = 6
COLUMNS = {"server_cpu_us_per_query": "CPU per query, µs", "p50_ms": "p50, ms", "p99_ms": "p99, ms"}


def run_command(cluster: Cluster, *arguments: object) -> str:
    return str(run_sivf(*arguments, "--endpoint", ",".join(cluster.get_endpoints())).stdout)


def add_attributes(backup_directory: Path) -> None:
    """Gives each row of a backup without attributes a category, a price and a flag."""
    manifest_path = backup_directory / "backup.json"
    manifest = json.loads(manifest_path.read_text())
    manifest["settings"]["attributes"] = {"category": "keyword", "price": "float", "new": "bool"}
    random = np.random.default_rng(1)
    for entry, path in zip(manifest["rows"], sorted(backup_directory.glob("rows-*")), strict=True):
        numbers = random.integers(100_000, size=entry["row_count"]).tolist()
        rows = [{"category": f"c{n % 500}", "price": n / 100, "new": n % 3 == 0} for n in numbers]
        with path.open("ab") as file:
            entry["byte_count"] += file.write(json.dumps(rows).encode())
    manifest_path.write_text(json.dumps(manifest))
    (backup_directory / "SHA256SUMS").write_text(
        "".join(
            f"{hashlib.sha256(path.read_bytes()).hexdigest()}  {path.name}\n"
            for path in sorted(backup_directory.glob("*.*"))
        )
    )


@contextlib.contextmanager
def repeat_operation(operation: Callable[[], object]) -> Iterator[None]:
    has_ended = threading.Event()

    def run_loop() -> None:
        while not has_ended.is_set():
            operation()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_loop)
        try:
            yield
        finally:
            has_ended.set()
        future.result()


class FeatureBenchmark:
    def __init__(self, plain: Cluster, secure: Cluster, arguments: argparse.Namespace) -> None:
        self._plain, self._secure, self._arguments = plain, secure, arguments
        self._directory = plain.directory.parent
        credentials = secure.credentials_directory
        self._tls_options = ["--ca-file", credentials / "ca.pem"]
        self._tls_options += ["--api-key-file", credentials / "read-write.key"]

    def load_rows(self) -> None:
        self._run_bench(self._plain, "--duration", 1)
        self._run_bench(self._secure, "--duration", 1, *self._tls_options)
        backup_directory = self._back_up()
        add_attributes(backup_directory)
        run_command(self._plain, "restore", "--collection", ATTRIBUTE_COLLECTION, backup_directory)
        shutil.rmtree(backup_directory)
        self._plain.get_collection(ATTRIBUTE_COLLECTION).post("compact", full=True)
        np.save(self._directory / "rows.npy", generate_clustered(IMPORTED_ROW_COUNT, DIMENSION, 1))
        time.sleep(SETTLING_TIME_S)

    def list_trials(self) -> dict[str, Callable[[], Json]]:
        run_plain_trial = partial(self._run_trial, self._plain)
        run_plain_command = partial(run_command, self._plain)
        operations: dict[str, Callable[[], object]] = {
            "Metrics and dashboards": self._poll_dashboards,
            "`sivf backup`": self._back_up,
            "`sivf recall`": partial(run_plain_command, "recall", "--collection", COLLECTION),
            "`sivf node drain`": self._drain_and_activate,
            "`sivf import`": self._import_and_drop,
            "`sivf retrain`": self._retrain,
        }
        return {
            "None": run_plain_trial,
            "Attributes": partial(run_plain_trial, name=ATTRIBUTE_COLLECTION),
            "TLS and API keys": partial(self._run_trial, self._secure, *self._tls_options),
            "API keys, after a restart": self._run_with_api_key,
            "None, after a restart": self._run_without_api_key,
            **{name: partial(self._run_during, call) for name, call in operations.items()},
        }

    def _run_bench(self, cluster: Cluster, *options: object) -> Json:
        words = ["bench", "--json", "--mix", "uniform", "--exact-queries", 0, *options]
        words += ["--rows", self._arguments.rows, "--truth-cache", self._directory]
        words += ["--rate", self._arguments.rate, "--write-rate", self._arguments.write_rate]
        words += ["--server-pid", *map(cluster.get_pid, cluster.node_ids)]
        (mix,) = json.loads(run_command(cluster, *words))["mixes"].values()
        if mix["wrong_answer_count"] > 0:
            raise RuntimeError(f"wrong answers: {mix['wrong_answers']}")
        return dict(mix["trials"][-1])

    def _run_trial(self, cluster: Cluster, *options: object, name: str = COLLECTION) -> Json:
        options += ("--skip-load", "--collection", name)
        cluster.get_collection(name).post("compact")  # Each trial starts without a tail.
        return self._run_bench(cluster, "--duration", self._arguments.duration, *options)

    def _run_with_api_key(self) -> Json:
        key_path = self._secure.credentials_directory / "read-write.key"
        self._plain.get_collection(COLLECTION).post("compact")
        with mock.patch.dict(os.environ, SIVF_READ_WRITE_KEYS=key_path.read_text().strip()):
            self._plain.restart(*self._plain.node_ids)
        options = ["--skip-load", "--duration", self._arguments.duration]
        return self._run_bench(self._plain, "--api-key-file", key_path, *options)

    def _run_without_api_key(self) -> Json:
        self._plain.restart(*self._plain.node_ids)
        return self._run_trial(self._plain)

    def _run_during(self, operation: Callable[[], object]) -> Json:
        with repeat_operation(operation):
            trial = self._run_trial(self._plain)
        if operation == self._retrain:  # Its shuffle would otherwise run during a later trial.
            self._plain.get_collection(COLLECTION).post("compact", full=True)
        time.sleep(SETTLING_TIME_S)
        return trial

    def _poll_dashboards(self) -> None:
        """Sends the requests of one open dashboard per node."""
        for node_id in self._plain.node_ids:
            for path in ("/metrics", "/v1/cluster"):
                if (status := self._plain.get_client(node_id).send("GET", path).status) != 200:
                    raise RuntimeError(f"GET {path} has the status {status}, expected 200")
        time.sleep(DASHBOARD_INTERVAL_S)

    def _back_up(self) -> Path:
        directory: Path = self._directory / "backup"
        shutil.rmtree(directory, ignore_errors=True)
        run_command(self._plain, "backup", "--collection", COLLECTION, directory)
        return directory

    def _retrain(self) -> None:
        run_command(self._plain, "retrain", "--collection", COLLECTION)

    def _drain_and_activate(self) -> None:
        for verb in ("drain", "activate"):
            run_command(self._plain, "node", verb, self._plain.node_ids[-1])
        time.sleep(SETTLING_TIME_S)

    def _import_and_drop(self) -> None:
        run_command(self._plain, "import", "--collection", "other", self._directory / "rows.npy")
        self._plain.get_client().call("DELETE", "/v1/collections/other")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--rate", type=int, default=2000)
    parser.add_argument("--write-rate", type=int, default=200)
    parser.add_argument("--duration", type=int, default=10, help="seconds per trial")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    results = collections.defaultdict(list)
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory, "plain"), CLUSTER_SIZE, threads_per_node=1) as plain,
        Cluster(Path(directory, "tls"), CLUSTER_SIZE, threads_per_node=1, is_secure=True) as secure,
    ):
        benchmark = FeatureBenchmark(plain, secure, arguments)
        benchmark.load_rows()
        for name, run_trial in arguments.rounds * list(benchmark.list_trials().items()):
            trial = run_trial()
            # A percentile is null if it falls among failed searches.
            results[name].append([trial[field] or math.inf for field in COLUMNS])
            fields = (*COLUMNS, "nprobe", "tail_row_count", "failures")
            print(name, {field: trial[field] for field in fields}, flush=True)
    print(f"| Feature | {' | '.join(COLUMNS.values())} |\n|---|---|---|---|")
    for name, rows in results.items():
        cells = (
            "{:.{digits}f} ({:.{digits}f} to {:.{digits}f})".format(*quantiles, digits=digits)
            for quantiles, digits in zip(
                np.quantile(rows, [0.5, 0, 1], axis=0, method="nearest").T, (0, 1, 1), strict=True
            )
        )
        print(f"| {name} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
