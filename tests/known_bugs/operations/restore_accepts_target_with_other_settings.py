"""`sivf restore` accepts an empty target whose settings were changed by a PATCH.

Trigger: the target was created with the backup's settings, and then patched to target_recall 0.5
and auto_compaction false.
Observed: the restore succeeds, because its PUT equals the initial settings. `sivf collection
create` succeeds for the same reason.
Expected: "A collection that exists with ... other settings is refused" (docs/backup.md).
--control: the target is created with the other settings.
"""

from operations_cluster import IS_CONTROL, back_up_collection, create_collection, run_scenario

PATH = "/v1/collections/target"
OTHER_SETTINGS = {"target_recall": 0.5, "auto_compaction": False}


def run(cluster):
    cluster.start_machines(range(3))
    create_collection(cluster, "source", 100)
    backup = back_up_collection(cluster, "source", "backup")
    create_collection(cluster, "target", 0, **(OTHER_SETTINGS if IS_CONTROL else {}))
    cluster.call_checked(0, "PATCH", PATH, OTHER_SETTINGS)
    status, _ = cluster.run_command(["restore", "--collection", "target", backup], [0])
    target_recall = cluster.call_checked(0, "GET", PATH)["target_recall"]
    return status != 0 or target_recall == 0.95, (
        f"the restore exited with {status}; target_recall is {target_recall}, 0.95 in the backup"
    )


run_scenario(run)
