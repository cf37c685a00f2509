"""Reads IDs and attributes from CSV and JSON Lines files, as text."""

import abc
import codecs
import collections
import itertools
import json
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.csv

from sivf.errors import InvalidArgumentError
from sivf.importer import text_values
from sivf.importer.csv_quoting import check_quoting
from sivf.importer.mixed_columns import MatchCounts, count_matches
from sivf.importer.parquet import ColumnSource, check_unique_names
from sivf.types import AttributeType

CSV_DELIMITERS = {".csv": ",", ".tsv": "\t"}
JSON_LINES_SUFFIXES = (".jsonl", ".ndjson")
TEXT_SUFFIXES = (*CSV_DELIMITERS, *JSON_LINES_SUFFIXES)
MAX_CSV_BLOCK_BYTES = 1 << 28
MAX_HEADER_BYTES = 1 << 16
JSON_LINES_PER_CHUNK = 1 << 14


class TextFile(ColumnSource):
    """Holds the table in memory only while it reads."""

    is_text = True

    def __init__(self, path: Path) -> None:
        self.path = path
        table = self._read_table()
        self.row_count = table.num_rows
        self.column_types = {field.name: field.type for field in table.schema}
        self._fitting_types: dict[str, tuple[AttributeType, ...]] = {}
        self._column_errors: dict[str, str] = {}
        self.match_counts: dict[str, dict[str, MatchCounts]] = {}
        self._has_only_times: dict[str, bool] = {}
        for name in table.column_names:
            values = text_values.list_distinct_values(table[name])
            self._has_only_times[name] = text_values.are_all_times(values)
            self._inspect_column(name, table[name], values)

    def has_only_times(self, name: str) -> bool:
        return self._has_only_times[name]

    def list_attribute_types(self, name: str) -> tuple[AttributeType, ...]:
        self.get_column_type(name)
        if name in self._column_errors:
            raise InvalidArgumentError(
                f"column {name!r} {self._column_errors[name]}, or omit it with --attributes"
            )
        return self._fitting_types[name]

    def read_tables(self, columns: Sequence[str], row_count: int) -> Iterator[pa.Table]:
        table = self._read_table().select(list(dict.fromkeys(columns)))
        for begin in range(0, self.row_count, row_count):
            yield table.slice(begin, row_count)

    @abc.abstractmethod
    def _read_table(self) -> pa.Table:
        """Returns columns of strings, with null for an absent value."""

    @abc.abstractmethod
    def _inspect_column(self, name: str, column: Any, values: Any) -> None:
        """Records the fitting types and match counts, or an error. `values` are distinct."""


