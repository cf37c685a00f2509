"""The importer reads exactly the files' values, or refuses them with the cause."""

import json
from decimal import Decimal
from pathlib import Path

import h5py
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import sivf
from sivf.importer import Dataset, import_dataset, open_dataset


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def open_text_shards(suffix: str, *texts: str, row_count: int = 1) -> Dataset:
    for index, text in enumerate(texts):
        np.save(f"emb_{index}.npy", np.ones((row_count if text else 0, 1)))
        Path(f"part-{index}{suffix}").write_bytes(text.encode())
    return open_dataset(".", ".")


def read_column(dataset: Dataset, schema=None) -> list[str]:
    """Returns the representations of the attribute `x`, which distinguish 1, 1.0 and True."""
    batches = dataset.apply_schema(schema or {}).read_batches(2)
    return [repr(row.get("x")) for _, _, rows in batches for row in rows.attributes]


@pytest.mark.parametrize(
    ("texts", "expected"),
    [
        (["12E3", "120E2"], ["12E3", "120E2"]),
        (["+4915112", "4915112"], ["+4915112", "4915112"]),
        (["10115", "01067"], ["10115", "01067"]),
        (["9007199254740993", "1.0"], ["9007199254740993", "1.0"]),
        (["9007199254740993", "NA"], [9007199254740993, None]),
        ([str(2**63), "1"], [str(2**63), "1"]),
        (["1", "1.5E10", "-1e-05", "+.5"], [1.0, 1.5e10, -1e-5, 0.5]),
        (["TRUE", "false"], [True, False]),
        (["NA", "DE"], ["NA", "DE"]),
    ],
)
@pytest.mark.parametrize("is_sharded", [False, True])
def test_csv_column_gets_the_narrowest_type_that_keeps_all_values(texts, expected, is_sharded):
    if is_sharded:
        dataset = open_text_shards(".csv", *(f"x\n{text}\n" for text in texts))
    else:
        dataset = open_text_shards(".csv", "\n".join(["x", *texts]), row_count=len(texts))
    assert read_column(dataset) == list(map(repr, expected))


@pytest.mark.parametrize(
    ("text", "attribute_type", "expected"),
    [
        ("10115", "keyword", "10115"),
        ("NA", "float", None),
        ("1.2E4", "float", 12000.0),
        ("9007199254740993.0", "integer", 9007199254740993),
        ("1", "bool", True),
    ],
)
def test_text_is_parsed_as_the_declared_type(text, attribute_type, expected):
    dataset = open_text_shards(".csv", f"x\n{text}\n")
    assert read_column(dataset, {"x": attribute_type}) == [repr(expected)]


@pytest.mark.parametrize(
    ("text", "attribute_type", "message"),
    [
        ("9007199254740993", "float", "would round"),
        ("4503599627370497.5", "integer", "expected a value of type integer"),
        ("1.0e999", "float", "expected a finite number"),
        ("yes", "bool", "expected a value of type bool"),
    ],
)
def test_text_that_the_declared_type_would_change_is_refused(text, attribute_type, message):
    dataset = open_text_shards(".csv", f"x\n{text}\n")
    with pytest.raises(sivf.InvalidArgumentError, match=f"part-0.csv: .* row 0 .*{message}"):
        read_column(dataset, {"x": attribute_type})


@pytest.mark.parametrize(
    "text",
    ["4.3333333333333333", "0.12345678901234567890123", "1700000000.123456789"],
)
@pytest.mark.parametrize(("suffix", "template"), [(".csv", "x\n%s\n"), (".jsonl", '{"x": %s}')])
def test_computed_decimal_text_becomes_the_nearest_float(suffix, template, text):
    dataset = open_text_shards(suffix, template % text)
    for schema in ({}, {"x": "float"}):
        assert read_column(dataset, schema) == [repr(float(text))]
    assert read_column(dataset, {"x": "keyword"}) == [repr(text)]


