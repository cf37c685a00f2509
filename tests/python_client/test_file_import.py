"""The `sivf-import` command."""

import json
import os
import signal
import subprocess
import sys
import threading
import urllib.request
from decimal import Decimal
from pathlib import Path

import h5py
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import sivf
from sivf.importer import ImportOptions, import_dataset, open_dataset
from support.cluster import COMMAND_TIMEOUT_S
from support.oracle import generate_vectors
from support.waiting import wait_until

SHARD_ROWS = 100
VECTORS = generate_vectors(3 * SHARD_ROWS, 4, seed=1).astype(np.float16)
IDS = np.arange(len(VECTORS), dtype=np.uint64) + np.uint64(2**63)
SHARD_ARGUMENTS = ("vectors", "--metadata", "metadata", "--max-part-rows", "16")
PART_COUNT = 21


def get_attributes(row: int) -> dict:
    return {
        "category": f"é{row % 3}",
        "active": row % 2 == 0,
        **({"stock": row} if row % 5 else {}),
    }


def write_metadata(path: Path, first_row: int, **columns) -> None:
    rows = range(first_row, first_row + SHARD_ROWS)
    defaults = {
        key: [get_attributes(row).get(key) for row in rows]
        for key in ("category", "active", "stock")
    }
    table = {"id": IDS[rows], **defaults, **columns}
    table = pa.table({key: values for key, values in table.items() if values is not None})
    pq.write_table(table, path, row_group_size=37, write_page_checksum=True)


@pytest.fixture(autouse=True)
def shard_directory(tmp_path, monkeypatch):
    """The working directory, with shards whose numeric order is not their lexical order."""
    monkeypatch.chdir(tmp_path)
    for directory in ("vectors", "metadata"):
        Path(directory).mkdir()
    for index, number in enumerate((8, 9, 10)):
        first_row = index * SHARD_ROWS
        np.save(f"vectors/v_{number}.npy", VECTORS[first_row : first_row + SHARD_ROWS])
        write_metadata(Path(f"metadata/m_{number}.parquet"), first_row)


