"""A forced recovery after the two current log replicas are lost, and all other nodes restart."""

import json
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from support.attributes import assert_stored_rows_equal, get_row_bits
from support.cluster import run_sivf
from support.waiting import wait_until
from test_quarantine import RECOVERY_COMMAND, create_mirror, list_segment_names, wait_for_live_nodes
from test_rollback import is_log_open


def test_recovery_keeps_the_rows_of_segments_that_the_lost_replicas_had_merged(start_cluster):
    cluster = start_cluster(node_count=5)
    mirror = create_mirror(cluster, replication_factor=3)
    *lost_ids, stale_id = mirror.collection.describe()["log_node_ids"]
    worker_ids = sorted(set(cluster.node_ids) - {*lost_ids, stale_id})
    earlier_names = list_segment_names(cluster, "n*/files")
    cluster.kill(stale_id)
    wait_for_live_nodes(cluster, [*lost_ids, *worker_ids])
    mirror.collection = cluster.get_collection("items", worker_ids[0])
    mirror.delete(range(0, 2000, 7))
    mirror.collection.post("compact", full=True)
    pattern = f"n[{''.join(node_id[1] for node_id in worker_ids)}]/files"
    wait_until(
        lambda: not earlier_names & list_segment_names(cluster, pattern),
        f"{worker_ids} remove the merged segments",
    )
    cluster.kill(*lost_ids, *worker_ids)
    for node_id in lost_ids:
        cluster.wipe(node_id)

    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start)
        for node_id in cluster.node_ids:
            restarted = cluster.get_collection("items", node_id)
            wait_until(partial(is_log_open, restarted), f"{node_id} opens the log")
        endpoint = mirror.collection.client.endpoint
        output = run_sivf(*RECOVERY_COMMAND, "--json", "--endpoint", endpoint)
        start.result()

    (report,) = json.loads(output.stdout)["collections"]
    assert report["discarded_segments"] == []
    assert_stored_rows_equal(mirror.collection, get_row_bits(mirror.rows))
