"""Disks that another program has filled."""

import contextlib

import pytest

from support.cluster import Cluster
from support.disks import fill_disk, mount_tmpfs
from support.waiting import wait_until


@pytest.mark.parametrize("has_separate_log_disk", [False, True])
def test_jobs_end_and_collection_is_dropped_on_full_disks(tmp_path, has_separate_log_disk):
    cluster = Cluster(tmp_path / "cluster")
    directories = [cluster.get_data_directory(node_id) for node_id in cluster.node_ids]
    if has_separate_log_disk:
        directories += [directory / "logs" for directory in directories]
    with contextlib.ExitStack() as stack:
        for directory in directories:
            mount_tmpfs(directory, "64m", stack)
        stack.enter_context(cluster)
        client, collection = cluster.get_client(), cluster.get_collection("items")
        collection.create(2)
        collection.upsert([7], [[1.0, 2.0]])
        client.wait_for_job(collection.post("compact", wait=False)["job_id"])
        for directory in directories:
            fill_disk(directory / "filler")

        # These entries exceed the last block of each log file.
        for _ in range(50):
            job_id = client.call("POST", f"{collection.path}/imports")["job_id"]
            client.call("DELETE", f"/v1/jobs/{job_id}")
        assert collection.get_rows([7]) == {7: [1.0, 2.0]}
        client.call("DELETE", collection.path)
        wait_until(lambda: not cluster.list_files("n*/files/*"), "the files are removed")
