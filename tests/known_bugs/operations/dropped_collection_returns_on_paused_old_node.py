"""During a rolling upgrade, a paused node of 0.1.0 misses a drop for good.

Trigger: two of three machines are upgraded. The third, of release 0.1.0, is paused (or cut off) for
10 s. Meanwhile one collection is dropped, and another is dropped and created again.
Observed: the old node's lease has expired, so the controller deletes the tombstones. After it
resumes, the old node lists the dropped collections, and can answer every request for a recreated
name from the dropped collection's log, with 503, while its /readyz stays 200.
Expected: it lists only the existing collections, and serves the recreated ones.
--control: the old node is not paused.
"""

import signal
import time

from operations_cluster import (
    IS_CONTROL,
    RELEASED_BINARY,
    create_collection,
    make_vector,
    run_scenario,
    upgrade_all_but_one,
)

RECREATED_NAMES = [f"recreated{i}" for i in range(6)]


def run(cluster):
    cluster.start_machines(range(3), RELEASED_BINARY)
    for name in ["dropped", *RECREATED_NAMES]:
        create_collection(cluster, name, 10)
    old_index = upgrade_all_but_one(cluster)
    if not IS_CONTROL:
        cluster.signal_process(f"n{old_index}", signal.SIGSTOP)
    time.sleep(5)
    for name in ["dropped", *RECREATED_NAMES]:
        cluster.call_checked(0, "DELETE", f"/v1/collections/{name}")
    time.sleep(5)
    cluster.signal_process(f"n{old_index}", signal.SIGCONT)
    time.sleep(5)
    for i, name in enumerate(RECREATED_NAMES):
        cluster.call_checked(i % 2, "PUT", f"/v1/collections/{name}", {"dimension": 8})
    time.sleep(20)

    names = cluster.call_checked(old_index, "GET", "/v1/collections")["collections"]
    statuses = {
        name: cluster.call(
            old_index,
            "POST",
            f"/v1/collections/{name}/search",
            {"vector": make_vector(0), "timeout_ms": 2000},
        )[0]
        for name in ["dropped", *RECREATED_NAMES]
    }
    expected_statuses = {"dropped": 404, **dict.fromkeys(RECREATED_NAMES, 200)}
    print("an upgraded node lists", cluster.call_checked(0, "GET", "/v1/collections"))
    return names == RECREATED_NAMES and statuses == expected_statuses, (
        f"25 s later the old node (ready: {cluster.is_ready(old_index)}) lists {names}; "
        f"its searches get {statuses}"
    )


run_scenario(run)
