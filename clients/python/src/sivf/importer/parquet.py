"""Reads vectors, IDs and attributes from Parquet columns."""

import abc
import contextlib
from collections.abc import Generator, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import orjson
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

from sivf.errors import InvalidArgumentError
from sivf.importer.export_description import ExportDescription, read_export_description
from sivf.importer.text_values import ATTRIBUTE_TYPES, MAX_EXACT_FLOAT_INTEGER, list_distinct_values
from sivf.types import AttributeType

# Of Spark's timestamps. Arrow's default, nanoseconds, wraps around outside the years 1677 to 2262.
INT96_UNIT = "us"
# Without a buffer, Arrow reads each column of a row group into memory at once.
READ_BUFFER_BYTES = 1 << 20
LIST_TYPES = (pa.ListType, pa.LargeListType, pa.FixedSizeListType)
EXTENSION_NAME_KEY = b"ARROW:extension:name"
SPARK_SCHEMA_KEY = b"org.apache.spark.sql.parquet.row.metadata"
PARQUET_MAGIC = b"PAR1"
SCAN_BATCH_ROWS = 1 << 16
TEXT_SAMPLE_ROWS = 1 << 12


class ColumnSource(abc.ABC):
    """Columns that have one value per row of a shard."""

    path: Path
    row_count: int
    column_types: dict[str, pa.DataType]
    is_text = False  # If so, the strings are parsed as the attribute's type.
    omits_empty_columns = False  # If so, an absent column is one without values.
    export_description: ExportDescription | None = None
    # Timestamps without a zone that are in UTC, and those that only some writers store in UTC.
    utc_time_columns: frozenset[str] = frozenset()
    ambiguous_time_columns: frozenset[str] = frozenset()

    @abc.abstractmethod
    def read_tables(self, columns: Sequence[str], row_count: int) -> Iterator[pa.Table]:
        """Yields tables of exactly `row_count` rows, except the last."""

    def get_column_type(self, name: str) -> pa.DataType:
        if name not in self.column_types:
            raise InvalidArgumentError(
                f"there is no column {name!r}, only {list(self.column_types)}"
            )
        column_type = self.column_types[name]
        return column_type.value_type if isinstance(column_type, pa.DictionaryType) else column_type

    @abc.abstractmethod
    def list_attribute_types(self, name: str) -> tuple[AttributeType, ...]:
        """Returns the types that the column may become, narrowest first."""

    def check_attribute_column(self, name: str) -> None:
        """Raises InvalidArgumentError if the column is absent, or fits no attribute type."""
        self.list_attribute_types(name)

    def has_only_times(self, name: str) -> bool:
        """Returns whether the column has text, and all of it is times with or without offsets."""
        return False

    def read_text_sample(self, name: str) -> Any:
        """Returns the first distinct texts of the column, or none if it has another type."""
        if _is_string(self.get_column_type(name)):
            for table in self.read_tables([name], TEXT_SAMPLE_ROWS):
                if len(values := list_distinct_values(table[name].cast(pa.large_string()))) > 0:
                    return values
        return pa.array([], pa.large_string())

    def may_have_codes(self, name: str) -> bool:
        """Returns false if the format states that the column's texts are numbers."""
        return True

    def check_id_column(self, name: str) -> None:
        column_type = self.get_column_type(name)
        if not (_is_integer(column_type) or _is_string(column_type) or column_type == pa.float64()):
            raise InvalidArgumentError(
                f"the ID column {name!r} has type {column_type}, expected integers or decimal"
                " strings"
            )


