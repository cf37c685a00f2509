"""Converts and checks rows, so that input of several requests is refused before the first.

Each function raises InvalidArgumentError. `first_row` is the index that messages give row 0.
"""

import contextlib
import math
import os
import re
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import orjson
from numpy.typing import NDArray

from sivf._containers import RoundedFraction, has_null, list_values
from sivf._encoding import encode_json
from sivf._timestamps import MIN_TIMESTAMP_BYTES, is_valid_timestamp
from sivf.errors import InvalidArgumentError
from sivf.types import (
    AttributeRows,
    Attributes,
    AttributeType,
    AttributeValue,
    Ids,
    Metric,
    ScalarValue,
    Vectors,
)

MAX_ID = 2**64 - 1
MAX_DIMENSION = 4096
MAX_KEYWORD_BYTES = 1024
MAX_ATTRIBUTE_BYTES_PER_ROW = 4096
MAX_ARRAY_BYTES = 4096
# The server counts these bytes per attribute, besides its name and value.
ATTRIBUTE_HEADER_BYTES = 4
ELEMENT_HEADER_BYTES = 2
NUMBER_BYTES = 8
# From here on, a number rounds to an infinite float32.
MIN_FLOAT32_OVERFLOW = 2.0**128 - 2.0**103
# These have no mask and no nulls of their own.
_PLAIN_TYPES = frozenset({np.ndarray, list, tuple, float, int, np.float32, np.float64})


def make_collection_path(name: str, parent_path: str = "/v1/collections") -> str:
    pattern = "[A-Za-z0-9_-]{1,64}"
    if not re.fullmatch(pattern, name):
        raise InvalidArgumentError(f"the collection name {name!r} does not match {pattern}")
    return f"{parent_path}/{name}"


def convert_path(path: str | os.PathLike[str]) -> Path:
    """Refuses a URL, also after `Path` has shortened s3://bucket to s3:/bucket."""
    text = os.fspath(path)
    if re.match(r"[^/]*:/|[\w.-]+@[\w.-]+:(?!\d\d\b)", text) and not os.path.splitdrive(text)[0]:
        raise InvalidArgumentError(
            f"{text!r} is a URL, expected a local path; mount or copy the storage, or give a local"
            " path of that name as an absolute one"
        )
    return Path(text)


def convert_positive_number(name: str, value: Any) -> float:
    """For an argument that the client computes with. The server checks its upper limit."""
    with contextlib.suppress(TypeError, OverflowError, ValueError):
        if math.isfinite(value) and value > 0:
            return float(value)
    raise InvalidArgumentError(f"{name} is {value!r:.80}, expected a positive integer")


def convert_ids(ids: Ids) -> list[int]:
    """Avoids np.asarray, which converts a list with IDs on both sides of 2**63 to float64."""
    integers = _list_argument("ids", ids, "integers")
    for index, row_id in enumerate(integers):
        if isinstance(row_id, bool) or not isinstance(row_id, int):
            remedy = "; select the IDs with the mask" if isinstance(row_id, bool) else ""
            raise InvalidArgumentError(
                f"ids is not a sequence of integers: ids[{index}] is {row_id!r:.80}{remedy}"
            )
    for row_id in (min(integers, default=0), max(integers, default=0)):
        if not 0 <= row_id <= MAX_ID:
            raise InvalidArgumentError(f"ids contains {row_id}, expected 0 to {MAX_ID}")
    return integers


def check_row_order(**arguments: object) -> None:
    """Refuses arguments whose elements cannot be paired by position."""
    for name, value in arguments.items():
        if isinstance(value, set | frozenset):
            raise InvalidArgumentError(
                f"{name} is a set, which has no order; expected a sequence with one element per row"
            )


