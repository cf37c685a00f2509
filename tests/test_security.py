"""API keys, TLS and mutual TLS, on clusters from `sivf up --secure`."""

import contextlib
import dataclasses
import json
import re
import socket
import ssl
import stat
from pathlib import Path

import numpy as np
import pytest

from support.client import CONNECTION_ERRORS, Client
from support.cluster import Cluster, run_sivf
from support.oracle import generate_vectors
from support.waiting import DEFAULT_TIMEOUT_S, wait_until
from support.workload import (
    DIMENSION,
    assert_error,
    assert_rows_equal,
    populate_collection,
    run_client_command,
)

DOCUMENT = json.loads((Path(__file__).parents[1] / "src/api/openapi.json").read_text())
REQUIREMENTS = {
    (method.upper(), path): operation.get("security", DOCUMENT["security"])
    for path, item in DOCUMENT["paths"].items()
    for method, operation in item.items()
    if method != "parameters"
}
HTTP_PORT_OFFSET, RPC_PORT_OFFSET, ETCD_CLIENT_PORT_OFFSET, ETCD_PEER_PORT_OFFSET = 0, 1, 8, 9
# Announces a handshake record of 512 bytes.
TLS_RECORD_HEADER = bytes.fromhex("1603010200")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("security") / "cluster", is_secure=True) as cluster:
        yield cluster


@pytest.fixture
def other_credentials(tmp_path):
    """The directory of host 127.0.0.1 under an authority that no cluster trusts."""
    run_sivf("credentials", "--output-dir", tmp_path / "other", "127.0.0.1")
    return tmp_path / "other/hosts/127.0.0.1"


def read_key(cluster, name):
    return (cluster.credentials_directory / f"{name}.key").read_text().strip()


def export_credentials(cluster, monkeypatch):
    monkeypatch.setenv("SIVF_CA_FILE", str(cluster.credentials_directory / "ca.pem"))
    monkeypatch.setenv("SIVF_API_KEY", read_key(cluster, "read-write"))


def assert_command_fails(message, *arguments):
    result = run_sivf(*arguments, check=False)
    assert result.returncode != 0
    assert message in result.stderr
    return result


def test_secure_cluster_refills_an_empty_node_and_restarts(start_cluster, monkeypatch):
    cluster = start_cluster(is_secure=True)
    export_credentials(cluster, monkeypatch)
    collection = cluster.get_collection("items")
    oracle = populate_collection(collection, 6)
    new_ids, new_vectors = range(9000, 9100), generate_vectors(100, DIMENSION, seed=1)
    collection.upsert(new_ids, new_vectors)
    oracle.upsert(new_ids, new_vectors)
    assert any("n1" in segment["node_ids"] for segment in collection.describe()["segments"])

    cluster.kill("n1", "etcd1")
    cluster.wipe("n1")
    cluster.wipe("etcd1")
    cluster.start()
    wait_until(
        lambda: all(len(segment["node_ids"]) >= 2 for segment in collection.describe()["segments"]),
        "every segment has two copies again",
    )
    for node_id in ("n0", "n2"):
        cluster.kill(node_id)
        assert_rows_equal(cluster.get_collection("items", "n1"), oracle)
        cluster.start()

    # Renewed certificates require no change of the clients.
    cluster.stop()
    run_sivf("credentials", "--output-dir", cluster.credentials_directory, "127.0.0.1")
    cluster.start()
    assert_rows_equal(collection, oracle)


def test_every_command_uses_the_credentials(cluster, monkeypatch, tmp_path):
    export_credentials(cluster, monkeypatch)
    collection = cluster.get_collection("commands")
    oracle = populate_collection(collection, 2)
    np.save(tmp_path / "query.npy", [oracle.rows[7]])
    output = run_client_command("search", collection, "--json", "--file", tmp_path / "query.npy")
    assert json.loads(output.stdout)["hits"][0]["id"] == "7"
    run_client_command("retrain", collection)
    run_client_command("recall", collection)
    run_client_command("backup", collection, tmp_path / "backup")
    run_client_command("restore", cluster.get_collection("restored"), tmp_path / "backup")
    assert_rows_equal(cluster.get_collection("restored"), oracle)

    # The file takes precedence.
    monkeypatch.setenv("SIVF_API_KEY", "wrong")
    target = ["--endpoint", f"https://localhost:{cluster.port}", "--json"]
    target += ["--api-key-file", cluster.credentials_directory / "read-write.key"]
    run_sivf("node", "activate", "n1", *target)
    for arguments in (["create", "empty", "--dimension=2"], ["list"], ["delete", "empty"]):
        run_sivf("collection", *arguments, *target)
    nodes = json.loads(run_sivf("status", *target).stdout)["nodes"]
    assert [node["available_disk_bytes"] > 0 for node in nodes] == [True] * 3


