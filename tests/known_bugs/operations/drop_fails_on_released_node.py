"""During an upgrade from 0.1.0, `sivf collection delete` fails if it reaches an old node.

Trigger: the first endpoint runs 0.1.0, and the second the current release.
Observed: 400 for the unknown field `session_id`, without a fallback or a failover. Python's
`drop_collection` does the same. Expected: the collection is dropped.
"""

from operations_cluster import (
    IS_CONTROL,
    RELEASED_BINARY,
    create_collection,
    get_last_line,
    run_scenario,
    upgrade_machine,
)


def check_drop(cluster):
    cluster.start_machines(range(3), RELEASED_BINARY)
    create_collection(cluster, "products", 10)
    upgrade_machine(cluster, 0)
    indexes = [0, 1] if IS_CONTROL else [1, 0]
    status, output = cluster.run_command(["collection", "delete", "products"], indexes)
    return status == 0, get_last_line(output)


run_scenario(check_drop)