@pytest.fixture
def start_import(proxy, name):
    def start(*arguments: str) -> subprocess.Popen[str]:
        # A shell starts background jobs with SIGINT ignored, which the import would inherit.
        command = ["env", "--default-signal=INT", sys.executable, "-m", "sivf._import_command"]
        command += [*arguments, "--endpoint", proxy.endpoint, "--collection", name]
        environment = {**os.environ, "PYTHONPATH": str(Path(sivf.__file__).parents[1])}
        return subprocess.Popen(
            command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    return start


@pytest.fixture
def run_import(start_import):
    def run(*arguments: str, expected_status: int = 0) -> str:
        process = start_import(*arguments)
        output, _ = process.communicate(timeout=COMMAND_TIMEOUT_S)
        assert process.returncode == expected_status, output
        assert "Traceback" not in output
        assert not list(Path().glob("sivf-import-*"))
        return output

    return run


def assert_imported(products: sivf.Collection, ids=IDS, has_attributes: bool = True) -> None:
    rows = products.get(ids)
    np.testing.assert_array_equal(rows.vectors, VECTORS)
    assert rows.attributes == [get_attributes(i) if has_attributes else {} for i in range(len(ids))]
    assert products.describe()["row_count"] == len(ids)


def list_part_indexes(proxy) -> set[int]:
    return {int(path.rpartition("/")[2]) for path, _ in proxy.requests if "/parts/" in path}


def test_float16_shards_with_metadata_are_searchable_by_attribute(run_import, client, name):
    output = run_import(*SHARD_ARGUMENTS, "--metric", "cosine")

    assert "uploading: 100%" in output
    assert "Imported 300 rows of dimension 4" in output
    assert_imported(products := client.get_collection(name))
    schema = {"category": "keyword", "active": "bool", "stock": "integer"}
    assert products.describe()["attributes"] == schema
    result = products.search(VECTORS[0], filter={"field": "stock", "eq": 251})
    assert result.ids.tolist() == [IDS[251]]


def test_shards_as_other_tools_save_them_give_the_same_rows(client, name):
    np.save("vectors/v_8.npy", np.asfortranarray(VECTORS[:100].astype(">f8")))
    Path("vectors/v_9.npy").rename("vectors/V_9.NPY")
    np.save("vectors/v_11.npy", np.empty((0, 4)))
    pq.write_table(pa.table({}), "metadata/m_11.parquet")
    Path("metadata/._m_8.parquet").write_bytes(b"resource fork")
    stock = [get_attributes(row).get("stock", np.nan) * 1.0 for row in range(100, 200)]
    category = pa.array([get_attributes(row)["category"] for row in range(100, 200)])
    columns = {"id": list(map(str, IDS[100:200])), "__index_level_0__": list(range(100))}
    columns |= {"stock": stock, "category": category.dictionary_encode()}
    write_metadata(Path("metadata/m_9.parquet"), 100, **columns)

    import_dataset(client, name, open_dataset("vectors", "metadata"))

    assert_imported(client.get_collection(name))


def test_decimal_columns_become_float_or_integer_attributes(client, name):
    columns = {
        "id": [1, 2, 3],
        "vector": VECTORS[:3].tolist(),
        "price": pa.array([Decimal("19.99"), Decimal("20.00"), None], pa.decimal128(9, 2)),
        "serial": pa.array([2**53, 2**53 + 1, 0], pa.decimal128(38, 0)),
    }
    pq.write_table(pa.table(columns), "products.parquet")

    import_dataset(client, name, open_dataset("products.parquet"))

    products = client.get_collection(name)
    assert products.describe()["attributes"] == {"price": "float", "serial": "integer"}
    for field, value, row_id in [("price", 19.99, 1), ("price", 20, 2), ("serial", 2**53 + 1, 2)]:
        result = products.search(VECTORS[0], filter={"field": field, "eq": value})
        assert result.ids.tolist() == [row_id]


def test_consecutive_ids_follow_the_shard_numbers_and_never_overwrite(run_import, client, name):
    run_import("vectors")
    assert_imported(client.get_collection(name), range(300), has_attributes=False)
    assert "could overwrite" in run_import("vectors", expected_status=1)
    output = run_import("vectors", "--metric", "dot", "--first-id", "300", expected_status=1)
    assert "the metric dot, expected l2" in output
    assert "are not attributes of collection" in run_import(*SHARD_ARGUMENTS, expected_status=1)
    run_import(*SHARD_ARGUMENTS, "--attributes", "", "--first-id", "300")
    np.testing.assert_array_equal(client.get_collection(name).get(range(300, 600)).vectors, VECTORS)


def test_repeated_attributes_options_accumulate(run_import, client, name):
    run_import(*SHARD_ARGUMENTS, "--attributes", "category", "--attributes", "stock")
    assert set(client.get_collection(name).describe()["attributes"]) == {"category", "stock"}


def test_ids_that_restart_in_a_shard_are_refused_unless_allowed(run_import, client, name):
    write_metadata(LAST_METADATA, 0)
    assert "100 rows repeat an ID of column 'id'" in run_import(*SHARD_ARGUMENTS, expected_status=1)
    run_import(*SHARD_ARGUMENTS, "--allow-repeated-ids")
    rows = client.get_collection(name).get(IDS)
    np.testing.assert_array_equal(rows.vectors, np.vstack([VECTORS[200:], VECTORS[100:200]]))


def test_unwritable_state_file_cancels_the_job(run_import):
    output = run_import(*SHARD_ARGUMENTS, "--state-file", "absent/state.json", expected_status=1)
    assert "absent/state.json" in output
    assert "No row was imported." in output


@pytest.mark.parametrize(
    "vector_type", [pa.list_(pa.float32()), pa.large_list(pa.float64()), pa.list_(pa.float16(), 4)]
)
def test_parquet_vectors(client, name, vector_type):
    Path("data").mkdir()
    for index in range(3):
        values = VECTORS[100 * index : 100 * (index + 1)]
        column = pa.FixedSizeListArray.from_arrays(values.ravel(), 4).cast(vector_type)
        write_metadata(Path(f"data/train-{index}-of-3.parquet"), 100 * index, emb=column)
    import_dataset(client, name, open_dataset("data"), ImportOptions(max_part_rows=16))
    assert_imported(client.get_collection(name))


def write_range_indexed_table(ids: range, name: str | None = "id", **columns) -> None:
    """Writes the index as `DataFrame.set_index(name).to_parquet()` does for equally spaced IDs."""
    index = {"kind": "range", "name": name, "start": ids.start, "stop": ids.stop, "step": ids.step}
    metadata = {"pandas": json.dumps({"index_columns": [index]})}
    table = pa.table({"emb": VECTORS.tolist(), **columns}, metadata=metadata)
    pq.write_table(table, "data.parquet", row_group_size=37)


@pytest.mark.parametrize(
    ("index_name", "columns", "expected_ids"),
    [("id", {}, range(1000, 1600, 2)), (None, {}, range(300)), ("id", {"id": IDS}, IDS)],
)
def test_named_pandas_range_index_is_a_column(client, name, index_name, columns, expected_ids):
    write_range_indexed_table(range(1000, 1600, 2), index_name, **columns)
    import_dataset(client, name, open_dataset("data.parquet"), ImportOptions(max_part_rows=16))
    assert_imported(client.get_collection(name), expected_ids, has_attributes=False)


def test_pandas_range_index_of_another_length_is_refused():
    write_range_indexed_table(range(1000, 1100))
    with pytest.raises(sivf.InvalidArgumentError, match="index 'id' has 100 values, expected 300"):
        open_dataset("data.parquet")


def test_default_id_column_has_any_letter_case_but_is_unique(client, name):
    pq.write_table(pa.table({"emb": VECTORS.tolist(), "ID": IDS}), "data.parquet")
    import_dataset(client, name, open_dataset("data.parquet"))
    assert_imported(client.get_collection(name), has_attributes=False)

    write_metadata(LAST_METADATA, 200, Id=IDS[:100])
    with pytest.raises(sivf.InvalidArgumentError, match=r"ID columns \['id', 'Id'\]"):
        open_dataset("vectors", "metadata")


def write_hdf5(distance: str = "angular") -> None:
    with h5py.File("data.hdf5", "w") as file:
        file.attrs["distance"] = distance
        file["train"], file["test"] = VECTORS.astype(np.float32), VECTORS[:5]


def test_ann_benchmarks_file_sets_the_metric(run_import, client, name):
    write_hdf5()
    run_import("data.hdf5", "--max-part-rows", "64")
    assert_imported(client.get_collection(name), range(300), has_attributes=False)
    assert client.get_collection(name).describe()["metric"] == "cosine"


def resize_file(path: str, byte_count: int) -> None:
    os.truncate(path, os.path.getsize(path) + byte_count)


def corrupt_last_metadata() -> None:
    content = bytearray(LAST_METADATA.read_bytes())
    content[pq.read_metadata(LAST_METADATA).row_group(0).column(0).data_page_offset - 1] ^= 1
    LAST_METADATA.write_bytes(content)


def replace_last_vector(value: float) -> None:
    np.save(LAST_VECTORS, np.vstack([VECTORS[200:299], np.full(4, value)]))


def replace_last_value(column: str, value, other_value) -> None:
    write_metadata(LAST_METADATA, 200, **{column: [other_value] * 99 + [value]})


LAST_VECTORS, LAST_METADATA = Path("vectors/v_10.npy"), Path("metadata/m_10.parquet")
INVALID_SHARDS = {
    "v_10.npy: the file is truncated: it has 927": lambda: resize_file(LAST_VECTORS, -1),
    "v_10.npy: the file has trailing data": lambda: resize_file(LAST_VECTORS, 8),
    "v_10.npy: the file is unreadable": lambda: LAST_VECTORS.write_bytes(b""),
    "v_10.npy: the vectors have dtype object": lambda: np.save(LAST_VECTORS, np.full((1, 4), None)),
    "v_10.npy: the dimension is 5, expected 4": lambda: np.save(LAST_VECTORS, np.ones((100, 5))),
    "v_10.npy: component 0 of row 99 is inf": lambda: replace_last_vector(np.inf),
    "v_10.npy: row 99 is a zero vector": lambda: replace_last_vector(0),
    "m_10.parquet: the file has 100 rows, expected 99": lambda: np.save(LAST_VECTORS, VECTORS[:99]),
    "m_10.parquet: the file is unreadable, truncated": lambda: resize_file(LAST_METADATA, -1),
    "m_10.parquet: .* CRC checksum": corrupt_last_metadata,
    "m_10.parquet: column 'id' is null in row 99": lambda: replace_last_value("id", None, 1),
    "m_10.parquet: .* not a uint64: .*-1": lambda: replace_last_value("id", -1, 1),
    "m_10.parquet: .* not a uint64: .*1.5": lambda: replace_last_value("id", 1.5, 1.0),
    "m_10.parquet: the ID column 'id' has type bool": lambda: replace_last_value("id", True, True),
    "m_10.parquet: .* row 99 has 1025 bytes": lambda: replace_last_value(
        "category", "x" * 1025, ""
    ),
    "m_10.parquet: column 'stock' has type keyword": lambda: replace_last_value("stock", "1", "1"),
    "m_10.parquet: column 'stock' has type list": lambda: replace_last_value("stock", [1.5], [1.5]),
    r"m_10.parquet: column 'stock' has type integer\[\]": lambda: replace_last_value(
        "stock", [1], [1]
    ),
    "m_10.parquet: there is no column 'stock'": lambda: write_metadata(
        LAST_METADATA, 0, stock=None
    ),
    "v_10.npy: its shard '10' .* 0 metadata files": lambda: LAST_METADATA.rename(
        "metadata/m_11.parquet"
    ),
    "there are 2 metadata files, expected 3": LAST_METADATA.unlink,
}


@pytest.mark.parametrize("message", INVALID_SHARDS)
def test_invalid_last_shard_names_the_cause_and_creates_nothing(client, name, message):
    INVALID_SHARDS[message]()
    options = ImportOptions(metric="cosine", max_part_rows=16)
    with pytest.raises(sivf.InvalidArgumentError, match=message):
        import_dataset(client, name, open_dataset("vectors", "metadata"), options)
    assert name not in client.list_collections()


@pytest.mark.parametrize(
    ("last_vector", "message"),
    [
        (None, "column 'emb' is null in row 99"),
        ([1.0], "row 99 has dimension 1, expected 2"),
        ([1.0, None], "component 1 of row 99 is nan"),
    ],
)
def test_invalid_parquet_vector_names_its_row(client, name, last_vector, message):
    replace_last_value("emb", last_vector, [1.0, 2.0])
    with pytest.raises(sivf.InvalidArgumentError, match=message):
        import_dataset(client, name, open_dataset(LAST_METADATA), ImportOptions(max_part_rows=16))
    assert name not in client.list_collections()


def test_invalid_hdf5_file_names_the_cause(run_import, client, name):
    write_hdf5("jaccard")
    assert "'distance' is 'jaccard'" in run_import("data.hdf5", expected_status=1)
    resize_file("data.hdf5", -1)
    assert "truncated file" in run_import("data.hdf5", expected_status=1)
    assert name not in client.list_collections()


@pytest.fixture
def interrupt_import(start_import, proxy):
    """Signals an import once the node has handled the request with the given path suffix."""

    def interrupt(path_suffix: str, signal_number: int = signal.SIGKILL, options=()) -> str:
        is_started = threading.Event()
        proxy.drop_next_response(
            path_suffix, lambda: is_started.wait() and process.send_signal(signal_number)
        )
        process = start_import(*SHARD_ARGUMENTS, *options)
        is_started.set()
        output, _ = process.communicate(timeout=COMMAND_TIMEOUT_S)
        assert process.returncode != 0, output
        proxy.requests.clear()
        return output

    return interrupt


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGINT])
def test_interrupted_upload_resumes_without_repeating_parts(
    interrupt_import, run_import, proxy, client, name, signal_number
):
    output = interrupt_import("/parts/12", signal_number)
    assert ("Repeat the import to resume it" in output) == (signal_number == signal.SIGINT)
    assert client.get_collection(name).describe()["row_count"] == 0

    run_import(*SHARD_ARGUMENTS)

    # Part 12 starts only once part 8 is recorded, because 4 parts are uploaded concurrently.
    assert 9 <= min(list_part_indexes(proxy)) <= 12
    assert_imported(client.get_collection(name))


