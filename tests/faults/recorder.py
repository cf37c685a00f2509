"""Runs a mixed load against a cluster and records it for checker.py.

Each node gets a writer, a reader and a liveness probe. One more client replays old writes, and
one runs imports, compactions and trainings. Needs only NumPy.
"""

import argparse
import base64
import itertools
import json
import random
import signal
import struct
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import numpy as np
from record import (
    ALL_LISTS,
    DIMENSION,
    GROUP_COUNT,
    LIST_COUNT,
    NO_RESPONSE,
    RANK_ATTRIBUTE,
    ROW_COUNT,
    Call,
    RecordWriter,
    compute_ranks,
    generate_vectors,
    get_clock_offset,
    get_row_ids,
)
from recording_client import RecordingClient

COLLECTION_SETTINGS = {
    "dimension": DIMENSION,
    "segment_rows": 1000,
    "list_count": LIST_COUNT,
    "attributes": {RANK_ATTRIBUTE: "integer"},
}
SEARCH_TIMEOUT_MS = 500
WRITE_INTERVAL_S = 0.08
READ_INTERVAL_S = 0.03
PROBE_INTERVAL_S = 0.1
REPLAY_INTERVAL_S = 0.2
JOB_INTERVAL_S = 0.5
RETRY_INTERVAL_S = 0.05
# All readers send the same search for this long, so that results of one snapshot can be compared.
QUERY_LIFETIME_S = 0.2
FILTER_PROBABILITY = 0.25
SETUP_TIMEOUT_S = 60
MAX_CLIENTS_PER_NODE = 10
# An unacknowledged delete explains every later absence of its group. Deletes without a session,
# which cannot be retried, are confined to these groups, so that all others are checked strictly.
SESSIONLESS_DELETE_GROUPS = range(GROUP_COUNT // 8)
# More rows than one segment holds.
IMPORT_GROUP_COUNT = 80
IMPORT_PART_COUNT = 2
RACING_GROUP_COUNT = 8
# The first full compaction makes shards of one fingerprint, and the second meets two.
JOB_CYCLE = ("full_compact", "compact", "import", "import_with_centroids", "full_compact", "train")


def encode_vector(vector: np.ndarray) -> str:
    return base64.b64encode(vector.tobytes()).decode()


def concatenate_vectors(write_id: int, groups: list[int]) -> np.ndarray:
    return np.concatenate([generate_vectors(write_id, group) for group in groups])


def list_attributes(write_id: int, groups: list[int]) -> list[dict]:
    return len(groups) * [{RANK_ATTRIBUTE: rank} for rank in compute_ranks(write_id).tolist()]


def encode_part(vectors: np.ndarray, row_ids: list[int]) -> bytes:
    return (
        struct.pack("<II", *vectors.shape) + vectors.tobytes() + np.array(row_ids, "<u8").tobytes()
    )


class Recorder:
    """Runs the load between `start_load` and `stop_load`."""

    client_type = RecordingClient

    def __init__(self, endpoints: list[str], writer: RecordWriter, seed: int, collection="faults"):
        self._create_client = lambda: closing(self.client_type(endpoints, collection, writer))
        self._writer = writer
        self._node_count = len(endpoints)
        self._random = random.Random(seed)
        self._write_ids = itertools.count(1)
        self._is_stopped = threading.Event()
        self._pool = ThreadPoolExecutor(MAX_CLIENTS_PER_NODE * self._node_count)
        self._futures = []
        self._replayable_writes: deque[tuple[Call, dict]] = deque(maxlen=1000)
        self._requested_jobs: deque[str] = deque()
        self.finished_jobs: list[Call] = []
        self._last_write = (0, [0])
        self._search = (0.0, {})
        # The latest call of each operation that each node answered with the given status.
        self._last_calls: dict[tuple[str, int, int], Call] = {}

    def create_collection(self, **settings: object) -> None:
        """Creates the collection, which must not exist, and imports all groups."""
        with self._create_client() as client:
            path = client.collection_path
            self._retry_until_success(
                lambda: client.send_request(
                    "create", 0, COLLECTION_SETTINGS | settings, method="PUT", path=path
                )
            )
            call = self._import_groups(client, self._random, list(range(GROUP_COUNT)), False)
            if call.status != 200:
                raise RuntimeError(f"the first import failed: {call.response}")

    def start_load(self) -> None:
        """Starts the reads and writes."""
        for node_index in range(self._node_count):
            for function in (self._run_writer, self._run_reader, self._run_probe):
                self._start_client(function, node_index)
        self._start_client(self._run_replayer)

    def start_jobs(self) -> None:
        """Adds the jobs of JOB_CYCLE to the load. They change the layout and the fingerprints."""
        self._start_client(self._run_jobs)

    def request_jobs(self, *jobs: str) -> None:
        """Runs `jobs` after the present one, and then continues with JOB_CYCLE."""
        self._requested_jobs.extend(jobs)

    def stop_load(self) -> None:
        self._is_stopped.set()
        self._pool.shutdown()
        for future in self._futures:
            future.result()

    def read_all_rows(self, node_index: int) -> None:
        """Records a complete read through one node, unless it refuses for SETUP_TIMEOUT_S."""
        search = self._get_search() | {"k": ROW_COUNT, "precision": "exact", "nprobe": ALL_LISTS}
        search.pop("filter", None)
        row_ids = get_row_ids(range(GROUP_COUNT))
        with self._create_client() as client:
            self._retry_until_success(lambda: client.send_request("search", node_index, search))
            self._retry_until_success(
                lambda: client.send_request("get", node_index, {"ids": row_ids})
            )

    def send_search(self, node_index: int, **options: object) -> None:
        """Records one search for a recently written vector, with `options`."""
        search = {"vector": self._get_search()["vector"], "k": 10, "timeout_ms": SEARCH_TIMEOUT_MS}
        with self._create_client() as client:
            client.send_request("search", node_index, search | options)

    def list_responding_nodes(self, operation: str, since: float, status: int = 200) -> list[int]:
        """Returns the nodes that answered an `operation`, sent after `since`, with `status`.

        The operation of upserts and deletes is "write".
        """
        calls = (self._last_calls.get((operation, i, status)) for i in range(self._node_count))
        return [call.node_index for call in calls if call and call.start > since]

    def _start_client(self, function: Callable, *arguments: int) -> None:
        generator = random.Random(self._random.random())

        def run_client() -> None:
            with self._create_client() as client:
                function(client, generator, *arguments)

        self._futures.append(self._pool.submit(run_client))

    def _retry_until_success(self, send: Callable[[], Call]) -> Call:
        deadline = time.monotonic() + SETUP_TIMEOUT_S
        while (call := send()).status != 200:
            if time.monotonic() > deadline:
                raise TimeoutError(f"no success within {SETUP_TIMEOUT_S} s: {call}")
            time.sleep(RETRY_INTERVAL_S)
        return call

    def _remember_call(self, call: Call) -> None:
        operation = "write" if call.operation in ("upsert", "delete") else call.operation
        self._last_calls[operation, call.node_index, call.status] = call

    def _run_probe(self, client: RecordingClient, _: random.Random, node_index: int) -> None:
        while not self._is_stopped.wait(PROBE_INTERVAL_S):
            client.send_request("livez", node_index, method="GET", path="/livez")

    def _run_writer(self, client: RecordingClient, generator: random.Random, node_index: int):
        session_id = None
        while not self._is_stopped.wait(generator.uniform(0, 2 * WRITE_INTERVAL_S)):
            if session_id is None:
                session_id = client.send_request("sessions", node_index).response.get("session_id")
            has_session = session_id is not None and generator.random() < 0.6
            self._write_groups(client, generator, node_index, session_id if has_session else None)

    def _write_groups(
        self,
        client: RecordingClient,
        generator: random.Random,
        node_index: int,
        session_id: str | None,
    ) -> None:
        write_id = next(self._write_ids)
        operation = generator.choices(["upsert", "delete", "invalid_upsert"], [70, 25, 5])[0]
        is_confined = operation == "delete" and session_id is None
        candidates = SESSIONLESS_DELETE_GROUPS if is_confined else range(GROUP_COUNT)
        groups = generator.sample(candidates, generator.randint(1, 2))
        if operation == "delete":
            body = {"ids": get_row_ids(groups)}
        else:
            vectors = map(encode_vector, concatenate_vectors(write_id, groups))
            rows = zip(get_row_ids(groups), vectors, list_attributes(write_id, groups), strict=True)
            body = {"rows": [{"id": i, "vector": v, "attributes": a} for i, v, a in rows]}
        if operation == "invalid_upsert":
            body["rows"].append({"id": 0, "vector": [1.0]})
        elif session_id is not None:
            body |= {"session_id": session_id, "sequence_number": write_id}

        def send_write(target_index: int) -> Call:
            call = client.send_request(
                operation,
                target_index,
                body,
                path=f"{client.collection_path}/{operation.removeprefix('invalid_')}",
                recorded_request={"groups": groups},
                write_id=write_id,
            )
            self._remember_call(call)
            return call

        call = send_write(node_index)
        if "session_id" in body:
            while call.status != 200 and not self._is_stopped.wait(RETRY_INTERVAL_S):
                call = send_write(generator.randrange(self._node_count))
            self._replayable_writes.append((call, body))
        self._last_write = (write_id, groups)

    def _run_replayer(self, client: RecordingClient, generator: random.Random) -> None:
        while not self._is_stopped.wait(REPLAY_INTERVAL_S):
            if self._replayable_writes:
                call, body = generator.choice(self._replayable_writes)
                client.send_request(
                    call.operation,
                    generator.randrange(self._node_count),
                    body,
                    recorded_request=call.request,
                    write_id=call.write_id,
                )

    def _get_search(self) -> dict:
        """Returns the current search, which is for a recently written vector."""
        expiry, search = self._search
        if time.monotonic() > expiry:
            write_id, groups = self._last_write
            generator = random.Random(write_id)
            search = {
                "vector": generate_vectors(write_id, groups[0])[0].tolist(),
                "k": generator.choices([10, 50, 400], [8, 8, 1])[0],
                "timeout_ms": SEARCH_TIMEOUT_MS,
            } | generator.choice(
                [{}, {"nprobe": 4}, *2 * [{"precision": "exact", "nprobe": ALL_LISTS}]]
            )
            if generator.random() < FILTER_PROBABILITY:
                search["filter"] = {"field": RANK_ATTRIBUTE, "lt": generator.choice([1, 8])}
            self._search = (time.monotonic() + QUERY_LIFETIME_S, search)
        return search

    def _run_reader(self, client: RecordingClient, generator: random.Random, node_index: int):
        while not self._is_stopped.wait(generator.uniform(0, 2 * READ_INTERVAL_S)):
            operation = generator.choices(
                ["search", "search_batch", "get", "describe"], [60, 10, 20, 10]
            )[0]
            if operation == "describe":
                client.send_request(
                    operation, node_index, method="GET", path=client.collection_path
                )
                continue
            if operation == "get":
                groups = {*self._last_write[1], generator.randrange(GROUP_COUNT)}
                body = {"ids": get_row_ids(groups)}
            else:
                body = self._get_search() | {
                    "routing": generator.choice(["auto", "per_segment"]),
                    "allow_partial": generator.random() < 0.3,
                }
            if operation == "search_batch":
                other_vector = generate_vectors(0, generator.randrange(GROUP_COUNT))[0]
                body["vectors"] = [other_vector.tolist(), body.pop("vector")]
            self._remember_call(client.send_request(operation, node_index, body))

    def _run_jobs(self, client: RecordingClient, generator: random.Random) -> None:
        cycle = itertools.cycle(JOB_CYCLE)
        while not self._is_stopped.wait(JOB_INTERVAL_S):
            job = self._requested_jobs.popleft() if self._requested_jobs else next(cycle)
            if job.startswith("import"):
                groups = generator.sample(range(GROUP_COUNT), IMPORT_GROUP_COUNT)
                racing_groups = groups[:RACING_GROUP_COUNT] if job == "import" else None
                self._import_groups(client, generator, groups, job != "import", racing_groups)
                continue
            start = time.monotonic()
            body = {"wait": False} | ({"full": True} if job == "full_compact" else {})
            path = f"{client.collection_path}/{job.removeprefix('full_')}"
            submission = self._send_job_request(client, generator, "POST", path, body)
            self._finish_job(client, generator, job, start, submission.response.get("job_id"))

    def _send_job_request(
        self,
        client: RecordingClient,
        generator: random.Random,
        method: str,
        path: str,
        body: dict | bytes | None = None,
    ) -> Call:
        """Retries on random nodes until the response is final or the load stops."""
        while True:
            call = client.send_request(
                "job_request",
                generator.randrange(self._node_count),
                body,
                method=method,
                path=path,
                recorded_request={"method": method, "path": path},
            )
            is_retryable = call.status <= NO_RESPONSE or call.status in (429, 503, 504)
            if not is_retryable or self._is_stopped.wait(RETRY_INTERVAL_S):
                return call

    def _import_groups(
        self,
        client: RecordingClient,
        generator: random.Random,
        groups: list[int],
        has_centroids: bool,
        racing_groups: list[int] | None = None,
    ) -> Call:
        """Imports `racing_groups` in another job, which begins later and commits earlier."""
        start, write_id = time.monotonic(), next(self._write_ids)
        path = f"{client.collection_path}/imports"
        job_id = self._send_job_request(client, generator, "POST", path).response.get("job_id")
        request = {"groups": groups, "creation_time": time.monotonic()}
        if racing_groups:
            self._import_groups(client, generator, racing_groups, has_centroids=False)
        requests = []
        for index in range(IMPORT_PART_COUNT):
            part_groups = groups[index::IMPORT_PART_COUNT]
            part = encode_part(concatenate_vectors(write_id, part_groups), get_row_ids(part_groups))
            part += json.dumps(list_attributes(write_id, part_groups)).encode()
            requests.append(("PUT", f"parts/{index}", part))
        commit = {"part_count": IMPORT_PART_COUNT}
        if has_centroids:
            centroids = generate_vectors(write_id, GROUP_COUNT)
            requests.append(("PUT", "centroid_parts/0", encode_part(centroids, [])))
            commit["centroid_part_count"] = 1
        for method, name, body in [*requests, ("POST", "commit", commit)]:
            if not self._is_stopped.is_set():
                self._send_job_request(client, generator, method, f"/v1/jobs/{job_id}/{name}", body)
        return self._finish_job(client, generator, "import", start, job_id, write_id, request)

    def _finish_job(
        self,
        client: RecordingClient,
        generator: random.Random,
        operation: str,
        start: float,
        job_id: str | None,
        write_id: int | None = None,
        request: dict | None = None,
    ) -> Call:
        """Waits for the job and records it as one call: 200 if it succeeded, 400 if it failed."""
        job, status = {}, NO_RESPONSE
        while status == NO_RESPONSE and not self._is_stopped.is_set():
            path = f"/v1/jobs/{job_id}?wait_ms=1000"
            poll = self._send_job_request(client, generator, "GET", path)
            if poll.status != 200:
                break
            job = poll.response
            status = {"succeeded": 200, "failed": 400}.get(job["state"], NO_RESPONSE)
        call = Call(operation, 0, start, time.monotonic(), status, request or {}, job, write_id)
        self._writer.append_event(call)
        self.finished_jobs.append(call)
        return call


def create_interrupt_event() -> threading.Event:
    """Returns an event that SIGINT and SIGTERM set."""
    event = threading.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: event.set())
    return event


def run_command_line(recorder_type: type[Recorder], description: str) -> None:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("endpoints", nargs="+", help="http(s)://HOST:PORT of every node")
    parser.add_argument("--output", type=Path, required=True, help="the record to create")
    parser.add_argument("--collection", default="faults", help="must not exist")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, help="default: until SIGINT or SIGTERM")
    options = parser.parse_args()
    options.output.touch(exist_ok=False)
    is_interrupted = create_interrupt_event()
    with closing(RecordWriter(options.output)) as writer:
        writer.append_event(get_clock_offset())
        recorder = recorder_type(options.endpoints, writer, options.seed, options.collection)
        recorder.create_collection()
        recorder.start_load()
        recorder.start_jobs()
        is_interrupted.wait(options.duration_s)
        recorder.stop_load()
        for node_index in range(len(options.endpoints)):
            recorder.read_all_rows(node_index)


if __name__ == "__main__":
    run_command_line(Recorder, __doc__)
