"""Searches three constant collections until SIGINT or SIGTERM, and compares each with brute force.

The recorded load is too small for three paths: the divided scan of a tail backlog, extra copies
of hot shards, and projected codes. Exits with 1 after a wrong result, or if a path was not reached.
"""

import argparse
import itertools
import os
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import numpy as np
from availability import RETRYABLE_STATUSES
from read_checks import DISTANCE_TOLERANCE
from record import NO_RESPONSE, Call, RecordWriter
from recorder import create_interrupt_event, encode_part, encode_vector
from recording_client import RecordingClient

SEARCH_INTERVAL_S = 0.05
# Over the 256 MiB from which a tail is divided.
BACKLOG_SHAPE = (17_000, 4096)
UPSERT_ROW_COUNT = 100
IMPORT_PART_COUNT = 32
HOT_LIST_COUNT, HOT_LIST_ROW_COUNT, HOT_DIMENSION = 32, 8000, 128
# Codes are projected from 64 lists and 64 dimensions, if few axes hold most of the residuals.
PROJECTED_SETTINGS = {"dimension": 96, "list_count": 64, "segment_rows": 2500}
PROJECTED_ROW_COUNT, LATENT_DIMENSION = 20_000, 12
PROJECTED_QUERY_COUNT, NEIGHBOR_COUNT = 8, 10
REWRITE_INTERVAL_S = 3.0
REWRITE_JOBS = (("compact", {}), ("compact", {"full": True}), ("train", {}))
REQUIRED_COUNTS = (
    ("backlog", "correct"),
    ("hot", "correct with an extra copy"),
    ("projected", "correct"),
    ("projected", "rewrites"),
)

# A request, with the IDs and distances of its correct hits.
Search = tuple[dict, list[int], np.ndarray]


def create_search(vectors: np.ndarray, query: np.ndarray, k: int, **options) -> Search:
    distances = ((vectors - query.astype(np.float64)) ** 2).sum(axis=1)
    row_ids = np.argsort(distances, kind="stable")[:k]
    body = {"vector": encode_vector(query), "k": k} | options
    return body, row_ids.tolist(), distances[row_ids]


def classify_result(call: Call, expected_ids: list[int], expected_distances: np.ndarray) -> str:
    if call.status != 200:
        is_retryable = call.status <= NO_RESPONSE or call.status in RETRYABLE_STATUSES
        return "unanswered" if is_retryable else "wrong"
    hits = call.response["hits"]
    is_correct = [int(hit["id"]) for hit in hits] == expected_ids and np.allclose(
        [hit["distance"] for hit in hits], expected_distances, rtol=DISTANCE_TOLERANCE, atol=0
    )
    return "correct" if is_correct else "wrong"


def require_success(client: RecordingClient, method: str, path: str, body=None) -> dict:
    call = client.send_request("setup", 0, body, method=method, path=path, recorded_request={0: 0})
    if call.status != 200:
        raise RuntimeError(f"{method} {path} returned {call.status}: {call.response}")
    return call.response


def wait_for_job(client: RecordingClient, job: dict) -> None:
    while job.get("state") != "succeeded":
        job = require_success(client, "GET", f"/v1/jobs/{job['job_id']}?wait_ms=1000")
        if job["state"] == "failed":
            raise RuntimeError(f"a job failed: {job}")


def import_rows(
    client: RecordingClient, vectors: np.ndarray, centroids: np.ndarray | None = None
) -> None:
    job = require_success(client, "POST", f"{client.collection_path}/imports")
    job_path = f"/v1/jobs/{job['job_id']}"
    for index, row_ids in enumerate(np.array_split(np.arange(len(vectors)), IMPORT_PART_COUNT)):
        part = encode_part(vectors[row_ids], row_ids)
        require_success(client, "PUT", f"{job_path}/parts/{index}", part)
    commit = {"part_count": IMPORT_PART_COUNT}
    if centroids is not None:
        require_success(client, "PUT", f"{job_path}/centroid_parts/0", encode_part(centroids, []))
        commit["centroid_part_count"] = 1
    wait_for_job(client, require_success(client, "POST", f"{job_path}/commit", commit))


def upsert_rows(client: RecordingClient, vectors: np.ndarray, row_ids: Iterable[int]) -> None:
    rows = [{"id": row_id, "vector": encode_vector(vectors[row_id])} for row_id in row_ids]
    require_success(client, "POST", f"{client.collection_path}/upsert", {"rows": rows})


def run_job(client: RecordingClient, operation: str, options: dict) -> None:
    path = f"{client.collection_path}/{operation}"
    wait_for_job(client, require_success(client, "POST", path, options | {"wait": False}))


def create_backlog(client: RecordingClient, generator: np.random.Generator) -> list[Search]:
    vectors = generator.standard_normal(BACKLOG_SHAPE, np.float32)
    path = client.collection_path
    require_success(client, "PUT", path, {"dimension": BACKLOG_SHAPE[1], "auto_compaction": False})
    for start in range(0, len(vectors), UPSERT_ROW_COUNT):
        upsert_rows(client, vectors, range(start, start + UPSERT_ROW_COUNT))
    return [create_search(vectors, query + 1, k=10) for query in vectors[::4000]]


