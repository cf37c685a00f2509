"""Creating collections makes /readyz fail on all nodes at once, so the manifest's Service loses all
its endpoints.

Trigger: one client creates and drops a collection repeatedly, one request at a time, on a healthy
cluster. There is no fault.
Observed: every node answers /readyz with 503 until the new collection's log has a leader. The check
probes each node as the kubelet does, with the periodSeconds and failureThreshold of
packaging/kubernetes.yaml. All three pods are then unready at the same time, so the Service refuses
the connections to all collections, although every search of another collection succeeds.
Expected: at least one pod stays ready.
With --control, the client repeats the PUT of an existing collection.
"""

import pathlib
import re
import threading
import time

from machine_cluster import CheckFailureError, run_check

DURATION = 70


def check_probes(cluster, is_control):
    probe = (
        pathlib.Path("packaging/kubernetes.yaml")
        .read_text()
        .split("readinessProbe:")[1]
        .split("livenessProbe:")[0]
    )

    def get_probe_setting(name, default):
        match = re.search(rf"{name}: (\d+)", probe)
        return int(match[1]) if match else default

    path, period, threshold = (
        re.search(r"path: ([^,\s}]+)", probe)[1],
        get_probe_setting("periodSeconds", 10),
        get_probe_setting("failureThreshold", 3),
    )
    cluster.start_machines()
    cluster.call_checked(0, "PUT", "/v1/collections/rows", {"dimension": 1})
    cluster.call_checked(
        0, "POST", "/v1/collections/rows/upsert", {"rows": [{"id": 1, "vector": [1]}]}
    )
    assert cluster.wait_until_ready()
    is_stopped, creation_statuses = threading.Event(), []

    def create_collections():
        while not is_stopped.is_set():
            name = "rows" if is_control else f"tenant{len(creation_statuses)}"
            creation_statuses.append(
                cluster.call(0, "PUT", f"/v1/collections/{name}", {"dimension": 1})[0]
            )
            if is_control:
                time.sleep(0.05)
            else:
                cluster.call(0, "DELETE", f"/v1/collections/{name}")

    thread = threading.Thread(target=create_collections, daemon=True)
    thread.start()
    consecutive_failures, failed_probe_count, outage_duration, search_statuses = (
        [0, 0, 0],
        0,
        0.0,
        [],
    )
    probe_count = int(DURATION * 3 / period)
    try:
        for probe_index in range(probe_count):
            index = probe_index % 3
            has_failed = cluster.call(index, "GET", path)[0] == 503
            consecutive_failures[index] = consecutive_failures[index] + 1 if has_failed else 0
            failed_probe_count += has_failed
            outage_duration += period / 3 * (min(consecutive_failures) >= threshold)
            search_statuses.append(
                cluster.call(index, "POST", "/v1/collections/rows/search", {"vector": [1]})[0]
            )
            time.sleep(period / 3)
    finally:
        is_stopped.set()
        thread.join()
    summary = (
        f"{failed_probe_count} of {probe_count} probes got 503 beside "
        f"{creation_statuses.count(200)} PUTs; no pod was ready for "
        f"{outage_duration:.1f} of {DURATION} s; {search_statuses.count(200)} of "
        f"{len(search_statuses)} searches succeeded"
    )
    if outage_duration > 0:
        raise CheckFailureError(summary)
    return summary


run_check(check_probes)
