"""The held-out set of the recall suite. Do not tune the probe rule on it."""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np

from support import held_out_datasets as datasets
from support.attributes import matches_filter
from support.client import Collection, Json, encode_rows
from support.held_out_datasets import BAG_LABEL, FOOTWEAR_LABELS
from support.recall_datasets import DatasetOptions
from support.recall_measurement import BruteForce, RecallMeter, split_rows
from support.recall_scenarios import (
    DEFAULT_TARGET_RECALL,
    MAX_IDS_PER_REQUEST,
    Case,
    Scenario,
    import_rows,
    select_queries,
)

UPSERT_ROW_COUNT = 1000
ATTRIBUTE_TYPES = {"b": "bool", "f": "float", "i": "integer", "U": "keyword"}  # By `dtype.kind`.

IS_FOOTWEAR = {"field": "label", "in": FOOTWEAR_LABELS}
IS_IN_STOCK = {"field": "in_stock", "eq": True}
FILTERS: dict[str | None, Json] = {
    "top-brand": {"field": "brand", "eq": 0},  # 12% of the rows.
    "rare-brand": {"field": "brand", "eq": 100},  # 0.1% of the rows.
    "small-brands": {"not": {"field": "brand", "lt": 100}},
    "in-stock": IS_IN_STOCK,
    "expensive": {"field": "price", "gte": 200},
    "cheap": {"field": "price", "lt": 25},
    "price-band": {"field": "price", "gte": 55, "lt": 60},
    "not-footwear": {"not": IS_FOOTWEAR},
    "bags-or-cheap": {"or": [{"field": "label", "eq": BAG_LABEL}, {"field": "price", "lt": 15}]},
    "discount-footwear": {"and": [IS_FOOTWEAR, IS_IN_STOCK, {"field": "price", "lt": 70}]},
    "not-badly-rated": {"not": {"field": "rating", "lt": 4.5}},
    "not-bestsellers": {"not": {"field": "popularity", "gt": 2}},
    "last-10-days": {"field": "day", "gte": 190},
    "second-language": {"field": "language", "eq": "language-1"},
    "rare-languages": {"field": "language", "in": ["language-28", "language-29"]},
    "other-languages": {"not": {"field": "language", "eq": "language-0"}},
    "small-departments": {"field": "department", "gte": 20},
}


class LoadedHeldOutScenario:
    """Creates `collection`, applies the scenario's writes, and tracks which rows exist."""

    def __init__(
        self,
        scenario: "HeldOutScenario",
        options: DatasetOptions,
        collection: Collection,
        cache_directory: Path | None,
    ) -> None:
        self.dataset = scenario.load_dataset(options)
        self.collection = collection
        self.random = options.create_random(200)
        rows, columns = self.dataset.rows, self.dataset.attributes
        self.all_ids = np.arange(len(rows))
        self._is_stored = np.zeros(len(rows), bool)
        self._attributes: list[Json] = [{} for _ in rows]
        for name, values in columns.items():
            for row_attributes, value in zip(self._attributes, values.tolist(), strict=True):
                if not (isinstance(value, float) and math.isnan(value)):
                    row_attributes[name] = value
        schema = {name: ATTRIBUTE_TYPES[values.dtype.kind] for name, values in columns.items()}
        settings: Json = {"metric": scenario.metric, "attributes": schema}
        if scenario.target_recall != DEFAULT_TARGET_RECALL:
            settings["target_recall"] = scenario.target_recall
        collection.create(rows.shape[1], **settings)
        scenario.write_rows(self)
        self._brute_force = BruteForce(scenario.metric, rows, cache_directory)

    def import_rows(self, ids: np.ndarray, centroids: np.ndarray | None = None) -> None:
        import_rows(self.collection, self.dataset.rows, ids, self._get_attributes, centroids)
        self._is_stored[ids] = True

    def upsert_rows(self, ids: np.ndarray) -> None:
        for batch in split_rows(ids, UPSERT_ROW_COUNT):
            rows = encode_rows(batch, self.dataset.rows[batch])
            for row, attributes in zip(rows, self._get_attributes(batch), strict=True):
                row["attributes"] = attributes
            self.collection.post("upsert", rows=rows, **self.collection.create_write_identity())
        self._is_stored[ids] = True

    def delete_rows(self, ids: np.ndarray) -> None:
        for batch in split_rows(ids, MAX_IDS_PER_REQUEST):
            self.collection.delete(batch)
        self._is_stored[ids] = False

    def sample_rows(self, ids: np.ndarray, count: int) -> np.ndarray:
        return self.dataset.rows[self.random.choice(ids, count, replace=False)]

    def create_meter(self, case: Case) -> RecallMeter:
        is_eligible = self._is_stored.copy()
        options: Json = {}
        if case.filter_name is not None:
            clause = options["filter"] = FILTERS[case.filter_name]
            is_eligible &= [matches_filter(clause, values) for values in self._attributes]
        queries = select_queries(self.dataset.query_sets[case.query_set], case.k)
        return RecallMeter(
            self.collection, self._brute_force, queries, case.k, is_eligible, **options
        )

    def _get_attributes(self, ids: np.ndarray) -> list[Json]:
        return [self._attributes[row_id] for row_id in ids]


