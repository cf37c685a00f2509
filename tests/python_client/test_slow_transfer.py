"""A request's timeout bounds a stall of its transfer, not the transfer's duration."""

import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer
from types import SimpleNamespace

import numpy as np
import pytest

import sivf
from sivf._dispatcher import Dispatcher, Response

READ_BYTES = 1 << 16
TIMEOUT_S = 4.0


def test_steady_upload_may_outlast_the_timeout(connect, monkeypatch):
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            remaining_bytes = int(self.headers["Content-Length"])
            # The last bytes are read at once, since the client has already sent them.
            while remaining_bytes > 0 and (chunk := self.rfile.read1(READ_BYTES)):
                remaining_bytes -= len(chunk)
                if remaining_bytes > 11 << 20:
                    time.sleep(len(chunk) / (1 << 20))
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(b'{"results": []}')

    for module in ("client", "aio"):
        monkeypatch.setattr(f"sivf.{module}.CONNECT_TIMEOUT_S", TIMEOUT_S)
    monkeypatch.setattr("sivf._dispatcher.MIN_BYTES_PER_SECOND", 1 << 40)
    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        client = connect(f"http://127.0.0.1:{server.server_port}", retry_timeout_s=0)
        # The body has 22 MB.
        queries = np.ones((1024, 4096), np.float32)
        assert client.get_collection("products").search_batch(queries, timeout_ms=3000) == []


# The bodies have 175 KB, which is less than a chunk, and 700 KB.
@pytest.mark.parametrize("query_count", [8, 32])
def test_buffered_upload_may_outlast_the_response_timeout(connect, query_count):
    duration_s = TIMEOUT_S + 2

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body_bytes = remaining_bytes = int(self.headers["Content-Length"])
            while remaining_bytes > 0 and (chunk := self.rfile.read1(4096)):
                remaining_bytes -= len(chunk)
                time.sleep(duration_s * len(chunk) / body_bytes)
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(b'{"results": []}')

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        # The unread bytes then stay in the client's buffer, as on a slow link.
        server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        threading.Thread(target=server.handle_request, daemon=True).start()
        client = connect(f"http://127.0.0.1:{server.server_port}", retry_timeout_s=0)
        queries = np.ones((query_count, 4096), np.float32)
        assert client.get_collection("products").search_batch(queries, timeout_ms=3000) == []


def test_retry_timeout_restarts_when_a_slow_transfer_succeeds(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: now)
    monkeypatch.setattr("sivf._dispatcher.time", clock)
    now = 100.0
    dispatcher = Dispatcher("http://127.0.0.1:1", retry_timeout_s=30)
    slow_call, starved_call = (dispatcher.call("POST", "/", b"{}") for _ in range(2))
    next(slow_call)
    next(starved_call)
    starved_call.send(TimeoutError())
    now = 125.0
    with pytest.raises(StopIteration):
        slow_call.send(Response(200, b"{}", None))
    now = 154.0
    starved_call.send(TimeoutError())
    now = 155.0
    with pytest.raises(sivf.ConnectionFailedError):
        starved_call.send(TimeoutError())
