"""Repair without an operator, under the recorded load."""

import contextlib
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from fault_schedule import flip_byte
from loaded_cluster import LoadedCluster
from record import LIST_COUNT
from static_collection import STATIC_COLLECTION, create_static_collection, search_all_rows

from support.cluster import Cluster
from support.disks import fill_disk, mount_tmpfs
from support.waiting import wait_until

REPAIR_DELAY_S = 3
# Longer than a node's lease in etcd, and shorter than the default repair delay.
SHORT_ABSENCE_S = 10
FULL_DISK_DURATION_S = 5
TMPFS_SIZE = "96m"
REFILL_INTERVAL_S = 0.005


def get_placement(loaded: LoadedCluster) -> dict[str, set[str]]:
    """Returns the nodes of the static collection's log and of each of its segments."""
    description = loaded.get_description(STATIC_COLLECTION)
    placement = {s["segment_id"]: set(s["node_ids"]) for s in description["segments"]}
    return placement | {"log": set(description["log_node_ids"])}


def test_rebuilds_segments_and_log_replica_of_lost_nodes(start_cluster):
    cluster = start_cluster(node_count=5, serve_arguments=["--repair-delay-s", REPAIR_DELAY_S])
    create_static_collection(cluster)
    expected_hits = search_all_rows(cluster, "n0")
    with LoadedCluster(cluster) as loaded:
        original = get_placement(loaded)
        # Without repair, losing both holders would lose their segment.
        holder_sets = [nodes for name, nodes in original.items() if name != "log"]
        for node_id in sorted(max(holder_sets, key=lambda nodes: len(nodes & original["log"]))):

            def is_repaired() -> bool:
                return all(
                    len(nodes) == len(original[name]) and not nodes & loaded.lost_node_ids
                    for name, nodes in get_placement(loaded).items()
                ) and not loaded.lost_node_ids & set(loaded.get_description()["log_node_ids"])

            start = time.monotonic()
            with loaded.record_fault("lose_node"):
                cluster.kill(node_id)
                cluster.wipe(node_id)
                loaded.lost_node_ids.add(node_id)
                wait_until(is_repaired, f"the data of {node_id} is rebuilt")
            print(f"rebuilt the data of {node_id} in {time.monotonic() - start:.1f} s")
            loaded.wait_for_recovery()
        for node_id in set(cluster.node_ids) - loaded.lost_node_ids:
            assert search_all_rows(cluster, node_id) == expected_hits


@pytest.mark.parametrize("has_shards", [False, True])
def test_moves_no_data_after_short_pause_or_restart(start_cluster, has_shards):
    cluster = start_cluster(node_count=5)
    create_static_collection(cluster, layout="list_range" if has_shards else "row_range")
    if has_shards:
        # After this compaction the collection is static with the default background work too.
        collection = cluster.get_collection(STATIC_COLLECTION)
        collection.post("compact", full=True)
        collection.client.call("PATCH", collection.path, {"auto_compaction": True})
    for segment in cluster.get_collection(STATIC_COLLECTION).describe()["segments"]:
        assert (segment["list_end"] - segment["list_begin"] < LIST_COUNT) == has_shards, segment
    with LoadedCluster(cluster) as loaded:
        expected_placement = get_placement(loaded)
        node_id = min(expected_placement["log"])
        with loaded.record_fault("pause node"), cluster.keep_paused(node_id):
            time.sleep(SHORT_ABSENCE_S)
        loaded.wait_for_recovery()
        with loaded.record_fault("kill node"):
            cluster.kill(node_id)
            time.sleep(SHORT_ABSENCE_S)
        cluster.start()
        loaded.wait_for_recovery()
        assert get_placement(loaded) == expected_placement


