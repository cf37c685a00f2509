"""How the importer finds shards, pairs them with metadata and reads their partitions."""

from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import sivf
from sivf.importer import import_dataset, open_dataset

SHARD_COUNT = 12
UUID = "3f2a9c1e-77b0-4d15-9a02-5c81e6d4f309"


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_shard(path: str, row_id: int, **columns) -> str:
    """Writes one row, whose vector equals its ID."""
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    if path.endswith(".npy"):
        np.save(path, [[row_id]])
    else:
        pq.write_table(pa.table({"id": [row_id], **columns}), path)
    return path


def read_rows(*arguments, **options) -> dict[int, tuple]:
    batches = [rows for _, _, rows in open_dataset(*arguments, **options).read_batches(2)]
    return {
        int(row_id): (rows.vectors[index, 0], *rows.attributes[index : index + 1])
        for rows in batches
        for index, row_id in enumerate(rows.ids)
    }


@pytest.mark.parametrize(
    "vector_pattern", ["img_emb_{0}", "vit_l14_{0:03}_768d", "train-{0:05}-of-00012"]
)
@pytest.mark.parametrize(
    "metadata_pattern",
    [
        "train-{0:05}-of-00012",
        "train-{0:05}-of-00012-{1:016x}",
        f"part-{{0:05}}-{UUID}-c000.snappy",
        f"part-{{0:05}}-{{2:08x}}{UUID[8:]}.c000.zstd",
        f"part-{{0:05}}-tid-4711-{UUID}-{{2}}-1-c000",
        "{0:05}",
        "metadata_{0}",
        "{0}/data",
    ],
)
def test_shards_are_paired_by_index_in_any_order(vector_pattern, metadata_pattern):
    vector_paths, metadata_paths = [], []
    for index in range(SHARD_COUNT):
        digest = 0x9E3779B97F4A7C15 * (index + 1) % 2**64
        stem = metadata_pattern.format(index, digest, digest >> 32)
        vector_paths.append(write_shard(f"v/{vector_pattern.format(index)}.npy", index))
        metadata_paths.append(write_shard(f"m/{stem}.parquet", index))
    expected = {index: (index,) for index in range(SHARD_COUNT)}
    assert read_rows("v", "m") == expected
    assert read_rows(sorted(vector_paths), metadata_paths[::-1]) == expected


def write_pairs(vector_stems: list[str], metadata_stems: list[str]) -> tuple[list[str], list[str]]:
    return (
        [write_shard(f"v/{stem}.npy", index) for index, stem in enumerate(vector_stems)],
        [write_shard(f"m/{stem}.parquet", index) for index, stem in enumerate(metadata_stems)],
    )


def test_words_distinguish_shards_with_equal_indexes():
    vector_paths, metadata_paths = write_pairs(
        ["emb_test_0", "emb_train_0", "emb_train_1"],
        ["test-00000-of-00001", "train-00000-of-00002", "train-00001-of-00002"],
    )
    assert read_rows(vector_paths, metadata_paths[::-1]) == {0: (0,), 1: (1,), 2: (2,)}


def test_order_of_a_glob_is_refused_beside_unnumbered_names():
    globbed, lettered = ["x_1", "x_10", "x_2"], ["aa", "ab", "ac"]
    for stems in ((globbed, lettered), (lettered, globbed)):
        with pytest.raises(sivf.InvalidArgumentError, match=r"x_10\.\w+ precedes .*x_2\."):
            open_dataset(*write_pairs(*stems))
    with pytest.raises(sivf.InvalidArgumentError, match="precedes"):
        open_dataset(*write_pairs(["10_x", "1_x", "2_x"], lettered))
    with pytest.raises(sivf.InvalidArgumentError, match="precedes"):
        open_dataset(*write_pairs(["10_x", "1_y", "2_z"], lettered))
    assert len(read_rows(*write_pairs(["x_09", "x_10", "y_01"], lettered))) == 3
    assert len(read_rows(*write_pairs(["x_1", "x_2", "x_10"], lettered))) == 3


