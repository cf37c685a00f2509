"""`sivf-export`, lists in Parquet, `sivf-import --job`, and the calls for a live catalog."""

import datetime
import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import sivf
from sivf.exporter import export_collection
from sivf.importer import ImportOptions, import_dataset, open_dataset
from support.cluster import Cluster, run_sivf
from support.waiting import wait_until

SCHEMA = {
    "id": "integer",
    "ID_": "keyword",
    "vector": "integer[]",
    "tags": "keyword[]",
    "a.b": "float",
    "__index_level_0__": "float32",
    "active": "bool",
    "listed": "timestamp",
    "unused_float": "float",
    "unused_list": "integer[]",
}
ATTRIBUTES = [
    {},
    {"id": 2**63 - 1, "ID_": "007", "vector": [-(2**63), 5, 5], "tags": ["é", "", "NA"]},
    {"tags": [], "vector": [], "a.b": 0.1, "__index_level_0__": 0.1, "active": False},
    {"listed": "0001-01-01T00:00:00Z", "a.b": 3, "ID_": ""},
    {"listed": "9999-12-31T23:59:59.999999Z", "id": -1},
    {"listed": "2026-06-01T12:00:00.25+02:00"},
]
IDS = [0, 1, 2, 2**53 + 1, 2**63, 2**64 - 1]


@pytest.fixture
def other_name(client, name):
    yield f"{name}_2"
    if f"{name}_2" in client.list_collections():
        client.drop_collection(f"{name}_2")


def run_module(cluster, module, *arguments, directory):
    endpoint = ",".join(cluster.get_endpoints())
    command = [sys.executable, "-m", f"sivf.{module}", "--endpoint", endpoint, *arguments]
    environment = {**os.environ, "PYTHONPATH": str(Path(sivf.__file__).parents[1])}
    return subprocess.run(
        command, cwd=directory, env=environment, capture_output=True, text=True, timeout=600
    )


def read_all_rows(collection):
    page = collection.scan(limit=10_000, include_vectors=True)
    return page.ids.tolist(), page.vectors.tobytes(), page.attributes


def test_import_reads_an_export_back_unchanged(shared_cluster, client, name, other_name, tmp_path):
    source = client.create_collection(name, 3, metric="dot", attributes=SCHEMA)
    vectors = np.random.default_rng(1).normal(size=(len(IDS), 3)).astype(np.float32)
    vectors[0] = [-0.0, 1e-45, 1]
    source.upsert(IDS, vectors, ATTRIBUTES)
    export = ["_export_command", "--collection", name, "rows.parquet"]
    result = run_module(shared_cluster, *export, directory=tmp_path)
    assert result.returncode == 0, result.stderr
    assert "exists" in run_module(shared_cluster, *export, directory=tmp_path).stderr
    assert pq.read_schema(tmp_path / "rows.parquet").names[:2] == ["id__", "vector_"]
    arguments = ["_import_command", "--collection", other_name, "rows.parquet"]
    result = run_module(shared_cluster, *arguments, directory=tmp_path)
    assert result.returncode == 0, result.stderr
    copy = client.get_collection(other_name)
    assert read_all_rows(copy) == read_all_rows(source)
    assert read_all_rows(copy)[:2] == (IDS, vectors.tobytes())
    assert (copy.describe()["metric"], copy.describe()["attributes"]) == ("dot", SCHEMA)


def test_import_reads_back_a_row_that_updates_have_enlarged(
    shared_cluster, client, name, other_name, tmp_path
):
    source = client.create_collection(name, 1, attributes={"tags": "keyword[]", "title": "keyword"})
    source.upsert([0], [[1]], [{"tags": ["a" * 1000] * 4}])
    source.update([0], [{"title": "b" * 1000}])
    for module, collection_name in [("_export_command", name), ("_import_command", other_name)]:
        arguments = [module, "--collection", collection_name, "rows.parquet"]
        result = run_module(shared_cluster, *arguments, directory=tmp_path)
        assert result.returncode == 0, result.stderr
    copy = client.get_collection(other_name)
    assert copy.scan().attributes == [{"tags": ["a" * 1000] * 4, "title": "b" * 1000}]


