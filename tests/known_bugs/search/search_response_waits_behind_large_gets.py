"""A finished search is sent seconds after `timeout_ms`, because its encoding waits behind other
responses.

Trigger: two clients each `get` 10,000 rows of dimension 1,536. Meanwhile a third sends batches of
100 top-50 queries with `timeout_ms` 200 to a small collection on the same node.
Observed: such a batch gets 200 with a `server_time_ms` of many times its timeout. A result of over
4,096 hits is encoded on the same two threads as the large responses, in arrival order and without a
deadline.
Expected: a result or a refusal by `timeout_ms`.

With --control, the batches have k = 30, so their results are encoded on the connection's thread.
"""

import http.client
import json
import threading
import time

from search_harness import FIRST_PORT, ApiError, encode_vector, np, run_script, start_cluster

TIMEOUT_MS = 200
TOLERANCE_MS = 500
ROUND_COUNT = 4


def check(is_control):
    random = np.random.default_rng(1)
    with start_cluster() as cluster:
        cluster.create_collection("documents", dimension=1536)
        cluster.import_rows(
            "documents", np.arange(10_000), random.standard_normal((10_000, 1536), "f4")
        )
        cluster.create_collection("items", dimension=8)
        cluster.upsert_rows("items", np.arange(1000), random.standard_normal((1000, 8), "f4"))
        body = {
            "vectors": [encode_vector(query) for query in random.standard_normal((100, 8))],
            "k": 30 if is_control else 50,
            "timeout_ms": TIMEOUT_MS,
        }

        def get_rows():
            connection = http.client.HTTPConnection("127.0.0.1", FIRST_PORT, timeout=60)
            connection.request(
                "POST", "/v1/collections/documents/get", json.dumps({"ids": list(range(10_000))})
            )
            response = connection.getresponse()
            while response.read(1 << 20):
                pass

        max_server_times = []
        for _ in range(ROUND_COUNT):
            threads = [threading.Thread(target=get_rows, daemon=True) for _ in range(2)]
            for thread in threads:
                thread.start()
            server_times = [0]
            while any(thread.is_alive() for thread in threads):
                try:
                    results = cluster.post("items", "search_batch", body)["results"]
                    server_times.append(results[0]["stats"]["server_time_ms"])
                except ApiError:
                    pass
                time.sleep(0.02)
            max_server_times.append(round(max(server_times)))
    late_count = sum(duration > TIMEOUT_MS + TOLERANCE_MS for duration in max_server_times)
    return late_count < 2, (
        f"with timeout_ms {TIMEOUT_MS}, the greatest server_time_ms of a successful batch in each "
        "round "
        f"is {max_server_times}"
    )


run_script(check)
