"""Runs the previous release beside the current one, in both directions."""

import contextlib
import os
import subprocess
import tomllib
from pathlib import Path

import numpy as np
import pytest

from support.attributes import encode_part
from support.cluster import BINARY, Cluster, run_sivf
from support.oracle import Oracle, generate_vectors
from support.releases import (
    PREVIOUS_BINARY,
    RELEASE_VARIABLES,
    needs_previous_binary,
    use_previous_release,
)
from support.second_process import start_second_process
from support.waiting import DEFAULT_TIMEOUT_S, wait_until
from support.workload import DIMENSION, assert_rows_equal, populate_collection, run_client_command

REPOSITORY = Path(__file__).parents[2]
REFUSAL = "releases cannot be mixed"


@pytest.fixture(params=RELEASE_VARIABLES)
def release_variable(request) -> str:
    return request.param


@pytest.fixture
def previous_cluster(start_cluster, release_variable) -> tuple[Cluster, Oracle]:
    """A running cluster of the previous release, and the rows of its collection `items`."""
    with use_previous_release(release_variable):
        cluster = start_cluster()
        return cluster, populate_collection(cluster.get_collection("items"), 2)


def read_files(directory: Path) -> dict[Path, tuple[int, int]]:
    """Returns the size and modification time of everything in `directory`."""
    return {path: (path.stat().st_size, path.stat().st_mtime_ns) for path in directory.rglob("*")}


def replace_binary(command: list[str], binary: object) -> list[str]:
    return [str(binary), *command[1:]]


def write_and_compact(cluster: Cluster, oracle: Oracle, node_id: str, first_id: int) -> None:
    """Succeeds only with a controller and two workers of the release of `node_id`."""
    collection = cluster.get_collection("items", node_id)
    ids, vectors = range(first_id, first_id + 20), generate_vectors(20, DIMENSION, seed=first_id)
    for target in (collection, oracle):
        target.upsert(ids, vectors)
        target.delete([first_id - 1])
    collection.post("compact")
    assert_rows_equal(collection, oracle)


def get_excluded_node_ids(cluster: Cluster) -> set[str]:
    collections = cluster.get_client().call("GET", "/v1/cluster")["collections"]
    return {health["excluded_log_node_id"] for health in collections}


def test_version_of_the_binary_and_the_packages_is_equal():
    version = run_sivf("--version").stdout.strip()
    client = tomllib.loads((REPOSITORY / "clients/python/pyproject.toml").read_text())
    assert client["project"]["version"] == version
    assert f" sivf:{version}\n" in (REPOSITORY / "packaging/kubernetes.yaml").read_text()


def test_state_version_follows_the_minor_release(shared_cluster):
    minor_version = int(run_sivf("--version").stdout.split(".")[1])
    node_id_file = shared_cluster.get_data_directory("n0") / "node_id"
    assert f"state version {minor_version - 1} " in node_id_file.read_text()


@needs_previous_binary
def test_node_refuses_beside_the_previous_release_and_changes_no_file(
    previous_cluster, release_variable, tmp_path
):
    cluster, oracle = previous_cluster
    command = replace_binary(cluster.read_command("n2"), BINARY)
    command[command.index("--node-id") + 1] = "added"
    cluster.kill("n2")
    files = read_files(cluster.get_data_directory("n2"))

    with start_second_process(command, tmp_path / "added") as added:
        result = cluster.start(check=False)
        cluster.expect_exit("n2")
        assert added.process.wait(DEFAULT_TIMEOUT_S) == 1
        assert REFUSAL in added.log_path.read_text()

    assert result.returncode == 1
    assert REFUSAL in result.stderr
    release = "0.3" if release_variable == "SIVF_0_3_0_BINARY" else "0.4"
    assert f"n0 runs release {release}, n1 runs release {release}" in cluster.read_log("n2")
    assert read_files(cluster.get_data_directory("n2")) == files
    with use_previous_release(release_variable):
        cluster.start()
    write_and_compact(cluster, oracle, "n2", first_id=10)