def test_floats_of_pandas_to_json_are_read():
    frame = pd.DataFrame({"x": np.random.default_rng(1).uniform(1, 1000, size=200)})
    text = frame.to_json(orient="records", lines=True, double_precision=15)
    expected = [repr(json.loads(line)["x"]) for line in text.splitlines()]
    assert read_column(open_text_shards(".jsonl", text, row_count=200)) == expected


@pytest.mark.parametrize("number_format", ["%r", "%.6f", "%.15g", "%.17g", "%.18e", "%.30f"])
def test_floats_printed_at_any_precision_are_read(number_format):
    random_values = np.random.default_rng(1).normal(size=2000) * np.logspace(-20, 12, 2000)
    texts = [number_format % value for value in [0.0, -0.0, 0.1, 5e-324, *random_values.tolist()]]
    dataset = open_text_shards(".csv", "\n".join(["x", *texts]), row_count=len(texts))
    assert read_column(dataset) == [repr(float(text)) for text in texts]


def test_parquet_decimal_becomes_the_nearest_float():
    def open_decimals(*values: Decimal | None) -> Dataset:
        column = pa.array(values, pa.decimal128(38, 18))
        pq.write_table(pa.table({"x": column, "embedding": [[1.0]] * len(values)}), "v.parquet")
        return open_dataset("v.parquet")

    assert read_column(open_decimals(Decimal("19.9"), None, Decimal(2))) == ["19.9", "None", "2.0"]
    assert read_column(open_decimals(Decimal("4.333333333333333333"))) == [repr(13 / 3)]


@pytest.mark.parametrize("texts", [("1.1", "1.10"), ("1.100", "1.10")])
def test_texts_of_different_shards_that_become_one_number_are_refused(texts):
    dataset = open_text_shards(".csv", *(f"x\n{text}\n" for text in texts))
    with pytest.raises(sivf.InvalidArgumentError, match="equal as numbers"):
        read_column(dataset)
    dataset = open_text_shards(".csv", "x\n1.10\n", "x\n1.10\n", "x\n1.2\n", "x\nNA\n")
    assert read_column(dataset) == ["1.1", "1.1", "1.2", "None"]


def test_texts_that_become_one_number_need_a_declared_type():
    dataset = open_text_shards(".csv", 'x\n"1.1"\n"1.10"\n', row_count=2)
    with pytest.raises(sivf.InvalidArgumentError, match=r"has 1\.1 and 1\.10"):
        read_column(dataset)
    assert read_column(dataset, {"x": "keyword"}) == ["'1.1'", "'1.10'"]


@pytest.mark.parametrize(
    ("lines", "expected"),
    [
        ([f'{{"x": {2**63 + 1}}}', '{"x": 5}'], [str(2**63 + 1), "5"]),
        ([f'{{"x": {2**62 + 1}}}', '{"x": NaN}', "{}", ""], [2**62 + 1, None, None]),
        (['\ufeff{"x": 1e16}\r\n\r\n', '{"x": 1}'], [1e16, 1.0]),
        (['{"x": "NA"}', '{"x": "1"}'], ["NA", "1"]),
    ],
)
@pytest.mark.parametrize("suffix", [".jsonl", ".json"])
def test_json_lines_keep_their_numbers(suffix, lines, expected):
    assert read_column(open_text_shards(suffix, *lines)) == list(map(repr, expected))


@pytest.mark.parametrize(
    ("suffix", "text", "message"),
    [
        (".csv", 'x,y\n"27\\" monitor",1\n', "line 2 continues after its closing quote"),
        (".csv", 'y,x\n1,"27\\""\n', "line 2 has no closing quote"),
        (".csv", 'x\n"C:\\\\dir, b"\n', "may be one escaped backslash"),
        (".tsv", 'x\n"Star Wars" poster\n', "continues after its closing quote"),
        (".tsv", 'x\n"Heroes"\n', "may be part of the value"),
        (".csv", "x,,y\n1,2,3\n", "column 2 has values, but no name"),
        (".jsonl", '{"x": 1, "x": 2}', "line 1: .* not unique"),
        (".jsonl", '[{"x": 1}]', "line 1: it has arrays"),
        (".jsonl", '{"x": [1]}', "column 'x' has arrays"),
    ],
)
def test_text_that_would_be_altered_is_refused(suffix, text, message):
    with pytest.raises(sivf.InvalidArgumentError, match=message):
        open_text_shards(suffix, text)


