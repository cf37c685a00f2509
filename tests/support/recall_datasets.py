"""The datasets of the recall suite. Each is a function of its `DatasetOptions`."""

import dataclasses
import gzip
import subprocess
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from support import cluster, datasets

DIMENSION = 128
FIRST_QUERY_ID = 1 << 62
FASHION_MNIST_PATH = Path("/usr/share/datasets/fashion-mnist/train-images-idx3-ubyte.gz")
RELISTING_COUNT = 60
CLOSE_COPY_COUNT = 40
PROFILE_ITEM_COUNT = 20
ROWS_PER_CATEGORY = 100
NEW_CATEGORY_COUNT = 4
NEW_CATEGORY_ROW_COUNT = 75


@dataclass(frozen=True)
class DatasetOptions:
    row_count: int  # Real embeddings keep their own.
    query_count: int
    seed: int = 1
    embedding_dimension: int = 768
    real_directory: Path | None = None  # The output of bench/make_embeddings.py.

    def create_random(self, stream: int) -> np.random.Generator:
        return np.random.default_rng([self.seed, stream])


@dataclass(frozen=True)
class Dataset:
    """Row i has the ID i. No query is a stored row."""

    rows: np.ndarray
    query_sets: dict[str, np.ndarray]
    categories: np.ndarray | None = None  # Of the rows, numbered from 0.
    inserted_row_count: int = 0  # The last rows, which arrive after the import and its training.
    deleted_ids: np.ndarray = dataclasses.field(default_factory=lambda: np.zeros(0, int))


DatasetLoader = Callable[[DatasetOptions], Dataset]


def generate_rows(name: str, dimension: int, seed: int, first_id: int, count: int) -> np.ndarray:
    """Prefers this tree's build, because a binary under test may lack `sivf generate`."""
    binary = cluster.DEFAULT_BINARY if cluster.DEFAULT_BINARY.exists() else cluster.BINARY
    with tempfile.NamedTemporaryFile(suffix=".fbin") as file:
        arguments = ["generate", "--dataset", name, "--dimension", dimension, "--seed", seed]
        arguments += ["--first-id", first_id, "--rows", count, file.name]
        subprocess.run([binary, *map(str, arguments)], check=True)
        return np.fromfile(file.name, "<f4", offset=8).reshape(count, dimension)


def add_noise(vectors: np.ndarray, deviation: float, random: np.random.Generator) -> np.ndarray:
    return vectors + np.float32(deviation) * random.standard_normal(vectors.shape, np.float32)


def generate_benchmark_dataset(name: str, dimension: int, options: DatasetOptions) -> Dataset:
    rows = generate_rows(name, dimension, options.seed, 0, options.row_count)
    queries = generate_rows(name, dimension, options.seed, FIRST_QUERY_ID, options.query_count)
    return Dataset(rows, {"unseen": queries})


def generate_catalog(options: DatasetOptions) -> Dataset:
    return generate_benchmark_dataset("catalog", DIMENSION, options)


def generate_embedding(options: DatasetOptions) -> Dataset:
    return generate_benchmark_dataset("embedding", options.embedding_dimension, options)


def load_real_embeddings(name: str, options: DatasetOptions) -> Dataset:
    """Raises FileNotFoundError if the dataset has not been made."""
    if options.real_directory is None:
        raise FileNotFoundError(f"no directory with the real embeddings {name} was given")
    directory = options.real_directory / name
    rows = np.load(directory / "rows.npy").astype(np.float32)
    query_sets = {
        set_name: np.load(path)[: options.query_count].astype(np.float32)
        for set_name, file_name in (("unseen", "queries.npy"), ("copies", "copy_queries.npy"))
        if (path := directory / file_name).exists()
    }
    label_path = directory / "labels.npy"
    return Dataset(rows, query_sets, np.load(label_path) if label_path.exists() else None)


def load_pixels(options: DatasetOptions) -> Dataset:
    """Returns the images of Fashion-MNIST as vectors."""
    pixels = np.frombuffer(gzip.decompress(FASHION_MNIST_PATH.read_bytes()), np.uint8, offset=16)
    images = options.create_random(0).permutation(pixels.reshape(-1, 28 * 28))
    queries, rows = np.split(images.astype(np.float32), [options.query_count])
    return Dataset(rows[: options.row_count], {"unseen": queries})


