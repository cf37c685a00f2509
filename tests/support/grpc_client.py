"""A stock gRPC client, generated from the shipped .proto file as docs/grpc.md describes."""

import contextlib
import importlib
import tempfile
from collections.abc import Iterator
from pathlib import Path
from types import ModuleType
from typing import Any

import grpc
import pytest
from grpc_tools import protoc

from support.client import Client

PROTO_DIRECTORY = Path(__file__).parents[2] / "proto/sivf/v1"


def generate_modules() -> list[ModuleType]:
    with tempfile.TemporaryDirectory() as output_directory, pytest.MonkeyPatch.context() as patch:
        outputs = [f"--python_out={output_directory}", f"--grpc_python_out={output_directory}"]
        assert protoc.main(["protoc", f"-I{PROTO_DIRECTORY}", *outputs, "vector_search.proto"]) == 0
        patch.syspath_prepend(output_directory)
        return [importlib.import_module(f"vector_search_{name}") for name in ("pb2", "pb2_grpc")]


messages, services = generate_modules()


def get_address(client: Client) -> str:
    return client.endpoint.partition("://")[2]


def open_channel(client: Client) -> grpc.Channel:
    return grpc.insecure_channel(get_address(client), [("grpc.max_receive_message_length", -1)])


@contextlib.contextmanager
def open_stub(client: Client) -> Iterator[Any]:
    with open_channel(client) as channel:
        yield services.VectorSearchStub(channel)


@contextlib.contextmanager
def expect_error(code: str, substring: str = "") -> Iterator[pytest.ExceptionInfo[grpc.RpcError]]:
    """Asserts that the block raises the status `code`, with `substring` in its message."""
    with pytest.raises(grpc.RpcError) as raised:
        yield raised
    assert raised.value.code().name == code, raised.value.details()
    assert substring in raised.value.details()
