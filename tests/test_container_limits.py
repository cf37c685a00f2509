"""What a container imposes on a process: PID 1, cgroup limits and a descriptor limit."""

import contextlib
import os
import resource
import shlex
import signal
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from support.cluster import BINARY
from support.ports import reserve_ports
from support.processes import find_process, list_child_pids
from support.waiting import wait_until
from support.workload import assert_rows_equal, populate_collection

UNSHARE = ["unshare", "--user", "--map-root-user", "--pid", "--kill-child", "--mount-proc"]


@contextlib.contextmanager
def start_as_pid_1(
    subcommand: str, directory: Path, setup_script: str
) -> Iterator[subprocess.Popen[bytes]]:
    """Runs `setup_script` and then sivf in new namespaces, and yields once sivf listens."""
    if subprocess.run([*UNSHARE, "true"]).returncode != 0:
        pytest.skip("this machine permits no user namespace")
    with contextlib.ExitStack() as stack:
        port = reserve_ports(10, stack)
        addresses = [f"127.0.0.1:{port + offset}" for offset in range(10)]
        options = {
            "serve": f"--node-id n0 --http-address {addresses[2]} --rpc-address {addresses[0]} "
            f"--etcd-endpoints http://{addresses[1]}",
            "etcd": f"--name a --members a={addresses[0]},b={addresses[3]},c={addresses[6]}",
        }[subcommand]
        command = shlex.join([str(BINARY), subcommand, "--data-dir", str(directory / "data")])
        log = stack.enter_context((directory / "log").open("wb"))
        script = f"{setup_script}\nexec {command} {options}"
        process = stack.enter_context(subprocess.Popen([*UNSHARE, "sh", "-ec", script], stderr=log))
        stack.callback(process.kill)

        def is_listening() -> bool:
            assert process.poll() is None, (directory / "log").read_text()
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", port + 2)) == 0

        wait_until(is_listening, f"sivf {subcommand} listens")
        yield process


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
@pytest.mark.parametrize("subcommand", ["serve", "etcd"])
def test_pid_1_reaps_children_and_ends_on_a_signal(tmp_path, subcommand, signal_number):
    with start_as_pid_1(subcommand, tmp_path, "sleep 3600 &") as process:
        (init_pid,) = list_child_pids(process.pid)
        sleep_pid, *other_pids = list_child_pids(init_pid)
        os.kill(sleep_pid, signal.SIGKILL)
        wait_until(lambda: list_child_pids(init_pid) == other_pids, "PID 1 reaps the child")

        children = list(map(find_process, other_pids))
        os.kill(init_pid, signal_number)
        wait_until(lambda: process.poll() is not None, "PID 1 exits")
        assert process.returncode == 128 + signal_number
        assert not any(child.is_running() for child in children)


def test_defaults_follow_the_limits_of_the_cgroup(tmp_path):
    # The files are mocks, since creating a cgroup needs privileges.
    setup_script = f"""
        mount -t tmpfs mock /sys/fs/cgroup
        cd /sys/fs/cgroup
        ln -s . memory
        echo 100000 100000 >cpu.max
        echo {2 << 30} >memory.max"""
    with start_as_pid_1("serve", tmp_path, setup_script):
        wait_until(lambda: "MiB of memory" in (tmp_path / "log").read_text(), "the limits' line")
    log = (tmp_path / "log").read_text()
    assert "with 1 threads" in log
    assert "2048 MiB of memory, the limits are 256 MiB of bodies in flight, 1 concurrent" in log


def test_idle_connections_leave_descriptors_for_files_and_new_clients(start_cluster):
    cluster = start_cluster()
    cluster.kill("n0")
    subprocess.run(
        ["prlimit", "--nofile=1024", BINARY, "up", "--data-dir", cluster.directory], check=True
    )
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    port = urlsplit(cluster.get_endpoints()[0]).port

    with contextlib.ExitStack() as stack:
        for _ in range(1100):
            stack.enter_context(socket.create_connection(("127.0.0.1", port)))
        collection = cluster.get_collection("items")
        assert_rows_equal(collection, populate_collection(collection, 4))
        assert len(os.listdir(f"/proc/{cluster.get_pid('n0')}/fd")) < 512
    assert "Too many open files" not in cluster.read_log("n0")
