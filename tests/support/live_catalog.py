"""Products with array attributes, and a brute-force model of count, scan and search options."""

from collections.abc import Sequence

import numpy as np

from support.attributes import MirroredCollection, matches_filter
from support.client import BRUTE_FORCE, MAX_TIMEOUT_MS, Collection, Json

DIMENSION = 8
MAX_ID = 2**64 - 1
QUERY = [6, 1, 0, -2, 3, 0, 0, 1]  # In the region of listing 0.
EXACT = {**BRUTE_FORCE, "timeout_ms": MAX_TIMEOUT_MS}
SCHEMA = {"path": "keyword", "listing": "integer", "tags": "keyword[]"}
ADDED_SCHEMA = {"sizes": "integer[]", "seller": "keyword"}
PATHS = ["", "men", "men/shoes", "men/shoes/boots", "mens", "women/bags", "émaux/é"]
TAGS = ["", "red", "reduced", "new", "used", *(f"tag{index}" for index in range(200))]
FILTERS = [
    {"and": []},
    {"field": "path", "prefix": "men/"},
    {"field": "path", "prefix": ""},
    {"field": "path", "prefix": "men", "gt": "men/shoes", "in": ["men", "mens", "women/bags"]},
    {"field": "tags", "eq": "red"},
    {"field": "tags", "eq": "tag7"},
    {"field": "tags", "prefix": "red"},
    {"field": "tags", "in": TAGS[::3]},
    {"not": {"field": "tags", "gte": ""}},
    {"and": [{"field": "tags", "eq": "red"}, {"not": {"field": "tags", "eq": "new"}}]},
    {"or": [{"field": "tags", "eq": "tag1"}, {"field": "listing", "eq": 3}]},
    {"field": "listing", "lt": -1},
]
ADDED_FILTERS = [
    {"field": "sizes", "gt": 10, "lt": 13},
    {"field": "sizes", "eq": -(2**63)},
    {"not": {"field": "seller", "prefix": "s1"}},
]


def generate_products(
    ids: Sequence[int], seed: int, has_added_attributes: bool = False
) -> tuple[Sequence[int], np.ndarray, list[Json]]:
    """The components are small integers, so that distances are exact and often equal."""
    random = np.random.default_rng(seed)
    vectors = random.integers(-6, 7, (len(ids), DIMENSION)).astype(np.float32)
    rows = []
    for vector in vectors:
        tag_indexes = random.integers(0, random.choice([5, len(TAGS)]), random.integers(4))
        row = {
            "path": PATHS[random.integers(len(PATHS))],
            # One listing has a whole region, and so fills many rounds of a search.
            "listing": 0 if vector[0] > 2 else int(random.integers(1, 300)),
            "tags": [TAGS[index] for index in tag_indexes],
        }
        if has_added_attributes:
            sizes = random.integers(0, 40, random.integers(4)).tolist()
            row["sizes"] = [size or -(2**63) for size in sizes]
            row["seller"] = f"s{random.integers(20)}"
        rows.append({name: value for name, value in row.items() if random.random() < 0.9})
    return ids, vectors, rows


def list_matching_ids(mirror: MirroredCollection, clause: Json | None) -> list[int]:
    return sorted(
        row_id
        for row_id, (_, attributes) in mirror.rows.items()
        if clause is None or matches_filter(clause, attributes)
    )


def scan_all_pages(collection: Collection, limit: int, **fields: object) -> list[Json]:
    """Also asserts that only the last page is short, and that it is empty only if it is alone."""
    rows: list[Json] = []
    while "next_after_id" in (page := collection.post("scan", limit=limit, **fields)):
        assert len(page["rows"]) == limit
        rows += page["rows"]
        fields["after_id"] = page["next_after_id"]
    assert len(page["rows"]) <= limit
    assert page["rows"] or not rows
    return rows + page["rows"]


