"""Clusters in which only some nodes have the coordinator role."""

import asyncio
import contextlib
import dataclasses
import json
import subprocess
from collections.abc import Callable
from typing import Any

import pytest

import sivf
from sivf._dispatcher import ConnectError, Dispatcher, Response
from sivf.aio import AsyncClient
from support.client import MAX_TIMEOUT_MS, Client, Collection
from support.cluster import BINARY, Cluster, run_sivf
from support.http_proxy import HttpProxy
from support.metrics import scrape_metrics
from support.ports import reserve_ports
from support.waiting import wait_until

SEED_ENDPOINT = "https://seed.invalid"


def count_search_batches(client: Client) -> float:
    return scrape_metrics(client).get_sum("sivf_search_batch_queries_count")


@pytest.fixture
def cluster_and_gateway(start_cluster, tmp_path):
    """Yields three nodes without the role, and the process and client of one with it."""
    cluster = start_cluster(serve_arguments=["--roles", "worker,log,controller"])
    with contextlib.ExitStack() as stack:
        port = reserve_ports(2, stack)
        options = {
            "node-id": "gateway",
            "data-dir": tmp_path / "gateway",
            "etcd-endpoints": f"http://127.0.0.1:{cluster.port + 8}",
            "http-address": f"127.0.0.1:{port}",
            "rpc-address": f"127.0.0.1:{port + 1}",
            "roles": "coordinator",
            "threads": 1,
        }
        arguments = [f"--{name}={value}" for name, value in options.items()]
        process = stack.enter_context(subprocess.Popen([BINARY, "serve", *arguments]))
        stack.callback(process.kill)
        gateway = Client(f"http://127.0.0.1:{port}")

        def is_gateway_listed() -> bool:
            nodes = cluster.get_client().call("GET", "/v1/cluster")["nodes"]
            return any(node["live"] and "coordinator" in node["roles"] for node in nodes)

        wait_until(lambda: gateway.is_ready() and is_gateway_listed(), "the gateway is live")
        yield cluster, process, gateway


def test_clients_send_searches_to_the_discovered_coordinator(cluster_and_gateway):
    cluster, process, gateway = cluster_and_gateway
    endpoint = cluster.get_endpoints()[0]

    async def search_asynchronously() -> None:
        async with AsyncClient(endpoint, discover_coordinators=True) as client:
            await client.get_collection("items").search([0.0], k=1, timeout_ms=MAX_TIMEOUT_MS)

    with sivf.Client(endpoint, discover_coordinators=True) as client:
        items = client.create_collection("items", 1)
        items.upsert([7], [[1.0]])
        # A retry after a timeout would count again, or go to the given endpoint.
        items.search([0.0], k=1, timeout_ms=MAX_TIMEOUT_MS)
        asyncio.run(search_asynchronously())
        assert count_search_batches(gateway) == 2

        arguments = ["bench", "--rows", 2000, "--dimension", 16, "--mix", "uniform"]
        arguments += ["--rate", 20, "--write-rate", 5, "--duration", 1, "--exact-queries", 2]
        run_sivf(*arguments, "--threads", 1, "--endpoint", endpoint, "--discover-coordinators")
        assert count_search_batches(gateway) > 2
        assert count_search_batches(cluster.get_client()) == 0

        process.kill()
        assert list(items.search([0.0], k=1).ids) == [7]


@dataclasses.dataclass(frozen=True)
class AdvertisingClient(Client):
    """Shows a cluster as a tunnel does, if `other_endpoint` has the address of its nodes."""

    other_endpoint: str = ""

    def send(self, method: str, path: str, body: Any = None) -> Any:
        response = super().send(method, path, body)
        if path != "/v1/cluster":
            return response
        cluster = response.body
        cluster["nodes"] = [node | {"endpoint": self.other_endpoint} for node in cluster["nodes"]]
        return dataclasses.replace(response, content=json.dumps(cluster).encode())


def test_discovered_address_of_another_cluster_receives_no_write(
    start_cluster: Callable[..., Cluster], collection: Collection
) -> None:
    remote_endpoint, other_endpoint = start_cluster().get_endpoints()[0], collection.client.endpoint
    with contextlib.ExitStack() as stack:
        remote, other = (
            stack.enter_context(sivf.Client(endpoint)).create_collection(collection.name, 1)
            for endpoint in (remote_endpoint, other_endpoint)
        )
        node = AdvertisingClient(remote_endpoint, other_endpoint=other_endpoint)
        tunnel = stack.enter_context(HttpProxy(node))
        client = stack.enter_context(sivf.Client(tunnel.endpoint, discover_coordinators=True))
        client.get_collection(collection.name).upsert([7], [[1.0]])
        assert (remote.count(), other.count()) == (1, 0)

        arguments = ["bench", "--rows", 2000, "--endpoint", tunnel.endpoint]
        result = run_sivf(*arguments, "--discover-coordinators", check=False)
        assert "belongs to another cluster" in result.stderr


def describe_node(endpoint: str, **fields: object) -> dict[str, object]:
    return {
        "endpoint": endpoint,
        "directory_id": "1",
        "live": True,
        "state": "active",
        "roles": ["coordinator"],
    } | fields


def test_discovery_uses_only_live_active_coordinators_with_the_given_scheme():
    nodes = [
        describe_node("https://usable.invalid"),
        describe_node("http://cleartext.invalid"),
        describe_node("https://down.invalid", live=False),
        describe_node("https://draining.invalid", state="draining"),
        describe_node("https://worker.invalid", roles=["worker"]),
    ]
    dispatcher = Dispatcher(SEED_ENDPOINT, discover_coordinators=True)
    operation = dispatcher.call("GET", "/v1/collections")
    assert next(operation).path == "/v1/cluster"

    attempt = operation.send(Response(200, json.dumps({"nodes": nodes}).encode(), None))

    assert attempt.endpoint == "https://usable.invalid"
    assert dispatcher.endpoints == [SEED_ENDPOINT, "https://usable.invalid"]


def test_call_proceeds_after_a_failed_discovery():
    operation = Dispatcher(SEED_ENDPOINT, discover_coordinators=True).call("GET", "/v1/collections")
    next(operation)

    attempt = operation.send(ConnectError(OSError("refused")))

    assert (attempt.endpoint, attempt.path) == (SEED_ENDPOINT, "/v1/collections")
