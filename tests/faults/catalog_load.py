"""A load of updates, writes by filter, counts, scans and grouped searches, and its check.

One writer retries each write in its session until it is acknowledged, so the collection passes
through a known sequence of states. A read must equal a state from the last one acknowledged before
its request to the last one sent before its response. The check uses no clock.
"""

import contextlib
import itertools
import random
import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass

from support.attributes import MirroredCollection
from support.client import CONNECTION_ERRORS, RETRYABLE_STATUSES, Client, Collection, Json, Response
from support.live_catalog import (
    DIMENSION,
    EXACT,
    FILTERS,
    PATHS,
    QUERY,
    SCHEMA,
    generate_products,
    list_matching_ids,
    select_expected_hits,
)
from support.waiting import wait_until

COLLECTION = "catalog"
# More rows than one segment holds.
ROW_COUNT = 1500
# The writes move rows between these values of `listing`, which their filters also select. So a
# write that is applied twice or out of order changes other rows.
MOVED_LISTINGS = range(1000, 1006)
READ_FILTERS = [*FILTERS[1::3], *({"field": "listing", "eq": value} for value in MOVED_LISTINGS)]
WRITE_CYCLE = ("update", "update_by_filter", "update", "delete_by_filter", "upsert")
READ_CYCLE = ("count", "scan", "search")
JOB_CYCLE = (("compact", {}), ("compact", {"full": True}), ("train", {}))
REQUEST_INTERVAL_S = 0.05
JOB_INTERVAL_S = 0.5
# Shorter than an election, so that a write is retried while its original waits in a paused node.
FIRST_ATTEMPT_TIMEOUT_S = 0.5
MAX_ATTEMPT_TIMEOUT_S = 16


def try_send(client: Client, method: str, path: str, body: Json | None) -> Json | None:
    """Returns the body of a successful response, or None after a retryable failure."""
    response: Response | None = None
    with contextlib.suppress(*CONNECTION_ERRORS):
        response = client.send(method, path, body)
    if response is None or response.status in RETRYABLE_STATUSES:
        return None
    assert response.status == 200, f"{method} {path}: {response.status} {response.content!r}"
    return response.body


class FailoverClient:
    """Has the `call` of `Client`, but sends each attempt to the next node. Not thread-safe."""

    def __init__(self, endpoints: list[str]) -> None:
        self._endpoints = itertools.cycle(endpoints)
        # The paths and bodies of the acknowledged writes.
        self.writes: list[tuple[str, Json]] = []

    def call(self, method: str, path: str, body: Json | None = None) -> Json:
        timeout_s = FIRST_ATTEMPT_TIMEOUT_S

        def send_attempt() -> Json | None:
            nonlocal timeout_s
            client = Client(next(self._endpoints), timeout_s)
            timeout_s = min(2 * timeout_s, MAX_ATTEMPT_TIMEOUT_S)
            return try_send(client, method, path, body)

        response = wait_until(send_attempt, f"{method} {path} succeeds")
        if body is not None and "sequence_number" in body:
            self.writes.append((path, body))
        return response


@dataclass(frozen=True)
class State:
    """Has the `rows` of a `MirroredCollection` after one write."""

    rows: dict


@dataclass(frozen=True)
class Read:
    action: str
    request: Json
    response: Json
    state_indexes: slice  # Of the states that the read may observe.

    def equals_state(self, state: State) -> bool:
        if self.action == "search":
            return self.response["hits"] == select_expected_hits(state, self.request)
        ids = list_matching_ids(state, self.request.get("filter"))
        if self.action == "count":
            return self.response["row_count"] == len(ids)
        return self.response["rows"] == [
            {"id": str(row_id), "vector": vector.tolist(), "attributes": attributes}
            for row_id, (vector, attributes) in zip(ids, map(state.rows.get, ids), strict=True)
        ]


def choose_read_request(action: str, generator: random.Random) -> Json:
    request = {"filter": generator.choice(READ_FILTERS)} if generator.random() < 0.8 else {}
    if action == "scan":
        request |= {"limit": ROW_COUNT, "include_vectors": True}
    elif action == "search":
        request |= {"vector": QUERY, "k": 20, "group_by": "path", "include_attributes": True}
        request |= EXACT
    return request


