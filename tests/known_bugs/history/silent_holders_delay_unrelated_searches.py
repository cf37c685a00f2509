"""Searches that need no silent worker wait for their whole timeout, or are refused, when batched
with one that does.

Trigger: six nodes with list-range shards; both holders of one segment are paused. Clients send
separate default searches to one node at the same time. Some need that segment. The others need only
healthy workers: sent alone, they succeed within milliseconds.
Observed: the node batches them, and the unrelated ones return only at the deadline; some are then
refused.
Expected: they succeed as promptly as when sent alone.
With --control, the holders are paused too, but no concurrent search needs them.
"""

import json
import random
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from loopback_cluster import ViolationError, run_check

PATH, DIMENSION, ROW_COUNT, TIMEOUT_MS = "/v1/collections/products", 16, 20000, 3000


def check_searches(cluster, is_control):
    generator = random.Random(1)
    centers = [[generator.gauss(0, 1) for _ in range(DIMENSION)] for _ in range(40)]

    def generate_vector():
        return [value + generator.gauss(0, 0.5) for value in generator.choice(centers)]

    cluster.call_api(
        "n0",
        "PUT",
        PATH,
        {
            "dimension": DIMENSION,
            "segment_rows": 1000,
            "auto_compaction": False,
            "attributes": {"size": "integer"},
        },
    )
    for first_id in range(0, ROW_COUNT, 5000):
        cluster.call_api(
            "n0",
            "POST",
            PATH + "/upsert",
            {
                "rows": [
                    {"id": row_id, "vector": generate_vector(), "attributes": {"size": row_id % 20}}
                    for row_id in range(first_id, first_id + 5000)
                ]
            },
        )
    cluster.call_api("n0", "POST", PATH + "/compact", {"full": True})
    description = cluster.call_api("n0", "GET", PATH)
    holder_ids = next(
        segment["node_ids"]
        for segment in description["segments"]
        if len(set(segment["node_ids"]) & set(description["log_node_ids"])) < 2
    )
    cluster.send_signal(holder_ids, signal.SIGSTOP)
    node_id = next(node_id for node_id in cluster.node_ids if node_id not in holder_ids)
    time.sleep(3)

    def send_together(searches):
        """Return the status and the seconds until the response of each search, each on its own
        connection.
        """
        bodies = [json.dumps({**search, "timeout_ms": TIMEOUT_MS}).encode() for search in searches]
        connections = [
            socket.create_connection(("127.0.0.1", cluster.ports[node_id]), timeout=15)
            for _ in searches
        ]
        time.sleep(0.05)
        start = time.monotonic()
        for connection, body in zip(connections, bodies, strict=False):
            connection.sendall(
                f"POST {PATH}/search HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
                f"{len(body)}\r\n\r\n".encode()
                + body
            )

        def receive_status(connection):
            with connection:
                return int(connection.recv(64).split()[1]), time.monotonic() - start

        with ThreadPoolExecutor(len(searches)) as executor:
            return list(executor.map(receive_status, connections))

    outcomes = []
    for options in ({}, {"nprobe": 1, "filter": {"field": "size", "eq": 3}}):
        unrelated, dependent = [], []
        while len(unrelated) < 10 or not dependent:
            search = {"vector": generate_vector(), **options}
            status, _response = cluster.send_request(
                node_id, "POST", PATH + "/search", {**search, "timeout_ms": 400}
            )
            (unrelated if status == 200 else dependent).append(search)
        for index in range(0, 10, 2):
            other = unrelated[index] if is_control else dependent[0]
            outcomes += send_together(
                [other, other, unrelated[index], other, unrelated[index + 1], other]
            )[2::2]
    delayed_count, refused_count = (
        sum(duration > 0.8 * TIMEOUT_MS / 1000 for _, duration in outcomes),
        sum(status != 200 for status, _ in outcomes),
    )
    summary = (
        f"of {len(outcomes)} searches that succeed alone, {delayed_count} took over "
        f"{0.8 * TIMEOUT_MS:.0f} ms and {refused_count} were refused"
    )
    if delayed_count or refused_count:
        raise ViolationError(summary)
    return summary


if __name__ == "__main__":
    run_check(check_searches, node_count=6)
