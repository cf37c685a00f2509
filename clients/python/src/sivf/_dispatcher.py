"""Node selection, retries and failover, without I/O.

An Operation is a generator that yields each HTTP request as an Attempt and receives its Outcome.
The blocking client and the asyncio client run the same operations.
"""

import ipaddress
import itertools
import math
import os
import random
import ssl
import time
from collections import defaultdict
from collections.abc import Callable, Generator, Iterator, Sequence
from dataclasses import dataclass, field
from http import HTTPStatus
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

import orjson

from sivf._validation import convert_path
from sivf.errors import (
    ConnectionFailedError,
    InvalidArgumentError,
    SivfError,
    UnauthenticatedError,
    decode_error,
)

# Longer than the failover of a log leader and the restart of a node.
DEFAULT_RETRY_TIMEOUT_S = 30.0
# A node answers within this time, unless the call has a timeout of its own.
DEFAULT_SERVER_TIMEOUT_S = 10.0
# An attempt's timeout adds this time to the server's timeout.
NETWORK_TIMEOUT_S = 1.0
# A node has failed if it accepts no byte of a body for as long as all of it takes at this rate.
MIN_BYTES_PER_SECOND = 1 << 20
BODY_CHUNK_BYTES = 1 << 18
CONNECT_TIMEOUT_S = 3.0
# A NAT may silently drop idle connections. This is below an attempt's default timeout, so the retry
# after one such connection uses none of the others.
MAX_IDLE_DURATION_S = 10.0
# A node that failed is only a last resort for this multiple of the attempt's duration, so that a
# caller spends a bounded fraction of its time on a paused or partitioned node.
EXCLUSION_FACTOR = 10
MIN_EXCLUSION_S = 1.0
MAX_EXCLUSION_S = 120.0
MIN_BACKOFF_S = 0.05
MAX_BACKOFF_S = 2.0
DISCOVERY_INTERVAL_S = 60.0
DISCOVERY_RETRY_INTERVAL_S = 5.0
DISCOVERY_TIMEOUT_S = 2.0
# A node answers 421 unless this header names the data directory of a node of its cluster.
DIRECTORY_ID_HEADER = "Sivf-Directory-Id"
# Ends the server's messages about an expired session or one of a dropped collection.
INVALID_SESSION_SUFFIX = "open a new session"
# Besides 5xx, a response with one of these is retried if its body is not one of sivf.
RETRYABLE_FOREIGN_STATUSES = (200, 408, 429)


@dataclass(frozen=True, slots=True)
class Attempt:
    delay_s: float  # Before sending.
    method: str
    endpoint: str
    path: str
    headers: dict[str, str] = field(repr=False)  # They contain the API key.
    body: bytes | None
    response_timeout_s: float  # From the request's last progress, and between reads.

    @property
    def transfer_timeout_s(self) -> float:
        return len(self.body or b"") / MIN_BYTES_PER_SECOND

    @property
    def is_large(self) -> bool:
        return len(self.body or b"") > BODY_CHUNK_BYTES

    def split_body(self) -> Iterator[memoryview]:
        body = memoryview(self.body or b"")
        for begin in range(0, len(body), BODY_CHUNK_BYTES):
            yield body[begin : begin + BODY_CHUNK_BYTES]


@dataclass(frozen=True, slots=True)
class Response:
    status: int
    body: bytes
    retry_after: str | None


@dataclass(frozen=True, slots=True)
class Postponed:
    """The attempt waited for a connection, and was not sent. The operation yields a current one."""


class ConnectError(Exception):
    """Wraps a failure to connect, after which no byte of the request was sent."""


T = TypeVar("T")
Outcome = Response | Postponed | Exception
Operation = Generator[Attempt, Outcome, T]


