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


def test_writes_by_filter_continue_beside_hung_data_files(
    start_cluster, tmp_path, monkeypatch
) -> None:
    preload_library("hanging_sync", tmp_path, monkeypatch)
    monkeypatch.setenv("SIVF_HANGING_SYNC_DIRECTORY", str(tmp_path))
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    collection.create(1, attributes={"price": "integer"})
    collection.upsert(range(100), generate_vectors(100, 1, 1))
    collection.post("compact")
    hung_id = collection.describe()["segments"][0]["node_ids"][0]
    collection = cluster.get_collection("items", "n1" if hung_id == "n0" else "n0")
    (tmp_path / str(cluster.get_pid(hung_id))).write_text("100000 /files/")

    # The edit history holds 16 of these.
    for price in range(40):
        collection.post("update", filter={"and": []}, attributes={"price": price})
    assert collection.post("count", filter={"field": "price", "eq": 39})["row_count"] == 100
    assert b"has not returned" in cluster.get_client(hung_id).send("GET", "/readyz").content
    cluster.kill(hung_id)


def test_nodes_stay_ready_while_all_disks_are_slow(start_cluster, tmp_path, monkeypatch):
    preload_library("hanging_sync", tmp_path, monkeypatch)
    monkeypatch.setenv("SIVF_HANGING_SYNC_DIRECTORY", str(tmp_path))
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    collection.create(1)
    collection.upsert([7], [[1.0]])
    clients = {node_id: cluster.get_client(node_id) for node_id in cluster.node_ids}
    flag_paths = {node_id: tmp_path / str(cluster.get_pid(node_id)) for node_id in clients}

    for path in flag_paths.values():
        path.touch()
    wait_until(
        lambda: all("disk is stalled" in cluster.read_log(node_id) for node_id in clients),
        "all nodes log a stall",
    )
    wait_until(lambda: all(client.is_ready() for client in clients.values()), "all are ready")
    assert collection.get_rows([7]) == {7: [1.0]}

    flag_paths["n1"].unlink()
    flag_paths["n2"].unlink()
    wait_until(
        lambda: b"disk is stalled" in clients["n0"].send("GET", "/readyz").content,
        "the only stalled node is not ready",
    )
