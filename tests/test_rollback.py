"""Two log replicas whose disks are rolled back together."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from support.client import Collection
from support.cluster import run_sivf
from support.rollback import roll_back_afterwards
from support.waiting import wait_until


def is_log_open(collection: Collection) -> bool:
    with contextlib.suppress(OSError):
        response = collection.client.send("GET", "/v1/cluster")
        return response.status == 200 and bool(response.body["collections"])
    return False


def test_rolled_back_pair_serves_nothing_until_a_recovery(start_cluster):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    collection.create(1)
    collection.upsert([1], [[1]])
    with roll_back_afterwards(cluster, ["n0", "n1"]):
        cluster.kill("n2")
        lost_version = int(collection.upsert([2], [[2]])["snapshot_version"])

    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start)
        for node_id in cluster.node_ids:
            restarted = cluster.get_collection("items", node_id)
            wait_until(partial(is_log_open, restarted), f"{node_id} opens the log")
        assert collection.send("get", ids=[2]).status in (503, 504)
        arguments = ["--accept-data-loss", "--json", "--endpoint", collection.client.endpoint]
        (report,) = json.loads(run_sivf("node", "recover", *arguments).stdout)["collections"]
        start.result()
    assert int(report["last_kept_version"]) < lost_version
    assert collection.get_rows([1, 2]) == {1: [1]}
