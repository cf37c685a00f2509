"""A NAT may silently drop idle connections, so the clients do not reuse them after a limit."""

import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest


@pytest.mark.parametrize(("limit_s", "expected_connection_count"), [(0.05, 2), (600, 1)])
def test_connection_is_reused_only_within_the_idle_limit(
    connect, monkeypatch, limit_s, expected_connection_count
):
    connections = set()

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self) -> None:
            connections.add(self.connection)
            body = b'{"collections": []}'
            self.send_response_only(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    for module in ("_connection", "aio"):
        monkeypatch.setattr(f"sivf.{module}.MAX_IDLE_DURATION_S", limit_s)
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        client = connect(f"http://127.0.0.1:{server.server_port}")
        for _ in range(2):
            assert client.list_collections() == []
            time.sleep(0.1)
        server.shutdown()
    assert len(connections) == expected_connection_count