def test_resumed_import_reports_a_row_that_a_later_write_hides(
    interrupt_import, start_import, client, name
):
    interrupt_import("/parts/12")
    (products := client.get_collection(name)).delete(IDS[-1:])
    process = start_import(*SHARD_ARGUMENTS)
    output, _ = process.communicate(timeout=COMMAND_TIMEOUT_S)

    assert process.returncode == 1
    assert f"row {IDS[-1]} was changed or deleted since" in output
    assert products.describe()["row_count"] == len(IDS) - 1


def test_import_interrupted_after_its_commit_uploads_nothing(
    interrupt_import, run_import, proxy, client, name
):
    interrupt_import("/commit")
    run_import(*SHARD_ARGUMENTS)
    assert not list_part_indexes(proxy)
    assert_imported(client.get_collection(name))


@pytest.mark.parametrize("cause", ["modified_file", "failed_job"])
def test_outdated_state_restarts_the_upload(
    interrupt_import, run_import, proxy, client, collection, cause
):
    if cause == "modified_file":
        np.save("vectors/v_8.npy", -VECTORS[:100])
    interrupt_import("/parts/12")
    if cause == "modified_file":
        np.save("vectors/v_8.npy", VECTORS[:100])
    else:
        job_id = json.loads(next(Path().glob("sivf-import-*.json")).read_text())["job_id"]
        collection.client.call("DELETE", f"/v1/jobs/{job_id}")

    run_import(*SHARD_ARGUMENTS)

    assert list_part_indexes(proxy) == set(range(PART_COUNT))
    assert_imported(client.get_collection(collection.name))


