"""Maintenance that leaves searches with more work than they need."""

from support.client import Collection
from support.known_issues import HAS_TRIGGER, KnownIssueError, mark_known_issue
from support.oracle import generate_vectors
from support.workload import DIMENSION, populate_collection


@mark_known_issue("Each flush adds a small segment to every shard")
def test_flush_of_few_rows_adds_at_most_two_segments(collection: Collection) -> None:
    populate_collection(collection, 9)
    layout = "list_range" if HAS_TRIGGER else "row_range"
    collection.client.call("PATCH", collection.path, {"layout": layout})
    collection.post("compact", full=True)
    previous_ids = {segment["segment_id"] for segment in collection.describe()["segments"]}

    collection.upsert(range(10**6, 10**6 + 100), generate_vectors(100, DIMENSION, seed=1))
    collection.post("compact")

    ids = {segment["segment_id"] for segment in collection.describe()["segments"]}
    if len(ids - previous_ids) > 2:
        raise KnownIssueError(f"100 rows are in {len(ids - previous_ids)} new segments")
