"""A log or etcd in which two of three voters run on intact disks, after a second fault."""

import contextlib
import time

import pytest

from support.client import Client, Collection, encode_rows
from support.deployment import Deployment, get_host_index
from support.known_issues import HAS_TRIGGER, expect_success, mark_known_issue
from support.second_process import start_second_process
from support.waiting import wait_until

TITLE = "A log or etcd can stay down although a majority runs"
# On a slow machine, the exclusion of the first voter can precede the second fault.
mark_fault_before_exclusion = mark_known_issue(TITLE, is_strict=False)

ROW_COUNT = 10
OUTAGE_TIMEOUT_S = 30


@pytest.fixture
def replica_indexes(deployment: Deployment) -> tuple[int, int, int]:
    """The hosts of a log's leader, its follower, and its third replica, killed 1 s ago."""
    collection = deployment.get_collection("items", 0)
    collection.create(2)
    collection.upsert(range(ROW_COUNT), [[row_id, 0] for row_id in range(ROW_COUNT)])
    leader_index, *other_indexes = map(get_host_index, collection.describe()["log_node_ids"])
    follower_index, third_index = sorted(other_indexes)
    deployment.kill_hosts(third_index, prefix="n")
    time.sleep(1)
    return leader_index, follower_index, third_index


def expect_write(collection: Collection) -> None:
    rows = encode_rows([20], [[20, 0]])
    expect_success(lambda: collection.send("upsert", rows=rows), OUTAGE_TIMEOUT_S)
    assert list(collection.get_rows(range(ROW_COUNT))) == list(range(ROW_COUNT))


def expect_creation(client: Client) -> None:
    path, settings = "/v1/collections/items", {"dimension": 2}
    expect_success(lambda: client.send("PUT", path, settings), OUTAGE_TIMEOUT_S)


@mark_fault_before_exclusion
def test_log_serves_if_its_leader_restarts_after_a_replica_failed(
    deployment, start_process, replica_indexes
):
    leader_index, _, _ = replica_indexes
    if HAS_TRIGGER:
        deployment.kill_hosts(leader_index, prefix="n")
        start_process(f"n{leader_index}")
    expect_write(deployment.get_collection("items", leader_index))


@mark_fault_before_exclusion
def test_log_serves_if_its_follower_reboots_after_a_replica_failed(deployment, replica_indexes):
    """At another port, the follower is a new instance, as after a reboot."""
    leader_index, follower_index, _ = replica_indexes
    name = f"n{follower_index}"
    with contextlib.ExitStack() as stack:
        if HAS_TRIGGER:
            command = deployment.get_process_command(name)
            deployment.kill_hosts(follower_index, prefix="n")
            stack.enter_context(start_second_process(command, deployment.directory / name))
        expect_write(deployment.get_collection("items", leader_index))


@mark_known_issue(TITLE)
def test_log_serves_if_its_follower_fails_as_the_excluded_replica_returns(
    deployment, start_process, replica_indexes
):
    leader_index, follower_index, third_index = replica_indexes
    collection = deployment.get_collection("items", leader_index)

    def get_excluded_id() -> str:
        (health,) = collection.client.call("GET", "/v1/cluster")["collections"]
        return health["excluded_log_node_id"]

    wait_until(lambda: get_excluded_id() == f"n{third_index}", f"n{third_index} is excluded")
    if HAS_TRIGGER:
        deployment.kill_hosts(follower_index, prefix="n")
        start_process(f"n{third_index}")
    expect_write(collection)


@mark_fault_before_exclusion
def test_etcd_serves_if_a_member_restarts_after_another_failed(deployment, start_process):
    deployment.kill_hosts(2, prefix="etcd")
    time.sleep(1)
    if HAS_TRIGGER:
        deployment.kill_hosts(1, prefix="etcd")
        start_process("etcd1")
    expect_creation(deployment.get_client(0))


@mark_known_issue(TITLE)
def test_etcd_serves_if_a_member_fails_as_the_excluded_one_returns(deployment, start_process):
    deployment.kill_hosts(2, prefix="etcd")
    time.sleep(8)
    for name in ("etcd0", "etcd1"):
        deployment.wait_for_log_line(name, "records that etcd2 is excluded")
    if HAS_TRIGGER:
        deployment.kill_hosts(1, prefix="etcd")
        start_process("etcd2")
    expect_creation(deployment.get_client(0))


@mark_fault_before_exclusion
def test_searches_continue_if_a_host_restarts_after_another_fell_silent(deployment, start_process):
    """Passes unless load delays the exclusion of the silent etcd member, due after 3 to 4 s."""
    collection = deployment.get_collection("items", 0)
    collection.create(2)
    time.sleep(2)
    if HAS_TRIGGER:
        deployment.pause_hosts(2)
    else:
        deployment.kill_hosts(2)
    time.sleep(5.5)
    deployment.kill_hosts(1)
    start_process("n1")
    start_process("etcd1")
    expect_success(lambda: collection.send("search", vector=[1, 2]), 35)
