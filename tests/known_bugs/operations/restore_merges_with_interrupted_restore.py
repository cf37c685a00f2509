"""A restore accepts a target in which an interrupted restore's job still runs, and merges with it.

Trigger: the terminal of `sivf restore monday` closes (SIGHUP) while the cluster builds the
segments. The collection shows 0 rows, so the operator runs `sivf restore tuesday` into it.
Observed: both jobs publish. The command exits with status 0 and reports Tuesday's row count, but
the collection also has every row that was deleted between the two backups.
Expected: the collection equals the restored backup, or the second restore is refused.
--control: the first restore is interrupted with SIGINT, which cancels its job.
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
    run_scenario,
    wait_for_job,
)

ROW_COUNT = 60000
DIMENSION = 64
DELETED_IDS = range(5000)


def run(cluster):
    cluster.start_machines(range(3))
    # The backups have no model, so a restore trains 1,500 lists, which takes over a second.
    create_collection(
        cluster, "source", ROW_COUNT, DIMENSION, auto_compaction=False, list_count=1500
    )
    monday = back_up_collection(cluster, "source", "monday")
    cluster.call_checked(0, "POST", "/v1/collections/source/delete", {"ids": list(DELETED_IDS)})
    tuesday = back_up_collection(cluster, "source", "tuesday")

    first = cluster.start_process(
        "first",
        [
            BINARY,
            "restore",
            "--collection",
            "target",
            monday,
            "--endpoint",
            cluster.get_endpoints(range(3)),
        ],
    )
    wait_for_job(cluster, 0, "target", ["running"])
    first.send_signal(signal.SIGINT if IS_CONTROL else signal.SIGHUP)
    first.wait(60)
    status, output = cluster.run_command(["restore", "--collection", "target", tuesday], range(3))
    if status != 0:
        if f"exists with {ROW_COUNT} rows" in output:
            raise HarnessError("the first job was published before the second restore started")
        return True, f"the second restore was refused: {get_last_line(output)}"
    row_count = cluster.call_checked(0, "GET", "/v1/collections/target")["row_count"]
    reappeared_count = len(get_vectors(cluster, 0, "target", DELETED_IDS))
    return reappeared_count == 0, (
        f"the command printed '{get_last_line(output)}'; the collection has {row_count} rows, "
        f"{reappeared_count} of which are not in that backup"
    )


signal.signal(signal.SIGHUP, signal.SIG_DFL)  # The command would inherit an ignored signal.
run_scenario(run)