def convert_attributes(
    attributes: AttributeRows, first_row: int = 0
) -> list[dict[str, AttributeValue]]:
    """Returns one dict per row, without the missing values. A missing row has no attributes."""
    rows = _list_argument("attributes", attributes, "mappings, or a table")
    for index, row in enumerate(rows):
        if not isinstance(row, dict | None):
            raise InvalidArgumentError(f"attributes[{index}] is {row!r:.80}, expected a mapping")
        rows[index] = {name: value for name, value in (row or {}).items() if value is not None}
        for name, value in rows[index].items():
            # A date or a UUID is checked as the string that a request carries.
            if not isinstance(value, ScalarValue):
                rows[index][name] = orjson.loads(encode_json(value))
            # JSON would carry an infinity as null, which means absent.
            if isinstance(value, float) and math.isinf(value):
                raise InvalidArgumentError(
                    f"attribute {name!r} of row {first_row + index} is {value}, expected a finite"
                    " number"
                )
    return rows


def convert_patches(attributes: AttributeRows) -> list[dict[str, AttributeValue | None]]:
    """Like `convert_attributes`, but keeps each missing value as None."""
    rows = _list_argument("attributes", attributes, "mappings, or a table")
    converted = convert_attributes(rows)
    return [
        {name: values.get(name) for name in row or {}}
        for row, values in zip(rows, converted, strict=True)
    ]


def check_patches(
    patches: Sequence[Mapping[str, AttributeValue | None]], schema: Mapping[str, AttributeType]
) -> None:
    for row, patch in enumerate(patches):
        if undeclared := patch.keys() - schema.keys():
            raise InvalidArgumentError(
                f"row {row} has the attribute {min(undeclared)!r}, expected one of {sorted(schema)}"
            )
        values = {name: value for name, value in patch.items() if value is not None}
        check_attributes([values], schema, row)


def _list_argument(name: str, container: object, expected_elements: str) -> list[Any]:
    try:
        return list_values(container)
    except TypeError as error:
        raise InvalidArgumentError(
            f"{name} is not a sequence of {expected_elements}: {error}"
        ) from None


def convert_query(vector: Vectors) -> NDArray[np.float32]:
    """Returns the vector in an argument of shape (dimension,) or (1, dimension)."""
    matrix = convert_vectors(np.atleast_2d(_convert_to_array(vector)))
    if len(matrix) != 1:
        raise InvalidArgumentError(
            f"vector has shape {matrix.shape}, expected one row; use search_batch for several"
        )
    return matrix.ravel()


def _convert_to_array(vectors: Any) -> NDArray[Any]:
    """Stacks a column of arrays, and replaces a masked component by NaN."""
    try:
        if isinstance(vectors, Iterator):
            # A generator may reuse its buffer.
            vectors = [np.array(_fill_masked(row)) for row in vectors]
        elif isinstance(vectors, Sequence) and not _PLAIN_TYPES.issuperset(map(type, vectors)):
            vectors = list(map(_fill_masked, vectors))
        array = np.asarray(_fill_masked(vectors))
        if array.dtype == object and array.ndim > 0:
            array = np.asarray(list(map(_fill_masked, array.tolist())))
    except (TypeError, ValueError) as error:
        raise InvalidArgumentError(f"the vectors do not form a matrix: {error}") from None
    return array


def _fill_masked(values: Any) -> Any:
    """Raises ValueError for a null that the conversion to an array would hide."""
    if type(values) in _PLAIN_TYPES:
        return values
    if isinstance(values, np.ma.MaskedArray):
        return np.where(np.ma.getmaskarray(values), np.nan, values.data)
    if has_null(values):
        array = np.asarray(values)
        if array.dtype.kind in "fiub" and np.isfinite(array).all():
            raise ValueError("a row or a component is null")
    return values


def convert_vectors(vectors: Vectors, first_row: int = 0) -> NDArray[np.float32]:
    """Returns a C-contiguous matrix of finite, little-endian float32."""
    array = _convert_to_array(vectors)
    if array.shape == (0,):
        return np.empty((0, 0), np.float32)
    check_matrix(array.shape, array.dtype)
    with np.errstate(over="ignore"):
        matrix = np.ascontiguousarray(array, "<f4")
    if not (is_finite := np.isfinite(matrix)).all():
        row, column = divmod(int(is_finite.argmin()), matrix.shape[1])
        raise InvalidArgumentError(
            f"component {column} of row {first_row + row} is {array[row, column]},"
            " expected a finite float32"
        )
    return matrix


