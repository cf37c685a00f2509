"""The importer infers the types that keep the files' values, and refuses ambiguous columns."""

import datetime
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import sivf
from sivf.importer import Dataset, import_dataset, open_dataset
from sivf.importer.stored_rows import find_unequal_row

TIMES = pd.Series(pd.to_datetime(["2026-01-01T12:00:00.5Z", None, "2026-06-01T23:30:00.0Z"]))
STORED_TIMES = ["2026-01-01T12:00:00.500000Z", None, "2026-06-01T23:30:00Z"]
BERLIN_TABLE = pa.table({"id": [1, 2, 3], "x": TIMES.dt.tz_convert("Europe/Berlin")})


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def open_metadata(path: str, row_count: int, **options) -> Dataset:
    np.save("v.npy", np.ones((row_count, 1)))
    return open_dataset("v.npy", path, **options)


def open_cells(*shards: list[str], **options) -> Dataset:
    for index, cells in enumerate(shards):
        np.save(f"emb_{index}.npy", np.ones((len(cells), 1)))
        pd.DataFrame({"x": cells, "y": 1}).to_csv(f"part-{index}.csv", index=False)
    return open_dataset(".", ".", **options)


def read_values(dataset: Dataset, schema=None) -> list:
    batches = dataset.apply_schema(schema or {}).read_batches(2)
    return [row.get("x") for _, _, rows in batches for row in rows.attributes]


def test_imported_float32_and_timestamps_match_filters_and_equal_the_files(client, name):
    table = BERLIN_TABLE.append_column("price", pa.array([4.1, 4.3, None], pa.float32()))
    pq.write_table(table.append_column("day", [[datetime.date(2026, 6, 1)] * 3]), "m.parquet")
    dataset = import_dataset(client, name, open_metadata("m.parquet", 3))
    events = client.get_collection(name)
    assert events.describe()["attributes"] == {
        "x": "timestamp",
        "price": "float32",
        "day": "keyword",
    }
    for clause, expected_ids in [
        ({"field": "price", "eq": 4.1}, [1]),
        ({"field": "price", "lte": 4.3}, [1, 2]),
        ({"field": "x", "lt": "2026-06-02T00:00:00+02:00"}, [1]),
        ({"field": "day", "eq": "2026-06-01"}, [1, 2, 3]),
    ]:
        assert events.search([1], filter=clause, timeout_ms=60_000).ids.tolist() == expected_ids
    # A resumed import makes this comparison.
    assert find_unequal_row(events, dataset, False, lambda row_count: None) is None


@pytest.mark.parametrize(
    ("second_type", "expected"), [("float16", "float32"), ("float64", "float"), ("int64", "float")]
)
def test_float32_shard_gets_a_type_that_holds_the_other_shard(second_type, expected):
    for index, column in enumerate([np.float32([4.1]), np.array([3], second_type)]):
        pq.write_table(pa.table({"embedding": [[1.0]], "x": column}), f"part-{index}.parquet")
    dataset = open_dataset(".")
    assert dataset.attribute_types == {"x": expected}
    assert read_values(dataset) == [4.099999904632568, 3]


def test_declared_float32_rounds_text_and_refuses_overflow():
    dataset = open_cells(["4.1", "16777217"])
    assert read_values(dataset, {"x": "float32"}) == [4.099999904632568, 16777216]
    with pytest.raises(sivf.InvalidArgumentError, match=r"row 1 .* finite float32"):
        read_values(open_cells(["1", "1.0e39"]), {"x": "float32"})


@pytest.mark.parametrize(
    ("path", "write_table"),
    [
        ("m.parquet", lambda table, path: table.to_pandas().to_parquet(path)),
        ("m.parquet", lambda table, path: pl.DataFrame(table).write_parquet(path)),
        ("m.csv", lambda table, path: table.to_pandas().to_csv(path, index=False)),
        ("m.csv", lambda table, path: pl.DataFrame(table).write_csv(path)),
        ("m.jsonl", lambda table, path: pl.DataFrame(table).write_ndjson(path)),
    ],
)
def test_times_become_timestamps(path, write_table):
    write_table(BERLIN_TABLE, path)
    dataset = open_metadata(path, 3)
    assert dataset.attribute_types == {"x": "timestamp"}
    assert read_values(dataset) == STORED_TIMES


