"""Sends requests over gRPC, and records them in their HTTP form with `"protocol": "grpc"`."""

import base64
import contextlib
import itertools
import json
import os
import random
import socket
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import grpc
import numpy as np
from record import NO_RESPONSE, Call, RecordWriter
from recording_client import CLIENT_TIMEOUT_S, RecordingClient, get_authorization_headers

from support.grpc_client import messages, services

GRPC_OPERATIONS = ("upsert", "delete", "get", "search", "search_batch")
GRPC_PROBABILITY = 0.5
MAX_BURST_GAP_S = 0.002
PROTOCOL_FIELD = {"protocol": "grpc"}
RECORDED_STATISTICS = ("nprobe", "worker_count", "server_time_ms")
# By the number of the gRPC status code. Any other code is recorded as 500.
HTTP_STATUSES = {3: 400, 4: 504, 5: 404, 8: 429, 14: 503}
# Finding a channel's port visits every file descriptor, so faster calls are recorded without it.
MIN_PORT_LOOKUP_DURATION_S = 1.0
# Longer than any run.
UNREACHED_TIMEOUT_MS = 1_000_000_000


class TaggedChannel:
    """A channel with its own connection, whose socket can be found among those of the process.

    gRPC does not expose the socket, but it copies the keepalive timeout to TCP_USER_TIMEOUT. Each
    channel therefore has a different timeout.
    """

    _timeouts_ms = itertools.count(UNREACHED_TIMEOUT_MS)

    def __init__(self, endpoint: str):
        self._timeout_ms = next(self._timeouts_ms)
        options = [
            ("grpc.use_local_subchannel_pool", 1),
            ("grpc.keepalive_time_ms", UNREACHED_TIMEOUT_MS),
            ("grpc.keepalive_timeout_ms", self._timeout_ms),
        ]
        url = urlsplit(endpoint)
        if url.scheme == "http":
            self._channel = grpc.insecure_channel(url.netloc, options)
        else:
            ca_certificate = Path(os.environ["SIVF_CA_FILE"]).read_bytes()
            credentials = grpc.ssl_channel_credentials(ca_certificate)
            self._channel = grpc.secure_channel(url.netloc, credentials, options)
        self.stub = services.VectorSearchStub(self._channel)

    def find_client_port(self) -> int | None:
        """Returns the local port of the connection, or None if there is none."""
        for path in filter(Path.is_socket, Path("/proc/self/fd").iterdir()):
            # Fails for other protocols, and for descriptors that another thread has closed.
            with (
                contextlib.suppress(OSError),
                socket.fromfd(int(path.name), socket.AF_INET6, socket.SOCK_STREAM) as duplicate,
            ):
                timeout_ms = duplicate.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT)
                if timeout_ms == self._timeout_ms:
                    return duplicate.getsockname()[1]
        return None

    def close(self) -> None:
        self._channel.close()


def encode_options(body: dict) -> dict:
    options = {name: body.get(name) for name in ("k", "nprobe", "timeout_ms", "allow_partial")}
    options["per_segment_routing"] = body.get("routing") == "per_segment"
    options["exact"] = body.get("precision") == "exact"
    if "filter" in body:
        options["filter"] = body["filter"] | {"lt": {"integer": body["filter"]["lt"]}}
    return options


def encode_row(row: dict) -> dict:
    vector = row["vector"]
    if isinstance(vector, str):
        vector = np.frombuffer(base64.b64decode(vector), "<f4").tolist()
    attributes = {name: {"integer": value} for name, value in row.get("attributes", {}).items()}
    return {"id": row["id"], "vector": vector, "attributes": attributes}


def encode_write(body: dict) -> dict:
    write = {"ids": body["ids"]} if "ids" in body else {"rows": [*map(encode_row, body["rows"])]}
    if "session_id" in body:
        write["identity"] = {name: body[name] for name in ("session_id", "sequence_number")}
    return write


def decode_result(result: Any) -> dict:
    hits = zip(result.ids, result.distances, strict=True)
    return {
        "hits": [{"id": str(row_id), "distance": distance} for row_id, distance in hits],
        "partial": result.partial,
        "missing_segment_ids": [*map(str, result.missing_segment_ids)],
        "snapshot_version": str(result.snapshot_version),
        "routing": "per_segment" if result.per_segment_routing else "shared",
        "stats": {name: getattr(result.stats, name) for name in RECORDED_STATISTICS},
    }


def decode_stream_response(response: Any) -> tuple[int, dict]:
    if response.HasField("error"):
        error = {"message": response.error.message, "retryable": response.error.retryable}
        return HTTP_STATUSES.get(response.error.code, 500), {"error": error}
    if response.HasField("write"):
        return 200, {"snapshot_version": str(response.write.snapshot_version)}
    return 200, decode_result(response.search)


