"""The scenarios of the recall suite: a dataset, a metric, and the searches to measure."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Protocol

import numpy as np

from support import datasets, recall_datasets
from support.attributes import OPERATORS, encode_part, import_parts
from support.client import Collection, Json
from support.recall_datasets import DatasetLoader, DatasetOptions
from support.recall_measurement import BruteForce, RecallMeter, split_rows

DEFAULT_TARGET_RECALL = 0.95
METRICS = ("l2", "cosine", "dot")
REAL_DATASETS = ("text", "text-768", "text-relisted", "images", "images-relisted")
PART_BYTE_COUNT = 16 << 20
MAX_IDS_PER_REQUEST = 10_000
# Recall varies less between queries with a large k, so fewer of them suffice.
MAX_HITS_PER_QUERY = 500

# Each is (attribute, operator, the operand's share of the attribute's values). The attribute
# "bucket" is independent of the vectors.
FILTERS = {
    "half-of-categories": ("category", "lt", 0.5),
    "other-categories": ("category", "gte", 0.1),
    "independent-2%": ("bucket", "lt", 0.02),
    "independent-20%": ("bucket", "lt", 0.2),
}


@dataclass(frozen=True)
class Case:
    query_set: str = "unseen"
    k: int = 50
    filter_name: str | None = None

    def __str__(self) -> str:
        return "/".join(filter(None, [self.query_set, self.filter_name, f"k={self.k}"]))


class MeterFactory(Protocol):
    def create_meter(self, case: Case) -> RecallMeter: ...


@dataclass(frozen=True)
class Scenario:
    """One collection. Under `dot`, the rows get unequal norms."""

    dataset_name: str
    metric: str
    load_dataset: DatasetLoader
    cases: Sequence[Case]
    target_recall: float = DEFAULT_TARGET_RECALL

    def __str__(self) -> str:
        return f"{self.dataset_name}/{self.metric}"

    def load_collection(
        self, options: DatasetOptions, collection: Collection, cache_directory: Path | None
    ) -> MeterFactory:
        return LoadedScenario(self, options, collection, cache_directory)


def select_queries(queries: np.ndarray, k: int) -> np.ndarray:
    return queries[: max(1, len(queries) * MAX_HITS_PER_QUERY // max(k, MAX_HITS_PER_QUERY))]


def import_rows(
    collection: Collection,
    rows: np.ndarray,
    ids: np.ndarray,
    get_attributes: Callable[[np.ndarray], list[Json]],
    centroids: np.ndarray | None = None,
) -> None:
    """Imports `rows[ids]` in one job, and waits until it has succeeded."""
    parts = (
        encode_part(part_ids, rows[part_ids], get_attributes(part_ids))
        for part_ids in split_rows(ids, PART_BYTE_COUNT // rows[0].nbytes)
    )
    import_parts(collection, parts, centroids)


class LoadedScenario:
    """Creates `collection` with default settings, and stores the dataset in its segments."""

    def __init__(
        self,
        scenario: Scenario,
        options: DatasetOptions,
        collection: Collection,
        cache_directory: Path | None = None,
    ) -> None:
        dataset = scenario.load_dataset(options)
        if scenario.metric == "dot":
            dataset = recall_datasets.vary_norms(dataset, options)
        self._dataset = recall_datasets.add_profile_queries(dataset, options)
        self._collection = collection
        self._imported_row_count = len(dataset.rows) - dataset.inserted_row_count
        self._attributes = {
            "bucket": options.create_random(6).integers(100, size=len(dataset.rows))
        }
        if dataset.categories is not None:
            self._attributes["category"] = dataset.categories.astype(int)
        schema = dict.fromkeys(self._attributes, "integer")
        collection.create(dataset.rows.shape[1], metric=scenario.metric, attributes=schema)
        self._store_rows()
        self._brute_force = BruteForce(scenario.metric, dataset.rows, cache_directory)

    def create_meter(self, case: Case) -> RecallMeter:
        is_eligible = np.ones(len(self._dataset.rows), bool)
        is_eligible[self._dataset.deleted_ids] = False
        options: Json = {}
        if case.filter_name is not None:
            field, operator, share = FILTERS[case.filter_name]
            operand = int(share * (self._attributes[field].max() + 1))
            is_eligible &= OPERATORS[operator](self._attributes[field], operand)
            is_eligible[self._imported_row_count :] = False  # Inserted rows have no attributes.
            options["filter"] = {"field": field, operator: operand}
        queries = select_queries(self._dataset.query_sets[case.query_set], case.k)
        return RecallMeter(
            self._collection, self._brute_force, queries, case.k, is_eligible, **options
        )

    def _store_rows(self) -> None:
        rows, imported_count = self._dataset.rows, self._imported_row_count
        import_rows(self._collection, rows, np.arange(imported_count), self._get_attributes)
        for ids in split_rows(self._dataset.deleted_ids, MAX_IDS_PER_REQUEST):
            self._collection.delete(ids)
        if imported_count < len(rows):
            datasets.insert_and_compact(self._collection, imported_count, rows[imported_count:])

    def _get_attributes(self, ids: np.ndarray) -> list[Json]:
        columns = [values[ids].tolist() for values in self._attributes.values()]
        return [dict(zip(self._attributes, row, strict=True)) for row in zip(*columns, strict=True)]


def define_scenarios() -> Iterator[Scenario]:
    def define(
        name: str, loader: DatasetLoader, cases: list[Case], metrics: Sequence[str] = METRICS
    ) -> Iterator[Scenario]:
        return (Scenario(name, metric, loader, cases) for metric in metrics)

    basic_cases = [Case(k=10), Case(), Case("profiles"), Case(filter_name="independent-2%")]
    further_k_cases = [Case(k=k) for k in (1, 200, 1000, 10_000)]
    copy_cases = [Case(k=10), Case(), Case("copies", k=10), Case("copies"), Case("copies", k=200)]
    category_case = Case(filter_name="half-of-categories")

    generators = {
        "catalog": recall_datasets.generate_catalog,
        "embedding": recall_datasets.generate_embedding,
    }
    for name, generate in generators.items():
        yield from define(name, generate, basic_cases + further_k_cases)
        relist = partial(
            recall_datasets.generate_copies, generate, recall_datasets.RELISTING_COUNT, 0.05
        )
        yield from define(f"{name}-relisted", relist, copy_cases)
    relist_pixels = partial(
        recall_datasets.generate_copies,
        recall_datasets.load_pixels,
        recall_datasets.RELISTING_COUNT,
        0.05,
    )
    yield from define("pixels-relisted", relist_pixels, copy_cases, ["l2"])
    copy_closely = partial(
        recall_datasets.generate_copies,
        recall_datasets.generate_catalog,
        recall_datasets.CLOSE_COPY_COUNT,
        0.002,
    )
    yield from define("close-copies", copy_closely, copy_cases)

    filter_cases = [Case(filter_name=f"independent-{percent}%") for percent in (2, 20)]
    filter_cases += [category_case, Case("first", filter_name="other-categories")]
    yield from define(
        "categories", recall_datasets.generate_categories, [Case(), Case("profiles"), *filter_cases]
    )
    yield from define(
        "deleted-categories", recall_datasets.generate_deleted_categories, [Case("first")]
    )
    for name, is_distant in (("distant-new-categories", True), ("nearby-new-categories", False)):
        generate = partial(recall_datasets.generate_new_categories, is_distant)
        yield from define(name, generate, [Case(), Case("new")])
    for name in ("offset", "duplicates", "varying_norms"):
        generate = partial(recall_datasets.generate_distribution, name)
        yield from define(name.replace("_", "-"), generate, [Case(k=10), Case()])

    for name in REAL_DATASETS:
        cases = copy_cases if name.endswith("-relisted") else basic_cases
        cases = cases + ([category_case] if name.startswith("images") else [])
        cases = cases + (further_k_cases if name in ("text", "images") else [])
        yield from define(name, partial(recall_datasets.load_real_embeddings, name), cases)


SCENARIOS = {str(scenario): scenario for scenario in define_scenarios()}
