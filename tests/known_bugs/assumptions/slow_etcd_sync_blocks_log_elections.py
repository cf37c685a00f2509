"""While a sync takes 1 s on etcd's disks, a log never elects a leader, so the loss of one node
stops all writes.

Trigger: each fdatasync of the three etcd members takes 1 s, far below the 5 s of a stalled disk.
The node that leads the only collection's log is killed. etcd keeps its quorum and commits every
write.
Observed: no upsert succeeds. etcd commits each claim of an epoch, but after the candidate's fixed
timeout of 1 s, so it claims the next one.
Expected: writes resume within 40 s (the fault suite allows 15 s).
With --control, a sync takes 1 ms. Needs strace.
"""

import base64
import os
import time

from machine_cluster import (
    CheckFailureError,
    delay_etcd_syncs,
    measure_etcd_write,
    run_check,
    send_request,
    wait_until,
)

SYNC_DELAY = float(os.environ.get("SIVF_SYNC_DELAY", "1"))
OUTAGE_TIMEOUT = 40
PATH = "/v1/collections/rows"


def count_epoch_writes(cluster):
    key_range = {
        "key": base64.b64encode(b"/sivf/log").decode(),
        "range_end": base64.b64encode(b"/sivf/loh").decode(),
        "serializable": True,
    }
    _, response = send_request(cluster.get_port(0, 2), "POST", "/v3/kv/range", key_range)
    return sum(int(entry["version"]) for entry in response.get("kvs", []))


def check_election(cluster, is_control):
    cluster.start_machines()
    leader_index = int(
        cluster.call_checked(0, "PUT", PATH, {"dimension": 1})["log_node_ids"][0][1:]
    )
    upsert = {"rows": [{"id": 1, "vector": [1]}]}
    cluster.call_checked(0, "POST", PATH + "/upsert", upsert)
    assert cluster.wait_until_ready()
    delay_etcd_syncs(cluster, 0.001 if is_control else SYNC_DELAY)
    initial_count = count_epoch_writes(cluster)
    cluster.kill_processes(f"n{leader_index}")
    start_time = time.monotonic()
    if wait_until(
        lambda: (
            cluster.call((leader_index + 1) % 3, "POST", PATH + "/upsert", upsert, timeout=5)[0]
            == 200
        ),
        OUTAGE_TIMEOUT,
    ):
        return f"writes resumed after {time.monotonic() - start_time:.1f} s"
    raise CheckFailureError(
        f"no upsert succeeded for {time.monotonic() - start_time:.0f} s with one node down; etcd "
        "committed "
        f"{count_epoch_writes(cluster) - initial_count} claims of an epoch, and a write to it "
        f"takes {measure_etcd_write(cluster)} s"
    )


run_check(check_election)
