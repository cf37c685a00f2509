"""The asyncio client, which runs operations with aiohttp."""

import asyncio
import contextlib
import functools
import math
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from contextvars import ContextVar
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar, Unpack, cast

import aiohttp

from sivf._dispatcher import (
    CONNECT_TIMEOUT_S,
    MAX_IDLE_DURATION_S,
    Attempt,
    ConnectError,
    Dispatcher,
    Operation,
    Outcome,
    Postponed,
    Response,
)
from sivf._operations import ClusterOperations, CollectionOperations
from sivf._process import ProcessIdentity, get_process_identity
from sivf._progress import POLL_INTERVAL_S, ProgressMonitor
from sivf.types import ClientOptions, CollectionSettings

# Further requests wait for a connection, which does not count towards their timeout.
MAX_CONCURRENT_REQUESTS = 256

P = ParamSpec("P")
S = TypeVar("S")
T = TypeVar("T")


class AsyncTransport:
    """Runs operations on persistent connections, which belong to one process and event loop."""

    def __init__(self, dispatcher: Dispatcher) -> None:
        self.dispatcher = dispatcher
        # An inherited pool stays here, since its finalizer would unregister the parent's sockets.
        self._pools: dict[tuple[ProcessIdentity, asyncio.AbstractEventLoop], _ConnectionPool] = {}

    async def run(self, operation: Operation[T]) -> T:
        try:
            attempt = next(operation)
            while True:
                if attempt.delay_s > 0:
                    await asyncio.sleep(attempt.delay_s)
                endpoint = attempt.endpoint
                slots = self._get_pool().slots[endpoint]
                must_wait = slots.locked()
                async with slots:
                    if must_wait:
                        attempt = operation.send(Postponed())
                    if attempt.endpoint == endpoint:
                        attempt = operation.send(await self._get_pool().send(attempt))
        except StopIteration as stop:
            return cast(T, stop.value)

    async def close(self) -> None:
        pool = self._pools.pop((get_process_identity(), asyncio.get_running_loop()), None)
        if pool is not None:
            await pool.close()

    def _get_pool(self) -> "_ConnectionPool":
        key = get_process_identity(), asyncio.get_running_loop()
        if key not in self._pools:
            for identity, loop in list(self._pools):
                if loop.is_closed():
                    self._pools.pop((identity, loop), None)
            self._pools[key] = _ConnectionPool(self.dispatcher)
        return self._pools[key]


class _Transfer:
    """Times out an attempt that makes no progress.

    aiohttp has no timeout for sending, and starts its read timeout once the body is buffered.
    """

    def __init__(self, attempt: Attempt, send_timeout_s: float) -> None:
        self._attempt = attempt
        self._timeout_s = send_timeout_s
        self._monitor = ProgressMonitor()
        self._socket: Any = None

    @contextlib.asynccontextmanager
    async def enforce_timeout(self) -> AsyncIterator[None]:
        loop = asyncio.get_running_loop()
        handle: asyncio.TimerHandle

        def check_progress(was_stalled: bool = False) -> None:
            nonlocal handle
            descriptor = -1 if self._socket is None else self._socket.fileno()
            is_stalled = self._monitor.has_stalled(descriptor, self._timeout_s)
            # After the event loop was blocked, the first check precedes the reading of input.
            if is_stalled and was_stalled:
                timer.reschedule(loop.time())
            else:
                handle = loop.call_later(POLL_INTERVAL_S, check_progress, is_stalled)

        async with asyncio.timeout(None) as timer:
            handle = loop.call_later(POLL_INTERVAL_S, check_progress)
            _current_transfer.set(self)
            try:
                yield
            finally:
                handle.cancel()
                _current_transfer.set(None)

    def attach_transport(self, transport: asyncio.Transport) -> None:
        self._socket = transport.get_extra_info("socket")
        if not self._attempt.is_large:
            self._restart_response_timeout()

    async def generate_chunks(self) -> AsyncIterator[memoryview]:
        for chunk in self._attempt.split_body():
            self._monitor.record_progress()
            yield chunk
        self._restart_response_timeout()

    async def read_body(self, response: aiohttp.ClientResponse) -> bytes:
        chunks = []
        self._restart_response_timeout()
        async for chunk in response.content.iter_any():
            chunks.append(chunk)
            self._monitor.record_progress()
        return b"".join(chunks)

    def _restart_response_timeout(self) -> None:
        self._timeout_s = self._attempt.response_timeout_s
        self._monitor.record_progress()


