"""A forced recovery after the current log replicas are lost, and all other nodes restart."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from support.attributes import assert_stored_rows_equal, get_row_bits
from support.client import Collection
from support.cluster import run_sivf
from support.waiting import wait_until
from test_quarantine import RECOVERY_COMMAND, create_mirror, list_segment_names, wait_for_live_nodes
from test_rollback import is_log_open
from test_worker_role import start_worker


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


def does_checkpoint_name_all_files(directory: Path) -> bool:
    contents = b"".join(map(Path.read_bytes, directory.glob("spare_checkpoints/*/checkpoint")))
    paths = [*directory.glob("files/*/*.segment"), *directory.glob("files/*/*.bitmap")]
    nonces = [int(path.stem.partition("-")[2], 16) for path in paths]
    return all(nonce.to_bytes(8, "little") in contents for nonce in nonces)


def test_recovery_keeps_the_segments_after_the_loss_of_all_control_nodes(start_cluster, tmp_path):
    cluster = start_cluster(serve_arguments=["--roles", "coordinator,log,controller"])
    directories = [tmp_path / "worker0", tmp_path / "worker1"]
    with contextlib.ExitStack() as stack:
        for directory in directories:
            wait_until(start_worker(cluster, directory, stack).is_ready, "the worker is ready")
        wait_for_live_nodes(cluster, [*cluster.node_ids, "worker0", "worker1"])
        mirror = create_mirror(cluster)
        mirror.collection.post("compact")
        wait_until(partial(does_checkpoint_name_all_files, directories[0]), "the checkpoint")
        cluster.kill(*cluster.node_ids)
    for node_id in cluster.node_ids:
        cluster.wipe(node_id)

    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
        workers = [start_worker(cluster, directory, stack) for directory in directories]
        start = executor.submit(cluster.start)
        for client in [*workers, *map(cluster.get_client, cluster.node_ids)]:
            wait_until(partial(is_log_open, Collection(client, "items")), "the log is open")
        run_sivf(*RECOVERY_COMMAND, "--endpoint", mirror.collection.client.endpoint)
        start.result()

        assert_stored_rows_equal(mirror.collection, get_row_bits(mirror.rows))