def import_all_rows(loaded: LoadedHeldOutScenario) -> None:
    loaded.import_rows(loaded.all_ids)


def upsert_all_rows(loaded: LoadedHeldOutScenario) -> None:
    """Leaves training and compaction to the cluster, so the searches may overlap them."""
    loaded.upsert_rows(loaded.all_ids)


def import_then_upsert(imported_share: float, loaded: LoadedHeldOutScenario) -> None:
    old_ids, new_ids = np.split(loaded.all_ids, [int(imported_share * len(loaded.all_ids))])
    loaded.import_rows(old_ids)
    loaded.upsert_rows(new_ids)
    loaded.collection.post("compact")


def delete_random_rows(loaded: LoadedHeldOutScenario) -> None:
    """Deletes 90% of the rows, and merges the segments without retraining."""
    import_all_rows(loaded)
    loaded.delete_rows(np.flatnonzero(loaded.random.random(len(loaded.all_ids)) < 0.9))
    loaded.collection.post("compact", full=True)


def delete_all_but_footwear(loaded: LoadedHeldOutScenario) -> None:
    import_all_rows(loaded)
    is_footwear = np.isin(loaded.dataset.attributes["label"], FOOTWEAR_LABELS)
    loaded.delete_rows(np.flatnonzero(~is_footwear))


def import_with_sampled_centroids(sampled_share: float, loaded: LoadedHeldOutScenario) -> None:
    """The centroids are 1,024 of the first `sampled_share` of the rows."""
    sampled_ids = loaded.all_ids[: int(sampled_share * len(loaded.all_ids))]
    loaded.import_rows(loaded.all_ids, loaded.sample_rows(sampled_ids, 1024))


def import_with_mixed_fingerprints(loaded: LoadedHeldOutScenario) -> None:
    """Imports a third of the rows each with a trained model and two supplied centroid sets."""
    for ids, list_count in zip(np.array_split(loaded.all_ids, 3), (0, 64, 2000), strict=True):
        loaded.import_rows(ids, loaded.sample_rows(ids, list_count) if list_count else None)


@dataclass(frozen=True)
class HeldOutScenario(Scenario):
    """`load_dataset` returns an `AttributedDataset`, whose norms are kept under every metric."""

    write_rows: Callable[[LoadedHeldOutScenario], None] = import_all_rows

    def load_collection(
        self, options: DatasetOptions, collection: Collection, cache_directory: Path | None
    ) -> LoadedHeldOutScenario:
        return LoadedHeldOutScenario(self, options, collection, cache_directory)


def define_distribution_scenarios() -> Iterator[HeldOutScenario]:
    cases = [Case(k=1), Case(k=100), Case("uniform", 10), Case("unseen", 10, "top-brand")]
    yield HeldOutScenario("locations", "l2", datasets.generate_locations, cases)
    yield HeldOutScenario("manifold", "l2", datasets.generate_manifold, [Case(k=5), Case(k=2000)])
    cases = [Case(k=10), Case("short", 10)]
    yield HeldOutScenario("hashed-terms", "cosine", datasets.generate_hashed_terms, cases)
    cases = [Case("short", 100)]
    yield HeldOutScenario("hashed-terms", "dot", datasets.generate_hashed_terms, cases)
    yield HeldOutScenario("binary-codes", "l2", datasets.load_binary_codes, [Case(k=10)])
    yield HeldOutScenario("binary-codes", "dot", datasets.load_binary_codes, [Case("real-valued")])
    cases = [Case(k=10), Case(k=500)]
    yield HeldOutScenario("event-counts", "l2", datasets.generate_event_counts, cases)
    yield HeldOutScenario("heavy-tails", "l2", datasets.generate_heavy_tails, [Case(k=1), Case()])
    yield HeldOutScenario("heavy-tails", "cosine", datasets.generate_heavy_tails, [Case(k=10)])
    cases = [Case(k=10), Case(k=100), Case("copies", 10), Case("copies", 1000)]
    yield HeldOutScenario("low-rank-copies", "l2", datasets.generate_low_rank_copies, cases)
    cases = [Case(k=10), Case("copies", 20), Case("copies", 2000)]
    yield HeldOutScenario("templates", "cosine", datasets.load_templates, cases)


