"""The log cannot see the size of a segment's row, so it accepts an update that does not fit."""

from support.known_issues import HAS_TRIGGER, KnownIssueError, mark_known_issue


@mark_known_issue("An update can skip a row whose attributes would exceed 4,096 bytes")
def test_update_by_filter_is_applied_or_refused(collection):
    collection.create(1, attributes={"tags": "keyword[]", "title": "keyword"})
    tags = ["a" * 800] * (4 if HAS_TRIGGER else 1)
    collection.post("upsert", rows=[{"id": 1, "vector": [1], "attributes": {"tags": tags}}])
    collection.post("compact")
    response = collection.send("update", filter={"and": []}, attributes={"title": "b" * 1000})
    assert response.status in (200, 400), response.content
    (row,) = collection.post("get", ids=[1])["rows"]
    if response.status == 200 and "title" not in row["attributes"]:
        raise KnownIssueError("the acknowledged update has not changed the row")
