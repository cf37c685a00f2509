"""Groups and pages of rows whose attributes are large."""

import numpy as np
import pytest

from support.attributes import MirroredCollection
from support.client import BRUTE_FORCE, MAX_TIMEOUT_MS, Collection, get_hit_ids

ROW_COUNT = 3000
ROWS_PER_GROUP = 1000
ARRAY_NAMES = [f"array{index}" for index in range(32)]
LARGE_ARRAY = ["x" * 1000] * 4


@pytest.mark.parametrize("is_in_segment", [False, True])
def test_groups_and_pages_are_unaffected_by_an_enlarged_row(
    collection: Collection, is_in_segment: bool
) -> None:
    """The last round asks for more hits than one message has room for at that row's size."""
    schema = {"listing": "integer", **dict.fromkeys(ARRAY_NAMES, "keyword[]")}
    collection.create(1, attributes=schema, auto_compaction=False)
    mirror = MirroredCollection(collection)
    ids = range(ROW_COUNT)
    attributes = [{"listing": row_id // ROWS_PER_GROUP} for row_id in ids]
    mirror.upsert(ids, np.array(ids, np.float32).reshape(-1, 1), attributes)
    if is_in_segment:
        collection.post("compact")
    for name in ARRAY_NAMES:
        mirror.update([(ROWS_PER_GROUP, {name: LARGE_ARRAY})])
    large_attributes = {"listing": 1, **dict.fromkeys(ARRAY_NAMES, LARGE_ARRAY)}
    options = {"timeout_ms": MAX_TIMEOUT_MS, **BRUTE_FORCE}

    groups = collection.search([0], k=600, group_by="listing", **options)
    assert get_hit_ids(groups) == [0, 1000, 2000]
    groups = collection.post(
        "search", id=0, k=600, group_by="listing", include_attributes=True, **options
    )
    assert [hit["attributes"] for hit in groups["hits"]] == [large_attributes, {"listing": 2}]
    page = collection.search(
        [0], k=2, search_after=groups["hits"][0], include_attributes=["listing"], **options
    )
    assert get_hit_ids(page) == [1001, 1002]
    assert [hit["attributes"] for hit in page["hits"]] == [{"listing": 1}] * 2
