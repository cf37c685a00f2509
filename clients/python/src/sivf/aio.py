"""The asyncio client, which runs operations with aiohttp."""

import asyncio
import contextlib
import functools
import math
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar, Unpack, cast

import aiohttp

from sivf._dispatcher import (
    CONNECT_TIMEOUT_S,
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


class _ConnectionPool:
    """Each endpoint has its own slots, so that a silent node delays no request to another."""

    def __init__(self, dispatcher: Dispatcher) -> None:
        slot_count = math.ceil(MAX_CONCURRENT_REQUESTS / len(dispatcher.endpoints))
        self.slots = {endpoint: asyncio.Semaphore(slot_count) for endpoint in dispatcher.endpoints}
        connector = aiohttp.TCPConnector(limit=0, ssl=dispatcher.ssl_context or True)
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
        timeout = aiohttp.ClientTimeout(
            sock_connect=CONNECT_TIMEOUT_S, sock_read=attempt.response_timeout_s
        )
        # aiohttp has no timeout for sending the body, which a paused node would block.
        stall_timer = asyncio.timeout(stall_timeout_s)

        async def generate_chunks() -> AsyncIterator[memoryview]:
            for chunk in attempt.split_body():
                # The timer has ended if the node answered before it had read the body.
                with contextlib.suppress(RuntimeError):
                    stall_timer.reschedule(asyncio.get_running_loop().time() + stall_timeout_s)
                yield chunk

        try:
            async with stall_timer:
                response = await self._session.request(
                    attempt.method,
                    attempt.endpoint + attempt.path,
                    data=generate_chunks() if attempt.is_large else attempt.body,
                    headers=attempt.headers,
                    allow_redirects=False,
                    timeout=timeout,
                )
            async with response:
                content = await response.read()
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
    get = _make_method(CollectionOperations.get)
    search = _make_method(CollectionOperations.search)
    search_batch = _make_method(CollectionOperations.search_batch)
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
    describe_cluster = _make_method(ClusterOperations.describe_cluster)

    async def close(self) -> None:
        await self._transport.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()
