"""Files that another process removes under a running node."""

import shutil

from support.waiting import wait_until
from support.workload import assert_rows_equal, populate_collection


def test_node_restores_its_removed_files_before_another_disk_is_lost(start_cluster):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    oracle = populate_collection(collection, 6)
    expected_paths = cluster.list_files("n0/files/*/*.segment")
    for name in ("files", "logs"):
        shutil.rmtree(cluster.get_data_directory("n0") / name, ignore_errors=True)

    wait_until(
        lambda: all(text in cluster.read_log("n0") for text in ("missing", "were removed")),
        "n0 reports the loss of its segments and its log",
    )
    wait_until(lambda: cluster.get_client().send("GET", "/readyz").status == 200, "n0 is ready")
    assert cluster.list_files("n0/files/*/*.segment") >= expected_paths
    assert cluster.list_files("n0/logs/*/checkpoint")

    cluster.kill("n0", "n1")
    cluster.wipe("n1")
    cluster.start()
    assert_rows_equal(collection, oracle)
