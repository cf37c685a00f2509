"""/readyz is 200 on a replica that has not joined a new log, so one lost disk stops the collection.

Trigger: n2 is partitioned from the other nodes while a collection is created and written. The
partition ends if a node is unready, and otherwise with the next step. Once /readyz returns 200 on
all three nodes, the leader restarts with an empty disk.
Observed: all nodes run, but the collection waits for `sivf node recover --accept-data-loss`.
Expected: /readyz fails until n2 has joined, and writes then survive the lost disk.
With --control, there is no partition.
"""

import shutil

from known_bug_support import Cluster, ViolationError, log, make_rows, poll_until, run_script


def check(directory, options):
    cluster = Cluster(directory, has_proxy=True).start_all()
    if not options.control:
        cluster.proxy.block_links(["n2"], ["n0", "n1"])
    leader_id = cluster.call("n0", "PUT", "items", {"dimension": 2})["log_node_ids"][0]
    cluster.call("n0", "POST", "items/upsert", make_rows(range(10)))
    are_ready = [cluster.is_ready(node_id) for node_id in cluster.node_ids]
    log(f"/readyz after the write: {are_ready}")
    if not all(are_ready):
        cluster.proxy.unblock_links()
        cluster.wait_until_ready()
    cluster.kill(leader_id)
    shutil.rmtree(directory / leader_id)
    cluster.proxy.unblock_links()
    cluster.start_node(leader_id)

    def is_write_acknowledged():
        return cluster.request("n2", "POST", "items/upsert", make_rows([20]), timeout_s=2)[0] == 200

    if not poll_until(is_write_acknowledged, 20):
        health = cluster.call("n2", "GET", "/v1/cluster")["collections"][0]
        raise ViolationError(f"no write for 20 s: {health['waiting_reason']}")
    if cluster.get_row_ids("n2", "items", range(10)) != list(range(10)):
        raise ViolationError("acknowledged rows are lost")
    return "writes continue, and all rows are present"


run_script(check)
