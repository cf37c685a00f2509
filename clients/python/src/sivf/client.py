"""The blocking client, which runs operations with urllib3."""

import functools
import time
from collections.abc import Callable, Iterable, Sequence
from typing import Concatenate, Generic, ParamSpec, Self, TypeVar, Unpack, cast
from urllib.parse import urlsplit

import urllib3

from sivf._connection import PlainConnection, TlsConnection
from sivf._dispatcher import (
    CONNECT_TIMEOUT_S,
    Attempt,
    ConnectError,
    Dispatcher,
    Operation,
    Outcome,
    Response,
)
from sivf._operations import ClusterOperations, CollectionOperations
from sivf._process import get_process_identity
from sivf.types import ClientOptions, CollectionSettings

# More concurrent requests to one node use connections that are closed afterwards.
MAX_IDLE_CONNECTIONS_PER_NODE = 64

P = ParamSpec("P")
S = TypeVar("S")
T = TypeVar("T")


class Transport:
    """Runs operations on persistent connections. Thread-safe."""

    def __init__(self, dispatcher: Dispatcher) -> None:
        self.dispatcher = dispatcher
        self._reset_pools()

    def run(self, operation: Operation[T]) -> T:
        try:
            attempt = next(operation)
            while True:
                attempt = operation.send(self._send(attempt))
        except StopIteration as stop:
            return cast(T, stop.value)

    def close(self) -> None:
        pools = self._pools
        self._reset_pools()
        for pool in list(pools.values()):
            pool.close()

    def _reset_pools(self) -> None:
        self._pools: dict[str, urllib3.HTTPConnectionPool] = {}
        self._process_identity = get_process_identity()

    def _get_pool(self, endpoint: str) -> urllib3.HTTPConnectionPool:
        if (pool := self._pools.get(endpoint)) is not None:
            return pool
        uses_tls = endpoint.startswith("https:")
        pool = urllib3.connection_from_url(
            endpoint,
            maxsize=MAX_IDLE_CONNECTIONS_PER_NODE,
            **({"ssl_context": self.dispatcher.ssl_context} if uses_tls else {}),
        )
        pool.ConnectionCls = TlsConnection if uses_tls else PlainConnection
        return self._pools.setdefault(endpoint, pool)

    def _send(self, attempt: Attempt) -> Outcome:
        # On an inherited connection, a forked process could read its parent's response.
        if self._process_identity != get_process_identity():
            self._reset_pools()
        if attempt.delay_s > 0:
            time.sleep(attempt.delay_s)
        # urllib3 also applies the connect timeout to a stall in sending the body.
        connect_timeout_s = CONNECT_TIMEOUT_S + attempt.transfer_timeout_s
        try:
            response = self._get_pool(attempt.endpoint).urlopen(
                attempt.method,
                urlsplit(attempt.endpoint).path + attempt.path,
                cast(Iterable[bytes], attempt.split_body()) if attempt.is_large else attempt.body,
                attempt.headers,
                retries=False,
                timeout=urllib3.Timeout(connect=connect_timeout_s, read=attempt.response_timeout_s),
            )
        except urllib3.exceptions.ConnectTimeoutError as error:  # Also a refused connection.
            return ConnectError(error)
        except urllib3.exceptions.HTTPError as error:
            return error
        return Response(response.status, response.data, response.headers.get("Retry-After"))


class _Facade(Generic[S]):
    _transport: Transport
    _operations: S


def _make_method(
    operation: Callable[Concatenate[S, P], Operation[T]],
) -> Callable[Concatenate[_Facade[S], P], T]:
    @functools.wraps(operation)
    def run_operation(self: _Facade[S], /, *args: P.args, **kwargs: P.kwargs) -> T:
        return self._transport.run(operation(self._operations, *args, **kwargs))

    return run_operation


class Collection(_Facade[CollectionOperations]):
    """The calls of one collection. Thread-safe. Reuse it, because it holds a write session."""

    def __init__(self, transport: Transport, name: str) -> None:
        self.name = name
        self._transport = transport
        self._operations = CollectionOperations(transport.dispatcher, name)

    describe = _make_method(CollectionOperations.describe)
    update_settings = _make_method(CollectionOperations.update_settings)
    upsert = _make_method(CollectionOperations.upsert)
    delete = _make_method(CollectionOperations.delete)
    delete_by_filter = _make_method(CollectionOperations.delete_by_filter)
    update = _make_method(CollectionOperations.update)
    update_by_filter = _make_method(CollectionOperations.update_by_filter)
    get = _make_method(CollectionOperations.get)
    count = _make_method(CollectionOperations.count)
    scan = _make_method(CollectionOperations.scan)
    search = _make_method(CollectionOperations.search)
    search_by_id = _make_method(CollectionOperations.search_by_id)
    search_batch = _make_method(CollectionOperations.search_batch)
    open_import = _make_method(CollectionOperations.open_import)
    compact = _make_method(CollectionOperations.compact)
    train = _make_method(CollectionOperations.train)


class Client(_Facade[ClusterOperations]):
    """A client of one cluster. Thread-safe, and usable after a fork.

    `endpoints` are the URLs of one or more nodes, as a sequence or separated by commas. The client
    connects on demand.
    """

    def __init__(self, endpoints: str | Sequence[str], **options: Unpack[ClientOptions]) -> None:
        self._transport = Transport(Dispatcher(endpoints, **options))
        self._operations = ClusterOperations(self._transport.dispatcher)

    def create_collection(
        self, name: str, dimension: int, **settings: Unpack[CollectionSettings]
    ) -> Collection:
        """Also succeeds if the collection exists with equal settings."""
        self._transport.run(self._operations.create_collection(name, dimension, settings))
        return self.get_collection(name)

    def get_collection(self, name: str) -> Collection:
        """Sends no request. The collection's calls raise NotFoundError if it does not exist."""
        return Collection(self._transport, name)

    drop_collection = _make_method(ClusterOperations.drop_collection)
    list_collections = _make_method(ClusterOperations.list_collections)
    set_alias = _make_method(ClusterOperations.set_alias)
    get_alias = _make_method(ClusterOperations.get_alias)
    delete_alias = _make_method(ClusterOperations.delete_alias)
    list_aliases = _make_method(ClusterOperations.list_aliases)
    list_jobs = _make_method(ClusterOperations.list_jobs)
    describe_cluster = _make_method(ClusterOperations.describe_cluster)

    def close(self) -> None:
        """Closes the connections. A later call opens new ones."""
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
