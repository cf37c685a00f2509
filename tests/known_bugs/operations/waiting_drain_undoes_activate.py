"""A `sivf node drain` that still waits silently reverts a later `sivf node activate`.

Trigger: a drain waits (here for a spare node that is down), and the operator runs `sivf node
activate` in another terminal.
Observed: "Node n2 is active." Within a second the node is draining again, because the first command
polls by repeating its state change.
Expected: `activate` "undoes either"; the waiting command then fails or ends.
--control: the drain command is interrupted before the activation.
"""

import time

from operations_cluster import (
    BINARY,
    IS_CONTROL,
    HarnessError,
    create_collection,
    run_scenario,
    wait_until,
)


def run(cluster):
    def get_state():
        return cluster.get_cluster(0)["nodes"][2]["state"]

    cluster.start_machines(range(3))
    create_collection(cluster, "products", 100)
    cluster.start_machines([3])
    cluster.stop_machine(3)
    drain = cluster.start_process(
        "drain", [BINARY, "node", "drain", "n2", "--endpoint", cluster.get_endpoints([0])]
    )
    wait_until(lambda: get_state() == "draining" or drain.poll() is not None, 30, "n2 is draining")
    if IS_CONTROL:
        cluster.stop_process("drain")
    status, output = cluster.run_command(["node", "activate", "n2"], [0])
    if status != 0:
        raise HarnessError(output)
    time.sleep(4)
    return get_state() == "active", f"4 s after '{output}' its state is {get_state()}"


run_scenario(run)
