"""One drain request is applied twice, the second time after an acknowledged activation.

Trigger: etcd's responses to the node that serves a drain are delayed for about 1 s, once etcd has
stored the state. Meanwhile an operator sees the state `draining` and activates the node.
Observed: the state is draining, active, and draining again, although only one drain was ever sent.
Expected: the node stays active.
--control leaves out the delay.
"""

import base64
import threading
import time

from loopback_cluster import CheckFailureError, HarnessError, TcpProxy, run_check, wait_until

PATH = "/v1/cluster/node_state"


def check_delayed_drain(cluster, is_control):
    is_forwarding = threading.Event()
    is_forwarding.set()
    state_writes = []

    def inspect_chunk(chunk, is_request):
        is_forwarding.wait()
        if (
            is_request
            and b"request_put" in chunk
            and base64.b64decode(chunk.split(b'"key":"')[1].split(b'"')[0]).endswith(b"intents/n1")
        ):
            state_writes.append(chunk)
            if len(state_writes) == 1 and not is_control:
                is_forwarding.clear()

    def get_state():
        return next(
            node["state"]
            for node in cluster.call_api("n0", "GET", "/v1/cluster")["nodes"]
            if node["node_id"] == "n1"
        )

    proxy_port = cluster.first_port + 80
    TcpProxy(proxy_port, cluster.get_port("etcd0"), inspect_chunk)
    cluster.etcd_ports["n3"] = [proxy_port]
    cluster.start_cluster()
    drain_thread = threading.Thread(
        target=cluster.send_request,
        args=("n3", "POST", PATH, {"node_id": "n1", "state": "draining"}),
    )
    drain_thread.start()
    if not wait_until(lambda: get_state() == "draining", timeout_s=5):
        raise HarnessError("n1 is not draining after 5 s")
    time.sleep(1)
    cluster.call_api("n0", "POST", PATH, {"node_id": "n1", "state": "active"})
    is_forwarding.set()
    drain_thread.join()
    time.sleep(1)
    summary = f"after one drain and a later activation, n1 is {get_state()}"
    if get_state() != "active":
        raise CheckFailureError(summary + ", expected active")
    return summary


run_check(check_delayed_drain, node_count=4)
