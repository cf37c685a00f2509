"""A node whose --zone is not UTF-8 reports ready, but all nodes count it as down.

Trigger: a rolling restart, awaiting /readyz, gives each node a zone in Latin-1, such as
b"z\\xfcrich-0".
Observed: protobuf serializes the invalid `string` field, but refuses to parse it, so every node
ignores the registration. Each /readyz returns 200, while no node is live.
Expected: `sivf serve` refuses the value, or the nodes are live.
With --control, the zones are UTF-8.
"""

from machine_cluster import CheckFailureError, run_check, wait_until


def check_zone_encoding(cluster, is_control):
    cluster.start_machines()
    cluster.call_checked(0, "PUT", "/v1/collections/rows", {"dimension": 1})
    cluster.call_checked(
        0, "POST", "/v1/collections/rows/upsert", {"rows": [{"id": 1, "vector": [1]}]}
    )
    assert cluster.wait_until_ready()
    for index in range(3):
        name = f"n{index}"
        cluster.kill_processes(name)
        cluster.start_node(
            index, "--zone", f"z\u00fcrich-{index}".encode("utf-8" if is_control else "latin-1")
        )
        assert wait_until(
            lambda: (
                cluster.processes[name].poll() is not None  # noqa: B023
                or cluster.call(index, "GET", "/readyz")[0] == 200  # noqa: B023
            ),
            30,
        )
        if (exit_status := cluster.processes[name].poll()) is not None:
            assert exit_status > 0 and not is_control, cluster.read_log(name)  # noqa: PT018
            return "sivf serve refuses the zone"

    def count_live_nodes():
        return sum(node["live"] for node in cluster.call_checked(0, "GET", "/v1/cluster")["nodes"])

    if wait_until(lambda: count_live_nodes() == 3, 10):
        return "all nodes are ready and live"
    raise CheckFailureError(
        f"/readyz returns {[cluster.call(index, 'GET', '/readyz')[0] for index in range(3)]}, but "
        f"{count_live_nodes()} nodes are live; "
        "a compaction of one row gets "
        f"{cluster.call(0, 'POST', '/v1/collections/rows/compact', {}, 20)} within 20 s"
    )


run_check(check_zone_encoding)
