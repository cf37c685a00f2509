"""The datasets of the held-out recall set. They are model-written, without sight of the probe rule.

Each is a function of its `DatasetOptions`. No query is a stored row.
"""

import dataclasses
from dataclasses import dataclass

import numpy as np

from support.recall_datasets import (
    Dataset,
    DatasetLoader,
    DatasetOptions,
    add_noise,
    load_real_embeddings,
)

FOOTWEAR_LABELS = [5, 7, 9]  # Of Fashion-MNIST.
BAG_LABEL = 8
REAL_QUERY_COUNT = 2000
SMALL_ROW_COUNT = 3000
LARGE_ROW_FACTOR = 10


@dataclass(frozen=True)
class AttributedDataset(Dataset):
    """`attributes` has one array per field. A row lacks a field whose value is NaN."""

    attributes: dict[str, np.ndarray] = dataclasses.field(default_factory=dict)


def draw_zipf(
    random: np.random.Generator, value_count: int, size: int | tuple[int, ...]
) -> np.ndarray:
    """Returns integers below `value_count`; the probability of i is proportional to 1 / (i + 1)."""
    weights = 1 / np.arange(1, value_count + 1)
    return random.choice(value_count, size, p=weights / weights.sum())


def normalize_rows(vectors: np.ndarray) -> np.ndarray:
    return vectors / np.linalg.norm(vectors, axis=-1, keepdims=True)


def draw_unit_vectors(random: np.random.Generator, count: int, dimension: int) -> np.ndarray:
    return normalize_rows(random.standard_normal((count, dimension), np.float32))


def draw_rotation(random: np.random.Generator, dimension: int) -> np.ndarray:
    return np.linalg.qr(random.standard_normal((dimension, dimension)))[0].astype(np.float32)


def split_queries(
    vectors: np.ndarray,
    options: DatasetOptions,
    query_sets: dict[str, np.ndarray] | None = None,
    **attributes: np.ndarray,
) -> AttributedDataset:
    """Makes the first vectors the query set "unseen". Each attribute has a value per vector."""
    queries, rows = np.split(vectors.astype(np.float32), [options.query_count])
    return AttributedDataset(
        rows,
        {"unseen": queries} | (query_sets or {}),
        attributes={name: values[options.query_count :] for name, values in attributes.items()},
    )


def get_vector_count(options: DatasetOptions) -> int:
    return options.row_count + options.query_count


def generate_locations(options: DatasetOptions) -> AttributedDataset:
    """Returns longitudes and latitudes of shops in cities. "uniform" queries are mostly rural."""
    random, count = options.create_random(100), get_vector_count(options)
    bounds = ([-10, 36], [30, 60])
    cities = draw_zipf(random, 2000, count)
    offsets = random.laplace(size=(count, 2)) * random.lognormal(-3, 0.7, (2000, 1))[cities]
    vectors = random.uniform(*bounds, (2000, 2))[cities] + offsets
    query_sets = {"uniform": random.uniform(*bounds, (options.query_count, 2))}
    return split_queries(vectors, options, query_sets, brand=draw_zipf(random, 3000, count))


def generate_manifold(options: DatasetOptions) -> AttributedDataset:
    """Returns 64 random Fourier features of 4 latent coordinates with a nonuniform density."""
    random = options.create_random(101)
    latent = random.beta(2, 5, (get_vector_count(options), 4))
    phases = latent @ random.normal(0, 8, (4, 64)) + random.uniform(0, 2 * np.pi, 64)
    return split_queries(np.cos(phases), options)


