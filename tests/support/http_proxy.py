"""An HTTP proxy in front of one node, which records requests and can lose responses."""

import contextlib
import ssl
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from support.client import Client


class HttpProxy:
    """Serves `endpoint` inside its context.

    After the node has answered, `drops_response` is called with the request's method and path. If
    it returns true, the proxy closes the connection instead of answering. The proxy serves only
    the paths below `path_prefix`, and removes it.
    """

    def __init__(
        self, node: Client, tls_context: ssl.SSLContext | None = None, path_prefix: str = ""
    ) -> None:
        self.requests: list[tuple[str, bytes]] = []  # Path and body.
        self.last_authorization: str | None = None
        self.drops_response: Callable[[str, str], bool] = lambda method, path: False
        proxy = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def forward_request(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if not self.path.startswith(f"{path_prefix}/"):
                    self.send_error(404)
                    return
                self.path = self.path.removeprefix(path_prefix)
                proxy.requests.append((self.path, body))
                proxy.last_authorization = self.headers["Authorization"]
                response = node.send(self.command, self.path, body)
                if proxy.drops_response(self.command, self.path):
                    self.close_connection = True
                    return
                with contextlib.suppress(ConnectionError):
                    self.send_response_only(response.status)
                    self.send_header("Content-Length", str(len(response.content)))
                    self.send_header("Content-Type", response.headers["Content-Type"])
                    self.end_headers()
                    self.wfile.write(response.content)

            do_GET = do_PUT = do_POST = do_PATCH = do_DELETE = forward_request  # noqa: N815

        self._server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        if tls_context is not None:
            self._server.socket = tls_context.wrap_socket(self._server.socket, server_side=True)
        scheme = "https" if tls_context else "http"
        self.endpoint = f"{scheme}://127.0.0.1:{self._server.server_port}{path_prefix}"

    def __enter__(self) -> "HttpProxy":
        threading.Thread(target=self._server.serve_forever).start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._server.shutdown()
        self._server.server_close()

    def get_bodies(self, *path_suffixes: str) -> list[bytes]:
        return [body for path, body in self.requests if path.endswith(path_suffixes)]

    def drop_next_response(
        self, path_suffix: str, callback: Callable[[], object] = lambda: None
    ) -> None:
        """Calls `callback` between the node's answer and the loss of the response."""

        def drops_response(method: str, path: str) -> bool:
            if not path.endswith(path_suffix):
                return False
            self.drops_response = lambda method, path: False
            callback()
            return True

        self.drops_response = drops_response
