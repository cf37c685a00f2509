"""Aliases, and the sessions of writes through them."""

import json
import uuid

import pytest

from support.client import Collection, get_hit_ids
from support.cluster import run_sivf
from support.grpc_client import expect_error, messages, open_stub
from support.metrics import scrape_metrics
from support.waiting import wait_until
from support.workload import assert_error


def create_collections(cluster):
    """Returns two collections of different dimensions, and an alias that does not exist yet."""
    prefix = f"test_{uuid.uuid4().hex}"
    old, new, alias = (cluster.get_collection(f"{prefix}_{name}") for name in ("old", "new", "a"))
    old.create(2)
    old.upsert([1, 2], [[1, 0], [2, 0]])
    new.create(3)
    new.upsert([1, 3], [[1, 0, 0], [3, 0, 0]])
    return old, new, alias


@pytest.fixture
def collections(shared_cluster):
    old, new, alias = create_collections(shared_cluster)
    yield old, new, alias
    for path in (get_alias_path(alias), old.path, new.path):
        old.client.send("DELETE", path)


def get_alias_path(alias: Collection) -> str:
    return f"/v1/aliases/{alias.name}"


def set_alias(alias: Collection, collection: Collection, **fields):
    body = {"collection": collection.name, **fields}
    return alias.client.call("PUT", get_alias_path(alias), body)


def test_every_node_follows_each_switch_at_once(shared_cluster, collections):
    old, new, alias = collections
    for index in range(12):
        target, expected_id = ((old, 2), (new, 3))[index % 2]
        writer = shared_cluster.get_collection(alias.name, f"n{index % 3}")
        assert set_alias(writer, target) == {"alias": alias.name, "collection": target.name}
        for node_id in shared_cluster.node_ids:
            reader = shared_cluster.get_collection(alias.name, node_id)
            assert get_hit_ids(reader.post("search", id=1, timeout_ms=60_000)) == [expected_id]


def test_alias_replaces_the_name_in_other_calls(collections):
    old, _, alias = collections
    client = alias.client
    set_alias(alias, old)
    alias.upsert([5], [[5, 0]])
    alias.delete([1])
    client.call("PATCH", alias.path, {"attributes": {"tags": "keyword[]"}})
    alias.post("compact")
    described = alias.create(2)  # Repeats the creation, whose settings have changed since.
    assert (described["name"], described["tail_row_count"]) == (old.name, 0)
    assert alias.describe()["name"] == old.name
    assert old.describe()["attributes"] == {"tags": "keyword[]"}
    assert [row["id"] for row in old.post("scan")["rows"]] == ["2", "5"]
    jobs = client.call("GET", f"/v1/jobs?collection={alias.name}")["jobs"]
    assert {job["collection"] for job in jobs} == {old.name}
    assert alias.name not in client.call("GET", "/v1/collections")["collections"]
    entry = {"alias": alias.name, "collection": old.name}
    assert entry in client.call("GET", "/v1/aliases")["aliases"]


def test_aliases_and_collections_share_their_names(collections):
    old, new, alias = collections
    client, path = alias.client, get_alias_path(alias)
    assert_error(client.send("PUT", path, {"collection": "absent"}), 404, "NOT_FOUND")
    assert_error(client.send("GET", path), 404, "NOT_FOUND")
    set_alias(alias, old)
    taken_path = get_alias_path(new)
    assert_error(client.send("PUT", taken_path, {"collection": old.name}), 409, "ALREADY_EXISTS")
    assert_error(client.send("DELETE", taken_path), 404, "NOT_FOUND")
    assert_error(client.send("PUT", path, {"collection": alias.name}), 400, "INVALID_ARGUMENT")
    assert_error(client.send("PUT", alias.path, {"dimension": 1}), 409, "ALREADY_EXISTS")
    assert old.describe()["row_count"] == new.describe()["row_count"] == 2

    client.call("DELETE", old.path)
    assert_error(alias.send("count"), 404, "NOT_FOUND")
    assert_error(client.send("PUT", alias.path, {"dimension": 1}), 409, "ALREADY_EXISTS")
    client.call("DELETE", path)
    assert alias.create(7)["dimension"] == 7
    client.call("DELETE", alias.path)


