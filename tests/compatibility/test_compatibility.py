"""Opens the data directory and the backup that each released version wrote.

A failure means that users of that version could not upgrade. Fix the code, never the archive.
"""

import json
import operator
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest

from support.attributes import MirroredCollection, assert_stored_rows_equal, get_row_bits
from support.client import BRUTE_FORCE, Collection, Json
from support.cluster import BINARY
from support.waiting import wait_until
from support.workload import assert_rows_equal, get_fingerprints, run_client_command

# Each release, with the format versions of its segments.
VERSIONS = {"0.1.0": {1}, "0.2.0": {1, 2}, "0.3.0": {2}, "0.4.0": {3}}
# A release may calibrate a collection again when it opens it.
CHANGING_FIELDS = {"snapshot_version", "log_node_ids", "default_nprobe", "measured_recall"}
# In the segment header.
FORMAT_VERSION_OFFSET = 8
IS_PROJECTED_OFFSET = 26
LAST_PROJECTED_VERSION = 2
ALL_ROWS = {"and": []}
FILTERS = [
    {"field": "name", "eq": "é3"},
    {"field": "price", "gt": 1.5},
    {"field": "stock", "lte": -2},
    {"field": "active", "eq": True},
]


@pytest.fixture(params=VERSIONS)
def version(request) -> str:
    return request.param


@pytest.fixture
def fixture_directory(version, tmp_path) -> Path:
    archive_path = Path(__file__).with_name(f"{version}.tar.xz")
    subprocess.run(["tar", "--extract", "-f", archive_path, "-C", tmp_path], check=True)
    return tmp_path


def read_json(path: Path) -> Json:
    return json.loads(path.read_text())


def read_expected_collections(fixture_directory: Path) -> dict[str, Json]:
    """Includes the collections that are being restored, with the settings of the backup."""
    collections = read_json(fixture_directory / "expected.json")
    source = collections[read_json(fixture_directory / "backup/backup.json")["collection"]]
    for path in fixture_directory.glob("restores.json"):
        collections |= {name: source | rows for name, rows in read_json(path).items()}
    return collections


def restore_stream(fixture_directory: Path, collection: Collection) -> None:
    target = ["--endpoint", collection.client.endpoint, "--collection", collection.name]
    with open(fixture_directory / "backup.stream", "rb") as stream:
        subprocess.run([BINARY, "restore", *target, "-"], stdin=stream, check=True)


def load_mirror(fixture_directory: Path, collection: Collection) -> MirroredCollection:
    expected = read_expected_collections(fixture_directory)[collection.name]
    vectors = np.load(fixture_directory / f"{collection.name}.npy")
    rows = zip(vectors, expected["attributes"], strict=True)
    mirror = MirroredCollection(collection, expected["description"]["metric"])
    mirror.rows = dict(zip(expected["ids"], rows, strict=True))
    return mirror


def assert_rows_and_searches_equal(mirror: MirroredCollection, queries: list) -> None:
    collection, oracle = mirror.collection, mirror.select_matches(ALL_ROWS)
    assert_stored_rows_equal(collection, get_row_bits(mirror.rows))
    assert_rows_equal(collection, oracle)
    for clause in FILTERS:
        result = collection.search(queries[0], k=10_000, filter=clause, **BRUTE_FORCE)
        mirror.select_matches(clause).assert_valid(result, queries[0], 10_000)

    # With every list probed, only the stored codes can discard a neighbor.
    results = collection.search_batch(queries, k=10, nprobe=BRUTE_FORCE["nprobe"])
    for result, query in zip(results, queries, strict=True):
        oracle.assert_valid(result, query, 10)
    assert oracle.compute_recall(results, queries, 10) >= 0.98