def select_expected_hits(mirror: MirroredCollection, request: Json) -> list[Json]:
    """Returns the `hits` of a brute-force search under L2."""
    excluded_id = request.get("id")
    query = np.array(request["vector"] if excluded_id is None else mirror.rows[excluded_id][0])

    def get_group(row_id: int) -> object:
        return mirror.rows[row_id][1].get(request.get("group_by"), ("row", row_id))

    ids = list_matching_ids(mirror, request.get("filter"))
    vectors = np.array([mirror.rows[row_id][0] for row_id in ids], np.float64)
    distances = ((vectors.reshape(-1, len(query)) - query) ** 2).sum(axis=1).tolist()
    seen_groups = set() if excluded_id is None else {get_group(excluded_id)}
    cursor = request.get("search_after", {"distance": -np.inf, "id": 0})
    names = request.get("include_attributes", False)
    hits = []
    for distance, row_id in sorted(zip(distances, ids, strict=True)):
        if len(hits) == request["k"] or distance > request.get("max_distance", np.inf):
            break
        is_best = get_group(row_id) not in seen_groups
        seen_groups.add(get_group(row_id))
        if is_best and (distance, row_id) > (cursor["distance"], int(cursor["id"])):
            hits.append({"id": str(row_id), "distance": distance})
            if names is not False:
                values = mirror.rows[row_id][1].items()
                hits[-1]["attributes"] = {
                    name: value for name, value in values if names is True or name in names
                }
    return hits


def assert_reads_equal_model(
    collection: Collection, mirror: MirroredCollection, filters: Sequence[Json]
) -> None:
    rows = scan_all_pages(collection, 700, include_vectors=True)
    assert rows == [
        {"id": str(row_id), "vector": vector.tolist(), "attributes": attributes}
        for row_id, (vector, attributes) in sorted(mirror.rows.items())
    ]
    assert collection.post("count")["row_count"] == len(mirror.rows)
    assert collection.post("scan", after_id=str(MAX_ID))["rows"] == []
    for clause in filters:
        ids = list_matching_ids(mirror, clause)
        assert collection.post("count", filter=clause)["row_count"] == len(ids), clause
        expected = [{"id": str(row_id), "attributes": mirror.rows[row_id][1]} for row_id in ids]
        # The limit of the first page is small, and that of the others divides some totals.
        assert collection.post("scan", filter=clause, limit=3)["rows"] == expected[:3], clause
        assert scan_all_pages(collection, max(len(ids) // 2, 1), filter=clause) == expected, clause
        request = {"vector": QUERY, "k": 10, "filter": clause, "include_attributes": True}
        hits = collection.post("search", **request, **EXACT)["hits"]
        assert hits == select_expected_hits(mirror, request), clause
    assert_search_options_equal_model(collection, mirror)


def assert_search_options_equal_model(collection: Collection, mirror: MirroredCollection) -> None:
    def find_row(is_eligible):
        return min(row_id for row_id, (_, values) in mirror.rows.items() if is_eligible(values))

    queries = [
        {"vector": QUERY},
        {"id": find_row(lambda values: values.get("listing") == 0)},
        {"id": find_row(lambda values: "listing" not in values)},
    ]
    option_sets = [
        {},
        {"group_by": "listing", "include_attributes": ["tags"]},
        {"group_by": "path", "filter": {"field": "path", "prefix": "men"}},
        {"group_by": "listing", "max_distance": 90, "include_attributes": []},
        {"max_distance": 45, "include_attributes": True},
    ]
    for request in (query | options | {"k": 7} for query in queries for options in option_sets):
        for _ in range(3):
            hits = collection.post("search", **request, **EXACT)["hits"]
            assert hits == select_expected_hits(mirror, request), request
            if not hits:
                break
            request["search_after"] = hits[-1]
    options = {"k": 5, "group_by": "listing", "search_after": {"distance": 120, "id": 500}}
    vectors = [QUERY, [-value for value in QUERY]]
    results = collection.search_batch(vectors, **options, **BRUTE_FORCE)
    assert [result["hits"] for result in results] == [
        select_expected_hits(mirror, options | {"vector": vector}) for vector in vectors
    ]
    assert len({result["snapshot_version"] for result in results}) == 1