def test_export_pages_through_a_filter_and_leaves_no_partial_file(
    client, name, tmp_path, monkeypatch
):
    monkeypatch.setattr("sivf.exporter.MAX_ROWS_PER_REQUEST", 7)
    collection = client.create_collection(name, 2, attributes={"sizes": "integer[]"})
    collection.upsert(range(100), np.ones((100, 2)), [{"sizes": (i % 2, 9)} for i in range(100)])
    path = tmp_path / "rows.parquet"
    assert export_collection(collection, path, filter={"field": "sizes", "in": iter([1])}) == 50
    assert pq.read_table(path)["id"].to_pylist() == list(range(1, 100, 2))

    def add_attribute(_row_count):
        collection.update_settings(attributes={"late": "bool"})
        collection.upsert([99], [[1, 1]], [{"late": True}])

    with pytest.raises(sivf.UnavailableError, match="added during the export"):
        export_collection(collection, path, overwrite=True, report_page_rows=add_attribute)
    assert list(tmp_path.iterdir()) == [path]
    assert pq.read_metadata(path).num_rows == 50


def test_import_reads_lists_and_times_from_parquet(client, name, tmp_path):
    instant = datetime.datetime(2026, 6, 1, 12, tzinfo=datetime.UTC)
    columns = {"embedding": [[1.0, 2.0, 0.0], [3.0, 4.0, 0.0]], "listed": [instant, None]}
    shards = [
        {"id": [0, 1], "tags": [[], []], "sizes": pa.array([[38, 39], None], pa.list_(pa.int16()))},
        {"id": [2, 3], "tags": [["a", "b"], None], "sizes": [None, None]},
    ]
    for index, shard in enumerate(shards):
        pq.write_table(pa.table(columns | shard), tmp_path / f"part{index}.parquet")
    dataset = import_dataset(client, name, open_dataset(tmp_path))
    assert dataset.attribute_types == {
        "listed": "timestamp",
        "tags": "keyword[]",
        "sizes": "integer[]",
    }
    assert client.get_collection(name).scan().attributes == [
        {"listed": "2026-06-01T12:00:00Z", "tags": [], "sizes": [38, 39]},
        {"tags": []},
        {"listed": "2026-06-01T12:00:00Z", "tags": ["a", "b"]},
        {},
    ]
    pq.write_table(pa.table(columns | {"id": [4, 5], "tags": [["a", None], []]}), tmp_path / "x")
    with pytest.raises(sivf.InvalidArgumentError, match=r"'tags' of row 0 .* keyword\[\]"):
        import_dataset(client, name, open_dataset(tmp_path / "x"))
    pq.write_table(pa.table({"box": [[0.5] * 4], "codes": [[1] * 8]}), tmp_path / "x")
    with pytest.raises(sivf.InvalidArgumentError, match="select it with --vector-column"):
        open_dataset(tmp_path / "x")


def test_import_with_an_earlier_job_keeps_the_writes_since(shared_cluster, client, name, tmp_path):
    collection = client.create_collection(name, 2)
    endpoint = shared_cluster.get_endpoints()[0]
    job_id = run_sivf("collection", "open-import", name, "--endpoint", endpoint).stdout.strip()
    collection.upsert([1], [[9, 9]])
    collection.delete([2])
    np.save(tmp_path / "wide.npy", np.ones((4, 3)))
    np.save(tmp_path / "infinite.npy", np.full((4, 2), np.inf))
    np.save(tmp_path / "rows.npy", np.ones((4, 2)))
    arguments = ["_import_command", "--collection", name, "--job", job_id, "--first-id", "0"]
    for file_name, is_valid in (("wide.npy", False), ("infinite.npy", False), ("rows.npy", True)):
        result = run_module(shared_cluster, *arguments, file_name, directory=tmp_path)
        assert (result.returncode == 0) == is_valid, result.stderr
    rows = collection.scan(include_vectors=True)
    assert (rows.ids.tolist(), rows.vectors[:, 0].tolist()) == ([0, 1, 3], [1, 9, 1])
    result = run_module(shared_cluster, *arguments, "rows.npy", directory=tmp_path)
    assert "has the state succeeded" in result.stderr