def generate_copies(
    load_items: DatasetLoader, copy_count: int, relative_noise: float, options: DatasetOptions
) -> Dataset:
    """Stores each item `copy_count` times, with noise relative to the deviation of the items."""
    random = options.create_random(1)
    dataset = load_items(dataclasses.replace(options, row_count=options.row_count // copy_count))
    items = dataset.rows
    deviation = relative_noise * np.sqrt(items.var(axis=0).mean())
    rows = add_noise(random.permutation(np.repeat(items, copy_count, axis=0)), deviation, random)
    copies = add_noise(random.choice(items, options.query_count), deviation, random)
    return Dataset(rows, dataset.query_sets | {"copies": copies})


def generate_categories(options: DatasetOptions) -> Dataset:
    """Returns well-separated categories. The query set "first" is from the first tenth of them."""
    random = options.create_random(2)
    category_count = options.row_count // ROWS_PER_CATEGORY
    centers = random.standard_normal((category_count, DIMENSION), np.float32)
    categories = random.integers(category_count, size=options.row_count)
    query_sets = {
        name: add_noise(random.choice(query_centers, options.query_count), 0.3, random)
        for name, query_centers in (("unseen", centers), ("first", centers[: category_count // 10]))
    }
    return Dataset(add_noise(centers[categories], 0.3, random), query_sets, categories)


def generate_deleted_categories(options: DatasetOptions) -> Dataset:
    """Deletes the categories of the query set "first"."""
    dataset = generate_categories(options)
    is_deleted = dataset.categories < (dataset.categories.max() + 1) // 10
    return dataclasses.replace(dataset, deleted_ids=np.flatnonzero(is_deleted))


def generate_new_categories(is_distant: bool, options: DatasetOptions) -> Dataset:
    """Returns old rows of which 1% are noise, then a few small categories and queries of them.

    A distant category has a random center, and is nearer to the old rows than the noise is. A
    nearby one is centered between two old rows. Both are wide enough to spread over many lists.
    """
    random = options.create_random(3)
    old_rows = datasets.generate_clustered(options.row_count, DIMENSION, options.seed)
    old_queries = datasets.generate_clustered(options.query_count, DIMENSION, options.seed + 1)
    deviation = old_rows.std()
    if is_distant:
        centers = add_noise(np.zeros((NEW_CATEGORY_COUNT, DIMENSION), "f4"), deviation, random)
    else:
        centers = random.choice(old_rows, (NEW_CATEGORY_COUNT, 2)).mean(axis=1)
    old_rows[::100] = add_noise(np.zeros_like(old_rows[::100]), 3 * deviation, random)
    spread = deviation * (1.2 if is_distant else 0.7)

    def draw_members(count: int) -> np.ndarray:
        return add_noise(np.resize(centers, (count, DIMENSION)), spread, random)

    new_rows = draw_members(NEW_CATEGORY_COUNT * NEW_CATEGORY_ROW_COUNT)
    query_sets = {"unseen": old_queries, "new": draw_members(options.query_count)}
    return Dataset(np.vstack([old_rows, new_rows]), query_sets, inserted_row_count=len(new_rows))


def generate_distribution(name: str, options: DatasetOptions) -> Dataset:
    """Returns one of `datasets.DISTRIBUTIONS`."""
    generate_stored_rows, generate_queries = datasets.DISTRIBUTIONS[name]
    rows = generate_stored_rows(options.row_count, DIMENSION, options.seed)
    return Dataset(
        rows, {"unseen": generate_queries(options.query_count, DIMENSION, options.seed + 1)}
    )


def vary_norms(dataset: Dataset, options: DatasetOptions) -> Dataset:
    """Scales the rows log-normally, as a model does that encodes popularity in the norm."""
    scales = options.create_random(4).lognormal(0, 0.25, (len(dataset.rows), 1))
    return dataclasses.replace(dataset, rows=dataset.rows * scales.astype(np.float32))


def add_profile_queries(dataset: Dataset, options: DatasetOptions) -> Dataset:
    """Adds the query set "profiles": each query is the mean of several stored rows."""
    shape = (options.query_count, PROFILE_ITEM_COUNT)
    profiles = dataset.rows[options.create_random(5).integers(len(dataset.rows), size=shape)]
    query_sets = dataset.query_sets | {"profiles": profiles.mean(axis=1)}
    return dataclasses.replace(dataset, query_sets=query_sets)
