"""A cluster of `sivf serve` and `sivf etcd` processes, each in its own network namespace, with
fault injection.

The calling process moves into a router namespace, so the host's network is unchanged. Each
namespace is held only by a file descriptor. Node nI has two machines, nIa and nIb, so that its
process can be replaced at another address.
"""

import contextlib
import ctypes
import http.client
import itertools
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import uuid
from pathlib import Path

HTTP_PORT = int(os.environ.get("SIVF_FIRST_PORT", 3000))
RPC_PORT, ETCD_PORT = HTTP_PORT + 1, HTTP_PORT + 2
ETCD_NAMES = ("etcd0", "etcd1", "etcd2")
NO_RESPONSE = 0
SYNC_FAULT_SOURCE = r"""
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
// Delays each sync by the milliseconds in the file $SYNC_FAULT_FILE. A negative value fails the sync with EIO.
static int InjectFault(void) {
  const char* path = getenv("SYNC_FAULT_FILE");
  char text[16] = {0};
  const int descriptor = open(path, O_RDONLY);
  if (descriptor < 0) return 0;
  const int delay_ms = read(descriptor, text, sizeof(text) - 1) > 0 ? atoi(text) : 0;
  close(descriptor);
  for (int elapsed_ms = 0; elapsed_ms < delay_ms && access(path, F_OK) == 0; elapsed_ms += 10) usleep(10000);
  if (delay_ms < 0) errno = EIO;
  return delay_ms < 0;
}
int fsync(int descriptor) { return InjectFault() ? -1 : syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return InjectFault() ? -1 : syscall(SYS_fdatasync, descriptor); }
"""  # noqa: E501