def check_matrix(shape: tuple[int, ...], dtype: np.dtype[np.generic]) -> None:
    # An extension such as ml_dtypes.bfloat16 has no kind of NumPy's, but registers its casts.
    if dtype.kind not in "fiub" and not np.can_cast(dtype, np.float32):
        remedy = "; convert bfloat16 to float32 before numpy.save" if dtype == "V2" else ""
        raise InvalidArgumentError(f"the vectors have dtype {dtype}, expected real numbers{remedy}")
    if len(shape) != 2 or (shape[0] > 0 and not 1 <= shape[1] <= MAX_DIMENSION):
        raise InvalidArgumentError(
            f"the vectors have shape {shape}, expected (row count, 1 to {MAX_DIMENSION})"
        )


def check_vectors(vectors: NDArray[np.float32], metric: Metric, first_row: int = 0) -> None:
    if metric == "cosine" and not (is_nonzero := vectors.any(axis=1)).all():
        raise InvalidArgumentError(
            f"row {first_row + is_nonzero.argmin()} is a zero vector, which has no cosine distance"
        )


def check_attributes(
    attributes: Sequence[Attributes],
    schema: Mapping[str, AttributeType],
    first_row: int = 0,
    *,
    is_import: bool = False,
) -> None:
    """An import limits only each value, since updates can enlarge a row that it copies."""
    for row, values in enumerate(attributes, first_row):
        byte_count = 0
        for name, value in values.items():
            if name not in schema:
                raise InvalidArgumentError(
                    f"row {row} has the attribute {name!r}, expected one of {sorted(schema)}"
                )
            value_bytes = _measure_value(value, schema[name])
            if value_bytes is None:
                actual = value.decimal if isinstance(value, RoundedFraction) else value
                raise InvalidArgumentError(
                    f"attribute {name!r} of row {row} is {actual!r:.80}, expected a value of type"
                    f" {schema[name]}" + (", with an offset" if schema[name] == "timestamp" else "")
                )
            max_bytes = MAX_ARRAY_BYTES if isinstance(value, list) else MAX_KEYWORD_BYTES
            if value_bytes > max_bytes:
                raise InvalidArgumentError(
                    f"attribute {name!r} of row {row} has {value_bytes} bytes, expected at most"
                    f" {max_bytes}"
                )
            byte_count += ATTRIBUTE_HEADER_BYTES + len(name.encode()) + value_bytes
        if byte_count > MAX_ATTRIBUTE_BYTES_PER_ROW and not is_import:
            raise InvalidArgumentError(
                f"the attributes of row {row} have {byte_count} bytes, expected at most"
                f" {MAX_ATTRIBUTE_BYTES_PER_ROW}"
            )


def _measure_array(value: object, element_type: AttributeType) -> int | None:
    if not isinstance(value, list):
        return None
    byte_count = 0
    for element in value:
        element_bytes = _measure_value(element, element_type)
        if element_bytes is None or element_bytes > MAX_KEYWORD_BYTES:
            return None
        byte_count += ELEMENT_HEADER_BYTES + element_bytes
    return byte_count


def _measure_value(value: object, attribute_type: AttributeType) -> int | None:
    """Returns the stored size of `value` in bytes, or None if it is not of `attribute_type`."""
    if attribute_type.endswith("[]"):
        return _measure_array(value, "keyword" if attribute_type == "keyword[]" else "integer")
    match attribute_type, value:
        case "keyword", str(text):
            # An unpaired surrogate has no encoding in UTF-8.
            with contextlib.suppress(UnicodeEncodeError):
                return len(text.encode())
        case "timestamp", str(text) if is_valid_timestamp(text):
            return max(len(text), MIN_TIMESTAMP_BYTES)
        case _, bool():
            return 1 if attribute_type == "bool" else None
        case "float" | "float32", int(number) if -(2**63) <= number < 2**64:
            return NUMBER_BYTES
        case "float", float(number) if math.isfinite(number):
            return NUMBER_BYTES
        case "float32", float(number) if abs(number) < MIN_FLOAT32_OVERFLOW:
            return NUMBER_BYTES
        case "integer", RoundedFraction():
            return None
        case "integer", int(number) if -(2**63) <= number < 2**63:
            return NUMBER_BYTES
        case "integer", float(number) if number.is_integer() and abs(number) < 2**53:
            return NUMBER_BYTES
    return None
