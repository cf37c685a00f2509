"""`scripts/deploy` and `sivf etcd`, with three hosts that share only the loopback interface."""

import base64
import contextlib
import fcntl
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.client import CONNECTION_ERRORS, Collection, create_secure_client
from support.cluster import run_sivf
from support.deployment import (
    DEPLOY,
    HOST_INDEXES,
    Deployment,
    create_deployment,
)
from support.disks import fill_disk, mount_tmpfs
from support.processes import list_child_pids
from support.waiting import wait_until

# Covers several attempts to start a member.
FULL_DISK_DURATION_S = 5


@pytest.fixture
def stopped_deployment(tmp_path: Path) -> Iterator[Deployment]:
    with create_deployment(tmp_path) as deployment:
        yield deployment


@pytest.fixture
def deployment(stopped_deployment: Deployment) -> Deployment:
    assert stopped_deployment.start_hosts(*HOST_INDEXES) == [0, 0, 0]
    stopped_deployment.call_etcd(0, "put", key=b"old")
    stopped_deployment.assert_key_on_all_members(b"old")
    return stopped_deployment


def test_requires_credentials_or_consent_beyond_loopback():
    result = subprocess.run([DEPLOY, "a", "b", "c"], capture_output=True, text=True)
    assert "requires --credentials-dir or --insecure" in result.stderr
    printed = subprocess.check_output([DEPLOY, "--insecure", "a", "b", "c"], text=True)
    assert printed.count("--insecure") == 6


def test_secure_deployment_replaces_a_machine(stopped_deployment):
    deployment, credentials = stopped_deployment, stopped_deployment.directory / "credentials"
    run_sivf("credentials", "--output-dir", credentials, "127.0.0.1")
    deployment.options += ["--credentials-dir", credentials]
    assert deployment.start_hosts(*HOST_INDEXES) == [0, 0, 0]
    client = create_secure_client(f"https://{deployment.hosts[0]}", credentials)
    collection = Collection(client, "items")
    collection.create(2)
    collection.upsert([7], [[1.0, 2.0]])
    deployment.replace_host(0)
    assert collection.get_rows([7]) == {7: [1.0, 2.0]}


def test_keeps_rows_when_a_machine_is_replaced_and_all_restart(deployment):
    collection = deployment.create_collection()
    deployment.replace_host(0)
    deployment.assert_key_on_all_members(b"old")

    deployment.kill_hosts(*HOST_INDEXES)
    assert deployment.start_hosts(*HOST_INDEXES) == [0, 0, 0]
    assert collection.get_rows([7]) == {7: [1.0, 2.0]}


def test_etcd_recovers_after_two_members_restarted_on_full_disks(stopped_deployment):
    deployment = stopped_deployment
    directories = [deployment.directory / name for name in ("etcd1", "etcd2")]
    with contextlib.ExitStack() as stack:
        for directory in directories:
            mount_tmpfs(directory, "200m", stack)
        assert deployment.start_hosts(*HOST_INDEXES) == [0, 0, 0]
        deployment.call_etcd(0, "put", key=b"old")
        deployment.assert_key_on_all_members(b"old")
        for directory in directories:
            fill_disk(directory / "filler")
        # Both members exit when their databases have to grow.
        body = {"key": "AA==", "value": base64.b64encode(bytes(1_000_000)).decode()}

        def try_exhausting_disks() -> bool:
            with contextlib.suppress(*CONNECTION_ERRORS):
                deployment.get_etcd_client(0).send("POST", "/v3/kv/put", body)
            logs = [directory.with_suffix(".log").read_text() for directory in directories]
            return all("no space left on device" in log for log in logs)

        wait_until(try_exhausting_disks, "etcd1 and etcd2 exit")
        time.sleep(FULL_DISK_DURATION_S)
        for directory in directories:
            (directory / "filler").unlink()
        deployment.assert_key_on_all_members(b"old")