def test_order_of_words_must_agree_with_the_explicit_order():
    vector_paths, metadata_paths = write_pairs(["en-de", "de-en"], ["en-de", "de-en"])
    assert read_rows(vector_paths, metadata_paths) == {0: (0,), 1: (1,)}
    with pytest.raises(sivf.InvalidArgumentError, match="one pair at a time"):
        open_dataset(vector_paths, metadata_paths[::-1])


def test_unrelated_names_are_paired_only_in_an_explicit_order():
    assert read_rows(*write_pairs(["shoes", "bags"], ["first", "second"])) == {0: (0,), 1: (1,)}
    with pytest.raises(sivf.InvalidArgumentError, match=r"bags\.npy: .* 0 metadata files"):
        open_dataset("v", "m")


@pytest.mark.parametrize(
    ("vector_stems", "metadata_stems", "message"),
    [
        (["e_0", "e_1"], ["m_1", "m_2"], "shard '0' is in the names of 1 vector files and 0"),
        (["en_0", "de_1"], ["de_0", "en_1"], "shard 'en 0'"),
        (["shoes", "bags"], ["bags", "hats"], "shard 'shoes'"),
        (["k=en/0", "k=en/1"], ["k=de/0", "k=de/1"], "partition is k=de, expected k=en"),
        (["img_emb_0"], ["train-00001-of-00002"], "shard index is 1, expected 0"),
    ],
)
def test_names_that_contradict_the_pairing_are_refused(vector_stems, metadata_stems, message):
    with pytest.raises(sivf.InvalidArgumentError, match=message):
        open_dataset(*write_pairs(vector_stems, metadata_stems))


def test_single_pair_is_refused_if_a_sibling_has_the_matching_shard():
    vector_paths, metadata_paths = write_pairs(
        ["vit_l14_3_768d", "vit_l14_4_768d", "sift_64", "sift_128"],
        ["items_2027_03", "items_2027_04"],
    )
    with pytest.raises(sivf.InvalidArgumentError, match=r"768d\.npy matches m/items_2027_03"):
        open_dataset(vector_paths[0], metadata_paths[1])
    assert read_rows(vector_paths[1], metadata_paths[1]) == {1: (1,)}
    assert read_rows(vector_paths[2], metadata_paths[0]) == {0: (2,)}


def test_ids_in_the_vector_file_are_used_and_verified():
    write_shard("vectors.parquet", 7, embedding=[[7.0]])
    pq.write_table(pa.table({"stock": [3]}), "metadata.parquet")
    assert read_rows("vectors.parquet", "metadata.parquet") == {7: (7, {"stock": 3})}
    write_shard("metadata.parquet", 8)
    with pytest.raises(sivf.InvalidArgumentError, match="row 0 has the ID 7, expected 8"):
        read_rows("vectors.parquet", "metadata.parquet")


def test_hive_partitions_and_float32_columns_are_searchable(client, name):
    frame = pd.DataFrame({"id": range(4), "language": ["en", "de", "a/b ü", None]})
    frame["year"] = [2024, 2025, 2025, 2**40]
    frame["rating"] = np.float32([4.0, 4.1, 4.2, np.nan])
    frame["weight"] = np.float16([0.1, 0.2, 0.3, 0.4])
    frame["embedding"] = [[float(index)] for index in range(4)]
    frame.to_parquet("data", partition_cols=["language", "year"])

    import_dataset(client, name, open_dataset("data"))

    articles = client.get_collection(name)
    for condition, expected_ids in [
        ({"field": "language", "in": ["de", "a/b ü"]}, [1, 2]),
        ({"field": "year", "gt": 2024}, [1, 2, 3]),
        ({"field": "rating", "eq": 4.1}, [1]),
        ({"field": "rating", "gte": 4.1}, [1, 2]),
        ({"field": "weight", "eq": np.float16(0.3)}, [2]),
    ]:
        assert articles.search([0], filter=condition).ids.tolist() == expected_ids, condition
    assert articles.get([3]).attributes == [{"year": 2**40, "weight": 0.39990234375}]


