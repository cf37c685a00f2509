"""A thin HTTP client. Only `Client.call` and its callers retry."""

import base64
import http.client
import json
import ssl
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from support.waiting import DEFAULT_TIMEOUT_S, wait_until

Json = dict[str, Any]

# Raised when a node gives no complete response.
CONNECTION_ERRORS = (OSError, http.client.HTTPException)
RETRYABLE_STATUSES = (429, 503, 504)
MAX_TIMEOUT_MS = 60_000
# `nprobe` is clamped to the list count, so these options select brute force.
BRUTE_FORCE = {"precision": "exact", "nprobe": 1 << 30}


def encode_vector(vector: Iterable[float]) -> str:
    return base64.b64encode(np.asarray(vector, "<f4").tobytes()).decode()


def encode_rows(ids: Iterable[int], vectors: Iterable[Iterable[float]]) -> list[Json]:
    return [
        {"id": str(row_id), "vector": encode_vector(vector)}
        for row_id, vector in zip(ids, vectors, strict=True)
    ]


def get_hits(result: Json) -> list[tuple[int, float]]:
    """Returns the (ID, distance) pairs of a search response."""
    return [(int(hit["id"]), hit["distance"]) for hit in result["hits"]]


def get_hit_ids(result: Json) -> list[int]:
    return [row_id for row_id, _ in get_hits(result)]


@dataclass(frozen=True)
class Response:
    status: int
    headers: http.client.HTTPMessage
    content: bytes

    @property
    def body(self) -> Json:
        return json.loads(self.content)


@dataclass(frozen=True)
class Client:
    """Calls one node, on a new connection per request. Thread-safe."""

    endpoint: str
    timeout_s: float = DEFAULT_TIMEOUT_S
    ssl_context: ssl.SSLContext | None = None  # Required for https.
    api_key: str | None = None

    def connect(self) -> http.client.HTTPConnection:
        address = self.endpoint.partition("://")[2]
        if self.ssl_context is not None:
            return http.client.HTTPSConnection(
                address, timeout=self.timeout_s, context=self.ssl_context
            )
        return http.client.HTTPConnection(address, timeout=self.timeout_s)

    def send(self, method: str, path: str, body: Json | bytes | None = None) -> Response:
        """Sends one request. Raises one of CONNECTION_ERRORS if there is no response."""
        content = json.dumps(body) if isinstance(body, dict) else body
        headers = {} if self.api_key is None else {"Authorization": f"Bearer {self.api_key}"}
        connection = self.connect()
        try:
            connection.request(method, path, content, headers)
            response = connection.getresponse()
            return Response(response.status, response.headers, response.read())
        finally:
            connection.close()

    def call(self, method: str, path: str, body: Json | bytes | None = None) -> Json:
        """Repeats a request while it gets a retryable status, and asserts that it succeeds."""
        response = None

        def try_send() -> bool:
            nonlocal response
            response = self.send(method, path, body)
            return response.status not in RETRYABLE_STATUSES

        try:
            wait_until(try_send, f"{method} {self.endpoint}{path}")
        except AssertionError as error:
            error.add_note(f"last response: {response.content!r}")
            raise
        assert response.status == 200, f"{method} {path}: {response.status} {response.content!r}"
        return response.body

    def is_ready(self) -> bool:
        try:
            return self.send("GET", "/readyz").status == 200
        except CONNECTION_ERRORS:
            return False

    def wait_for_job(self, job_id: str) -> Json:
        """Returns the job once it has succeeded or failed."""

        def get_finished_job() -> Json | None:
            job = self.call("GET", f"/v1/jobs/{job_id}?wait_ms=1000")
            return job if job["state"] in ("succeeded", "failed") else None

        return wait_until(get_finished_job, f"job {job_id} finishes")


def create_secure_client(endpoint: str, credentials_directory: Path) -> Client:
    """Returns a client with the authority and the read-write key of `sivf credentials`."""
    return Client(
        endpoint,
        ssl_context=ssl.create_default_context(cafile=credentials_directory / "ca.pem"),
        api_key=(credentials_directory / "read-write.key").read_text().strip(),
    )


@dataclass(frozen=True)
class Collection:
    """The calls of one collection through one node. All but `send` use `Client.call`."""

    client: Client
    name: str

    @property
    def path(self) -> str:
        return f"/v1/collections/{self.name}"

    def send(self, action: str, **fields: Any) -> Response:
        return self.client.send("POST", f"{self.path}/{action}", fields)

    def post(self, action: str, **fields: Any) -> Json:
        return self.client.call("POST", f"{self.path}/{action}", fields)

    def create(self, dimension: int, **settings: Any) -> Json:
        return self.client.call("PUT", self.path, {"dimension": dimension, **settings})

    def describe(self) -> Json:
        return self.client.call("GET", self.path)

    def create_write_identity(self) -> Json:
        """Returns the fields that make all retries of one write apply once."""
        return {"session_id": self.post("sessions")["session_id"], "sequence_number": 1}

    def upsert(self, ids: Iterable[int], vectors: Iterable[Iterable[float]]) -> Json:
        return self.post("upsert", rows=encode_rows(ids, vectors), **self.create_write_identity())

    def delete(self, ids: Iterable[int]) -> Json:
        return self.post("delete", ids=list(map(str, ids)), **self.create_write_identity())

    def get_rows(self, ids: Iterable[int]) -> dict[int, list[float]]:
        rows = self.post("get", ids=list(map(str, ids)))["rows"]
        return {int(row["id"]): row["vector"] for row in rows}

    def search(self, vector: Iterable[float], **options: Any) -> Json:
        options.setdefault("timeout_ms", MAX_TIMEOUT_MS)
        return self.post("search", vector=encode_vector(vector), **options)

    def search_batch(self, vectors: Iterable[Iterable[float]], **options: Any) -> list[Json]:
        options.setdefault("timeout_ms", MAX_TIMEOUT_MS)
        encoded = list(map(encode_vector, vectors))
        return self.post("search_batch", vectors=encoded, **options)["results"]