def create_hot_shard(client: RecordingClient, generator: np.random.Generator) -> list[Search]:
    """The lists are so far apart that the first one holds all hits of the returned searches."""
    centroids = 10 * generator.standard_normal((HOT_LIST_COUNT, HOT_DIMENSION), np.float32)
    vectors = np.repeat(centroids, HOT_LIST_ROW_COUNT, axis=0)
    vectors += generator.standard_normal(vectors.shape, np.float32)
    path = client.collection_path
    require_success(client, "PUT", path, {"dimension": HOT_DIMENSION})
    import_rows(client, vectors, centroids)
    run_job(client, "compact", {"full": True})
    # Each hit counts toward the load of a shard.
    options = {"k": 1000, "nprobe": 1, "precision": "exact"}
    return [create_search(vectors, query + 1, **options) for query in vectors[:4]]


def generate_projected_vectors() -> np.ndarray:
    """Returns rows of low intrinsic dimension, of which the first form one cluster per query.

    The clusters are so tight that a quantized search of some lists must equal brute force.
    """
    generator = np.random.default_rng(1)
    latent = generator.standard_normal((PROJECTED_ROW_COUNT, LATENT_DIMENSION))
    centers = np.repeat(latent[:PROJECTED_QUERY_COUNT], NEIGHBOR_COUNT, axis=0)
    latent[: len(centers)] = centers + 0.02 * generator.standard_normal(centers.shape)
    axes = generator.standard_normal((LATENT_DIMENSION, PROJECTED_SETTINGS["dimension"]))
    return (latent @ axes).astype(np.float32)


def create_projected_collection(client: RecordingClient, _: np.random.Generator) -> list[Search]:
    vectors = generate_projected_vectors()
    require_success(client, "PUT", client.collection_path, PROJECTED_SETTINGS)
    import_rows(client, vectors)
    return create_projected_searches(vectors)


def create_projected_searches(vectors: np.ndarray) -> list[Search]:
    queries = vectors[: PROJECTED_QUERY_COUNT * NEIGHBOR_COUNT : NEIGHBOR_COUNT]
    return [create_search(vectors, query, k=NEIGHBOR_COUNT, nprobe=16) for query in queries]


def rewrite_projected_rows(
    client: RecordingClient, generator: np.random.Generator, is_stopped: threading.Event
) -> Counter[str]:
    """Upserts unchanged rows and runs jobs, so that projected codes are also built under faults."""
    vectors, counts, jobs = generate_projected_vectors(), Counter(), itertools.cycle(REWRITE_JOBS)
    with closing(client):
        while not is_stopped.wait(REWRITE_INTERVAL_S):
            row_ids = generator.choice(len(vectors), UPSERT_ROW_COUNT, replace=False)
            # A fault may fail any request.
            with suppress(RuntimeError):
                upsert_rows(client, vectors, row_ids.tolist())
                run_job(client, *next(jobs))
                counts["rewrites"] += 1
    return counts


def run_searches(
    client: RecordingClient, node_index: int, searches: list[Search], is_stopped: threading.Event
) -> Counter[str]:
    counts = Counter()
    with closing(client):
        while not is_stopped.is_set():
            description = client.send_request(
                "describe", node_index, method="GET", path=client.collection_path
            ).response
            has_extra_copy = any(len(s["node_ids"]) > 2 for s in description.get("segments", []))
            for body, *expected in searches:
                result = classify_result(client.send_request("search", node_index, body), *expected)
                counts[result] += 1
                counts["correct with an extra copy"] += result == "correct" and has_extra_copy
                time.sleep(SEARCH_INTERVAL_S)
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("endpoints", nargs="+", help="http(s)://HOST:PORT of every node")
    options = parser.parse_args()
    writer, generator = RecordWriter(Path(os.devnull)), np.random.default_rng(1)
    searches = {}
    for name, create_collection in (
        ("backlog", create_backlog),
        ("hot", create_hot_shard),
        ("projected", create_projected_collection),
    ):
        with closing(RecordingClient(options.endpoints, name, writer)) as client:
            searches[name] = create_collection(client, generator)
    is_stopped = create_interrupt_event()
    print("searching", flush=True)
    counts, futures = {name: Counter() for name in searches}, []
    with ThreadPoolExecutor(len(searches) * len(options.endpoints) + 1) as pool:
        arguments = (RecordingClient(options.endpoints, "projected", writer), generator, is_stopped)
        futures.append(("projected", pool.submit(rewrite_projected_rows, *arguments)))
        for name in searches:
            for index in range(len(options.endpoints)):
                client = RecordingClient(options.endpoints, name, writer)
                arguments = (client, index, searches[name], is_stopped)
                futures.append((name, pool.submit(run_searches, *arguments)))
    for name, future in futures:
        counts[name] += future.result()
    print(counts)
    has_progress = all(counts[name][event] for name, event in REQUIRED_COUNTS)
    sys.exit(not has_progress or any(count["wrong"] for count in counts.values()))


if __name__ == "__main__":
    main()
