"""Updates, writes by filter, counts, scans and grouped searches while nodes fail."""

import contextlib
from collections.abc import Iterator

from catalog_load import COLLECTION, JOB_CYCLE, READ_CYCLE, WRITE_CYCLE, CatalogLoad

from support.cluster import Cluster
from support.waiting import poll_until, wait_until

# A fault ends earlier once the other nodes have served each kind of request. This bounds only the
# test's duration: test_fault_schedules.py checks the length of outages.
MAX_FAULT_DURATION_S = 20
WRITE_KINDS = [*3 * WRITE_CYCLE, "replay"]


def list_read_kinds(cluster: Cluster, absent_id: str | None = None) -> list[str]:
    """Lists each kind twice, because a node's first read may have begun earlier."""
    indexes = [index for index, node_id in enumerate(cluster.node_ids) if node_id != absent_id]
    return 2 * [f"{action} {index}" for action in READ_CYCLE for index in indexes]


def wait_for_recovery(cluster: Cluster, load: CatalogLoad) -> None:
    kinds = WRITE_KINDS + list_read_kinds(cluster)
    wait_until(load.expect_successes(kinds), "every kind of request succeeds")
    for client in map(cluster.get_client, cluster.node_ids):
        client.call("GET", "/readyz?for=restart")


@contextlib.contextmanager
def keep_killed(cluster: Cluster, node_id: str, loses_disk: bool = False) -> Iterator[None]:
    cluster.kill(node_id)
    if loses_disk:
        cluster.wipe(node_id)
    yield
    cluster.start()


def test_reads_equal_an_allowed_state_while_nodes_fail(start_cluster):
    cluster = start_cluster()

    def get_leader_id() -> str:
        return cluster.get_collection(COLLECTION).describe()["log_node_ids"][0]

    def get_controller_id() -> str:
        client = cluster.get_client()
        return wait_until(
            lambda: client.call("GET", "/v1/cluster")["controller_node_id"], "a controller"
        )

    faults = [
        (get_leader_id, cluster.keep_paused),
        (get_controller_id, lambda node_id: keep_killed(cluster, node_id)),
        (get_leader_id, lambda node_id: keep_killed(cluster, node_id, loses_disk=True)),
    ]
    with CatalogLoad(list(map(cluster.get_client, cluster.node_ids)), seed=1) as load:
        for get_node_id, keep_faulty in faults:
            wait_for_recovery(cluster, load)
            node_id = get_node_id()
            with keep_faulty(node_id):
                kinds = WRITE_KINDS + list_read_kinds(cluster, absent_id=node_id)
                is_served = poll_until(load.expect_successes(kinds), MAX_FAULT_DURATION_S)
                print(f"the other nodes served all requests without {node_id}: {is_served}")
        wait_for_recovery(cluster, load)
        cluster.restart(*cluster.node_ids)
        for _ in JOB_CYCLE:
            wait_until(load.expect_successes(["job"]), "the next job succeeds")
        wait_for_recovery(cluster, load)
