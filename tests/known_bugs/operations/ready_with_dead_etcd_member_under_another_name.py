"""`sivf ready` succeeds beside a dead etcd voter that --etcd-endpoints names differently.

Trigger: the nodes list the members by host name, and --members by IP address. A member is killed.
Observed: `sivf ready` succeeds until the member's exclusion, about 4 s later.
Expected: it fails, because etcd cannot spare another member (P58).
--control: both lists have IP addresses.
"""

from operations_cluster import IS_CONTROL, run_scenario, wait_until


def run(cluster):
    start_process = cluster.start_process

    def start_with_host_names(name, arguments, environment=None):
        if "--etcd-endpoints" in arguments and not IS_CONTROL:
            index = arguments.index("--etcd-endpoints") + 1
            arguments[index] = arguments[index].replace("127.0.0.1", "localhost")
            arguments += ["--local-etcd-endpoint", arguments[index].split(",")[int(name[1:])]]
        return start_process(name, arguments, environment)

    cluster.start_process = start_with_host_names
    cluster.start_machines(range(3))
    wait_until(lambda: cluster.run_command(["ready"], [0])[0] == 0, 30, "sivf ready succeeds")
    cluster.stop_process("etcd2")
    is_ready = wait_until(lambda: cluster.run_command(["ready"], [0])[0] == 0, 6)
    return not is_ready, f"sivf ready {'succeeded' if is_ready else 'failed'} without etcd2"


run_scenario(run)