@pytest.mark.parametrize("suffix", [".csv", ".tsv"])
def test_rfc_4180_quoting_is_read_exactly(suffix):
    titles = ['27" monitor', '"Heroes"', "a,\tb", "C:\\dir,\t\\\\", '\\"', "a\r\nb"]
    text = pd.DataFrame({"x": titles}).to_csv(sep="," if suffix == ".csv" else "\t")
    dataset = open_text_shards(suffix, text, row_count=len(titles))
    assert read_column(dataset) == list(map(repr, titles))


@pytest.mark.parametrize("block_bytes", [1 << 20, 1 << 28])
def test_quoted_line_break_at_a_block_boundary_is_kept(monkeypatch, block_bytes):
    monkeypatch.setattr("sivf.importer.text_tables.MAX_CSV_BLOCK_BYTES", block_bytes)
    text = "x\n" + "a" * ((1 << 20) - 6) + '\n"b\r\nc"\n'
    assert text.index("\r") == (1 << 20) - 1
    assert read_column(open_text_shards(".csv", text, row_count=2))[1] == repr("b\r\nc")


def test_empty_columns_and_surplus_empty_rows_of_a_spreadsheet_are_omitted():
    text = "\ufeffx,,\r\n,,\r\n1,,\r\n,,\r\n"
    with pytest.raises(sivf.InvalidArgumentError, match="has 3 rows, expected 1"):
        open_text_shards(".csv", text)
    assert read_column(open_text_shards(".csv", text, row_count=2)) == ["None", "1"]


@pytest.mark.parametrize(("path", "delimiter"), [("m.csv", ","), ("m.tsv", "\t")])
@pytest.mark.parametrize(
    ("prefix", "names"),
    [("# ", ["id", "x"]), ("# ", ["x", "id"]), ("# ", ["id"]), ("#", ["id", "x"])],
)
def test_header_of_numpy_savetxt_names_the_columns(path, delimiter, prefix, names):
    np.save("v.npy", np.ones((1, 1)))
    row = [{"id": 70, "x": 5}[name] for name in names]
    np.savetxt(path, [row], "%d", delimiter, header=delimiter.join(names), comments=prefix)
    attribute_columns = ["x"] if names[0] == "x" else None
    ((_, _, rows),) = open_dataset("v.npy", path, attribute_columns=attribute_columns).read_batches(
        1
    )
    assert (rows.ids.tolist(), rows.attributes) == ([70], [{"x": 5}] if "x" in names else [])


@pytest.mark.parametrize("column", ["#", "#tags", "# of items", "# reviews", "#id"])
def test_number_sign_that_is_no_header_prefix_is_kept(column):
    assert list(open_text_shards(".csv", f"{column},id\n1,2\n").attribute_types) == [column]


@pytest.mark.parametrize("names", [["# of items"], ["# likes", "likes"]])
def test_number_sign_is_kept_without_an_id_column(names):
    text = f"{','.join(names)}\n{','.join('1' * len(names))}\n"
    assert list(open_text_shards(".csv", text).attribute_types) == names


@pytest.mark.parametrize(("header", "id_column"), [("# key", "key"), ("# id", "# id")])
def test_id_column_is_selected_with_or_without_the_number_sign(header, id_column):
    np.save("v.npy", np.ones((1, 1)))
    Path("m.csv").write_text(f"{header},x\n70,5\n")
    ((_, _, rows),) = open_dataset("v.npy", "m.csv", id_column=id_column).read_batches(1)
    assert rows.ids.tolist() == [70]


@pytest.mark.parametrize("header", ["# id x", "id x", "x ID", '"id" "x"', "'id' 'x'"])
def test_header_with_spaces_as_delimiters_is_refused(header):
    with pytest.raises(sivf.InvalidArgumentError, match="expected the delimiter ','"):
        open_text_shards(".csv", f"{header}\n70 5\n")


