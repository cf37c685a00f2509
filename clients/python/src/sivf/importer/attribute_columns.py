"""Chooses one type for a column of all files, and converts its values without changing them."""

import datetime
import math
import sys
from collections.abc import Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from sivf._containers import list_values
from sivf._validation import MIN_FLOAT32_OVERFLOW
from sivf.errors import InvalidArgumentError
from sivf.importer.file_errors import report_file_errors
from sivf.importer.mixed_columns import check_keyword_column
from sivf.importer.parquet import ColumnSource
from sivf.importer.text_tables import CsvFile, TextFile
from sivf.importer.text_values import (
    ATTRIBUTE_TYPES,
    find_merged_values,
    find_prevalent_time,
    normalize_timestamp,
    parse_text,
)
from sivf.types import AttributeType, AttributeValue


def infer_attribute_type(
    sources: Sequence[ColumnSource], name: str, has_time_zone: bool
) -> AttributeType:
    """Returns the narrowest type that fits the column `name` of all `sources`."""
    common_types = ATTRIBUTE_TYPES
    for source in sources:
        with report_file_errors(source.path):
            types = source.list_attribute_types(name)
            description = source.export_description
            if description is not None and description.attributes.get(name) in types:
                types = (description.attributes[name],)
            if has_time_zone and source.has_only_times(name):
                types = ("timestamp", "keyword")
            if set(types).isdisjoint(common_types):
                raise InvalidArgumentError(
                    f"column {name!r} has type {types[0]}, expected {common_types[0]} as in earlier"
                    " files"
                )
        common_types = tuple(candidate for candidate in common_types if candidate in types)
    if common_types != ATTRIBUTE_TYPES:
        return common_types[0]
    # No file has a value.
    is_float = any(source.get_column_type(name) == pa.float64() for source in sources)
    return "float" if is_float else "keyword"


def check_inferred_type(
    sources: Sequence[ColumnSource | None], name: str, attribute_type: AttributeType
) -> None:
    """Raises InvalidArgumentError if the text of the column `name` also suggests another type."""
    if attribute_type == "float":
        _check_distinct_floats(sources, name)
    if attribute_type != "keyword":
        return
    # A typed file's strings show that the column has no numbers.
    if all(source.is_text for source in sources if source):
        files = [source for source in sources if isinstance(source, TextFile)]
        check_keyword_column(name, [file.match_counts[name] for file in files])
    for source in sources:
        if source is not None and (not isinstance(source, TextFile) or source.has_only_times(name)):
            _check_no_time_strings(source, name)


def _check_no_time_strings(source: ColumnSource, name: str) -> None:
    """A filter would compare them as text, whatever their offsets and separators."""
    if source.export_description is not None and name in source.export_description.attributes:
        return
    with report_file_errors(source.path):
        if text := find_prevalent_time(source.read_text_sample(name)):
            raise InvalidArgumentError(
                f"column {name!r} has times as strings, such as {text!r}; give --type"
                f" {name}=timestamp, with --time-zone if they have no offset, or keep them as text"
                f" with --type {name}=keyword"
            )


def _check_distinct_floats(sources: Sequence[ColumnSource | None], name: str) -> None:
    """Raises InvalidArgumentError if the CSV files among `sources` have both 1.1 and 1.10."""
    files = [source for source in sources if isinstance(source, CsvFile)]
    arrays = [file.padded_fractions[name] for file in files]
    if not any(map(len, arrays)):
        return
    padded = pc.unique(pa.chunked_array(arrays))
    for file in files:
        with report_file_errors(file.path):
            if values := find_merged_values(file.read_distinct_values(name), padded):
                raise InvalidArgumentError(
                    f"column {name!r} has {values[0]} and {values[1]} in this or other files, which"
                    f" are equal as numbers; give --type {name}=keyword or --type {name}=float"
                )


def read_attribute_column(
    source: ColumnSource,
    table: pa.Table,
    name: str,
    attribute_type: AttributeType,
    first_row: int,
    *,
    is_type_given: bool,
    time_zone: datetime.tzinfo | None,
) -> list[AttributeValue | None]:
    """Returns the column `name` of `table`, a batch of `source`, as the server will return it.

    With `is_type_given`, the caller asked for `attribute_type`, so 01067 is a valid number.
    """
    may_be_code = not is_type_given and source.may_have_codes(name)
    with report_file_errors(source.path):
        if name in source.utc_time_columns:
            time_zone = datetime.UTC
        is_utc = time_zone is None or time_zone.utcoffset(None) == datetime.timedelta()
        may_shift = attribute_type == "timestamp" and not is_utc
        if may_shift and name in source.ambiguous_time_columns and not is_type_given:
            raise InvalidArgumentError(
                f"column {name!r} has INT96 timestamps, which Hive writes in UTC and Impala as"
                f" local times; give --time-zone UTC, or confirm {time_zone} with --type"
                f" {name}=timestamp"
            )
        values = list_values(table[name])
        if pa.types.is_decimal(table[name].type):
            # `list_values` converts the whole numbers beyond 64 bits to floats.
            for index, number in enumerate(table[name].to_pylist()):
                if number is not None and number == int(number):
                    values[index] = int(number)
        for index, value in enumerate(values):
            try:
                is_scalar_text = isinstance(value, str) and not attribute_type.endswith("[]")
                if (source.is_text or is_type_given) and is_scalar_text:
                    values[index] = parse_text(value, attribute_type, may_be_code)
                values[index] = _convert_to_stored_value(values[index], attribute_type, time_zone)
            except InvalidArgumentError as error:
                raise InvalidArgumentError(
                    f"attribute {name!r} of row {first_row + index} {error}"
                ) from None
    return values


def _convert_to_stored_value(
    value: Any, attribute_type: AttributeType, time_zone: datetime.tzinfo | None
) -> Any:
    """Returns a value of another type unchanged, which the check of the rows then refuses."""
    match attribute_type, value:
        case "float", _:
            return _convert_to_float(value)
        case "float32", int() | float() if not isinstance(value, bool):
            if abs(value) >= MIN_FLOAT32_OVERFLOW:
                raise InvalidArgumentError(f"is {value!r:.80}, expected a finite float32")
            return float(np.float32(float(value)))
        case "timestamp", str():
            return normalize_timestamp(value, time_zone)
        case "keyword", datetime.date():
            return value.isoformat()
    return value


def _convert_to_float(value: Any) -> Any:
    """Refuses what would be stored as another value. Returns a value of another type unchanged."""
    if type(value) is int:
        if value.bit_length() >= sys.float_info.max_exp or float(value) != value:
            raise InvalidArgumentError(
                f"is {value!r:.80}, which the type float would round; save the column as integers"
                " or strings in all files, and declare it so"
            )
        return float(value)
    # JSON would carry an infinity as null, which means absent.
    if isinstance(value, float) and math.isinf(value):
        raise InvalidArgumentError(f"is {value}, expected a finite number")
    return value
