"""Three hosts that `scripts/deploy` starts, each with `sivf etcd` and `sivf serve`."""

import base64
import contextlib
import os
import shlex
import shutil
import signal
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager
from pathlib import Path

from support.client import CONNECTION_ERRORS, Client, Collection
from support.cluster import BINARY
from support.ports import reserve_ports
from support.processes import Process, find_process, list_child_pids, send_signal, wait_for_exit
from support.waiting import wait_until

DEPLOY = Path(__file__).parents[2] / "scripts/deploy"
HOST_INDEXES = (0, 1, 2)
PORTS_PER_HOST = 10
ETCD_PORT_OFFSET = 2


def get_host_index(node_id: str) -> int:
    return int(node_id.removeprefix("n"))


def pause_supervisor(pid: int) -> list[Process]:
    """Also pauses its member, and returns its children."""
    os.kill(pid, signal.SIGSTOP)
    children = list(map(find_process, list_child_pids(pid)))
    send_signal(children, signal.SIGSTOP)
    return children


class Deployment:
    def __init__(self, directory: Path, first_port: int) -> None:
        self.directory = directory
        self.ports = [first_port + PORTS_PER_HOST * index for index in HOST_INDEXES]
        self.options: list[str | Path] = ["--listen-host", "127.0.0.1"]
        self.serve_arguments = ["--threads", "1"]

    @property
    def hosts(self) -> list[str]:
        return [f"127.0.0.1:{port}" for port in self.ports]

    @property
    def command(self) -> list[str | Path]:
        return [DEPLOY, "--sivf", BINARY, "--data-dir", self.directory, *self.hosts, *self.options]

    def move_hosts(self, *indexes: int) -> None:
        for index in indexes:
            self.ports[index] += PORTS_PER_HOST // 2

    def get_client(self, index: int) -> Client:
        return Client(f"http://{self.hosts[index]}")

    def get_collection(self, name: str, index: int) -> Collection:
        return Collection(self.get_client(index), name)

    def get_process_command(self, name: str) -> list[str]:
        """Returns what `scripts/deploy` prints for a process such as n0 or etcd0."""
        printed = subprocess.check_output([*self.command, "--", *self.serve_arguments], text=True)
        commands = (shlex.split(line, comments=True) for line in printed.splitlines())
        (command,) = (command for command in commands if name in command)
        return command

    def create_collection(self, name: str = "items") -> Collection:
        collection = self.get_collection(name, 0)
        collection.create(2)
        collection.upsert([7], [[1.0, 2.0]])
        return collection

    def start_hosts(self, *indexes: int, timeout_s: int = 120) -> list[int]:
        """Returns the exit codes of `scripts/deploy --run`."""
        options = ["--timeout-s", str(timeout_s), "--", *self.serve_arguments]
        runs = [
            subprocess.Popen([*self.command, "--run", self.hosts[i], *options]) for i in indexes
        ]
        return [run.wait() for run in runs]

    def find_host_process(self, pid_path: Path) -> Process | None:
        """Returns None if the process has exited, even if another one has its ID."""
        process = find_process(int(pid_path.read_text()))
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if bytes(self.directory) in Path(f"/proc/{process.pid}/cmdline").read_bytes():
                return process
        return None

    def kill_hosts(self, *indexes: int, prefix: str = "*") -> None:
        """Kills the processes whose names start with `prefix`."""
        paths = self._list_pid_paths(indexes, prefix)
        processes = [process for path in paths if (process := self.find_host_process(path))]
        for process in processes:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                processes += map(find_process, list_child_pids(process.pid))
        send_signal(processes, signal.SIGKILL)
        wait_for_exit(processes, f"hosts {indexes}")
        for path in paths:
            path.unlink()

    def pause_hosts(self, *indexes: int, prefix: str = "*") -> None:
        """Pauses the processes whose names start with `prefix`."""
        for path in self._list_pid_paths(indexes, prefix):
            pause_supervisor(int(path.read_text()))

    def kill_etcd_at_once(self) -> None:
        """Pauses all members first. A node would otherwise see its own fail beside a quorum."""
        self.pause_hosts(*HOST_INDEXES, prefix="etcd")
        self.kill_hosts(*HOST_INDEXES, prefix="etcd")

    def remove_directories(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.directory / name)

    def replace_host(self, index: int) -> None:
        self.kill_hosts(index)
        self.remove_directories(f"etcd{index}", f"n{index}")
        assert self.start_hosts(index) == [0]
        self.wait_for_log_line(f"etcd{index}", "starts under a new identity")

    def copy_member_directory(self, index: int) -> Path:
        directory = self.directory / f"etcd{index}"
        ignore = shutil.ignore_patterns("*.tmp")
        return shutil.copytree(directory / "member", directory / "older", ignore=ignore)

    def get_etcd_client(self, index: int) -> Client:
        return Client(f"http://127.0.0.1:{self.ports[index] + ETCD_PORT_OFFSET}", timeout_s=2)

    def list_voter_ports(self, index: int) -> list[int]:
        """Returns the HTTP ports of the hosts whose members vote according to member `index`."""
        members = self.get_etcd_client(index).call("POST", "/v3/cluster/member/list", {})["members"]
        urls = [member["peerURLs"][0] for member in members if not member.get("isLearner")]
        return sorted(int(url.rpartition(":")[2]) - ETCD_PORT_OFFSET - 1 for url in urls)

    def exclude_last_host(self) -> None:
        self.kill_hosts(2)
        for index in (0, 1):
            self.wait_for_log_line(f"etcd{index}", "records that etcd2 is excluded")

    @contextlib.contextmanager
    def run_process(self, name: str, *options: str) -> Iterator[subprocess.Popen[bytes]]:
        """Runs a stopped process, with a new log file. Does not wait until it is ready."""
        arguments = [*self.get_process_command(name), *options]
        with (
            (self.directory / f"{name}.log").open("w") as log_file,
            subprocess.Popen(arguments, stderr=log_file) as process,
        ):
            try:
                yield process
            finally:
                children = pause_supervisor(process.pid)
                process.kill()
                wait_for_exit(children, name)

    def run_member(
        self, index: int, *options: str
    ) -> AbstractContextManager[subprocess.Popen[bytes]]:
        return self.run_process(f"etcd{index}", *options)

    @contextlib.contextmanager
    def run_members(self, *indexes: int) -> Iterator[list[subprocess.Popen[bytes]]]:
        """Pauses all before it kills any, so that none reacts to another's exit."""
        with contextlib.ExitStack() as stack:
            supervisors = [stack.enter_context(self.run_member(index)) for index in indexes]
            yield supervisors
            for supervisor in supervisors:
                pause_supervisor(supervisor.pid)

    def run_member_with_consent(
        self, index: int
    ) -> AbstractContextManager[subprocess.Popen[bytes]]:
        return self.run_member(index, "--accept-data-loss")

    @contextlib.contextmanager
    def run_pair_with_consent(self) -> Iterator[None]:
        """Makes etcd1 and etcd2 continue with their logs, without etcd0."""
        with contextlib.ExitStack() as stack:
            with self.run_member(2):
                self.wait_for_log_line("etcd2", "waits for")
                stack.enter_context(self.run_member_with_consent(1))
                self.wait_for_log_line("etcd1", "starts")
            stack.enter_context(self.run_member_with_consent(2))
            for index in (1, 2):
                self.wait_for_log_line(f"etcd{index}", "serves at")
            wait_until(
                lambda: self._read_lineage(1) == self._read_lineage(2),
                "each has adopted the other's forced restart",
            )
            yield

    def list_abandoned_members(self) -> list[str]:
        return sorted(path.parent.name for path in self.directory.glob("*/abandoned-member-*"))

    def call_etcd(self, index: int, verb: str, **fields: bytes) -> dict:
        client = self.get_etcd_client(index)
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

    def wait_for_log_line(self, pattern: str, text: str) -> None:
        """Waits until a process whose name matches the glob `pattern` has logged `text`."""
        paths = list(self.directory.glob(f"{pattern}.log"))
        wait_until(
            lambda: any(text in path.read_text() for path in paths), f"{pattern} logs '{text}'"
        )

    def _read_lineage(self, index: int) -> bytes:
        """Returns the member's serialized EtcdMembershipRecord after the tag of `lineage`."""
        record = (self.directory / f"etcd{index}/member/membership").read_bytes()
        return record.partition(b"\x22")[2]

    def _list_pid_paths(self, indexes: Iterable[int], prefix: str) -> list[Path]:
        return [path for i in indexes for path in self.directory.glob(f"{prefix}{i}.pid")]


@contextlib.contextmanager
def create_deployment(directory: Path) -> Iterator[Deployment]:
    """Yields a deployment that does not run yet, and kills its processes afterwards."""
    with contextlib.ExitStack() as stack:
        deployment = Deployment(directory, reserve_ports(PORTS_PER_HOST * len(HOST_INDEXES), stack))
        for index in HOST_INDEXES:
            stack.callback(shutil.rmtree, directory / f"etcd{index}", ignore_errors=True)
        stack.callback(deployment.kill_hosts, *HOST_INDEXES)
        yield deployment
