"""What a reverse proxy relies on: HTTP/2 for both APIs, and clients below a path prefix."""

import asyncio
import gzip
import json
import socket
import ssl
import subprocess

import numpy as np
import pytest

import sivf
from sivf.aio import AsyncClient
from support.client import encode_rows
from support.cluster import Cluster, run_sivf
from support.http_proxy import HttpProxy
from support.oracle import generate_vectors


@pytest.fixture(scope="module")
def secure_cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("proxies") / "cluster", is_secure=True) as cluster:
        yield cluster


def run_curl(url: str, *options: object, body: bytes | None = None) -> tuple[str, str]:
    """Returns the HTTP version with the status code, and the output."""
    command = ["curl", "-sS", "--noproxy", "*", "-w", r"\n%{http_version} %{http_code}", url]
    command += [*map(str, options), *(() if body is None else ("--data-binary", "@-"))]
    output, _, status = subprocess.check_output(command, input=body).decode().rpartition("\n")
    return status, output


def test_client_that_offers_both_versions_gets_http2(secure_cluster):
    context = ssl.create_default_context(cafile=secure_cluster.credentials_directory / "ca.pem")
    for offered, expected in [(["http/1.1", "h2"], "h2"), (["http/1.1"], "http/1.1")]:
        context.set_alpn_protocols(offered)
        connection = socket.create_connection(("127.0.0.1", secure_cluster.port))
        with context.wrap_socket(connection, server_hostname="127.0.0.1") as tls_connection:
            assert tls_connection.selected_alpn_protocol() == expected


def test_json_api_works_over_http2_with_the_same_permissions(secure_cluster):
    directory = secure_cluster.credentials_directory
    collection = secure_cluster.get_collection("items")
    collection.create(64)
    url = collection.client.endpoint + collection.path

    def call(key_name: str, action: str, **fields) -> tuple[str, dict]:
        key = (directory / f"{key_name}.key").read_text().strip() if key_name else ""
        options = ("--cacert", directory / "ca.pem", "-H", f"Authorization: Bearer {key}")
        status, output = run_curl(f"{url}/{action}", *options, body=json.dumps(fields).encode())
        return status, json.loads(output)

    # The body and the response each exceed several frames and the limit of a small body.
    vectors = generate_vectors(1000, 64, seed=1)
    assert call("read-write", "upsert", rows=encode_rows(range(1000), vectors))[0] == "2 200"
    status, response = call("read-only", "get", ids=list(range(1000)))
    assert status == "2 200"
    np.testing.assert_array_equal([row["vector"] for row in response["rows"]], vectors)
    assert call("read-only", "delete", ids=[1])[0] == "2 403"
    for id_count in (1, 1_000_000):
        assert call("", "get", ids=list(range(id_count)))[0] == "2 401"
    assert call("read-only", "search", vector=[1])[1]["error"]["code"] == "INVALID_ARGUMENT"


@pytest.mark.parametrize("version", ["--http1.1", "--http2-prior-knowledge"])
def test_probes_headers_and_encodings_do_not_depend_on_the_version(collection, version):
    endpoint = collection.client.endpoint
    assert run_curl(f"{endpoint}/readyz?verbose", version)[0].endswith(" 200")
    status, headers = run_curl(f"{endpoint}/?from=bookmark", version, "--head")
    assert status.endswith(" 200")
    assert "content-security-policy: default-src" in headers.lower()

    options = (version, "-X", "PUT", "-H", "Content-Encoding: gzip")
    body = gzip.compress(b'{"dimension": 2}')
    status, output = run_curl(endpoint + collection.path, *options, body=body)
    assert status.endswith(" 400")
    assert "Content-Encoding is 'gzip', expected an uncompressed body" in output


def test_commands_and_clients_work_below_a_path_prefix(collection, tmp_path):
    async def list_collections(endpoint: str) -> list[str]:
        async with AsyncClient(endpoint) as client:
            return await client.list_collections()

    np.save(tmp_path / "rows.npy", np.eye(3))
    with HttpProxy(collection.client, path_prefix="/search/sivf") as proxy:
        target = ("--endpoint", f"{proxy.endpoint}/", "--collection", collection.name)
        run_sivf("import", *target, tmp_path / "rows.npy")
        run_sivf("backup", *target, tmp_path / "backup")
        run_sivf("collection", "delete", *target)
        run_sivf("restore", *target, tmp_path / "backup")
        result = json.loads(run_sivf("search", *target, "--json", "--vector", "0,1,0").stdout)
        assert result["hits"][0]["id"] == "1"
        assert collection.name in run_sivf("status", *target[:2]).stdout
        assert collection.name in asyncio.run(list_collections(proxy.endpoint))
        with sivf.Client(f"{proxy.endpoint}/") as client:
            assert client.get_collection(collection.name).get([2]).vectors.tolist() == [[0, 0, 1]]
