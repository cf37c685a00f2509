"""A forced recovery beside two log replicas that are cut off."""

import pytest

from faults.cut_off_side import cut_off_and_pause
from faults.partition_proxy import PROXY_HOST, PartitionProxy
from support.cluster import run_sivf
from support.voters import wait_until_all_nodes_vote


@pytest.mark.release_only
def test_former_pair_serves_nothing_after_a_majority_has_recovered(start_cluster):
    cluster = start_cluster(node_count=5, serve_arguments=["--advertised-host", PROXY_HOST])
    with PartitionProxy(cluster) as proxy:
        wait_until_all_nodes_vote(cluster)
        *pair_ids, survivor_id = cluster.get_collection("items").create(1)["log_node_ids"]
        former = cluster.get_collection("items", pair_ids[0])
        survivor = cluster.get_collection("items", survivor_id)
        survivor.upsert([1, 2], [[1], [2]])

        with cut_off_and_pause(cluster, proxy, pair_ids):
            endpoint = survivor.client.endpoint
            run_sivf("node", "recover", "--accept-data-loss", "--endpoint", endpoint)
            survivor.delete([1])
            with cluster.keep_paused("etcd0", "etcd1", "etcd2"):
                cluster.resume(*pair_ids)
                assert former.send("get", ids=[1]).status in (503, 504)
                assert former.send("upsert", rows=[{"id": 3, "vector": [3]}]).status in (503, 504)
        for node_id in cluster.node_ids:
            assert cluster.get_collection("items", node_id).get_rows([1, 2]) == {2: [2]}
