"""No call of the Python client fails while nodes are added, restarted, drained and removed."""

import itertools

import numpy as np

from support.client import BRUTE_FORCE
from support.cluster import run_sivf
from support.waiting import wait_until
from support.workload import DIMENSION, populate_collection, repeat_concurrently

WRITTEN_ROW_ID = 1 << 20


def test_no_search_or_write_fails_during_membership_changes(connect, start_cluster):
    cluster = start_cluster()
    oracle = populate_collection(cluster.get_collection("items"), 9)
    cluster.get_collection("items").post("compact", full=True)
    products = connect(cluster.get_endpoints()).get_collection("items")
    query = np.ones(DIMENSION)
    expected_ids = [row_id for row_id, _ in oracle.search(query, 50)]
    distant_values = itertools.count(100)

    def write_and_search() -> None:
        vector = np.full(DIMENSION, next(distant_values))
        products.upsert([WRITTEN_ROW_ID], [vector])
        result = products.search(vector, k=1, **BRUTE_FORCE)
        assert (result.ids.tolist(), result.distances.tolist()) == ([WRITTEN_ROW_ID], [0])
        assert products.search(query, k=50, **BRUTE_FORCE).ids.tolist() == expected_ids
        assert len(products.search(query, k=50).ids) == 50

    def get_holder_ids() -> set[str]:
        segments = cluster.get_collection("items", "n2").describe()["segments"]
        return {node_id for segment in segments for node_id in segment["node_ids"]}

    def wait_for_calls() -> None:
        expected_count = len(calls) + 3
        wait_until(lambda: len(calls) >= expected_count, "the client's calls continue")

    with repeat_concurrently(write_and_search) as calls:
        cluster.node_ids.append("n3")
        cluster.start("--nodes", 4)
        wait_until(lambda: "n3" in get_holder_ids(), "the added node holds segments")
        for node_id in cluster.node_ids:
            cluster.kill(node_id)
            wait_for_calls()
            cluster.start()
        for command, node_id in [("drain", "n0"), ("activate", "n0"), ("remove", "n1")]:
            run_sivf("node", command, node_id, "--endpoint", cluster.get_client("n2").endpoint)
            assert command == "activate" or node_id not in get_holder_ids()
            wait_for_calls()
        cluster.kill("n1")
        wait_for_calls()
