"""The asyncio client, which runs operations with aiohttp."""

import asyncio
import functools
import io
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar, Unpack, cast

import aiohttp

from sivf._dispatcher import CONNECT_TIMEOUT_S, Attempt, Dispatcher, Operation, Outcome, Response
from sivf._operations import ClusterOperations, CollectionOperations
from sivf.types import ClientOptions, CollectionSettings

# Further requests wait for a connection, which does not count towards their timeout.
MAX_CONCURRENT_REQUESTS = 256
# aiohttp sends a body of type bytes in one write, and warns above this size.
MAX_SINGLE_WRITE_BYTES = 1 << 20

P = ParamSpec("P")
S = TypeVar("S")
T = TypeVar("T")


class AsyncTransport:
    """Runs operations on persistent connections of one event loop."""

    def __init__(self, dispatcher: Dispatcher) -> None:
        self.dispatcher = dispatcher
        self._session: aiohttp.ClientSession | None = None
        self._request_slots = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)

    async def run(self, operation: Operation[T]) -> T:
        try:
            attempt = next(operation)
            while True:
                if attempt.delay_s > 0:
                    await asyncio.sleep(attempt.delay_s)
                async with self._request_slots:
                    outcome = await self._send(attempt)
                attempt = operation.send(outcome)
        except StopIteration as stop:
            return cast(T, stop.value)

    async def close(self) -> None:
        session, self._session = self._session, None
        if session is not None:
            await session.close()

    async def _send(self, attempt: Attempt) -> Outcome:
        if self._session is None:
            connector = aiohttp.TCPConnector(limit=0, ssl=self.dispatcher.ssl_context or True)
            self._session = aiohttp.ClientSession(connector=connector)
        body = attempt.body or b""
        send_timeout_s = CONNECT_TIMEOUT_S + attempt.transfer_timeout_s
        timeout = aiohttp.ClientTimeout(
            sock_connect=CONNECT_TIMEOUT_S, sock_read=attempt.response_timeout_s
        )
        try:
            # aiohttp has no timeout for sending the body, which a paused node would block.
            async with asyncio.timeout(send_timeout_s + attempt.response_timeout_s):
                response = await self._session.request(
                    attempt.method,
                    attempt.endpoint + attempt.path,
                    data=io.BytesIO(body) if len(body) > MAX_SINGLE_WRITE_BYTES else attempt.body,
                    headers=attempt.headers,
                    allow_redirects=False,
                    timeout=timeout,
                )
            async with response:
                content = await response.read()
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
    """`sivf.Client` with coroutines, for one event loop. Close it, or use `async with`."""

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
