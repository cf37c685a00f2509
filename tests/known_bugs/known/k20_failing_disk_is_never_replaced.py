"""A node whose syncs fail promptly, or take 4 s, is never replaced.

Trigger: one of four nodes, with --repair-delay-s 3, holds a log replica and segments. For 30 s,
with one write per second, its syncs return EIO (--case failing) or take 4 s (--case slow).
Observed: it stays a replica and a holder; see the last line for /readyz and the compactions.
Expected: its data moves to the other nodes, as with a hung disk, and compactions stay fast.
With --control, its syncs hang, which the cluster handles.
"""

import time

from known_bug_support import Cluster, SyncFaults, ViolationError, make_rows, run_script


def check(directory, options):
    cluster = Cluster(directory, node_count=4, arguments=["--repair-delay-s", 3])
    sync_faults = SyncFaults(cluster)
    cluster.start_all()
    cluster.call(
        "n0", "PUT", "items", {"dimension": 2, "segment_rows": 1000, "layout": "row_range"}
    )
    cluster.call("n0", "POST", "items/upsert", make_rows(range(8000)))
    cluster.call("n0", "POST", "items/compact")
    controller_id = cluster.call("n0", "GET", "/v1/cluster")["controller_node_id"]
    leader_id, *follower_ids = cluster.call("n0", "GET", "items")["log_node_ids"]
    faulty_id = next(node_id for node_id in follower_ids if node_id != controller_id)
    sync_faults.set_delay(
        faulty_id, 600_000 if options.control else {"failing": -1, "slow": 4000}[options.case]
    )
    for row_id in range(30):
        cluster.call(leader_id, "POST", "items/upsert", make_rows([row_id]))
        time.sleep(1)
    is_ready = cluster.is_ready(faulty_id)
    compactions = []
    for first_id in (10_000, 20_000):
        cluster.call(leader_id, "POST", "items/upsert", make_rows(range(first_id, first_id + 4000)))
        start_time = time.monotonic()
        status, _ = cluster.request(leader_id, "POST", "items/compact", timeout_s=35)
        compactions.append((status, round(time.monotonic() - start_time, 1)))
    description = cluster.call(leader_id, "GET", "items")
    segment_count = sum(faulty_id in segment["node_ids"] for segment in description["segments"])
    is_replica = faulty_id in description["log_node_ids"]
    summary = (
        f"{faulty_id} is ready: {is_ready}, is a log replica: {is_replica}, holds {segment_count} "
        "segments;"
        f" status and seconds of two compactions: {compactions}"
    )
    if is_replica or segment_count:
        raise ViolationError(summary)
    return summary


run_script(check, ["failing", "slow"])