class Dispatcher:
    """Distributes requests over the endpoints in turn. Thread-safe."""

    def __init__(
        self,
        endpoints: str | Sequence[str],
        api_key: str | None = None,
        ca_file: str | Path | None = None,
        retry_timeout_s: float = DEFAULT_RETRY_TIMEOUT_S,
        insecure: bool = False,
        discover_coordinators: bool = False,
    ) -> None:
        urls = endpoints.split(",") if isinstance(endpoints, str) else endpoints
        self.endpoints = list(dict.fromkeys(map(_normalize_endpoint, urls)))
        if not self.endpoints:
            raise InvalidArgumentError("endpoints is empty, expected at least one URL")
        uses_tls = any(endpoint.startswith("https:") for endpoint in self.endpoints)
        self.ssl_context = _create_ssl_context(ca_file) if uses_tls else None
        self._headers = _create_authorization_headers(api_key)
        self._forbids_cleartext = bool(self._headers) and not insecure
        if self._forbids_cleartext:
            _check_no_cleartext_endpoint(self.endpoints)
        self._retry_timeout_s = retry_timeout_s
        self._request_counter = itertools.count(random.SystemRandom().randrange(len(urls)))
        self._exclusion_end_times = defaultdict[str, float](float)
        self._given_endpoints = self.endpoints
        self._coordinators: set[str] = set()
        # Of each endpoint that was ever discovered, since a request may still be using it.
        self._directory_ids: dict[str, str] = {}
        self._discovery_time = 0.0 if discover_coordinators else math.inf
        # The end of the latest successful attempt that outlasted its timeout by making progress.
        self._slow_success_time = -math.inf

    def call(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        server_timeout_s: float = DEFAULT_SERVER_TIMEOUT_S,
        content_type: str = "application/json",
        is_obsolete: Callable[[], bool] = lambda: False,
    ) -> Operation[Any]:
        """Returns the JSON response. The request must be safe to repeat.

        Returns None instead if `is_obsolete` is true before an attempt.
        """
        if time.monotonic() >= self._discovery_time:
            yield from self._discover_coordinators()
        headers = {**self._headers, "Content-Type": content_type}
        if body is not None:
            headers["Content-Length"] = str(len(body))
        timeout_s = server_timeout_s + NETWORK_TIMEOUT_S
        errors: dict[str, SivfError] = {}  # The latest of each endpoint.
        untrusted_endpoints = set()
        outcome_unknown = False
        delay_s, backoff_s, deadline = 0.0, MIN_BACKOFF_S, None
        endpoint = self._select_endpoint(errors)
        while True:
            if is_obsolete():
                return None
            start_time = time.monotonic() + delay_s
            node_headers = self._add_directory_id(headers, endpoint)
            outcome = yield Attempt(delay_s, method, endpoint, path, node_headers, body, timeout_s)
            if isinstance(outcome, Postponed):
                deadline = deadline and self._extend_deadline(deadline, errors)
                if deadline is not None and start_time < deadline <= time.monotonic():
                    result = max(errors.values(), key=_rank_error)
                    break
                endpoint, delay_s = self._replace_excluded_endpoint(endpoint, errors), 0.0
                continue
            result = _decode_outcome(endpoint, outcome)
            if not isinstance(result, SivfError):
                if time.monotonic() - start_time > timeout_s:
                    self._slow_success_time = time.monotonic()
                return result
            if _is_certificate_error(outcome):
                untrusted_endpoints.add(endpoint)
                if untrusted_endpoints.issuperset(self.endpoints):
                    result = UnauthenticatedError(str(result))
            else:
                outcome_unknown |= _may_be_applied(outcome, result)
            if not result.retryable:
                break
            now = time.monotonic()
            exclusion_s = max(EXCLUSION_FACTOR * (now - start_time), MIN_EXCLUSION_S)
            self._exclusion_end_times[endpoint] = now + min(exclusion_s, MAX_EXCLUSION_S)
            errors[endpoint] = result
            deadline = self._extend_deadline(deadline or now + self._retry_timeout_s, errors)
            if now >= deadline:
                result = max(errors.values(), key=_rank_error)
                break
            # Another node is tried at once, unless this one reports overload.
            min_delay_s = _get_overload_delay_s(outcome)
            delay_s = 0.0
            if min_delay_s > 0 or errors.keys() >= set(self.endpoints):
                delay_s = min(min_delay_s + random.uniform(0.5, 1) * backoff_s, deadline - now)
                backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)
            endpoint = self._select_endpoint(errors)
        result.outcome_unknown = outcome_unknown
        raise result

    def _discover_coordinators(self) -> Operation[None]:
        """Makes one attempt. The given endpoints remain as a fallback."""
        self._discovery_time = time.monotonic() + DISCOVERY_RETRY_INTERVAL_S
        endpoint = self._select_endpoint({})
        headers = self._add_directory_id(self._headers, endpoint)
        attempt = Attempt(0.0, "GET", endpoint, "/v1/cluster", headers, None, DISCOVERY_TIMEOUT_S)
        while isinstance(outcome := (yield attempt), Postponed):
            pass
        cluster = _decode_outcome(endpoint, outcome)
        if isinstance(cluster, SivfError):
            self._exclusion_end_times[endpoint] = time.monotonic() + MIN_EXCLUSION_S
            return
        coordinators = {
            node["endpoint"]: node["directory_id"]
            for node in cluster["nodes"]
            if node["live"] and node["state"] == "active" and "coordinator" in node["roles"]
            if self._may_use_endpoint(node["endpoint"])
        }
        self._directory_ids |= coordinators
        self._coordinators = set(coordinators)
        self.endpoints = list(dict.fromkeys([*self._given_endpoints, *coordinators]))
        self._discovery_time = time.monotonic() + DISCOVERY_INTERVAL_S

    def _add_directory_id(self, headers: dict[str, str], endpoint: str) -> dict[str, str]:
        """A node's advertised address may belong to another cluster in the client's network."""
        if endpoint in self._given_endpoints:
            return headers
        return {**headers, DIRECTORY_ID_HEADER: self._directory_ids[endpoint]}

    def _may_use_endpoint(self, endpoint: str) -> bool:
        """A discovered endpoint must protect the requests as well as a given one does."""
        scheme = urlsplit(endpoint).scheme
        return any(urlsplit(url).scheme == scheme for url in self._given_endpoints) and not (
            self._forbids_cleartext and _is_cleartext_endpoint(endpoint)
        )

    def _extend_deadline(self, deadline: float, errors: dict[str, SivfError]) -> float:
        """On a link that this client saturates, TCP starves some connections until others end."""
        if all(isinstance(error, ConnectionFailedError) for error in errors.values()):
            return max(deadline, self._slow_success_time + self._retry_timeout_s)
        return deadline

    def _select_endpoint(self, errors: dict[str, SivfError]) -> str:
        """Prefers the endpoints that have not failed this request, then those not excluded,
        then the discovered coordinators.
        """
        now = time.monotonic()
        end_times = self._exclusion_end_times
        candidates = [url for url in self.endpoints if url not in errors] or self.endpoints
        if included := [url for url in candidates if end_times[url] <= now]:
            included = [url for url in included if url in self._coordinators] or included
            if errors and not errors.keys() >= set(included):
                return _find_next_endpoint(self.endpoints, next(iter(errors)), included)
            return included[next(self._request_counter) % len(included)]
        return min(candidates, key=end_times.__getitem__)

    def _replace_excluded_endpoint(self, endpoint: str, errors: dict[str, SivfError]) -> str:
        """Returns `endpoint`, unless it is excluded and the selection has one that is not."""
        now = time.monotonic()
        if self._exclusion_end_times[endpoint] <= now:
            return endpoint
        replacement = self._select_endpoint(errors)
        return replacement if self._exclusion_end_times[replacement] <= now else endpoint


