"""Runs another process with the node ID of a cluster's node."""

import contextlib
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from support.client import Client
from support.cluster import FATAL_MESSAGE
from support.ports import reserve_ports


@dataclass
class SecondProcess:
    process: subprocess.Popen[bytes]
    client: Client
    rpc_port: int
    log_path: Path


@contextlib.contextmanager
def start_second_process(command: list[str], data_directory: Path) -> Iterator[SecondProcess]:
    """Runs a node's `command` again, with `data_directory` and other ports."""
    with contextlib.ExitStack() as stack:
        port = reserve_ports(2, stack)
        options = {
            "--data-dir": str(data_directory),
            "--http-address": f"127.0.0.1:{port}",
            "--rpc-address": f"127.0.0.1:{port + 1}",
        }
        command = command.copy()
        for name, value in options.items():
            command[command.index(name) + 1] = value
        log_path = data_directory.with_suffix(".second.log")
        log = stack.enter_context(log_path.open("wb"))
        process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        stack.callback(process.kill)
        client = Client(f"http://{options['--http-address']}")
        yield SecondProcess(process, client, port + 1, log_path)
        assert not FATAL_MESSAGE.search(log_path.read_text())