class CatalogLoad:
    """Creates the collection, and runs the load inside its context. Leaving it checks the reads."""

    def __init__(self, clients: list[Client], seed: int) -> None:
        self._clients = clients
        self._endpoints = [client.endpoint for client in clients]
        self._seed = seed
        self._writer = FailoverClient(self._endpoints)
        self._mirror = MirroredCollection(Collection(self._writer, COLLECTION))
        self._path = self._mirror.collection.path
        self._states: list[State] = []
        self._reads: list[Read] = []
        # The kind of each successful request or job, in order.
        self._successes: list[str] = []
        self._is_stopped = threading.Event()
        self._pool = ThreadPoolExecutor(len(clients) + 3)
        self._futures: list[Future] = []

    def __enter__(self) -> "CatalogLoad":
        collection = Collection(self._clients[0], COLLECTION)
        collection.create(DIMENSION, attributes=SCHEMA, segment_rows=1000, list_count=4)
        self._mirror.upsert(*generate_products(range(ROW_COUNT), self._seed))
        self._states.append(State(dict(self._mirror.rows)))
        collection.post("compact")
        for function in (self._run_writer, self._run_replayer, self._run_jobs):
            self._futures.append(self._pool.submit(function))
        for node_index in range(len(self._clients)):
            self._futures.append(self._pool.submit(self._run_reader, node_index))
        return self

    def __exit__(self, exception_type: type | None, *_: object) -> None:
        self._is_stopped.set()
        self._pool.shutdown()
        for future in self._futures:
            future.result()
        if exception_type is None:
            self._check_reads()

    def expect_successes(self, kinds: list[str]) -> Callable[[], bool]:
        """Returns a condition that holds once each of `kinds` has succeeded after this call.

        A kind is one of WRITE_CYCLE, "replay", "job", or one of READ_CYCLE with a node's index, as
        in "scan 2". A kind that is listed twice must succeed twice.
        """
        start_index = len(self._successes)

        def have_succeeded() -> bool:
            for future in filter(Future.done, self._futures):
                future.result()
            return Counter(self._successes[start_index:]) >= Counter(kinds)

        return have_succeeded

    def _check_reads(self) -> None:
        print(f"successes: {sorted(Counter(self._successes).items())}")
        for read in self._reads:
            indexes = read.state_indexes
            assert any(map(read.equals_state, self._states[indexes])), (
                f"{read} equals none of the states after the writes {self._writer.writes[indexes]}"
            )

    def _send_write(self, kind: str, generator: random.Random) -> None:
        old_listing, new_listing = generator.sample(MOVED_LISTINGS, 2)
        clause = {"field": "listing", "eq": old_listing}
        patch = {"listing": new_listing, "path": generator.choice([None, *PATHS])}
        ids = generator.sample(range(ROW_COUNT), 60)
        if kind == "update":
            self._mirror.update([(row_id, patch) for row_id in ids])
        elif kind == "update_by_filter":
            self._mirror.update_by_filter(clause, patch)
        elif kind == "delete_by_filter":
            self._mirror.delete_by_filter(clause)
        else:
            absent_ids = set(range(ROW_COUNT)) - self._mirror.rows.keys()
            ids = sorted(absent_ids)[::2] + ids[:10]
            self._mirror.upsert(*generate_products(ids, generator.getrandbits(32)))

    def _run_writer(self) -> None:
        generator, kinds = random.Random(self._seed), itertools.cycle(WRITE_CYCLE)
        while not self._is_stopped.wait(REQUEST_INTERVAL_S):
            self._send_write(kind := next(kinds), generator)
            self._states.append(State(dict(self._mirror.rows)))
            self._successes.append(kind)

    def _run_replayer(self) -> None:
        generator, client = random.Random(self._seed), FailoverClient(self._endpoints)
        while not self._is_stopped.wait(2 * REQUEST_INTERVAL_S):
            client.call("POST", *generator.choice(self._writer.writes))
            self._successes.append("replay")

    def _run_reader(self, node_index: int) -> None:
        generator, actions = random.Random(self._seed + node_index), itertools.cycle(READ_CYCLE)
        while not self._is_stopped.wait(REQUEST_INTERVAL_S):
            request = choose_read_request(action := next(actions), generator)
            first_index = len(self._states) - 1
            client, path = self._clients[node_index], f"{self._path}/{action}"
            if (response := try_send(client, "POST", path, request)) is not None:
                # The write in progress adds the next state.
                state_indexes = slice(first_index, len(self._states) + 1)
                self._reads.append(Read(action, request, response, state_indexes))
                self._successes.append(f"{action} {node_index}")

    def _run_jobs(self) -> None:
        client, jobs = FailoverClient(self._endpoints), itertools.cycle(JOB_CYCLE)
        job_id = None
        while not self._is_stopped.wait(JOB_INTERVAL_S):
            if job_id is None:
                action, fields = next(jobs)
                request = {"wait": False, **fields}
                job_id = client.call("POST", f"{self._path}/{action}", request)["job_id"]
                continue
            state = client.call("GET", f"/v1/jobs/{job_id}")["state"]
            if state == "succeeded":
                self._successes.append("job")
            if state in ("succeeded", "failed"):
                job_id = None
