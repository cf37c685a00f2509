"""A small form of the recall suite, bench/measure_recall.py."""

import dataclasses

import pytest

from support.recall_datasets import DatasetOptions
from support.recall_scenarios import SCENARIOS, LoadedScenario

TARGET_RECALL = 0.95
# Where each query finds all of its neighbors or none, the standard error is then 0.004.
OPTIONS = DatasetOptions(row_count=30_000, query_count=2000, embedding_dimension=128)
# A smaller collection has too few noise rows to hide the new categories.
ROW_COUNTS = {"distant-new-categories/cosine": 60_000}

# The greatest share of the matching rows that each case may scan. Each fails a scan of all lists,
# unless so few rows match that this is cheapest, and allows for the model's variation between runs.
MAX_SCANNED_SHARES = {
    "catalog/l2": {
        "unseen/k=1": 0.2,
        "unseen/k=50": 0.35,
        "unseen/k=1000": 0.7,
        "unseen/k=10000": 0.9,
    },
    "catalog/cosine": {"profiles/k=50": 0.85},
    "catalog/dot": {"unseen/k=10": 0.22, "unseen/k=200": 0.4},
    "embedding/cosine": {"unseen/k=50": 0.5},
    "catalog-relisted/l2": {"unseen/k=50": 0.35, "copies/k=50": 0.125},
    "embedding-relisted/dot": {"unseen/k=50": 0.8},
    "close-copies/l2": {"unseen/k=10": 0.3},
    "categories/cosine": {
        "unseen/k=50": 0.1,
        "unseen/independent-2%/k=50": 1.0,
        "unseen/half-of-categories/k=50": 0.42,
        "first/other-categories/k=50": 0.7,
    },
    "deleted-categories/l2": {"first/k=50": 0.9},
    "distant-new-categories/cosine": {"unseen/k=50": 0.15, "new/k=50": 0.96},
    "nearby-new-categories/l2": {"new/k=50": 0.38},
}


@pytest.mark.parametrize("name", MAX_SCANNED_SHARES)
def test_default_search_reaches_target_recall_with_a_bounded_scan(collection, name):
    options = dataclasses.replace(OPTIONS, row_count=ROW_COUNTS.get(name, OPTIONS.row_count))
    loaded = LoadedScenario(SCENARIOS[name], options, collection)
    cases = {str(case): case for case in SCENARIOS[name].cases}

    failures = {}
    for case_name, max_share in MAX_SCANNED_SHARES[name].items():
        measurement = loaded.create_meter(cases[case_name]).measure_recall()
        if measurement.recall < TARGET_RECALL or measurement.scanned_share > max_share:
            failures[case_name] = measurement

    assert not failures, f"expected recall >= {TARGET_RECALL}, shares <= {MAX_SCANNED_SHARES[name]}"