class CsvFile(TextFile):
    """Omits the rows of empty fields that follow the first `expected_row_count` rows."""

    def __init__(
        self, path: Path, expected_row_count: int, requested_columns: Sequence[str]
    ) -> None:
        self._requested_columns = requested_columns
        self._expected_row_count = expected_row_count
        self._delimiter = CSV_DELIMITERS[path.suffix.lower()]
        self.padded_fractions: dict[str, Any] = {}
        super().__init__(path)

    def check_id_column(self, name: str) -> None:
        super().check_id_column(name)
        if name in self._column_errors:
            raise InvalidArgumentError(
                f"the ID column {name!r} has dots or commas, expected integers without separators"
            )

    def check_attribute_column(self, name: str) -> None:
        self.get_column_type(name)  # Any cell is a valid keyword.

    def read_distinct_values(self, name: str) -> Any:
        return text_values.list_distinct_values(self._read_table()[name])

    def _inspect_column(self, name: str, column: Any, values: Any) -> None:
        self._fitting_types[name] = text_values.list_fitting_types(values)
        self.match_counts[name] = count_matches(self.path, column)
        self.padded_fractions[name] = text_values.select_padded_fractions(values)
        if (text := text_values.find_formatted_number(values)) is not None:
            self._column_errors[name] = (
                f"has the number {text!r}, whose comma is ambiguous; save it without thousands"
                f" separators and with a decimal point, keep it as text with --type {name}=keyword"
            )
        # Spreadsheets write semicolons in the locales that have a decimal comma.
        elif self._delimiter == ";" and (text := text_values.find_grouped_integer(values)):
            self._column_errors[name] = (
                f"has the number {text!r}, whose dot is ambiguous in a file with semicolons; save"
                f" it without thousands separators, read a decimal point with --type {name}=float"
            )

    def _read_table(self) -> pa.Table:
        content = self.path.read_bytes().removeprefix(codecs.BOM_UTF8)
        if not content or content.isspace():
            return pa.table({})
        delimiter = self._delimiter = _select_delimiter(content, self._delimiter)
        try:
            table = _parse_csv(content, delimiter)
        except (pa.ArrowInvalid, UnicodeDecodeError) as error:
            check_quoting(content, delimiter)
            raise InvalidArgumentError(
                f"{error}; expected UTF-8, with a header line and the delimiter {delimiter!r}"
            ) from None
        names = table.column_names
        if any("\0" in name for name in names):
            raise InvalidArgumentError("the header has NUL bytes, as in UTF-16; expected UTF-8")
        if any(name != name.strip() for name in names):
            raise InvalidArgumentError(
                f"the header {names} has spaces around its delimiters, which the values would keep"
            )
        check_quoting(content, delimiter)
        if names[0].startswith("#"):
            names[0] = _resolve_first_name(names, self._requested_columns)
            table = table.rename_columns(names)
        # pandas writes an unnamed index as the first column, and a spreadsheet empty columns.
        for index, name in enumerate(names[1:], 1):
            if not name and any(names[:index]) and table.column(index).null_count < len(table):
                raise InvalidArgumentError(
                    f"column {index + 1} has values, but no name; expected the header in line 1"
                )
        check_unique_names(list(filter(None, names)))
        # An earlier empty row may belong to a vector, so omitting it could shift all later rows.
        surplus_rows = table.slice(self._expected_row_count)
        if all(column.null_count == len(column) for column in surplus_rows.columns):
            table = table.slice(0, self._expected_row_count)
        return table.select([index for index, name in enumerate(names) if name])


def _select_delimiter(content: bytes, default: str) -> str:
    """Returns `default` if the header has it outside quotes, or else the header's only other."""
    start = content.lstrip(b"\r\n")[:MAX_HEADER_BYTES].decode(errors="replace")
    unquoted_header = re.split("[\r\n]", re.sub(r'"[^"]*"', "", start), maxsplit=1)[0]
    delimiters = set(unquoted_header) & set(",;\t|")
    if default in delimiters:
        return default
    if len(delimiters) == 1:
        return delimiters.pop()
    # The default delimiter of numpy.savetxt is a space.
    header = start.splitlines()[0]
    words = header.removeprefix("#").lower().split()
    has_spaces = len(words) > 1 and not {"id", '"id"', "'id'"}.isdisjoint(words)
    if delimiters or has_spaces:
        raise InvalidArgumentError(
            f"the header {header!r:.200} has one column, expected the delimiter {default!r}"
            + ("; quote a single name that has spaces" if has_spaces else "")
        )
    return default


def _resolve_first_name(names: Sequence[str], requested_columns: Sequence[str]) -> str:
    """Returns `names[0]`, without the `# ` of numpy.savetxt if it then is `id` or is requested."""
    name = names[0].removeprefix("#").lstrip(" ")
    if names[0] in requested_columns or name in names:
        return names[0]
    is_id = name.lower() == "id" and all(other.lower() != "id" for other in names)
    return name if is_id or name in requested_columns else names[0]


