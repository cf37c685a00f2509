"""API keys that have a name and are limited to collections, and their reloading."""

import contextlib
import dataclasses
import queue
import struct

import pytest

from support.client import Collection
from support.cluster import Cluster
from support.grpc_client import expect_error, messages, open_stub
from support.waiting import wait_until
from support.workload import assert_error, run_client_command

ADMIN_KEY, SHOP_KEY, READER_KEY = (f"{name}-0123456789abcdef" for name in "ABC")
PART = struct.pack("<II2f", 1, 2, 1, 2)
KEY_LINES = [
    "# Name, access, collections, key",
    f"admin read-write * {ADMIN_KEY}",
    f"shop read-write shoes,current {SHOP_KEY}",
    f"reader read-only current {READER_KEY}",
]


@pytest.fixture(scope="module")
def key_file(tmp_path_factory):
    path = tmp_path_factory.mktemp("keys") / "named.keys"
    path.write_text("\r\n".join(KEY_LINES))
    return path


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, key_file):
    cluster = Cluster(tmp_path_factory.mktemp("named_keys") / "cluster")
    with contextlib.ExitStack() as stack:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("SIVF_NAMED_KEYS_FILE", str(key_file))
            stack.enter_context(cluster)
        admin = get_client(cluster, ADMIN_KEY)
        for name in ("shoes", "secret"):
            Collection(admin, name).create(2)
            Collection(admin, name).upsert([1], [[1, 2]])
        admin.call("PUT", "/v1/aliases/current", {"collection": "shoes"})
        admin.call("PUT", "/v1/aliases/hidden", {"collection": "secret"})
        yield cluster


def get_client(cluster, api_key):
    return dataclasses.replace(cluster.get_client(), api_key=api_key)


def get_metadata(api_key):
    return [("authorization", f"Bearer {api_key}")]


def test_limited_key_reaches_only_its_collections(cluster):
    admin, shop = get_client(cluster, ADMIN_KEY), get_client(cluster, SHOP_KEY)
    job_path = f"/v1/jobs/{Collection(admin, 'secret').post('backups')['job_id']}"
    parameters = {"name": "secret", "alias": "hidden", "index": 0}
    paths = admin.call("GET", "/openapi.json")["paths"]
    permitted = set()
    for path, item in paths.items():
        for method in item.keys() - {"parameters"}:
            if not item[method].get("security", True):
                continue
            target = path.replace("/v1/jobs/{job_id}", job_path).format(**parameters)
            body = {"part_count": 1} if path.endswith("commit") else {}
            if method == "put" and "parts" in path:
                body = PART + (b"" if "centroid" in path else struct.pack("<Q", 8))
            response = shop.send(method.upper(), target, body)
            if response.status != 403:
                permitted.add(path)
                assert b"secret" not in response.content
                assert b"hidden" not in response.content
    assert permitted == {"/v1/collections", "/v1/aliases", "/v1/cluster"}
    assert shop.call("GET", "/v1/collections") == {"collections": ["shoes"]}
    response = shop.send("PUT", "/v1/aliases/current", {"collection": "secret"})
    assert_error(response, 403, "PERMISSION_DENIED")
    assert_error(shop.send("GET", "/v1/jobs?collection=secret"), 403, "PERMISSION_DENIED")
    Collection(shop, "current").upsert([2], [[3, 4]])
    Collection(shop, "shoes").post("compact")
    log = cluster.read_log("n0")
    assert "API key 'shop' calls POST /v1/collections/shoes/compact" in log
    assert "API key 'shop' has no access to" in log or "API key 'shop' is limited" in log
    assert SHOP_KEY not in log


def test_limited_key_reaches_only_its_collections_over_grpc(cluster):
    metadata = get_metadata(SHOP_KEY)
    with open_stub(cluster.get_client()) as stub:
        assert stub.ListCollections(messages.Empty(), metadata=metadata).collections == ["shoes"]
        for method in messages.DESCRIPTOR.services_by_name["VectorSearch"].methods:
            fields = set(method.input_type.fields_by_name) & {"collection", "alias"}
            if fields:
                request = getattr(messages, method.input_type.name)(
                    **dict.fromkeys(fields, "secret")
                )
                with expect_error("PERMISSION_DENIED"):
                    getattr(stub, method.name)(request, metadata=metadata)
        with expect_error("PERMISSION_DENIED"):
            request = messages.AliasRequest(alias="current", collection="secret")
            stub.SetAlias(request, metadata=metadata)
        requests = [
            messages.StreamRequest(**{kind: {"collection": "secret"}})
            for kind in ("search", "upsert", "delete")
        ]
        responses = stub.Stream(iter(requests), metadata=metadata)
        assert ["no access" in response.error.message for response in responses] == [True] * 3


