"""Synthetic rows that are hard for an inverted index, and a fast recall measurement."""

from collections.abc import Callable

import numpy as np

from support.client import Collection
from support.recall_measurement import BruteForce, RecallMeter

RESULT_COUNT = 50
LATENT_DIMENSION = 12
CLUSTER_COUNT = 200
COPY_COUNT = 20
UPSERT_ROW_COUNT = 2000


def generate_clustered(row_count: int, dimension: int, seed: int) -> np.ndarray:
    """Returns rows of overlapping clusters near a subspace. The clusters ignore `seed`."""
    structure, random = np.random.default_rng(0), np.random.default_rng([1, seed])
    centers = structure.standard_normal((CLUSTER_COUNT, LATENT_DIMENSION), np.float32)
    basis = structure.standard_normal((LATENT_DIMENSION, dimension), np.float32)
    latent = centers[random.integers(CLUSTER_COUNT, size=row_count)]
    latent += 0.7 * random.standard_normal(latent.shape, np.float32)
    rows: np.ndarray = random.random((row_count, dimension), np.float32)
    # The bits of a BLAS product, and so the trained model, would depend on the processor.
    rows += np.einsum("ij,jk->ik", latent, basis) - 0.5
    return rows


def generate_offset(row_count: int, dimension: int, seed: int) -> np.ndarray:
    return generate_clustered(row_count, dimension, seed) + 10_000


def generate_duplicates(row_count: int, dimension: int, seed: int) -> np.ndarray:
    """Returns distinct rows COPY_COUNT times each, and one row in a tenth of all positions."""
    rows = generate_clustered(row_count // COPY_COUNT + 1, dimension, seed)
    rows = np.resize(rows, (row_count, dimension))
    rows[::10] = rows[0]
    return rows


def generate_varying_norms(row_count: int, dimension: int, seed: int) -> np.ndarray:
    """Returns rows whose norms span four orders of magnitude."""
    exponents = np.random.default_rng([2, seed]).uniform(-2, 2, (row_count, 1))
    return generate_clustered(row_count, dimension, seed) * np.float32(10**exponents)


def generate_drifted(row_count: int, dimension: int, seed: int) -> np.ndarray:
    """Returns clustered rows in another subspace, around another center."""
    return np.roll(generate_clustered(row_count, dimension, seed), 1, axis=1) + 2


Generator = Callable[[int, int, int], np.ndarray]

# The generators of the stored rows and of the queries.
DISTRIBUTIONS: dict[str, tuple[Generator, Generator]] = {
    "clustered": (generate_clustered, generate_clustered),
    "offset": (generate_offset, generate_offset),
    "duplicates": (generate_duplicates, generate_clustered),
    "varying_norms": (generate_varying_norms, generate_varying_norms),
}


def insert_and_compact(collection: Collection, first_id: int, rows: np.ndarray) -> None:
    for first in range(0, len(rows), UPSERT_ROW_COUNT):
        batch = rows[first : first + UPSERT_ROW_COUNT]
        collection.upsert(range(first_id + first, first_id + first + len(batch)), batch)
    collection.post("compact")


def measure_recall(
    collection: Collection, metric: str, rows: np.ndarray, queries: np.ndarray
) -> tuple[float, float]:
    """Returns recall@50 at the default settings, and the share of `rows` that a search scans."""
    meter = RecallMeter(collection, BruteForce(metric, rows), queries, RESULT_COUNT)
    measurement = meter.measure_recall()
    return measurement.recall, measurement.scanned_share