def test_import_is_not_resumed_without_allow_repeated_ids(interrupt_import, run_import):
    write_metadata(LAST_METADATA, 0)
    interrupt_import("/parts/12", options=["--allow-repeated-ids"])
    output = run_import(*SHARD_ARGUMENTS, expected_status=1)
    assert "100 rows repeat an ID" in output


@pytest.mark.parametrize("is_job_listed", [True, False])
def test_state_of_a_published_import_succeeds_only_while_its_rows_are_stored(
    interrupt_import, start_import, run_import, client, collection, is_job_listed
):
    interrupt_import("/commit")
    (state_file,) = Path().glob("sivf-import-*.json")
    state = state_file.read_text()
    job_path = f"/v1/jobs/{json.loads(state)['job_id']}"
    wait_until(lambda: collection.client.call("GET", job_path)["state"] == "succeeded", "the job")
    if not is_job_listed:
        prefix = json.loads(state)["job_id"].rpartition("-")[0]
        state_file.write_text(state := json.dumps({**json.loads(state), "job_id": f"{prefix}-1"}))
    LAST_VECTORS.chmod(0o400)
    run_import(*SHARD_ARGUMENTS)

    state_file.write_text(state)
    (products := client.get_collection(collection.name)).delete(IDS[-1:])
    process = start_import(*SHARD_ARGUMENTS)
    output, _ = process.communicate(timeout=COMMAND_TIMEOUT_S)

    assert process.returncode == 1
    assert f"row {IDS[-1]} was changed or deleted since" in output
    assert products.describe()["row_count"] == len(IDS) - 1


