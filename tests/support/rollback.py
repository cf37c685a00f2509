"""Restores data directories of a cluster from earlier copies."""

import contextlib
import shutil
from collections.abc import Iterator, Sequence

from support.cluster import Cluster


@contextlib.contextmanager
def roll_back_afterwards(cluster: Cluster, names: Sequence[str]) -> Iterator[None]:
    """Copies the directories of the running `names`. At the exit, kills and restores them."""
    copies_directory = cluster.directory.with_name(f"{cluster.directory.name}-copies")
    with cluster.keep_paused(*names):
        for name in names:
            shutil.copytree(cluster.get_data_directory(name), copies_directory / name)
    yield
    cluster.kill(*names)
    for name in names:
        cluster.wipe(name)
        (copies_directory / name).rename(cluster.get_data_directory(name))