def test_drop_through_an_alias_drops_only_its_current_collection(collections):
    old, new, alias = collections
    client = alias.client
    set_alias(alias, old)
    old_session = alias.post("sessions")
    set_alias(alias, new)
    assert_error(client.send("DELETE", alias.path, old_session), 409, "ALREADY_EXISTS")
    assert old.describe()["row_count"] == new.describe()["row_count"] == 2

    new_session = alias.post("sessions")
    client.call("DELETE", alias.path, new_session)
    for path in (new.path, alias.path):
        assert_error(client.send("GET", path), 404, "NOT_FOUND")
        assert_error(client.send("DELETE", path), 404, "NOT_FOUND")
    assert client.call("GET", get_alias_path(alias))["collection"] == new.name

    # A delayed copy of the drop arrives after the next switch.
    set_alias(alias, old)
    assert_error(client.send("DELETE", alias.path, new_session), 404, "NOT_FOUND")
    assert old.describe()["row_count"] == 2
    client.call("DELETE", alias.path)
    assert_error(old.send("count"), 404, "NOT_FOUND")


def test_alias_does_not_name_a_later_collection_of_the_same_name(collections):
    old, new, alias = collections
    set_alias(alias, old)  # The creation and a switch store the target in different ways.
    for target in (old, new):
        alias.client.call("DELETE", target.path)
        target.create(5)
        assert_error(alias.send("count"), 404, "NOT_FOUND")
        assert_error(alias.client.send("DELETE", alias.path), 404, "NOT_FOUND")
        set_alias(alias, target)
        assert alias.describe()["dimension"] == 5
        set_alias(alias, new)


def test_each_read_names_the_collection_that_answered(collections):
    old, new, alias = collections
    for target, vector in ((old, [1, 0]), (new, [1, 0, 0])):
        set_alias(alias, target)
        responses = [
            alias.post("get", ids=[1]),
            alias.post("count"),
            alias.post("scan"),
            alias.post("search", id=1, timeout_ms=60_000),
            *alias.post("search_batch", vectors=[vector] * 2, timeout_ms=60_000)["results"],
        ]
        collection_ids = {response["collection_id"] for response in responses}
        options = {"timeout_ms": 60_000}
        with open_stub(alias.client) as stub:
            for response in (
                stub.Get(messages.GetRequest(collection=alias.name, ids=[1])),
                stub.Count(messages.CountRequest(collection=alias.name)),
                stub.Scan(messages.ScanRequest(collection=alias.name)),
                stub.Search(messages.SearchRequest(collection=alias.name, id=1, options=options)),
            ):
                collection_ids.add(response.collection_id)
        assert collection_ids == {alias.client.call("GET", f"{target.path}/id")["collection_id"]}


def test_drop_through_a_deleted_alias_is_not_acknowledged(collections):
    old, _, alias = collections
    set_alias(alias, old)
    session = alias.post("sessions")
    alias.client.call("DELETE", get_alias_path(alias))
    assert_error(alias.client.send("DELETE", alias.path, session), 409, "ALREADY_EXISTS")
    alias.client.call("DELETE", old.path)
    assert_error(alias.client.send("DELETE", alias.path, session), 404, "NOT_FOUND")


def test_command_fails_to_delete_a_name_that_is_no_alias(collections):
    old, _, alias = collections
    for name in (alias.name, old.name):
        result = run_sivf("alias", "delete", name, "--endpoint", old.client.endpoint, check=False)
        assert result.returncode == 1
        assert f"alias '{name}' does not exist" in result.stderr


def test_alias_has_the_health_of_its_collection_and_no_gauges(collections):
    old, _, alias = collections
    set_alias(alias, old)
    alias.post("compact")
    segment_count = len(alias.describe()["segments"])
    entries = alias.client.call("GET", "/v1/cluster")["collections"]
    (entry,) = (entry for entry in entries if entry["name"] == alias.name)
    assert entry["segment_count"] == segment_count > 0
    metrics = scrape_metrics(alias.client)
    assert metrics.get_sum("sivf_collection_segments", collection=old.name) == segment_count
    with pytest.raises(AssertionError, match="no sample"):
        metrics.get_sum("sivf_collection_segments", collection=alias.name)


