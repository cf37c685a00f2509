"""Rows with attributes: their upload, and an oracle that evaluates filters."""

import json
import operator
from collections.abc import Iterable, Sequence

import numpy as np

from support.client import Collection, Json, encode_rows
from support.oracle import Oracle

OPERATORS = {
    "eq": operator.eq,
    "in": lambda value, values: value in values,
    "gt": operator.gt,
    "gte": operator.ge,
    "lt": operator.lt,
    "lte": operator.le,
    "prefix": str.startswith,
}


def matches_filter(clause: Json, attributes: Json) -> bool:
    if "and" in clause:
        return all(matches_filter(operand, attributes) for operand in clause["and"])
    if "or" in clause:
        return any(matches_filter(operand, attributes) for operand in clause["or"])
    if "not" in clause:
        return not matches_filter(clause["not"], attributes)
    stored = attributes.get(clause["field"], [])
    operands = {name: value for name, value in clause.items() if name != "field"}
    return any(
        all(OPERATORS[name](element, value) for name, value in operands.items())
        for element in (stored if isinstance(stored, list) else [stored])
    )


def encode_part(ids: Sequence[int], vectors: np.ndarray, attributes: Sequence[Json]) -> bytes:
    arrays = [np.array(vectors.shape, "<u4"), vectors.astype("<f4"), np.array(ids, "<u8")]
    return b"".join(array.tobytes() for array in arrays) + json.dumps(attributes).encode()


def import_parts(
    collection: Collection, parts: Iterable[bytes], centroids: np.ndarray | None = None
) -> None:
    """Imports the nonempty `parts` in one job, and waits until it has succeeded."""
    client = collection.client
    job_id = collection.post("imports")["job_id"]
    request = {}
    for index, part in enumerate(parts):
        client.call("PUT", f"/v1/jobs/{job_id}/parts/{index}", part)
        request["part_count"] = index + 1
    if centroids is not None:
        part = np.array(centroids.shape, "<u4").tobytes() + centroids.astype("<f4").tobytes()
        client.call("PUT", f"/v1/jobs/{job_id}/centroid_parts/0", part)
        request["centroid_part_count"] = 1
    client.call("POST", f"/v1/jobs/{job_id}/commit", request)
    job = client.wait_for_job(job_id)
    assert job["state"] == "succeeded", job


def get_row_bits(rows: dict) -> dict:
    return {row_id: (vector.tobytes(), values) for row_id, (vector, values) in rows.items()}


def assert_stored_rows_equal(collection: Collection, expected_rows: dict) -> None:
    rows = collection.post("get", ids=list(expected_rows))["rows"]
    assert expected_rows == {
        int(row["id"]): (np.array(row["vector"], "<f4").tobytes(), row["attributes"])
        for row in rows
    }
    assert collection.describe()["row_count"] == len(expected_rows)


class MirroredCollection:
    """Applies each write to a collection and to the expected rows."""

    def __init__(self, collection: Collection, metric: str = "l2") -> None:
        self.collection = collection
        self.metric = metric
        self.rows: dict[int, tuple[np.ndarray, Json]] = {}

    def upsert(self, ids: Sequence[int], vectors: np.ndarray, attributes: Sequence[Json]) -> None:
        rows = [
            row | {"attributes": values} if values else row
            for row, values in zip(encode_rows(ids, vectors), attributes, strict=True)
        ]
        self.collection.post("upsert", rows=rows, **self.collection.create_write_identity())
        self._expect_rows(ids, vectors, attributes)

    def import_rows(
        self,
        ids: Sequence[int],
        vectors: np.ndarray,
        attributes: Sequence[Json],
        centroids: np.ndarray | None = None,
    ) -> None:
        import_parts(self.collection, [encode_part(ids, vectors, attributes)], centroids)
        self._expect_rows(ids, vectors, attributes)

    def delete(self, ids: Iterable[int]) -> None:
        self.collection.delete(ids)
        for row_id in ids:
            self.rows.pop(row_id, None)

    def update(self, patches: Sequence[tuple[int, Json]]) -> None:
        self._write(
            "update", rows=[{"id": str(id_), "attributes": patch} for id_, patch in patches]
        )
        for row_id, patch in patches:
            self._expect_patch(row_id, patch)

    def update_by_filter(self, clause: Json, patch: Json) -> None:
        self._write("update", filter=clause, attributes=patch)
        for row_id in self.select_matches(clause).rows:
            self._expect_patch(row_id, patch)

    def delete_by_filter(self, clause: Json) -> None:
        self._write("delete", filter=clause)
        for row_id in self.select_matches(clause).rows:
            del self.rows[row_id]

    def select_matches(self, clause: Json) -> Oracle:
        oracle = Oracle(self.metric)
        oracle.rows = {
            row_id: vector
            for row_id, (vector, attributes) in self.rows.items()
            if matches_filter(clause, attributes)
        }
        return oracle

    def _write(self, action: str, **fields: object) -> None:
        self.collection.post(action, **fields, **self.collection.create_write_identity())

    def _expect_patch(self, row_id: int, patch: Json) -> None:
        if row_id in self.rows:
            vector, values = self.rows[row_id]
            merged = (values | patch).items()
            self.rows[row_id] = vector, {name: value for name, value in merged if value is not None}

    def _expect_rows(
        self, ids: Sequence[int], vectors: np.ndarray, attributes: Sequence[Json]
    ) -> None:
        rows = zip(vectors.astype(np.float32), attributes, strict=True)
        self.rows.update(zip(ids, rows, strict=True))
