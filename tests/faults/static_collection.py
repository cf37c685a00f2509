"""A second collection beside that of the recorded load, which never changes.

The load's jobs keep rewriting its own collection, which would hide a missing repair.
"""

import contextlib
import os
from pathlib import Path

from loaded_cluster import list_endpoints
from record import DIMENSION, ROW_COUNT, RecordWriter
from recorder import Recorder

from support.client import BRUTE_FORCE
from support.cluster import Cluster

STATIC_COLLECTION = "static"


def create_static_collection(cluster: Cluster, **settings: object) -> None:
    with contextlib.closing(RecordWriter(Path(os.devnull))) as writer:
        recorder = Recorder(list_endpoints(cluster), writer, 1, STATIC_COLLECTION)
        recorder.create_collection(**settings)
    collection = cluster.get_collection(STATIC_COLLECTION)
    collection.client.call("PATCH", collection.path, {"auto_compaction": False})


def search_all_rows(cluster: Cluster, node_id: str) -> list[dict]:
    collection = cluster.get_collection(STATIC_COLLECTION, node_id)
    hits = collection.search([0] * DIMENSION, k=ROW_COUNT, **BRUTE_FORCE)["hits"]
    assert len(hits) == ROW_COUNT
    return hits
