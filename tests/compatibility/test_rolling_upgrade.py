"""Clusters in which some nodes run the binaries of earlier releases."""

import base64
import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Iterator

import pytest

import sivf
from support.attributes import encode_part
from support.client import Client
from support.cluster import Cluster, run_sivf
from support.oracle import Oracle, generate_vectors
from support.second_process import start_second_process
from support.waiting import wait_until
from support.workload import DIMENSION, assert_error, assert_rows_equal

# The environment variables that name the binaries of 0.1.0 and of 0695b4c.
FIRST_RELEASE = "SIVF_RELEASED_BINARY"
PREVIOUS_RELEASE = "SIVF_PREVIOUS_BINARY"
COMMON_OPTIONS = ["--node-id", "--data-dir", "--http-address", "--rpc-address"]
COMMON_OPTIONS += ["--etcd-endpoints", "--threads"]
MAX_CHANGE_COUNT = 16_000_000


def call_etcd(command: list[str], verb: str, key: str) -> dict:
    """Applies `verb` to /sivf/cluster/`key` in the etcd of a node's `command`."""
    endpoint = command[command.index("--etcd-endpoints") + 1].split(",")[0]
    body = {"key": base64.b64encode(f"/sivf/cluster/{key}".encode()).decode()}
    return Client(endpoint).call("POST", f"/v3/kv/{verb}", body)


def read_cluster_key(command: list[str], key: str) -> bytes:
    return base64.b64decode(call_etcd(command, "range", key)["kvs"][0]["value"])


@contextlib.contextmanager
def run_older_node(
    cluster: Cluster, node_id: str, release: str, *arguments: str, becomes_ready: bool = True
) -> Iterator[subprocess.Popen[bytes]]:
    """Replaces a node by a process of `release`, which cannot serve the existing collections."""
    if release not in os.environ:
        pytest.skip(f"{release} is not set; scripts/test sets it")
    current_command = cluster.read_command(node_id)
    command = [os.environ[release], "serve", *arguments]
    for option in COMMON_OPTIONS:
        command += [option, current_command[current_command.index(option) + 1]]
    cluster.kill(node_id)
    cluster.wipe(node_id)
    key = f"members/{node_id}"
    registration = read_cluster_key(command, key)
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: read_cluster_key(command, key) != registration, "it registers")
            if becomes_ready:
                wait_until(cluster.get_client(node_id).is_ready, f"{node_id} is ready")
            yield process
        finally:
            process.kill()


def is_live(cluster: Cluster, node_id: str) -> bool:
    nodes = cluster.get_client().call("GET", "/v1/cluster")["nodes"]
    return any(node["node_id"] == node_id and node["live"] for node in nodes)


@pytest.mark.parametrize("replaced_id", ["n1", "n2"])
def test_replacement_is_refused_until_the_first_release_is_gone(
    start_cluster, tmp_path, replaced_id
):
    cluster = start_cluster()
    command = cluster.read_command(replaced_id)
    with run_older_node(cluster, "n2", FIRST_RELEASE) as process:
        cluster.get_collection("items").create(DIMENSION)
        pid = process.pid if replaced_id == "n2" else cluster.get_pid(replaced_id)
        os.kill(pid, signal.SIGSTOP)
        with start_second_process(command, tmp_path / "refused") as second:
            wait_until(
                lambda: second.process.poll() is not None or second.client.is_ready(),
                "the replacement exits or is ready",
            )
            log = second.log_path.read_text()
        os.kill(pid, signal.SIGCONT)
        assert "cannot be fenced while node n2 has release 0.1.0" in log

    cluster.start()
    cluster.kill(replaced_id)
    with start_second_process(command, tmp_path / "accepted") as second:
        wait_until(second.client.is_ready, "the replacement is ready")


def test_paused_node_of_the_first_release_learns_of_a_drop(start_cluster):
    cluster = start_cluster()
    with run_older_node(cluster, "n2", FIRST_RELEASE) as process:
        collection = cluster.get_collection("items")
        collection.create(DIMENSION)
        cluster.get_collection("items", "n2").describe()
        process.send_signal(signal.SIGSTOP)
        wait_until(lambda: not is_live(cluster, "n2"), "the lease of n2 expires")
        collection.client.call("DELETE", collection.path)
        time.sleep(5)  # The cleaner would delete the tombstone within 2 s.
        process.send_signal(signal.SIGCONT)
        wait_until(lambda: is_live(cluster, "n2"), "n2 registers again")
        wait_until(
            lambda: not cluster.get_client("n2").call("GET", "/v1/collections")["collections"],
            "n2 lists no collection",
        )


