"""Imports, concurrent requests and assertions that several test modules share."""

import contextlib
import subprocess
import tempfile
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from support.client import BRUTE_FORCE, RETRYABLE_STATUSES, Collection, Json, Response
from support.cluster import run_sivf
from support.oracle import Oracle, generate_vectors
from support.waiting import wait_until

DIMENSION = 8


def run_client_command(
    command: str, collection: Collection, *arguments: object, check: bool = True
) -> subprocess.CompletedProcess[str]:
    target = ["--endpoint", collection.client.endpoint, "--collection", collection.name]
    return run_sivf(command, *target, *arguments, check=check)


def import_vectors(
    collection: Collection,
    vectors: np.ndarray,
    *arguments: object,
    centroids: np.ndarray | None = None,
    check: bool = True,
) -> subprocess.CompletedProcess[str]:
    with tempfile.TemporaryDirectory() as directory:
        vector_path, centroid_path = Path(directory, "rows.npy"), Path(directory, "centroids.npy")
        np.save(vector_path, vectors)
        if centroids is not None:
            np.save(centroid_path, centroids)
            arguments += ("--centroids", centroid_path)
        return run_client_command("import", collection, *arguments, vector_path, check=check)


def populate_collection(collection: Collection, segment_count: int, *arguments: object) -> Oracle:
    """Imports segments of 1,000 rows with IDs from 0, with automatic compaction off."""
    collection.create(DIMENSION, segment_rows=1000, auto_compaction=False)
    vectors = generate_vectors(1000 * segment_count, DIMENSION, seed=0)
    import_vectors(collection, vectors, *arguments)
    oracle = Oracle()
    oracle.upsert(range(len(vectors)), vectors)
    return oracle


def wait_for_log_leader(collection: Collection) -> None:
    """Commits an entry that changes no row. Without a leader, a refusal cannot name segments."""
    collection.post("sessions")


def assert_rows_equal(collection: Collection, oracle: Oracle) -> None:
    """Asserts that `collection` holds exactly the rows of `oracle`, which has at most 10,000."""
    query = np.ones(collection.describe()["dimension"])
    oracle.assert_exact(collection.search(query, k=10_000, **BRUTE_FORCE), query, 10_000)
    assert collection.describe()["row_count"] == len(oracle.rows)


def assert_error(response: Response, status: int, code: str, *message_parts: str) -> None:
    assert response.status == status, response.content[:500]
    error = response.body["error"]
    assert (error["code"], error["retryable"]) == (code, status in RETRYABLE_STATUSES)
    assert error["message"]
    for part in message_parts:
        assert part in error["message"]


def assert_refused(response: Response) -> None:
    assert_error(
        response, *((504, "DEADLINE_EXCEEDED") if response.status == 504 else (503, "UNAVAILABLE"))
    )
    assert "Retry-After" in response.headers


def get_fingerprints(collection: Collection) -> set[str]:
    return {segment["fingerprint"] for segment in collection.describe()["segments"]}


@contextlib.contextmanager
def repeat_concurrently(action: Callable[[], Json | None]) -> Iterator[list]:
    """Calls `action` repeatedly in a thread, from before the block until after it.

    Yields the growing list of results, and raises what `action` raises.
    """
    results = []
    stop_requested = threading.Event()

    def repeat_action() -> None:
        while not stop_requested.is_set():
            results.append(action())
        results.append(action())

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_action)
        try:
            wait_until(lambda: results or future.done(), "the first concurrent call returns")
            yield results
        finally:
            stop_requested.set()
        future.result()
