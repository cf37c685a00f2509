"""The Python clients on a cluster with TLS and API keys."""

import numpy as np
import pytest

import sivf
from support.cluster import Cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("client_security"), is_secure=True) as cluster:
        cluster.get_collection("items").create(64)
        yield cluster


def test_key_decides_what_the_client_may_do(cluster, connect, monkeypatch):
    def open_collection(**options):
        return connect(cluster.get_endpoints(), **options).get_collection("items")

    directory = cluster.credentials_directory
    # The body is large enough that a node answers before it has read all of it.
    vectors = np.random.default_rng(0).random((5000, 64), np.float32)
    api_key = (directory / "read-write.key").read_text()
    open_collection(api_key=api_key, ca_file=directory / "ca.pem").upsert(range(5000), vectors)

    monkeypatch.setenv("SIVF_CA_FILE", str(directory / "ca.pem"))
    with pytest.raises(sivf.UnauthenticatedError, match="no API key"):
        open_collection().search_batch(vectors[:1000])
    monkeypatch.setenv("SIVF_API_KEY", (directory / "read-only.key").read_text())
    with pytest.raises(sivf.PermissionDeniedError):
        open_collection().delete([7])
    assert open_collection().search(vectors[7], k=1, timeout_ms=60_000).ids.tolist() == [7]


def test_untrusted_certificates_fail_without_retries(cluster, connect):
    client = connect(cluster.get_endpoints(), api_key=cluster.get_client().api_key)
    with pytest.raises(sivf.UnauthenticatedError, match="certificate verify failed") as raised:
        client.create_collection("untrusted", 2)
    assert not raised.value.outcome_unknown
    with pytest.raises(sivf.InvalidArgumentError, match=r"absent\.pem"):
        connect(cluster.get_endpoints(), ca_file="absent.pem")


@pytest.mark.parametrize("host", ["node.invalid", "192.0.2.1", "127.1.invalid", "[2001:db8::1]"])
def test_key_is_refused_with_a_remote_cleartext_endpoint(connect, monkeypatch, host):
    endpoints = ["http://127.0.0.1:1", f"http://{host}:1"]  # A client connects only on demand.
    monkeypatch.setenv("SIVF_API_KEY", "key")
    with pytest.raises(sivf.InvalidArgumentError, match="API key in cleartext"):
        connect(endpoints)
    connect(endpoints, insecure=True)
    connect(endpoints, api_key="")
    connect([f"https://{host}:1", "http://localhost:1", "http://127.1.2.3:1", "http://[::1]:1"])
