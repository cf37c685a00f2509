"""An upgraded node that is down while a node of 0.1.0 changes a drain state never becomes ready.

Four machines; n0 and n1 are upgraded. n3 is drained through n0, which then crashes. `sivf node
activate n3`, with the same endpoints, fails over to n2 of release 0.1.0. n0 restarts, and the
upgrade is completed. With --control the command fails over to the upgraded n1.
"""

from operations_cluster import *  # noqa: F403


def run_node_command(cluster, action, indexes):
    status, output = cluster.run_command(["node", action, "n3"], indexes)
    if status != 0:
        raise HarnessError(f"sivf node {action} failed: {output}")  # noqa: F405
    print(get_last_line(output))  # noqa: F405


def run(cluster):
    cluster.start_machines(range(4), RELEASED_BINARY)  # noqa: F405
    create_collection(cluster, "c", 100)  # noqa: F405
    for index in (0, 1):
        upgrade_machine(cluster, index)  # noqa: F405
    endpoint_indexes = [0, 1, 2] if IS_CONTROL else [0, 2, 1]  # noqa: F405
    run_node_command(cluster, "drain", endpoint_indexes)
    cluster.stop_process("n0")
    run_node_command(cluster, "activate", endpoint_indexes)
    cluster.start_node(0)
    if wait_until(lambda: cluster.is_ready(0), 25):  # noqa: F405
        return True, "n0 is ready after its restart"
    print(cluster.call(0, "GET", "/readyz"))
    print(cluster.call(0, "POST", "/v1/collections/c/get", {"ids": [1]}))
    print(get_last_line(cluster.read_log("n0")))  # noqa: F405
    cluster.stop_process("n0")
    cluster.start_node(0)
    if wait_until(lambda: cluster.is_ready(0), 10):  # noqa: F405
        return False, "n0 became ready only after a second restart"
    return False, "n0 is not ready 25 s after its restart with an intact disk, nor after another"


run_scenario(run)  # noqa: F405
