"""The log index that the retry of a write by filter reports."""

from support.client import Collection
from support.known_issues import HAS_TRIGGER, KnownIssueError, mark_known_issue


@mark_known_issue("A retried write by filter reports a later version")
def test_rows_before_the_version_of_a_delete_are_deleted(collection: Collection) -> None:
    collection.create(1)
    request = {"filter": {"and": []}} | collection.create_write_identity()
    version = collection.post("delete", **request)["snapshot_version"]
    collection.upsert([1], [[0.0]])
    upsert_version = collection.post("count")["snapshot_version"]

    if HAS_TRIGGER:
        version = collection.post("delete", **request)["snapshot_version"]

    assert collection.post("count")["row_count"] == 1
    if version >= upsert_version:
        raise KnownIssueError(f"the delete reports {version}, after a surviving row's upsert")
