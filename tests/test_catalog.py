"""The catalog of real nodes after etcd has lost its data."""

import contextlib
import signal
from concurrent.futures import ThreadPoolExecutor

from support.client import Client
from support.cluster import run_sivf
from support.second_process import start_second_process
from support.voters import wait_until_all_nodes_vote
from support.waiting import wait_until

ETCD_NAMES = ("etcd0", "etcd1", "etcd2")


def list_live_ids(client: Client) -> list[str]:
    return [node["node_id"] for node in client.call("GET", "/v1/cluster")["nodes"] if node["live"]]


def test_nodes_that_were_given_up_deny_no_collection_on_an_emptied_etcd(start_cluster):
    cluster = start_cluster()
    collection = cluster.get_collection("orders")
    client = collection.client
    stale = cluster.get_collection("orders", "n2")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
        command = cluster.read_command("n0")
        wait_until_all_nodes_vote(cluster)
        cluster.kill("n1", "n2")
        wait_until(lambda: list_live_ids(client) == ["n0"], "two leases expire")
        added_nodes = []
        for node_id in ("n3", "n4"):
            command[command.index("--node-id") + 1] = node_id
            directory = cluster.get_data_directory(node_id)
            added_nodes.append(stack.enter_context(start_second_process(command, directory)))
        wait_until(lambda: list_live_ids(client) == ["n0", "n3", "n4"], "two nodes join")

        removal = {"node_id": "n1", "state": "removed"}
        refusal = client.send("POST", "/v1/cluster/node_state", removal)
        assert refusal.status == 503
        assert "sivf node recover" in refusal.body["error"]["message"]
        recovery = ["node", "recover", "--accept-data-loss", "--endpoint", client.endpoint]
        assert "--nodes-are-stopped" in run_sivf(*recovery, check=False).stderr
        run_sivf(*recovery, "--nodes-are-stopped")
        for node_id in ("n1", "n2"):
            client.call("POST", "/v1/cluster/node_state", {**removal, "node_id": node_id})
        collection.create(2)
        collection.upsert([1], [[1, 0]])

        for node in added_nodes:
            node.process.send_signal(signal.SIGSTOP)
        with cluster.keep_paused("n0"):
            cluster.kill(*ETCD_NAMES)
            for name in ETCD_NAMES:
                cluster.wipe(name)
            start = executor.submit(cluster.start, "--accept-etcd-data-loss")
            wait_until(stale.client.is_ready, "the former majority is ready")
            requests = [("GET", None), ("PUT", {"dimension": 2})]
            for response in executor.map(
                lambda request: stale.client.send(request[0], stale.path, request[1]), requests
            ):
                assert response.status == 503
                assert "that n0 would restore" in response.body["error"]["message"]
        for node in added_nodes:
            node.process.send_signal(signal.SIGCONT)
        start.result()
        assert stale.get_rows([1]) == {1: [1, 0]}
