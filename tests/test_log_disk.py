"""A node whose directory `logs` is on a file system of its own."""

import contextlib
import subprocess

from support.cluster import Cluster
from support.disks import mount_tmpfs
from support.waiting import wait_until


def test_unwritable_log_disk_counts_as_stalled(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    directory = cluster.get_data_directory("n1") / "logs"
    with contextlib.ExitStack() as stack:
        mount_tmpfs(directory, "64m", stack)
        stack.enter_context(cluster)
        command = ["mount", "-o", "remount,ro", str(directory)]
        wait_until(lambda: subprocess.run(command).returncode == 0, "the disk is read-only")
        wait_until(lambda: "the disk is stalled" in cluster.read_log("n1"), "n1 reports its disk")