def test_member_votes_whenever_its_wiped_machine_becomes_ready(deployment):
    collection = deployment.create_collection()
    for index in HOST_INDEXES * 2:
        deployment.replace_host(index)
        assert deployment.list_voter_ports(index) == deployment.ports
    deployment.assert_key_on_all_members(b"old")
    assert collection.get_rows([7]) == {7: [1.0, 2.0]}


def test_wiped_machine_is_not_ready_before_its_member_starts(deployment):
    deployment.kill_hosts(0)
    deployment.remove_directories("etcd0", "n0")
    (deployment.directory / "n0.log").unlink()
    pid_path = deployment.directory / "etcd0.pid"
    with pid_path.open("w") as pid_file:
        # The lock makes scripts/deploy start only the node.
        fcntl.flock(pid_file, fcntl.LOCK_EX)
        exit_codes = deployment.start_hosts(0, timeout_s=2)
    pid_path.unlink()
    assert exit_codes == [1]
    client = deployment.get_client(0)
    deployment.wait_for_log_line("n0", "listens on")
    wait_until(lambda: b"etcd member" in client.send("GET", "/readyz").content, "n0 awaits etcd0")
    assert deployment.start_hosts(0) == [0]
    assert deployment.list_voter_ports(0) == deployment.ports


def test_readiness_follows_the_local_member_but_not_an_outage_of_etcd(deployment):
    collection = deployment.create_collection()
    clients = [deployment.get_client(index) for index in HOST_INDEXES]
    # Otherwise the new collection, not the killed member, could be the cause below.
    wait_until(lambda: all(client.is_ready() for client in clients), "all nodes are ready")
    deployment.kill_hosts(0, prefix="etcd")
    wait_until(lambda: not clients[0].is_ready(), "n0 is not ready")
    assert "etcd member" in clients[0].send("GET", "/readyz").body["error"]["message"]
    assert collection.get_rows([7]) == {7: [1.0, 2.0]}
    assert deployment.start_hosts(0) == [0]

    deployment.kill_etcd_at_once()
    deployment.wait_for_log_line("n0", "cannot read the cluster's state")
    assert [client.is_ready() for client in clients] == [True] * 3


def test_ready_command_fails_while_etcd_needs_all_its_running_members(deployment):
    arguments = ["ready", "--endpoint", f"http://{deployment.hosts[0]}"]
    deployment.kill_hosts(2, prefix="etcd")
    wait_until(
        lambda: "etcd would lose its quorum" in run_sivf(*arguments, check=False).stderr,
        "`sivf ready` names the missing member",
    )
    wait_until(deployment.get_client(0).is_ready, "/readyz succeeds")
    assert deployment.start_hosts(2) == [0]
    wait_until(lambda: run_sivf(*arguments, check=False).returncode == 0, "`sivf ready` succeeds")


def test_member_at_a_new_address_replaces_its_predecessor(deployment):
    deployment.kill_hosts(2)
    deployment.remove_directories("etcd2", "n2")
    deployment.move_hosts(2)
    assert deployment.start_hosts(2) == [0]
    assert deployment.list_voter_ports(2) == deployment.ports
    # The other two still have the former address in --members.
    arguments = ["ready", "--endpoint", f"http://{deployment.hosts[0]}"]
    wait_until(lambda: run_sivf(*arguments, check=False).returncode == 0, "`sivf ready` succeeds")
    deployment.replace_host(0)
    assert deployment.list_voter_ports(0) == deployment.ports
    deployment.assert_key_on_all_members(b"old")


@pytest.mark.parametrize("restarted_indexes", [(0,), (0, 1)])
def test_two_machines_restart_without_the_excluded_one(deployment, restarted_indexes):
    collection = deployment.create_collection()
    deployment.exclude_last_host()
    deployment.wait_for_log_line("n[01]", "replica n2 is excluded")
    collection.upsert([8], [[3.0, 4.0]])
    deployment.call_etcd(0, "put", key=b"new")
    deployment.kill_hosts(*restarted_indexes)
    assert set(deployment.start_hosts(*restarted_indexes)) == {0}
    collection.upsert([9], [[5.0, 6.0]])
    assert [hit["id"] for hit in collection.search([0.0, 0.0])["hits"]] == ["7", "8", "9"]

    assert deployment.start_hosts(2) == [0]
    assert deployment.list_voter_ports(2) == deployment.ports
    deployment.assert_key_on_all_members(b"new")