def test_every_parquet_file_below_a_directory_is_read(caplog):
    names = ["zip=007/a.parquet", "zip=10/000000_0", "_b.parquet", "more.parquet/c.pq"]
    paths = [f"run=1/data/{name}" for name in names]
    for index, path in enumerate(paths):
        write_shard(path, index, embedding=[[index]])
    write_shard("run=1/data/_temporary/0/d.parquet", 9, embedding=[[9]])
    Path("run=1/data/notes.txt").touch()
    expected = {0: (0, {"zip": "007"}), 1: (1, {"zip": "10"}), 2: (2, {}), 3: (3, {})}

    assert read_rows("run=1/data") == read_rows(paths) == expected
    assert "run=1/data/notes.txt" in caplog.text
    assert read_rows("run=1/data/zip=007") == {0: expected[0]}


def test_partitions_of_npy_shards_are_columns():
    write_shard("v/language=de/0.npy", 0)
    write_shard("v/language=en/0.npy", 1)
    expected = {0: (0, {"language": "de"}), 1: (1, {"language": "en"})}
    assert read_rows("v") == expected
    write_shard("m/language=de/0.parquet", 0)
    write_shard("m/language=en/0.parquet", 1)
    assert read_rows("v", "m") == expected


@pytest.mark.parametrize(
    ("file_name", "message"),
    [
        ("1.fvecs", r"formats \['.fvecs', '.npy'\]"),
        ("_delta_log", "may contain deleted rows"),
        ("metadata/v2.metadata.json", "may contain deleted rows"),
    ],
)
def test_directory_that_cannot_be_read_completely_is_refused(file_name, message):
    write_shard("v/0.npy", 0)
    Path("v/metadata").mkdir()
    Path("v", file_name).touch()
    with pytest.raises(sivf.InvalidArgumentError, match=message):
        open_dataset("v")


def test_directory_that_is_reached_twice_is_refused():
    write_shard("v/2027/0.npy", 0)
    with pytest.raises(sivf.InvalidArgumentError, match="would be imported twice"):
        open_dataset(["v", "v/2027"])
    Path("v/latest").symlink_to("2027")
    with pytest.raises(sivf.InvalidArgumentError, match="v/2027 is the same directory as v/latest"):
        open_dataset("v")
    assert read_rows("v/latest") == {0: (0,)}


CSV_TEXT = f""",id,zip,country,price,day,active
0,{2**64 - 1},007,NA,4.1,2024-01-31,true
1,1,10,,NA,,false
"""
JSON_LINES = f"""{{"id": "{2**64 - 1}", "zip": "007", "country": "NA", "price": 4.1, "day": "2024-01-31", "active": true}}
{{"id": "1", "zip": "10", "price": null, "active": false}}
"""  # noqa: E501
TEXT_FILES = {
    "plain.csv": CSV_TEXT,
    "windows.CSV": "\ufeff" + CSV_TEXT.replace("\n", "\r\n\r\n"),
    "tabs.tsv": CSV_TEXT.replace(",", "\t"),
    "lines.jsonl": JSON_LINES,
}


@pytest.mark.parametrize("file_name", TEXT_FILES)
def test_text_metadata_keeps_ids_and_codes(file_name):
    np.save("vectors.npy", [[0], [1]])
    Path(file_name).write_text(TEXT_FILES[file_name])
    first = {"zip": "007", "country": "NA", "price": 4.1, "day": "2024-01-31", "active": True}
    expected = {2**64 - 1: (0, first), 1: (1, {"zip": "10", "active": False})}
    assert read_rows("vectors.npy", file_name) == read_rows(".", ".") == expected


