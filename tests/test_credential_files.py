"""Key files as people edit them, and certificates that expire soon."""

import dataclasses
import json
import socketserver
import ssl
import threading
import time

import pytest

from sivf import InvalidArgumentError
from sivf._key_file import read_api_key
from support.cluster import Cluster, run_sivf
from support.metrics import scrape_metrics

ACTIVE_KEY, RETIRED_KEY = "active-key-0123456789", "retired-key-0123456789"
KEY_FILE = f"\ufeff#{RETIRED_KEY}\r\n\r\n# {RETIRED_KEY}\r\n {ACTIVE_KEY}\t# {RETIRED_KEY}\r\n"
VALIDITY_DAYS = 10


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("credentials") / "cluster", is_secure=True) as cluster:
        directory = cluster.credentials_directory
        run_sivf("credentials", "--output-dir", directory, "--days", VALIDITY_DAYS, "127.0.0.1")
        with (directory / "hosts/127.0.0.1/read-write.key").open("a") as file:
            file.write(KEY_FILE)
        cluster.restart("n0")
        yield cluster


def run_status(cluster, *arguments):
    target = ["--endpoint", cluster.get_endpoints()[0]]
    target += ["--ca-file", cluster.credentials_directory / "ca.pem"]
    return run_sivf("status", *target, *arguments, check=False)


def test_comments_in_a_key_file_grant_no_access(cluster):
    for key, status in [(ACTIVE_KEY, 200), (RETIRED_KEY, 401), (f"#{RETIRED_KEY}", 401)]:
        client = dataclasses.replace(cluster.get_client(), api_key=key)
        assert client.send("GET", "/v1/cluster").status == status, key


def test_clients_read_the_same_key_file(cluster, tmp_path):
    (path := tmp_path / "client.key").write_text(KEY_FILE)
    assert run_status(cluster, "--api-key-file", path).returncode == 0
    assert read_api_key(path) == ACTIVE_KEY

    for text in ("", f"#{RETIRED_KEY}\n"):
        path.write_text(text)
        assert "contains no API key" in run_status(cluster, "--api-key-file", path).stderr
        with pytest.raises(InvalidArgumentError, match="contains 0 API keys"):
            read_api_key(path)
    assert "set --api-key-file or $SIVF_API_KEY" in run_status(cluster).stderr


def test_keys_that_are_all_comments_do_not_open_the_api(monkeypatch):
    monkeypatch.setenv("SIVF_READ_WRITE_KEYS", f"#{RETIRED_KEY}")
    # The data directory cannot be created, so the node never listens.
    options = ["--node-id=n", "--data-dir=/dev/null/data", "--etcd-endpoints=http://127.0.0.1:1"]
    assert "there is no API key" in run_sivf("serve", *options, check=False).stderr


def test_certificate_that_expires_soon_is_reported(cluster):
    warning = "the node certificate expires at"
    key_option = ("--api-key-file", cluster.credentials_directory / "read-only.key")
    assert warning in cluster.read_log("n0")
    assert run_status(cluster, *key_option).stdout.count(warning) == 1
    nodes = json.loads(run_status(cluster, *key_option, "--json").stdout)["nodes"]
    assert [len(node["certificate_warnings"]) for node in nodes] == [1, 0, 0]
    expiry = scrape_metrics(cluster.get_client()).get_sum(
        "sivf_certificate_expiry_timestamp_seconds", certificate="node"
    )
    assert round((expiry - time.time()) / 86400) == VALIDITY_DAYS


def test_node_restarts_after_a_key_file_is_emptied(start_cluster):
    cluster = start_cluster(is_secure=True)
    paths = list(cluster.credentials_directory.rglob("read-only.key"))
    reader = dataclasses.replace(cluster.get_client(), api_key=paths[0].read_text().strip())
    for path in paths:
        path.write_text("")
    cluster.restart("n0")
    cluster.get_client().call("GET", "/v1/cluster")
    assert reader.send("GET", "/v1/cluster").status == 401


def test_command_moves_on_from_an_invalid_certificate(cluster, tmp_path):
    run_sivf("credentials", "--output-dir", tmp_path, "127.0.0.1")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    host_directory = tmp_path / "hosts/127.0.0.1"
    context.load_cert_chain(host_directory / "node.pem", host_directory / "node.key")
    options = ["--ca-file", cluster.credentials_directory / "ca.pem"]
    options += ["--api-key-file", cluster.credentials_directory / "read-only.key"]
    with socketserver.TCPServer(("127.0.0.1", 0), socketserver.BaseRequestHandler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            endpoint = f"https://127.0.0.1:{server.server_address[1]}"
            result = run_sivf("collection", "list", "--endpoint", endpoint, *options, check=False)
            assert "certificate is invalid" in result.stderr
            endpoints = f"{endpoint},{cluster.get_endpoints()[0]}"
            run_sivf("collection", "list", "--endpoint", endpoints, *options)
        finally:
            server.shutdown()
