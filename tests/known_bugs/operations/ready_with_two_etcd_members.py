"""`sivf ready` succeeds while etcd has two members, so a planned restart stops all writes.

Trigger: of four machines, one with an etcd member is lost, and `sivf node remove` removes its node.
Later, `sivf ready` succeeds for all nodes, and the operator stops the machine of the log's leader,
which has another member.
Observed: etcd has no quorum, the log elects no leader, and writes fail until the machine returns.
Expected: `sivf ready` fails, because the next machine may not be taken down (P58, P47).
--control: the lost machine's etcd member is replaced first.
"""

import shutil

from operations_cluster import (
    IS_CONTROL,
    HarnessError,
    create_collection,
    run_scenario,
    wait_until,
)

PATH = "/v1/collections/products"


def get_leader_index(cluster):
    return int(cluster.call_checked(3, "GET", PATH)["log_node_ids"][0][1:])


def run(cluster):
    cluster.start_machines(range(3))
    create_collection(cluster, "products", 100)
    cluster.start_machines([3])
    lost_index = (get_leader_index(cluster) + 1) % 3
    indexes = [index for index in range(4) if index != lost_index]
    cluster.stop_machine(lost_index)
    status, output = cluster.run_command(["node", "remove", f"n{lost_index}"], indexes)
    leader_index = get_leader_index(cluster)
    if status != 0 or leader_index == 3:
        raise HarnessError(f"the leader is n{leader_index} after the removal: {output}")
    if IS_CONTROL:
        name = f"etcd{lost_index}"
        start_count = cluster.read_log(name).count(" serves at ")
        shutil.rmtree(cluster.get_path(name))
        cluster.start_etcd(lost_index)
        wait_until(lambda: cluster.read_log(name).count(" serves at ") > start_count, 30, name)
    if not wait_until(lambda: cluster.run_command(["ready"], indexes)[0] == 0, 15):
        return not IS_CONTROL, "sivf ready fails"
    print(cluster.run_command(["status"], indexes)[1])
    cluster.stop_machine(leader_index)
    has_written = wait_until(
        lambda: cluster.call(3, "POST", PATH + "/delete", {"ids": [1]})[0] == 200, 30
    )
    read_status, _ = cluster.call(3, "POST", PATH + "/get", {"ids": [2]})
    return has_written, (
        f"sivf ready succeeded; without machine {leader_index}, a write within 30 s "
        f"{'succeeded' if has_written else 'failed'}, and a get returned {read_status}"
    )


run_scenario(run)
