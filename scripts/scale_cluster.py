"""The processes of a large cluster, derived from a list of hosts. See scale_benchmark.py."""

import os
import signal
import subprocess
import sys
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

# A control host runs an etcd member, and a node with the log and controller roles.
NODE_ROLES = {
    "control": "log,controller",
    "coordinator": "coordinator",
    "worker": "worker",
    "combined": "coordinator,worker",
}
COORDINATOR_ROLES = ("coordinator", "combined")
WORKER_ROLES = ("worker", "combined")
HOST_ROLES = [*NODE_ROLES, "load", "operator"]
PORT_COUNTS = {"etcd": 3, "load": 0, "operator": 0} | dict.fromkeys(NODE_ROLES, 2)
CONTROL_HOST_COUNT = 3
READY_TIMEOUT_S = 120
SAMPLE_INTERVAL_S = 2
STAGE_BUCKET_METRIC = "sivf_search_stage_duration_seconds_bucket"


@dataclass(frozen=True)
class Process:
    role: str
    index: int  # Among the processes of its role.
    host: str
    port: int  # The first of PORT_COUNTS[role].
    zone: str

    @property
    def name(self) -> str:
        return f"{self.role}{self.index}"

    @property
    def url(self) -> str:
        return f"http://{self.host}:{self.port}"


def plan_processes(host_lines: list[str], first_port: int) -> list[Process]:
    """Each line is `HOST ROLE [COUNT]`, and is one zone. Each host also gets a sampler."""
    processes: list[Process] = []
    next_ports: dict[str, int] = {}
    for line_number, line in enumerate(host_lines, 1):
        fields = line.partition("#")[0].split()
        if not fields:
            continue
        host, role, count, *surplus = [*fields, "1", "1"][: max(3, len(fields))]
        if role not in HOST_ROLES or not count.isdecimal() or surplus:
            raise SystemExit(
                f"line {line_number} of the hosts is {line!r}, expected HOST ROLE [COUNT] with "
                f"one of the roles {', '.join(HOST_ROLES)}"
            )
        for process_role in (["etcd", role] if role == "control" else [role]) * int(count):
            port = next_ports.get(host, first_port)
            next_ports[host] = port + PORT_COUNTS[process_role]
            index = sum(process.role == process_role for process in processes)
            processes.append(Process(process_role, index, host, port, f"zone{line_number}"))
    control_count, coordinator_count, worker_count = (
        sum(process.role in roles for process in processes)
        for roles in [["control"], COORDINATOR_ROLES, WORKER_ROLES]
    )
    if control_count != CONTROL_HOST_COUNT or coordinator_count == 0 or worker_count == 0:
        raise SystemExit(
            f"the hosts have {control_count} control nodes, {coordinator_count} coordinators and "
            f"{worker_count} workers, expected {CONTROL_HOST_COUNT}, at least 1 and at least 1"
        )
    return processes + [Process("sampler", i, host, 0, "") for i, host in enumerate(next_ports)]