def define_query_scenarios() -> Iterator[HeldOutScenario]:
    cases = [Case("captions", 10), Case("captions", 200), Case("text-model", 10)]
    yield HeldOutScenario("cross-modal", "cosine", datasets.load_cross_modal, cases)
    cases = [Case("users", 10), Case("users", 500), Case("new-users")]
    cases += [Case("users", 10, "not-bestsellers")]
    yield HeldOutScenario("recommender", "dot", datasets.generate_recommender, cases)
    cases = [Case("scaled", 1), Case("scaled", 100), Case("analogies", 10)]
    yield HeldOutScenario("unit-text", "dot", datasets.load_text, cases)


def define_filter_scenarios() -> Iterator[HeldOutScenario]:
    cases = [
        Case("unseen", 10, "expensive"),
        Case("footwear", 100, "cheap"),
        Case("unseen", 20, "price-band"),
        Case("footwear", 10, "not-footwear"),
        Case("unseen", 50, "bags-or-cheap"),
        Case("unseen", 1, "discount-footwear"),
        Case("unseen", 10, "rare-brand"),
        Case("unseen", 10, "in-stock"),
        Case("unseen", 5000, "not-badly-rated"),
    ]
    yield HeldOutScenario("shop", "cosine", datasets.load_shop, cases)
    cases = [Case("unseen", 10, name) for name in ("second-language", "other-languages")]
    cases += [Case("unseen", 100, "rare-languages")]
    yield HeldOutScenario("multilingual", "dot", datasets.load_multilingual_text, cases)


def define_write_scenarios() -> Iterator[HeldOutScenario]:
    def define(
        name: str, metric: str, load_dataset: Callable, write_rows: Callable, *cases: Case
    ) -> HeldOutScenario:
        return HeldOutScenario(name, metric, load_dataset, cases, write_rows=write_rows)

    text, shop = datasets.load_text, datasets.load_shop
    cases = [Case("latest", 10), Case("latest", 200), Case("future", 10)]
    cases += [Case("earliest", 10, "last-10-days")]
    yield define("news", "cosine", datasets.generate_news, partial(import_then_upsert, 0.6), *cases)
    yield define("sorted-upserts", "l2", shop, upsert_all_rows, Case(k=10), Case("footwear", 100))
    cases = [Case("old-model", 10), Case("new-model", 10)]
    write_rows = partial(import_then_upsert, 0.5)
    yield define("reembedded", "cosine", datasets.load_reembedded_text, write_rows, *cases)
    yield define("mass-delete", "cosine", text, delete_random_rows, Case(k=10), Case(k=1000))
    yield define("footwear-left", "l2", shop, delete_all_but_footwear, Case(k=10))
    write_rows = partial(import_with_sampled_centroids, 1)
    yield define("sampled-centroids", "cosine", text, write_rows, Case(k=10))
    write_rows = partial(import_with_sampled_centroids, 0.2)
    yield define("stale-centroids", "l2", shop, write_rows, Case(k=10), Case("footwear"))
    cases = [Case(k=10), Case("footwear", 100), Case("unseen", 10, "expensive")]
    yield define("mixed-fingerprints", "l2", shop, import_with_mixed_fingerprints, *cases)


def define_size_and_target_scenarios() -> Iterator[HeldOutScenario]:
    load_dataset = partial(datasets.load_small_sample, datasets.load_text)
    cases = [Case(k=1), Case(k=1000), Case("unseen", 10, "small-brands")]
    yield HeldOutScenario("small-text", "cosine", load_dataset, cases)
    load_dataset = partial(datasets.load_small_sample, datasets.generate_recommender)
    yield HeldOutScenario("small-recommender", "dot", load_dataset, [Case("users", 10)])
    cases = [Case(k=1), Case(k=100), Case(k=10_000)]
    cases += [Case("unseen", 10, name) for name in ("rare-brand", "small-departments")]
    yield HeldOutScenario("large-taxonomy", "l2", datasets.generate_taxonomy, cases)
    cases = [Case(k=10), Case("unseen", 100, "cheap")]
    yield HeldOutScenario("shop-target-0.99", "l2", datasets.load_shop, cases, 0.99)
    yield HeldOutScenario("text-target-0.99", "cosine", datasets.load_text, [Case(k=10)], 0.99)
    yield HeldOutScenario("text-target-0.8", "cosine", datasets.load_text, [Case(k=10)], 0.8)


HELD_OUT_SCENARIOS: dict[str, Scenario] = {
    str(scenario): scenario
    for define_scenarios in (
        define_distribution_scenarios,
        define_query_scenarios,
        define_filter_scenarios,
        define_write_scenarios,
        define_size_and_target_scenarios,
    )
    for scenario in define_scenarios()
}
