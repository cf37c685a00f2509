"""Slow, oversized and garbage input on the HTTP and RPC ports of a cluster that the test starts."""

import contextlib
import random
import re
import socket
import struct
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.client import get_hit_ids
from support.cluster import Cluster

MIB = 1 << 20
# Far below the sizes that the requests declare, with slack for a sanitizer's quarantine.
MAX_MEMORY_GROWTH_BYTES = 768 * MIB
SOCKET_TIMEOUT_S = 60
CONNECTION_COUNT = 100
PORT_OFFSETS = {"http": 0, "rpc": 1}
FRAME_VERSION = 4  # kStateVersion; a node closes the connection at any other.
REQUEST_FRAME, RESPONSE_FRAME = 2, 3
METHOD_IDS = [*range(14), 100, 101, 102, *range(110, 115), 120, 121, 65535, 14]
# Its empty request is valid: the lease state of a cluster without a forced recovery.
EXCHANGE_LEASE_STATE = 13


def compute_crc32c(content: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in content:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 * (checksum & 1))
    return checksum ^ 0xFFFFFFFF


def encode_request(method_id: int, payload: bytes, size: int = 0, timeout_ns: int = 10**9) -> bytes:
    """Returns an RPC frame. A nonzero `size` replaces the declared size of `payload`."""
    fields = (FRAME_VERSION, REQUEST_FRAME, method_id, size or len(payload), 1, timeout_ns)
    header = struct.pack("<BBHIQqI", *fields, compute_crc32c(payload))
    return header + struct.pack("<I", compute_crc32c(header)) + payload


def encode_upsert_header(size: int) -> bytes:
    return b"POST /v1/collections/c/upsert HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % size


def connect(cluster: Cluster, port_kind: str) -> socket.socket:
    port = cluster.port + PORT_OFFSETS[port_kind]
    return socket.create_connection(("127.0.0.1", port), SOCKET_TIMEOUT_S)


def send_until_closed(connection: socket.socket, content: bytes) -> None:
    """Sends `content`, and raises TimeoutError unless the node then closes the connection."""
    with connection, contextlib.suppress(ConnectionError):
        connection.sendall(content)
        while connection.recv(MIB):
            pass


def read_peak_memory_bytes(cluster: Cluster) -> int:
    status = Path(f"/proc/{cluster.get_pid('n0')}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) << 10


def assert_serving(cluster: Cluster, row_id: int) -> None:
    collection = cluster.get_collection("c")
    collection.upsert([row_id], [[row_id, 0]])
    assert get_hit_ids(collection.search([row_id, 0], k=1)) == [row_id]


@pytest.fixture
def cluster(start_cluster) -> Iterator[Cluster]:
    """A cluster whose node n0 must still serve after the test, within bounded memory."""
    cluster = start_cluster()
    cluster.get_collection("c").create(2)
    assert_serving(cluster, 1)
    initial_bytes = read_peak_memory_bytes(cluster)
    yield cluster
    assert_serving(cluster, 3)
    assert read_peak_memory_bytes(cluster) - initial_bytes < MAX_MEMORY_GROWTH_BYTES


def test_closes_connections_that_send_garbage(cluster):
    generator = random.Random(1)
    for port_kind in PORT_OFFSETS:
        for _ in range(CONNECTION_COUNT):
            send_until_closed(connect(cluster, port_kind), generator.randbytes(64 << 10))


def test_refuses_oversized_input_before_receiving_it(cluster):
    with connect(cluster, "http") as connection:
        connection.sendall(encode_upsert_header(1 << 40))
        assert connection.makefile("rb").readline().split()[1] == b"413"
    send_until_closed(connect(cluster, "http"), b"GET / HTTP/1.1\r\nX: " + b"x" * MIB)
    response = cluster.get_client().send("POST", "/v1/collections/c/search", b"[" * (8 * MIB))
    assert response.status == 400
    send_until_closed(connect(cluster, "rpc"), encode_request(100, b"", size=2**32 - 1))


def test_serves_while_large_requests_arrive_slowly(cluster):
    starts = {
        "http": encode_upsert_header(60 * MIB),
        "rpc": encode_request(100, b"", size=250 * MIB),
    }
    with contextlib.ExitStack() as stack:
        connections = []
        for port_kind, start in starts.items():
            for _ in range(CONNECTION_COUNT):
                connections.append(stack.enter_context(connect(cluster, port_kind)))
                connections[-1].sendall(start)
        for _ in range(10):
            for connection in connections:
                with contextlib.suppress(ConnectionError):
                    connection.sendall(b" ")
            assert_serving(cluster, 2)
        for connection in connections:
            send_until_closed(connection, b"")


def test_answers_every_rpc_with_a_garbage_payload(cluster):
    generator = random.Random(2)
    with connect(cluster, "rpc") as connection, connection.makefile("rb") as stream:
        for method_id in METHOD_IDS:
            # An expired request has no response.
            connection.sendall(encode_request(method_id, b"", timeout_ns=-(2**63)))
            for size, timeout_ns in ((0, 2**63 - 1), (3, 10**10), (200, 10**10)):
                payload = generator.randbytes(size)
                connection.sendall(encode_request(method_id, payload, timeout_ns=timeout_ns))
                kind = None
                while kind != RESPONSE_FRAME:
                    kind, status_code, response_size = struct.unpack("<xBHI24x", stream.read(32))
                    stream.read(response_size)
                is_valid = method_id == EXCHANGE_LEASE_STATE and not payload
                assert (status_code == 0) == is_valid, f"method {method_id} with {payload!r}"
