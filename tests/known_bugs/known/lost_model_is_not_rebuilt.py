"""`sivf node recover` does not rebuild a routing model that every node has lost.

Trigger: while all nodes are stopped, their `.model` files are removed. The segments are intact.
Observed: reads get 503 and no node becomes ready, also after `sivf node recover
--accept-data-loss`, which fails and names the model.
Expected: the collection serves again after the recovery.
"""

from known_bug_support import Cluster, ViolationError, log, make_rows, poll_until, run_script


def check(directory, options):
    cluster = Cluster(directory).start_all()
    cluster.call("n0", "PUT", "items", {"dimension": 2})
    cluster.call("n0", "POST", "items/upsert", make_rows(range(3000)))
    cluster.call("n0", "POST", "items/compact")
    cluster.kill(*cluster.node_ids)
    for path in [] if options.control else list(directory.glob("n?/files/*/*.model")):
        path.unlink()
    for node_id in cluster.node_ids:
        cluster.start_node(node_id)
    poll_until(lambda: all(map(cluster.is_ready, cluster.node_ids)), 6)
    log(cluster.run_command("n0", "status"))
    exit_status, output = cluster.run_command("n0", "node", "recover", "--accept-data-loss")
    is_ready = bool(poll_until(lambda: all(map(cluster.is_ready, cluster.node_ids)), 20))
    status, response = cluster.request("n0", "POST", "items/search", {"vector": [1, 0]})
    summary = f"recover exits with {exit_status} ({output}); ready: {is_ready}; search: {status}"
    if status != 200 or not is_ready:
        raise ViolationError(f"{summary} {response}")
    return summary


run_script(check)
