"""Starts machines on loopback, each with `sivf serve` and (the first three) `sivf etcd`, and runs a
check against them.
"""

import http.client
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

BINARY = os.path.abspath(os.environ.get("SIVF_BINARY", "build/release/sivf"))
FIRST_PORT = int(os.environ.get("SIVF_FIRST_PORT", "4000"))


class CheckFailureError(Exception):
    """The product behaved wrongly. Any other exception is a failure of the harness."""


def send_request(port, method, path, body=None, timeout=10, host="127.0.0.1"):
    """Returns (status, parsed body). The status is 0 if there is no response."""
    connection = http.client.HTTPConnection(host, port, timeout=timeout)
    try:
        connection.request(
            method, path, body if body is None or isinstance(body, bytes) else json.dumps(body)
        )
        response = connection.getresponse()
        text = response.read().decode(errors="replace")
        try:
            return response.status, json.loads(text)
        except ValueError:
            return response.status, text
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()


def wait_until(condition, timeout, interval=0.1):
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


class Cluster:
    def __init__(self):
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="sivf-check-"))
        self.first_port = FIRST_PORT
        self.processes = {}

    def get_port(self, index, offset=0):
        return self.first_port + 10 * index + offset

    def start_process(self, name, arguments, prefix=(), **options):
        with open(self.directory / f"{name}.log", "ab") as log_file:
            options = {
                "stdin": subprocess.DEVNULL,
                "stdout": log_file,
                "stderr": log_file,
                **options,
            }
            self.processes[name] = subprocess.Popen(
                [*prefix, BINARY, *arguments], start_new_session=True, **options
            )

    def start_etcd(self, index, *arguments, host="127.0.0.1", **options):
        members = ",".join(f"etcd{i}={host}:{self.get_port(i, 2)}" for i in range(3))
        self.start_process(
            f"etcd{index}",
            [
                "etcd",
                "--name",
                f"etcd{index}",
                "--data-dir",
                self.directory / f"etcd{index}",
                "--members",
                members,
                *arguments,
            ],
            **options,
        )

    def start_node(self, index, *arguments, data_directory=None, **options):
        endpoints = ",".join(f"http://127.0.0.1:{self.get_port(i, 2)}" for i in range(3))
        self.start_process(
            f"n{index}",
            [
                "serve",
                "--node-id",
                f"n{index}",
                "--data-dir",
                data_directory or self.directory / f"n{index}",
                "--http-address",
                f"127.0.0.1:{self.get_port(index)}",
                "--rpc-address",
                f"127.0.0.1:{self.get_port(index, 1)}",
                "--threads",
                "2",
                "--etcd-endpoints",
                endpoints,
                *arguments,
            ],
            **options,
        )

    def start_machines(self, *serve_arguments):
        for index in range(3):
            self.start_etcd(index)
            self.start_node(index, *serve_arguments)
        assert self.wait_until_ready(), "the cluster did not become ready"

    def call(self, index, method, path, body=None, timeout=10):
        return send_request(self.get_port(index), method, path, body, timeout)

    def call_checked(self, index, method, path, body=None, timeout=60):
        for _ in range(20):
            status, response = self.call(index, method, path, body, timeout)
            if status not in (429, 503, 504):
                break
            time.sleep(0.5)
        assert status == 200, f"{method} {path}: {status} {response}"
        return response

    def wait_until_ready(self, indexes=range(3), timeout=40):
        return wait_until(
            lambda: all(
                self.call(index, "GET", "/readyz", timeout=2)[0] == 200 for index in indexes
            ),
            timeout,
        )

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def kill_processes(self, *names):
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
        for process in processes:
            process.wait()

    def close(self):
        self.kill_processes(*list(self.processes))
        time.sleep(0.3)
        shutil.rmtree(self.directory, ignore_errors=True)


def run_check(check):
    """Calls check(cluster, is_control), which returns the text for PASS or raises an error."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster()
    try:
        message, exit_status = "PASS: " + check(cluster, "--control" in sys.argv), 0
    except CheckFailureError as failure:
        message, exit_status = f"FAIL: {failure}", 1
    except Exception as error:
        traceback.print_exc()
        message, exit_status = f"ERROR: {error!r}", 2
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        cluster.close()
    print(message)
    sys.exit(exit_status)


def enter_private_namespaces():
    """Runs this script again in new network and mount namespaces, which end with its processes."""
    if "SIVF_CHECK_IN_NAMESPACE" not in os.environ:
        command = ["unshare", "--map-root-user", "--net", "--mount"]
        if subprocess.run([*command, "true"]).returncode != 0:
            print("ERROR: this machine does not permit network and mount namespaces")
            sys.exit(2)
        os.environ["SIVF_CHECK_IN_NAMESPACE"] = "1"
        os.execvp("unshare", [*command, sys.executable, *sys.argv])
    run_ip("link set lo up")


def run_ip(*commands):
    for command in commands:
        subprocess.run(["ip", *command.split()], check=True)


def replace_hosts_file(cluster, text):
    """Requires enter_private_namespaces."""
    assert "SIVF_CHECK_IN_NAMESPACE" in os.environ
    (cluster.directory / "hosts").write_text("127.0.0.1 localhost\n" + text)
    subprocess.run(["mount", "--bind", cluster.directory / "hosts", "/etc/hosts"], check=True)
    os.environ["RESOLV_MULTI"] = "on"


def delay_etcd_syncs(cluster, delay):
    """Makes each fsync and fdatasync of the three etcd processes take `delay` seconds. etcd
    bypasses libc, so LD_PRELOAD has no effect.
    """
    for index in range(3):
        supervisor_pid = str(
            cluster.processes[f"etcd{index}"].pid
        )  # Traced too, so that a restarted member keeps the delay.
        etcd_pid = subprocess.check_output(
            ["ps", "-o", "pid=", "--ppid", supervisor_pid], text=True
        ).strip()
        cluster.processes[f"strace{index}"] = subprocess.Popen(
            [
                "strace",
                "-f",
                "-o",
                os.devnull,
                "-e",
                "trace=fsync,fdatasync",
                "-e",
                f"inject=fsync,fdatasync:delay_exit={int(delay * 1e6)}",
                "-p",
                etcd_pid,
                "-p",
                supervisor_pid,
            ],
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
    time.sleep(1)
    assert all(cluster.processes[f"strace{index}"].poll() is None for index in range(3)), (
        "strace cannot attach to etcd"
    )


def measure_etcd_write(cluster):
    """Returns the duration of a write to etcd, outside of sivf's keys, or None if it fails."""
    start_time = time.monotonic()
    status, _ = send_request(cluster.get_port(0, 2), "POST", "/v3/kv/put", {"key": "eA=="})
    return round(time.monotonic() - start_time, 1) if status == 200 else None
