"""The peer's indexes."""

import time
from functools import cache
from typing import Any

import faiss
import numpy as np
from tuning import Choices, Index, Mode, Setting
from workload import RESULT_COUNT, Partition, RowIds, Vectors, Workload

TRAINING_ROW_COUNT = 65536
# Of candidates to results. Faiss refines the candidates with the float32 rows.
REFINEMENT_FACTORS = [4, 1.25, 1.5, 1.75, 2, 2.5, 3, 5, 6, 9, 13, 20]
# Fast scan kernels: 13 groups a batch's queries by list, and 11 does not.
GROUPING_KERNEL, PLAIN_KERNEL = 13, 11
GROUPING_BLOCK_SIZE = 32
# Of an approximate quantizer's candidates to the probe count.
QUANTIZER_FACTOR = 2
HNSW_CONSTRUCTION_EFFORT = 80
HNSW_EFFORTS = range(RESULT_COUNT // 2, 20 * RESULT_COUNT)


def configure_faiss() -> None:
    # By default, a batch of queries is too small for the matrix product.
    faiss.cvar.distance_compute_blas_threshold = 4096


def time_search(index: Any, queries: Vectors, mode: Mode) -> tuple[float, RowIds]:
    """Searches without the Python wrapper, so a call has little overhead.

    The instruction set is global, so concurrent calls must agree on it.
    """
    distances = np.empty((len(queries), RESULT_COUNT), np.float32)
    ids = np.empty(distances.shape, np.int64)
    calls = [
        [faiss.swig_ptr(array[first:]) for array in (queries, distances, ids)]
        for first in range(0, len(queries), mode.batch_size)
    ]
    best_level = faiss.SIMDConfig.auto_detect_simd_level()
    is_avx2 = mode.instruction_set == "avx2"
    faiss.SIMDConfig.set_level(faiss.SIMDLevel_AVX2 if is_avx2 else best_level)
    faiss.omp_set_num_threads(1)
    start = time.thread_time()
    for query_pointer, distance_pointer, id_pointer in calls:
        index.search_c(mode.batch_size, query_pointer, RESULT_COUNT, distance_pointer, id_pointer)
    seconds = time.thread_time() - start
    return seconds, ids


@cache
def build_flat_index(workload: Workload) -> Any:
    index = faiss.IndexFlatL2(workload.dimension)
    index.add(workload.rows)
    return index


def build_quantizers(centroids: Vectors) -> dict[str, Any]:
    dimension = centroids.shape[1]
    descriptions = {"flat": "Flat", "pq": f"PQ{dimension // 2}x4fs,RFlat", "hnsw": "HNSW32"}
    quantizers = {name: faiss.index_factory(dimension, text) for name, text in descriptions.items()}
    for quantizer in quantizers.values():
        quantizer.train(centroids)
        quantizer.add(centroids)
    quantizers["pq"].k_factor = QUANTIZER_FACTOR
    return quantizers


class FaissIvfIndex(Index):
    """An inverted file over a given partition, with exact refinement if it is a fast scan.

    `transform` and `codec` are in the syntax of faiss.index_factory.
    """

    def __init__(self, workload: Workload, list_count: int, transform: str, codec: str):
        self._workload = workload
        faiss.omp_set_num_threads(1)
        self._partition = workload.load_partition(list_count)
        start = time.thread_time()
        self._index = faiss.index_factory(
            workload.dimension, f"{transform},IVF{list_count},{codec}".lstrip(",")
        )
        self._ivf = faiss.downcast_index(faiss.extract_index_ivf(self._index))
        self._transform = self._index.chain.at(0) if transform else None
        sample = np.array(workload.rows[:TRAINING_ROW_COUNT])
        if self._transform:
            self._transform.train(sample)
        centroids = self._apply_transform(self._partition.centroids)
        self._quantizers = build_quantizers(centroids)
        self._ivf.own_fields = False
        self._ivf.quantizer = self._quantizers["flat"]
        self._ivf.train(self._apply_transform(sample))
        self._index.is_trained = True
        self._add_rows(self._partition, centroids)
        self.build_cpu_seconds = time.thread_time() - start
        self._is_fast_scan = hasattr(self._ivf, "implem")
        if self._is_fast_scan:
            self._refined = faiss.IndexRefine(self._index, build_flat_index(workload))
        self.resident_byte_count = len(workload.rows) * (self._ivf.code_size + np.int64().nbytes)

    def _apply_transform(self, vectors: Vectors) -> Vectors:
        return np.asarray(self._transform.apply(vectors)) if self._transform else vectors

    def _add_rows(self, partition: Partition, centroids: Vectors) -> None:
        """A fast scan index accepts no assignment, so each list gets a one-centroid quantizer."""
        row_ids = np.argsort(partition.list_ids, kind="stable")
        ends = np.cumsum(np.bincount(partition.list_ids))
        for list_id, list_row_ids in enumerate(np.split(row_ids, ends[:-1])):
            quantizer = faiss.IndexIDMap2(faiss.IndexFlatL2(centroids.shape[1]))
            quantizer.add_with_ids(centroids[list_id][None], np.array([list_id]))
            self._ivf.quantizer = quantizer
            vectors = self._apply_transform(self._workload.rows[list_row_ids])
            self._ivf.add_with_ids(vectors, list_row_ids)
        self._index.ntotal = self._ivf.ntotal

    def get_effort_range(self, recall: float) -> range:
        return self._workload.get_probe_range(self._partition, recall)

    def get_option_choices(self) -> Choices:
        choices: Choices = {}
        if self._is_fast_scan:
            choices["refine"] = [*REFINEMENT_FACTORS]
            choices["kernel"] = [PLAIN_KERNEL]
            if self._ivf.bbs == GROUPING_BLOCK_SIZE:
                choices["kernel"].append(GROUPING_KERNEL)
        return choices | {"quantizer": [*self._quantizers]}

    def run_search(self, setting: Setting, mode: Mode, queries: slice) -> tuple[float, RowIds]:
        self._ivf.nprobe = setting.effort
        self._ivf.quantizer = self._quantizers[str(setting.options["quantizer"])]
        self._quantizers["hnsw"].hnsw.efSearch = setting.effort
        index = self._index
        if self._is_fast_scan:
            self._ivf.implem = setting.options["kernel"]
            self._refined.k_factor = setting.options["refine"]
            index = self._refined
        return time_search(index, self._workload.queries[queries], mode)


class FaissHnswIndex(Index):
    """A graph over the float32 rows, which must all be resident. It is cached on disk."""

    def __init__(self, workload: Workload, degree: int, thread_count: int):
        faiss.omp_set_num_threads(thread_count)
        self._workload = workload
        path = workload.cache_directory / f"hnsw-{degree}"
        seconds_path = path.with_suffix(".seconds")
        if seconds_path.exists():
            self._index = faiss.read_index(str(path))
        else:
            start = time.thread_time()
            self._index = faiss.IndexHNSWFlat(workload.dimension, degree)
            self._index.hnsw.efConstruction = HNSW_CONSTRUCTION_EFFORT
            self._index.add(workload.rows)
            seconds = (time.thread_time() - start) * thread_count  # Threads have equal shares.
            faiss.write_index(self._index, str(path))
            seconds_path.write_text(str(seconds))
        self.build_cpu_seconds = float(seconds_path.read_text())
        link_byte_count = self._index.hnsw.neighbors.size() * np.int32().nbytes
        self.resident_byte_count = workload.rows.nbytes + link_byte_count

    def get_effort_range(self, recall: float) -> range:
        return HNSW_EFFORTS

    def run_search(self, setting: Setting, mode: Mode, queries: slice) -> tuple[float, RowIds]:
        self._index.hnsw.efSearch = setting.effort
        return time_search(self._index, self._workload.queries[queries], mode)