def test_fixture_has_every_kind_of_file(version, fixture_directory):
    directory = fixture_directory / "cluster"
    for pattern in ["*.model", "*.bitmap", "checkpoint", "log-*", "*.wal"]:
        assert list(directory.rglob(pattern)), pattern
    segments = [path.read_bytes() for path in directory.rglob("*.segment")]
    if max(VERSIONS[version]) <= LAST_PROJECTED_VERSION:
        assert {segment[IS_PROJECTED_OFFSET] for segment in segments} >= {0, 1}
    assert {segment[FORMAT_VERSION_OFFSET] for segment in segments} == VERSIONS[version]
    description = read_json(fixture_directory / "expected.json")["projected"]["description"]
    assert any(segment["list_begin"] >= 8 for segment in description["segments"])


def count_holders(description: dict) -> list[int]:
    return [len(set(segment["node_ids"])) for segment in description["segments"]]


def omit_holders(description: dict) -> list[dict]:
    return [segment | {"node_ids": None} for segment in description["segments"]]


def assert_segments_equal(collection: Collection, expected: dict) -> None:
    """Allows for rebalancing, which adds a segment's new holder before it removes the old one."""
    expected_counts = count_holders(expected)

    def has_expected_holder_counts() -> bool:
        description = collection.describe()
        assert omit_holders(description) == omit_holders(expected), collection.path
        counts = count_holders(description)
        assert all(map(operator.ge, counts, expected_counts)), (collection.path, counts)
        return counts == expected_counts

    wait_until(has_expected_holder_counts, f"{collection.path} has {expected_counts} holders")


def test_data_directory_opens_with_every_row_and_accepts_writes(fixture_directory, start_cluster):
    directory = fixture_directory / "cluster"
    port = read_json(directory / "cluster.json")["port"]
    cluster = start_cluster(directory=directory, required_port=port)
    collections = read_json(fixture_directory / "expected.json")
    names = sorted(read_expected_collections(fixture_directory))
    assert cluster.get_client().call("GET", "/v1/collections")["collections"] == names

    for name, expected in collections.items():
        for node_id in cluster.node_ids:
            collection = cluster.get_collection(name, node_id)
            description = collection.describe()
            for field in expected["description"].keys() - CHANGING_FIELDS - {"segments"}:
                assert description[field] == expected["description"][field], (name, field)
            assert_segments_equal(collection, expected["description"])
            results = collection.search_batch(
                expected["queries"], k=10, nprobe=2, precision="exact"
            )
            assert [result["hits"] for result in results] == expected["hits_of_two_lists"], name
            mirror = load_mirror(fixture_directory, collection)
            assert_rows_and_searches_equal(mirror, expected["queries"])

        for request in expected["applied_requests"]:
            collection.post("upsert", **request)
        mirror.upsert([1, 1 << 40], np.array(expected["queries"][:2]), [{"stock": -7}, {}])
        collection.post("compact", full=True)
        assert_rows_and_searches_equal(mirror, expected["queries"])


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0"])
def test_old_segments_are_rewritten_by_compact_or_in_the_background(
    fixture_directory, start_cluster
):
    directory = fixture_directory / "cluster"
    port = read_json(directory / "cluster.json")["port"]
    cluster = start_cluster(directory=directory, required_port=port)
    collections = read_json(fixture_directory / "expected.json")
    for name, expected in collections.items():
        collection = cluster.get_collection(name)
        assert not expected["description"]["auto_compaction"]
        if name == "projected":
            collection.client.call("PATCH", collection.path, {"auto_compaction": True})
        else:
            collection.post("compact")

    def has_old_segment(name: str) -> bool:
        old_ids = {s["segment_id"] for s in collections[name]["description"]["segments"]}
        segments = cluster.get_collection(name).describe()["segments"]
        return any(segment["segment_id"] in old_ids for segment in segments)

    wait_until(lambda: not has_old_segment("projected"), "merges have replaced the old segments")
    for name, expected in collections.items():
        assert not has_old_segment(name), name
        mirror = load_mirror(fixture_directory, cluster.get_collection(name))
        assert_rows_and_searches_equal(mirror, expected["queries"])


