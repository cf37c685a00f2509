"""Measures filtered search by selectivity, beside Faiss with an ID selector.

Imports the rows into a running local cluster. sivf uses its default parameters, and its time is
the CPU time of all nodes, including HTTP and RPC. Faiss runs in this process with a prebuilt
selector, and gets the fastest of its settings that reaches the recall on these queries.
"""

import argparse
import base64
import json
import time
import urllib.request
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import faiss
import numpy as np
from numpy.typing import NDArray
from workload import RESULT_COUNT, RowIds, SyntheticDataset, Vectors, Workload

DIMENSION = 128
QUERY_COUNT = 300
MIN_RECALL = 0.95
SELECTIVITIES = (0.5, 0.1, 0.01, 0.001, 0.0001)
BATCH_SIZE = 50
PART_ROW_COUNT = 50_000
REPEAT_COUNT = 3
BUILD_THREAD_COUNT = 4
REFINEMENT_FACTORS = (2, 4)
PROBE_GROWTH = 1.25
COLLECTION_PATH = "/v1/collections/filter_benchmark"

Ranks = dict[str, RowIds]


@dataclass(frozen=True)
class LocalCluster:
    nodes: list[dict[str, Any]]

    def call(self, method: str, path: str, body: dict[str, Any] | bytes | None = None) -> Any:
        data = json.dumps(body).encode() if isinstance(body, dict) else body
        request = urllib.request.Request(self.nodes[0]["endpoint"] + path, data, method=method)
        with urllib.request.urlopen(request) as response:
            return json.load(response)

    def get_cpu_seconds(self) -> float:
        paths = (
            path
            for node in self.nodes
            for path in Path(f"/proc/{node['pid']}/task").glob("*/schedstat")
        )
        return sum(int(path.read_text().split()[0]) for path in paths) / 1e9

    def import_rows(self, rows: Vectors, ranks: Ranks) -> None:
        settings = {"dimension": rows.shape[1], "attributes": dict.fromkeys(ranks, "integer")}
        if self.call("PUT", COLLECTION_PATH, settings)["row_count"] == len(rows):
            return
        job_path = "/v1/jobs/" + self.call("POST", f"{COLLECTION_PATH}/imports")["job_id"]
        parts = np.array_split(np.arange(len(rows), dtype="<u8"), -(-len(rows) // PART_ROW_COUNT))
        for index, ids in enumerate(parts):
            attributes = [{name: int(rank[i]) for name, rank in ranks.items()} for i in ids]
            arrays = (np.array(rows[ids].shape, "<u4"), rows[ids], ids)
            part = b"".join(array.tobytes() for array in arrays) + json.dumps(attributes).encode()
            self.call("PUT", f"{job_path}/parts/{index}", part)
        self.call("POST", f"{job_path}/commit", {"part_count": len(parts)})
        while (job := self.call("GET", f"{job_path}?wait_ms=10000"))["state"] == "running":
            pass
        if job["state"] != "succeeded":
            raise RuntimeError(f"the import failed: {job}")
        self.call("POST", f"{COLLECTION_PATH}/compact", {"full": True})

    def search(self, queries: Vectors, options: dict[str, Any]) -> list[Any]:
        results = []
        for first in range(0, len(queries), BATCH_SIZE):
            batch = queries[first : first + BATCH_SIZE]
            vectors = [base64.b64encode(query.tobytes()).decode() for query in batch]
            body = {"vectors": vectors, "k": RESULT_COUNT, "timeout_ms": 60_000, **options}
            results += self.call("POST", f"{COLLECTION_PATH}/search_batch", body)["results"]
        return results


def rank_rows(rows: Vectors) -> Ranks:
    """Returns three permutations. A filter selects the rows below a rank in one of them."""
    random = np.random.default_rng(1)
    sample = rows[random.choice(len(rows), 1000)]
    clusters = faiss.knn(rows, sample, 1)[1][:, 0]
    principal_direction = np.linalg.svd(sample - sample.mean(axis=0))[2][0]
    scores = {
        "independent": random.random(len(rows)),
        "clusters": clusters + random.random(len(rows)),
        "half_space": rows @ principal_direction,
    }
    return {name: score.argsort().argsort() for name, score in scores.items()}


def compute_recall(ids: Any, true_ids: RowIds) -> float:
    return float((np.asarray(ids)[:, :, None] == true_ids[:, None, :]).any(axis=1).mean())


def time_calls(get_seconds: Callable[[], float], action: Callable[[], Any]) -> float:
    """Returns the median time of `action`."""
    durations = []
    for _ in range(REPEAT_COUNT):
        start = get_seconds()
        action()
        durations.append(get_seconds() - start)
    return float(np.median(durations))


class FaissPeer:
    def __init__(self, rows: Vectors) -> None:
        dimension, self._list_count = rows.shape[1], round(len(rows) ** 0.5)
        self._flat = faiss.IndexFlatL2(dimension)
        self._flat.add(rows)
        self._ivf_flat = faiss.index_factory(dimension, f"IVF{self._list_count},Flat")
        self._ivf_flat.train(rows[: 64 * self._list_count])
        self._ivf_flat.add(rows)
        self._fast_scan = faiss.IndexIVFPQFastScan(
            self._ivf_flat.quantizer, dimension, self._list_count, dimension // 2, 4
        )
        self._fast_scan.train(rows[: 64 * self._list_count])
        self._fast_scan.add(rows)
        self._refined = faiss.IndexRefine(self._fast_scan, self._flat)

    def _generate_probe_counts(self) -> Iterator[int]:
        probe_count = 16.0
        while probe_count < self._list_count:
            yield round(probe_count)
            probe_count *= PROBE_GROWTH
        yield self._list_count

    def time_fastest_search(
        self, queries: Vectors, is_match: NDArray[np.bool_], true_ids: RowIds
    ) -> tuple[float, str]:
        bits, ids = np.packbits(is_match, bitorder="little"), np.flatnonzero(is_match)
        bitmap = faiss.IDSelectorBitmap(bits)
        families = {"IVFFlat": (self._ivf_flat, 0)} | {
            f"fast scan, refine {factor}": (self._refined, factor) for factor in REFINEMENT_FACTORS
        }
        searches = {}
        for name, (index, factor) in families.items():
            for probe_count in self._generate_probe_counts():
                options = faiss.SearchParametersIVF(sel=bitmap, nprobe=probe_count)
                if factor:
                    options = faiss.IndexRefineSearchParameters(
                        k_factor=factor, base_index_params=options
                    )
                search = partial(index.search, queries, RESULT_COUNT, params=options)
                if compute_recall(search()[1], true_ids) >= MIN_RECALL:
                    searches[f"{name}, nprobe {probe_count}"] = search
                    break
        if is_match.mean() <= 0.01:
            options = faiss.SearchParameters(sel=faiss.IDSelectorArray(ids))
            searches["flat, ID array"] = partial(
                self._flat.search, queries, RESULT_COUNT, params=options
            )
        faiss.omp_set_num_threads(1)
        fastest = min((time_calls(time.thread_time, call), name) for name, call in searches.items())
        faiss.omp_set_num_threads(BUILD_THREAD_COUNT)
        return fastest


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="of `sivf up`")
    parser.add_argument("program", type=Path, help="engine_benchmark, which generates the rows")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--without-faiss", action="store_true")
    arguments = parser.parse_args()
    faiss.omp_set_num_threads(BUILD_THREAD_COUNT)
    dataset = SyntheticDataset("catalog", DIMENSION, arguments.rows)
    workload = Workload(arguments.program, arguments.data_directory, dataset)
    rows, queries = np.asarray(workload.rows), workload.queries[:QUERY_COUNT]
    cluster = LocalCluster(
        json.loads((arguments.data_directory / "cluster.json").read_text())["nodes"]
    )
    ranks = rank_rows(rows)
    cluster.import_rows(rows, ranks)
    peer = None if arguments.without_faiss else FaissPeer(rows)

    print("| Filter | Matches | Recall@50 | Mean `nprobe` | sivf, µs | Faiss, µs | Faiss index |")
    print("|---|---|---|---|---|---|---|")
    cases = [("none", 1.0)] + [(name, share) for name in ranks for share in SELECTIVITIES]
    for name, selectivity in cases:
        limit = round(selectivity * len(rows))
        is_match = ranks[name] < limit if name in ranks else np.ones(len(rows), bool)
        true_ids = np.flatnonzero(is_match)[faiss.knn(queries, rows[is_match], RESULT_COUNT)[1]]
        options = {"filter": {"field": name, "lt": limit}} if name in ranks else {}
        search = partial(cluster.search, queries, options)
        results = search()
        ids = [[int(hit["id"]) for hit in result["hits"]] for result in results]
        seconds = time_calls(cluster.get_cpu_seconds, search)
        peer_seconds, peer_name = (
            peer.time_fastest_search(queries, is_match, true_ids) if peer else (0, "")
        )
        print(
            f"| {name} | {100 * selectivity:g}% | {compute_recall(ids, true_ids):.3f} "
            f"| {np.mean([result['stats']['nprobe'] for result in results]):.0f} "
            f"| {1e6 * seconds / len(queries):.0f} | {1e6 * peer_seconds / len(queries):.0f} "
            f"| {peer_name} |",
            flush=True,
        )


if __name__ == "__main__":
    main()
