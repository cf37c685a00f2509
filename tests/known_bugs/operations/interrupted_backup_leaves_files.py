"""Ctrl-C leaves a backup's files if it arrives while the command tries to release the snapshot.

Trigger: the endpoints stop during `sivf backup`. The operator presses Ctrl-C, sees no reaction, and
presses it again 2 s later. One Ctrl-C within 10 s after the backup's timeout has the same effect.
Observed: the signal handler is gone during the release, which precedes the removal of the files.
Expected: after Ctrl-C the backup "fails, and removes its files" (docs/backup.md).
--control: only one Ctrl-C.
"""

import os
import signal
import time

from operations_cluster import BINARY, IS_CONTROL, create_collection, run_scenario, wait_until


def run(cluster):
    cluster.start_machines(range(3))
    create_collection(cluster, "products", 15000)
    directory = cluster.get_path("backup")
    command = cluster.start_process(
        "command",
        [
            BINARY,
            "backup",
            "--collection",
            "products",
            "--file-rows",
            "1",
            directory,
            "--endpoint",
            cluster.get_endpoints([0]),
        ],
    )
    wait_until(lambda: os.path.exists(f"{directory}/rows-000020.bin"), 60, "parts are saved")
    cluster.stop_process("n0")
    for _ in range(1 if IS_CONTROL else 2):
        command.send_signal(signal.SIGINT)
        time.sleep(2)
    status = command.wait(60)
    file_count = len(os.listdir(directory)) if os.path.exists(directory) else 0
    return file_count == 0, f"the command exited with {status} and left {file_count} files"


signal.signal(signal.SIGINT, signal.default_int_handler)  # A child inherits an ignored signal.
run_scenario(run)
