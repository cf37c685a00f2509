"""Seeded fault schedules under the recorded load.

SIVF_FAULT_SEED and SIVF_FAULT_ROUNDS select other and longer schedules.
"""

import contextlib
import os
import time

import pytest
from fault_schedule import FAULT_DURATIONS_S, FaultSchedule
from loaded_cluster import LoadedCluster
from partition_proxy import PROXY_HOST, PartitionProxy
from seed_round_schedule import SeedRoundSchedule
from static_collection import create_static_collection, search_all_rows

from support.waiting import wait_until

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
    "identity": ["duplicate leader", "replace follower"],
    "catalog": ["wipe_catalog etcd", "wipe_catalog all"],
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
    has_proxy = name in ("partitions", "identity", "combinations")
    arguments = ["--advertised-host", PROXY_HOST] if has_proxy else []
    cluster = start_cluster(node_count=CLUSTER_SIZE, serve_arguments=arguments)
    with (
        PartitionProxy(cluster) if has_proxy else contextlib.nullcontext() as proxy,
        LoadedCluster(cluster) as loaded,
    ):
        FaultSchedule(loaded, SEED, proxy).run_faults(FAULT_KINDS[name], ROUND_COUNT)


def test_keeps_promises_in_searches_with_a_seed_round(start_cluster):
    cluster = start_cluster(node_count=6)
    kinds = ["pause node", "kill node", "wipe node", "pause non_replicas"]
    with LoadedCluster(cluster, starts_jobs=False) as loaded:
        # A seed round needs the import's shards, which last only while no job runs.
        SeedRoundSchedule(loaded, SEED).run_faults(kinds, ROUND_COUNT)
        loaded.recorder.start_jobs()
        FaultSchedule(loaded, SEED).run_faults(kinds, ROUND_COUNT)


def test_keeps_promises_when_a_disk_is_lost_after_files_vanished(start_cluster):
    cluster = start_cluster()
    create_static_collection(cluster)
    expected_hits = search_all_rows(cluster, "n0")
    with LoadedCluster(cluster) as loaded:
        schedule = FaultSchedule(loaded, SEED)
        # The restart closes the files that were removed.
        for kind in ("remove_files n0", "wipe n1", "kill n0"):
            schedule.run_fault(kind, min(FAULT_DURATIONS_S))
        assert search_all_rows(cluster, "n0") == expected_hits


def test_both_ends_of_a_cut_link_write(start_cluster):
    cluster = start_cluster(node_count=4, serve_arguments=["--advertised-host", PROXY_HOST])

    def wait_for_writes(node_ids: set[str]) -> None:
        start, indexes = time.monotonic(), set(map(cluster.node_ids.index, node_ids))
        wait_until(
            lambda: indexes <= set(loaded.recorder.list_responding_nodes("write", start)),
            f"{node_ids} acknowledge a write",
        )

    with PartitionProxy(cluster) as proxy, LoadedCluster(cluster) as loaded:
        schedule = FaultSchedule(loaded, SEED, proxy, check_fault=wait_for_writes)
        schedule.run_faults(["separate leader_and_non_replica"], ROUND_COUNT)


def test_rolling_restart_causes_no_long_outage(start_cluster):
    with LoadedCluster(start_cluster()) as loaded:
        for node_id in loaded.cluster.node_ids:
            with loaded.record_fault("restart node"):
                loaded.cluster.restart(node_id)
            loaded.wait_for_recovery()
