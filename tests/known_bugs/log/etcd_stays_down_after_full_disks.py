"""etcd does not recover after the disks of two machines were full for some seconds.

Trigger: each machine keeps its node and its etcd member on one file system (a tmpfs). Two of them
fill up while collections are created and dropped. Then the space is freed. No process is signalled,
and no file is damaged.
Observed: the two members exit, and their `sivf etcd` marks their intact logs as unusable for good,
or exits. etcd has no quorum after the space is freed, and `sivf etcd` asks for --accept-data-loss.
Expected: the cluster recovers once space is available (docs/operations.md, "Full disk").
--control leaves the disks unfilled. The script needs permission to mount a tmpfs.
"""

import contextlib
import time

from loopback_cluster import ETCD_NAMES, CheckFailureError, get_error_message, run_check, wait_until


def check_recovery(cluster, is_control):
    machine_directories = [cluster.directory / f"machine{index}" for index in range(3)]
    for directory in machine_directories:
        cluster.mount_tmpfs(directory, size_mib=200)
    cluster.get_data_directory = lambda name: machine_directories[int(name[-1])] / name
    cluster.start_cluster()
    cluster.call_api("n0", "PUT", "/v1/collections/products", {"dimension": 2})
    filler_paths = (
        [] if is_control else [directory / "filler" for directory in machine_directories[1:]]
    )
    for index in range(60):
        for path in filler_paths:  # Like a growing file, it also takes space that becomes free.
            with contextlib.suppress(OSError), open(path, "ab", buffering=0) as filler:
                for _ in range(200):
                    filler.write(bytes(1 << 20))
        cluster.send_request(
            "n0", "PUT", f"/v1/collections/other{index}", {"dimension": 2}, timeout_s=0.1
        )
        time.sleep(0.1)
    for path in filler_paths:
        path.unlink()
    responses = []

    def try_creation():
        cluster.start_processes(*cluster.list_exited_names())  # As a service manager does.
        responses.append(
            cluster.send_request("n0", "PUT", "/v1/collections/later", {"dimension": 2})
        )
        return responses[-1][0] == 200

    if not wait_until(try_creation, timeout_s=45, interval_s=0.5):
        messages = [
            line
            for name in ETCD_NAMES
            for line in cluster.read_log(name).splitlines()
            if "waits for" in line
        ]
        raise CheckFailureError(
            f"45 s after the space was freed, PUT returns {responses[-1][0]} "
            f"'{get_error_message(responses[-1][1])}'; {messages[-1:]}"
        )
    return "a collection was created after the space was freed"


run_check(check_recovery, node_count=3)