def test_read_only_key_makes_a_backup_and_cancels_no_other_job(cluster, monkeypatch, tmp_path):
    admin, reader = get_client(cluster, ADMIN_KEY), get_client(cluster, READER_KEY)
    monkeypatch.setenv("SIVF_API_KEY", READER_KEY)
    run_client_command("backup", Collection(reader, "current"), tmp_path / "backup")
    jobs = admin.call("GET", "/v1/jobs?collection=shoes")["jobs"]
    assert "downloading" not in {job["state"] for job in jobs}
    job_path = f"/v1/jobs/{Collection(admin, 'shoes').post('imports')['job_id']}"
    assert_error(reader.send("DELETE", job_path), 403, "PERMISSION_DENIED")
    assert_error(reader.send("POST", f"{job_path}/renew"), 403, "PERMISSION_DENIED")
    assert reader.call("GET", job_path)["state"] == "uploading"


def test_limited_key_keeps_only_its_own_jobs_after_a_switch(cluster):
    admin, reader = get_client(cluster, ADMIN_KEY), get_client(cluster, READER_KEY)
    own_path, other_path = (
        f"/v1/jobs/{Collection(client, name).post('backups')['job_id']}"
        for client, name in ((reader, "current"), (admin, "shoes"))
    )
    reader.call("GET", other_path)
    admin.call("PUT", "/v1/aliases/current", {"collection": "secret"})
    try:
        reader.call("POST", f"{own_path}/renew")
        reader.call("DELETE", own_path)
        assert_error(reader.send("GET", other_path), 403, "PERMISSION_DENIED")
    finally:
        admin.call("PUT", "/v1/aliases/current", {"collection": "shoes"})
        admin.call("DELETE", other_path)


@pytest.mark.parametrize("kind", ["aliases", "collections"])
def test_key_for_a_reused_name_reaches_no_job_of_the_deleted_alias(cluster, kind):
    admin, reader = get_client(cluster, ADMIN_KEY), get_client(cluster, READER_KEY)
    job_path = f"/v1/jobs/{Collection(admin, 'current').post('backups')['job_id']}"
    reader.call("GET", job_path)
    admin.call("DELETE", "/v1/aliases/current")
    body = {"collection": "secret"} if kind == "aliases" else {"dimension": 2}
    admin.call("PUT", f"/v1/{kind}/current", body)
    try:
        assert_error(reader.send("GET", f"{job_path}/parts/0"), 403, "PERMISSION_DENIED")
        for method in ("GET", "DELETE"):
            assert_error(reader.send(method, job_path), 403, "PERMISSION_DENIED")
    finally:
        admin.call("DELETE", f"/v1/{kind}/current")
        admin.call("PUT", "/v1/aliases/current", {"collection": "shoes"})
        admin.send("DELETE", job_path)


@pytest.mark.parametrize("invalid_line", ["a line with an error", f"// {KEY_LINES[3]}"])
def test_syntax_error_does_not_prevent_a_revocation(cluster, key_file, invalid_line):
    def wait_for_reader_status(status):
        client = get_client(cluster, READER_KEY)
        wait_until(lambda: client.send("GET", "/v1/cluster").status == status, f"status {status}")

    try:
        key_file.write_text("\n".join([*KEY_LINES[:3], invalid_line]))
        wait_for_reader_status(401)
        for key in (ADMIN_KEY, SHOP_KEY):
            get_client(cluster, key).call("GET", "/v1/cluster")
    finally:
        key_file.write_text("\n".join(KEY_LINES))
        wait_for_reader_status(200)


def test_nodes_follow_the_key_file_without_a_restart(cluster, key_file):
    new_key = "D-0123456789abcdef"

    def wait_for_status(api_key, status):
        client = get_client(cluster, api_key)
        wait_until(lambda: client.send("GET", "/v1/cluster").status == status, f"status {status}")

    requests = queue.SimpleQueue()
    request = messages.StreamRequest(delete={"collection": "shoes", "ids": [9]})
    with open_stub(cluster.get_client()) as stub:
        responses = stub.Stream(iter(requests.get, None), metadata=get_metadata(SHOP_KEY))
        try:
            requests.put(request)
            assert next(responses).HasField("write")
            key_file.write_text(f"{KEY_LINES[1]}\nnew read-only * {new_key}\n")
            wait_for_status(new_key, 200)
            wait_for_status(SHOP_KEY, 401)
            requests.put(request)
            with expect_error("UNAUTHENTICATED"):
                next(responses)

            error_count = cluster.read_log("n0").count("keys remain unchanged")
            key_file.write_text(f"{new_key} in the wrong column")
            wait_until(
                lambda: cluster.read_log("n0").count("keys remain unchanged") > error_count,
                "the log has an error",
            )
            wait_for_status(new_key, 200)
            assert new_key not in cluster.read_log("n0")

            key_file.unlink()
            wait_for_status(ADMIN_KEY, 401)
            wait_for_status(None, 401)
        finally:
            requests.put(None)
            key_file.write_text("\n".join(KEY_LINES))
            wait_for_status(SHOP_KEY, 200)
