"""`sivf restore` undoes writes that are acknowledged between its PUT and its import job.

Trigger: an application retries its writes while they get 404, and the operator restores the
collection. No fault is needed. With --paused-endpoint, the command's first endpoint is paused,
which widens the window from milliseconds to 6 s.
Observed: the command creates the collection, and only later the import job at which the backup's
rows rank. Deletes that were acknowledged in between reappear, and upserts are overwritten.
Expected: "Upserts and deletes during the restore win over its rows" (docs/backup.md), or they are
refused until the job exists.
--control: the application starts to write once the import job exists.
"""

import signal
import sys
import threading
import time

from operations_cluster import (
    BINARY,
    IS_CONTROL,
    HarnessError,
    back_up_collection,
    create_collection,
    get_vectors,
    make_vector,
    run_scenario,
    wait_for_job,
)

ROW_COUNT = 8000
WRITER_COUNT = 4
PAUSES_ENDPOINT = "--paused-endpoint" in sys.argv
RESTORE_COUNT = 1 if PAUSES_ENDPOINT else 5


def restore_under_writes(cluster, backup, name):
    """Returns the numbers of acknowledged writes, reappeared deletes and overwritten upserts."""
    deleted_ids, upserted_ids = [], []
    command = cluster.start_process(
        name,
        [
            BINARY,
            "restore",
            "--collection",
            name,
            backup,
            "--endpoint",
            cluster.get_endpoints([3, 0, 1, 2]),
        ],
    )
    if IS_CONTROL:
        wait_for_job(cluster, 0, name, ["uploading", "running", "succeeded"])

    def write_rows(writer_index):
        for row_id in range(writer_index, ROW_COUNT, WRITER_COUNT):
            is_delete = writer_index % 2 == 0
            call, body = (
                ("delete", {"ids": [row_id]})
                if is_delete
                else (
                    "upsert",
                    {"rows": [{"id": row_id, "vector": make_vector(row_id, version=1)}]},
                )
            )
            while True:
                has_ended = command.poll() is not None
                status, _ = cluster.call(
                    writer_index % 3, "POST", f"/v1/collections/{name}/{call}", body
                )
                if status == 200:
                    (deleted_ids if is_delete else upserted_ids).append(row_id)
                if has_ended:
                    return
                if status != 404:
                    break
                time.sleep(0.005)

    threads = [
        threading.Thread(target=write_rows, args=(i,), daemon=True) for i in range(WRITER_COUNT)
    ]
    for thread in threads:
        thread.start()
    status = command.wait(100)
    for thread in threads:
        thread.join()
    if status != 0 and "exists with" not in cluster.read_log(name):
        raise HarnessError(cluster.read_log(name))
    vectors = get_vectors(cluster, 0, name, range(ROW_COUNT))
    return (
        len(deleted_ids) + len(upserted_ids),
        sum(row_id in vectors for row_id in deleted_ids),
        sum(vectors.get(row_id) != make_vector(row_id, version=1) for row_id in upserted_ids),
    )


def run(cluster):
    cluster.start_machines(range(4))
    create_collection(cluster, "source", ROW_COUNT)
    backup = back_up_collection(cluster, "source", "backup")
    if PAUSES_ENDPOINT:
        cluster.signal_process("n3", signal.SIGSTOP)
        time.sleep(8)
    results = [restore_under_writes(cluster, backup, f"target{i}") for i in range(RESTORE_COUNT)]
    print("per restore (acknowledged, reappeared, overwritten):", results)
    write_count, reappeared_count, overwritten_count = map(sum, zip(*results, strict=False))
    return reappeared_count + overwritten_count == 0, (
        f"of {write_count} writes acknowledged during {RESTORE_COUNT} restores, "
        f"{reappeared_count} deletes reappeared and {overwritten_count} upserts were overwritten"
    )


run_scenario(run)
