"""Servers and a client, each in a network namespace. The caller's namespace routes between them."""

import contextlib
import fcntl
import itertools
import os
import signal
import struct
import subprocess
import sys
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from preload import compile_library

from support.waiting import wait_until

HTTP_PORT, RPC_PORT, ETCD_PORT = 7400, 7401, 2379
ETCD_MEMBER_COUNT = 3
SERVE_OPTIONS = ("--threads=2", "--repair-delay-s=15", "--scrub-period-s=30")
DISK_SIZE = "8G"
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


def run_command(*arguments: str | Path, stdin: str = "") -> None:
    subprocess.run(arguments, input=stdin, text=True, check=True, stdout=subprocess.DEVNULL)


def enable_routing() -> None:
    if addresses := subprocess.check_output(["ip", "-o", "address", "show", "scope", "global"]):
        raise RuntimeError(f"expected a new network namespace, but this one has {addresses!r}")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


class Machine:
    """A network namespace and its processes, whose output goes to `directory`."""

    def __init__(self, name: str, subnet_index: int, directory: Path):
        self.name = name
        self.address, self._router_address = (f"10.77.{subnet_index}.{host}" for host in (2, 1))
        self.processes: dict[str, subprocess.Popen] = {}
        self._directory = directory
        self._namespace_process: subprocess.Popen | None = None

    def create_namespace(self) -> None:
        command = ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"]
        self._namespace_process = subprocess.Popen(command, stdout=subprocess.PIPE)
        self._namespace_process.stdout.readline()
        router_commands = f"""
            link add {self.name} type veth peer name uplink netns {self._namespace_process.pid}
            address add {self._router_address}/24 dev {self.name}
            link set {self.name} up"""
        machine_commands = f"""
            address add {self.address}/24 dev uplink
            link set lo up
            link set uplink up
            route add default via {self._router_address}"""
        run_command("ip", "-batch", "-", stdin=router_commands)
        run_command(*self._get_command_prefix(), "ip", "-batch", "-", stdin=machine_commands)
        output_path = self._directory / f"retransmissions-{self.name}.jsonl"
        self.start_script("retransmission_monitor", [f"--output={output_path}"])

    def start_process(self, name: str, command: Sequence[str | Path], **environment: str) -> None:
        with self.get_log_path(name).open("ab") as log_file:
            self.processes[name] = subprocess.Popen(
                [*self._get_command_prefix(), *command],
                stdout=log_file,
                stderr=log_file,
                env=os.environ | environment,
                start_new_session=True,
            )

    def start_script(self, name: str, arguments: Sequence[str]) -> None:
        script_path = Path(__file__).with_name(f"{name}.py")
        self.start_process(name, [sys.executable, script_path, *arguments])

    def get_log_path(self, process_name: str) -> Path:
        return self._directory / f"{self.name}-{process_name}.log"

    def _get_command_prefix(self) -> list[str]:
        return ["nsenter", "--net", f"--target={self._namespace_process.pid}"]


