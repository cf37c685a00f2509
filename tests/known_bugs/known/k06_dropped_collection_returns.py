"""A collection whose drop was acknowledged returns after etcd loses its data.

Trigger: a drop is acknowledged. All processes are killed 1 s later, etcd's directories are emptied
(one loss), and the processes start with their own node directories.
--case slow_catalog_sync: syncing the file `catalog` takes 4.5 s. The nodes acknowledge the drop and
delete the log, which holds the drop, before any of them has saved that file.
--case witnesses_down: of five nodes, three are down during the drop, and only those start again.
--case immediate_kill, etcd_links_cut: further orders, which pass.
Observed: the collection is listed again. Its reads get 503, it cannot be dropped again, and /readyz
fails on every node. In witnesses_down, `sivf node recover` then brings its rows back.
Expected: the drop is refused until it is durable, or it stays.
"""

import shutil
import time

from known_bug_support import (
    Cluster,
    SyncFaults,
    ViolationError,
    log,
    make_rows,
    poll_until,
    run_script,
)


def check(directory, options):
    case = None if options.control else options.case
    node_count = 5 if options.case == "witnesses_down" else 3
    cluster = Cluster(directory, node_count, has_proxy=case == "etcd_links_cut")
    sync_faults = SyncFaults(cluster)
    cluster.start_all()
    for name in ("items", "other"):
        cluster.call("n0", "PUT", name, {"dimension": 2})
        cluster.call("n0", "POST", f"{name}/upsert", make_rows(range(10)))
    time.sleep(1)
    replica_ids = cluster.call("n0", "GET", "items")["log_node_ids"]
    restarted_ids = cluster.node_ids
    if case == "etcd_links_cut":
        cluster.kill(replica_ids[2])
        cluster.proxy.block_links(replica_ids[1:], ["etcd"])
    elif case == "slow_catalog_sync":
        for node_id in cluster.node_ids:
            sync_faults.set_delay(node_id, 4500, "catalog")
    elif case == "witnesses_down":
        restarted_ids = [node_id for node_id in cluster.node_ids if node_id not in replica_ids[:2]]
        cluster.kill(*restarted_ids)
    status, response = cluster.request(replica_ids[0], "DELETE", "items", timeout_s=30)
    if status != 200:
        return f"the drop was not acknowledged: {status} {response}"
    time.sleep(0 if case == "immediate_kill" else 1)
    cluster.kill_all()
    log(f"log directories: {[len(list(directory.glob(f'{n}/logs/*'))) for n in replica_ids]}")
    if cluster.proxy:
        cluster.proxy.unblock_links()
    for name in cluster.member_names:
        shutil.rmtree(directory / name)
    cluster.start_members()
    for node_id in restarted_ids:
        cluster.start_node(node_id)
    poll_until(lambda: all(map(cluster.is_ready, restarted_ids)), 20)
    time.sleep(3)
    node_id = restarted_ids[0]
    status, response = cluster.request(node_id, "POST", "items/get", {"ids": list(range(10))})
    list_status, names = cluster.request(node_id, "GET", "/v1/collections")
    summary = (
        f"the list is {names}, /readyz is {[cluster.is_ready(n) for n in restarted_ids]},"
        f" and a get of the dropped collection returns {status}"
    )
    if status == 200 or (list_status == 200 and "items" in names["collections"]):
        summary += f"; DELETE gets {cluster.request(node_id, 'DELETE', 'items')[0]}"
        log(cluster.run_command(node_id, "node", "recover", "--accept-data-loss"))
        status, response = cluster.request(node_id, "POST", "items/get", {"ids": list(range(10))})
        outcome = f"{len(response['rows'])} rows" if status == 200 else status
        raise ViolationError(f"{summary}; after `sivf node recover` the get returns {outcome}")
    return summary


run_script(check, ["slow_catalog_sync", "witnesses_down", "immediate_kill", "etcd_links_cut"])
