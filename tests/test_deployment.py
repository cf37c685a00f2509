"""`scripts/deploy` and `sivf etcd`, with three hosts that share only the loopback interface."""

import base64
import contextlib
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.client import CONNECTION_ERRORS, Client, Collection, create_secure_client
from support.cluster import BINARY, is_running, run_sivf
from support.ports import reserve_ports
from support.waiting import wait_until

DEPLOY = Path(__file__).parents[1] / "scripts/deploy"
HOST_INDEXES = (0, 1, 2)
PORTS_PER_HOST = 10
ETCD_PORT_OFFSET = 2


class Deployment:
    def __init__(self, directory: Path, first_port: int) -> None:
        self.directory = directory
        self.ports = [first_port + PORTS_PER_HOST * index for index in HOST_INDEXES]
        self.hosts = [f"127.0.0.1:{port}" for port in self.ports]
        self.command = [DEPLOY, "--sivf", BINARY, "--data-dir", directory, *self.hosts]
        self.command += ["--listen-host", "127.0.0.1"]

    def start_hosts(self, *indexes: int, timeout_s: int = 120) -> list[int]:
        """Returns the exit codes of `scripts/deploy --run`."""
        options = ["--timeout-s", str(timeout_s), "--", "--threads", "1"]
        runs = [
            subprocess.Popen([*self.command, "--run", self.hosts[i], *options]) for i in indexes
        ]
        return [run.wait() for run in runs]

    def kill_hosts(self, *indexes: int) -> None:
        paths = [path for index in indexes for path in self.directory.glob(f"*{index}.pid")]
        pids = [int(path.read_text()) for path in paths]
        for pid in filter(is_running, pids):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                pids += map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())
                os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not any(map(is_running, pids)), f"hosts {indexes} exit")
        for path in paths:
            path.unlink()

    def replace_first_host(self) -> None:
        self.kill_hosts(0)
        for name in ("etcd0", "n0"):
            shutil.rmtree(self.directory / name)
        assert self.start_hosts(0) == [0]
        self.wait_for_log_line("etcd0", "starts under a new identity")

    def call_etcd(self, index: int, verb: str, **fields: bytes) -> dict:
        client = Client(f"http://127.0.0.1:{self.ports[index] + ETCD_PORT_OFFSET}", timeout_s=2)
        body = {name: base64.b64encode(value).decode() for name, value in fields.items()}

        def try_call() -> dict | None:
            with contextlib.suppress(*CONNECTION_ERRORS):
                response = client.send("POST", f"/v3/kv/{verb}", body)
                return response.body if response.status == 200 else None
            return None

        return wait_until(try_call, f"etcd{index} answers {verb}")

    def assert_key_on_all_members(self, key: bytes) -> None:
        for index in HOST_INDEXES:
            assert self.call_etcd(index, "range", key=key).get("count") == "1"

    def wait_for_log_line(self, name: str, text: str) -> None:
        path = self.directory / f"{name}.log"
        wait_until(lambda: text in path.read_text(), f"{name} logs '{text}'")


@pytest.fixture
def stopped_deployment(tmp_path: Path) -> Iterator[Deployment]:
    with contextlib.ExitStack() as stack:
        deployment = Deployment(tmp_path, reserve_ports(PORTS_PER_HOST * len(HOST_INDEXES), stack))
        for index in HOST_INDEXES:
            stack.callback(shutil.rmtree, tmp_path / f"etcd{index}", ignore_errors=True)
        stack.callback(deployment.kill_hosts, *HOST_INDEXES)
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
    deployment.command += ["--credentials-dir", credentials]
    assert deployment.start_hosts(*HOST_INDEXES) == [0, 0, 0]
    client = create_secure_client(f"https://{deployment.hosts[0]}", credentials)
    collection = Collection(client, "items")
    collection.create(2)
    collection.upsert([7], [[1.0, 2.0]])
    deployment.replace_first_host()
    assert collection.get_rows([7]) == {7: [1.0, 2.0]}


def test_keeps_rows_when_a_machine_is_replaced_and_all_restart(deployment):
    collection = Collection(Client(f"http://{deployment.hosts[0]}"), "items")
    collection.create(2)
    collection.upsert([7], [[1.0, 2.0]])
    deployment.replace_first_host()
    deployment.assert_key_on_all_members(b"old")

    deployment.kill_hosts(*HOST_INDEXES)
    assert deployment.start_hosts(*HOST_INDEXES) == [0, 0, 0]
    assert collection.get_rows([7]) == {7: [1.0, 2.0]}


@pytest.mark.parametrize("damage", ["empty", "older", "corrupt"])
def test_damaged_and_lagging_members_wait_for_the_one_with_the_write(deployment, damage):
    member_directory = deployment.directory / "etcd0/member"
    older_copy = deployment.directory / "etcd0/older"
    deployment.kill_hosts(1)
    shutil.copytree(member_directory, older_copy, ignore=shutil.ignore_patterns("*.tmp"))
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
    # Forcing a new cluster keeps only the entries whose commit a later record has persisted.
    for _ in range(2):
        deployment.call_etcd(0, "put", key=b"later")
    deployment.kill_hosts(*HOST_INDEXES)
    for name in ("etcd1", "etcd2"):
        shutil.rmtree(deployment.directory / name)
    assert deployment.start_hosts(*HOST_INDEXES, timeout_s=2) == [1, 1, 1]
    deployment.wait_for_log_line("etcd1", "restart etcd0 with --accept-data-loss")

    deployment.kill_hosts(0)
    printed = subprocess.check_output(deployment.command, text=True).splitlines()
    with subprocess.Popen(["bash", "-c", f"exec {printed[1]} --accept-data-loss"]) as survivor:
        try:
            deployment.assert_key_on_all_members(b"old")
        finally:
            survivor.kill()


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
