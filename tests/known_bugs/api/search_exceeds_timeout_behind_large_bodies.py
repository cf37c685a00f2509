"""Searches are answered seconds after `timeout_ms`, even with 200, while the node decodes other
clients' upserts.

Trigger: 16 clients each send one legal JSON upsert of 10,000 rows of dimension 768 (about 60 MB) to
one collection. Meanwhile, two kinds of search with timeout_ms = 200 go to another, small
collection: a batch whose body exceeds 128 KiB, and a single query with k = 5,000.
Observed: both wait in the queue of the threads for large bodies, which has no deadline. Their
responses arrive over 1 s after the timeout. The single query gets 200, and its own `server_time_ms`
shows the delay. Searches with k = 10 are answered in time throughout, so the node as a whole is not
stalled.
Expected: a result or a refusal by timeout_ms. The script allows a further 1,000 ms
(docs/guarantees.md#late-responses).
--control omits the upserts.
"""

import json
import random
import socket
import threading
import time

import api_cluster as api

TIMEOUT_MS = 200
TOLERANCE_MS = 1000
UPSERT_COUNT = 16


def check():
    with api.Cluster() as cluster:
        cluster.require_success(
            "PUT", "/v1/collections/bulk", {"dimension": 768, "auto_compaction": False}
        )
        cluster.require_success(
            "PUT", "/v1/collections/items", {"dimension": 128, "auto_compaction": False}
        )
        rows = [{"id": row_id, "vector": [row_id] * 128} for row_id in range(5000)]
        cluster.require_success("POST", "/v1/collections/items/upsert", {"rows": rows})
        query = [random.random() for _ in range(128)]
        searches = {
            "k=10": ("search", {"vector": query}),
            "k=5000": ("search", {"vector": query, "k": 5000}),
            "batch of 64": ("search_batch", {"vectors": [query] * 64}),
        }
        vector_text = json.dumps(
            [round(random.random(), 5) for _ in range(768)], separators=(",", ":")
        )
        body = (
            '{{"rows":[{}]}}'.format(
                ",".join('{"id":%d,"vector":%s}' % (i, vector_text) for i in range(10_000))  # noqa: UP031
            )
        ).encode()
        connections = []
        for _ in range(0 if api.IS_CONTROL else UPSERT_COUNT):
            connections.append(socket.create_connection(("127.0.0.1", cluster.get_port(0)), 60))
            connections[-1].sendall(
                b"POST /v1/collections/bulk/upsert HTTP/1.1\r\nHost: localhost\r\n"
                b"Content-Length: %d\r\n\r\n" % len(body)
            )
        samples = {name: [] for name in searches}
        end_time = time.monotonic() + 10

        def send_searches(name):
            operation, request = searches[name]
            text = json.dumps({**request, "timeout_ms": TIMEOUT_MS})
            while time.monotonic() < end_time:
                start_time = time.monotonic()
                status, response = cluster.send_request(
                    "POST", "/v1/collections/items/" + operation, text
                )
                server_time_ms = (
                    response.get("stats", {}).get("server_time_ms") if status == 200 else None
                )
                samples[name].append(
                    (round(1000 * (time.monotonic() - start_time)), status, server_time_ms or 0)
                )
                time.sleep(0.05)

        threads = [threading.Thread(target=send_searches, args=[name]) for name in searches]
        threads += [
            threading.Thread(target=connection.sendall, args=[body]) for connection in connections
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        print("upserts:", [connection.recv(4096)[9:12].decode() for connection in connections])
        slowest = {name: max(values) for name, values in samples.items()}
        if slowest["k=10"][0] > TIMEOUT_MS + TOLERANCE_MS:
            raise RuntimeError(
                f"small searches are late too, so the machine is too busy for this test: {slowest}"
            )
        return (
            all(sample[0] <= TIMEOUT_MS + TOLERANCE_MS for sample in slowest.values()),
            f"with timeout_ms = {TIMEOUT_MS}, the slowest (latency_ms, status, server_time_ms) "
            f"were {slowest}",
        )


if __name__ == "__main__":
    api.run_check(check)
