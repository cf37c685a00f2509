"""Synthetic datasets for issue 21, written without knowledge of its fixes or their tests."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Vectors = NDArray[np.float64]
Integers = NDArray[np.int64]
QUERY_COUNT = 4000


@dataclass(frozen=True)
class Dataset:
    """Row i has the ID i. With `excluded_categories`, they are filtered out, then deleted."""

    metric: str
    rows: Vectors
    queries: Vectors
    categories: Integers | None = None
    excluded_categories: tuple[int, ...] = ()


def normalize_vectors(vectors: Vectors) -> Vectors:
    return np.asarray(vectors / np.linalg.norm(vectors, axis=1, keepdims=True))


def draw_zipf_labels(generator: np.random.Generator, label_count: int, count: int) -> Integers:
    weights = 1 / np.arange(3, label_count + 3)
    return generator.choice(label_count, count, p=weights / weights.sum())


def draw_taxonomy(
    generator: np.random.Generator, categories: Integers, dimension: int, separation: float
) -> Vectors:
    """Each category has 30 subcategories and its own 12-dimensional subspace."""
    vectors = 0.25 * generator.normal(size=(len(categories), dimension))
    for category in np.unique(categories):
        indices = np.flatnonzero(categories == category)
        center = separation * generator.normal(size=dimension)
        subcenters = center + 0.5 * generator.normal(size=(30, dimension))
        basis = generator.normal(size=(12, dimension)) * generator.uniform(0.1, 0.25)
        vectors[indices] += subcenters[draw_zipf_labels(generator, 30, len(indices))]
        vectors[indices] += generator.standard_t(6, (len(indices), 12)) @ basis
    return vectors


def generate_video_frames(generator: np.random.Generator) -> Dataset:
    """400 shots of 160 frames, each a random walk outside the 40 principal directions."""
    frames = np.zeros((400, 160, 384))
    frames[:, :, :40] = generator.normal(size=(400, 1, 40)) / np.arange(1, 41) ** 0.4
    frames[:, :, 40:] = np.cumsum(generator.normal(0, 0.002, (400, 160, 344)), axis=1)
    rotation = np.linalg.qr(generator.normal(size=(384, 384)))[0]
    vectors = generator.permutation(frames.reshape(-1, 384)) @ rotation
    return Dataset("cosine", vectors[QUERY_COUNT:], vectors[:QUERY_COUNT])


def generate_edited_copies(generator: np.random.Generator) -> Dataset:
    """Copies of 3,000 originals of Zipf popularity, with sparse edits and 8 shared ones."""
    count = 70_000 + QUERY_COUNT
    originals = 3 + generator.normal(size=(3000, 256)) / np.arange(1, 257) ** 0.7
    vectors = originals[draw_zipf_labels(generator, 3000, count)]
    edits = generator.laplace(0, 0.03, vectors.shape) * (generator.random(vectors.shape) < 0.04)
    edits += generator.exponential(1, (count, 8)) @ generator.normal(0, 0.003, (8, 256))
    vectors += edits
    return Dataset("l2", vectors[QUERY_COUNT:], vectors[:QUERY_COUNT])


def generate_sponsored_rows(generator: np.random.Generator) -> Dataset:
    """Unit rows, of which 60 are multiplied by 1.3 to 3."""
    categories = draw_zipf_labels(generator, 40, 80_000 + QUERY_COUNT)
    vectors = normalize_vectors(draw_taxonomy(generator, categories, 96, 0.5) + 0.3)
    vectors[-60:] *= generator.uniform(1.3, 3, (60, 1))
    return Dataset("dot", vectors[QUERY_COUNT:], vectors[:QUERY_COUNT])


def generate_recommendations(generator: np.random.Generator) -> Dataset:
    """300,000 rows with log-normal norms. A query is the sum of three row directions."""
    categories = draw_zipf_labels(generator, 100, 300_000)
    directions = normalize_vectors(draw_taxonomy(generator, categories, 48, 0.6))
    queries = directions[generator.integers(len(directions), size=(QUERY_COUNT, 3))].sum(axis=1)
    return Dataset("dot", directions * generator.lognormal(0, 0.2, (300_000, 1)), queries)


def generate_manifold(generator: np.random.Generator) -> Dataset:
    """A curved 14-dimensional manifold. Each row is stored twice with noise; no query is."""
    latent = generator.normal(size=(40_000 + QUERY_COUNT, 14))
    vectors = np.sin(latent @ generator.normal(0, 0.3, (14, 64)) + generator.uniform(0, 6, 64))
    rows = np.repeat(vectors[QUERY_COUNT:], 2, axis=0) + generator.normal(0, 0.1, (80_000, 64))
    return Dataset("l2", generator.permutation(rows), vectors[:QUERY_COUNT])


def generate_takedown(
    generator: np.random.Generator, metric: str, row_count: int, separation: float
) -> Dataset:
    """All queries belong to the 5 excluded categories of 60."""
    excluded = (0, 4, 11, 25, 50)
    categories = draw_zipf_labels(generator, 60, row_count)
    labels = np.concatenate([generator.choice(excluded, QUERY_COUNT), categories])
    vectors = draw_taxonomy(generator, labels, 64, separation)
    return Dataset(metric, vectors[QUERY_COUNT:], vectors[:QUERY_COUNT], categories, excluded)


GENERATORS: dict[str, Callable[[np.random.Generator], Dataset]] = {
    "large-takedown": lambda generator: generate_takedown(generator, "cosine", 320_000, 0.7),
    "recommendations": generate_recommendations,
    "video-frames": generate_video_frames,
    "edited-copies": generate_edited_copies,
    "sponsored-rows": generate_sponsored_rows,
    "paired-manifold": generate_manifold,
    "separated-takedown": lambda generator: generate_takedown(generator, "l2", 60_000, 1.5),
}