def test_scrub_repairs_flipped_byte_that_no_query_reads(start_cluster):
    cluster = start_cluster(serve_arguments=["--scrub-period-s", 1])
    create_static_collection(cluster)
    expected_hits = search_all_rows(cluster, "n0")
    paths = sorted(cluster.get_data_directory("n0").glob("files/*/*"))
    expected_contents = {p: p.read_bytes() for p in paths if p.suffix in (".segment", ".model")}
    assert {path.suffix for path in expected_contents} == {".segment", ".model"}
    with LoadedCluster(cluster) as loaded:
        start = time.monotonic()
        with loaded.record_fault("flip_bytes node"):
            for path, contents in expected_contents.items():
                flip_byte(path, len(contents) // 2)
            wait_until(
                lambda: all(p.read_bytes() == data for p, data in expected_contents.items()),
                "all files are restored",
            )
        print(f"restored {len(expected_contents)} files in {time.monotonic() - start:.1f} s")
        assert search_all_rows(cluster, "n0") == expected_hits


@pytest.mark.parametrize("kept_fraction", [0, 0.5])
def test_repairs_segment_files_truncated_under_a_running_node(start_cluster, kept_fraction):
    cluster = start_cluster()
    create_static_collection(cluster)
    expected_hits = search_all_rows(cluster, "n0")
    paths = cluster.get_data_directory("n0").glob("files/*/*.segment")
    expected_contents = {path: path.read_bytes() for path in paths}
    assert expected_contents
    for path, contents in expected_contents.items():
        os.truncate(path, int(kept_fraction * len(contents)))

    def is_repaired() -> bool:
        for node_id in cluster.node_ids:
            assert search_all_rows(cluster, node_id) == expected_hits
        return all(path.read_bytes() == data for path, data in expected_contents.items())

    wait_until(is_repaired, "all files are restored")


def test_ready_node_has_repaired_its_rows_before_another_disk_is_lost(start_cluster):
    cluster = start_cluster()
    create_static_collection(cluster)
    expected_hits = search_all_rows(cluster, "n0")
    cluster.kill("n0")
    for path in cluster.get_data_directory("n0").glob("files/*/*.segment"):
        flip_byte(path, path.stat().st_size // 2)
    for node_id in ("n1", "n2"):
        cluster.start()
        cluster.kill(node_id)
        cluster.wipe(node_id)
    cluster.start()
    assert search_all_rows(cluster, "n0") == expected_hits


@pytest.fixture
def small_disk_cluster(tmp_path: Path) -> Iterator[Cluster]:
    """A cluster with a tmpfs as the data directory of each node."""
    cluster = Cluster(tmp_path / "cluster")
    with contextlib.ExitStack() as stack:
        for directory in map(cluster.get_data_directory, cluster.node_ids):
            mount_tmpfs(directory, TMPFS_SIZE, stack)
        yield stack.enter_context(cluster)


@contextlib.contextmanager
def keep_disks_full(cluster: Cluster, node_ids: list[str]) -> Iterator[None]:
    """Takes all free space, including any that the nodes release meanwhile."""
    paths = [cluster.get_data_directory(node_id) / "filler" for node_id in node_ids]
    is_stopped = threading.Event()

    def fill_disks() -> None:
        for path in paths:
            fill_disk(path)

    def refill_disks() -> None:
        while not is_stopped.wait(REFILL_INTERVAL_S):
            fill_disks()

    fill_disks()
    thread = threading.Thread(target=refill_disks)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()
        for path in paths:
            path.unlink()


def test_full_disks_refuse_writes_keep_reads_and_recover(small_disk_cluster):
    cluster = small_disk_cluster
    with LoadedCluster(cluster) as loaded:
        leader_id = loaded.get_description()["log_node_ids"][0]
        with loaded.record_fault("fill_disk leader"), keep_disks_full(cluster, [leader_id]):
            time.sleep(FULL_DISK_DURATION_S)
            loaded.wait_for_status("write")
        loaded.wait_for_recovery()
        with (
            loaded.record_fault("fill_disk nodes", allows_writes=False),
            keep_disks_full(cluster, cluster.node_ids),
        ):
            time.sleep(FULL_DISK_DURATION_S)
            loaded.wait_for_status("write", 429)
            for node_index in range(len(cluster.node_ids)):
                loaded.recorder.read_all_rows(node_index)
        loaded.wait_for_recovery()
