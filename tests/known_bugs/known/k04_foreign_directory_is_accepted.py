"""Without a cluster ID, the directories of a clone replace the original's data.

Trigger: a cluster's disks are copied, as for staging. Clone and original then run separately.
--case diverged_log: the copy is a snapshot of the running original, and both take writes, the clone
24 MB. The original later restarts with ONE directory, that of n0, taken from the clone.
--case equal_epoch: the original is stopped for the copy, so that the two logs get other entries at
equal positions. One follower of the running original restarts with the clone's directory.
--case higher_epoch: as diverged_log, but the original was stopped for the copy, and the clone has
restarted twice.
--case foreign_majority: the clone drops the collection. n0 and n1 of the running original restart
with the clone's directories.
--case running_node: the clone drops the collection. ONE node of the clone is still running when the
original starts, with its etcd at the addresses that the clone's had.
--case empty_etcd: the clone drops the collection. The original loses etcd's data, and n0 starts
first, with the clone's directory.
Observed: diverged_log: all nodes lose the original's acknowledged rows, and serve the clone's.
equal_epoch: the follower is ready, and serves the clone's rows instead of the acknowledged ones.
higher_epoch: n0 leads, its peers refuse its entries, and every request gets 503. foreign_majority:
the collection is dropped, and the intact n2 deletes its files. running_node, empty_etcd: the same,
from one foreign node.
Expected: the foreign node is refused or catches up. Two intact nodes continue to serve.
"""

import shutil
import signal
import time

from known_bug_support import Cluster, ViolationError, log, make_rows, poll_until, run_script

ORIGINAL_IDS = range(100, 120)
CLONE_IDS = range(200, 220)


def check(directory, options):
    original = Cluster(directory / "original").start_all()
    original.call("n0", "PUT", "items", {"dimension": 2, "auto_compaction": False})
    original.call("n0", "POST", "items/upsert", make_rows(range(10)))
    time.sleep(1)

    def write_original_rows():
        for row_id in [*ORIGINAL_IDS, *range(10)]:
            original.call("n0", "POST", "items/upsert", make_rows([row_id]))

    if options.case == "diverged_log":
        for name in original.member_names:
            shutil.copytree(original.directory / name, directory / "clone" / name)
        original.send_signal(signal.SIGSTOP, *original.node_ids)
        for name in original.node_ids:
            shutil.copytree(original.directory / name, directory / "clone" / name)
        original.send_signal(signal.SIGCONT, *original.node_ids)
        write_original_rows()
        original.kill_all()
    else:
        if options.case == "running_node":
            write_original_rows()
        original.kill_all()
        shutil.copytree(original.directory, directory / "clone")

    clone = Cluster(directory / "clone").start_all()
    for _ in range(2 if options.case == "higher_epoch" else 0):
        clone.kill_all()
        clone.start_all()
    for row_id in CLONE_IDS:
        clone.call("n0", "POST", "items/upsert", make_rows([row_id]))
    if options.case == "diverged_log":  # Enough for a checkpoint.
        for _ in range(150):
            clone.call("n0", "POST", "items/upsert", make_rows(range(10**15, 10**15 + 10_000)))
        clone.call("n0", "POST", "items/delete", {"ids": list(range(10**15, 10**15 + 10_000))})
        time.sleep(2)
    if options.case == "running_node" and not options.control:
        clone.start_node("n3")
        clone.wait_until_ready("n3")
    if options.case in ("foreign_majority", "running_node", "empty_etcd"):
        clone.call("n0", "DELETE", "items")
        time.sleep(3)
    time.sleep(0.5)
    clone.kill(*clone.node_ids, *clone.member_names)

    node_ids = restarted_ids = ["n0", "n1"]
    if options.case in ("diverged_log", "running_node"):
        original.start_members()
    else:
        original.start_all()
        write_original_rows()
    if options.case == "equal_epoch":
        node_ids = restarted_ids = original.call("n0", "GET", "items")["log_node_ids"][1:2]
    elif options.case == "running_node":
        node_ids, restarted_ids = [], original.node_ids
    elif options.case != "foreign_majority":
        node_ids, restarted_ids = ["n0"], original.node_ids
    original.kill(*restarted_ids)
    if options.case == "empty_etcd":
        original.kill_all()
        for name in original.member_names:
            shutil.rmtree(original.directory / name)
        original.start_members()
    for node_id in restarted_ids:
        is_foreign = node_id in node_ids and not options.control
        original.start_node(
            node_id, data_directory=clone.directory / node_id if is_foreign else None
        )
        if options.case == "empty_etcd" and node_id == "n0":
            time.sleep(6)
    poll_until(lambda: all(map(original.is_ready, original.node_ids)), 15)
    time.sleep(3)

    violations = []
    for node_id in original.node_ids:
        body = {"ids": [*ORIGINAL_IDS, *CLONE_IDS]}
        status, response = original.request(node_id, "POST", "items/get", body)
        log(f"{node_id}: ready {original.is_ready(node_id)}, get {status}")
        if status == 404:
            file_count = len(list(original.directory.glob("n2/logs/*/*")))
            violations.append(f"{node_id} answers 404 ({file_count} log files remain on n2)")
        elif status == 200:
            ids = {int(row["id"]) for row in response["rows"]}
            if ids != set(ORIGINAL_IDS):
                violations.append(
                    f"{node_id} has {len(ids & set(ORIGINAL_IDS))} of 20 acknowledged rows"
                    f" and {len(ids & set(CLONE_IDS))} rows of the clone"
                )
        elif options.control or (len(node_ids) <= 1 and node_id not in node_ids):
            violations.append(f"the intact {node_id} answers {status}")
    if violations:
        raise ViolationError("; ".join(violations))
    return "no node serves the clone's data or lacks an acknowledged row"


run_script(
    check,
    [
        "diverged_log",
        "equal_epoch",
        "higher_epoch",
        "foreign_majority",
        "running_node",
        "empty_etcd",
    ],
)
