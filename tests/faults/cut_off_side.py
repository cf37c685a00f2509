"""Separates nodes from the others and from etcd, as before a forced recovery."""

import contextlib
import itertools
from collections.abc import Iterator, Sequence

from faults.partition_proxy import PartitionProxy
from support.cluster import Cluster
from support.waiting import wait_until


@contextlib.contextmanager
def cut_off_and_pause(
    cluster: Cluster, proxy: PartitionProxy, node_ids: Sequence[str]
) -> Iterator[None]:
    """Blocks the links between `node_ids` and the other nodes, and pauses `node_ids`.

    The proxy cannot cut links to etcd, so the caller pauses etcd before it resumes them.
    """
    other_ids = set(cluster.node_ids) - set(node_ids)
    links = list(itertools.product(node_ids, other_ids))

    def are_others_alone() -> bool:
        nodes = cluster.get_client(min(other_ids)).call("GET", "/v1/cluster")["nodes"]
        return {node["node_id"] for node in nodes if node["live"]} == other_ids

    with proxy.block_links(links + [link[::-1] for link in links]):
        cluster.pause(*node_ids)
        wait_until(are_others_alone, f"the leases of {node_ids} expire")
        yield