def generate_hashed_terms(options: DatasetOptions) -> AttributedDataset:
    """Returns sparse TF-IDF vectors of 40 terms, hashed to 512 components. "short" has 3 terms."""
    random = options.create_random(102)
    topic_terms = random.integers(512, size=(300, 200))

    def count_terms(document_count: int, term_count: int) -> np.ndarray:
        shape = (document_count, term_count)
        topics = draw_zipf(random, 300, (document_count, 1))
        terms = topic_terms[topics, draw_zipf(random, 200, shape)]
        terms = np.where(random.random(shape) < 0.3, draw_zipf(random, 512, shape), terms)
        counts = np.zeros((document_count, 512), np.float32)
        np.add.at(counts, (np.arange(document_count)[:, None], terms), 1)
        return counts

    counts = count_terms(options.row_count // 2 + options.query_count, 40)
    inverse_frequencies = -np.log((counts > 0).mean(axis=0) + 1e-4).astype(np.float32)
    query_sets = {"short": count_terms(options.query_count, 3) * inverse_frequencies}
    return split_queries(np.log1p(counts) * inverse_frequencies, options, query_sets)


def generate_event_counts(options: DatasetOptions) -> AttributedDataset:
    """Returns integer histograms of 48 event types, for users with log-normal activity."""
    random, count = options.create_random(103), get_vector_count(options)
    profiles = random.dirichlet(np.full(48, 0.2), 30)
    rates = random.dirichlet(np.full(30, 0.1), count) @ profiles
    return split_queries(random.poisson(rates * random.lognormal(4, 1.2, (count, 1))), options)


def generate_heavy_tails(options: DatasetOptions) -> AttributedDataset:
    """Returns clusters with Student-t noise (2.5 degrees of freedom) and 3 dominant components."""
    random, count = options.create_random(104), get_vector_count(options)
    vectors = random.standard_t(2.5, (500, 96))[draw_zipf(random, 500, count)]
    vectors += 0.6 * random.standard_t(2.5, vectors.shape)
    vectors[:, :3] = 8 * vectors[:, :3] + 30
    return split_queries(vectors, options)


def generate_recommender(options: DatasetOptions) -> AttributedDataset:
    """Returns item factors with Pareto norms and a bias term. The queries are user factors."""
    random, count = options.create_random(105), options.row_count
    spectrum = 1 / np.sqrt(np.arange(1, 64))
    genres = random.standard_normal((200, 63))
    popularity = 1 + random.pareto(1.5, count)
    items = genres[draw_zipf(random, 200, count)] + 0.8 * random.standard_normal((count, 63))
    factors = normalize_rows(items * spectrum) * popularity[:, None] ** 0.25
    rows = np.column_stack([factors, 0.1 * np.log(popularity)]).astype(np.float32)
    preferences = genres[draw_zipf(random, 200, (options.query_count, 3))].sum(axis=1)
    users = normalize_rows(add_noise(preferences, 1, random) * spectrum)
    query_sets = {
        name: np.column_stack([scale * users, np.ones(len(users))])
        for name, scale in (("users", 1), ("new-users", 0.1))
    }
    return AttributedDataset(rows, query_sets, attributes={"popularity": popularity})


def generate_low_rank_copies(options: DatasetOptions) -> AttributedDataset:
    """Returns near duplicates of 3,000 items of rank 8. Group sizes follow Zipf's law."""
    random = options.create_random(106)
    basis = draw_rotation(random, 96)[:8]
    items = random.standard_normal((3000 + options.query_count, 8), np.float32)
    copies = items[draw_zipf(random, 3000, get_vector_count(options))]
    vectors = add_noise(add_noise(copies, 0.02, random) @ basis, 0.002, random)
    dataset = split_queries(vectors, options)
    query_sets = {"unseen": items[3000:] @ basis, "copies": dataset.query_sets["unseen"]}
    return dataclasses.replace(dataset, query_sets=query_sets)


def generate_news(options: DatasetOptions) -> AttributedDataset:
    """Returns articles sorted by day. Each story lasts some days, and the topics drift."""
    random = options.create_random(107)
    stories_per_day, day_count = 10, 200
    story_days = np.repeat(np.arange(day_count + 30), stories_per_day)
    topics = np.cumsum(0.12 * random.standard_normal((day_count + 30, 20, 128)), axis=0)
    topics += random.standard_normal((20, 128))
    stories = topics[story_days, draw_zipf(random, 20, len(story_days))]
    stories = add_noise(stories, 0.7, random)

    def draw_articles(days: np.ndarray) -> np.ndarray:
        ages = random.geometric(1 / 30, len(days))
        indexes = np.abs((days + 1) * stories_per_day - ages)
        articles = add_noise(stories[indexes], 0.8, random)
        return (articles * np.arange(1, 129) ** -0.4).astype(np.float32)

    days = np.sort(random.integers(day_count, size=options.row_count))
    query_sets = {
        name: draw_articles(random.integers(first_day, first_day + 10, options.query_count))
        for name, first_day in (("earliest", 0), ("latest", 190), ("future", 220))
    }
    return AttributedDataset(draw_articles(days), query_sets, attributes={"day": days})


def generate_taxonomy(options: DatasetOptions) -> AttributedDataset:
    """Returns LARGE_ROW_FACTOR times the usual rows, from a three-level tree of Zipf sizes."""
    random = options.create_random(108)
    count = LARGE_ROW_FACTOR * options.row_count + options.query_count
    departments = draw_zipf(random, 30, count)
    groups = departments * 40 + draw_zipf(random, 40, count)
    products = groups * 50 + draw_zipf(random, 50, count)
    vectors = 0.5 * random.standard_normal((count, 64), np.float32)
    for indexes, deviation in ((departments, 1), (groups, 0.7), (products, 0.5)):
        vectors += deviation * random.standard_normal((indexes.max() + 1, 64), np.float32)[indexes]
    vectors *= np.arange(1, 65, dtype=np.float32) ** -0.5
    brands = draw_zipf(random, 3000, count)
    return split_queries(vectors, options, department=departments, brand=brands)


def load_text(options: DatasetOptions) -> AttributedDataset:
    """Adds queries with norms from 0.01 to 100, and "analogies" of the form a - b + c."""
    random = options.create_random(109)
    dataset = load_real_embeddings("text", options)
    rows = random.permutation(dataset.rows)[: options.row_count]
    queries = dataset.query_sets["unseen"]
    query_sets = {
        "unseen": queries,
        "scaled": queries * 10 ** random.uniform(-2, 2, (len(queries), 1)),
        "analogies": queries - np.roll(queries, 1, axis=0) + np.roll(queries, 2, axis=0),
    }
    brands = draw_zipf(random, 3000, len(rows))
    return AttributedDataset(rows, query_sets, attributes={"brand": brands})


def load_binary_codes(options: DatasetOptions) -> AttributedDataset:
    """Returns 256 sign bits of each text embedding. "real-valued" queries are not binarized."""
    dataset = load_text(options)
    queries = dataset.query_sets["unseen"][:, :256]
    query_sets = {"unseen": (queries > 0).astype(np.float32), "real-valued": queries}
    return AttributedDataset((dataset.rows[:, :256] > 0).astype(np.float32), query_sets)


def load_templates(options: DatasetOptions) -> AttributedDataset:
    """Returns texts of which half are edits of 50 templates, about 1,000 of each by default."""
    random = options.create_random(110)
    dataset = load_text(options)
    templates, texts = np.split(dataset.rows[: options.row_count // 2], [50])
    edits = add_noise(random.choice(templates, len(texts) + options.query_count), 0.01, random)
    rows = random.permutation(np.vstack([texts, edits[options.query_count :]]))
    return AttributedDataset(rows, dataset.query_sets | {"copies": edits[: options.query_count]})


def load_multilingual_text(options: DatasetOptions) -> AttributedDataset:
    """Shifts each text by the vector of its language. All queries are in language 0."""
    random = options.create_random(111)
    dataset = load_text(options)
    shifts = 0.6 * draw_unit_vectors(random, 30, dataset.rows.shape[1])
    languages = draw_zipf(random, 30, len(dataset.rows))
    return AttributedDataset(
        normalize_rows(dataset.rows + shifts[languages]),
        {"unseen": normalize_rows(dataset.query_sets["unseen"] + shifts[0])},
        attributes={"language": np.char.add("language-", languages.astype(str))},
    )


def load_reembedded_text(options: DatasetOptions) -> AttributedDataset:
    """Returns texts whose second half, like the queries "new-model", is in a rotated space."""
    dataset = load_text(options)
    rotation = draw_rotation(options.create_random(112), dataset.rows.shape[1])
    old_rows, new_rows = np.array_split(dataset.rows[: options.row_count * 6 // 10], 2)
    queries = dataset.query_sets["unseen"]
    query_sets = {"old-model": queries, "new-model": queries @ rotation}
    return AttributedDataset(np.vstack([old_rows, new_rows @ rotation]), query_sets)


def load_shop(options: DatasetOptions) -> AttributedDataset:
    """Returns product images sorted by label. The price depends on the label and on the image."""
    random = options.create_random(113)
    all_query_options = dataclasses.replace(options, query_count=REAL_QUERY_COUNT)
    dataset = load_real_embeddings("images", all_query_options)
    order = np.argsort(dataset.categories, kind="stable")
    rows, labels, count = dataset.rows[order], dataset.categories[order].astype(int), len(order)
    quality = rows @ random.standard_normal(rows.shape[1])
    log_prices = 3.5 + 0.5 * (quality - quality.mean()) / quality.std()
    log_prices += np.isin(labels, FOOTWEAR_LABELS) + random.normal(0, 0.15, count)
    attributes = {
        "label": labels,
        "price": np.exp(log_prices - np.median(log_prices)) * 40,  # The median is 40.
        "brand": draw_zipf(random, 3000, count),
        "in_stock": random.random(count) < 0.97,
        "rating": np.where(random.random(count) < 0.4, np.nan, random.uniform(1, 5, count)),
    }
    queries = dataset.query_sets["unseen"]
    query_labels = np.load(options.real_directory / "images" / "query_labels.npy")
    footwear_queries = queries[np.isin(query_labels[: len(queries)], FOOTWEAR_LABELS)]
    query_sets = {
        "unseen": queries[: options.query_count],
        "footwear": footwear_queries[: options.query_count],
    }
    return AttributedDataset(rows, query_sets, attributes=attributes)


def load_cross_modal(options: DatasetOptions) -> AttributedDataset:
    """Returns images in one cone, noisy "captions" in another, and queries of a text model."""
    random = options.create_random(114)
    dataset = load_shop(options)
    center = dataset.rows.mean(axis=0)
    image_shift, caption_shift = draw_unit_vectors(random, 2, len(center))
    contents = normalize_rows(dataset.query_sets["unseen"] - center)
    query_sets = {
        "captions": add_noise(0.4 * contents, 0.04, random) + caption_shift,
        "text-model": load_text(options).query_sets["unseen"],
    }
    return AttributedDataset(normalize_rows(dataset.rows - center) + image_shift, query_sets)


def load_small_sample(load_dataset: DatasetLoader, options: DatasetOptions) -> Dataset:
    return load_dataset(dataclasses.replace(options, row_count=SMALL_ROW_COUNT))
