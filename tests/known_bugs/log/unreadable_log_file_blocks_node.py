"""A node whose log file has an unreadable sector never opens the collection again, and nothing
repairs or replaces it.

Trigger: reads of one log file (one inode) fail with EIO, and the node restarts. The other two
replicas are intact, and a fourth node is spare.
Observed: the node retries the load forever. It answers 503 and stays unready, and the log stays on
two replicas after --repair-delay-s.
Expected: the node treats the file as corrupt and recovers from the leader, or the replica is
rebuilt on the spare node.
--control overwrites the file with invalid bytes instead.
"""

import os

from loopback_cluster import CheckFailureError, get_error_message, run_check, wait_until

PATH = "/v1/collections/products"
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int IsUnreadable(int descriptor) {
  struct stat file;
  return fstat(descriptor, &file) == 0 && S_ISREG(file.st_mode) && file.st_ino == strtoull(getenv("UNREADABLE_INODE"), 0, 10);
}
ssize_t pread(int descriptor, void* bytes, size_t byte_count, off_t offset) {
  if (IsUnreadable(descriptor)) { errno = EIO; return -1; }
  return syscall(SYS_pread64, descriptor, bytes, byte_count, offset);
}
ssize_t pread64(int descriptor, void* bytes, size_t byte_count, off64_t offset) { return pread(descriptor, bytes, byte_count, offset); }
"""  # noqa: E501


def check_recovery(cluster, is_control):
    cluster.options = {
        node_id: ["--repair-delay-s", "3", "--scrub-period-s", "2"] for node_id in cluster.node_ids
    }
    cluster.start_cluster()
    leader_id, damaged_id, _ = cluster.call_api("n0", "PUT", PATH, {"dimension": 2})["log_node_ids"]
    cluster.call_api(leader_id, "POST", PATH + "/upsert", {"rows": [{"id": 1, "vector": [1, 2]}]})
    cluster.kill_processes(damaged_id)
    log_path = min(cluster.get_data_directory(damaged_id).glob("logs/*/log-*"))
    os.link(
        log_path, cluster.directory / "reserved_inode"
    )  # A new file must not reuse the inode number.
    if is_control:
        log_path.write_bytes(b"\xff" * log_path.stat().st_size)
    cluster.environments[damaged_id] = {
        "LD_PRELOAD": cluster.compile_library(LIBRARY_SOURCE),
        "UNREADABLE_INODE": "0" if is_control else str(log_path.stat().st_ino),
    }
    cluster.start_processes(damaged_id)

    def is_repaired():
        return (
            cluster.send_request(damaged_id, "GET", "/readyz")[0] == 200
            or damaged_id not in cluster.call_api(leader_id, "GET", PATH)["log_node_ids"]
        )

    if not wait_until(is_repaired, timeout_s=40, interval_s=0.5):
        health = cluster.call_api(leader_id, "GET", "/v1/cluster")["collections"][0]
        raise CheckFailureError(
            f"after 40 s, log_node_ids is {health['log_node_ids']} with "
            f"{health['excluded_log_node_id']} excluded, and its /readyz says: "
            f"{get_error_message(cluster.send_request(damaged_id, 'GET', '/readyz')[1])}"
        )
    return f"the replica of {damaged_id} was repaired"


run_check(check_recovery, node_count=4)
