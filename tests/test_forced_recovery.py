"""`sivf node recover` after the loss of two of three machines, and their return."""

import contextlib
import json
import os
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.client import CONNECTION_ERRORS, Client, Collection, Json, encode_rows
from support.cluster import run_sivf
from support.deployment import HOST_INDEXES, Deployment, get_host_index
from support.second_process import start_second_process
from support.voters import wait_for_voter_set
from support.waiting import wait_until
from test_deployment import deployment, stopped_deployment  # noqa: F401

# The returning nodes have this long to form a quorum, or to apply their catalog.
RETURN_DURATION_S = 2
# The recovered cluster runs this long before they return.
RECOVERED_DURATION_S = 5
READINESS_TIMEOUT_S = 20


def upsert_row(collection: Collection, row_id: int) -> int:
    """Returns the snapshot version of the write."""
    return int(collection.upsert([row_id], [[row_id, 0]])["snapshot_version"])


def wait_for_live_nodes(client: Client, expected_ids: set[str]) -> None:
    def has_expected_nodes() -> bool:
        with contextlib.suppress(*CONNECTION_ERRORS):
            nodes = client.call("GET", "/v1/cluster")["nodes"]
            return {node["node_id"] for node in nodes if node["live"]} == expected_ids
        return False

    wait_until(has_expected_nodes, f"only {expected_ids} are live")


@contextlib.contextmanager
def run_new_node(hosts: Deployment, survivor_index: int) -> Iterator[Client]:
    """Runs n3, and waits until both it and the survivor list only each other as live."""
    survivor_id = f"n{survivor_index}"
    command = [*hosts.get_process_command(survivor_id), "--local-etcd-endpoint", "none"]
    command[command.index("--node-id") + 1] = "n3"
    with start_second_process(command, hosts.directory / "n3") as node:
        for client in (hosts.get_client(survivor_index), node.client):
            wait_for_live_nodes(client, {survivor_id, "n3"})
        yield node.client


def recover_cluster(client: Client) -> Json:
    """Returns the report of the only collection."""
    options = ["--accept-data-loss", "--nodes-are-stopped", "--json", "--endpoint", client.endpoint]
    (report,) = json.loads(run_sivf("node", "recover", *options).stdout)["collections"]
    return report


@pytest.fixture
def hosts(deployment: Deployment) -> Deployment:  # noqa: F811
    """Running hosts. The collection "items" has row 1, which n2 has stored."""
    wait_for_voter_set(deployment.directory, ["n0", "n1", "n2"])
    deployment.get_collection("items", 0).create(2)
    collection = deployment.get_collection("items", 2)
    upsert_row(collection, 1)
    for index in HOST_INDEXES:
        wait_until(deployment.get_client(index).is_ready, f"n{index} is ready")
    assert collection.get_rows([1])
    return deployment


def test_kept_version_is_below_the_lost_writes_despite_unreplicated_entries(hosts):
    log_node_ids = hosts.get_collection("items", 0).describe()["log_node_ids"]
    leader, *followers = map(get_host_index, log_node_ids)
    follower_pids = [int((hosts.directory / f"n{i}.pid").read_text()) for i in followers]
    hosts.pause_hosts(*followers, prefix="n")
    isolated = Collection(Client(hosts.get_client(leader).endpoint, timeout_s=0.1), "items")

    def send_upsert(row_id: int) -> None:
        with contextlib.suppress(*CONNECTION_ERRORS):
            isolated.send("upsert", rows=encode_rows([row_id], [[0, 0]]))

    with ThreadPoolExecutor(10) as executor:
        list(executor.map(send_upsert, range(1000, 1200)))
    hosts.kill_hosts(leader, prefix="n")
    for pid in follower_pids:
        os.kill(pid, signal.SIGCONT)
    successor = hosts.get_collection("items", followers[0])
    versions = {row_id: upsert_row(successor, row_id) for row_id in range(100, 120)}
    hosts.kill_hosts(*followers, prefix="n")

    with hosts.run_process(f"n{leader}"), run_new_node(hosts, leader) as client:
        kept_version = int(recover_cluster(client)["last_kept_version"])
        assert Collection(client, "items").get_rows([1, *versions]).keys() == {1}
    assert kept_version < min(versions.values())


@pytest.mark.release_only
@pytest.mark.parametrize("is_survivor_paused", [False, True])
def test_returning_nodes_with_a_higher_epoch_adopt_the_recovered_log(hosts, is_survivor_paused):
    abandoned, survivor = hosts.get_collection("items", 0), hosts.get_collection("items", 2)
    hosts.kill_hosts(2)

    def is_survivor_excluded() -> bool:
        (health,) = abandoned.client.call("GET", "/v1/cluster")["collections"]
        return health["excluded_log_node_id"] == "n2"

    wait_until(is_survivor_excluded, "n2 is excluded")
    for _ in range(2):
        hosts.kill_hosts(0, 1, prefix="n")
        assert hosts.start_hosts(0, 1) == [0, 0]
    upsert_row(abandoned, 2)
    hosts.kill_hosts(0, 1)

    with (
        hosts.run_member_with_consent(2),
        hosts.run_process("n2") as survivor_process,
        run_new_node(hosts, 2) as new_client,
        contextlib.ExitStack() as stack,
    ):
        recover_cluster(survivor.client)
        upsert_row(survivor, 3)
        survivor.delete([1])
        assert Collection(new_client, "items").get_rows([1, 2, 3]).keys() == {3}
        time.sleep(RECOVERED_DURATION_S)

        if is_survivor_paused:
            survivor_process.send_signal(signal.SIGSTOP)
        for name in ("etcd0", "etcd1", "n0", "n1"):
            stack.enter_context(hosts.run_process(name))
        time.sleep(RETURN_DURATION_S)
        survivor_process.send_signal(signal.SIGCONT)

        clients = [*map(hosts.get_client, HOST_INDEXES), new_client]
        wait_until(lambda: all(map(Client.is_ready, clients)), "all are ready", READINESS_TIMEOUT_S)
        assert abandoned.send("upsert", rows=encode_rows([4], [[4, 0]])).status == 200
        for client in clients:
            response = Collection(client, "items").send("get", ids=[1, 2, 3, 4])
            assert response.status == 200, response.content
            assert [row["id"] for row in json.loads(response.content)["rows"]] == ["3", "4"]


def test_returning_nodes_do_not_drop_the_recovered_collection(hosts):
    abandoned, survivor = hosts.get_collection("items", 0), hosts.get_collection("items", 2)
    hosts.kill_hosts(2, prefix="n")
    abandoned.client.call("DELETE", abandoned.path)
    abandoned.create(2)
    upsert_row(abandoned, 2)
    hosts.kill_hosts(*HOST_INDEXES)
    hosts.remove_directories("etcd0", "etcd1", "etcd2")

    with hosts.run_members(*HOST_INDEXES), hosts.run_process("n2"), run_new_node(hosts, 2):
        recover_cluster(survivor.client)
        upsert_row(survivor, 3)
        wait_until(survivor.client.is_ready, "n2 is ready")

        with hosts.run_process("n0"), hosts.run_process("n1"):
            wait_for_live_nodes(survivor.client, {"n0", "n1", "n2", "n3"})
            for index in (0, 1):
                wait_until(hosts.get_client(index).is_ready, f"n{index} is ready")
            time.sleep(RETURN_DURATION_S)
            collections = survivor.client.call("GET", "/v1/cluster")["collections"]
            row_ids = [
                set(Collection(survivor.client, health["name"]).get_rows([1, 2, 3]))
                for health in collections
            ]
            assert {1, 3} in row_ids