def test_offsets_of_databases_are_read():
    times = ["14:00:00+02", "12:00:00 UTC", "14:00:00 +0200", "05:00:00.0000000 -07:00"]
    cells = [f"2026-06-01 {time}" for time in times]
    assert read_values(open_cells([*cells, "NA"])) == ["2026-06-01T12:00:00Z"] * 4 + [None]


def test_int96_timestamps_of_spark_keep_distant_years():
    times = [datetime.datetime(year, 12, 31, tzinfo=datetime.UTC) for year in (1600, 2026, 9999)]
    pq.write_table(pa.table({"x": times}), "m.parquet", use_deprecated_int96_timestamps=True)
    texts = read_values(open_metadata("m.parquet", 3, time_zone="UTC"))
    assert list(map(datetime.datetime.fromisoformat, texts)) == times


def test_time_zone_makes_local_times_in_text_timestamps():
    shards = [["2026-06-01 14:00:00"], ["2026-06-01 13:00:00+01", "2026-06-01T14:00"], [""]]
    assert open_cells(shards[0]).attribute_types["x"] == "keyword"
    dataset = open_cells(*shards, time_zone="Europe/Berlin")
    assert dataset.attribute_types == {"x": "timestamp", "y": "integer"}
    assert read_values(dataset) == ["2026-06-01T12:00:00Z"] * 3 + [None]


def test_time_without_an_offset_needs_a_time_zone():
    local_times = TIMES.dt.tz_convert("Europe/Berlin").dt.tz_localize(None)
    pd.DataFrame({"x": local_times}).to_parquet("m.parquet")
    with pytest.raises(sivf.InvalidArgumentError, match=r"row 0 .* --time-zone UTC"):
        read_values(open_metadata("m.parquet", 3))
    assert read_values(open_metadata("m.parquet", 3, time_zone="Europe/Berlin")) == STORED_TIMES
    texts = read_values(open_metadata("m.parquet", 3, attribute_types={"x": "keyword"}))
    assert texts == ["2026-01-01T13:00:00.500000", None, "2026-06-02T01:30:00"]
    with pytest.raises(sivf.InvalidArgumentError, match="expected an IANA name"):
        open_metadata("m.parquet", 3, time_zone="Berlin")


@pytest.mark.parametrize(
    ("cell", "message"),
    [
        ("2026-03-29 02:30:00", "skips or repeats"),
        ("2026-10-25 02:30:00", "skips or repeats"),
        ("01/02/2026 12:00", "expected a date and a time"),
    ],
)
def test_ambiguous_local_time_is_refused(cell, message):
    with pytest.raises(sivf.InvalidArgumentError, match=message):
        read_values(open_cells([cell], time_zone="Europe/Berlin"), {"x": "timestamp"})


@pytest.mark.parametrize("attribute_type", ["integer", "float", "float32"])
@pytest.mark.parametrize(("cell", "number"), [("01067", 1067), ("+49", 49), ("12E3", 12000)])
def test_code_becomes_a_number_only_on_request(attribute_type, cell, number):
    schema = {"x": attribute_type}
    with pytest.raises(sivf.InvalidArgumentError, match=r"row 1 .* may be a code"):
        read_values(open_cells(["10115", cell]), schema)
    assert read_values(open_cells(["7", cell], attribute_types=schema), schema) == [7, number]


def test_only_a_json_string_may_be_a_code():
    Path("m.jsonl").write_text('{"x": 12E3}')
    assert read_values(open_metadata("m.jsonl", 1), {"x": "integer"}) == [12000]
    Path("m.jsonl").write_text('{"x": "01067"}')
    with pytest.raises(sivf.InvalidArgumentError, match="may be a code"):
        read_values(open_metadata("m.jsonl", 1), {"x": "integer"})


@pytest.mark.parametrize(
    ("shards", "message"),
    [
        ([["9.5", "", "12", "call us", "7"]], "part-0.csv: .* numbers, but row 3 is 'call us'"),
        ([["9.5", "12"], ["$4"]], r"part-1.csv: .* row 0 is '\$4'"),
        ([["9.5", "05.50", "3"]], "row 1 is '05.50'"),
        ([["1", "2", "3", *["?"] * 9]], r"row 3 is '\?'"),
        ([["1"] * 4 + ["-", "?"]], "row 4 is '-'"),
        ([["2026-06-01T12:00:00Z", "2026-06-01T12:00:00"]], "timestamps, but row 1"),
    ],
)
def test_invalid_cell_is_named_unless_the_type_is_given(shards, message):
    with pytest.raises(sivf.InvalidArgumentError, match=f"{message}.*--type x=keyword"):
        read_values(open_cells(*shards))
    texts = [cell or None for cells in shards for cell in cells]
    assert read_values(open_cells(*shards), {"x": "keyword"}) == texts
    assert read_values(open_cells(*shards, attribute_types={"x": "keyword"})) == texts