def test_jobs_finish_with_a_worker_of_the_first_release(start_cluster):
    cluster = start_cluster()
    with run_older_node(cluster, "n2", FIRST_RELEASE, "--roles", "worker,log"):
        collection = cluster.get_collection("items")
        collection.create(DIMENSION, segment_rows=1000, auto_compaction=False)
        oracle = Oracle()
        for seed, action in enumerate(["compact", "train"]):
            ids = range(5000 * seed, 5000 * (seed + 1))
            vectors = generate_vectors(len(ids), DIMENSION, seed)
            collection.upsert(ids, vectors)
            oracle.upsert(ids, vectors)
            job = collection.client.wait_for_job(collection.post(action, wait=False)["job_id"])
            assert job["state"] == "succeeded", job

    cluster.start()
    assert_rows_equal(collection, oracle)
    queries = generate_vectors(500, DIMENSION, seed=2)
    assert oracle.compute_recall(collection.search_batch(queries, k=50), queries, 50) >= 0.94


def test_swapped_part_fails_its_import_beside_the_previous_release(start_cluster):
    cluster = start_cluster()
    with run_older_node(cluster, "n2", PREVIOUS_RELEASE):
        collection = cluster.get_collection("items")
        collection.create(DIMENSION)
        for seed in range(2):
            job_id = collection.post("imports")["job_id"]
            part = encode_part(range(100), generate_vectors(100, DIMENSION, seed), [{}] * 100)
            collection.client.call("PUT", f"/v1/jobs/{job_id}/parts/0", part)
        cluster.kill("n0")
    paths = sorted(cluster.list_files("n0/files/*/*.part"))
    contents = [path.read_bytes() for path in paths]
    for path, content in zip(paths, reversed(contents), strict=True):
        path.write_bytes(content)
    cluster.start()
    collection.client.call("POST", f"/v1/jobs/{job_id}/commit", {"part_count": 1})
    assert collection.client.wait_for_job(job_id)["state"] == "failed"
    assert collection.describe()["row_count"] == 0


def test_upgraded_node_stores_its_parts_beside_the_first_release(start_cluster):
    cluster = start_cluster()
    with run_older_node(cluster, "n1", FIRST_RELEASE), run_older_node(cluster, "n2", FIRST_RELEASE):
        collection = cluster.get_collection("items", "n0")
        collection.create(DIMENSION)
        job_id = cluster.get_collection("items", "n1").post("imports")["job_id"]
        part = encode_part(range(100), generate_vectors(100, DIMENSION, seed=1), [{}] * 100)
        collection.client.call("PUT", f"/v1/jobs/{job_id}/parts/0", part)
        assert cluster.list_files("n0/files/*/*.part")


@pytest.mark.parametrize("release", [FIRST_RELEASE, PREVIOUS_RELEASE])
def test_removed_node_of_an_older_release_reads_nothing_after_the_upgrade(start_cluster, release):
    cluster = start_cluster(node_count=4)
    collection = cluster.get_collection("items")
    client, state_path = collection.client, "/v1/cluster/node_state"
    with run_older_node(cluster, "n3", release, "--roles", "worker") as process:
        collection.create(DIMENSION)
        old_collection = cluster.get_collection("items", "n3")
        old_collection.describe()
        removal = {"node_id": "n3", "state": "removed"}
        assert client.call("POST", state_path, removal)["state"] == "removed"
        old_collection.describe()
        process.send_signal(signal.SIGSTOP)
        for node_id in cluster.node_ids[:3]:
            # Gets 503 until that node has seen the end of the upgrade.
            cluster.get_collection("items", node_id).post("imports", require_empty=True)
        process.send_signal(signal.SIGCONT)
        wait_until(lambda: is_live(cluster, "n3"), "n3 registers again")
        assert old_collection.send("search", vector=[1] * DIMENSION).status in (503, 504)
        collection.upsert(range(10), generate_vectors(10, DIMENSION, seed=1))
        collection.post("compact")
        activation = {"node_id": "n3", "state": "active"}
        # After a retryable error, a client would fail over to the older node, which accepts.
        response = client.send("POST", state_path, activation)
        assert_error(response, 400, "INVALID_ARGUMENT", "upgraded")
    cluster.start()
    client.call("POST", state_path, activation)


