"""With `--scrub-period-s 0`, which `sivf serve --help` lists as valid, a node hangs as soon as a
collection exists.

Trigger: no fault. One node has the option, and a collection is created.
Observed: the scrubber's loop never suspends while the node has no file of the collection, so the
event loop spins and `/livez` gets no response.
Expected: the option is refused, or the node serves requests.
"""

import time

from storage_cluster import ViolationError, run_scenario, wait_until


def run(cluster, arguments):
    cluster.start(3)
    cluster.start_node(3, ["--scrub-period-s", "1" if arguments.control else "0"])
    process = cluster.processes["n3"]
    wait_until(
        lambda: (
            process.poll() is not None or cluster.send(3, "GET", "/readyz", timeout_s=5)[0] == 200
        ),
        30,
    )
    if process.poll() is not None:
        return f"the option is refused: {cluster.read_log(3).splitlines()[0]}"
    cluster.call(0, "PUT", "/v1/collections/items", {"dimension": 2})
    time.sleep(2)
    status, response = cluster.send(3, "GET", "/livez", timeout_s=15)
    if status != 200:
        raise ViolationError(f"after the creation of a collection, /livez gets {response}")
    return "the node serves requests"


run_scenario(run)