def decode_call_error(error: grpc.RpcError) -> tuple[int, dict]:
    status = HTTP_STATUSES.get(error.code().value[0], 500)
    # The library reports a failed connection and its own timeout with the codes of a refusal.
    if status in (503, 504):
        return NO_RESPONSE, {"transport_error": error.details()}
    message = f"{error.code().name}: {error.details()}"
    return status, {"error": {"message": message, "retryable": status == 429}}


class GrpcRecordingClient(RecordingClient):
    """Chooses between gRPC and HTTP for each request that both support. Not thread-safe."""

    def __init__(self, endpoints: list[str], collection: str, writer: RecordWriter):
        super().__init__(endpoints, collection, writer)
        self._collection = collection
        self._endpoints = endpoints
        self._channels = [TaggedChannel(endpoint) for endpoint in endpoints]
        self._call_options = {
            "timeout": CLIENT_TIMEOUT_S,
            "metadata": tuple(get_authorization_headers().items()),
        }

    def send_burst(
        self, node_index: int, searches: list[dict], has_final_successor: bool = False
    ) -> None:
        """Sends `searches` on one stream, linked by `has_successor`.

        With `has_final_successor`, the last one announces a search that is never sent.
        """
        start = time.monotonic()
        pending = dict(enumerate(searches))

        def generate_requests() -> Iterator[Any]:
            for index, body in enumerate(searches):
                search = self._encode_search(body)
                search.has_successor = has_final_successor or index + 1 < len(searches)
                yield messages.StreamRequest(request_id=index, search=search)
                time.sleep(random.uniform(0, MAX_BURST_GAP_S))

        def record_response(body: dict, status: int, response: dict) -> None:
            end, response = time.monotonic(), response | PROTOCOL_FIELD
            call = Call("search", node_index, start, end, status, body, response)
            call.client_port = self._client_port
            self._writer.append_event(call)

        failure = 500, {"error": {"message": "the stream ended without a response"}}
        stub = self._channels[node_index].stub
        try:
            for reply in stub.Stream(generate_requests(), **self._call_options):
                self._update_client_port(node_index, start)
                record_response(pending.pop(reply.request_id), *decode_stream_response(reply))
        except grpc.RpcError as error:
            self._update_client_port(node_index, start)
            failure = self._handle_call_error(node_index, error)
        for body in pending.values():
            record_response(body, *failure)

    def close(self) -> None:
        super().close()
        for channel in self._channels:
            channel.close()

    def _update_client_port(self, node_index: int, call_start: float) -> None:
        is_slow = time.monotonic() - call_start >= MIN_PORT_LOOKUP_DURATION_S
        self._client_port = self._channels[node_index].find_client_port() if is_slow else None

    def _handle_call_error(self, node_index: int, error: grpc.RpcError) -> tuple[int, dict]:
        """Reconnects after a call without a response, as the HTTP client does.

        A connection to a destroyed machine stays silent while its replacement answers probes.
        """
        status, response = decode_call_error(error)
        if status == NO_RESPONSE:
            self._channels[node_index].close()
            self._channels[node_index] = TaggedChannel(self._endpoints[node_index])
        return status, response

    def _encode_search(self, body: dict) -> Any:
        return messages.SearchRequest(
            collection=self._collection, vector=body["vector"], options=encode_options(body)
        )

    def _exchange_messages(
        self, node_index: int, method: str, path: str, payload: bytes | None
    ) -> tuple[int, dict]:
        operation = path.removeprefix(f"{self.collection_path}/")
        if operation not in GRPC_OPERATIONS or random.random() >= GRPC_PROBABILITY:
            return super()._exchange_messages(node_index, method, path, payload)
        stub, start = self._channels[node_index].stub, time.monotonic()
        try:
            status, response = self._call_method(stub, operation, json.loads(payload))
            self._update_client_port(node_index, start)
        except grpc.RpcError as error:
            self._update_client_port(node_index, start)
            status, response = self._handle_call_error(node_index, error)
        return status, response | PROTOCOL_FIELD

    def _call_method(self, stub: Any, operation: str, body: dict) -> tuple[int, dict]:
        if operation == "search":
            return 200, decode_result(stub.Search(self._encode_search(body), **self._call_options))
        if operation == "search_batch":
            request = messages.SearchBatchRequest(
                collection=self._collection,
                vectors=[{"values": vector} for vector in body["vectors"]],
                options=encode_options(body),
            )
            results = stub.SearchBatch(request, **self._call_options).results
            return 200, {"results": [*map(decode_result, results)]}
        if operation == "get":
            request = messages.GetRequest(collection=self._collection, ids=body["ids"])
            rows = stub.Get(request, **self._call_options).rows
            return 200, {"rows": [{"id": str(row.id), "vector": [*row.vector]} for row in rows]}
        write = encode_write(body) | {"collection": self._collection}
        request = messages.StreamRequest(**{operation: write})
        (response,) = stub.Stream(iter([request]), **self._call_options)
        return decode_stream_response(response)