@pytest.mark.parametrize("release", [FIRST_RELEASE, PREVIOUS_RELEASE])
def test_active_node_of_an_older_release_reads_nothing_after_the_upgrade(start_cluster, release):
    cluster = start_cluster(node_count=4)
    collection, command = cluster.get_collection("items"), cluster.read_command("n0")
    with run_older_node(cluster, "n3", release, "--roles", "worker"):
        collection.create(DIMENSION)
        entry = read_cluster_key(command, "names/items")
    cluster.start()
    wait_until(lambda: read_cluster_key(command, "names/items") != entry, "etcd has the upgrade")
    collection.post("imports", require_empty=True)

    with run_older_node(cluster, "n3", release, becomes_ready=False):
        collection.upsert(range(3000), generate_vectors(3000, DIMENSION, seed=1))
        old_collection = cluster.get_collection("items", "n3")
        assert old_collection.send("search", vector=[1] * DIMENSION).status in (503, 504)
        assert not old_collection.client.is_ready()
        job = collection.client.wait_for_job(collection.post("train", wait=False)["job_id"])
        assert job["state"] == "succeeded", job
    cluster.start()
    assert cluster.get_collection("items", "n3").describe()["row_count"] == 3000


def test_joining_node_ends_no_upgrade_after_etcd_has_lost_the_older_node(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5)
    command = cluster.read_command("n4")
    cluster.kill("n4")
    with run_older_node(cluster, "n3", PREVIOUS_RELEASE, "--roles", "worker"):
        wait_until(lambda: not is_live(cluster, "n4"), "the lease of n4 expires")
        cluster.get_collection("items").create(DIMENSION)
    wait_until(lambda: not is_live(cluster, "n3"), "the lease of n3 expires")
    entry = read_cluster_key(command, "names/items")
    for node_id in ("n3", "n4"):
        call_etcd(command, "deleterange", f"members/{node_id}")
    with start_second_process(command, tmp_path / "joining") as second:
        wait_until(second.client.is_ready, "n4 is ready")
        time.sleep(2)  # The end of an upgrade would be stored within 0.25 s.
        assert read_cluster_key(command, "names/items") == entry


def test_unknown_session_skips_no_check_during_an_upgrade(start_cluster):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    with run_older_node(cluster, "n2", PREVIOUS_RELEASE):
        collection.create(DIMENSION)
        session_id = collection.post("sessions")["session_id"] + "000"
        body = {"replication_factor": 5, "session_id": session_id, "sequence_number": 1}
        assert collection.client.send("PATCH", collection.path, body).status == 400


def test_change_history_is_limited_while_a_node_of_the_first_release_is_down(start_cluster):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    with run_older_node(cluster, "n2", FIRST_RELEASE):
        # Folds need three live workers.
        collection.create(DIMENSION, replication_factor=3)
        collection.upsert(range(100), generate_vectors(100, DIMENSION, seed=0))
        collection.post("compact")
    for first_id in range(1, MAX_CHANGE_COUNT, 10_000):
        collection.delete(range(first_id, first_id + 10_000))
    assert_error(collection.send("delete", ids=[0]), 429, "RESOURCE_EXHAUSTED", "change history")
    cluster.start()
    collection.delete([0])


def test_clients_drop_through_an_upgraded_endpoint(start_cluster):
    cluster = start_cluster()
    with run_older_node(cluster, "n2", FIRST_RELEASE):
        new_endpoint, _, old_endpoint = cluster.get_endpoints()
        endpoints = f"{old_endpoint},{new_endpoint}"
        for name in ("first", "second", "third"):
            cluster.get_collection(name).create(DIMENSION)
        result = run_sivf("collection", "delete", "first", "--endpoint", old_endpoint, check=False)
        assert "a release after 0.1.0" in result.stderr
        with sivf.Client(old_endpoint) as client, pytest.raises(sivf.InvalidArgumentError):
            client.drop_collection("first")

        run_sivf("collection", "delete", "first", "--endpoint", endpoints)
        with sivf.Client(endpoints) as client:
            # Requests alternate between the endpoints, so one drop starts at the older one.
            client.drop_collection("second")
            assert client.list_collections() == ["third"]
            client.drop_collection("third")
            assert client.list_collections() == []
