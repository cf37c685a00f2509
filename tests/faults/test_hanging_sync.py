"""A node whose `fsync` never returns."""

import pytest
from preload import preload_library

from support.cluster import run_sivf
from support.oracle import generate_vectors
from support.waiting import wait_until
from support.workload import DIMENSION, assert_rows_equal, populate_collection


@pytest.mark.parametrize("role", ["controller", "log_leader"])
def test_node_with_a_hung_disk_is_named_and_replaced(start_cluster, tmp_path, monkeypatch, role):
    preload_library("hanging_sync", tmp_path, monkeypatch)
    monkeypatch.setenv("SIVF_HANGING_SYNC_DIRECTORY", str(tmp_path))
    cluster = start_cluster(node_count=4, serve_arguments=["--repair-delay-s", 1])
    collection = cluster.get_collection("items")
    oracle = populate_collection(collection, 8)
    hung_id = {
        "controller": collection.client.call("GET", "/v1/cluster")["controller_node_id"],
        "log_leader": collection.describe()["log_node_ids"][0],
    }[role]
    collection = cluster.get_collection("items", "n1" if hung_id == "n0" else "n0")

    def is_replaced() -> bool:
        description = collection.describe()
        return hung_id not in description["log_node_ids"] and all(
            hung_id not in segment["node_ids"] for segment in description["segments"]
        )

    assert not is_replaced()
    flag_path = tmp_path / str(cluster.get_pid(hung_id))
    flag_path.touch()
    for target in (collection, oracle):
        target.upsert(list(range(10**6, 10**6 + 4000)), generate_vectors(4000, DIMENSION, 1))
    collection.post("compact")
    wait_until(is_replaced, f"{hung_id} holds no segment or log replica")

    status = run_sivf("status", "--endpoint", ",".join(cluster.get_endpoints())).stdout
    (line,) = [line for line in status.splitlines() if line.startswith(hung_id)]
    assert "disk is stalled" in line
    assert_rows_equal(collection, oracle)

    flag_path.unlink()
    client = cluster.get_client(hung_id)
    wait_until(lambda: client.send("GET", "/readyz").status == 200, f"{hung_id} is ready")
