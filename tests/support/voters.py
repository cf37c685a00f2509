"""The voters of the catalog, which no API reports."""

from collections.abc import Sequence
from pathlib import Path

from support.cluster import Cluster
from support.waiting import wait_until


def wait_until_all_nodes_vote(cluster: Cluster) -> None:
    wait_for_voter_set(cluster.directory, cluster.node_ids)


def wait_for_voter_set(directory: Path, node_ids: Sequence[str]) -> None:
    """Waits until each of at most five `node_ids` has saved a VoterSet of all of them."""
    # The wire format of `node_ids`, and then the tag of the file's `accepted_incarnation_id`.
    # During a change, `previous_node_ids` is between them.
    expected = b"".join(b"\x12%c%s" % (len(name), name.encode()) for name in node_ids)
    expected += b"\x51"
    paths = [directory / node_id / "catalog" for node_id in node_ids]
    wait_until(
        lambda: all(path.exists() and expected in path.read_bytes() for path in paths),
        "all nodes vote",
    )
