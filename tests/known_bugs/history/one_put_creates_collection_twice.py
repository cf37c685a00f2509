"""One PUT creates a collection twice, so the collection exists again after its acknowledged drop.

Trigger: etcd's responses reach node n3 200 ms late. A single PUT, which is never retried, goes to
n3. As soon as another node lists the collection, n3 is paused for about a second, and a client
writes a row and drops the collection through that other node.
Observed: DELETE returns 200 and GET 404. When n3 resumes, its PUT finds the name free, creates a
second collection with another ID, and returns 200. No order of one PUT and one DELETE explains both
successes and a collection that exists afterwards.
Expected: the collection stays dropped, whatever the PUT answers.
With --control, n3 is paused in the same way, but the drop follows the PUT's response.
"""

import contextlib
import signal
import socket
import threading
import time

from loopback_cluster import ETCD_NAMES, ViolationError, run_check

PATH, RESPONSE_DELAY = "/v1/collections/products", 0.2


def start_delaying_proxy(listen_port, destination_port, delay_enabled):
    def forward_bytes(source, destination, is_response):
        with contextlib.suppress(OSError):
            while content := source.recv(1 << 20):
                time.sleep(RESPONSE_DELAY * (is_response and delay_enabled.is_set()))
                destination.sendall(content)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections(listener):
        while True:
            client = listener.accept()[0]
            with contextlib.suppress(OSError):
                server = socket.create_connection(("127.0.0.1", destination_port))
                for arguments in ((client, server, False), (server, client, True)):
                    threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

    threading.Thread(
        target=accept_connections,
        args=(socket.create_server(("127.0.0.1", listen_port)),),
        daemon=True,
    ).start()


def get_collection_id(cluster):
    return cluster.call_api("n0", "POST", PATH + "/sessions")["session_id"].split("-")[0]


def check_creation(cluster, is_control):
    # n3 joins as a coordinator, with a proxy in front of each etcd member.
    delay_enabled, cluster.ports["n3"] = threading.Event(), cluster.ports["n2"] + 3
    for index, name in enumerate(ETCD_NAMES):
        start_delaying_proxy(cluster.ports["n3"] + 3 + index, cluster.ports[name], delay_enabled)
        cluster.ports[name] = cluster.ports["n3"] + 3 + index
    cluster.serve_options = ["--roles", "coordinator", "--local-etcd-endpoint", "none"]
    cluster.start_processes("n3")
    cluster.call_api("n3", "GET", "/v1/collections")
    delay_enabled.set()

    put_responses = []
    put_thread = threading.Thread(
        target=lambda: put_responses.append(
            cluster.send_request("n3", "PUT", PATH, {"dimension": 2})
        ),
        daemon=True,
    )
    put_thread.start()
    while not cluster.call_api("n0", "GET", "/v1/collections")["collections"]:
        if not put_thread.is_alive() and put_responses[0][0] != 200:
            raise RuntimeError(f"the PUT got {put_responses[0]}")
    cluster.send_signal(["n3"], signal.SIGSTOP)
    first_id = get_collection_id(cluster)
    cluster.call_api("n0", "POST", PATH + "/upsert", {"rows": [{"id": 1, "vector": [1, 2]}]})
    if is_control:
        cluster.send_signal(["n3"], signal.SIGCONT)
        put_thread.join()
    cluster.call_api("n0", "DELETE", PATH)
    status_after_drop = cluster.send_request("n0", "GET", PATH)[0]
    cluster.send_signal(["n3"], signal.SIGCONT)
    put_thread.join()
    time.sleep(1)
    if cluster.send_request("n0", "GET", PATH)[0] == 200:
        raise ViolationError(
            f"one PUT (status {put_responses[0][0]}) created collection {first_id}, whose DELETE "
            f"got 200 and GET then {status_after_drop}, "
            f"and afterwards collection {get_collection_id(cluster)}"
        )
    return f"the collection stays dropped; the PUT got {put_responses[0][0]}"


if __name__ == "__main__":
    run_check(check_creation, node_count=3)
