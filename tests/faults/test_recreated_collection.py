"""Writes that are in progress while their collection is dropped and created again."""

import contextlib
import itertools
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

from partition_proxy import PROXY_HOST, PartitionProxy

from support.client import Collection, Response, encode_rows
from support.cluster import Cluster
from support.waiting import wait_until

NAME = "recreated"
RECREATION_COUNT = 10
WRITE_INTERVAL_S = 0.02
MAX_PENDING_WRITE_COUNT = 256
# How long writes arrive at a node that receives nothing from the others.
BLOCKED_DURATION_S = 0.3


class UniqueWrites:
    """Sends each row ID once, without waiting for the response. Odd IDs carry `session_id`."""

    def __init__(self, cluster: Cluster):
        self.session_id: str | None = None
        self.responses: list[Future[Response]] = []  # By row ID.
        self._collections = [cluster.get_collection(NAME, name) for name in cluster.node_ids]
        self._is_stopped = threading.Event()

    @contextlib.contextmanager
    def keep_writing(self) -> Iterator[None]:
        with ThreadPoolExecutor(MAX_PENDING_WRITE_COUNT) as pool:
            sender = pool.submit(self._send_writes, pool)
            try:
                yield
            finally:
                self._is_stopped.set()
                sender.result()

    def read_stored_ids(self, collection: Collection) -> list[int]:
        rows = collection.post("get", ids=list(range(max(1, len(self.responses)))))["rows"]
        return [int(row["id"]) for row in rows]

    def _send_writes(self, pool: ThreadPoolExecutor) -> None:
        for row_id, collection in enumerate(itertools.cycle(self._collections)):
            if self._is_stopped.wait(WRITE_INTERVAL_S):
                return
            body: dict = {"rows": encode_rows([row_id], [[1.0]])}
            if row_id % 2 == 1 and self.session_id is not None:
                body |= {"session_id": self.session_id, "sequence_number": row_id}
            self.responses.append(pool.submit(collection.send, "upsert", **body))


def test_write_applies_to_at_most_one_collection_and_never_after_4xx(start_cluster):
    cluster = start_cluster(serve_arguments=["--advertised-host", PROXY_HOST])
    collection = cluster.get_collection(NAME)
    writes = UniqueWrites(cluster)
    incarnation_counts: Counter[int] = Counter()  # By row ID.

    def recreate_collection() -> bool:
        """Returns whether a stored write had no response yet."""
        writes.session_id = collection.post("sessions")["session_id"]
        wait_until(lambda: writes.read_stored_ids(collection), "a write is stored")
        # This follower's proposals commit, but it does not learn of that.
        blocked_id = max(collection.describe()["log_node_ids"][1:])
        with proxy.block_links((name, blocked_id) for name in cluster.node_ids):
            time.sleep(BLOCKED_DURATION_S)
            stored_ids = writes.read_stored_ids(collection)
            incarnation_counts.update(stored_ids)
            has_pending_write = not all(writes.responses[i].done() for i in stored_ids)
            collection.client.call("DELETE", collection.path)
        collection.create(1)
        return has_pending_write

    with PartitionProxy(cluster) as proxy:
        collection.create(1)
        with writes.keep_writing():
            for _ in range(RECREATION_COUNT):
                wait_until(recreate_collection, "a drop interrupts a stored write")
        incarnation_counts.update(writes.read_stored_ids(collection))

    statuses = [response.result().status for response in writes.responses]
    assert [row_id for row_id, count in incarnation_counts.items() if count > 1] == []
    assert [row_id for row_id in incarnation_counts if 400 <= statuses[row_id] < 500] == []