@pytest.mark.parametrize(
    ("file_name", "content", "message"),
    [
        ("m.csv", b"id;price|stock\n0;4|1\n", "expected the delimiter ','"),
        ("m.csv", b"Title\nid,price\n0,4\n", "with a header line and the delimiter ','"),
        ("m.csv", b"id,name\n0,\xe9\n", "expected UTF-8"),
        ("m.csv", b"id,id\n0,1\n", "are not unique"),
        ("m.csv", b"id, name\n0, hat\n", "spaces around its delimiters"),
        ("m.csv", b'id,price\n0,"1,200"\n', "'price' has the number '1,200'"),
        ("m.tsv", b"id\tprice\n0\t-4,5\n", "'price' has the number '-4,5'"),
        ("m.xlsx", b"", "the extension is '.xlsx'"),
    ],
)
def test_ambiguous_text_metadata_names_the_cause(file_name, content, message):
    Path(file_name).write_bytes(content)
    with pytest.raises(sivf.InvalidArgumentError, match=message):
        open_dataset(write_shard("vectors.npy", 0), file_name)


def test_only_a_selected_column_of_numbers_is_refused_for_its_commas():
    np.save("vectors.npy", [[0], [1], [2]])
    Path("m.csv").write_text('price,sizes\n950,"1,200"\n,"38,40,42"\n"1,200.50",\n')
    with pytest.raises(sivf.InvalidArgumentError, match=r"'price' has the number '1,200\.50'"):
        open_dataset("vectors.npy", "m.csv")
    expected = {0: (0, {"sizes": "1,200"}), 1: (1, {"sizes": "38,40,42"}), 2: (2, {})}
    assert read_rows("vectors.npy", "m.csv", attribute_columns=["sizes"]) == expected


GRID = [(0, 0), (0, 1), (1, 0), (1, 1)]


def write_grid(vector_pattern: str, metadata_pattern: str) -> tuple[list[str], list[str]]:
    return write_pairs(
        [vector_pattern.format(*numbers) for numbers in GRID],
        [metadata_pattern.format(*numbers) for numbers in GRID],
    )


@pytest.mark.parametrize(
    "patterns",
    [
        ("gpu{0}/batch{1}", "batch{1}_gpu{0}"),
        ("emb_{0}_{1}", "meta_{0}_{1}"),
    ],
)
def test_numbers_that_follow_the_same_word_correspond(patterns):
    write_grid(*patterns)
    rows = read_rows("v", "m", attribute_columns=[])
    assert rows == {index: (index,) for index in range(4)}


def test_one_common_word_that_contradicts_the_positions_needs_an_explicit_order():
    paths = write_grid("gpu{0}/batch{1}", "batch={1}/part-{0}")
    with pytest.raises(sivf.InvalidArgumentError, match="several pairings match"):
        open_dataset("v", "m", attribute_columns=[])
    assert read_rows(*paths, attribute_columns=[]) == {index: (index,) for index in range(4)}


def test_word_with_two_meanings_does_not_transpose_directories():
    paths = write_grid("gpu{0}/part_{1}", "part_{0}/chunk_{1}")
    with pytest.raises(sivf.InvalidArgumentError, match=r"several pairings match.*one pair"):
        open_dataset("v", "m")
    for index, pair in enumerate(zip(*paths, strict=True)):
        assert read_rows(*pair) == {index: (index,)}


def test_numbers_without_common_words_need_an_explicit_order():
    paths = write_grid("rank{0}/step{1}", "batch{1}_gpu{0}")
    with pytest.raises(sivf.InvalidArgumentError, match="several pairings match"):
        open_dataset("v", "m")
    assert read_rows(*paths) == {index: (index,) for index in range(4)}


def test_directories_of_different_shards_are_refused():
    write_grid("gpu{0}/batch{1}", "gpu{0}/batch{1}")
    with pytest.raises(sivf.InvalidArgumentError, match="matches m/gpu0/batch0"):
        open_dataset("v/gpu0", "m/gpu1")
    assert read_rows("v/gpu1", "m/gpu1") == {2: (2,), 3: (3,)}


def test_number_after_the_last_dot_orders_and_pairs_shards():
    numbers = [1, 2, 10]
    for index, number in enumerate(numbers):
        write_shard(f"v/shard.{number}/emb.npy", index)
        write_shard(f"m/part.{number}", index)
    expected = {index: (index,) for index in range(3)}
    assert read_rows("v") == expected
    vector_paths = [f"v/shard.{number}/emb.npy" for number in numbers]
    assert read_rows(vector_paths, ["m/part.1", "m/part.10", "m/part.2"]) == expected


