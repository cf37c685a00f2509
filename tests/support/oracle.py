"""Float64 brute force over the live rows of a collection."""

from collections.abc import Iterable

import numpy as np

from support.client import Json, get_hits

# The server sums in another order than NumPy. A float32 computation errs by about 1e-7.
DISTANCE_TOLERANCE = 1e-12


def generate_vectors(row_count: int, dimension: int, seed: int) -> np.ndarray:
    return np.random.default_rng(seed).standard_normal((row_count, dimension), np.float32)


def compute_distances(metric: str, query: Iterable[float], vectors: np.ndarray) -> np.ndarray:
    query = np.asarray(query, np.float32).astype(np.float64)
    vectors = np.asarray(vectors, np.float32).astype(np.float64)
    if metric == "l2":
        return np.square(vectors - query).sum(axis=1)
    products = (vectors * query).sum(axis=1)
    if metric == "dot":
        return -products
    return 1 - products / (np.linalg.norm(vectors, axis=1) * np.linalg.norm(query))


class Oracle:
    """The rows that a collection is expected to hold."""

    def __init__(self, metric: str = "l2") -> None:
        self.metric = metric
        self.rows: dict[int, np.ndarray] = {}

    def upsert(self, ids: Iterable[int], vectors: Iterable[Iterable[float]]) -> None:
        self.rows.update(zip(map(int, ids), np.array(vectors, np.float32), strict=True))

    def delete(self, ids: Iterable[int]) -> None:
        for row_id in ids:
            self.rows.pop(row_id, None)

    def search(self, query: Iterable[float], k: int) -> list[tuple[int, float]]:
        """Returns the first `k` (ID, distance) pairs by (distance, ID)."""
        if not self.rows:
            return []
        ids = np.array(list(self.rows), np.uint64)
        distances = compute_distances(self.metric, query, np.array(list(self.rows.values())))
        order = np.lexsort((ids, distances))[:k]
        return list(zip(ids[order].tolist(), distances[order].tolist(), strict=True))

    def assert_valid(self, result: Json, query: Iterable[float], k: int) -> None:
        """Asserts what holds at any precision: `k` distinct live rows, ordered, truly scored."""
        assert (result["partial"], result["missing_segment_ids"]) == (False, [])
        hits = get_hits(result)
        ids = [row_id for row_id, _ in hits]
        assert len(set(ids)) == len(ids) == min(k, len(self.rows))
        assert [row_id for row_id in ids if row_id not in self.rows] == []
        assert hits == sorted(hits, key=lambda hit: (hit[1], hit[0]))
        if hits:
            np.testing.assert_allclose(
                [distance for _, distance in hits],
                compute_distances(self.metric, query, [self.rows[row_id] for row_id in ids]),
                rtol=DISTANCE_TOLERANCE,
                atol=0 if self.metric == "l2" else DISTANCE_TOLERANCE,
            )

    def assert_exact(self, result: Json, query: Iterable[float], k: int) -> None:
        self.assert_valid(result, query, k)
        expected_ids = [row_id for row_id, _ in self.search(query, k)]
        assert [row_id for row_id, _ in get_hits(result)] == expected_ids

    def compute_recall(self, results: list[Json], queries: np.ndarray, k: int) -> float:
        found_count = sum(
            len(dict(get_hits(result)).keys() & dict(self.search(query, k)).keys())
            for result, query in zip(results, queries, strict=True)
        )
        return found_count / (k * len(queries))
