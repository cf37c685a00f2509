"""Ordinary search traffic for a dropped or misspelled collection overloads etcd and ends the nodes'
leases.

Trigger: one gRPC stream per node sends 5,000 searches per second, together the peak rate of the
brief. The collection is dropped, and 6 s later the operator creates it again. The traffic continues
for 25 s in total.
Observed: each search of an unknown name reads etcd over a connection of its own, without any limit,
and is hedged every 250 ms. A node holds thousands of sockets, most searches get UNAVAILABLE instead
of NOT_FOUND, the nodes' leases expire, and the PUT that would end the condition can fail with 503.
Expected: NOT_FOUND or an early RESOURCE_EXHAUSTED, a bounded number of etcd connections, no expired
lease, and a successful PUT.
--control drops and creates another collection under the same traffic.
"""

import collections
import multiprocessing
import os
import threading
import time

import api_cluster as api
import grpc

SEARCHES_PER_SECOND = 5000
DURATION_S = 25
MAX_DESCRIPTOR_COUNT = 500
# sivf.v1.StreamRequest{request_id: 1, search: {collection: "items", vector: [1, 1]}}
STREAM_REQUEST = b"\x08\x01\x12\x11\x0a\x05items\x12\x08" + b"\x00\x00\x80\x3f" * 2


def send_searches(port, end_time, code_counts):
    def generate_requests():
        next_time = time.monotonic()
        while time.monotonic() < end_time:
            yield from [STREAM_REQUEST] * (SEARCHES_PER_SECOND // 50)
            next_time += 0.02
            time.sleep(max(0, next_time - time.monotonic()))

    channel = grpc.insecure_channel(f"127.0.0.1:{port}", [("grpc.enable_http_proxy", 0)])
    counts = collections.Counter()
    try:
        for response in channel.stream_stream("/sivf.v1.VectorSearch/Stream")(
            generate_requests(), timeout=60
        ):
            # Field 2 of a StreamResponse is the Error, whose first field is the code.
            counts[response[response.index(b"\x08", 4) + 1] if response[2] == 0x12 else 0] += 1
    finally:
        code_counts.put(counts)


def check():
    with api.Cluster() as cluster:
        for name in ["items", "other"]:
            cluster.require_success("PUT", f"/v1/collections/{name}", {"dimension": 2})
        path = "/v1/collections/" + ("other" if api.IS_CONTROL else "items")
        end_time = time.monotonic() + DURATION_S
        code_counts = multiprocessing.Queue()
        for node_index in range(3):
            multiprocessing.Process(
                target=send_searches,
                args=[cluster.get_port(node_index), end_time, code_counts],
                daemon=True,
            ).start()
        descriptor_counts = []

        def sample_descriptors():
            while time.monotonic() < end_time:
                descriptor_counts.extend(
                    len(os.listdir(f"/proc/{node['pid']}/fd")) for node in cluster.get_nodes()
                )
                time.sleep(0.5)

        sampler = threading.Thread(target=sample_descriptors, daemon=True)
        sampler.start()
        time.sleep(3)
        cluster.send_request("DELETE", path)
        time.sleep(6)
        creation_status, _ = cluster.send_request("PUT", path, {"dimension": 2})
        sampler.join()
        counts = sum((code_counts.get(timeout=60) for _ in range(3)), collections.Counter())
        expiry_count = sum(
            cluster.read_log(node_index).count("expired, registering again")
            for node_index in range(3)
        )
        return (
            max(descriptor_counts) <= MAX_DESCRIPTOR_COUNT
            and expiry_count == 0
            and creation_status == 200,
            f"a node with one client held {max(descriptor_counts)} descriptors, {expiry_count} "
            "leases expired, "
            f"PUT got {creation_status}, and the searches got the gRPC codes {dict(counts)}",
        )


if __name__ == "__main__":
    api.run_check(check)
