"""A backup or an export that has succeeded can be restored."""

import struct

import numpy as np
import pytest

from support.attributes import MirroredCollection, assert_stored_rows_equal, get_row_bits
from support.backups import SCHEMA, generate_rows, read_backup_rows
from support.client import Client, Collection
from support.cluster import run_sivf
from support.http_proxy import HttpProxy
from support.oracle import generate_vectors
from support.workload import DIMENSION, assert_error, run_client_command
from test_backup import target  # noqa: F401
from test_backup_stream import run_with_stream
from test_quarantine import RECOVERY_COMMAND, export_entry, wait_for_entry, wait_for_live_nodes

MAX_LIST_COUNT = 1 << 20


@pytest.mark.parametrize("is_stream", [False, True])
def test_part_count_follows_the_bytes_and_not_the_largest_row(
    collection,
    target,  # noqa: F811
    tmp_path,
    is_stream,
):
    names = [f"tags{index}" for index in range(16)]
    collection.create(DIMENSION, attributes=dict.fromkeys(names, "keyword[]"))
    collection.upsert(range(5000), generate_vectors(5000, DIMENSION, seed=1))
    # JSON has six bytes for each of these characters.
    large_row = {"id": 7, "vector": [1] * DIMENSION, "attributes": {names[0]: ["\1" * 1000] * 3}}
    collection.post("upsert", rows=[large_row])

    with HttpProxy(target.client) as proxy:
        proxied_target = Collection(Client(proxy.endpoint), target.name)
        if is_stream:
            stream = run_with_stream("backup", collection).stdout
            assert run_with_stream("restore", proxied_target, input=stream).returncode == 0
        else:
            run_client_command("backup", collection, tmp_path)
            run_client_command("restore", proxied_target, tmp_path)

    assert proxy.get_bodies("/parts/0")
    assert not proxy.get_bodies("/parts/1")
    assert target.post("get", ids=[7])["rows"] == collection.post("get", ids=[7])["rows"]
    assert target.get_rows(range(5000)) == collection.get_rows(range(5000))


def test_import_of_more_centroids_than_a_restore_accepts_is_refused(collection):
    collection.create(1)
    job_path = f"/v1/jobs/{collection.post('imports')['job_id']}"
    for index, count in enumerate([MAX_LIST_COUNT, 1]):
        part = struct.pack("<II", count, 1) + np.arange(count, dtype="<f4").tobytes()
        collection.client.call("PUT", f"{job_path}/centroid_parts/{index}", part)

    counts = {"part_count": 0, "centroid_part_count": 2}
    response = collection.client.send("POST", f"{job_path}/commit", counts)
    assert_error(response, 400, "INVALID_ARGUMENT", f"expected at most {MAX_LIST_COUNT}")


def test_export_without_a_log_declares_the_attributes_that_were_added(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5)
    collection = cluster.get_collection("items")
    collection.create(DIMENSION, segment_rows=1000, auto_compaction=False)
    collection.client.call("PATCH", collection.path, {"attributes": SCHEMA})
    mirror = MirroredCollection(collection)
    mirror.import_rows(*generate_rows(range(10_000), seed=1))
    description = collection.describe()
    holder_ids = next(
        set(segment["node_ids"])
        for segment in description["segments"]
        if len(set(segment["node_ids"]) & set(description["log_node_ids"])) <= 1
    )
    surviving_ids = sorted(set(cluster.node_ids) - holder_ids)
    restored = cluster.get_collection("restored", surviving_ids[0])
    cluster.kill(*holder_ids)
    wait_for_live_nodes(cluster, surviving_ids)
    run_sivf(*RECOVERY_COMMAND, "--endpoint", restored.client.endpoint)
    cluster.start()
    entry = wait_for_entry(cluster, min(holder_ids), has_log=False)
    export_entry(cluster, [min(holder_ids)], entry, tmp_path / "export", "--allow-partial")

    run_client_command("restore", restored, tmp_path / "export")

    exported_ids = read_backup_rows(tmp_path / "export").keys()
    assert exported_ids
    expected_rows = get_row_bits(mirror.rows)
    assert_stored_rows_equal(restored, {row_id: expected_rows[row_id] for row_id in exported_ids})
