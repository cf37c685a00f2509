"""Fixtures of the Python package's tests."""

import asyncio
import contextlib
import inspect

import pytest

import sivf
from sivf.aio import AsyncClient, AsyncCollection
from support.http_proxy import HttpProxy

# Reached only by a failing test.
RETRY_TIMEOUT_S = 120


class BlockingAdapter:
    """Gives an AsyncClient or AsyncCollection the interface of its blocking counterpart."""

    def __init__(self, target, runner: asyncio.Runner):
        self._target = target
        self._runner = runner

    def __getattr__(self, name: str):
        def call_method(*arguments, **options):
            result = getattr(self._target, name)(*arguments, **options)
            if inspect.iscoroutine(result):
                result = self._runner.run(result)
            is_collection = isinstance(result, AsyncCollection)
            return BlockingAdapter(result, self._runner) if is_collection else result

        return call_method


@pytest.fixture(params=["blocking", "asyncio"])
def connect(request):
    """Makes clients, and runs the test with each kind. Takes the arguments of `sivf.Client`."""
    with asyncio.Runner() as runner, contextlib.ExitStack() as stack:

        def make_client(endpoints, **options):
            options.setdefault("retry_timeout_s", RETRY_TIMEOUT_S)
            if request.param == "blocking":
                client = sivf.Client(endpoints, **options)
            else:
                client = BlockingAdapter(AsyncClient(endpoints, **options), runner)
            stack.callback(client.close)
            return client

        yield make_client


@pytest.fixture
def client(shared_cluster):
    with sivf.Client(shared_cluster.get_endpoints(), retry_timeout_s=RETRY_TIMEOUT_S) as client:
        yield client


@pytest.fixture
def name(collection):
    """The name of a collection that does not exist yet, and is deleted afterwards."""
    return collection.name


@pytest.fixture
def proxy(shared_cluster):
    with HttpProxy(shared_cluster.get_client()) as proxy:
        yield proxy
