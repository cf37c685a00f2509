"""Reads IDs and attributes from CSV and JSON Lines files."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.json

from sivf.errors import InvalidArgumentError
from sivf.importer.parquet import ColumnSource
from sivf.types import AttributeType

CSV_DELIMITERS = {".csv": ",", ".tsv": "\t"}
TEXT_SUFFIXES = (*CSV_DELIMITERS, ".jsonl", ".ndjson")
# A number would lose the zeros of a code such as 007 or 0x1F.
CODE_PATTERN = r"^\s*[-+]?0[0-9xX]"
# Arrow rounds an ID above 2**63 to a float.
LONG_INTEGER_PATTERN = r"^\s*[0-9]{19,}\s*$"
# 1,200 is 1200 or 1.2, depending on the locale. The others are 1,200.50, 1.200,50 and 4,5.
FORMATTED_NUMBER_PATTERN = (
    r"^\s*[-+]?([0-9]{1,3}(,[0-9]{3})+(\.[0-9]+)?|([0-9]{1,3}(\.[0-9]{3})+|[0-9]+),[0-9]+)\s*$"
)
PLAIN_NUMBER_PATTERN = r"^\s*([-+]?[0-9]*\.?[0-9]+|NA|N/A|NaN|nan)\s*$"


class TextFile(ColumnSource):
    """Holds the table in memory only while it reads. The types depend on all rows."""

    def __init__(self, path: Path) -> None:
        self.path = path
        table = self._read_table()
        if len(set(table.column_names)) < table.num_columns:
            raise InvalidArgumentError(f"the column names {table.column_names} are not unique")
        self.row_count = table.num_rows
        # pandas writes an unnamed index as a column without a name.
        self.column_types = {field.name: field.type for field in table.schema if field.name}
        # JSON quotes only strings, so its types are never ambiguous.
        names = self.column_types if path.suffix.lower() in CSV_DELIMITERS else ()
        self._formatted_numbers = {name: _find_formatted_number(table[name]) for name in names}

    def get_attribute_type(self, name: str) -> AttributeType | None:
        if (text := self._formatted_numbers.get(name)) is not None:
            raise InvalidArgumentError(
                f"column {name!r} has the number {text!r}, whose comma is ambiguous; save it"
                " without thousands separators and with a decimal point, save it as strings in"
                " JSON Lines or Parquet, or omit it with --attributes"
            )
        return super().get_attribute_type(name)

    def read_tables(self, columns: Sequence[str], row_count: int) -> Iterator[pa.Table]:
        table = self._read_table().select(list(dict.fromkeys(columns)))
        for begin in range(0, self.row_count, row_count):
            yield table.slice(begin, row_count)

    def _read_table(self) -> pa.Table:
        suffix = self.path.suffix.lower()
        try:
            if suffix in CSV_DELIMITERS:
                return _read_csv(self.path, CSV_DELIMITERS[suffix])
            return _read_json_lines(self.path)
        except (pa.ArrowInvalid, UnicodeDecodeError) as error:
            raise InvalidArgumentError(
                f"{error}; expected UTF-8, with a header line and commas in .csv or tabs in .tsv,"
                " or with one object per line in .jsonl"
            ) from None


def _read_csv(path: Path, delimiter: str) -> pa.Table:
    def read_file(options: pyarrow.csv.ConvertOptions) -> pa.Table:
        layout = pyarrow.csv.ParseOptions(delimiter=delimiter, newlines_in_values=True)
        return pyarrow.csv.read_csv(path, parse_options=layout, convert_options=options)

    table = read_file(pyarrow.csv.ConvertOptions())
    names = table.column_names
    if len(names) == 1 and set(names[0]) & set(",;\t|"):
        raise InvalidArgumentError(
            f"the header {names[0]!r} has one column, expected the delimiter {delimiter!r}"
        )
    if any(name != name.strip() for name in names):
        raise InvalidArgumentError(
            f"the header {names} has spaces around its delimiters, which the values would keep"
        )
    # In a column of text only an empty field is missing, since NA may be a country's code.
    texts = read_file(
        pyarrow.csv.ConvertOptions(
            column_types=dict.fromkeys(names, pa.string()),
            null_values=[""],
            strings_can_be_null=True,
        )
    )
    columns = [
        text if _is_text(column.type, text) else column
        for column, text in zip(table.columns, texts.columns, strict=True)
    ]
    return pa.Table.from_arrays(columns, names)


def _read_json_lines(path: Path) -> pa.Table:
    table = pyarrow.json.read_json(path)
    names = [field.name for field in table.schema if pa.types.is_temporal(field.type)]
    if not names:
        return table
    schema = pa.schema([(name, pa.string()) for name in names])
    options = pyarrow.json.ParseOptions(explicit_schema=schema)
    return pyarrow.json.read_json(path, parse_options=options)


def _find_formatted_number(column: Any) -> str | None:
    """Returns a value with a comma, if `column` is text that consists of numbers only."""
    if not pa.types.is_string(column.type):
        return None
    others = column.filter(pc.invert(pc.match_substring_regex(column, PLAIN_NUMBER_PATTERN)))
    # The result is null if there is no other value.
    are_numbers = pc.all(pc.match_substring_regex(others, FORMATTED_NUMBER_PATTERN)).as_py()
    return str(others[0].as_py()) if are_numbers else None


def _is_text(inferred_type: pa.DataType, texts: Any) -> bool:
    if pa.types.is_string(inferred_type) or pa.types.is_temporal(inferred_type):
        return True
    if pa.types.is_null(inferred_type):
        return bool(texts.null_count < len(texts))
    pattern = CODE_PATTERN
    if pa.types.is_floating(inferred_type):
        pattern += f"|{LONG_INTEGER_PATTERN}"
    return bool(pc.any(pc.match_substring_regex(texts, pattern)).as_py())
