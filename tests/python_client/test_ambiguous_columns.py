"""The importer stores the right value of an ambiguous column, or names the cause of its refusal."""

import datetime
import json
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

import sivf
from sivf.importer import open_dataset
from sivf.importer.export_description import ExportDescription
from sivf.importer.parquet import TEXT_SAMPLE_ROWS

NOON = datetime.datetime(2026, 6, 1, 12)
BERLIN = {"time_zone": "Europe/Berlin"}


@pytest.fixture(autouse=True)
def working_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def read_attributes(path: str, row_count: int, **options: Any) -> list[dict[str, Any]]:
    np.save("v.npy", np.ones((row_count, 1)))
    dataset = open_dataset("v.npy", path, **options).apply_schema({})
    return [row for _, _, rows in dataset.read_batches(row_count) for row in rows.attributes]


def read_cells(path: str, cells: list[Any], **options: Any) -> list[Any]:
    write_table = pq.write_table if path.endswith(".parquet") else pyarrow.csv.write_csv
    write_table(pa.table({"x": cells, "y": [1] * len(cells)}), path)
    return [row.get("x") for row in read_attributes(path, len(cells), **options)]


@pytest.mark.parametrize("uses_int96", [True, False])
def test_time_zone_applies_only_to_the_local_times_of_spark(uses_int96: bool) -> None:
    fields = [{"name": "instant", "type": "timestamp"}, {"name": "local", "type": "timestamp_ntz"}]
    metadata = {"org.apache.spark.sql.parquet.row.metadata": json.dumps({"fields": fields})}
    table = pa.table({"instant": [NOON], "local": [NOON]}, metadata=metadata)
    # Arrow writes all of a file's timestamps as INT96, or none.
    table = table.select(["instant"]) if uses_int96 else table
    pq.write_table(table, "m.parquet", use_deprecated_int96_timestamps=uses_int96)
    expected = {"instant": "2026-06-01T12:00:00Z"}
    assert read_attributes("m.parquet", 1, attribute_columns=["instant"]) == [expected]
    expected |= {} if uses_int96 else {"local": "2026-06-01T10:00:00Z"}
    assert read_attributes("m.parquet", 1, **BERLIN) == [expected]
    options = {"attribute_columns": ["instant"], "attribute_types": {"instant": "keyword"}}
    assert read_attributes("m.parquet", 1, **options) == [{"instant": "2026-06-01T12:00:00"}]


def test_other_int96_timestamps_are_shifted_only_on_confirmation() -> None:
    pq.write_table(pa.table({"x": [NOON]}), "m.parquet", use_deprecated_int96_timestamps=True)
    with pytest.raises(sivf.InvalidArgumentError, match=r"'x' has INT96 .* --type x=timestamp"):
        read_attributes("m.parquet", 1, **BERLIN)
    rows = read_attributes("m.parquet", 1, attribute_types={"x": "timestamp"}, **BERLIN)
    assert rows == [{"x": "2026-06-01T10:00:00Z"}]
    assert read_attributes("m.parquet", 1, time_zone="Etc/UTC") == [{"x": "2026-06-01T12:00:00Z"}]


@pytest.mark.parametrize("path", ["m.csv", "m.parquet"])
def test_local_times_without_a_time_zone_need_a_type(path: str) -> None:
    cells = ["2026-06-01 12:00:00"]
    with pytest.raises(sivf.InvalidArgumentError, match=r"--time-zone .* --type x=keyword"):
        read_cells(path, cells)
    assert read_cells(path, cells, attribute_types={"x": "keyword"}) == cells


def test_partition_of_times_needs_a_type() -> None:
    pq.write_to_dataset(
        pa.table({"v": [[1.0]], "x": [NOON.replace(tzinfo=datetime.UTC)]}), "rows", ["x"]
    )
    with pytest.raises(sivf.InvalidArgumentError, match="--type x=timestamp"):
        open_dataset("rows").apply_schema({})
    ((_, _, rows),) = open_dataset("rows", attribute_types={"x": "timestamp"}).read_batches(1)
    assert rows.attributes == [{"x": "2026-06-01T12:00:00Z"}]


def test_shards_with_different_vector_columns_are_refused() -> None:
    for index, column in enumerate(["image", "text"]):
        pq.write_table(pa.table({column: [[1.0]]}), f"part-{index}.parquet")
    with pytest.raises(sivf.InvalidArgumentError, match="column is 'text', expected 'image'"):
        open_dataset(".")


def test_invalid_cell_among_local_times_is_named() -> None:
    cells = ["2026-06-01 12:00:00", "unknown", "2026-06-01T13:00:00Z", "2026-06-01 14:00:00"]
    with pytest.raises(sivf.InvalidArgumentError, match="has times, but row 1 is 'unknown'"):
        read_cells("m.csv", cells, **BERLIN)
    assert read_cells("m.csv", cells, attribute_types={"x": "keyword"}, **BERLIN) == cells


@pytest.mark.parametrize(
    ("text", "options"), [("2026-06-01T12:00:00+02:00", {}), ("2026-06-01 12:00:00", BERLIN)]
)
def test_parquet_strings_of_times_need_a_type(text: str, options: dict[str, str]) -> None:
    cells = [None] * TEXT_SAMPLE_ROWS + [text]
    with pytest.raises(sivf.InvalidArgumentError, match=r"times as strings.* --type x=timestamp"):
        read_cells("m.parquet", cells, **options)
    for attribute_type, expected in (("timestamp", "2026-06-01T10:00:00Z"), ("keyword", text)):
        values = read_cells("m.parquet", cells, attribute_types={"x": attribute_type}, **options)
        assert values[-1] == expected
    assert read_cells("m.parquet", ["a", "b", text], **options) == ["a", "b", text]


@pytest.mark.parametrize(
    "cells",
    [
        ["$4", "$12.50"],
        ["-$1,200.00", "US$ 3"],
        ["4,50\u00a0€", "12 EUR"],
        ["9%", "12 %"],
        ["3kg", "500 g"],
        ["-4°C", "unknown"],
    ],
)
def test_numbers_with_units_need_a_type(cells: list[str]) -> None:
    with pytest.raises(sivf.InvalidArgumentError, match=r"unit in row 0, .* --type x=keyword"):
        read_cells("m.csv", cells)
    assert read_cells("m.csv", cells, attribute_types={"x": "keyword"}) == cells


@pytest.mark.parametrize("cells", [["s3", "A1"], ["12B", "5G"], ["1990s", "2XL"], ["$4", "a", "b"]])
def test_names_with_digits_remain_keywords(cells: list[str]) -> None:
    assert read_cells("m.csv", cells) == cells


def test_export_with_a_second_vector_column_is_ambiguous() -> None:
    description = ExportDescription("id", "vector", "l2", {"codes": "integer[]", "at": "keyword"})
    columns = {"id": [1], "vector": [[1.0]], "codes": [[1, 2]], "at": ["2026-06-01T12:00:00Z"]}
    table = pa.table(columns, metadata=description.encode_metadata())
    pq.write_table(table, "export.parquet")
    assert open_dataset("export.parquet").apply_schema({}).attribute_types == description.attributes
    pq.write_table(table.append_column("embedding", [[[2.0]]]), "export.parquet")
    with pytest.raises(sivf.InvalidArgumentError, match="select it with --vector-column"):
        open_dataset("export.parquet", attribute_columns=["codes"])
