"""The Debian package and the tarball of `scripts/package`, unpacked outside the checkout."""

import configparser
import contextlib
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

from support.client import create_secure_client
from support.cluster import BINARY
from support.oracle import Oracle, generate_vectors
from support.ports import reserve_ports
from support.processes import find_process, list_child_pids, wait_for_exit
from support.waiting import wait_until

PACKAGE_SCRIPT = Path(__file__).parents[1] / "scripts/package"
HOST_NUMBERS = (1, 2, 3)
PORTS_PER_HOST = 10
PORTS_PER_LOCAL_CLUSTER = 50


def run_command(*arguments: object) -> str:
    return subprocess.check_output(list(map(str, arguments)), cwd="/", text=True)


@pytest.fixture(scope="module")
def packages(tmp_path_factory: pytest.TempPathFactory) -> list[str]:
    output_directory = tmp_path_factory.mktemp("packages")
    return run_command(
        PACKAGE_SCRIPT, "--sivf", BINARY, "--output-dir", output_directory
    ).splitlines()


@pytest.fixture(params=["deb", "tarball"])
def prefix(request: pytest.FixtureRequest, packages: list[str], tmp_path: Path) -> Iterator[Path]:
    """The directory that corresponds to /usr."""
    debian_package, tarball = packages
    if request.param == "deb":
        run_command("dpkg-deb", "--extract", debian_package, tmp_path)
    else:
        (tmp_path / "usr").mkdir()
        run_command("tar", "-xf", tarball, "-C", tmp_path / "usr", "--strip-components=1")
    yield tmp_path / "usr"
    shutil.rmtree(tmp_path)


def assert_imports_and_searches(prefix: Path, endpoint: str, *options: str) -> None:
    vectors = generate_vectors(5000, 16, seed=1)
    oracle = Oracle()
    oracle.upsert(range(len(vectors)), vectors)
    np.save(prefix.parent / "rows.npy", vectors)
    np.save(prefix.parent / "query.npy", vectors[7:8])
    target = ["--endpoint", endpoint, "--collection", "items", *options]

    run_command(prefix / "bin/sivf", "import", *target, prefix.parent / "rows.npy")
    output = run_command(
        prefix / "bin/sivf", "search", *target, "--json", "--file", prefix.parent / "query.npy"
    )

    result = json.loads(output)
    oracle.assert_valid(result, vectors[7], 10)
    assert result["hits"][0]["id"] == "7"


def test_local_cluster_imports_and_searches(prefix, tmp_path):
    data_option = ["--data-dir", tmp_path / "cluster"]
    with contextlib.ExitStack() as stack:
        port = reserve_ports(PORTS_PER_LOCAL_CLUSTER, stack)
        stack.callback(run_command, prefix / "bin/sivf", "down", *data_option)
        run_command(prefix / "bin/sivf", "up", *data_option, "--port", port, "--threads-per-node=1")

        table = json.loads((tmp_path / "cluster/cluster.json").read_text())
        for process in table["nodes"] + table["etcd"]:
            assert Path(f"/proc/{process['pid']}/exe").resolve().is_relative_to(prefix)
        assert_imports_and_searches(prefix, f"http://127.0.0.1:{port}")


def adapt_sample_configuration(sample: str, number: int, first_port: int, directory: Path) -> str:
    """Returns the configuration of host `number`, with all hosts on the loopback interface."""

    def map_address(match: re.Match[str]) -> str:
        host_index = int(match[1] or number) - 1
        return f"127.0.0.1:{first_port + PORTS_PER_HOST * host_index + int(match[2])}"

    text = re.sub(r"(?:host(\d)|0\.0\.0\.0):740(\d)", map_address, sample)
    text = re.sub(r'-host = ".*"', '-host = "127.0.0.1"', text)
    return text.replace('"host1"', f'"host{number}"').replace("/var/lib/sivf", str(directory))


def start_unit(prefix: Path, unit_path: Path, configuration_path: Path) -> subprocess.Popen[bytes]:
    """Runs the unit's ExecStart as the leader of a new process group."""
    unit = configparser.ConfigParser()
    unit.read(unit_path)
    command = unit["Service"]["ExecStart"].replace("/etc/sivf/sivf.toml", str(configuration_path))
    environment = os.environ | {"PATH": str(prefix / "bin")}
    return subprocess.Popen(shlex.split(command), env=environment, process_group=0)


def stop_unit(process: subprocess.Popen[bytes]) -> None:
    children = list(map(find_process, list_child_pids(process.pid)))
    os.killpg(process.pid, signal.SIGKILL)
    process.wait()
    wait_for_exit(children, "the children")


def test_units_form_a_cluster_from_the_sample_configuration(prefix, tmp_path):
    sample = (prefix / "share/sivf/sivf.toml").read_text()
    credentials = tmp_path / "credentials"
    run_command(prefix / "bin/sivf", "credentials", "--output-dir", credentials, "127.0.0.1")
    sample = sample.replace("/etc/sivf/credentials", f"{credentials}/hosts/127.0.0.1")
    with contextlib.ExitStack() as stack:
        port = reserve_ports(PORTS_PER_HOST * len(HOST_NUMBERS), stack)
        for number in HOST_NUMBERS:
            path = tmp_path / f"host{number}.toml"
            path.write_text(adapt_sample_configuration(sample, number, port, path.with_suffix("")))
            for unit_path in (prefix / "lib/systemd/system").iterdir():
                stack.callback(stop_unit, start_unit(prefix, unit_path, path))

        for number in HOST_NUMBERS:
            endpoint = f"https://127.0.0.1:{port + PORTS_PER_HOST * (number - 1)}"
            client = create_secure_client(endpoint, credentials)
            wait_until(client.is_ready, f"host{number} is ready")
        assert_imports_and_searches(
            prefix,
            f"https://127.0.0.1:{port}",
            f"--ca-file={credentials}/ca.pem",
            f"--api-key-file={credentials}/read-write.key",
        )


def test_includes_third_party_notices(prefix):
    directory = prefix / "share/doc/sivf/third-party"
    notices = {path.name: path.read_bytes() for path in directory.glob("*/*")}

    assert all(notices.values())
    assert {"libssl-dev", "etcd-server", "golang-google-grpc-dev", "Apache-2.0"} <= notices.keys()


def test_links_in_the_packaged_documents_resolve(prefix):
    links = [
        (page, target)
        for page in (prefix / "share/doc/sivf").rglob("*.md")
        for target in re.findall(r"\]\(([\w./-]+)[#)]", page.read_text())
    ]
    assert (prefix / "share/doc/sivf/monitoring.md", "dashboard.png") in links
    assert [(page, target) for page, target in links if not (page.parent / target).exists()] == []