class ParquetFile(ColumnSource):
    """Keeps no file open, so that a dataset may have any number of shards."""

    def __init__(self, path: Path) -> None:
        self.path = path
        with pq.ParquetFile(path, coerce_int96_timestamp_unit=INT96_UNIT) as file:
            check_unique_names(file.schema_arrow.names)
            self.row_count = file.metadata.num_rows
            self.column_types = {field.name: field.type for field in file.schema_arrow}
            # An extension type that no imported module registers appears as its storage type.
            self._extension_names = {
                field.name: name.decode(errors="replace")
                for field in file.schema_arrow
                if _is_number(field.type)
                and (name := (field.metadata or {}).get(EXTENSION_NAME_KEY))
            }
            self.export_description = read_export_description(file.schema_arrow)
            self._range_columns = _read_range_columns(file.schema_arrow)
            self.utc_time_columns = _read_spark_instant_columns(file.schema_arrow)
            columns = map(file.schema.column, range(file.metadata.num_columns))
            self.ambiguous_time_columns = frozenset(
                column.path
                for column in columns
                if column.physical_type == "INT96" and column.path not in self.utc_time_columns
            )
        self.column_types |= dict.fromkeys(self._range_columns, pa.int64())

    def get_column_type(self, name: str) -> pa.DataType:
        if name in self._extension_names:
            raise InvalidArgumentError(
                f"column {name!r} has type {self._extension_names[name]}, expected strings, numbers"
                " or booleans; omit it with --attributes"
            )
        values = self._range_columns.get(name)
        if values is not None and len(values) != self.row_count:
            raise InvalidArgumentError(
                f"the pandas index {name!r} has {len(values)} values, expected {self.row_count};"
                " save it as a column, or omit it with --attributes and --first-id"
            )
        return super().get_column_type(name)

    def list_attribute_types(self, name: str) -> tuple[AttributeType, ...]:
        column_type = self.get_column_type(name)
        if isinstance(column_type, LIST_TYPES) and (types := _list_array_types(column_type)):
            return types
        # pandas gives a column without values the type null or float64.
        if pa.types.is_null(column_type) or (
            column_type == pa.float64() and not self._has_values(name)
        ):
            return ATTRIBUTE_TYPES
        if _is_string(column_type) or pa.types.is_date(column_type):
            return ("keyword",)
        if pa.types.is_timestamp(column_type):
            return ("timestamp",)
        if pa.types.is_boolean(column_type):
            return ("bool",)
        # pandas saves integers as floats if a value is missing.
        if _is_integer(column_type):
            return "integer", "float"
        if column_type in (pa.float16(), pa.float32()):
            return "float32", "float"
        if pa.types.is_decimal(column_type) or pa.types.is_floating(column_type):
            return ("float",)
        raise InvalidArgumentError(
            f"column {name!r} has type {column_type}, expected strings, numbers, booleans, dates,"
            " timestamps, or lists of strings or integers; omit it with --attributes"
        )

    def _has_values(self, name: str) -> bool:
        with contextlib.closing(self._read_stored_tables([name], SCAN_BATCH_ROWS)) as tables:
            return any(not np.isnan(np.asarray(table[name])).all() for table in tables)

    def find_vector_column(self, name: str | None) -> str:
        """Returns `name` after checking its type, or by default the only list of numbers.

        Beside one list of floats, shorter lists of integers are attributes.
        """
        # Columns may have been added to an export, so its description only excludes attributes.
        attribute_names = self.export_description.attributes if self.export_description else {}
        candidates = (
            {key: value for key, value in self.column_types.items() if key not in attribute_names}
            if name is None
            else {name: self.get_column_type(name)}
        )
        names = [
            candidate
            for candidate, column_type in candidates.items()
            if _is_list_of_numbers(column_type)
        ]
        float_names = [name for name in names if not _is_list_of_integers(candidates[name])]
        if (
            len(names) > 1
            and len(float_names) == 1
            and isinstance(candidates[float_names[0]], LIST_TYPES)
        ):
            dimension = self.read_dimension(float_names[0])
            names = [name for name in names if self.read_dimension(name) >= dimension]
        if len(names) != 1:
            columns = ", ".join(f"{name!r} ({value})" for name, value in candidates.items())
            raise InvalidArgumentError(
                f"{len(names)} of the columns {columns} are lists of numbers, expected 1; select"
                " it with --vector-column"
            )
        if not isinstance(candidates[names[0]], LIST_TYPES):
            raise InvalidArgumentError(
                f"column {names[0]!r} has type {candidates[names[0]]}; save it as a plain list of"
                " numbers"
            )
        return names[0]

    def read_dimension(self, vector_column: str) -> int:
        """Returns the length of the first vector, or 0 if there is none."""
        for table in self.read_tables([vector_column], 1):
            return len(table[vector_column][0].as_py() or ())
        return 0

    def read_tables(self, columns: Sequence[str], row_count: int) -> Iterator[pa.Table]:
        names = dict.fromkeys(columns)
        stored_names = [name for name in names if name not in self._range_columns]
        for index, table in enumerate(self._read_stored_tables(stored_names, row_count)):
            rows = slice(index * row_count, (index + 1) * row_count)
            yield pa.table(
                {
                    name: pa.array(self._range_columns[name][rows], pa.int64())
                    if name in self._range_columns
                    else table[name]
                    for name in names
                }
            )

    def _read_stored_tables(
        self, columns: list[str], row_count: int
    ) -> Generator[pa.Table, None, None]:
        with pq.ParquetFile(
            self.path,
            buffer_size=READ_BUFFER_BYTES,
            pre_buffer=False,
            page_checksum_verification=True,
            coerce_int96_timestamp_unit=INT96_UNIT,
        ) as file:
            pending: list[pa.RecordBatch] = []
            for batch in file.iter_batches(row_count, columns=columns):
                table = pa.Table.from_batches([*pending, batch])
                if table.num_rows >= row_count:
                    yield table.slice(0, row_count)
                    table = table.slice(row_count)
                pending = table.to_batches()
            if any(map(len, pending)):
                yield pa.Table.from_batches(pending)


def check_unique_names(names: Sequence[str]) -> None:
    if len(set(names)) < len(names):
        raise InvalidArgumentError(f"the column names {names} are not unique")


