"""A training that spans 12 million changes."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.preload import preload_library

SYNC_DELAY_S = 55
IDS_PER_DELETE = 10_000
DELETED_ID_LIMIT = 13_000_000


@pytest.mark.release_only
def test_training_succeeds_during_many_deletes(start_cluster, tmp_path, monkeypatch):
    preload_library("hanging_sync", tmp_path, monkeypatch)
    monkeypatch.setenv("SIVF_HANGING_SYNC_DIRECTORY", str(tmp_path))
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    collection.create(2)
    row_ids = [*range(3000), 10**9]
    collection.upsert(row_ids, [[row_id, 0] for row_id in row_ids])
    collection.post("compact")
    flag_paths = [tmp_path / str(cluster.get_pid(node_id)) for node_id in cluster.node_ids]
    for path in flag_paths:
        # A node must not read the file while it is empty.
        path.with_suffix(".new").write_text(f"{SYNC_DELAY_S} .segment")
        path.with_suffix(".new").rename(path)
    job_id = collection.post("train", list_count=16, wait=False)["job_id"]

    def delete_rows(first_id: int) -> None:
        collection.post("delete", ids=list(range(first_id, first_id + IDS_PER_DELETE)))

    time.sleep(1)
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(delete_rows, range(IDS_PER_DELETE, DELETED_ID_LIMIT, IDS_PER_DELETE)))
    time.sleep(13)
    for path in flag_paths:
        path.unlink()

    job = collection.client.wait_for_job(job_id)
    assert job["state"] == "succeeded", job
