"""Recall through the public API, against float64 brute force."""

import hashlib
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from support.client import Collection, get_hit_ids

# These bound the memory of brute force, and the size of a response.
MAX_SCORE_COUNT = 1 << 24
MAX_HITS_PER_REQUEST = 25_000
MAX_QUERIES_PER_REQUEST = 250
# Covers the rounding of two distances that are equal in exact arithmetic.
TIE_TOLERANCE = 1e-12


@dataclass(frozen=True)
class Measurement:
    """Means over the queries."""

    recall: float
    standard_error: float  # Of `recall`.
    scanned_row_count: float
    scanned_share: float  # Of the eligible rows.
    nprobe: float


class BruteForce:
    """The true distances to `rows`, of which row i has the ID i."""

    def __init__(self, metric: str, rows: np.ndarray, cache_directory: Path | None = None) -> None:
        self.metric = metric
        self.rows = self.convert_vectors(rows)
        self._cache_directory = cache_directory
        self._row_hash = hashlib.sha256(self.rows if cache_directory else b"")

    def convert_vectors(self, vectors: np.ndarray) -> np.ndarray:
        """Returns the stored components as float64. For unit norms, L2 ranks like cosine."""
        vectors = vectors.astype(np.float32).astype(np.float64)
        if self.metric == "cosine":
            vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
        return vectors

    def compute_distances(self, query: np.ndarray, ids: np.ndarray) -> np.ndarray:
        """`query` is from `convert_vectors`. Under cosine, the results are doubled."""
        if self.metric == "dot":
            return -np.einsum("ij,j->i", self.rows[ids], query)
        differences = self.rows[ids] - query
        return np.einsum("ij,ij->i", differences, differences)

    def find_kth_distances(self, queries: np.ndarray, ids: np.ndarray, k: int) -> np.ndarray:
        """Returns each query's distance to the `k`-th nearest row of `ids`."""
        if self._cache_directory is None:
            return self._compute_kth_distances(queries, ids, k)
        key = self._row_hash.copy()
        for part in (f"{self.metric} {k} {queries.shape}".encode(), queries, ids):
            key.update(part)
        path = self._cache_directory / f"{key.hexdigest()}.npy"
        if not path.exists():
            temporary_path = path.with_suffix(f".{os.getpid()}.npy")
            np.save(temporary_path, self._compute_kth_distances(queries, ids, k))
            temporary_path.replace(path)
        return np.load(path)

    def _compute_kth_distances(self, queries: np.ndarray, ids: np.ndarray, k: int) -> np.ndarray:
        # Neither centering nor omitting the query's own terms changes a ranking.
        rows = self.rows[ids]
        center = np.median(rows[:1000], axis=0)
        rows -= center
        is_dot = self.metric == "dot"
        row_terms = 0 if is_dot else np.einsum("ij,ij->i", rows, rows) / 2
        kth_distances = []
        for batch in split_rows(queries, max(1, MAX_SCORE_COUNT // len(ids))):
            products = (batch if is_dot else batch - center) @ rows.T
            for query, query_products in zip(batch, products, strict=True):
                nearest_ids = ids[np.argpartition(row_terms - query_products, k - 1)[:k]]
                kth_distances.append(self.compute_distances(query, nearest_ids).max())
        return np.array(kth_distances)


class RecallMeter:
    """Searches for the `k` nearest of the rows that the mask `is_eligible` selects.

    A hit counts unless `k` eligible rows are strictly nearer, so equal rows are interchangeable.
    """

    def __init__(
        self,
        collection: Collection,
        brute_force: BruteForce,
        queries: np.ndarray,
        k: int,
        is_eligible: np.ndarray | None = None,
        **search_options: Any,
    ) -> None:
        self._collection = collection
        self._search_options = search_options | {"k": k}
        self._brute_force = brute_force
        self._queries = queries
        self._k = k
        if is_eligible is None:
            is_eligible = np.ones(len(brute_force.rows), bool)
        self._is_eligible = is_eligible
        self._expected_hit_count = min(k, int(is_eligible.sum()))
        self._converted_queries = brute_force.convert_vectors(queries)
        kth_distances = brute_force.find_kth_distances(
            self._converted_queries, np.flatnonzero(is_eligible), self._expected_hit_count
        )
        self._max_distances = kth_distances + TIE_TOLERANCE * np.abs(kth_distances)

    def measure_recall(self, **options: Any) -> Measurement:
        """Asserts that each answer has the right number of distinct, eligible hits."""
        recalls, statistics = [], []
        batch_size = max(1, min(MAX_QUERIES_PER_REQUEST, MAX_HITS_PER_REQUEST // self._k))
        for batch in split_rows(self._queries, batch_size):
            for result in self._collection.search_batch(batch, **self._search_options, **options):
                recalls.append(self._compute_recall(len(recalls), np.array(get_hit_ids(result))))
                statistics.append((result["stats"]["scanned_row_count"], result["stats"]["nprobe"]))
        scanned_row_count, nprobe = np.mean(statistics, axis=0)
        return Measurement(
            recall=float(np.mean(recalls)),
            standard_error=float(np.std(recalls) / np.sqrt(len(recalls))),
            scanned_row_count=float(scanned_row_count),
            scanned_share=float(scanned_row_count / self._is_eligible.sum()),
            nprobe=float(nprobe),
        )

    def _compute_recall(self, query_index: int, hit_ids: np.ndarray) -> float:
        assert len(hit_ids) == len(set(hit_ids)) == self._expected_hit_count, (
            f"query {query_index} has {len(set(hit_ids))} distinct IDs in {len(hit_ids)} hits, "
            f"expected {self._expected_hit_count}"
        )
        assert self._is_eligible[hit_ids].all(), (
            f"query {query_index} has a hit that is deleted or does not match the filter"
        )
        query = self._converted_queries[query_index]
        distances = self._brute_force.compute_distances(query, hit_ids)
        return float(np.mean(distances <= self._max_distances[query_index]))


def split_rows(rows: np.ndarray, batch_size: int) -> list[np.ndarray]:
    return [rows[first : first + batch_size] for first in range(0, len(rows), batch_size)]
