"""After `sivf node recover`, two partitioned replicas acknowledge writes that are discarded.

Trigger: of five nodes, the log's leader and one follower are partitioned from the others and from
etcd. `sivf node recover --accept-data-loss` succeeds on the other side. Clients then use both
sides.
With --case live_leases, the two still reach etcd, so the recovering side can see that they run.
Observed: the old pair acknowledges upserts sent AFTER the recovery, which vanish when the partition
ends. It also returns a row whose delete the new side has acknowledged.
Expected: the old pair refuses these requests, or the recovery is refused.
"""

import time

from known_bug_support import Cluster, ViolationError, log, make_rows, run_script


def check(directory, options):
    cluster = Cluster(directory, node_count=5, has_proxy=True).start_all()
    cluster.call("n0", "PUT", "items", {"dimension": 2, "auto_compaction": False})
    cluster.call("n0", "POST", "items/upsert", make_rows(range(10)))
    cluster.wait_until_ready()
    old_ids = cluster.call("n0", "GET", "items")["log_node_ids"][:2]
    new_ids = [node_id for node_id in cluster.node_ids if node_id not in old_ids]
    cluster.proxy.block_links(old_ids, new_ids + ["etcd"] * (options.case == "isolated"))
    time.sleep(6)
    is_deleted_row_returned = is_deleted = False
    if not options.control:
        exit_status, output = cluster.run_command(
            new_ids[0], "node", "recover", "--accept-data-loss"
        )
        log(f"recover exits with {exit_status}: {output}")
        if exit_status == 0:
            is_deleted = cluster.request(new_ids[0], "POST", "items/delete", {"ids": [1]})[0] == 200
            status, response = cluster.request(
                old_ids[0], "POST", "items/get", {"ids": [1]}, timeout_s=1
            )
            is_deleted_row_returned = is_deleted and status == 200 and bool(response["rows"])
    acknowledged_ids = []
    for row_id in range(100, 120):
        if (
            cluster.request(old_ids[0], "POST", "items/upsert", make_rows([row_id]), timeout_s=1)[0]
            == 200
        ):
            acknowledged_ids.append(row_id)
        time.sleep(0.5)
    log(f"/readyz of the old pair: {[cluster.is_ready(node_id) for node_id in old_ids]}")
    cluster.proxy.unblock_links()
    time.sleep(5)
    cluster.wait_until_ready()
    lost_count = max(
        len(set(acknowledged_ids) - set(cluster.get_row_ids(node_id, "items", range(100, 120))))
        for node_id in cluster.node_ids
    )
    is_deleted_row_returned |= is_deleted and bool(cluster.get_row_ids(new_ids[0], "items", [1]))
    summary = (
        f"{lost_count} of {len(acknowledged_ids)} upserts that the old pair acknowledged are lost;"
        f" it returned a deleted row: {is_deleted_row_returned}"
    )
    if lost_count or is_deleted_row_returned:
        raise ViolationError(summary)
    return summary


run_script(check, ["isolated", "live_leases"])
