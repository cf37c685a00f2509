"""Converts and checks rows, so that input of several requests is refused before the first.

Each function raises InvalidArgumentError. `first_row` is the index that messages give row 0.
"""

import math
import operator
import re
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from sivf.errors import InvalidArgumentError
from sivf.types import Attributes, AttributeType, Ids, Metric

MAX_ID = 2**64 - 1
MAX_DIMENSION = 4096
MAX_KEYWORD_BYTES = 1024
MAX_ATTRIBUTE_BYTES_PER_ROW = 4096
# The server counts these bytes per attribute, besides its name and value.
ATTRIBUTE_HEADER_BYTES = 4
NUMBER_BYTES = 8


def make_collection_path(name: str) -> str:
    pattern = "[A-Za-z0-9_-]{1,64}"
    if not re.fullmatch(pattern, name):
        raise InvalidArgumentError(f"the collection name {name!r} does not match {pattern}")
    return f"/v1/collections/{name}"


def convert_ids(ids: Ids) -> list[int]:
    """Avoids np.asarray, which converts a list with IDs on both sides of 2**63 to float64."""
    try:
        if isinstance(ids, bytes):
            raise TypeError("its type is bytes")
        integers = list(map(operator.index, ids))
    except TypeError as error:
        raise InvalidArgumentError(f"ids is not a sequence of integers: {error}") from None
    for row_id in (min(integers, default=0), max(integers, default=0)):
        if not 0 <= row_id <= MAX_ID:
            raise InvalidArgumentError(f"ids contains {row_id}, expected 0 to {MAX_ID}")
    return integers


def convert_vectors(vectors: ArrayLike, first_row: int = 0) -> NDArray[np.float32]:
    """Returns a C-contiguous matrix of finite, little-endian float32."""
    try:
        array = np.asarray(vectors)
    except ValueError as error:
        raise InvalidArgumentError(f"the vectors do not form a matrix: {error}") from None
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
    if dtype.kind not in "fiub":
        raise InvalidArgumentError(f"the vectors have dtype {dtype}, expected real numbers")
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
    attributes: Sequence[Attributes], schema: Mapping[str, AttributeType], first_row: int = 0
) -> None:
    for row, values in enumerate(attributes, first_row):
        if not isinstance(values, Mapping):
            raise InvalidArgumentError(f"attributes[{row}] is {values!r:.80}, expected a mapping")
        byte_count = 0
        for name, value in values.items():
            if name not in schema:
                raise InvalidArgumentError(
                    f"row {row} has the attribute {name!r}, expected one of {sorted(schema)}"
                )
            value_bytes = _measure_value(value, schema[name])
            if value_bytes is None:
                raise InvalidArgumentError(
                    f"attribute {name!r} of row {row} is {value!r:.80}, expected a value of type"
                    f" {schema[name]}"
                )
            if value_bytes > MAX_KEYWORD_BYTES:
                raise InvalidArgumentError(
                    f"attribute {name!r} of row {row} has {value_bytes} bytes, expected at most"
                    f" {MAX_KEYWORD_BYTES}"
                )
            byte_count += ATTRIBUTE_HEADER_BYTES + len(name.encode()) + value_bytes
        if byte_count > MAX_ATTRIBUTE_BYTES_PER_ROW:
            raise InvalidArgumentError(
                f"the attributes of row {row} have {byte_count} bytes, expected at most"
                f" {MAX_ATTRIBUTE_BYTES_PER_ROW}"
            )


def _measure_value(value: object, attribute_type: AttributeType) -> int | None:
    """Returns the stored size of `value` in bytes, or None if it is not of `attribute_type`."""
    match attribute_type, value.item() if isinstance(value, np.generic) else value:
        case "keyword", str(text):
            return len(text.encode())
        case _, bool():
            return 1 if attribute_type == "bool" else None
        case "float", int(number) if -(2**63) <= number < 2**64:
            return NUMBER_BYTES
        case "float", float(number) if math.isfinite(number):
            return NUMBER_BYTES
        case "integer", int(number) if -(2**63) <= number < 2**63:
            return NUMBER_BYTES
        case "integer", float(number) if number.is_integer() and abs(number) < 2**53:
            return NUMBER_BYTES
    return None