def test_import_of_other_files_does_not_cancel_an_unfinished_job(
    interrupt_import, start_import, run_import, proxy
):
    interrupt_import("/parts/12")
    np.save("other.npy", VECTORS[:1])
    process = start_import("other.npy", "--first-id", "0")
    output, _ = process.communicate(timeout=COMMAND_TIMEOUT_S)
    assert process.returncode == 0, output
    proxy.requests.clear()
    run_import(*SHARD_ARGUMENTS)
    assert 0 not in list_part_indexes(proxy)


def test_file_modified_during_the_upload_publishes_nothing(run_import, proxy, client, name):
    proxy.drop_next_response("/parts/0", lambda: replace_last_vector(1))
    output = run_import(*SHARD_ARGUMENTS, expected_status=1)
    assert "modified during the import\nNo row was imported." in output
    assert client.get_collection(name).describe()["row_count"] == 0


def test_delete_during_the_check_wins_and_the_job_is_renewed(proxy, name, monkeypatch):
    monkeypatch.setattr("sivf.importer.job.JOB_RENEWAL_INTERVAL_S", 0)
    with sivf.Client(proxy.endpoint) as client:
        products = client.create_collection(name, 4)

        def delete_row(progress) -> None:
            if progress.stage == "checking":
                products.delete([7])

        dataset = open_dataset("vectors", first_id=0)
        import_dataset(client, name, dataset, ImportOptions(report_progress=delete_row))

        assert products.get([6, 7, 8]).ids.tolist() == [6, 8]
    assert proxy.get_bodies("/renew")