def _parse_csv(content: bytes, delimiter: str) -> pa.Table:
    # Arrow drops the LF of a quoted CR LF that spans two blocks.
    block_bytes = MAX_CSV_BLOCK_BYTES
    while b"\r" in content[block_bytes - 1 :: block_bytes]:
        block_bytes -= 1
    blocks = pyarrow.csv.ReadOptions(block_size=min(block_bytes, len(content) + 1))
    layout = pyarrow.csv.ParseOptions(delimiter=delimiter, newlines_in_values=True)
    # A thread of Arrow that released Python's bytes during the interpreter's exit would abort.
    stream = pa.BufferOutputStream()
    stream.write(content)
    buffer = stream.getvalue()
    names = pyarrow.csv.open_csv(pa.BufferReader(buffer), blocks, layout).schema.names
    conversion = pyarrow.csv.ConvertOptions(
        column_types=dict.fromkeys(names, pa.large_string()),
        null_values=[""],
        strings_can_be_null=True,
    )
    return pyarrow.csv.read_csv(pa.BufferReader(buffer), blocks, layout, conversion)


class _JsonNumber(str):
    """A number as it is written. Arrow's reader would round long integers."""

    __slots__ = ()


_JSON_KINDS = {
    str: "strings",
    _JsonNumber: "numbers",
    bool: "booleans",
    list: "arrays",
    dict: "objects",
}


class JsonLinesFile(TextFile):
    omits_empty_columns = True

    def __init__(self, path: Path) -> None:
        self._value_kinds: dict[str, set[str]] = collections.defaultdict(set)
        super().__init__(path)

    def may_have_codes(self, name: str) -> bool:
        return "strings" in self._value_kinds[name]

    def _inspect_column(self, name: str, column: Any, values: Any) -> None:
        types = text_values.list_fitting_types(values, may_be_codes=False)
        has_numbers = "numbers" in self._value_kinds[name]
        self.match_counts[name] = count_matches(self.path, column, has_numbers)
        match sorted(self._value_kinds[name]):
            case ["strings"]:
                self._fitting_types[name] = types if types[0] == "timestamp" else ("keyword",)
            case [] | ["numbers"] | ["booleans"]:
                self._fitting_types[name] = types
            case kinds:
                self._column_errors[name] = (
                    f"has {' and '.join(kinds)}; save it as only strings, numbers or booleans"
                )

    def _read_table(self) -> pa.Table:
        objects = _parse_json_lines(self.path)
        tables = []
        while chunk := list(itertools.islice(objects, JSON_LINES_PER_CHUNK)):
            # The column without a name keeps the rows of a chunk that has no other.
            names = dict.fromkeys(itertools.chain([""], *chunk))
            tables.append(pa.table({name: self._convert_column(name, chunk) for name in names}))
        if not tables:
            return pa.table({})
        return pa.concat_tables(tables, promote_options="default").drop_columns([""])

    def _convert_column(self, name: str, objects: list[dict[str, Any]]) -> Any:
        values = [fields.get(name) for fields in objects]
        value_types = set(map(type, values)) - {type(None)}
        self._value_kinds[name].update(_JSON_KINDS[value_type] for value_type in value_types)
        if not value_types <= {str, _JsonNumber}:
            values = [None if value is None else json.dumps(value) for value in values]
        return pa.array(values, pa.large_string())


def _parse_json_lines(path: Path) -> Iterator[dict[str, Any]]:
    decoder = json.JSONDecoder(
        object_pairs_hook=_make_json_object,
        parse_float=_JsonNumber,
        parse_int=_JsonNumber,
        parse_constant=lambda name: None if name == "NaN" else _JsonNumber(name),
    )
    with path.open("rb") as file:
        for line_number, line in enumerate(file, 1):
            try:
                if not (text := line.decode().removeprefix("\ufeff").strip()):
                    continue
                if not isinstance(fields := decoder.decode(text), dict):
                    raise ValueError(f"it has {_JSON_KINDS.get(type(fields), 'null')}")
            except (ValueError, RecursionError) as error:
                raise InvalidArgumentError(
                    f"line {line_number}: {error}; expected UTF-8, with one JSON object per line"
                ) from None
            yield fields


def _make_json_object(members: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(fields := dict(members)) < len(members):
        check_unique_names([name for name, _ in members])
    return fields