def is_parquet_file(path: Path) -> bool:
    """Hive writes Parquet files without an extension, and other tools use .pq or .parquet.gzip."""
    if not path.is_file():
        return False
    with path.open("rb") as file:
        return file.read(len(PARQUET_MAGIC)) == PARQUET_MAGIC


def convert_vector_column(
    table: pa.Table, name: str, dimension: int, first_row: int
) -> NDArray[Any]:
    """A null component becomes NaN."""
    _check_no_null(table, name, first_row)
    lengths = pc.list_value_length(table[name]).to_numpy()
    if (is_unequal := lengths != dimension).any():
        row = is_unequal.argmax()
        raise InvalidArgumentError(
            f"row {first_row + row} has dimension {lengths[row]}, expected {dimension}"
        )
    return np.asarray(pc.list_flatten(table[name])).reshape(table.num_rows, dimension)


def convert_id_column(table: pa.Table, name: str, first_row: int) -> NDArray[np.uint64]:
    _check_no_null(table, name, first_row)
    column: Any = table[name]
    try:
        if isinstance(column.type, pa.DictionaryType):
            column = column.cast(column.type.value_type)
        if _is_string(column.type):
            column = pc.utf8_trim_whitespace(column.cast(pa.large_string()))
            # pandas writes 101.0 for integers that have been floats. 15 digits were not rounded.
            column = pc.replace_substring_regex(column, r"^([0-9]{1,15})\.0*$", r"\1")
            # Arrow would also accept 0x1F.
            others = column.filter(pc.invert(pc.ascii_is_decimal(column)))
            if len(others) > 0:
                raise pa.ArrowInvalid(repr(others[0].as_py()))
        elif (
            column.type == pa.float64()
            and (largest := pc.max(column).as_py()) >= MAX_EXACT_FLOAT_INTEGER
        ):
            raise pa.ArrowInvalid(f"the float {largest} may be rounded")
        return np.asarray(column.cast(pa.uint64()))
    except pa.ArrowInvalid as error:
        raise InvalidArgumentError(
            f"the ID column {name!r} has a value that is not a uint64: {error}"
        ) from None


def _read_range_columns(schema: pa.Schema) -> dict[str, range]:
    """Returns the named pandas RangeIndex, if any, which exists only in the schema's metadata."""
    return {
        index["name"]: range(index["start"], index["stop"], index["step"])
        for index in (schema.pandas_metadata or {}).get("index_columns", ())
        if isinstance(index, dict)
        and isinstance(index["name"], str)
        and index["name"] not in schema.names
    }


def _read_spark_instant_columns(schema: pa.Schema) -> frozenset[str]:
    """Returns the columns that Spark wrote in UTC, and Arrow reads without a zone."""
    if (text := (schema.metadata or {}).get(SPARK_SCHEMA_KEY)) is None:
        return frozenset()
    try:
        fields = orjson.loads(text)["fields"]
        return frozenset(field["name"] for field in fields if field["type"] == "timestamp")
    except (orjson.JSONDecodeError, KeyError, TypeError):
        return frozenset()  # Spark before 1.2 wrote no JSON.


def _check_no_null(table: pa.Table, name: str, first_row: int) -> None:
    if table[name].null_count > 0:
        row = first_row + np.asarray(table[name].is_null()).argmax()
        raise InvalidArgumentError(f"column {name!r} is null in row {row}")


def _is_number(column_type: pa.DataType) -> bool:
    return pa.types.is_floating(column_type) or pa.types.is_integer(column_type)


def _is_list_of_numbers(column_type: pa.DataType) -> bool:
    """Includes views, and extension types such as tensors."""
    storage_type: Any = getattr(column_type, "storage_type", column_type)
    is_list = isinstance(storage_type, (*LIST_TYPES, pa.ListViewType, pa.LargeListViewType))
    return is_list and _is_number(storage_type.value_type)


def _is_list_of_integers(column_type: pa.DataType) -> bool:
    return isinstance(column_type, LIST_TYPES) and pa.types.is_integer(column_type.value_type)


def _list_array_types(column_type: Any) -> tuple[AttributeType, ...]:
    element_type = column_type.value_type
    if isinstance(element_type, pa.DictionaryType):
        element_type = element_type.value_type
    if pa.types.is_null(element_type):  # All lists are empty.
        return "keyword[]", "integer[]"
    if _is_string(element_type):
        return ("keyword[]",)
    return ("integer[]",) if _is_integer(element_type) else ()


def _is_integer(column_type: pa.DataType) -> bool:
    is_whole_decimal = pa.types.is_decimal(column_type) and column_type.scale == 0
    return is_whole_decimal or pa.types.is_integer(column_type)


def _is_string(column_type: pa.DataType) -> bool:
    return column_type in (pa.string(), pa.large_string(), pa.string_view())