def test_quoted_header_of_numpy_savetxt_names_the_id_column():
    assert open_text_shards(".csv", '"# id","x"\n70,5\n').id_column == "id"


@pytest.mark.parametrize("value", [2**53 + 1, 2**64 + 1, -(10**30) - 1])
def test_whole_decimal_that_float_would_round_is_refused(value):
    column = pa.array([Decimal(value)], pa.decimal128(38, 2))
    pq.write_table(pa.table({"x": column, "embedding": [[1.0]]}), "v.parquet")
    with pytest.raises(sivf.InvalidArgumentError, match="would round"):
        read_column(open_dataset("v.parquet"))


@pytest.mark.parametrize(("value", "text"), [(7, "007"), (7.0, "7"), ("", "")])
def test_row_order_check_accepts_other_forms_of_an_id(value, text):
    pq.write_table(pa.table({"id": [value], "embedding": [[1.0]]}), "v.parquet")
    Path("m.csv").write_text(f"id,x\n{text},5\n")
    assert read_column(open_dataset("v.parquet", "m.csv", first_id=0)) == ["5"]


@pytest.mark.parametrize("codes", [["A1", "B2", "C3"], [7, 8, 9]])
def test_row_order_is_checked_if_the_id_column_is_an_attribute(codes):
    pq.write_table(pa.table({"id": codes, "embedding": [[1.0]] * 3}), "v.parquet")
    metadata = pd.DataFrame({"id": codes, "x": [1, 2, 3]})
    metadata.to_csv("m.csv", index=False)
    assert read_column(open_dataset("v.parquet", "m.csv", first_id=0)) == ["1", "2", "3"]
    metadata.iloc[[0, 2, 1]].to_csv("m.csv", index=False)
    with pytest.raises(sivf.InvalidArgumentError, match=r"row 1 .* the same row order"):
        read_column(open_dataset("v.parquet", "m.csv", first_id=0))
    dataset = open_dataset("v.parquet", "m.csv", first_id=0, attribute_columns=["x"])
    assert read_column(dataset) == ["1", "3", "2"]


def test_row_order_is_checked_beside_another_id_column():
    pq.write_table(pa.table({"id": [1, 2], "embedding": [[1.0]] * 2}), "v.parquet")
    Path("m.csv").write_text("id,sku,x\n1,10,5\n2,20,6\n")
    assert read_column(open_dataset("v.parquet", "m.csv", id_column="sku")) == ["5", "6"]
    Path("m.csv").write_text("id,sku,x\n2,20,6\n1,10,5\n")
    with pytest.raises(sivf.InvalidArgumentError, match="the same row order"):
        read_column(open_dataset("v.parquet", "m.csv", id_column="sku"))


def test_utf16_without_a_byte_order_mark_is_refused():
    with pytest.raises(sivf.InvalidArgumentError, match="expected UTF-8"):
        open_text_shards(".csv", "x,y\n1,2\n".encode("utf-16-be").decode())


def test_empty_id_column_name_is_refused():
    pq.write_table(pa.table({"id": [1], "embedding": [[1.0]]}), "v.parquet")
    with pytest.raises(sivf.InvalidArgumentError, match="--id-column is empty"):
        open_dataset("v.parquet", id_column="")


def test_ordinals_of_an_unregistered_extension_type_are_refused():
    field = pa.field("x", pa.int64(), metadata={"ARROW:extension:name": "calendar.month"})
    table = pa.table({"embedding": [[1.0]]}).append_column(field, [[648]])
    pq.write_table(table, "v.parquet")
    with pytest.raises(sivf.InvalidArgumentError, match=r"'x' has type calendar\.month"):
        open_dataset("v.parquet")
    assert open_dataset("v.parquet", attribute_columns=[]).row_count == 1