class Server(Machine):
    """Runs a node, and perhaps an etcd member, on an ext4 file system in a loop device."""

    def __init__(self, index: int, directory: Path):
        super().__init__(f"n{index}", index, directory)
        self.endpoint = f"https://{self.address}:{HTTP_PORT}"
        self.etcd_servers: list[Server] = []
        self._image_path = directory / f"{self.name}.image"
        self._mount_point = directory / self.name
        self._clock_link = directory / f"{self.name}.offset"
        self._mount_point.mkdir()

    def boot_machine(self) -> None:
        if not self._image_path.exists():
            run_command("mkfs.ext4", "-q", "-m0", self._image_path, DISK_SIZE)
        run_command("mount", "-o", "loop,discard", self._image_path, self._mount_point)
        self.create_namespace()
        self._start_services()

    def restart_exited_services(self) -> dict[str, int]:
        """Acts as a supervisor. Returns the exit codes of the services that had ended."""
        exit_codes = {n: p.returncode for n, p in self.processes.items() if p.poll() is not None}
        for name in exit_codes:
            del self.processes[name]
        self._start_services()
        return exit_codes

    def signal_services(self, signal_number: int) -> None:
        for name in self.processes.keys() & {"serve", "etcd"}:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.processes[name].pid, signal_number)

    def cut_power(self) -> None:
        """Discards unsynced writes and all TCP state. No peer receives a FIN or a reset."""
        self.signal_services(signal.SIGSTOP)
        run_command("ip", "link", "delete", self.name)
        assert self._mount_point.is_mount(), "the shutdown would affect the enclosing file system"
        descriptor = os.open(self._mount_point, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        self.signal_services(signal.SIGKILL)
        for process in [*self.processes.values(), self._namespace_process]:
            process.kill()
            process.communicate()
        self.processes.clear()
        command = ["umount", self._mount_point]
        wait_until(
            lambda: subprocess.run(command, capture_output=True).returncode == 0,
            f"{self._mount_point} is unmounted",
        )

    def destroy_machine(self) -> None:
        if self.processes:
            self.cut_power()
        self._image_path.unlink(missing_ok=True)

    @contextlib.contextmanager
    def step_clock(self, offset_s: int) -> Iterator[None]:
        """Shifts the wall clock of the node. etcd does not read it through the C library."""
        self._clock_link.symlink_to(str(offset_s))
        yield
        self._clock_link.unlink()

    @contextlib.contextmanager
    def fill_disk(self) -> Iterator[None]:
        path = self._mount_point / "filler"
        with path.open("wb") as file:
            for size in (1 << 28, 1 << 20, 1 << 12):
                with contextlib.suppress(OSError):
                    for offset in itertools.count(path.stat().st_size, size):
                        os.posix_fallocate(file.fileno(), offset, size)
        yield
        path.unlink()

    def _start_services(self) -> None:
        if self in self.etcd_servers:
            members = ",".join(f"{s.name}={s.address}:{ETCD_PORT}" for s in self.etcd_servers)
            options = [f"--name={self.name}", f"--listen-host={self.address}"]
            self._start_service("etcd", [*options, f"--members={members}"])
        self._start_service(
            "serve",
            [
                *SERVE_OPTIONS,
                f"--node-id={self.name}",
                f"--http-address={self.address}:{HTTP_PORT}",
                f"--rpc-address={self.address}:{RPC_PORT}",
                "--etcd-endpoints",
                *(f"https://{server.address}:{ETCD_PORT}" for server in self.etcd_servers),
            ],
            LD_PRELOAD=str(self._directory / "shifted_clock.so"),
            SIVF_CLOCK_OFFSET_LINK=str(self._clock_link),
        )

    def _start_service(self, name: str, options: list[str], **environment: str) -> None:
        if name not in self.processes:
            paths = [
                f"--data-dir={self._mount_point / name}",
                f"--credentials-dir={self._directory / 'credentials/hosts' / self.address}",
            ]
            self.start_process(name, ["sivf", name, *options, *paths], **environment)


def create_servers(server_count: int, directory: Path) -> list[Server]:
    """Returns servers that do not run yet, and exports the credentials of their clients."""
    servers = [Server(index, directory) for index in range(server_count)]
    for server in servers:
        server.etcd_servers = servers[:ETCD_MEMBER_COUNT]
    compile_library("shifted_clock", directory)
    credentials = directory / "credentials"
    run_command("sivf", "credentials", "--output-dir", credentials, *(s.address for s in servers))
    os.environ["SIVF_CA_FILE"] = str(credentials / "ca.pem")
    os.environ["SIVF_API_KEY"] = (credentials / "read-write.key").read_text().strip()
    return servers


@contextlib.contextmanager
def drop_packets(links: Iterable[tuple[Machine, Machine]], percent: int = 100) -> Iterator[None]:
    """Silently drops `percent` of the packets of each (source, destination) in `links`."""
    pairs = ", ".join(f"{source.address} . {destination.address}" for source, destination in links)
    rule = f"ip saddr . ip daddr {{ {pairs} }} numgen random mod 100 <= {percent - 1} drop"
    chain = f"chain loss {{ type filter hook forward priority 0; {rule}; }}"
    run_command("nft", "-f", "-", stdin=f"table ip faults {{\n{chain}\n}}\n")
    yield
    run_command("nft", "delete", "table", "ip", "faults")