def test_member_that_was_excluded_during_a_pause_joins_again(deployment):
    supervisor_pid = int((deployment.directory / "etcd2.pid").read_text())
    pids = [supervisor_pid, *list_child_pids(supervisor_pid)]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    deployment.wait_for_log_line("etcd0", "records that etcd2 is excluded")
    deployment.call_etcd(0, "put", key=b"new")
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    deployment.assert_key_on_all_members(b"new")
    assert deployment.list_voter_ports(2) == deployment.ports


def test_older_disk_with_a_revoked_exclusion_waits_for_the_third_member(deployment):
    deployment.exclude_last_host()
    older_copy = deployment.copy_member_directory(0)
    assert deployment.start_hosts(2) == [0]
    deployment.kill_hosts(1)
    deployment.call_etcd(0, "put", key=b"new")
    deployment.kill_hosts(0, 2)
    deployment.remove_directories("etcd0/member")
    older_copy.rename(older_copy.with_name("member"))

    assert deployment.start_hosts(0, 1, timeout_s=2) == [1, 1]
    deployment.wait_for_log_line("etcd0", "waits for `sivf etcd` of etcd2")
    assert deployment.start_hosts(2) == [0]
    deployment.assert_key_on_all_members(b"new")


def test_keeps_the_last_write_when_a_disk_is_lost_during_an_exclusion(deployment):
    deployment.exclude_last_host()
    deployment.call_etcd(0, "put", key=b"new")
    deployment.kill_hosts(0)
    deployment.remove_directories("etcd0")
    assert deployment.start_hosts(0, 2) == [0, 0]
    deployment.assert_key_on_all_members(b"new")


def test_all_hosts_restart_at_new_addresses_and_then_with_tls(deployment):
    deployment.create_collection()
    deployment.call_etcd(0, "put", key=b"new")
    deployment.kill_hosts(*HOST_INDEXES)
    deployment.move_hosts(*HOST_INDEXES)
    assert deployment.start_hosts(*HOST_INDEXES) == [0, 0, 0]
    assert deployment.list_voter_ports(0) == deployment.ports
    deployment.assert_key_on_all_members(b"new")

    deployment.kill_hosts(*HOST_INDEXES)
    credentials = deployment.directory / "credentials"
    run_sivf("credentials", "--output-dir", credentials, "127.0.0.1")
    deployment.options += ["--credentials-dir", credentials]
    assert deployment.start_hosts(*HOST_INDEXES) == [0, 0, 0]
    client = create_secure_client(f"https://{deployment.hosts[0]}", credentials)
    assert Collection(client, "items").get_rows([7]) == {7: [1.0, 2.0]}


@pytest.mark.parametrize("damage", ["truncation", "record"])
def test_hosts_restart_at_new_addresses_although_the_latest_database_is_corrupt(deployment, damage):
    deployment.kill_hosts(*HOST_INDEXES, prefix="n")
    # Once the leases have expired, the logs stay equal, and etcd0 is selected.
    client = deployment.get_etcd_client(0)
    wait_until(lambda: "leases" not in client.call("POST", "/v3/lease/leases", {}), "leases expire")
    deployment.call_etcd(0, "put", key=b"new")
    path = deployment.directory / "etcd0/member/snap/db"
    if damage == "record":
        wait_until(lambda: b"\n\x03old" in path.read_bytes(), "etcd0 stores the key")
    deployment.kill_hosts(*HOST_INDEXES)
    if damage == "truncation":
        os.truncate(path, 8192)
    else:
        # etcd parses the record only after it has removed the other members from its log.
        path.write_bytes(path.read_bytes().replace(b"\n\x03old", b"\xff\xffold"))
    deployment.move_hosts(*HOST_INDEXES)
    assert deployment.start_hosts(*HOST_INDEXES) == [0, 0, 0]
    deployment.assert_key_on_all_members(b"new")