@pytest.mark.parametrize("version", ["0.3.0", "0.4.0"])
def test_jobs_that_were_open_fail_and_can_be_submitted_again(fixture_directory, start_cluster):
    directory = fixture_directory / "cluster"
    assert list(directory.rglob("*.part"))
    port = read_json(directory / "cluster.json")["port"]
    cluster = start_cluster(directory=directory, required_port=port)
    for job_id in read_json(fixture_directory / "open_jobs.json"):
        job = cluster.get_client().wait_for_job(job_id)
        assert job["state"] == "failed", job
        assert "was open at the upgrade" in job["error"]["message"]
    wait_until(lambda: not cluster.list_files("n*/files/*/*.part"), "the parts are removed")

    for name in ("plain", "dot"):
        queries = read_json(fixture_directory / "expected.json")[name]["queries"]
        mirror = load_mirror(fixture_directory, cluster.get_collection(name))
        assert_rows_and_searches_equal(mirror, queries)
        mirror.import_rows([100, 1 << 40], np.array(queries[:2]), [{"stock": -7}, {}])
        mirror.collection.post("train", list_count=2)
        assert_rows_and_searches_equal(mirror, queries)


def test_upgraded_nodes_restore_the_catalog_into_an_empty_etcd(fixture_directory, start_cluster):
    directory = fixture_directory / "cluster"
    port = read_json(directory / "cluster.json")["port"]
    cluster = start_cluster(directory=directory, required_port=port)
    paths = [directory / node_id / "catalog" for node_id in cluster.node_ids]
    wait_until(lambda: all(map(Path.exists, paths)), "each node has saved the catalog")
    cluster.stop()
    for member_directory in directory.glob("etcd?/member"):
        shutil.rmtree(member_directory)
    cluster.start("--accept-etcd-data-loss")
    collections = read_json(fixture_directory / "expected.json")
    names = sorted(read_expected_collections(fixture_directory))
    assert cluster.get_client().call("GET", "/v1/collections")["collections"] == names
    for name, expected in collections.items():
        mirror = load_mirror(fixture_directory, cluster.get_collection(name))
        assert_rows_and_searches_equal(mirror, expected["queries"])


def test_backup_restores_every_row(fixture_directory, start_cluster):
    name = read_json(fixture_directory / "backup/backup.json")["collection"]
    expected = read_json(fixture_directory / "expected.json")[name]
    collection = start_cluster().get_collection(name)
    run_client_command("restore", collection, fixture_directory / "backup")
    assert_rows_and_searches_equal(load_mirror(fixture_directory, collection), expected["queries"])
    assert get_fingerprints(collection) == {expected["description"]["segments"][0]["fingerprint"]}


@pytest.mark.parametrize("version", ["0.4.0"])
def test_backup_stream_restores_every_row(fixture_directory, start_cluster):
    collection = start_cluster().get_collection("plain")
    restore_stream(fixture_directory, collection)
    queries = read_json(fixture_directory / "expected.json")["plain"]["queries"]
    assert_rows_and_searches_equal(load_mirror(fixture_directory, collection), queries)


@pytest.mark.parametrize("version", ["0.4.0"])
def test_alias_and_unfinished_restores_continue(fixture_directory, start_cluster):
    directory = fixture_directory / "cluster"
    port = read_json(directory / "cluster.json")["port"]
    cluster = start_cluster(directory=directory, required_port=port)
    queries = read_json(fixture_directory / "expected.json")["plain"]["queries"]
    mirror = load_mirror(fixture_directory, cluster.get_collection("plain"))
    mirror.collection = cluster.get_collection("alias")
    assert_rows_and_searches_equal(mirror, queries)

    for name in read_json(fixture_directory / "restores.json"):
        collection = cluster.get_collection(name)
        assert collection.send("get", ids=["1"]).status == 503
        mirror = load_mirror(fixture_directory, collection)
        mirror.delete([130])
        restore_stream(fixture_directory, collection)
        assert_rows_and_searches_equal(mirror, queries)

    # The alias was stored without its collection's ID.
    target = cluster.get_collection("plain")
    target.client.call("DELETE", target.path)
    target.create(2)
    assert cluster.get_collection("alias").send("count").status == 404
