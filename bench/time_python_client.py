"""Times the Python client's CPU use per call, beside bare HTTP requests with a prepared body.

The candidates run alternately. The process's CPU time excludes the server and the network.
"""

import argparse
import asyncio
import base64
import http.client
import json
import statistics
import time
import uuid
from collections.abc import Callable
from urllib.parse import urlsplit

import numpy as np
import urllib3

import sivf
from sivf.aio import AsyncClient

DIMENSION = 768
K = 50
ROW_COUNT = 1000
ROUND_COUNT = 7
SEARCH_COUNT = 500


def print_cpu_times(candidates: dict[str, tuple[Callable[[], object], int]]) -> None:
    """Each candidate is a function and the number of items that one call processes."""
    times_us: dict[str, list[float]] = {name: [] for name in candidates}
    for _ in range(ROUND_COUNT):
        for name, (function, item_count) in candidates.items():
            start_time = time.process_time()
            function()
            times_us[name].append((time.process_time() - start_time) * 1e6 / item_count)
    for name, times in times_us.items():
        print(f"{name:<24}{statistics.median(times):6.0f} µs ({min(times):.0f}-{max(times):.0f})")


def time_calls(endpoint: str, collection: sivf.Collection) -> None:
    vectors = np.random.default_rng(1).random((ROW_COUNT, DIMENSION), np.float32)
    queries = vectors[:SEARCH_COUNT]
    path = f"/v1/collections/{collection.name}/search"
    body = json.dumps({"vector": base64.b64encode(queries[0].data).decode(), "k": K}).encode()
    connection = http.client.HTTPConnection(urlsplit(endpoint).netloc)
    pool = urllib3.connection_from_url(endpoint)

    def send_with_standard_library() -> None:
        for _ in queries:
            connection.request("POST", path, body)
            connection.getresponse().read()

    async def search_with_asyncio() -> None:
        async with AsyncClient(endpoint) as client:
            async_collection = client.get_collection(collection.name)
            for query in queries:
                await async_collection.search(query, K)

    print_cpu_times(
        {
            "upsert, per row": (lambda: collection.upsert(range(ROW_COUNT), vectors), ROW_COUNT),
            "bare http.client": (send_with_standard_library, SEARCH_COUNT),
            "bare urllib3": (
                lambda: [pool.urlopen("POST", path, body) for _ in queries],
                SEARCH_COUNT,
            ),
            "search": (lambda: [collection.search(query, K) for query in queries], SEARCH_COUNT),
            "search with asyncio": (lambda: asyncio.run(search_with_asyncio()), SEARCH_COUNT),
            "search_batch, per query": (lambda: collection.search_batch(queries, K), SEARCH_COUNT),
        }
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoint", default="http://127.0.0.1:7400")
    endpoint = parser.parse_args().endpoint
    with sivf.Client(endpoint) as client:
        collection = client.create_collection(f"timing_{uuid.uuid4().hex}", DIMENSION)
        try:
            time_calls(endpoint, collection)
        finally:
            client.drop_collection(collection.name)


if __name__ == "__main__":
    main()
