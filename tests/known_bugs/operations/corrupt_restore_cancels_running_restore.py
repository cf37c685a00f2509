"""A restore from a corrupt copy of a backup fails a running restore from an intact copy.

Trigger: during `sivf restore`, a second one starts from a copy with a corrupt file.
Observed: both fail, because the second replaces the first's job before it verifies its files.
Expected: the second is refused, and the first succeeds.
--control: no second restore.
"""

import shutil
import signal
from pathlib import Path

from operations_cluster import (
    BINARY,
    IS_CONTROL,
    HarnessError,
    back_up_collection,
    create_collection,
    get_last_line,
    run_scenario,
    wait_for_job,
)


def run(cluster):
    cluster.start_machines(range(3))
    create_collection(cluster, "source", 60000, 64, auto_compaction=False, list_count=1500)
    backup_directory = back_up_collection(cluster, "source", "backup")
    copy_directory = Path(shutil.copytree(backup_directory, cluster.get_path("copy")))
    with max(copy_directory.rglob("*"), key=lambda path: path.stat().st_size).open("r+b") as file:
        file.seek(5000)
        file.write(b"xxxx")
    arguments = ["restore", "--collection", "target"]
    first = cluster.start_process(
        "first", [BINARY, *arguments, backup_directory, "--endpoint", cluster.get_endpoints([0])]
    )
    wait_for_job(cluster, 0, "target", ["uploading", "running"])
    first.send_signal(signal.SIGSTOP)
    if not IS_CONTROL and cluster.run_command([*arguments, copy_directory], [0])[0] != 1:
        raise HarnessError("the restore from the corrupt copy did not exit with 1")
    first.send_signal(signal.SIGCONT)
    return first.wait(60) == 0, f"first restore: {get_last_line(cluster.read_log('first'))}"


run_scenario(run)
