"""The first attempt of a retried `create_collection` recreates the collection after its drop.

Trigger: a node is paused. `create_collection` times out on it and succeeds on another node.
`drop_collection` succeeds. The node resumes.
Observed: it executes the abandoned first attempt, and the collection exists again, empty, so
creating it with another dimension gets 409.
Expected: "a delayed creation does not outlive a drop".
"""

import os
import signal
import time

from client_harness import IS_CONTROL, FailureError, run_scenario

import sivf


def check_drop(cluster):
    client = sivf.Client(cluster.endpoints)
    pid = cluster.get_node_pids()["n3"]
    try:
        if not IS_CONTROL:
            os.kill(pid, signal.SIGSTOP)
            time.sleep(5)
        # Requests go to the endpoints in turn, so one of these reaches the paused node.
        for _ in cluster.endpoints:
            client.create_collection("products", 2)
        client.drop_collection("products")
        assert client.list_collections() == []
    finally:
        os.kill(pid, signal.SIGCONT)
    time.sleep(8)
    if names := client.list_collections():
        raise FailureError(f"the collections are {names} after an acknowledged drop, expected none")
    return "the collection stayed dropped"


run_scenario(check_drop, node_count=4)
