"""The limits of the edit history, where no fold can trim it."""

import pytest

from support.known_issues import HAS_TRIGGER, expect_success, mark_known_issue
from support.oracle import generate_vectors
from support.waiting import wait_until

TITLE_BYTES = 1000


@pytest.mark.release_only
@mark_known_issue("Updates stop while a segment has no live holder")
def test_updates_continue_while_a_segment_is_unreachable(start_cluster) -> None:
    cluster = start_cluster(node_count=5)
    collection = cluster.get_collection("items")
    collection.create(1, attributes={"title": "keyword"}, segment_rows=1000)
    collection.upsert(range(10_000), generate_vectors(10_000, 1, 1))
    collection.post("compact")

    def find_holders_without_log_majority() -> set[str] | None:
        description = collection.describe()
        log_node_ids = set(description["log_node_ids"])
        holders = (set(segment["node_ids"]) for segment in description["segments"])
        return next((node_ids for node_ids in holders if len(node_ids & log_node_ids) < 2), None)

    holder_ids = wait_until(find_holders_without_log_majority, "a segment is off the log's nodes")
    collection = cluster.get_collection("items", min(set(cluster.node_ids) - holder_ids))
    if HAS_TRIGGER:
        cluster.kill(*holder_ids)
    attributes = {"title": "t" * TITLE_BYTES}
    update = {"rows": [{"id": row_id, "attributes": attributes} for row_id in range(4000)]}
    # The first waits for a new leader. The edit history holds 15.
    for timeout_s in [60] + [5 if HAS_TRIGGER else 60] * 19:
        expect_success(lambda: collection.send("update", **update), timeout_s)
