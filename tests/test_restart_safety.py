"""`sivf ready` permits no restart that would take the last usable copy."""

from faults.partition_proxy import PROXY_HOST, PartitionProxy
from support.cluster import run_sivf
from support.waiting import wait_until

ROW_COUNT = 8000


def test_restart_is_refused_while_a_worker_accepts_no_calls(start_cluster):
    cluster = start_cluster(node_count=4, serve_arguments=["--advertised-host", PROXY_HOST])
    with PartitionProxy(cluster) as proxy:
        collection = cluster.get_collection("items")
        replica_ids = collection.create(2, segment_rows=1000, layout="row_range")["log_node_ids"]
        (worker_id,) = set(cluster.node_ids) - set(replica_ids)
        collection.upsert(range(ROW_COUNT), [[row_id, 0] for row_id in range(ROW_COUNT)])
        collection.post("compact")
        assert any(worker_id in each["node_ids"] for each in collection.describe()["segments"])
        arguments = ["ready", "--endpoint", ",".join(cluster.get_endpoints())]

        def is_restart_permitted() -> bool:
            return run_sivf(*arguments, check=False).returncode == 0

        wait_until(is_restart_permitted, "`sivf ready` succeeds")
        with proxy.block_calls_to(worker_id):
            for node_id in replica_ids:
                assert cluster.get_client(node_id).send("GET", "/readyz?for=restart").status == 503
        wait_until(is_restart_permitted, "`sivf ready` succeeds again")
