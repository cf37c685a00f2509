"""Ctrl-C during `sivf up` leaves a process that `sivf down` does not stop and that blocks `sivf
up`.

Trigger: SIGINT reaches `sivf up` after it has started a process and before it has synced and
renamed cluster.json, a window of one fsync per process.
Observed: the process is detached and unrecorded. `sivf down` succeeds and leaves it running, and
every later `sivf up` fails with "Address already in use".
Expected: `sivf down` stops everything, and `sivf up` starts whatever has exited.
--control: `sivf up` is not interrupted.
"""

import os
import signal
import subprocess
import time

from operations_cluster import BINARY, FIRST_PORT, IS_CONTROL, HarnessError, run_scenario

ATTEMPT_COUNT = 5


def read_text(path):
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ""


def run(cluster):
    directory = cluster.get_path("local")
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
    started_pids = set()

    def list_running_pids():
        return [pid for pid in started_pids if directory in read_text(f"/proc/{pid}/cmdline")]

    try:
        subprocess.run(up_command, check=True, capture_output=True)
        subprocess.run(down_command, check=True)
        for _ in range(ATTEMPT_COUNT):
            launcher = cluster.start_process("up", up_command)
            while launcher.poll() is None:
                pids = read_text(f"/proc/{launcher.pid}/task/{launcher.pid}/children").split()
                started_pids.update(map(int, pids))
                if pids and not IS_CONTROL:
                    launcher.send_signal(signal.SIGINT)
                    launcher.wait(70)
            if not started_pids:
                raise HarnessError("/proc lists no child processes")
            time.sleep(1)
            subprocess.run(down_command, check=True)
            if pids := list_running_pids():
                result = subprocess.run(up_command, capture_output=True, text=True)
                return False, (
                    f"{len(pids)} process runs after `sivf down` succeeded; the next "
                    f"`sivf up` exits with {result.returncode}: {result.stderr.strip()}"
                )
        return True, f"`sivf down` stopped every process in {ATTEMPT_COUNT} attempts"
    finally:
        cluster.stop_process("up")
        subprocess.run(down_command)
        for pid in list_running_pids():
            os.kill(pid, signal.SIGKILL)


signal.signal(signal.SIGINT, signal.default_int_handler)  # A child inherits an ignored signal.
run_scenario(run)
