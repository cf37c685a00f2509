"""Starts a local cluster with `sivf up` in a temporary directory, and sends HTTP requests to it."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback

BINARY = os.path.abspath(os.environ.get("SIVF_BINARY", "build/release/sivf"))
FIRST_PORT = int(os.environ.get("SIVF_FIRST_PORT", "8000"))
IS_CONTROL = "--control" in sys.argv


class Cluster:
    def __init__(self, first_port=FIRST_PORT, node_count=3, up_arguments=(), serve_arguments=()):
        self.first_port = first_port
        self.node_count = node_count
        self.arguments = [*up_arguments, *(["--", *serve_arguments] if serve_arguments else [])]
        self.directory = None

    def __enter__(self):
        self.directory = tempfile.mkdtemp(prefix="sivf-api-")
        try:
            result = self.start_processes()
            if result.returncode != 0:
                raise RuntimeError(f"sivf up failed: {result.stderr}")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        subprocess.run(
            [BINARY, "down", "--data-dir", self.directory], capture_output=True, timeout=90
        )
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_processes(self):
        command = [
            BINARY,
            "up",
            "--data-dir",
            self.directory,
            "--nodes",
            str(self.node_count),
            "--port",
            str(self.first_port),
            "--threads-per-node",
            "2",
            *self.arguments,
        ]
        return subprocess.run(command, capture_output=True, text=True, timeout=150)

    def get_nodes(self):
        with open(os.path.join(self.directory, "cluster.json")) as file:
            return json.load(file)["nodes"]

    def read_process_status(self, node_index):
        try:
            with open(f"/proc/{self.get_nodes()[node_index]['pid']}/status") as file:
                return dict(line.rstrip("\n").split(":\t", 1) for line in file if ":\t" in line)
        except OSError:
            return {}

    def list_exited_nodes(self):
        return [
            index
            for index in range(self.node_count)
            if self.read_process_status(index).get("State", "Z").startswith("Z")
        ]

    def get_memory_mib(self, node_index, field="VmRSS"):
        return int(self.read_process_status(node_index).get(field, "0 kB").split()[0]) // 1024

    def read_log(self, node_index):
        with open(self.get_nodes()[node_index]["log_file"], errors="replace") as file:
            return file.read()

    def get_port(self, node_index):
        return self.first_port + 10 * node_index

    def send_request(self, method, path, body=None, node_index=0, timeout=90, decodes=True):
        """Returns (status, body). The status is 0 if the connection failed."""
        if body is not None and not isinstance(body, (bytes, str)):
            body = json.dumps(body)
        if isinstance(body, str):
            body = body.encode()
        connection = http.client.HTTPConnection(
            "127.0.0.1", self.get_port(node_index), timeout=timeout
        )
        try:
            connection.request(method, path, body)
            response = connection.getresponse()
            payload = response.read()
            is_json = decodes and "json" in response.getheader("Content-Type", "")
            return response.status, json.loads(payload) if is_json else payload
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def require_success(self, method, path, body=None, **options):
        status, payload = self.send_request(method, path, body, **options)
        if status != 200:
            raise RuntimeError(f"{method} {path} returned {status}: {str(payload)[:400]}")
        return payload


def run_check(check):
    """Runs `check`, which returns (has_passed, message), and exits with 0, 1 or 2."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_passed, message = check()
    except Exception:
        traceback.print_exc()
        print("ERROR: the harness failed")
        sys.exit(2)
    print(("PASS: " if has_passed else "FAIL: ") + message)
    sys.exit(0 if has_passed else 1)


HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
END_STREAM, END_HEADERS = 1, 4
