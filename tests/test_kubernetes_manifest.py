"""The commands of packaging/kubernetes.yaml, in namespaces that stand in for pods."""

import contextlib
import itertools
import json
import os
import re
import shlex
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
import yaml

from support.cluster import BINARY, FATAL_MESSAGE, run_sivf
from support.oracle import generate_vectors
from support.processes import list_child_pids
from support.releases import RELEASE_VARIABLES, needs_previous_binary
from support.waiting import wait_until

MANIFEST_PATH = Path(__file__).parents[1] / "packaging/kubernetes.yaml"
POD_NAMES = [f"sivf-{index}" for index in range(4)]
DOMAIN = "peers.sivf.svc"


class MockKubelet:
    """Gives each pod a new network namespace and address, and each container a PID namespace."""

    def __init__(self, directory: Path, stack: contextlib.ExitStack) -> None:
        self._directory, self._stack = directory, stack
        self._log = stack.enter_context((directory / "pods.log").open("ab"))
        self._host_numbers = itertools.count(1)
        self._addresses: dict[str, str] = {}
        self._binaries: dict[str, Path] = {}
        self._sandboxes: dict[str, subprocess.Popen[bytes]] = {}
        self._containers: dict[str, list[subprocess.Popen[bytes]]] = {}
        (stateful_set,) = [
            document
            for document in yaml.safe_load_all(MANIFEST_PATH.read_text())
            if document["kind"] == "StatefulSet"
        ]
        self._specification = stateful_set["spec"]["template"]["spec"]
        self._network = self._start_sandbox(["unshare", "--user", "--map-root-user", "--net"])
        self._run_script(self._network, "ip link add name br0 type bridge; ip link set br0 up")

    def start_pod(self, name: str, zone: str, binary: Path = BINARY) -> None:
        self._binaries[name] = binary
        number = next(self._host_numbers)
        address = self._addresses[name] = f"10.0.0.{number}"
        lines = [f"{value} {pod}.{DOMAIN}\n" for pod, value in self._addresses.items()]
        (self._directory / "hosts").write_text("".join(lines))
        sandbox = self._start_sandbox([*self._enter(self._network), "unshare", "--net"])
        self._sandboxes[name] = sandbox
        self._run_script(
            self._network,
            f"ip link add name v{number} type veth peer name eth0 netns {sandbox.pid};"
            f"ip link set v{number} master br0 up",
        )
        self._run_script(
            sandbox, f"ip link set lo up; ip link set eth0 up; ip addr add {address}/24 dev eth0"
        )
        self._containers[name] = [
            self._start_container(container, {"POD_NAME": name, "ZONE": zone})
            for container in self._specification["containers"]
        ]

    def wait_until_node_exits(self, name: str) -> None:
        node = self._containers[name].pop(0)
        wait_until(lambda: node.poll() is not None, f"the node of {name} exits")

    def stop_pod(self, name: str) -> None:
        for container in self._containers[name]:
            assert container.poll() is None
            os.kill(list_child_pids(container.pid)[0], signal.SIGTERM)
        wait_until(lambda: all(c.poll() is not None for c in self._containers[name]), "the exit")
        self._sandboxes[name].kill()

    def run_client(self, name: str, *arguments: object) -> subprocess.CompletedProcess[str]:
        """Runs a command of the pod's release against it, over its loopback interface."""
        credentials = self._directory / "credentials"
        options = ["--endpoint=https://127.0.0.1:7400", f"--ca-file={credentials}/ca.pem"]
        options.append(f"--api-key-file={credentials}/read-write.key")
        command = [*self._enter(self._sandboxes[name]), self._binaries[name]]
        command += [*map(str, arguments), *options]
        return subprocess.run(command, capture_output=True, text=True)

    def call_pod(self, name: str, *arguments: object) -> dict:
        result = self.run_client(name, *arguments, "--json")
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)

    def wait_until_ready(self, name: str) -> None:
        wait_until(lambda: self.run_client(name, "ready").returncode == 0, f"{name} is ready")

    def _start_container(
        self, container: dict, variables: dict[str, str]
    ) -> subprocess.Popen[bytes]:
        name = variables["POD_NAME"]
        command = [
            re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], word)
            .replace("/var/lib/sivf", str(self._directory / name))
            .replace("/etc/sivf/credentials", f"{self._directory}/credentials/hosts/sivf.sivf.svc")
            for word in container["command"]
        ]
        script = f"mount --bind {self._directory}/hosts /etc/hosts; exec {shlex.join(command)}"
        unshare = ["unshare", "--pid", "--kill-child", "--mount-proc", "sh", "-ec", script]
        search_path = f"{self._binaries[name].parent}:{os.environ['PATH']}"
        environment = os.environ | variables | {"PATH": search_path}
        return self._start_process([*self._enter(self._sandboxes[name]), *unshare], env=environment)

    def _start_process(self, command: list[str], **options) -> subprocess.Popen[bytes]:
        process = self._stack.enter_context(subprocess.Popen(command, stderr=self._log, **options))
        self._stack.callback(process.kill)
        return process

    def _start_sandbox(self, prefix: list[str]) -> subprocess.Popen[bytes]:
        command = [*prefix, "sh", "-c", "echo started; exec sleep infinity"]
        process = self._start_process(command, stdout=subprocess.PIPE)
        assert process.stdout.readline() == b"started\n"
        return process

    def _run_script(self, sandbox: subprocess.Popen[bytes], script: str) -> None:
        subprocess.run([*self._enter(sandbox), "sh", "-ec", script], check=True)

    @staticmethod
    def _enter(sandbox: subprocess.Popen[bytes]) -> list[str]:
        return ["nsenter", f"--target={sandbox.pid}", "--user", "--net", "--preserve-credentials"]