def test_commands_name_the_missing_credential(cluster, other_credentials):
    status = ["status", "--endpoint", cluster.get_endpoints()[0]]
    assert_command_fails("TLS certificate is invalid", *status)
    assert_command_fails(
        "certificate is invalid", *status, "--ca-file", other_credentials / "ca.pem"
    )
    assert_command_fails(
        "no API key", *status, "--ca-file", cluster.credentials_directory / "ca.pem"
    )
    assert_command_fails(
        "expected https://", "ready", f"--endpoint=http://127.0.0.1:{cluster.port}"
    )


def test_only_probes_and_static_files_are_public():
    public_paths = {path for (_, path), requirement in REQUIREMENTS.items() if not requirement}
    assert public_paths == {"/livez", "/readyz", "/openapi.json", "/", "/dashboard/{file}"}


def test_every_route_requires_its_documented_permission(cluster):
    write_key, read_only_key = read_key(cluster, "read-write"), read_key(cluster, "read-only")
    for (method, path), requirement in REQUIREMENTS.items():
        target = path.format(
            name="absent", alias="absent", job_id="absent", index=0, file="main.js"
        )
        for api_key in (None, "", write_key[:-1] + "x", read_only_key, write_key):
            client = dataclasses.replace(cluster.get_client(), api_key=api_key)
            # The malformed body keeps a permitted call from having an effect.
            response = client.send(method, target, b"{")
            if requirement and api_key not in (read_only_key, write_key):
                assert_error(response, 401, "UNAUTHENTICATED")
                assert response.headers["WWW-Authenticate"] == "Bearer"
            elif requirement == [{"apiKey": ["write"]}] and api_key == read_only_key:
                assert_error(response, 403, "PERMISSION_DENIED")
            else:
                assert response.status not in (401, 403), f"{method} {path}"


def test_each_request_of_a_connection_needs_the_key(cluster):
    client = cluster.get_client()
    with contextlib.closing(client.connect()) as connection:
        for headers, status in (({"authorization": f"bearer {client.api_key}"}, 200), ({}, 401)):
            connection.request("GET", "/v1/collections", headers=headers)
            response = connection.getresponse()
            content = response.read()
            assert response.status == status, content


def test_large_body_without_a_key_is_refused_before_it_is_sent(cluster):
    with contextlib.closing(cluster.get_client().connect()) as connection:
        connection.request("GET", "/livez", headers={"Content-Length": str(1 << 20)})
        assert connection.getresponse().status == 401


def test_keys_appear_in_no_command_line_log_or_response(cluster):
    client = cluster.get_client()
    refused_client = dataclasses.replace(client, api_key=client.api_key + "x")
    texts = [(cluster.directory / "cluster.json").read_text()]
    for path in ("/metrics", "/v1/cluster"):
        texts += [sender.send("GET", path).content.decode() for sender in (client, refused_client)]
    for name, process in cluster.get_processes().items():
        texts += [cluster.read_log(name), Path(f"/proc/{process['pid']}/cmdline").read_text()]
    for secret in (client.api_key, read_key(cluster, "read-only"), "PRIVATE KEY"):
        assert not any(secret in text for text in texts)


@pytest.mark.parametrize(
    "offset", [RPC_PORT_OFFSET, ETCD_CLIENT_PORT_OFFSET, ETCD_PEER_PORT_OFFSET]
)
def test_internal_port_serves_only_certificates_of_the_authority(
    cluster, other_credentials, offset
):
    def create_context(host_directory):
        context = ssl.create_default_context(cafile=cluster.credentials_directory / "ca.pem")
        if host_directory is not None:
            context.load_cert_chain(host_directory / "node.pem", host_directory / "node.key")
        return context

    def is_served(context):
        with contextlib.ExitStack() as stack, contextlib.suppress(*CONNECTION_ERRORS):
            address = ("127.0.0.1", cluster.port + offset)
            peer = stack.enter_context(socket.create_connection(address, DEFAULT_TIMEOUT_S))
            if context is not None:
                peer = stack.enter_context(context.wrap_socket(peer, server_hostname=address[0]))
            if offset != RPC_PORT_OFFSET or context is None:
                peer.sendall(b"GET /version HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
            # A node greets an accepted peer with its ID.
            return bool(re.search(rb"n0|200 OK", peer.recv(4096)))
        return False

    assert is_served(create_context(cluster.credentials_directory / "hosts/127.0.0.1"))
    assert not is_served(create_context(other_credentials))
    assert not is_served(create_context(None))
    assert not is_served(None)


def test_stalled_handshakes_are_closed_and_block_no_request(cluster):
    with contextlib.ExitStack() as stack:
        peers = []
        for offset in [HTTP_PORT_OFFSET, RPC_PORT_OFFSET] * 100:
            address = ("127.0.0.1", cluster.port + offset)
            peers.append(stack.enter_context(socket.create_connection(address, DEFAULT_TIMEOUT_S)))
            peers[-1].sendall(TLS_RECORD_HEADER)
        assert cluster.get_collection("stalled").create(2)["dimension"] == 2
        assert {peer.recv(1) for peer in peers} == {b""}


def test_no_name_in_a_request_becomes_a_server_path(cluster):
    client, collection = cluster.get_client(), cluster.get_collection("marker")
    key_file = cluster.credentials_directory / "read-write.key"
    names = ["..", "../marker", "../../marker", "..%2Fmarker", "..\\marker", "marker%00"]
    names += [str(cluster.directory / "marker"), str(key_file), "../credentials/read-write.key"]
    collection.create(2, attributes={"marker": "keyword"})
    for name in names:
        for method, path in REQUIREMENTS:
            if "{" in path:
                target = path.format(name=name, alias=name, job_id=name, index=0, file=name)
                response = client.send(method, target, {"dimension": 2} if method == "PUT" else {})
                assert response.status in (400, 404), f"{method} {target}"
                assert client.api_key.encode() not in response.content
        state = {"node_id": name, "state": "draining"}
        assert client.send("POST", "/v1/cluster/node_state", state).status == 404
        collection.post(
            "upsert", rows=[{"id": 1, "vector": [1, 2], "attributes": {"marker": name}}]
        )
    collection.post("compact")
    assert list(cluster.directory.glob("n*/files/*/*"))
    assert not list(cluster.directory.parent.rglob("*marker*"))


def test_credentials_are_private_and_a_second_run_keeps_authority_and_keys(other_credentials):
    directory = other_credentials.parents[1]
    contents = {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}
    assert_command_fails("'../a' is invalid", "credentials", "--output-dir", directory, "b", "../a")
    run_sivf("credentials", "--output-dir", directory, "127.0.0.1", "host2")

    changed_names = {path.name for path, old in contents.items() if path.read_bytes() != old}
    assert changed_names == {"node.pem", "node.key"}
    assert {path.name for path in directory.glob("hosts/*")} == {"127.0.0.1", "host2"}
    assert list(directory.rglob("ca.key")) == [directory / "ca.key"]
    assert not any(path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO) for path in contents)