@needs_previous_binary
@pytest.mark.parametrize(
    ("release_variable", "refusal"),
    [
        ("SIVF_0_3_0_BINARY", "names node 'n0 of a release after 0.3.0"),
        ("SIVF_PREVIOUS_BINARY", "was upgraded to release 0.5, and release 0.4 cannot open it"),
    ],
    ids=["0.3.0", "0.4.0"],
)
def test_previous_release_exits_on_an_upgraded_directory(previous_cluster, refusal):
    cluster, oracle = previous_cluster
    command = cluster.read_command("n0")
    cluster.stop()
    cluster.start()
    write_and_compact(cluster, oracle, "n0", first_id=10)
    cluster.kill("n0")
    files = read_files(cluster.get_data_directory("n0"))

    result = subprocess.run(command, capture_output=True, text=True, timeout=DEFAULT_TIMEOUT_S)

    assert result.returncode == 1
    assert refusal in result.stderr
    assert read_files(cluster.get_data_directory("n0")) == files
    cluster.start()
    write_and_compact(cluster, oracle, "n0", first_id=50)


@needs_previous_binary
def test_upgrade_waits_for_etcd_and_continues_after_a_crash(previous_cluster):
    cluster, oracle = previous_cluster
    command = replace_binary(cluster.read_command("n0"), BINARY)
    directory = cluster.get_data_directory("n0")
    cluster.kill(*cluster.node_ids)
    files, previous_text = read_files(directory), (directory / "node_id").read_text()

    cluster.pause("etcd0", "etcd1", "etcd2")
    with start_second_process(command, directory) as node:
        wait_until(lambda: "waiting for etcd" in node.log_path.read_text(), "the node waits")
        assert read_files(directory) == files
        cluster.resume("etcd0", "etcd1", "etcd2")
        wait_until(lambda: (directory / "node_id").read_text() != previous_text, "n0 is upgraded")
    cluster.stop()

    cluster.start()
    for node_id in cluster.node_ids:
        assert_rows_equal(cluster.get_collection("items", node_id), oracle)


@needs_previous_binary
def test_node_that_missed_the_upgrade_takes_no_part_until_it_is_upgraded(previous_cluster):
    cluster, oracle = previous_cluster
    for name in ("dropped", "recreated"):
        cluster.get_collection(name).create(DIMENSION)
    commands = [cluster.read_command(node_id) for node_id in cluster.node_ids]
    cluster.kill("n2")
    # Two replicas restart without the third only if both disks have its exclusion.
    wait_until(lambda: get_excluded_node_ids(cluster) == {"n2"}, "n2 is excluded")
    write_and_compact(cluster, oracle, "n0", first_id=90)
    cluster.kill("n0", "n1")
    with contextlib.ExitStack() as stack:

        def start_node(command: list[str]) -> subprocess.Popen[bytes]:
            process = stack.enter_context(subprocess.Popen(command))
            stack.callback(process.kill)
            return process

        upgraded = [start_node(replace_binary(command, BINARY)) for command in commands[:2]]
        for node_id in ("n0", "n1"):
            wait_until(cluster.get_client(node_id).is_ready, f"{node_id} is ready")
        write_and_compact(cluster, oracle, "n0", first_id=10)
        for name in ("dropped", "recreated"):
            cluster.get_client().call("DELETE", f"/v1/collections/{name}")
        for process in upgraded:
            process.kill()
            process.wait()

        # The only running node becomes the controller, and the upgraded ones restart beside it.
        start_node(commands[2])
        outdated = cluster.get_collection("items", "n2")

        def is_outdated_node_the_controller() -> bool:
            with contextlib.suppress(OSError):
                view = outdated.client.call("GET", "/v1/cluster")
                return view["controller_node_id"] == "n2"
            return False

        wait_until(is_outdated_node_the_controller, "n2 is the controller")
        for command in commands[:2]:
            start_node(replace_binary(command, BINARY))
        for node_id in ("n0", "n1"):
            wait_until(cluster.get_client(node_id).is_ready, f"{node_id} is ready")
        write_and_compact(cluster, oracle, "n1", first_id=50)

        nodes = cluster.get_client().call("GET", "/v1/cluster")["nodes"]
        assert [node["node_id"] for node in nodes if node["live"]] == ["n0", "n1"]
        assert not outdated.client.is_ready()
        assert outdated.send("get", ids=["10"]).status in (503, 504)
        assert outdated.send("delete", ids=["10"]).status in (503, 504)

    cluster.start()
    assert_rows_equal(outdated, oracle)
    assert outdated.client.call("GET", "/v1/collections")["collections"] == ["items"]
    cluster.get_collection("recreated").create(1)
    cluster.get_collection("recreated").upsert([1], [[2]])
    assert cluster.get_collection("recreated", "n2").get_rows([1]) == {1: [2.0]}


