"""Two processes with one node ID."""

import contextlib
import shutil
import signal

import numpy as np

from support.client import CONNECTION_ERRORS, Collection, encode_vector, get_hit_ids
from support.cluster import run_sivf
from support.processes import wait_for_exit
from support.second_process import start_second_process
from support.waiting import wait_until
from support.workload import DIMENSION, assert_rows_equal, populate_collection

QUERY = np.ones(DIMENSION)


def get_option(command: list[str], name: str) -> str:
    return command[command.index(name) + 1]


def test_second_process_of_a_running_node_is_refused(start_cluster, tmp_path):
    cluster = start_cluster()
    command = cluster.read_command("n1")
    with cluster.keep_paused("n1"):  # It renames files.
        shutil.copytree(cluster.get_data_directory("n1"), tmp_path / "copy")

    with start_second_process(command, tmp_path / "copy") as second:
        wait_until(
            lambda: second.client.is_ready() or second.process.poll() is not None, "an outcome"
        )
        assert second.process.poll() == 1
        expected = f"node n1 is already running at {get_option(command, '--rpc-address')}"
        assert expected in second.log_path.read_text()
    assert cluster.get_client("n1").send("GET", "/readyz").status == 200


def test_refused_process_of_a_clone_drops_no_collection(start_cluster, tmp_path):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    collection.create(1)
    collection.upsert([7], [[1.0]])
    cluster.stop()
    names = list(cluster.get_processes())
    for name in names:
        shutil.copytree(cluster.get_data_directory(name), tmp_path / "original" / name)
    # The cluster acts as the clone, and then returns to its original disks.
    cluster.start()
    collection.client.call("DELETE", collection.path)
    cluster.stop()
    (tmp_path / "clone").mkdir()
    for name in names:
        cluster.get_data_directory(name).rename(tmp_path / "clone" / name)
        (tmp_path / "original" / name).rename(cluster.get_data_directory(name))
    cluster.start()

    with start_second_process(cluster.read_command("n1"), tmp_path / "clone/n1") as second:
        wait_until(lambda: second.process.poll() is not None, "the clone's process exits")
        assert "node n1 is already running" in second.log_path.read_text()
    assert collection.get_rows([7]) == {7: [1.0]}


def test_replaced_process_forms_no_quorum_and_exits(start_cluster, tmp_path):
    cluster = start_cluster()
    populate_collection(cluster.get_collection("items"), 1)
    leader_id, replaced_id, third_id = cluster.get_collection("items").describe()["log_node_ids"]
    deleted_ids = get_hit_ids(cluster.get_collection("items").search(QUERY, k=10))
    command = cluster.read_command(replaced_id)
    cluster.pause(replaced_id)

    with start_second_process(command, tmp_path / "empty") as second:
        wait_until(second.client.is_ready, "the replacement is ready")
        with cluster.keep_paused(third_id):
            for row_id in deleted_ids:
                cluster.get_collection("items", leader_id).delete([row_id])
            cluster.pause(leader_id, "etcd0", "etcd1", "etcd2")
        # Only the former process and the third replica run, and both lack some deletes.
        with contextlib.ExitStack() as stack:
            stack.callback(cluster.resume, leader_id, "etcd0", "etcd1", "etcd2")
            second.process.send_signal(signal.SIGSTOP)
            stack.callback(second.process.send_signal, signal.SIGCONT)
            cluster.expect_exit(replaced_id)
            cluster.resume(replaced_id)
            for node_id in (replaced_id, third_id):
                with contextlib.suppress(*CONNECTION_ERRORS):
                    response = cluster.get_collection("items", node_id).send(
                        "search", vector=encode_vector(QUERY), timeout_ms=1000
                    )
                    assert response.status != 200, f"{node_id} answered {response.content}"
            wait_for_exit([cluster.get_process(replaced_id)], replaced_id)

        assert "has replaced this one" in cluster.read_log(replaced_id)
        hit_ids = get_hit_ids(Collection(second.client, "items").search(QUERY, k=10))
        assert len(hit_ids) == 10
        assert not set(hit_ids) & set(deleted_ids)


def test_moved_replica_rejoins_while_the_third_is_excluded(start_cluster):
    cluster = start_cluster()
    oracle = populate_collection(cluster.get_collection("items"), 1)
    excluded_id = cluster.get_collection("items").describe()["log_node_ids"][2]
    cluster.kill(excluded_id)
    live_id = min(set(cluster.node_ids) - {excluded_id})
    target = ["--endpoint", cluster.get_client(live_id).endpoint]
    expected = f"log replica {excluded_id} is excluded"
    wait_until(lambda: expected in run_sivf("status", *target).stdout, "status names the replica")
    (health,) = cluster.get_client(live_id).call("GET", "/v1/cluster")["collections"]
    assert health["excluded_log_node_id"] == excluded_id

    (moved_id,) = set(health["log_node_ids"][1:]) - {excluded_id}
    command = cluster.read_command(moved_id)
    cluster.kill(moved_id)
    with start_second_process(command, cluster.get_data_directory(moved_id)) as second:
        wait_until(second.client.is_ready, "the moved node is ready")
        collection = Collection(second.client, "items")
        collection.delete([1])
        oracle.delete([1])
        assert_rows_equal(collection, oracle)


def test_running_node_claims_its_replaced_directory(start_cluster, tmp_path):
    cluster = start_cluster()
    directory = cluster.get_data_directory("n1")
    expected_contents = (directory / "node_id").read_text()
    directory.rename(tmp_path / "removed")
    directory.mkdir(exist_ok=True)

    wait_until((directory / "node_id").exists, "the node_id file is restored")
    assert (directory / "node_id").read_text() == expected_contents
    with start_second_process(cluster.read_command("n1"), directory) as second:
        wait_until(lambda: second.process.poll() is not None, "the second process exits")
        assert "another node is using it" in second.log_path.read_text()
    assert cluster.get_process("n1").is_running()