def fetch_text(url: str) -> str | None:
    """Returns None for any failure. Ignores the environment's proxies."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(url, timeout=5) as response:
            return str(response.read().decode())
    except OSError:
        return None


def wait_until_ready(processes: list[Process]) -> None:
    deadline = time.monotonic() + READY_TIMEOUT_S
    for process in processes:
        while fetch_text(f"{process.url}/readyz") is None:
            if time.monotonic() > deadline:
                raise SystemExit(
                    f"{process.name} is not ready after {READY_TIMEOUT_S} s; see "
                    f"{process.name}.log in the output directory of {process.host}"
                )
            time.sleep(0.5)


@dataclass
class Cluster:
    processes: list[Process]
    host: str  # The methods start and signal only the processes of this host.
    binary: Path
    data_directory: Path
    output_directory: Path

    def select_processes(self, *roles: str) -> list[Process]:
        return [process for process in self.processes if process.role in roles]

    def select_local_processes(self, *roles: str) -> list[Process]:
        return [process for process in self.select_processes(*roles) if process.host == self.host]

    def build_server_command(self, process: Process, worker_memory_mib: int) -> list[str]:
        members = self.select_processes("etcd")
        listen_host = "127.0.0.1" if process.host == "127.0.0.1" else "0.0.0.0"
        directory_option = f"--data-dir={self.data_directory / process.name}"
        if process.role == "sampler":
            first_node = self.select_processes("control")[0]
            options = [f"--jobs-url={first_node.url}"] if process.host == first_node.host else []
            script = Path(__file__).with_name("scale_sampler.py")
            return [sys.executable, str(script), directory_option, *options]
        common = ["--insecure", directory_option]
        if process.role == "etcd":
            addresses = ",".join(f"{peer.name}={peer.host}:{peer.port}" for peer in members)
            options = [f"--name={process.name}", f"--members={addresses}"]
            return [str(self.binary), "etcd", *common, *options, f"--listen-host={listen_host}"]
        # Rotates the members, so that the nodes do not all prefer the first.
        shift = process.index % len(members)
        options = [
            f"--node-id={process.name}",
            f"--roles={NODE_ROLES[process.role]}",
            f"--zone={process.zone}",
            f"--etcd-endpoints={','.join(peer.url for peer in members[shift:] + members[:shift])}",
            "--local-etcd-endpoint=none",
            f"--http-address={listen_host}:{process.port}",
            f"--rpc-address={listen_host}:{process.port + 1}",
            f"--advertised-host={process.host}",
        ]
        core_share = len(os.sched_getaffinity(0)) // len(self.select_local_processes(*NODE_ROLES))
        options.append(f"--threads={max(1, core_share)}")
        if process.role in WORKER_ROLES:
            options.append(f"--memory-budget-mib={worker_memory_mib}")
        return [str(self.binary), "serve", *common, *options]

    def get_pid_path(self, process: Process) -> Path:
        return self.data_directory / f"{process.name}.pid"

    def find_pid(self, process: Process) -> int | None:
        """Returns None unless the recorded PID still belongs to the process."""
        try:
            pid = int(self.get_pid_path(process).read_text())
            arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        except OSError:
            return None
        return pid if f"--data-dir={self.data_directory / process.name}" in arguments else None

    def start_server(self, process: Process, worker_memory_mib: int) -> None:
        """Does nothing if the process is running."""
        if self.find_pid(process) is not None:
            return
        # Hundreds of workers on the host of etcd would otherwise leave it no CPU time.
        is_niced = process.role == "worker" and bool(self.select_local_processes("etcd"))
        with (self.output_directory / f"{process.name}.log").open("a") as log_file:
            child = subprocess.Popen(
                ["nice"] * is_niced + self.build_server_command(process, worker_memory_mib),
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                process_group=0,
            )
        self.get_pid_path(process).write_text(str(child.pid))

    def start_servers(self, worker_memory_mib: int, worker_interval_s: float) -> None:
        """Returns once they are ready. The control nodes of all hosts are ready first."""
        self.data_directory.mkdir(parents=True, exist_ok=True)
        for process in self.select_local_processes("sampler", "etcd", "control"):
            self.start_server(process, worker_memory_mib)
        wait_until_ready(self.select_processes("control"))
        start_time = time.monotonic()
        for process in self.select_local_processes("coordinator", *WORKER_ROLES):
            time.sleep(max(0, start_time + process.index * worker_interval_s - time.monotonic()))
            self.start_server(process, worker_memory_mib)
        wait_until_ready(self.select_local_processes(*NODE_ROLES))

    def send_signal(self, process: Process, signal_number: signal.Signals) -> None:
        pid = self.find_pid(process)
        if pid is not None:
            os.killpg(pid, signal_number)

    def stop_servers(self) -> None:
        nodes = self.select_local_processes("sampler", *NODE_ROLES)
        members = self.select_local_processes("etcd")
        for process in nodes:
            self.send_signal(process, signal.SIGKILL)
        # `sivf etcd` stops its child process.
        for process in members:
            self.send_signal(process, signal.SIGTERM)
        while any(self.find_pid(process) is not None for process in nodes + members):
            time.sleep(0.1)

    def measure_counters(self, process: Process) -> dict[str, float]:
        """Returns the CPU time of the process and its children, and its cumulative metrics."""
        pid = self.find_pid(process)
        if pid is None:
            return {}
        child_pids = [
            child_pid
            for path in Path(f"/proc/{pid}/task").glob("*/children")
            for child_pid in path.read_text().split()
        ]
        counters = {"cpu_seconds": sum(map(read_cpu_seconds, [str(pid), *child_pids]))}
        metrics = None if process.role == "etcd" else fetch_text(f"{process.url}/metrics")
        for line in (metrics or "").splitlines():
            name, _, value = line.rpartition(" ")
            is_counter = name.partition("{")[0].endswith(("_total", "_sum", "_count"))
            if name[:1] != "#" and (is_counter or name.startswith(STAGE_BUCKET_METRIC)):
                counters[name] = float(value)
        return counters


def read_cpu_seconds(pid: str) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