def test_nodes_restore_the_catalog_into_an_empty_etcd(deployment):
    collection = deployment.create_collection()
    dropped = deployment.create_collection("dropped")
    deployment.kill_hosts(2)
    dropped.client.call("DELETE", "/v1/collections/dropped")
    deployment.kill_hosts(0, 1)
    deployment.remove_directories("etcd0", "etcd1", "etcd2")
    assert deployment.start_hosts(*HOST_INDEXES) == [0, 0, 0]
    assert deployment.get_client(2).call("GET", "/v1/collections")["collections"] == ["items"]
    assert collection.get_rows([7]) == {7: [1.0, 2.0]}
    deployment.wait_for_log_line("n?", "etcd has lost part of the catalog")


def test_etcd_inherits_no_proxy_variable(stopped_deployment, monkeypatch):
    # Go uses no proxy for loopback addresses, so only the environment shows the difference.
    names = ["HTTP_PROXY", "HTTPS_PROXY", "http_proxy", "https_proxy", "ALL_PROXY"]
    for name in names:
        monkeypatch.setenv(name, f"http://127.0.0.1:{stopped_deployment.ports[0] + 9}")
    assert stopped_deployment.start_hosts(*HOST_INDEXES) == [0, 0, 0]
    stopped_deployment.wait_for_log_line("etcd0", "serves at")
    (child_pid,) = list_child_pids(int((stopped_deployment.directory / "etcd0.pid").read_text()))
    variables = Path(f"/proc/{child_pid}/environ").read_text().split("\0")
    assert {variable.partition("=")[0] for variable in variables}.isdisjoint(names)


@pytest.mark.parametrize("damage", ["empty", "older", "corrupt"])
def test_damaged_and_lagging_members_wait_for_the_one_with_the_write(deployment, damage):
    member_directory = deployment.directory / "etcd0/member"
    deployment.kill_hosts(1)
    older_copy = deployment.copy_member_directory(0)
    deployment.call_etcd(0, "put", key=b"new")
    deployment.kill_hosts(0, 2)
    if damage == "corrupt":
        (member_directory / "snap/db").write_bytes(b"x" * 16384)
    else:
        shutil.rmtree(member_directory)
    if damage == "older":
        older_copy.rename(member_directory)

    assert deployment.start_hosts(0, 1, timeout_s=2) == [1, 1]
    deployment.wait_for_log_line("etcd0", "waits for `sivf etcd` of etcd2")
    assert deployment.start_hosts(2) == [0]
    deployment.assert_key_on_all_members(b"new")


def test_continues_with_one_log_only_with_consent(deployment):
    deployment.kill_hosts(*HOST_INDEXES)
    deployment.remove_directories("etcd1", "etcd2")
    assert deployment.start_hosts(*HOST_INDEXES, timeout_s=2) == [1, 1, 1]
    deployment.wait_for_log_line("etcd1", "restart etcd0 with --accept-data-loss")

    deployment.kill_hosts(0)
    with deployment.run_member_with_consent(0):
        deployment.assert_key_on_all_members(b"old")


def test_returning_members_join_the_one_that_continued_without_them(deployment):
    deployment.exclude_last_host()
    deployment.kill_hosts(0, 1)
    with deployment.run_member_with_consent(2) as supervisor:
        deployment.call_etcd(2, "put", key=b"new")
        pids = [supervisor.pid, *list_child_pids(supervisor.pid)]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        assert deployment.start_hosts(0, 1) == [0, 0]
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        for index in (0, 1):
            deployment.wait_for_log_line(f"etcd{index}", "keeps the data of the abandoned cluster")
        deployment.assert_key_on_all_members(b"new")
    assert len(list(deployment.directory.glob("etcd[01]/abandoned-member-*/wal"))) == 2


