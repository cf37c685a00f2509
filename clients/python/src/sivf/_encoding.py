"""Request bodies and responses."""

import base64
import struct
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import orjson
from numpy.typing import NDArray

from sivf._containers import RoundedFraction, convert_value
from sivf.errors import InvalidArgumentError
from sivf.types import Attributes, Rows, ScanPage, SearchResult

MAX_ROWS_PER_REQUEST = 10_000
# A quarter of the server's limit, because a large log entry delays the writes behind it.
MAX_UPSERT_BYTES = 16 << 20


def encode_json(value: object) -> bytes:
    """Also encodes NumPy values, sets and any Mapping."""
    try:
        return orjson.dumps(value, default=_convert_to_builtin)
    except orjson.JSONEncodeError as error:
        raise InvalidArgumentError(f"an argument has no JSON encoding: {error}") from None


def _convert_to_builtin(value: object) -> object:
    if isinstance(value, RoundedFraction):
        return orjson.Fragment(str(value.decimal))
    if (converted := convert_value(value)) is value:
        raise TypeError
    return converted


def encode_fields(fields: Mapping[str, object]) -> bytes:
    """Omits the fields that are None, so that the server applies its defaults."""
    return encode_json({name: value for name, value in fields.items() if value is not None})


def encode_vector(vector: NDArray[np.float32]) -> str:
    return base64.b64encode(vector.data).decode()


def encode_row_batches(
    ids: Sequence[int], vectors: NDArray[np.float32], attributes: Sequence[Attributes] | None
) -> Iterator[list[orjson.Fragment]]:
    """Yields the encoded rows of each upsert request."""
    return split_rows(
        {"id": row_id, "vector": encode_vector(vectors[index])}
        | ({} if attributes is None else {"attributes": attributes[index]})
        for index, row_id in enumerate(ids)
    )


def split_rows(rows: Iterable[Mapping[str, object]]) -> Iterator[list[orjson.Fragment]]:
    """Yields the encoded rows of each request, and one empty list if there is no row."""
    batch: list[orjson.Fragment] = []
    byte_count = 0
    for fields in rows:
        row = encode_json(fields)
        byte_count += len(row)
        if batch and (len(batch) == MAX_ROWS_PER_REQUEST or byte_count > MAX_UPSERT_BYTES):
            yield batch
            batch, byte_count = [], len(row)
        batch.append(orjson.Fragment(row))
    yield batch


def encode_import_part(rows: Rows) -> bytes:
    header = struct.pack("<II", *rows.vectors.shape)
    attributes = encode_json(rows.attributes) if rows.attributes else b""
    return b"".join((header, rows.vectors.data, rows.ids.astype("<u8").data, attributes))


def decode_search_result(fields: Mapping[str, Any]) -> SearchResult:
    hits = fields["hits"]
    return SearchResult(
        ids=_decode_ids(hits),
        distances=np.array([hit["distance"] for hit in hits], np.float64),
        attributes=[hit["attributes"] for hit in hits if "attributes" in hit],
        partial=fields["partial"],
        missing_segment_ids=tuple(fields["missing_segment_ids"]),
        snapshot_version=int(fields["snapshot_version"]),
        routing=fields["routing"],
        stats=fields["stats"],
        collection_id=fields["collection_id"],
    )


def decode_rows(rows: Sequence[Mapping[str, Any]]) -> Rows:
    vectors = [np.frombuffer(base64.b64decode(row.get("vector", "")), "<f4") for row in rows]
    return Rows(_decode_ids(rows), np.array(vectors, "f4"), [row["attributes"] for row in rows])


def decode_scan_page(fields: Mapping[str, Any]) -> ScanPage:
    rows = concatenate_rows([decode_rows(fields["rows"])])
    next_after_id = int(fields["next_after_id"]) if "next_after_id" in fields else None
    version = int(fields["snapshot_version"])
    return ScanPage(
        rows.ids, rows.vectors, rows.attributes, next_after_id, version, fields["collection_id"]
    )


def concatenate_rows(batches: Sequence[Rows]) -> Rows:
    batches = [batch for batch in batches if len(batch.ids) > 0]
    if not batches:
        return Rows(np.empty(0, np.uint64), np.empty((0, 0), np.float32), [])
    return Rows(
        np.concatenate([batch.ids for batch in batches]),
        np.concatenate([batch.vectors for batch in batches]),
        [values for batch in batches for values in batch.attributes],
    )


def _decode_ids(rows: Sequence[Mapping[str, Any]]) -> NDArray[np.uint64]:
    return np.array([int(row["id"]) for row in rows], np.uint64)