def run_ip(commands, namespace_name=None):
    options = ["-n", namespace_name] if namespace_name else []
    subprocess.run(
        ["ip", *options, "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True
    )


def send_http(address, method, path, body=None, timeout=10, is_binary=False):
    """Return (status, body). An error's body also has the key has_retry_after."""
    content = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    connection = http.client.HTTPConnection(address, HTTP_PORT, timeout=timeout)
    try:
        try:
            connection.connect()
        except OSError as error:
            return NO_RESPONSE, {"error": {"message": repr(error)}, "is_unsent": True}
        connection.request(method, path, content)
        response = connection.getresponse()
        content = response.read()
        if response.status == 200 and is_binary:
            return 200, content
        try:
            parsed = json.loads(content)
        except ValueError:
            parsed = {"text": content.decode(errors="replace")}
        if response.status != 200:
            parsed["has_retry_after"] = response.getheader("Retry-After") is not None
        return response.status, parsed
    except (OSError, http.client.HTTPException) as error:
        return NO_RESPONSE, {"error": {"message": repr(error)}}
    finally:
        connection.close()


class MachineCluster:
    """Construct it before any thread starts, because setns affects one thread."""

    def __init__(self, node_count, serve_options=()):
        self.binary_path = str(Path(os.environ.get("SIVF_BINARY", "build/release/sivf")).resolve())
        self.serve_options, self.node_options = list(serve_options), {}
        self.node_ids = [f"n{index}" for index in range(node_count)]
        self.node_machines = [node_id + side for node_id in self.node_ids for side in "ab"]
        self.subnets = {
            name: f"10.77.{index + 1}"
            for index, name in enumerate([*self.node_machines, *ETCD_NAMES])
        }
        self.current_machines = {node_id: node_id + "a" for node_id in self.node_ids}
        self.endpoint_flags = multiprocessing.RawArray(
            "b", [1, 0] * node_count
        )  # The machines that clients send to.
        self.namespace_descriptors, self.processes, self.rule_priorities = (
            {},
            {},
            itertools.count(100),
        )
        self.create_namespaces()
        self.directory = Path(tempfile.mkdtemp(prefix="sivf-history-")).resolve()
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", self.directory / "sync_fault.so"],
            input=SYNC_FAULT_SOURCE,
            text=True,
            check=True,
        )

    def create_namespaces(self):
        names = {name: f"history-{uuid.uuid4()}-{name}" for name in ["router", *self.subnets]}
        try:
            run_ip(f"netns add {namespace_name}" for namespace_name in names.values())
            for name, namespace_name in names.items():
                self.namespace_descriptors[name] = os.open(
                    f"/run/netns/{namespace_name}", os.O_RDONLY
                )
            if ctypes.CDLL(None).setns(self.namespace_descriptors["router"], 0x40000000) != 0:
                raise OSError("setns was refused")
            for key, value in (
                ("ip_forward", 1),
                ("conf/all/rp_filter", 0),
                ("conf/default/rp_filter", 0),
            ):
                Path(f"/proc/sys/net/ipv4/{key}").write_text(
                    str(value)
                )  # These apply to the router namespace only.
            run_ip(["link set dev lo up"])
            for name, subnet in self.subnets.items():
                run_ip(
                    [
                        f"link add name to-{name} type veth peer name uplink netns {names[name]}",
                        f"address add {subnet}.1/24 dev to-{name}",
                        f"link set dev to-{name} up",
                    ]
                )
                run_ip(
                    [
                        "link set dev lo up",
                        f"address add {subnet}.2/24 dev uplink",
                        "link set dev uplink up",
                        f"route add default via {subnet}.1",
                    ],
                    names[name],
                )
        finally:
            for namespace_name in names.values():
                subprocess.run(["ip", "netns", "delete", namespace_name], capture_output=True)

    def get_address(self, machine):
        return f"{self.subnets[machine]}.2"

    def list_endpoints(self):
        return [
            machine
            for machine, flag in zip(self.node_machines, self.endpoint_flags, strict=False)
            if flag
        ]

    def start_processes(self, *machines):
        for machine in machines:
            address, environment = self.get_address(machine), dict(os.environ)
            if machine in ETCD_NAMES:
                members = ",".join(
                    f"{member}={self.get_address(member)}:{ETCD_PORT}" for member in ETCD_NAMES
                )
                arguments = [
                    "etcd",
                    "--name",
                    machine,
                    "--listen-host",
                    address,
                    "--members",
                    members,
                ]
            else:
                endpoints, index = (
                    [f"http://{self.get_address(member)}:{ETCD_PORT}" for member in ETCD_NAMES],
                    int(machine[1:-1]),
                )
                arguments = [
                    "serve",
                    "--node-id",
                    machine[:-1],
                    "--http-address",
                    f"{address}:{HTTP_PORT}",
                    "--rpc-address",
                    f"{address}:{RPC_PORT}",
                    "--threads",
                    "2",
                    "--local-etcd-endpoint",
                    endpoints[index] if index < 3 else "none",
                    *self.serve_options,
                    *self.node_options.get(machine[:-1], []),
                    "--etcd-endpoints",
                    *endpoints,
                ]
                environment.update(
                    LD_PRELOAD=str(self.directory / "sync_fault.so"),
                    SYNC_FAULT_FILE=str(self.directory / f"{machine}.sync"),
                )
            with open(self.directory / f"{machine}.log", "ab") as log_file:
                self.processes[machine] = subprocess.Popen(
                    [
                        "nsenter",
                        f"--net=/proc/{os.getpid()}/fd/{self.namespace_descriptors[machine]}",
                        self.binary_path,
                        *arguments,
                        "--insecure",
                        "--data-dir",
                        self.directory / machine,
                    ],
                    stdin=subprocess.DEVNULL,
                    stdout=log_file,
                    stderr=log_file,
                    env=environment,
                    start_new_session=True,
                )

    def send_signal(self, machines, signal_number):
        for machine in machines:
            with contextlib.suppress(ProcessLookupError, KeyError):
                os.killpg(self.processes[machine].pid, signal_number)

    def kill_processes(self, *machines):
        self.send_signal(machines, signal.SIGKILL)
        for machine in machines:
            if process := self.processes.pop(machine, None):
                process.wait()
        time.sleep(
            0.1 if set(machines) & set(ETCD_NAMES) else 0
        )  # The etcd child exits asynchronously.

    @contextlib.contextmanager
    def drop_packets(self, sources, destinations, is_one_way=False):
        """Discard all packets from sources to destinations and, unless is_one_way, in reverse.
        Clients still reach every node.
        """
        pairs = {pair for pair in itertools.product(sources, destinations) if pair[0] != pair[1]}
        pairs |= set() if is_one_way else {pair[::-1] for pair in pairs}
        priority = next(self.rule_priorities)
        rules = [
            f"priority {priority} from {self.get_address(source)} to "
            f"{self.get_address(destination)} blackhole"
            for source, destination in pairs
        ]
        run_ip(f"rule add {rule}" for rule in rules)
        try:
            yield
        finally:
            run_ip(f"rule delete {rule}" for rule in rules)

    def send_request(self, machine, method, path, body=None, timeout=10, is_binary=False):
        return send_http(self.get_address(machine), method, path, body, timeout, is_binary)

    def call_api(self, machine, method, path, body=None, timeout=30):
        """Return the body of the first success within timeout seconds."""
        deadline = time.monotonic() + timeout
        while True:
            status, response = self.send_request(machine, method, path, body, timeout)
            if status == 200:
                return response
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"{method} {path} on {machine} has status {status} after {timeout} s: "
                    f"{response}"
                )
            time.sleep(0.05)

    def wait_until_ready(self, timeout=60):
        for machine in self.current_machines.values():
            self.call_api(machine, "GET", "/readyz", timeout=timeout)

    def start_cluster(self):
        self.start_processes(*ETCD_NAMES, *self.current_machines.values())
        self.wait_until_ready()
        time.sleep(0.5)

    def remove_cluster(self, log_directory=None):
        self.kill_processes(*list(self.processes))
        if log_directory:
            os.makedirs(log_directory, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)


class ViolationError(Exception):
    """The product's behavior differs from the expected one."""


def run_check(check, node_count, serve_options=()):
    """Run check(cluster, is_control) on a new cluster, clean up, print the verdict and exit. Needs
    root, iproute2, nsenter and cc.
    """
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = None
    try:
        cluster = MachineCluster(node_count, serve_options)
        cluster.start_cluster()
        exit_status, line = 0, f"PASS: {check(cluster, '--control' in sys.argv)}"
    except ViolationError as violation:
        exit_status, line = 1, f"FAIL: {violation}"
    except BaseException as error:
        traceback.print_exc()
        exit_status, line = 2, f"ERROR: {error!r}"
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    if cluster:
        cluster.remove_cluster(os.environ.get("SIVF_LOG_DIRECTORY"))
    sys.stderr.flush()
    print(line, flush=True)
    os._exit(exit_status)
