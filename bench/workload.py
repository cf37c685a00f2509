"""The rows, queries, true neighbors and list assignments that both engines use."""

import os
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

import faiss
import numpy as np
from numpy.typing import NDArray

RESULT_COUNT = 50
QUERY_COUNT = 1000
TUNING_QUERIES = slice(QUERY_COUNT, 2 * QUERY_COUNT)
REPORTED_QUERIES = slice(0, QUERY_COUNT)
DATASET_SEED = 1
FIRST_QUERY_ID = 1 << 62

Vectors = NDArray[np.float32]
RowIds = NDArray[np.int64]


def create_memory_file() -> Path:
    """Returns a path under which child processes can open a file that uses no disk space."""
    return Path(f"/proc/{os.getpid()}/fd/{os.memfd_create('vectors')}")


def store_vectors(vectors: Vectors) -> Path:
    path = create_memory_file()
    vectors.astype(np.float32).tofile(path)
    return path


@dataclass(frozen=True)
class SyntheticDataset:
    name: str  # "catalog" or "embedding".
    dimension: int
    row_count: int


@dataclass(frozen=True)
class Partition:
    """Centroids and the list of each row. Sharing them gives both engines equal list quality."""

    centroid_path: Path
    list_id_path: Path
    centroids: Vectors
    list_ids: NDArray[np.uint32]


class Workload:
    """One dataset under the L2 metric. Slow results are cached in `cache_directory`.

    `dataset` is synthetic, or a directory with rows.npy and queries.npy as make_embeddings.py
    writes them. The second has at least 2,000 rows.
    """

    def __init__(self, program: Path, cache_directory: Path, dataset: SyntheticDataset | Path):
        self.program = program
        self.cache_directory = cache_directory
        if isinstance(dataset, Path):
            rows = np.load(dataset / "rows.npy")
            self.dimension = rows.shape[1]
            self.row_path = store_vectors(rows)
            self.query_path = store_vectors(np.load(dataset / "queries.npy")[: 2 * QUERY_COUNT])
        else:
            self.dimension = dataset.dimension
            self.row_path = self._generate_rows(dataset.name, 0, dataset.row_count)
            self.query_path = self._generate_rows(dataset.name, FIRST_QUERY_ID, 2 * QUERY_COUNT)
        self.rows = self._map_vectors(self.row_path)
        self.queries = np.array(self._map_vectors(self.query_path))
        self.true_ids = self._load_true_ids()
        self._true_list_ranks: dict[int, list[NDArray[np.intp]]] = {}  # By list count.

    def _generate_rows(self, name: str, first_id: int, row_count: int) -> Path:
        path = create_memory_file()
        self._run_program("generate", name, self.dimension, DATASET_SEED, first_id, row_count, path)
        return path

    def _map_vectors(self, path: Path) -> Vectors:
        return np.memmap(path, np.float32, "r").reshape(-1, self.dimension)

    def _run_program(self, *arguments: object) -> None:
        subprocess.run([self.program, *map(str, arguments)], check=True)

    def _load_true_ids(self) -> RowIds:
        path = self.cache_directory / "true_ids.npy"
        if not path.exists():
            np.save(path, faiss.knn(self.queries, self.rows, RESULT_COUNT)[1])
        return np.asarray(np.load(path))

    def compute_recall(self, ids: RowIds, queries: slice) -> float:
        return float((ids[:, :, None] == self.true_ids[queries, None, :]).any(axis=1).mean())

    def load_partition(self, list_count: int) -> Partition:
        centroid_path = self.cache_directory / f"centroids-{list_count}"
        list_id_path = self.cache_directory / f"list_ids-{list_count}"
        if not list_id_path.exists():
            start = time.monotonic()
            paths = (self.row_path, centroid_path, list_id_path)
            self._run_program("train", "l2", self.dimension, *paths, list_count)
            print(f"trained {list_count} lists in {time.monotonic() - start:.0f} s", flush=True)
        return Partition(
            centroid_path,
            list_id_path,
            np.array(self._map_vectors(centroid_path)),
            np.fromfile(list_id_path, np.uint32),
        )

    def get_probe_range(self, partition: Partition, recall: float) -> range:
        """Returns the probe counts from the lowest that can reach `recall` to twice that."""
        list_count = len(partition.centroids)
        if list_count not in self._true_list_ranks:
            distances = faiss.pairwise_distances(self.queries[TUNING_QUERIES], partition.centroids)
            true_lists = partition.list_ids[self.true_ids[TUNING_QUERIES]]
            self._true_list_ranks[list_count] = [
                np.searchsorted(np.sort(row), row[lists])
                for row, lists in zip(distances, true_lists, strict=True)
            ]
        lowest = int(np.quantile(self._true_list_ranks[list_count], recall)) + 1
        return range(lowest, min(2 * lowest, list_count) + 1)