def test_integers_are_not_rounded_because_of_another_shard():
    def write_shard(index: int, values) -> None:
        frame = pd.DataFrame({"x": values, "embedding": [[1.0]] * len(values)})
        frame.to_parquet(f"part-{index}.parquet")

    write_shard(0, [2**60 + 1])
    write_shard(1, [np.nan])
    write_shard(2, [])
    assert read_column(open_dataset(".")) == [repr(2**60 + 1), "None"]
    write_shard(1, [0.5])
    with pytest.raises(sivf.InvalidArgumentError, match=r"part-0\.parquet: .* would round"):
        read_column(open_dataset("."))


@pytest.mark.parametrize("row_indexes", [[0, 2], [0, 1, 2, 0, 1, 2]])
@pytest.mark.parametrize("metadata_paths", [[], ["m.csv"]])
def test_pandas_range_index_of_filtered_or_concatenated_rows_is_refused(
    row_indexes, metadata_paths
):
    frame = pd.DataFrame({"embedding": [[1.0], [2.0], [3.0]]}, pd.RangeIndex(10, 13, name="id"))
    pq.write_table(pa.Table.from_pandas(frame).take(row_indexes), "v.parquet")
    Path("m.csv").write_text("id\n" + "".join(f"{10 + index}\n" for index in row_indexes))
    with pytest.raises(sivf.InvalidArgumentError, match="pandas index 'id' has 3 values"):
        open_dataset("v.parquet", metadata_paths)


def test_columns_of_both_files_of_a_pair_are_attributes():
    ids = pa.array([Decimal(2**64 - 1)], pa.decimal128(20, 0))
    pq.write_table(pa.table({"id": ids, "embedding": [[1.0]], "category": ["a"]}), "v.parquet")
    Path("m.csv").write_text(f"id,price\n{2**64 - 1},9.5\n")
    ((_, _, rows),) = open_dataset("v.parquet", "m.csv").read_batches(1)
    assert (rows.ids.tolist(), rows.attributes) == ([2**64 - 1], [{"category": "a", "price": 9.5}])


def test_import_uses_the_types_and_partition_keys_of_its_collection(client, name):
    schema = {"zip": "keyword", "in_stock": "bool", "sku": "keyword"}
    products = client.create_collection(name, 1, attributes=schema)
    (directory := Path("run=1/zip=10115/in_stock=true/data")).mkdir(parents=True)
    np.save(directory / "emb.npy", [[1]])
    (directory / "meta.csv").write_text("sku\n12\n")
    import_dataset(client, name, open_dataset(directory, directory))
    assert products.get([0]).attributes == [{"zip": "10115", "in_stock": True, "sku": "12"}]


def test_rows_whose_json_is_mostly_escapes_fit_in_parts(client, name):
    row_count = 3000
    columns = {key: ["\x01" * 1000] * row_count for key in "abcd"}
    pq.write_table(pa.table({"embedding": [[1.0]] * row_count, **columns}), "data.parquet")
    import_dataset(client, name, open_dataset("data.parquet"))
    assert client.get_collection(name).describe()["row_count"] == row_count


def write_hdf5(path: str, row_count: int) -> None:
    with h5py.File(path, "w") as file:
        file["train"] = np.ones((row_count, 2), np.float32)


def write_linked_hdf5() -> None:
    write_hdf5("b.h5", 4)
    with h5py.File("all.h5", "w") as file:
        file["train"] = h5py.ExternalLink("b.h5", "train")


def write_unfinished_hdf5(path: str, chunks) -> None:
    with h5py.File(path, "w") as file:
        dataset = file.create_dataset("train", (3, 2), np.float32, chunks=chunks)
        if chunks:
            dataset[:2] = 1


@pytest.mark.parametrize(
    ("damage", "message"),
    [
        (Path("b.h5").unlink, "there is no dataset 'train'"),
        (lambda: write_unfinished_hdf5("b.h5", (2, 2)), "never written"),
        (lambda: write_unfinished_hdf5("all.h5", None), "never written"),
    ],
)
def test_hdf5_rows_that_would_be_fill_values_are_refused(damage, message):
    write_linked_hdf5()
    assert [rows.vectors.sum() for _, _, rows in open_dataset("all.h5").read_batches(4)] == [8]
    damage()
    with pytest.raises(sivf.InvalidArgumentError, match=message):
        open_dataset("all.h5")


