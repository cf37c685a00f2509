"""The voters of the catalog, which no API reports."""

from support.cluster import Cluster
from support.waiting import wait_until


def wait_until_all_nodes_vote(cluster: Cluster) -> None:
    """Waits until each node has saved a VoterSet of all nodes, which must be at most five."""
    # The wire format of `node_ids`, and then the tag of the file's `accepted_incarnation_id`.
    # During a change, `previous_node_ids` is between them.
    expected = b"".join(b"\x12%c%s" % (len(name), name.encode()) for name in cluster.node_ids)
    expected += b"\x51"
    paths = [cluster.get_data_directory(node_id) / "catalog" for node_id in cluster.node_ids]
    wait_until(lambda: all(expected in path.read_bytes() for path in paths), "all nodes vote")
