"""A restarted node never becomes ready when the checkpoints of several collections share its link.

Trigger: a worker restarts in an idle cluster with 8 collections of 37 MB each. A proxy limits the
responses to 50 Mbit/s in total, so the transfer should take 47 s. The condition is: collection
count * 4 MiB / bandwidth > 3 s.
Observed: every collection requests a chunk of 4 MiB at once, the chunks miss their fixed timeout of
3 s, and each transfer restarts at offset 0. The link stays saturated, and the node stays unready
after receiving twice the total size.
Expected: the node is ready within twice the transfer time.
--control stores the same rows in 2 collections.
"""

import base64
import struct
import threading
import time

from loopback_cluster import CheckFailureError, TcpProxy, run_check, wait_until

DIMENSION, BATCH_ROW_COUNT, BATCH_COUNT = 1024, 1000, 72
TOTAL_BYTE_COUNT = 4 * DIMENSION * BATCH_ROW_COUNT * BATCH_COUNT
BYTES_PER_SECOND = 50_000_000 / 8
MAX_UNLIMITED_CHUNK_BYTES = 4096  # Heartbeats and read indexes are not delayed.


class SharedLink:
    def __init__(self):
        self.is_limited, self.byte_count, self.free_time, self.lock = False, 0, 0, threading.Lock()

    def delay_chunk(self, chunk, is_request):
        if is_request or not self.is_limited or len(chunk) <= MAX_UNLIMITED_CHUNK_BYTES:
            return
        with self.lock:
            self.byte_count += len(chunk)
            self.free_time = end_time = (
                max(self.free_time, time.monotonic() - 0.05) + len(chunk) / BYTES_PER_SECOND
            )
        time.sleep(max(0, end_time - time.monotonic()))


def check_catch_up(cluster, is_control):
    link = SharedLink()
    for node_id in ("n0", "n1", "n2"):
        rpc_port = cluster.get_port(node_id) + 1
        TcpProxy(rpc_port, rpc_port, link.delay_chunk, listen_host="127.0.0.2")
        cluster.options[node_id] = ["--advertised-host", "127.0.0.2"]
    cluster.options["n3"] = ["--roles", "worker"]
    cluster.start_cluster()
    cluster.kill_processes("n3")
    collection_count = 2 if is_control else 8
    vector = base64.b64encode(struct.pack("<f", 1) * DIMENSION).decode()
    for batch_index in range(BATCH_COUNT):
        path = f"/v1/collections/tenant{batch_index % collection_count}"
        if batch_index < collection_count:
            cluster.call_api(
                "n0", "PUT", path, {"dimension": DIMENSION, "auto_compaction": not is_control}
            )
        rows = [
            {"id": batch_index * BATCH_ROW_COUNT + offset, "vector": vector}
            for offset in range(BATCH_ROW_COUNT)
        ]
        cluster.call_api("n0", "POST", path + "/upsert", {"rows": rows})
    time.sleep(3)

    link.is_limited = True
    start_time = time.monotonic()
    cluster.start_processes("n3")
    is_ready = wait_until(
        lambda: cluster.send_request("n3", "GET", "/readyz")[0] == 200,
        2 * TOTAL_BYTE_COUNT / BYTES_PER_SECOND,
        interval_s=0.5,
    )
    ready_count = sum(
        collection["ready"]
        for collection in cluster.call_api("n3", "GET", "/v1/cluster")["collections"]
    )
    summary = (
        f"{ready_count} of {collection_count} collections are ready after "
        f"{time.monotonic() - start_time:.0f} s and "
        f"{link.byte_count / 1e6:.0f} MB of transfers, for {TOTAL_BYTE_COUNT / 1e6:.0f} MB of rows"
    )
    if not is_ready:
        raise CheckFailureError(summary)
    return summary


run_check(check_catch_up, node_count=4)
