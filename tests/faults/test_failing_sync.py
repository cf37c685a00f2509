"""Failures of `fsync` in the node processes, under the recorded load."""

import contextlib
import time
from collections.abc import Iterator

import pytest
from loaded_cluster import LoadedCluster
from preload import preload_library

from support.cluster import Cluster

FAULT_DURATION_S = 5


@pytest.fixture
def keep_syncs_failing(tmp_path, monkeypatch):
    """Returns a context manager, which works on the clusters that the test then starts."""
    preload_library("failing_sync", tmp_path, monkeypatch)
    monkeypatch.setenv("SIVF_FAILING_SYNC_DIRECTORY", str(tmp_path))

    @contextlib.contextmanager
    def inject_failures(cluster: Cluster, node_ids: list[str]) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for node_id in node_ids:
                flag_path = tmp_path / str(cluster.get_pid(node_id))
                flag_path.touch()
                stack.callback(flag_path.unlink)
            yield

    return inject_failures


def test_failed_syncs_refuse_writes_keep_reads_and_lose_nothing(keep_syncs_failing, start_cluster):
    cluster = start_cluster()
    with LoadedCluster(cluster) as loaded:
        leader_id, follower_id, _ = loaded.get_description()["log_node_ids"]
        with loaded.record_fault("fail_sync leader"), keep_syncs_failing(cluster, [leader_id]):
            time.sleep(FAULT_DURATION_S)
            loaded.wait_for_status("write")
        loaded.wait_for_recovery()
        for node_ids in ([leader_id, follower_id], cluster.node_ids):
            with (
                loaded.record_fault("fail_sync nodes", allows_writes=False),
                keep_syncs_failing(cluster, node_ids),
            ):
                time.sleep(FAULT_DURATION_S)
                loaded.wait_for_status("write", 429)
                for node_index in range(len(cluster.node_ids)):
                    loaded.recorder.read_all_rows(node_index)
            loaded.wait_for_recovery()
        # Only a restart of all nodes shows what their files hold.
        with loaded.record_fault("kill nodes", allows_reads=False, allows_writes=False):
            cluster.restart(*cluster.node_ids)
        loaded.wait_for_recovery()


def test_node_whose_syncs_fail_searches_with_a_new_model(keep_syncs_failing, start_cluster):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    collection.create(2)
    collection.upsert([7], [[1.0, 2.0]])
    with keep_syncs_failing(cluster, ["n1"]):
        collection.post("compact")
        hits = cluster.get_collection("items", "n1").search([1.0, 2.0], k=1)["hits"]
    assert [hit["id"] for hit in hits] == ["7"]
