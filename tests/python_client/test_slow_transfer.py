"""A request's timeout bounds a stall of its transfer, not the transfer's duration."""

import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

import numpy as np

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