@pytest.mark.parametrize("argument", ["export", "export/country=de", "germany"])
def test_partition_key_above_a_subdirectory_is_a_column(argument):
    Path("germany").symlink_to("export/country=de")
    write_shard("export/country=de/img_emb/0.npy", 0)
    write_shard("export/country=de/metadata/0.parquet", 0)
    assert read_rows(argument, argument) == {0: (0, {"country": "de"})}


def test_unequal_partition_keys_above_the_arguments_are_refused():
    paths = write_shard("country=de/emb/0.npy", 0), write_shard("country=fr/meta/0.parquet", 0)
    with pytest.raises(sivf.InvalidArgumentError, match="country=fr, expected country=de"):
        open_dataset(*paths)


@pytest.mark.parametrize("log_name", ["_delta_log", "metadata/v2.metadata.json", "_spark_metadata"])
@pytest.mark.parametrize("argument", ["table/data/k=1", "table/data/k=1/0.parquet", "link"])
def test_part_of_a_table_with_a_log_is_refused(log_name, argument):
    write_shard("table/data/k=1/0.parquet", 0, embedding=[[0]])
    Path("link").symlink_to("table/data")
    Path("table", log_name).mkdir(parents=True)
    with pytest.raises(sivf.InvalidArgumentError, match="may contain deleted rows"):
        open_dataset(argument)


@pytest.mark.parametrize("make_link", [Path.symlink_to, Path.hardlink_to])
def test_file_that_is_reached_twice_is_refused(make_link):
    path = Path(write_shard("v/0.npy", 0)).absolute()
    make_link(Path("v/latest.npy"), path)
    for arguments in ("v", [path, path]):
        with pytest.raises(sivf.InvalidArgumentError, match="is the same file as"):
            open_dataset(arguments)


@pytest.mark.parametrize(
    "file_name", ["0.parquet.bak", "0.parquet.a81f", "1.tmp", "_tmp/0.parquet"]
)
def test_copy_beside_the_shards_is_refused_unless_it_is_named(file_name):
    write_shard("v/0.parquet.gzip", 0, embedding=[[0]])
    path = write_shard(f"v/{file_name}", 1, embedding=[[1]])
    with pytest.raises(sivf.InvalidArgumentError, match=f"{file_name} may be a backup"):
        open_dataset("v")
    assert read_rows(path) == {1: (1,)}


def test_word_before_a_run_of_numbers_does_not_label_its_first_number():
    paths = write_grid("gpu{0}/part_{1}", "part_{0}_{1}")
    with pytest.raises(sivf.InvalidArgumentError, match="several pairings match"):
        open_dataset("v", "m")
    assert read_rows(*paths) == {index: (index,) for index in range(4)}


def test_one_common_word_does_not_override_an_explicit_order():
    with pytest.raises(sivf.InvalidArgumentError, match="several pairings match"):
        open_dataset(*write_grid("gpu{0}/part_{1}", "part_{0}/chunk_{1}"))


@pytest.mark.parametrize(
    ("patterns", "vector_index", "metadata_index"),
    [(("emb_{0}_{1}", "meta_{0}_{1}"), 1, 2), (("run{0}/emb_{1}", "meta_{1}"), 2, 3)],
)
def test_single_pair_is_refused_if_a_sibling_matches_exactly(
    patterns, vector_index, metadata_index
):
    vector_paths, metadata_paths = write_grid(*patterns)
    with pytest.raises(sivf.InvalidArgumentError, match="two files of one shard"):
        open_dataset(vector_paths[vector_index], metadata_paths[metadata_index])
    assert read_rows(vector_paths[2], metadata_paths[2]) == {2: (2,)}


def test_npy_file_that_is_named_after_a_parquet_file_is_no_copy():
    write_pairs(["0.parquet", "1.parquet"], ["0", "1"])
    assert read_rows("v", "m") == {0: (0,), 1: (1,)}