@pytest.mark.parametrize(
    ("filters", "message"),
    [(['{"and": []}'] * 2, "--filter is repeated"), (['{"or": [], "or": []}'], "not unique")],
)
def test_export_refuses_a_repeated_filter(
    shared_cluster: Cluster, name: str, tmp_path: Path, filters: list[str], message: str
) -> None:
    arguments = ["rows.parquet", "--collection", name, *(f"--filter={text}" for text in filters)]
    result = run_module(shared_cluster, "_export_command", *arguments, directory=tmp_path)
    assert (result.returncode, message in result.stderr) == (2, True)


def test_import_refuses_the_job_of_another_collection(client, name, other_name, tmp_path):
    client.create_collection(name, 2)
    options = ImportOptions(job_id=client.create_collection(other_name, 2).open_import())
    np.save(tmp_path / "rows.npy", np.ones((4, 2)))
    with pytest.raises(sivf.InvalidArgumentError, match=f"in collection {other_name}"):
        import_dataset(client, name, open_dataset(tmp_path / "rows.npy", first_id=0), options)


def test_clients_count_scan_and_page_through_groups(shared_cluster, connect, name):
    client = connect(shared_cluster.get_endpoints())
    collection = client.create_collection(name, 1, attributes={"listing": "integer"})
    collection.update_settings(attributes={"tags": "keyword[]"})
    attributes = [{"listing": i // 3, "tags": np.array(["even"] * (1 - i % 2))} for i in range(12)]
    collection.upsert(range(12), np.arange(12)[:, None], attributes)
    clause = {"field": "tags", "prefix": "ev"}
    assert (collection.count(), collection.count(clause)) == (12, 6)
    page = collection.scan(clause, after_id=np.uint64(2), limit=2)
    assert (page.ids.tolist(), page.next_after_id, page.vectors.shape) == ([4, 6], 6, (2, 0))
    assert collection.scan(after_id=11).next_after_id is None
    options = {"group_by": "listing", "include_attributes": ["listing"], "timeout_ms": 60_000}
    first = collection.search_by_id(0, 2, **options)
    assert (first.ids.tolist(), first.attributes) == ([3, 6], [{"listing": 1}, {"listing": 2}])
    second = collection.search_by_id(0, 2, search_after=first.get_cursor(), **options)
    assert second.ids.tolist() == [9]
    assert collection.search([0], max_distance=np.float32(4)).ids.tolist() == [0, 1, 2]
    client.set_alias(f"{name}_alias", name)
    assert client.get_alias(f"{name}_alias") == client.list_aliases()[f"{name}_alias"] == name
    client.delete_alias(f"{name}_alias")


def test_jobs_are_listed_by_collection(client, name, other_name):
    job_ids = {key: client.create_collection(key, 2).open_import() for key in (name, other_name)}
    (job,) = client.list_jobs(name)
    assert (job["job_id"], job["kind"], job["state"]) == (job_ids[name], "import", "uploading")
    assert set(job_ids.values()) <= {job["job_id"] for job in client.list_jobs()}
    with pytest.raises(sivf.InvalidArgumentError, match="does not match"):
        client.list_jobs("a&b")


def test_switches_under_load_lose_no_write_and_fail_no_query(client, name, other_name):
    collections = [client.create_collection(target, 1) for target in (name, other_name)]
    for collection in collections:
        collection.upsert([0], [[0]])
    alias_name = f"{name}_alias"
    client.set_alias(alias_name, name)
    is_stopped = threading.Event()
    written_ids = []

    def write_and_search(first_id):
        alias = client.get_collection(alias_name)
        for row_id in range(first_id, first_id + 3000):
            if is_stopped.is_set():
                return
            alias.upsert([row_id], [[1]])
            written_ids.append(row_id)
            alias.search_by_id(0, timeout_ms=60_000)

    with ThreadPoolExecutor(3) as executor:
        loads = [executor.submit(write_and_search, first_id) for first_id in (1, 10_000, 20_000)]
        try:
            for target in [other_name, name] * 4:
                client.set_alias(alias_name, target)
                count = len(written_ids) + 10
                wait_until(
                    lambda count=count: (
                        len(written_ids) >= count or any(load.done() for load in loads)
                    ),
                    "further writes",
                )
        finally:
            is_stopped.set()
        for load in loads:
            load.result()
    client.delete_alias(alias_name)
    stored = [collection.scan(after_id=0, limit=10_000).ids.tolist() for collection in collections]
    assert all(stored)
    assert sorted(stored[0] + stored[1]) == sorted(written_ids)