def _find_next_endpoint(endpoints: list[str], failed_endpoint: str, candidates: list[str]) -> str:
    """Returns the first candidate in strides from `failed_endpoint`.

    A stride near half of the length leaves a zone that is listed as a block. Unless it or its
    complement is a multiple of 3, it also changes an interleaved zone, with or without a wrap.
    """
    count = len(endpoints)
    strides = (stride for stride in range(count // 2, 1, -1) if stride % 3 and (count - stride) % 3)
    stride = next(strides, 1)
    # Each cycle of strides starts one endpoint after the previous one.
    cycle_length = count // math.gcd(stride, count)
    start = endpoints.index(failed_endpoint) if failed_endpoint in endpoints else 0
    offsets = (step * stride + step // cycle_length for step in range(1, count))
    order = (endpoints[(start + offset) % count] for offset in offsets)
    return next((endpoint for endpoint in order if endpoint in candidates), candidates[0])


def _create_ssl_context(ca_file: str | Path | None) -> ssl.SSLContext:
    path = ca_file or os.environ.get("SIVF_CA_FILE") or None
    try:
        return ssl.create_default_context(cafile=path and convert_path(path))
    except OSError as error:
        raise InvalidArgumentError(f"cannot load the CA file {path}: {error}") from None


def _create_authorization_headers(api_key: str | None) -> dict[str, str]:
    key = (os.environ.get("SIVF_API_KEY", "") if api_key is None else api_key).strip()
    if not (key.isascii() and key.isprintable()):
        raise InvalidArgumentError("api_key has a character that is not printable ASCII")
    return {"Authorization": f"Bearer {key}"} if key else {}


def _check_no_cleartext_endpoint(endpoints: Sequence[str]) -> None:
    for endpoint in endpoints:
        if _is_cleartext_endpoint(endpoint):
            raise InvalidArgumentError(
                f"the endpoint {endpoint} would receive the API key in cleartext; use https://,"
                " or allow it with insecure=True (sivf-import: --insecure)"
            )


def _is_cleartext_endpoint(endpoint: str) -> bool:
    url = urlsplit(endpoint)
    return url.scheme == "http" and not _is_loopback_host(url.hostname or "")


def _is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _may_be_applied(outcome: Response | Exception, error: SivfError) -> bool:
    """Only a failure to connect or a node's own refusal shows that an attempt had no effect."""
    if isinstance(outcome, Exception):
        return not isinstance(outcome, ConnectError)
    # With UNKNOWN, the server refuses this attempt and cannot tell about earlier ones.
    if error.code == "UNKNOWN" and str(error).endswith(INVALID_SESSION_SUFFIX):
        return False
    return outcome.status >= 500 or isinstance(error, ConnectionFailedError)


def _is_certificate_error(outcome: Response | Exception) -> bool:
    """aiohttp raises a subclass of ssl's error, and urllib3 wraps it."""
    causes = (outcome, *outcome.args) if isinstance(outcome, Exception) else ()
    return any(isinstance(cause, ssl.SSLCertVerificationError) for cause in causes)


def _normalize_endpoint(endpoint: str) -> str:
    try:
        url = urlsplit(endpoint.strip())
        has_address = url.hostname and url.port != 0 and url.username is None
    except ValueError as error:
        raise InvalidArgumentError(f"the endpoint {endpoint!r} is not a URL: {error}") from None
    if url.scheme not in ("http", "https") or not has_address or url.query or url.fragment:
        raise InvalidArgumentError(
            f"the endpoint is {endpoint!r}, expected http://HOST:PORT or https://HOST:PORT,"
            " optionally with a path prefix"
        )
    return f"{url.scheme}://{url.netloc}{url.path.rstrip('/')}"


def _decode_outcome(endpoint: str, outcome: Response | Exception) -> Any:
    """Returns the JSON response or a SivfError."""
    if isinstance(outcome, Exception):
        cause = outcome.args[0] if isinstance(outcome, ConnectError) else outcome
        error = ConnectionFailedError(
            f"no response from {endpoint}: {type(cause).__name__}: {cause}"
        )
        error.__cause__ = cause
        return error
    try:
        fields = orjson.loads(outcome.body)
        return fields if outcome.status == HTTPStatus.OK else decode_error(fields["error"])
    except (orjson.JSONDecodeError, KeyError, TypeError):
        # The error page of a proxy, or a response that ended within its headers.
        error = ConnectionFailedError(
            f"{endpoint} answered {outcome.status} with {outcome.body[:200]!r}, expected a"
            " response of sivf"
        )
        error.retryable = outcome.status >= 500 or outcome.status in RETRYABLE_FOREIGN_STATUSES
        return error


def _get_overload_delay_s(outcome: Response | Exception) -> float:
    if isinstance(outcome, Exception) or outcome.status != HTTPStatus.TOO_MANY_REQUESTS:
        return 0.0
    retry_after = outcome.retry_after or ""
    return float(retry_after) if retry_after.isdecimal() else MIN_BACKOFF_S


def _rank_error(error: SivfError) -> tuple[bool, bool]:
    """Ranks an error by how much it tells about the cluster."""
    return bool(error.missing_segment_ids), not isinstance(error, ConnectionFailedError)