def write_vector_shards(*stems: str) -> list[str]:
    return [write_shard(f"v/{stem}.npy", index) for index, stem in enumerate(stems)]


@pytest.mark.parametrize(
    "stems",
    [
        ["a-0-of-2", "a-1-of-2", "b-0-of-1"],
        ["1_of_2", "2_of_2"],
        ["a-0-of-2-0f1e2d3c", "a-1-of-2-4b5a6978"],
        ["a-0-of-2-T1201", "a-1-of-2-T1207"],
        ["disk0/a-0-of-2", "disk1/a-1-of-2"],
        ["en/0-of-1", "de/0-of-2", "de/1-of-2"],
        ["0-of-2/a", "0-of-2/b", "1-of-2/a"],
    ],
)
def test_complete_sets_of_shards_are_read(stems):
    paths = write_vector_shards(*stems)
    assert open_dataset("v").row_count == open_dataset(paths).row_count == len(stems)


@pytest.mark.parametrize(
    ("stems", "message"),
    [
        (["train-00000-of-00003", "train-00002-of-00003"], "shard train-00001-of-00003 is missing"),
        (["a-0-of-3", "a-1-of-3"], "shard a-2-of-3 is missing"),
        (["2_of_3", "3_of_3"], "shard 1_of_3 is missing"),
        (["part1of3", "part3of3"], "shard part2of3 is missing"),
        (["a-0-of-2", "b-1-of-2"], "shard a-1-of-2 is missing"),
        (["a-0-of-2", "a-1-of-2", "a-1-of-2 (1)"], r"beside .*a-1-of-2 \(1\)"),
        (["en/0-of-2", "de/0-of-2", "de/1-of-2"], "shard 1-of-2 is missing beside .*en/0-of-2"),
        (["0-of-3/a", "2-of-3/a"], "shard 1-of-3 is missing"),
    ],
)
def test_missing_shard_is_named_for_a_directory_and_a_glob(stems, message):
    for arguments in ("v", write_vector_shards(*stems)):
        with pytest.raises(sivf.InvalidArgumentError, match=message):
            open_dataset(arguments)
        assert open_dataset(arguments, allow_missing_shards=True).row_count == len(stems)


def test_omitted_directory_of_a_shard_counts_only_with_its_file():
    *paths, omitted_path, _ = write_vector_shards(
        "0-of-3/emb0", "2-of-3/emb2", "1-of-3/emb1", "1-of-3/ids1"
    )
    assert open_dataset(paths).row_count == 2
    Path(omitted_path).rename(f"{omitted_path}.tmp")
    with pytest.raises(sivf.InvalidArgumentError, match="shard 1-of-3 is missing"):
        open_dataset(paths)


def test_missing_metadata_shard_is_named():
    write_pairs(["emb_0", "emb_1"], ["train-0-of-3", "train-1-of-3"])
    with pytest.raises(sivf.InvalidArgumentError, match="shard train-2-of-3 is missing"):
        open_dataset("v", "m")


@pytest.mark.parametrize(
    "stems", [["a-0-of-1", "a-0-of-2", "a-1-of-2"], ["0-of-1-0f1e2d3c", "0-of-1-4b5a6978"]]
)
def test_mixed_sets_of_shards_are_refused(stems):
    for arguments in ("v", write_vector_shards(*stems)):
        with pytest.raises(sivf.InvalidArgumentError, match=f"{stems[1]}.* different sets"):
            open_dataset(arguments, allow_missing_shards=True)


def test_one_shard_or_a_part_of_a_complete_set_may_be_named():
    paths = write_vector_shards("a-0-of-3", "a-1-of-3", "a-2-of-3", "a-0-of-2")
    assert open_dataset([paths[0], paths[2]]).row_count == 2
    assert open_dataset(paths[3]).row_count == 1


def test_two_shards_of_one_kind_are_no_pair():
    paths = [write_shard(f"a-{index}.parquet", index, embedding=[[1]]) for index in range(2)]
    with pytest.raises(sivf.InvalidArgumentError, match="differ only in numbers"):
        open_dataset(*paths)