def test_delete_while_the_files_are_opened_wins(client, name):
    products = client.create_collection(name, 4)

    def open_files():
        products.delete([7])
        return open_dataset("vectors", first_id=0)

    import_dataset(client, name, open_files)

    assert products.get([6, 7, 8]).ids.tolist() == [6, 8]


def test_delete_while_the_files_are_opened_wins_over_default_ids(client, name):
    products = client.create_collection(name, 4)

    def open_files():
        products.delete([7])
        return open_dataset("vectors")

    import_dataset(client, name, open_files)

    assert products.get([6, 7, 8]).ids.tolist() == [6, 8]


def test_import_is_refused_after_a_write_to_a_collection_that_was_absent(client, name):
    def open_files():
        client.create_collection(name, 4).delete([7])
        return open_dataset("vectors", first_id=0)

    with pytest.raises(sivf.AlreadyExistsError, match="exists with upserts or deletes"):
        import_dataset(client, name, open_files)

    assert client.get_collection(name).describe()["row_count"] == 0


def test_second_of_two_imports_with_default_ids_is_refused(client, name):
    products = client.create_collection(name, 4)

    def import_other_rows(progress) -> None:
        if products.describe()["row_count"] == 0:
            import_dataset(client, name, open_dataset("vectors/v_10.npy"))

    options = ImportOptions(report_progress=import_other_rows)
    with pytest.raises(sivf.SivfError, match="another import or restore was published first"):
        import_dataset(client, name, open_dataset("vectors"), options)

    assert products.describe()["row_count"] == SHARD_ROWS


def test_file_that_does_not_open_leaves_no_unfinished_job(run_import, proxy, client, name):
    client.create_collection(name, 4)
    Path("broken.npy").write_bytes(b"not an array")

    assert "broken.npy" in run_import("broken.npy", expected_status=1)

    (job_path,) = (path for path, _ in proxy.requests if path.startswith("/v1/jobs/"))
    with urllib.request.urlopen(proxy.endpoint + job_path) as response:
        assert json.load(response)["state"] == "failed"


@pytest.mark.parametrize("redirection", [">&-", "2>&-"])
def test_import_succeeds_with_a_closed_output(shared_cluster, client, name, redirection):
    np.save("closed.npy", np.ones((3, 2)))
    command = [sys.executable, "-m", "sivf._import_command", "closed.npy", f"--collection={name}"]
    command += [f"--endpoint={shared_cluster.get_endpoints()[0]}"]
    environment = os.environ | {"PYTHONPATH": str(Path(sivf.__file__).parents[1])}
    subprocess.run(["sh", "-c", f'"$@" {redirection}', "sh", *command], env=environment, check=True)
    assert len(client.get_collection(name).get(range(3)).ids) == 3