@pytest.mark.parametrize(
    "cells", [["Dune", "1984", "Emma"], ["10115", "01067", "80331"], ["501", "boots", "boots"]]
)
def test_keywords_may_look_like_numbers(cells):
    assert read_values(open_cells(cells)) == cells


def test_given_type_must_name_a_column_and_equal_the_declared_one():
    for types in ({"z": "float"}, {"x": "double"}):
        with pytest.raises(
            sivf.InvalidArgumentError, match="expected one of the attribute columns"
        ):
            open_cells(["1"], attribute_types=types)
    with pytest.raises(sivf.InvalidArgumentError, match="declares the type integer"):
        read_values(open_cells(["1"], attribute_types={"x": "keyword"}), {"x": "integer"})


def test_later_import_reads_a_code_as_a_number_only_with_the_type_option(
    client, shared_cluster, name
):
    def run_import(row: str, *options: str) -> subprocess.CompletedProcess[str]:
        Path("m.csv").write_text(f"id,code,time\n{row},2026-06-01 12:00:00\n")
        command = [sys.executable, "-m", "sivf._import_command", "v.npy", "--metadata=m.csv"]
        command += [f"--collection={name}", f"--endpoint={shared_cluster.get_endpoints()[0]}"]
        command += ["--type=time=timestamp", "--time-zone=UTC", *options]
        environment = os.environ | {"PYTHONPATH": str(Path(sivf.__file__).parents[1])}
        return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)

    np.save("v.npy", np.ones((1, 1)))
    assert run_import("0,10115").returncode == 0
    refusal = run_import("1,01067")
    assert (refusal.returncode, "'01067', which may be a code" in refusal.stderr) == (1, True)
    places = client.get_collection(name)
    assert places.describe()["row_count"] == 1
    assert run_import("1,01067", "--type=code=integer").returncode == 0
    assert places.get([1]).attributes == [{"code": 1067, "time": "2026-06-01T12:00:00Z"}]


@pytest.mark.parametrize("delimiter", ",;\t|")
@pytest.mark.parametrize("path", ["m.csv", "m.tsv"])
def test_delimiter_is_that_of_the_header(path, delimiter):
    frame = pd.DataFrame({"id": [70], "x": ["a,b;c\td|e"], "width, cm\t(net)": [4.5]})
    frame.to_csv(path, sep=delimiter, index=False, quoting=2)
    ((_, _, rows),) = open_metadata(path, 1).read_batches(1)
    assert (rows.ids.tolist(), rows.attributes) == (
        [70],
        frame.drop(columns="id").to_dict("records"),
    )


def test_dot_that_may_separate_thousands_is_refused_beside_semicolons():
    def open_rows(text: str, **options) -> Dataset:
        Path("m.csv").write_text(text)
        return open_metadata("m.csv", 2, **options)

    ambiguous_text = "id;x\n1;950\n2;1.200\n"
    with pytest.raises(sivf.InvalidArgumentError, match=r"'1\.200', whose dot .* x=float"):
        open_rows(ambiguous_text)
    with pytest.raises(sivf.InvalidArgumentError, match="ID column 'id' has dots"):
        open_rows("id;x\n999;1\n1.000;2\n")
    assert read_values(open_rows(ambiguous_text, attribute_types={"x": "float"})) == [950, 1.2]
    assert read_values(open_rows(ambiguous_text.replace(";", ","))) == [950, 1.2]
    assert read_values(open_rows("id;x\n1;0.125\n2;1.200\n")) == [0.125, 1.2]


@pytest.mark.parametrize("method_name", ["to_csv", "to_parquet"])
def test_float_ids_are_read_unless_they_may_be_rounded(method_name):
    def read_ids(*ids: float) -> list[int]:
        path = "m." + method_name.removeprefix("to_")
        getattr(pd.DataFrame({"id": ids}), method_name)(path, index=False)
        return next(open_metadata(path, len(ids)).read_batches(9))[2].ids.tolist()

    assert read_ids(101.0, 0.0, 1e14) == [101, 0, 10**14]
    for row_id in (101.5, -1.0, 2.0**53, 1.23457e20, np.inf):
        with pytest.raises(sivf.InvalidArgumentError, match="not a uint64"):
            read_ids(1.0, row_id)
