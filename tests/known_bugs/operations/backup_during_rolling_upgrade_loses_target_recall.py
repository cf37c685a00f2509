"""During a rolling upgrade, a PUT may set `target_recall`, and a backup then silently omits it.

Trigger: one of three machines is upgraded. A client creates a collection with target_recall 0.99
there. `sivf backup` of this release has a node of 0.1.0 as its first endpoint.
Observed: only PATCH waits for the end of the upgrade. The old node describes the backup without the
setting, so the restored collection has 0.95.
Expected: the PUT gets 503, or the backup holds the setting.
--control: all machines are upgraded before the backup.
"""

from operations_cluster import (
    IS_CONTROL,
    RELEASED_BINARY,
    HarnessError,
    back_up_collection,
    run_scenario,
    upgrade_machine,
    upsert_rows,
)


def run(cluster):
    cluster.start_machines(range(3), RELEASED_BINARY)
    for index in range(3) if IS_CONTROL else [2]:
        upgrade_machine(cluster, index)
    status, _ = cluster.call(
        2, "PUT", "/v1/collections/source", {"dimension": 8, "target_recall": 0.99}
    )
    if status == 503:
        return True, "the PUT was refused during the upgrade"
    upsert_rows(cluster, 2, "source", range(100))
    backup = back_up_collection(cluster, "source", "backup")
    for index in (0, 1):
        upgrade_machine(cluster, index)
    status, output = cluster.run_command(["restore", "--collection", "target", backup], range(3))
    if status != 0:
        raise HarnessError(output)
    target_recall = cluster.call_checked(0, "GET", "/v1/collections/target")["target_recall"]
    return target_recall == 0.99, f"the restored target_recall is {target_recall}, expected 0.99"


run_scenario(run)
