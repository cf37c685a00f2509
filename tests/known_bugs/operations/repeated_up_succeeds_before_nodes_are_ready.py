"""A second `sivf up` reports success while the nodes that the first one started are not ready.

Trigger: `sivf up` is interrupted (or times out) after it has started and recorded every process.
The operator repeats it. Here two data directories are empty, so the nodes cannot become ready.
Observed: it waits only for the nodes that it starts itself, and exits with status 0 at once.
Expected: it "returns when the nodes are ready", or fails and names the log.
--control: the data directories are intact, and the first `sivf up` finishes.
"""

import os
import shutil
import subprocess
import time

from operations_cluster import (
    BINARY,
    FIRST_PORT,
    IS_CONTROL,
    create_collection,
    run_scenario,
    wait_until,
)


def run(cluster):
    directory = cluster.get_path("local")
    cluster.port_slots = {index: 2 * index for index in range(3)}  # Ten ports per node.
    up_command = [
        BINARY,
        "up",
        "--data-dir",
        directory,
        "--port",
        str(FIRST_PORT),
        "--threads-per-node",
        "1",
    ]
    down_command = [BINARY, "down", "--data-dir", directory]
    try:
        subprocess.run(up_command, check=True, capture_output=True)
        create_collection(cluster, "products", 10)
        subprocess.run(down_command, check=True)
        for name in () if IS_CONTROL else ("n1", "n2"):
            shutil.rmtree(os.path.join(directory, name))
        launcher = cluster.start_process("up", up_command)
        if IS_CONTROL:
            launcher.wait(70)
        wait_until(lambda: cluster.call(2, "GET", "/livez")[0] == 200, 60, "n2 has started")
        time.sleep(2)
        cluster.stop_process("up")
        status = subprocess.run(up_command, capture_output=True).returncode
        readiness = [cluster.is_ready(index) for index in range(3)]
        return status != 0 or all(readiness), (
            f"`sivf up` exited with {status}; the nodes' readiness is {readiness}"
        )
    finally:
        cluster.stop_process("up")
        subprocess.run(down_command)


run_scenario(run)
