"""`POST /recall` with stored rows as queries fails while one link is cut.

Trigger: the link between two of three nodes is cut. The third node is reachable from both.
Observed: the node samples each segment from its first live holder, without failover or a relay.
Expected: 200, as for searches and for `/recall` with `vectors`.
--control cuts no link.
"""

import random
import time

from namespace_cluster import ViolationError, run_check

PATH = "/v1/collections/items"


def check_recall(cluster, is_control):
    generator = random.Random(1)
    rows = [{"id": i, "vector": [generator.random() for _ in range(8)]} for i in range(6000)]
    cluster.call_api("n0a", "PUT", PATH, {"dimension": 8, "auto_compaction": False})
    cluster.call_api("n0a", "POST", f"{PATH}/upsert", {"rows": rows})
    cluster.call_api("n0a", "POST", f"{PATH}/train", {})
    while not (segments := cluster.call_api("n0a", "GET", PATH)["segments"]):
        time.sleep(0.2)
    holder_ids = segments[0]["node_ids"]
    machine = next(f"{node_id}a" for node_id in cluster.node_ids if node_id not in holder_ids)
    vector = rows[0]["vector"]
    requests = {
        "search": ("search", {"vector": vector, "k": 10, "nprobe": 1000}),
        "recall of vectors": ("recall", {"vectors": [vector]}),
        "recall of stored rows": ("recall", {}),
    }

    def send_request(name):
        call, body = requests[name]
        start_time = time.monotonic()
        status, response = cluster.send_request(machine, "POST", f"{PATH}/{call}", body, 75)
        message = response.get("error", {}).get("message", "")
        return status, f"{name}: {status} in {time.monotonic() - start_time:.1f} s {message}"

    with cluster.drop_packets([machine], [] if is_control else [f"{holder_ids[0]}a"]):
        time.sleep(10)
        results = [send_request(name) for name in requests]
    summary = "; ".join(text.strip() for _, text in results)
    if any(status != 200 for status, _ in results):
        raise ViolationError(summary)
    return summary


run_check(check_recall, node_count=3)