# The commands below get a data directory that cannot be created, so none ever listens.
UNUSABLE_DIRECTORY = "/dev/null/data"
SERVE = ["serve", "--node-id=n", "--data-dir", UNUSABLE_DIRECTORY]
LOCAL_SERVE = [*SERVE, "--advertised-host=127.0.0.1", "--etcd-endpoints=https://127.0.0.1:1"]
ETCD = ["etcd", "--name=a", "--data-dir", UNUSABLE_DIRECTORY]
ETCD += ["--members=a=127.0.0.1:1,b=127.0.0.1:4,c=127.0.0.1:7"]


@pytest.mark.parametrize(
    "command",
    [
        [*LOCAL_SERVE, "--http-address", "0.0.0.0:1"],
        [*LOCAL_SERVE, "--rpc-address", "[::]:1"],
        [*ETCD, "--listen-host", "0.0.0.0"],
    ],
    ids=lambda command: command[-2],
)
def test_listening_beyond_loopback_requires_credentials_or_consent(command, other_credentials):
    assert "--insecure" in assert_command_fails(command[-2], *command).stderr
    assert_command_fails("/dev/null", *command, "--insecure")
    assert_command_fails("/dev/null", *command, "--credentials-dir", other_credentials)


def test_node_refuses_incomplete_credentials(other_credentials, monkeypatch):
    option = f"--credentials-dir={other_credentials}"
    plaintext_etcd = "--etcd-endpoints=http://0.0.0.0:1"
    assert_command_fails("expected https://", *SERVE, option, plaintext_etcd)
    assert_command_fails("hostname mismatch", *SERVE, option, plaintext_etcd, "--advertised-host=a")
    for path in other_credentials.glob("read-*.key"):
        path.unlink()
    assert_command_fails("no API key", *LOCAL_SERVE, option)
    monkeypatch.setenv("SIVF_READ_WRITE_KEYS", "too-short")
    assert "too-short" not in assert_command_fails("key 1 is invalid", *LOCAL_SERVE, option).stderr
    (other_credentials / "node.key").unlink()
    assert_command_fails("node.key': No such file", *LOCAL_SERVE, option)


def test_api_takes_its_own_certificate_and_keys_from_the_environment(
    start_cluster, other_credentials, monkeypatch
):
    cluster = start_cluster(is_secure=True)
    cluster.kill("n0")
    old_client = cluster.get_client()
    # `sivf up` must trust the new certificate to see that the node is ready.
    with (cluster.credentials_directory / "hosts/127.0.0.1/ca.pem").open("a") as ca_file:
        ca_file.write((other_credentials / "ca.pem").read_text())
    monkeypatch.setenv("SIVF_READ_ONLY_KEYS", "first-read-only-key second-read-only-key")
    cluster.start(
        "--",
        f"--api-certificate={other_credentials}/node.pem",
        f"--api-private-key={other_credentials}/node.key",
    )

    context = ssl.create_default_context(cafile=other_credentials / "ca.pem")
    client = Client(old_client.endpoint, ssl_context=context, api_key="second-read-only-key")
    assert client.call("GET", "/v1/cluster")["node_id"] == "n0"
    assert client.send("DELETE", "/v1/collections/items").status == 403
    with pytest.raises(ssl.SSLCertVerificationError):
        old_client.send("GET", "/livez")