def test_hdf5_ids_are_not_ignored():
    with h5py.File("data.h5", "w") as file:
        file["train"], file["ids"] = np.ones((2, 2)), [7, 8]
    with pytest.raises(sivf.InvalidArgumentError, match="has the dataset 'ids'"):
        open_dataset("data.h5")
    assert open_dataset("data.h5", first_id=0).row_count == 2


@pytest.mark.parametrize("replaced_path", ["all.h5", "b.h5"])
def test_file_replaced_after_its_header_was_read_is_refused(client, name, replaced_path):
    write_linked_hdf5()
    dataset = open_dataset("all.h5")
    write_hdf5("new.h5", 500)
    Path("new.h5").replace(replaced_path)
    with pytest.raises(sivf.InvalidArgumentError, match=f"{replaced_path} was modified during"):
        import_dataset(client, name, dataset)
    assert name not in client.list_collections()


def test_metadata_column_may_have_the_name_of_the_vectors():
    pq.write_table(pa.table({"x": [[1.0], [2.0]]}), "vectors.parquet")
    pq.write_table(pa.table({"x": ["a.jpg", "b.jpg"]}), "names.parquet")
    assert read_column(open_dataset("vectors.parquet", "names.parquet")) == ["'a.jpg'", "'b.jpg'"]
    pq.write_table(pa.table({"x": [[1.0], [2.0]]}), "copy.parquet")
    Path("copy.jsonl").write_text('{"x": [1.0]}\n{"x": [2.0]}')
    for path in ("copy.parquet", "copy.jsonl"):
        assert open_dataset("vectors.parquet", path).attribute_types == {}


def test_json_lines_shard_without_a_key_keeps_its_precedence():
    for index, text in enumerate(['{"x": "new"}', "{}"]):
        pq.write_table(pa.table({"embedding": [[1.0]], "x": ["old"]}), f"emb_{index}.parquet")
        Path(f"meta_{index}.jsonl").write_text(text)
    dataset = open_dataset(["emb_0.parquet", "emb_1.parquet"], ["meta_0.jsonl", "meta_1.jsonl"])
    assert read_column(dataset) == ["'new'", "None"]


def test_tensor_column_makes_the_vector_column_ambiguous():
    tensors = pa.FixedShapeTensorArray.from_numpy_ndarray(np.ones((2, 3), np.float32))
    pq.write_table(pa.table({"embedding": tensors, "box": [[1, 2], [3, 4]]}), "data.parquet")
    with pytest.raises(sivf.InvalidArgumentError, match="2 of the columns"):
        open_dataset("data.parquet", attribute_columns=[])
    with pytest.raises(sivf.InvalidArgumentError, match="save it as a plain list"):
        open_dataset("data.parquet", vector_column="embedding", attribute_columns=[])
    assert open_dataset("data.parquet", vector_column="box", attribute_columns=[]).dimension == 2


def test_column_of_the_vector_file_precedes_a_partition_key():
    Path("vectors/x=path").mkdir(parents=True)
    pq.write_table(pa.table({"embedding": [[1.0]], "x": ["file"]}), "vectors/x=path/0.parquet")
    Path("ids.csv").write_text("id\n7")
    for metadata_paths in ([], ["ids.csv"]):
        assert read_column(open_dataset("vectors", metadata_paths)) == ["'file'"]


def test_json_lines_shard_without_a_key_keeps_its_partition_and_its_ids():
    for index, text in enumerate(['{"x": "a0", "id": 7}', "{}"]):
        for directory in ("vectors", "metadata"):
            Path(f"{directory}/x=a{index}").mkdir(parents=True)
        table = pa.table({"embedding": [[1.0]], "id": [7 + index]})
        pq.write_table(table, f"vectors/x=a{index}/part.parquet")
        Path(f"metadata/x=a{index}/part.jsonl").write_text(text)
    dataset = open_dataset("vectors", "metadata")
    assert read_column(dataset) == ["'a0'", "'a1'"]
    assert [rows.ids[0] for _, _, rows in dataset.read_batches(1)] == [7, 8]