@pytest.fixture
def kubelet(tmp_path) -> Iterator[MockKubelet]:
    """Also writes rows.npy, and query.npy with its row 7."""
    script = "ip link add name br0 type bridge && ip link add name v0 type veth peer name v1"
    if subprocess.run(
        ["unshare", "-Urnp", "--fork", "--mount-proc", "sh", "-c", script]
    ).returncode:
        pytest.skip("this machine permits no user namespace with a virtual network")
    names = [f"--shared-name={name}.{DOMAIN}" for name in POD_NAMES]
    run_sivf("credentials", "--output-dir", tmp_path / "credentials", "sivf.sivf.svc", *names)
    vectors = generate_vectors(5000, 16, seed=1)
    np.save(tmp_path / "rows.npy", vectors)
    np.save(tmp_path / "query.npy", vectors[7:8])

    with contextlib.ExitStack() as stack:
        yield MockKubelet(tmp_path, stack)
    assert not FATAL_MESSAGE.search((tmp_path / "pods.log").read_text())


def start_all_pods(kubelet: MockKubelet, binary: Path = BINARY) -> None:
    for name in POD_NAMES:
        kubelet.start_pod(name, zone="", binary=binary)
    for name in POD_NAMES:
        kubelet.wait_until_ready(name)


def assert_search_finds_row(kubelet: MockKubelet, name: str, directory: Path) -> None:
    search = ["search", "--collection=items", "--file", directory / "query.npy"]
    assert kubelet.call_pod(name, *search)["hits"][0]["id"] == "7"


def test_pods_form_a_cluster_and_survive_a_rolling_update(kubelet, tmp_path):
    def list_zones() -> list[str]:
        return [node["zone"] for node in kubelet.call_pod("sivf-0", "status")["nodes"]]

    start_all_pods(kubelet)
    assert list_zones() == [f"{name}.{DOMAIN}" for name in POD_NAMES]
    kubelet.call_pod("sivf-0", "import", "--collection=items", tmp_path / "rows.npy")

    zones = ["a", "b", "c", "a"]
    for index in reversed(range(len(POD_NAMES))):
        kubelet.stop_pod(POD_NAMES[index])
        assert_search_finds_row(kubelet, POD_NAMES[index - 1], tmp_path)
        kubelet.start_pod(POD_NAMES[index], zones[index])
        kubelet.wait_until_ready(POD_NAMES[index])
    assert list_zones() == zones
    wait_until(lambda: not kubelet.call_pod("sivf-0", "status")["zone_warnings"], "the copies move")


@needs_previous_binary
@pytest.mark.parametrize("release_variable", RELEASE_VARIABLES)
def test_rolling_upgrade_is_refused_and_a_restart_of_all_pods_upgrades(
    kubelet, release_variable, tmp_path
):
    start_all_pods(kubelet, Path(os.environ[release_variable]))
    kubelet.call_pod("sivf-0", "import", "--collection=items", tmp_path / "rows.npy")

    # This pod also has a member of etcd.
    kubelet.stop_pod("sivf-2")
    kubelet.start_pod("sivf-2", zone="")
    kubelet.wait_until_node_exits("sivf-2")
    assert "releases cannot be mixed" in (tmp_path / "pods.log").read_text()
    assert_search_finds_row(kubelet, "sivf-0", tmp_path)

    for name in POD_NAMES:
        kubelet.stop_pod(name)
    start_all_pods(kubelet)
    for name in POD_NAMES:
        assert_search_finds_row(kubelet, name, tmp_path)