def test_sole_member_that_was_given_up_joins_the_two_that_continued(deployment):
    deployment.exclude_last_host()
    deployment.kill_hosts(0, 1)
    with deployment.run_member_with_consent(2):
        deployment.call_etcd(2, "put", key=b"abandoned")
    (deployment.directory / "etcd0.log").unlink()
    assert deployment.start_hosts(0, timeout_s=1) == [1]
    deployment.wait_for_log_line("etcd0", "waits for")
    record_path = deployment.directory / "etcd0/member/membership"
    previous_record = record_path.read_bytes()
    with deployment.run_member_with_consent(1):
        deployment.call_etcd(1, "put", key=b"new")

        def has_adopted_lineage() -> bool:
            with contextlib.suppress(FileNotFoundError):
                return record_path.read_bytes() != previous_record
            return False

        wait_until(has_adopted_lineage, "etcd0 records the forced restart")
        deployment.kill_hosts(0)
    assert deployment.start_hosts(*HOST_INDEXES) == [0, 0, 0]
    deployment.assert_key_on_all_members(b"new")
    assert len(list(deployment.directory.glob("etcd2/abandoned-member-*/wal"))) == 1


def test_member_on_a_small_disk_joins_after_a_forced_restart(deployment):
    deployment.kill_hosts(*HOST_INDEXES)
    directory = deployment.directory / "etcd1"
    original = directory.rename(deployment.directory / "original")
    with contextlib.ExitStack() as stack:
        mount_tmpfs(directory, "180m", stack)
        shutil.copytree(original, directory, dirs_exist_ok=True)
        stack.enter_context(deployment.run_member_with_consent(0))
        deployment.call_etcd(0, "put", key=b"new")
        assert deployment.start_hosts(1, 2) == [0, 0]
        deployment.assert_key_on_all_members(b"new")
        (kept_log,) = directory.glob("abandoned-member-*/wal/*.wal")
        (original_log,) = original.glob("member/wal/*.wal")
        assert kept_log.read_bytes().rstrip(b"\0") == original_log.read_bytes().rstrip(b"\0")


def test_keeps_the_logs_when_every_member_fails_to_start(deployment):
    deployment.kill_hosts(*HOST_INDEXES)
    shutil.rmtree(deployment.directory / "etcd2")
    databases = {path: path.read_bytes() for path in deployment.directory.glob("*/member/snap/db")}
    for path in databases:
        path.write_bytes(b"x" * 16384)
    log_file = deployment.directory / "etcd0.log"
    log_file.unlink()
    assert deployment.start_hosts(*HOST_INDEXES, timeout_s=3) == [1, 1, 1]
    # The reason depends on whether the second member starts before the first one exits.
    reasons = ("waits for an operator", "waits for a second usable log")
    wait_until(lambda: any(reason in log_file.read_text() for reason in reasons), "etcd0 waits")
    assert "in a new cluster" not in log_file.read_text()

    deployment.kill_hosts(*HOST_INDEXES)
    for path, contents in databases.items():
        path.write_bytes(contents)
    assert deployment.start_hosts(*HOST_INDEXES) == [0, 0, 0]
    deployment.assert_key_on_all_members(b"old")


@pytest.mark.parametrize(
    ("members", "message"),
    [
        ("a=127.0.0.1:1", "has 1 entries, expected 3"),
        ("a=127.0.0.1:1,a=127.0.0.1:4,c=127.0.0.1:7", "expected a distinct NAME=HOST:PORT"),
        ("b=127.0.0.1:1,c=127.0.0.1:4,d=127.0.0.1:7", "expected a name in --members"),
    ],
)
def test_etcd_refuses_invalid_members(tmp_path, members, message):
    result = run_sivf("etcd", "--name=a", "--data-dir", tmp_path, "--members", members, check=False)
    assert result.returncode == 1
    assert message in result.stderr
