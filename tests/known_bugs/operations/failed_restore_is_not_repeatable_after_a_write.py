"""One upsert during a restore that fails makes the restore impossible to repeat.

Trigger: a client upserts a row during `sivf restore`, as docs/backup.md permits. The restore then
fails (here by Ctrl-C), and the operator repeats the same command.
Observed: "collection target exists with 1 rows; delete it with `sivf collection delete`". That
advice discards the acknowledged writes, and no option restores into the collection.
Expected: "A later failure ... publishes nothing ... and the same command can be repeated", with the
acknowledged upserts and deletes kept.
--control: no client writes during the first restore.
"""

import signal

from operations_cluster import (
    BINARY,
    IS_CONTROL,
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

ROW_COUNT = 60000
DIMENSION = 64


def run(cluster):
    cluster.start_machines(range(3))
    create_collection(
        cluster, "source", ROW_COUNT, DIMENSION, auto_compaction=False, list_count=1500
    )
    arguments = ["restore", "--collection", "target", back_up_collection(cluster, "source", "b")]
    first = cluster.start_process(
        "first", [BINARY, *arguments, "--endpoint", cluster.get_endpoints(range(3))]
    )
    wait_for_job(cluster, 0, "target", ["uploading", "running"])
    if not IS_CONTROL:
        upsert_rows(cluster, 0, "target", [1], DIMENSION, version=1)
        cluster.call_checked(0, "POST", "/v1/collections/target/delete", {"ids": [2]})
    first.send_signal(signal.SIGINT)
    if first.wait(60) == 0:
        raise HarnessError("the first restore finished before its interruption")

    status, output = cluster.run_command(arguments, range(3))
    if status != 0:
        return False, f"the repeated restore failed: {get_last_line(output)}"
    vectors = get_vectors(cluster, 0, "target", [1, 2, 3])
    are_writes_kept = IS_CONTROL or (
        vectors.get(1) == make_vector(1, DIMENSION, 1) and 2 not in vectors
    )
    return 3 in vectors and are_writes_kept, (
        f"the repeated restore succeeded; of IDs 1 to 3, {sorted(vectors)} exist"
    )


run_scenario(run)
