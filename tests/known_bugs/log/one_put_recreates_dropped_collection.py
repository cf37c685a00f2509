"""One PUT creates its collection twice, the second time after an acknowledged drop.

Trigger: etcd's responses to the node that serves a PUT are delayed, for about 2 s, once etcd has
stored the catalog entry. Meanwhile another client sees the collection and drops it.
Observed: GET 200, DELETE 200, GET 404, and then GET 200 again, although only one PUT was ever sent.
Expected: the collection stays dropped, whatever the PUT answers.
--control leaves out the delay.
"""

import base64
import threading
import time

from loopback_cluster import CheckFailureError, HarnessError, TcpProxy, run_check

PATH = "/v1/collections/products"


def check_delayed_creation(cluster, is_control):
    is_forwarding = threading.Event()
    is_forwarding.set()
    entry_writes = []

    def inspect_chunk(chunk, is_request):
        is_forwarding.wait()
        if not is_request or b"request_put" not in chunk or b'"mod_revision":"0"' in chunk:
            return
        # The write with revision 0 is the placeholder. The next one stores the entry.
        if base64.b64decode(chunk.split(b'"key":"')[1].split(b'"')[0]).endswith(b"names/products"):
            entry_writes.append(chunk)
            if len(entry_writes) == 1 and not is_control:
                is_forwarding.clear()

    proxy_port = cluster.first_port + 80
    TcpProxy(proxy_port, cluster.get_port("etcd0"), inspect_chunk)
    cluster.etcd_ports["n3"] = [proxy_port]
    cluster.start_cluster()
    put_statuses = []
    put_thread = threading.Thread(
        target=lambda: put_statuses.append(
            cluster.send_request("n3", "PUT", PATH, {"dimension": 2})[0]
        )
    )
    put_thread.start()
    cluster.call_api("n0", "GET", PATH, timeout_s=5)
    time.sleep(1)
    cluster.call_api("n0", "DELETE", PATH)
    status_after_drop = cluster.send_request("n0", "GET", PATH)[0]
    if status_after_drop != 404:
        raise HarnessError(f"GET returned {status_after_drop} after the drop, expected 404")
    is_forwarding.set()
    put_thread.join()
    time.sleep(1)
    final_status = cluster.send_request("n0", "GET", PATH)[0]
    summary = (
        f"one PUT (status {put_statuses[0]}); then GET 200, DELETE 200, GET 404, and "
        f"finally GET {final_status}"
    )
    if final_status != 404:
        raise CheckFailureError(summary + ", expected 404")
    return summary


run_check(check_delayed_creation, node_count=4)
