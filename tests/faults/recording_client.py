"""An HTTP client that records each request and never retries."""

import http.client
import json
import os
import ssl
import time
from urllib.parse import urlsplit

from record import NO_RESPONSE, NOT_SENT, Call, RecordWriter

# Shorter than most pauses, so that a write is retried while its original waits in a paused node.
CLIENT_TIMEOUT_S = 2.0


def create_connection(endpoint: str) -> http.client.HTTPConnection:
    url = urlsplit(endpoint)
    if url.scheme == "http":
        return http.client.HTTPConnection(url.netloc, timeout=CLIENT_TIMEOUT_S)
    context = ssl.create_default_context(cafile=os.environ["SIVF_CA_FILE"])
    return http.client.HTTPSConnection(url.netloc, timeout=CLIENT_TIMEOUT_S, context=context)


def get_authorization_headers() -> dict[str, str]:
    api_key = os.environ.get("SIVF_API_KEY")
    return {"authorization": f"Bearer {api_key}"} if api_key else {}


class RecordingClient:
    """Keeps one connection per node. Not thread-safe."""

    def __init__(self, endpoints: list[str], collection: str, writer: RecordWriter):
        self.collection_path = f"/v1/collections/{collection}"
        self._writer = writer
        self._connections = [create_connection(endpoint) for endpoint in endpoints]
        # Of the connection that the latest `_exchange_messages` used.
        self._client_port: int | None = None

    def send_request(
        self,
        operation: str,
        node_index: int,
        body: dict | bytes | None = None,
        *,
        method: str = "POST",
        path: str | None = None,
        recorded_request: dict | None = None,
        write_id: int | None = None,
    ) -> Call:
        """Sends `body` to `path`, by default the collection's `operation`."""
        payload = json.dumps(body).encode() if isinstance(body, dict) else body
        request = recorded_request or (body if isinstance(body, dict) else {})
        start = time.monotonic()
        status, response = self._exchange_messages(
            node_index, method, path or f"{self.collection_path}/{operation}", payload
        )
        end = time.monotonic()
        call = Call(operation, node_index, start, end, status, request, response, write_id)
        call.client_port = self._client_port
        self._writer.append_event(call)
        return call

    def close(self) -> None:
        for connection in self._connections:
            connection.close()

    def _exchange_messages(
        self, node_index: int, method: str, path: str, payload: bytes | None
    ) -> tuple[int, dict]:
        connection = self._connections[node_index]
        status, self._client_port = NOT_SENT, None
        try:
            if connection.sock is None:
                connection.connect()
            status, self._client_port = NO_RESPONSE, connection.sock.getsockname()[1]
            connection.request(method, path, payload, get_authorization_headers())
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return status, {"transport_error": repr(error)}