@needs_previous_binary
def test_restore_that_was_open_at_the_upgrade_undoes_no_write_when_repeated(previous_cluster):
    cluster, _ = previous_cluster
    collection = cluster.get_collection("restored")
    collection.create(1)
    open_job_id = collection.post("imports", restore_token="backup")["job_id"]
    collection.delete([1])
    collection.upsert([4], [[2]])
    cluster.stop()
    cluster.start()
    assert collection.client.wait_for_job(open_job_id)["error"]["code"] == "UNAVAILABLE"
    collection.delete([2])

    job_id = collection.post("imports", restore_token="backup")["job_id"]
    part = encode_part([1, 2, 3, 4], np.ones((4, 1)), [{}] * 4)
    collection.client.call("PUT", f"/v1/jobs/{job_id}/parts/0", part)
    collection.client.call("POST", f"/v1/jobs/{job_id}/commit", {"part_count": 1})

    assert collection.client.wait_for_job(job_id)["state"] == "succeeded"
    assert collection.get_rows([1, 2, 3, 4]) == {3: [1.0], 4: [2.0]}


@needs_previous_binary
def test_commands_of_the_previous_release_work_after_the_upgrade(
    previous_cluster, release_variable, tmp_path
):
    cluster, oracle = previous_cluster
    cluster.stop()
    cluster.start()
    collection = cluster.get_collection("items")
    collection.client.call("PATCH", collection.path, {"target_recall": 0.99})
    with use_previous_release(release_variable):
        run_client_command("backup", collection, tmp_path / "backup")
        collection.client.call("DELETE", collection.path)
        run_client_command("restore", collection, tmp_path / "backup")
    assert collection.describe()["target_recall"] == 0.99
    assert_rows_equal(collection, oracle)


@needs_previous_binary
def test_node_of_the_previous_release_on_another_directory_exits(shared_cluster, tmp_path):
    command = replace_binary(shared_cluster.read_command("n0"), PREVIOUS_BINARY)
    command[command.index("--node-id") + 1] = "outdated"
    with start_second_process(command, tmp_path / "outdated") as outdated:
        assert outdated.process.wait(DEFAULT_TIMEOUT_S) == 1
        assert REFUSAL in outdated.log_path.read_text()
    nodes = shared_cluster.get_client().call("GET", "/v1/cluster")["nodes"]
    assert "outdated" not in {node["node_id"] for node in nodes}


@needs_previous_binary
def test_node_of_release_0_3_on_another_directory_reads_nothing(start_cluster, tmp_path):
    """That release does not look for others before it registers."""
    cluster = start_cluster()
    oracle = populate_collection(cluster.get_collection("items"), 2)
    command = replace_binary(cluster.read_command("n0"), os.environ["SIVF_0_3_0_BINARY"])
    command[command.index("--node-id") + 1] = "outdated"

    def find_outdated_node() -> dict | None:
        nodes = cluster.get_client().call("GET", "/v1/cluster")["nodes"]
        return next((node for node in nodes if node["node_id"] == "outdated"), None)

    with start_second_process(command, tmp_path / "outdated") as outdated:
        wait_until(find_outdated_node, "the node registers")
        write_and_compact(cluster, oracle, "n0", first_id=10)
        assert len(cluster.get_collection("created").create(DIMENSION)["log_node_ids"]) == 3
        response = outdated.client.send("POST", "/v1/collections/items/get", {"ids": ["10"]})
        assert response.status in (503, 504)
        assert not outdated.client.is_ready()
        assert not find_outdated_node()["live"]

    assert not list((tmp_path / "outdated").rglob("*.segment"))
