"""Seeded fault schedules under the recorded load.

SIVF_FAULT_SEED and SIVF_FAULT_ROUNDS select other and longer schedules.
"""

import contextlib
import os

import pytest
from checker import MIN_SEEDED_WORKER_COUNT
from fault_schedule import FaultSchedule
from loaded_cluster import LoadedCluster
from partition_proxy import PROXY_HOST, PartitionProxy

SEED = int(os.environ.get("SIVF_FAULT_SEED", "1"))
ROUND_COUNT = int(os.environ.get("SIVF_FAULT_ROUNDS", "1"))
# Three log replicas, and two other nodes that together hold some segments.
CLUSTER_SIZE = 5

FAULT_KINDS = {
    "kills": ["kill node", "kill leader", "kill controller", "kill nodes", "kill all"],
    "pauses": [
        "pause node",
        "pause leader",
        "pause controller",
        "pause two_replicas",
        "pause non_replicas",
    ],
    "node_disks": [
        f"{action} {target}"
        for action in ("wipe", "roll_back", "corrupt")
        for target in ("leader", "node")
    ],
    "etcd": [
        "pause etcd",
        "kill etcd",
        *(f"{action} etcd_member" for action in ("pause", "kill", "wipe", "roll_back", "corrupt")),
    ],
    "partitions": [
        "isolate leader",
        "isolate controller",
        "drop_outgoing leader",
        "drop_incoming leader",
        "drop_outgoing node",
        "drop_incoming follower",
        "separate two_replicas",
    ],
    # A replica loses writes that only it and one other have, and then meets the stale third.
    "combinations": [
        "isolate leader + roll_back follower",
        "pause leader + wipe follower",
        "isolate last_follower + roll_back leader",
        "pause last_follower + corrupt leader",
        "roll_back leader + kill other_replicas",
        "pause etcd + kill leader",
    ],
}


@pytest.mark.parametrize("name", FAULT_KINDS)
def test_keeps_promises_under_faults(start_cluster, name):
    has_proxy = name in ("partitions", "combinations")
    arguments = ["--advertised-host", PROXY_HOST] if has_proxy else []
    cluster = start_cluster(node_count=CLUSTER_SIZE, serve_arguments=arguments)
    with (
        PartitionProxy(cluster) if has_proxy else contextlib.nullcontext() as proxy,
        LoadedCluster(cluster) as loaded,
    ):
        FaultSchedule(loaded, SEED, proxy).run_faults(FAULT_KINDS[name], ROUND_COUNT)


def test_keeps_promises_in_searches_with_a_seed_round(start_cluster):
    cluster = start_cluster(node_count=MIN_SEEDED_WORKER_COUNT)
    with LoadedCluster(cluster) as loaded:
        kinds = ["pause node", "kill node", "wipe node", "pause non_replicas"]
        FaultSchedule(loaded, SEED).run_faults(kinds, ROUND_COUNT)
    assert loaded.report.counts["searches with a seed round"] > 0


def test_rolling_restart_causes_no_long_outage(start_cluster):
    with LoadedCluster(start_cluster()) as loaded:
        for node_id in loaded.cluster.node_ids:
            with loaded.record_fault("restart node"):
                loaded.cluster.restart(node_id)
            loaded.wait_for_recovery()
