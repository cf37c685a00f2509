"""During a rolling upgrade, `sivf restore` fails over from the 503 to a node of release 0.1.0.

Trigger: two of three machines are upgraded. The operator runs the new `sivf restore` with all nodes
as endpoints, and a client deletes and upserts rows after the import job was created.
Observed: the upgraded nodes answer POST /imports with 503, the command retries on the old node, and
that creates a job without a record. The command succeeds, the acknowledged deletes reappear, and
the upserts are overwritten. `sivf import` and `sivf-import` make the same call.
Expected: "Imports, restores ... get 503" until the upgrade ends (docs/installation.md), or the
later writes win (docs/backup.md).
--control: all three machines are upgraded first.
"""

import time

from operations_cluster import (
    BINARY,
    IS_CONTROL,
    RELEASED_BINARY,
    HarnessError,
    back_up_collection,
    create_collection,
    get_last_line,
    get_vectors,
    make_vector,
    run_scenario,
    upsert_rows,
    wait_for_job,
)

DIMENSION = 64
DELETED_IDS = range(100)
UPSERTED_IDS = range(100, 200)


def run(cluster):
    cluster.start_machines(range(3), RELEASED_BINARY)
    create_collection(cluster, "source", 40000, DIMENSION, auto_compaction=False, list_count=1000)
    backup = back_up_collection(cluster, "source", "backup")
    for index in range(3 if IS_CONTROL else 2):
        cluster.stop_machine(index)
        cluster.start_machine(index)
        cluster.wait_until_ready(index)
    time.sleep(1)

    command = cluster.start_process(
        "restore",
        [
            BINARY,
            "restore",
            "--collection",
            "target",
            backup,
            "--endpoint",
            cluster.get_endpoints(range(3)),
        ],
    )
    try:
        wait_for_job(cluster, 0, "target", ["uploading", "running"])
    except HarnessError:
        if command.poll() == 0:
            raise
        return True, "no import job was created during the upgrade"
    cluster.call_checked(0, "POST", "/v1/collections/target/delete", {"ids": list(DELETED_IDS)})
    upsert_rows(cluster, 0, "target", UPSERTED_IDS, DIMENSION, version=1)
    status = command.wait(120)
    vectors = get_vectors(cluster, 0, "target", [*DELETED_IDS, *UPSERTED_IDS])
    reappeared_count = sum(row_id in vectors for row_id in DELETED_IDS)
    overwritten_count = sum(
        vectors.get(row_id) != make_vector(row_id, DIMENSION, 1) for row_id in UPSERTED_IDS
    )
    return reappeared_count + overwritten_count == 0, (
        f"exit status {status}, '{get_last_line(cluster.read_log('restore'))}'; {reappeared_count} "
        f"of 100 deletes reappeared and {overwritten_count} of 100 upserts were overwritten"
    )


run_scenario(run)
