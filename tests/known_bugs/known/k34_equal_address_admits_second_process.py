"""An equal advertised address counts as proof that the former process has ended.

Trigger: while n1 runs and renews its lease, a second process with its ID, an empty directory and
the same advertised address starts on another host. The address still leads to the first process.
Observed: the second takes over the registration at once, and the healthy first process exits.
Expected: the second process is refused, and the first keeps running.
With --control, the second process advertises another port.
"""

import time

from known_bug_support import FIRST_PORT, Cluster, ViolationError, run_script


def check(directory, options):
    cluster = Cluster(directory, has_proxy=True).start_all()
    cluster.call("n0", "PUT", "items", {"dimension": 2})
    port = cluster.addresses["n1"][1]
    cluster.start_node(
        "n1", name="second", port=FIRST_PORT + 50 if options.control else port, host="127.0.0.3"
    )
    cluster.proxy.add_route(port + 1, "n1")
    time.sleep(12)
    first_status, second_status = (cluster.processes[name].poll() for name in ("n1", "second"))
    summary = (
        f"the exit status of the first process is {first_status}, and of the second {second_status}"
    )
    if first_status is not None or second_status is None:
        raise ViolationError(f"{summary}; the second is ready: {cluster.is_ready('second')}")
    return summary


run_script(check)
