"""A local cluster of real processes, driven by `sivf up` and `sivf down`."""

import contextlib
import glob
import json
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

from support.client import Client, Collection, Json, create_secure_client
from support.ports import reserve_ports
from support.processes import Process, get_thread_states, send_signal, wait_for_exit
from support.waiting import wait_until

DEFAULT_BINARY = Path(__file__).parents[2] / "build/release/sivf"
BINARY = Path(os.environ.get("SIVF_BINARY", DEFAULT_BINARY)).absolute()
COMMAND_TIMEOUT_S = 600
FATAL_MESSAGE = re.compile(r"invariant violated|\w+Sanitizer|runtime error:")
REPORTED_LOG_LINE_COUNT = 60


def run_sivf(*arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    """Runs a command, which must not crash. With `check`, it must also succeed."""
    command = [str(BINARY), *map(str, arguments)]
    result = subprocess.run(
        command, capture_output=True, text=True, errors="replace", timeout=COMMAND_TIMEOUT_S
    )
    description = f"{' '.join(command)} exited with {result.returncode}: {result.stderr}"
    assert not FATAL_MESSAGE.search(result.stderr), description
    assert result.returncode == 0 if check else result.returncode >= 0, description
    return result


def parse_process(entry: Json) -> Process:
    """Takes an entry of cluster.json, whose start time follows the ID of the boot."""
    return Process(entry["pid"], entry["start_time"].rpartition("/")[2])


class Cluster:
    """Processes are named n0, n1, ... and etcd0 to etcd2.

    Entering the context starts them. Leaving it stops them, removes their data, and fails if one
    exited without `kill` or `stop`, or logged a sanitizer report or a violated invariant.
    """

    def __init__(
        self,
        directory: Path,
        node_count: int = 3,
        serve_arguments: Sequence[object] = (),
        threads_per_node: int = 2,
        is_secure: bool = False,
        required_port: int | None = None,
    ) -> None:
        self.directory = directory
        self.credentials_directory = directory / "credentials"  # Exists if `is_secure`.
        self.node_ids = [f"n{index}" for index in range(node_count)]
        self._up_arguments = ["--nodes", node_count, "--threads-per-node", threads_per_node]
        self._up_arguments += ["--secure"] if is_secure else []
        self._up_arguments += ["--", *serve_arguments] if serve_arguments else []
        self._required_port = required_port
        self._stopped_pids: set[int] = set()
        self._crashes: set[str] = set()

    def __enter__(self) -> "Cluster":
        with contextlib.ExitStack() as stack:
            self.port = reserve_ports(10 * len(self.node_ids) + 20, stack, self._required_port)
            stack.callback(self._remove)
            try:
                self.start("--port", self.port, *self._up_arguments)
            except AssertionError as error:
                error.add_note(self.format_logs())
                raise
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *exception: object) -> None:
        with self._stack:
            self.assert_no_crash()

    def get_processes(self) -> dict[str, Json]:
        """Returns the entries of cluster.json by process name."""
        path = self.directory / "cluster.json"
        table = json.loads(path.read_text()) if path.exists() else {"nodes": [], "etcd": []}
        return {Path(entry["data_dir"]).name: entry for entry in table["nodes"] + table["etcd"]}

    def get_process(self, name: str) -> Process:
        return parse_process(self.get_processes()[name])

    def get_pid(self, name: str) -> int:
        return self.get_processes()[name]["pid"]

    def read_command(self, name: str) -> list[str]:
        return Path(f"/proc/{self.get_pid(name)}/cmdline").read_text().split("\0")[:-1]

    def get_data_directory(self, name: str) -> Path:
        return self.directory / name

    def list_files(self, pattern: str) -> set[Path]:
        """Unlike `Path.glob`, tolerates a node's concurrent removal of a directory."""
        return {self.directory / name for name in glob.glob(pattern, root_dir=self.directory)}

    def get_endpoints(self) -> list[str]:
        return [self.get_processes()[node_id]["endpoint"] for node_id in self.node_ids]

    def get_client(self, node_id: str = "n0") -> Client:
        endpoint = self.get_processes()[node_id]["endpoint"]
        if endpoint.startswith("https://"):
            return create_secure_client(endpoint, self.credentials_directory)
        return Client(endpoint)

    def get_collection(self, name: str, node_id: str = "n0") -> Collection:
        return Collection(self.get_client(node_id), name)

    def start(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Runs `sivf up`, which starts the processes that have exited and waits for them."""
        self._record_crashes()
        return run_sivf("up", "--data-dir", self.directory, *arguments, check=check)

    def stop(self) -> None:
        self._record_crashes()
        self._stopped_pids.update(entry["pid"] for entry in self.get_processes().values())
        run_sivf("down", "--data-dir", self.directory)

    def kill(self, *names: str) -> None:
        """Sends SIGKILL to all of `names`, then waits until they have exited."""
        self._record_crashes()
        processes = self._send_signal(names, signal.SIGKILL)
        self._stopped_pids.update(process.pid for process in processes)
        wait_for_exit(processes, str(names))

    def expect_exit(self, name: str) -> None:
        """Permits the present process of `name` to exit by itself."""
        self._stopped_pids.add(self.get_pid(name))

    def pause(self, *names: str) -> None:
        pids = [process.pid for process in self._send_signal(names, signal.SIGSTOP)]
        wait_until(lambda: all(get_thread_states(pid) == {"T"} for pid in pids), f"{names} stop")

    def resume(self, *names: str) -> None:
        self._send_signal(names, signal.SIGCONT)

    @contextlib.contextmanager
    def keep_paused(self, *names: str) -> Iterator[None]:
        self.pause(*names)
        try:
            yield
        finally:
            self.resume(*names)

    def restart(self, *names: str) -> None:
        self.kill(*names)
        self.start()

    def wipe(self, name: str) -> None:
        """Removes the data directory of a killed process."""
        assert not self.get_process(name).is_running(), f"{name} runs, expected it to be killed"
        shutil.rmtree(self.get_data_directory(name))

    def read_log(self, name: str) -> str:
        return Path(self.get_processes()[name]["log_file"]).read_text(errors="replace")

    def format_logs(self) -> str:
        """Returns the end of each node's log."""
        lines = []
        for node_id in sorted(self.get_processes().keys() & set(self.node_ids)):
            lines.append(f"--- {node_id} of {self.directory}")
            lines += self.read_log(node_id).splitlines()[-REPORTED_LOG_LINE_COUNT:]
        return "\n".join(lines)

    def assert_no_crash(self) -> None:
        self._record_crashes()
        failures = sorted(self._crashes)
        for name in self.get_processes():
            log = self.read_log(name)
            if match := FATAL_MESSAGE.search(log):
                lines = log[log.rfind("\n", 0, match.start()) + 1 :].splitlines()
                failures += [f"{name} logged:", *lines[:REPORTED_LOG_LINE_COUNT]]
        assert not failures, "\n".join([*failures, self.format_logs()])

    def _send_signal(self, names: Sequence[str], signal_number: int) -> list[Process]:
        processes = [self.get_process(name) for name in names]
        send_signal(processes, signal_number)
        return processes

    def _record_crashes(self) -> None:
        for name, entry in self.get_processes().items():
            if entry["pid"] not in self._stopped_pids and not parse_process(entry).is_running():
                last_lines = self.read_log(name).splitlines()[-REPORTED_LOG_LINE_COUNT:]
                title = f"{name} (pid {entry['pid']}) exited unexpectedly"
                self._crashes.add("\n".join([title, *last_lines]))

    def _remove(self) -> None:
        if self.get_processes():
            self.stop()
        for name in self.get_processes():
            shutil.rmtree(self.get_data_directory(name), ignore_errors=True)