def test_alias_of_a_dropped_collection_is_not_ready(collections):
    old, _, alias = collections

    def get_entry():
        entries = alias.client.call("GET", "/v1/cluster")["collections"]
        return next(entry for entry in entries if entry["name"] == alias.name)

    set_alias(alias, old)
    alias.client.call("DELETE", old.path)
    old.create(2)
    assert_error(alias.send("count"), 404, "NOT_FOUND")
    wait_until(lambda: "was dropped" in get_entry()["waiting_reason"], "the drop is reported")
    assert not get_entry()["ready"]
    status = json.loads(run_sivf("status", "--json", "--endpoint", alias.client.endpoint).stdout)
    assert not any("was dropped" in str(node["warnings"]) for node in status["nodes"])
    set_alias(alias, old)
    wait_until(lambda: get_entry()["ready"], "the alias is ready")


def test_session_stays_bound_to_its_collection(collections):
    old, new, alias = collections
    set_alias(alias, old)
    session_id = alias.post("sessions")["session_id"]

    def upsert(row_id, vector):
        rows = [{"id": row_id, "vector": vector}]
        return alias.send("upsert", rows=rows, session_id=session_id, sequence_number=row_id)

    assert upsert(10, [1, 1]).status == 200
    set_alias(alias, new)
    old.delete([10])
    assert upsert(10, [1, 1]).status == 200
    for vector in ([1, 1], [1, 1, 1]):
        assert_error(upsert(11, vector), 409, "ALREADY_EXISTS")
    identity = {"session_id": session_id, "sequence_number": 12}
    assert_error(alias.send("delete", ids=[1], **identity), 409, "ALREADY_EXISTS")
    assert_error(alias.send("compact", **identity), 409, "ALREADY_EXISTS")
    assert old.get_rows([1, 10, 11]).keys() == new.get_rows([1, 10, 11]).keys() == {1}

    old.post("delete", ids=[1], **identity)
    set_alias(alias, old)
    assert upsert(13, [1, 1]).status == 200
    # A delayed copy of the refused write arrives after the switch back.
    assert_error(upsert(11, [1, 1]), 409, "ALREADY_EXISTS")
    assert old.get_rows([1, 11, 13]).keys() == {13}


def test_repeated_change_does_not_undo_a_later_one(collections):
    old, new, alias = collections
    client, path = alias.client, get_alias_path(alias)
    for _ in ("creation", "switch"):
        session = client.call("POST", f"{path}/sessions", {})
        set_alias(alias, old, **session)
        assert client.send("PUT", path, {"collection": new.name, **session}).status != 200
        set_alias(alias, new)
        set_alias(alias, old, **session)
        assert client.call("GET", path)["collection"] == new.name
    client.call("DELETE", path, session)
    set_alias(alias, new)
    assert_error(client.send("DELETE", path, session), 404, "NOT_FOUND")
    assert client.call("GET", path)["collection"] == new.name


def test_node_that_missed_a_switch_never_serves_the_former_collection(start_cluster):
    cluster = start_cluster()
    old, new, alias = create_collections(cluster)
    set_alias(alias, old)
    paused = cluster.get_collection(alias.name, "n2")
    assert paused.describe()["name"] == old.name
    with cluster.keep_paused("n2"):
        set_alias(alias, new)
    assert paused.describe()["name"] == new.name
    cluster.stop()
    cluster.start()
    assert paused.get_rows([2, 3]).keys() == {3}


def test_grpc_and_commands_change_aliases(collections):
    old, new, alias = collections
    request = messages.AliasRequest(alias=alias.name)
    target = ["--endpoint", alias.client.endpoint]
    with open_stub(alias.client) as stub:
        session_id = stub.CreateAliasSession(request).session_id
        stub.SetAlias(
            messages.AliasRequest(alias=alias.name, collection=old.name, session_id=session_id)
        )
        output = run_sivf("alias", "get", alias.name, "--json", *target).stdout
        assert json.loads(output)["collection"] == old.name
        run_sivf("alias", "set", alias.name, new.name, *target)
        assert stub.GetAlias(request).collection == new.name
        lines = run_sivf("alias", "list", *target).stdout.splitlines()
        assert [alias.name, new.name] in map(str.split, lines)
        assert f"{alias.name} -> {new.name}" in run_sivf("status", *target).stdout
        run_sivf("alias", "delete", alias.name, *target)
        with expect_error("NOT_FOUND"):
            stub.DeleteAlias(request)
        set_alias(alias, old)
        stub.DeleteAlias(request)
    assert_error(alias.send("count"), 404, "NOT_FOUND")