_current_transfer: ContextVar[_Transfer | None] = ContextVar("sivf_transfer", default=None)


class _Connector(aiohttp.TCPConnector):
    """Passes each request's connection to its _Transfer."""

    async def connect(self, *args: Any, **kwargs: Any) -> aiohttp.connector.Connection:
        connection = await super().connect(*args, **kwargs)
        transfer = _current_transfer.get()
        if transfer is not None and connection.transport is not None:
            transfer.attach_transport(connection.transport)
        return connection


class _ConnectionPool:
    """Each endpoint has its own slots, so that a silent node delays no request to another."""

    def __init__(self, dispatcher: Dispatcher) -> None:
        self.slots = defaultdict[str, asyncio.Semaphore](
            lambda: asyncio.Semaphore(
                math.ceil(MAX_CONCURRENT_REQUESTS / len(dispatcher.endpoints))
            )
        )
        connector = _Connector(
            limit=0, ssl=dispatcher.ssl_context or True, keepalive_timeout=MAX_IDLE_DURATION_S
        )
        self._session = aiohttp.ClientSession(connector=connector)
        # Otherwise aiohttp repeats a PUT or DELETE after a lost response, and reports only the
        # outcome of the repetition. It has no public option for this.
        self._session._retry_connection = False

    async def close(self) -> None:
        await self._session.close()

    async def send(self, attempt: Attempt) -> Outcome:
        stall_timeout_s = (
            CONNECT_TIMEOUT_S + attempt.transfer_timeout_s + attempt.response_timeout_s
        )
        timeout = aiohttp.ClientTimeout(sock_connect=CONNECT_TIMEOUT_S)
        transfer = _Transfer(attempt, stall_timeout_s)
        try:
            async with transfer.enforce_timeout():
                response = await self._session.request(
                    attempt.method,
                    attempt.endpoint + attempt.path,
                    data=transfer.generate_chunks() if attempt.is_large else attempt.body,
                    headers=attempt.headers,
                    allow_redirects=False,
                    timeout=timeout,
                )
                async with response:
                    content = await transfer.read_body(response)
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
            return ConnectError(error)
        except (aiohttp.ClientError, TimeoutError) as error:
            return error
        return Response(response.status, content, response.headers.get("Retry-After"))


class _Facade(Generic[S]):
    _transport: AsyncTransport
    _operations: S


def _make_method(
    operation: Callable[Concatenate[S, P], Operation[T]],
) -> Callable[Concatenate[_Facade[S], P], Coroutine[Any, Any, T]]:
    @functools.wraps(operation)
    async def run_operation(self: _Facade[S], /, *args: P.args, **kwargs: P.kwargs) -> T:
        return await self._transport.run(operation(self._operations, *args, **kwargs))

    return run_operation


class AsyncCollection(_Facade[CollectionOperations]):
    """`sivf.Collection` with coroutines. A cancelled write may still be applied, at most once."""

    def __init__(self, transport: AsyncTransport, name: str) -> None:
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


class AsyncClient(_Facade[ClusterOperations]):
    """`sivf.Client` with coroutines. Close it in each event loop, or use `async with`."""

    def __init__(self, endpoints: str | Sequence[str], **options: Unpack[ClientOptions]) -> None:
        self._transport = AsyncTransport(Dispatcher(endpoints, **options))
        self._operations = ClusterOperations(self._transport.dispatcher)

    async def create_collection(
        self, name: str, dimension: int, **settings: Unpack[CollectionSettings]
    ) -> AsyncCollection:
        await self._transport.run(self._operations.create_collection(name, dimension, settings))
        return self.get_collection(name)

    def get_collection(self, name: str) -> AsyncCollection:
        return AsyncCollection(self._transport, name)

    drop_collection = _make_method(ClusterOperations.drop_collection)
    list_collections = _make_method(ClusterOperations.list_collections)
    set_alias = _make_method(ClusterOperations.set_alias)
    get_alias = _make_method(ClusterOperations.get_alias)
    delete_alias = _make_method(ClusterOperations.delete_alias)
    list_aliases = _make_method(ClusterOperations.list_aliases)
    list_jobs = _make_method(ClusterOperations.list_jobs)
    describe_cluster = _make_method(ClusterOperations.describe_cluster)

    async def close(self) -> None:
        await self._transport.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()
