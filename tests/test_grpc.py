"""The gRPC API, through a stock client and through `sivf bench`."""

import json
import math
import queue
import re
from pathlib import Path

import grpc
import numpy as np
import pytest
from google.protobuf.json_format import MessageToDict

from support.client import MAX_TIMEOUT_MS, get_hits
from support.cluster import run_sivf
from support.grpc_client import (
    expect_error,
    get_address,
    messages,
    open_channel,
    open_stub,
    services,
)
from support.oracle import generate_vectors
from support.waiting import wait_until
from support.workload import DIMENSION, populate_collection, wait_for_log_leader

ATTRIBUTE_TYPES = {"color": "keyword", "price": "float", "stock": "integer", "active": "bool"}
VALUE_KINDS = {str: "keyword", float: "number", int: "integer", bool: "boolean"}
QUERY = DIMENSION * [1.0]
INVALID_ARGUMENT_CODE = grpc.StatusCode.INVALID_ARGUMENT.value[0]


@pytest.fixture
def stub(collection):
    with open_stub(collection.client) as stub:
        yield stub


def encode_value(value):
    return {VALUE_KINDS[type(value)]: value}


def decode_values(values):
    return {name: getattr(value, value.WhichOneof("kind")) for name, value in values.items()}


def encode_filter(clause):
    """Converts a filter of the HTTP API."""
    encoders = {
        "field": str,
        "and": lambda operands: {"filters": list(map(encode_filter, operands))},
        "or": lambda operands: {"filters": list(map(encode_filter, operands))},
        "not": encode_filter,
        "in": lambda values: {"values": list(map(encode_value, values))},
    }
    return {key: encoders.get(key, encode_value)(value) for key, value in clause.items()}


def make_search(collection, vector=QUERY, **options):
    options.setdefault("timeout_ms", MAX_TIMEOUT_MS)
    return messages.SearchRequest(collection=collection.name, vector=vector, options=options)


def exchange_on_stream(stub, requests):
    """Sends the fields in `requests` on one stream, and returns the responses in their order."""
    numbered = (messages.StreamRequest(request_id=i, **fields) for i, fields in enumerate(requests))
    responses = sorted(stub.Stream(numbered), key=lambda response: response.request_id)
    assert [response.request_id for response in responses] == list(range(len(requests)))
    return responses


def assert_results_equal(response, http_result):
    assert list(zip(response.ids, response.distances, strict=True)) == get_hits(http_result)
    expected_attributes = [hit["attributes"] for hit in http_result["hits"] if "attributes" in hit]
    assert [decode_values(hit.values) for hit in response.attributes] == expected_attributes
    assert (response.partial, response.missing_segment_ids) == (False, [])
    assert response.snapshot_version >= int(http_result["snapshot_version"])
    assert response.per_segment_routing == (http_result["routing"] == "per_segment")
    for name in ("nprobe", "routing_count", "segment_count", "tail_row_count", "recall_unaudited"):
        assert getattr(response.stats, name) == http_result["stats"][name], name
    assert response.stats.worker_count > 0
    assert response.stats.scanned_row_count >= len(response.ids)
    assert response.stats.server_time_ms > 0


def upsert_catalog(stub, collection, ids):
    """Writes rows with all attributes, and returns their vectors."""
    vectors = generate_vectors(len(ids), DIMENSION, seed=ids[0])
    request = messages.UpsertRequest(collection=collection.name)
    for i, vector in zip(ids, vectors, strict=True):
        values = ["rød" if i % 3 else "blue", i % 1000 / 7, i % 5 - 2, i % 2 == 0]
        attributes = dict(zip(ATTRIBUTE_TYPES, map(encode_value, values), strict=True))
        request.rows.add(id=i, vector=vector, attributes=attributes)
    stub.Upsert(request)
    return vectors


def test_documented_example_prints_its_comments(collection, capsys):
    page = (Path(__file__).parents[1] / "docs/grpc.md").read_text()
    example = re.search(r"```python\n(.*?)```", page, re.DOTALL)[1]
    example = example.replace("127.0.0.1:7400", get_address(collection.client))
    exec(example.replace("products", collection.name), {})
    assert capsys.readouterr().out.splitlines() == re.findall("  # (.*)", example)


def test_collection_lifecycle_agrees_with_http(stub, collection):
    settings = {"dimension": DIMENSION, "list_count": 4, "segment_rows": 1000}
    settings |= {"replication_factor": 3, "auto_compaction": False, "target_recall": 0.9}
    types = {name: f"ATTRIBUTE_TYPE_{kind.upper()}" for name, kind in ATTRIBUTE_TYPES.items()}
    request = messages.CreateCollectionRequest(
        collection=collection.name,
        settings=dict(settings, metric="METRIC_DOT", layout="LAYOUT_ROW_RANGE", attributes=types),
    )
    reference = messages.CollectionRequest(collection=collection.name)

    assert stub.CreateCollection(request).settings == request.settings
    # Succeeds only if the settings are equal.
    collection.create(**settings, metric="dot", layout="row_range", attributes=ATTRIBUTE_TYPES)
    upsert_catalog(stub, collection, range(1500))
    collection.post("compact")
    upsert_catalog(stub, collection, [2000])

    def do_descriptions_agree():
        description = MessageToDict(
            stub.GetCollection(reference),
            always_print_fields_with_no_presence=True,
            preserving_proto_field_name=True,
        )
        del description["settings"]
        description["measured_recall"].setdefault("mean_recall", None)
        # Protobuf's JSON has all 64-bit integers as strings.
        actual, expected = json.loads(
            json.dumps([description, collection.describe()]), parse_int=str
        )
        return actual == {name: expected[name] for name in actual}

    wait_until(do_descriptions_agree, "both protocols describe the same snapshot")
    assert collection.name in stub.ListCollections(messages.Empty()).collections
    request.settings.dimension += 1
    with expect_error("ALREADY_EXISTS", collection.name):
        stub.CreateCollection(request)
    stub.DeleteCollection(reference)
    for method in (stub.GetCollection, stub.DeleteCollection):
        with expect_error("NOT_FOUND", collection.name):
            method(reference)


def test_repeated_creation_and_deletion_in_sessions_apply_once(stub, collection):
    reference = messages.CollectionRequest(collection=collection.name, for_creation=True)
    creation = messages.CreateCollectionRequest(
        collection=collection.name,
        settings={"dimension": 2},
        session_id=stub.CreateSession(reference).session_id,
    )
    stub.CreateCollection(creation)
    deletion = messages.CollectionRequest(
        collection=collection.name, session_id=collection.post("sessions")["session_id"]
    )
    stub.DeleteCollection(deletion)
    with expect_error("INVALID_ARGUMENT", "was dropped"):
        stub.CreateCollection(creation)
    collection.create(dimension=3)
    with expect_error("NOT_FOUND", "another collection"):
        stub.DeleteCollection(deletion)
    assert collection.describe()["dimension"] == 3


def test_rows_and_search_results_equal_those_of_http(stub, collection):
    collection.create(
        DIMENSION, attributes=ATTRIBUTE_TYPES, segment_rows=1000, auto_compaction=False
    )
    upsert_catalog(stub, collection, range(3000))
    collection.post("compact")
    tail_ids = [2**64 - 1, 5000]
    tail_vectors = upsert_catalog(stub, collection, tail_ids)

    rows = stub.Get(messages.GetRequest(collection=collection.name, ids=[9999, *tail_ids])).rows
    assert np.array([row.vector for row in rows], "f4").tobytes() == tail_vectors.tobytes()
    assert collection.post("get", ids=tail_ids)["rows"] == [
        {"id": str(row.id), "vector": row.vector, "attributes": decode_values(row.attributes)}
        for row in rows
    ]

    queries = generate_vectors(5, DIMENSION, seed=1)
    comparisons = [
        {"field": "price", "gt": 10.0, "lte": 100},
        {"field": "stock", "gte": -1, "lt": 2},
        {"or": [{"field": "color", "in": ["rød"]}, {"not": {"field": "active", "eq": True}}]},
    ]
    for options, http_options in [
        ({}, {}),
        2 * [{"k": 1000, "nprobe": 3, "include_attributes": True}],
        ({"per_segment_routing": True}, {"routing": "per_segment"}),
        ({"exact": True, "nprobe": 2**32 - 1}, {"precision": "exact", "nprobe": 2**32 - 1}),
        (
            {"k": 10_000, "filter": encode_filter({"and": comparisons})},
            {"k": 10_000, "filter": {"and": comparisons}},
        ),
    ]:
        expected = collection.search_batch(queries, **http_options)
        searches = [make_search(collection, query, **options) for query in queries]
        batch = messages.SearchBatchRequest(
            collection=collection.name,
            vectors=[{"values": query} for query in queries],
            options=searches[0].options,
        )
        streamed = exchange_on_stream(stub, [{"search": search} for search in searches])
        for responses in (
            map(stub.Search, searches),
            stub.SearchBatch(batch).results,
            [response.search for response in streamed],
        ):
            for response, http_result in zip(responses, expected, strict=True):
                assert response.ids
                assert_results_equal(response, http_result)


def test_stream_orders_reads_after_writes_and_applies_a_retry_once(stub, collection):
    collection.create(DIMENSION)
    session = stub.CreateSession(messages.CollectionRequest(collection=collection.name))
    requests = queue.SimpleQueue()
    responses = stub.Stream(iter(requests.get, None))

    def exchange(**fields):
        requests.put(messages.StreamRequest(**fields))
        return next(responses)

    def make_write(sequence_number, **fields):
        identity = {"session_id": session.session_id, "sequence_number": sequence_number}
        return {"collection": collection.name, "identity": identity, **fields}

    upsert = make_write(1, rows=[{"id": row_id, "vector": QUERY} for row_id in (1, 2, 3)])
    version = exchange(upsert=upsert).write.snapshot_version
    assert exchange(search=make_search(collection)).search.ids == [1, 2, 3]
    assert exchange(delete=make_write(2, ids=[1])).write.snapshot_version > version
    stub.Delete(messages.DeleteRequest(**make_write(3, ids=[2])))
    assert exchange(upsert=upsert).write.snapshot_version >= version
    stub.Upsert(messages.UpsertRequest(**upsert))
    assert exchange(search=make_search(collection)).search.ids == [3]
    requests.put(None)
    assert (list(responses), responses.code()) == ([], grpc.StatusCode.OK)


def test_messages_larger_than_the_flow_control_window_keep_every_bit(stub, collection):
    collection.create(1024, auto_compaction=False)
    vectors = generate_vectors(2200, 1024, seed=2)
    vectors[0, :2] = -0.0, 1e-45
    rows = [{"id": i, "vector": vector.tolist()} for i, vector in enumerate(vectors)]

    stub.Upsert(messages.UpsertRequest(collection=collection.name, rows=rows))
    response = stub.Get(messages.GetRequest(collection=collection.name, ids=range(len(rows))))

    assert np.array([row.vector[:] for row in response.rows], "f4").tobytes() == vectors.tobytes()


def test_invalid_request_is_refused_and_does_not_end_a_stream(stub, collection):
    collection.create(DIMENSION, attributes=ATTRIBUTE_TYPES)
    valid_row = {"id": 1, "vector": QUERY}

    def search(vector=QUERY, **options):
        return "search", make_search(collection, vector, **options)

    def upsert(*rows, **fields):
        rows = [valid_row, *rows]
        return "upsert", messages.UpsertRequest(collection=collection.name, rows=rows, **fields)

    def upsert_attributes(**attributes):
        return upsert({**valid_row, "attributes": attributes})

    deep_filter = leaf_filter = {"field": "stock", "eq": {"integer": 1}}
    for _ in range(32):
        deep_filter = {"not": deep_filter}
    many_values = {"field": "stock", "in": {"values": 6000 * [{"integer": 1}]}}
    cases = [
        (search([1.0]), "vector has dimension 1, expected 8"),
        (search([]), "vector has dimension 0, expected 8"),
        (search([math.nan, *QUERY[1:]]), "finite"),
        (search(k=0), "k is 0"),
        (search(k=10_001), "k is 10001"),
        (search(nprobe=0), "nprobe is 0"),
        (search(timeout_ms=60_001), "timeout_ms is 60001"),
        (search(filter={}), "filter is empty"),
        (search(filter={"field": "price"}), "filter has no operator"),
        (search(filter={"not": leaf_filter, "eq": {"integer": 1}}), "without 'field'"),
        (search(filter={"field": "price", "lt": {"number": math.nan}}), "filter.lt is nan"),
        (search(filter={"field": "size", "eq": {"integer": 1}}), "filter.field 'size'"),
        (search(filter=deep_filter), "depth"),
        (search(filter={"or": {"filters": 1024 * [leaf_filter]}}), "1024 clauses"),
        (search(filter={"or": {"filters": 2 * [many_values]}}), "10000 values"),
        (upsert({"id": 2}), "rows[1].vector has dimension 0"),
        (upsert(*10_000 * [{}]), "rows exceeds the limit of 10000 elements"),
        (upsert(identity={"sequence_number": 1}), "identity.session_id"),
        (upsert_attributes(price={}), "rows[1].attributes['price'] is empty"),
        (upsert_attributes(price={"keyword": "low"}), "rows[1].attributes.price"),
        (upsert_attributes(color={"keyword": 1025 * "x"}), "has 1025 bytes"),
        (upsert_attributes(**{"": {"integer": 1}}), "rows[1].attributes"),
        (("delete", messages.DeleteRequest(collection="a\nb")), r"name 'a\nb'"),
        (("delete", messages.DeleteRequest(ids=range(10_001))), "ids exceeds the limit"),
    ]

    requests = [dict([request]) for request, _ in cases]
    *refusals, empty, valid = exchange_on_stream(stub, [*requests, {}, dict([search()])])

    for ((kind, request), substring), refusal in zip(cases, refusals, strict=True):
        with expect_error("INVALID_ARGUMENT", substring) as raised:
            getattr(stub, kind.title())(request)
        assert refusal.error == messages.Error(
            code=INVALID_ARGUMENT_CODE, message=raised.value.details()
        )
    assert "the request is empty" in empty.error.message
    assert valid.HasField("search")
    assert collection.describe()["row_count"] == 0


def test_invalid_settings_and_batches_are_refused(stub, collection):
    for settings, substring in [
        ({"dimension": 0}, "dimension is 0"),
        ({"dimension": 4097}, "dimension is 4097"),
        ({"metric": 3}, "metric is 3"),
        ({"layout": -1}, "layout is -1"),
        ({"replication_factor": 1}, "replication_factor is 1"),
        ({"list_count": 0}, "list_count is 0"),
        ({"segment_rows": 999}, "segment_rows is 999"),
        ({"attributes": {"a": 8}}, "attributes['a'] is 8"),
        ({"attributes": {"": 0}}, "name of 0 bytes"),
    ]:
        request = {"collection": collection.name, "settings": {"dimension": 2, **settings}}
        with expect_error("INVALID_ARGUMENT", substring):
            stub.CreateCollection(messages.CreateCollectionRequest(**request))
    assert collection.name not in stub.ListCollections(messages.Empty()).collections

    collection.create(DIMENSION)
    for vectors, options, substring in [
        ([QUERY, [1.0]], {}, "vectors[1] has dimension 1"),
        (1025 * [QUERY], {}, "vectors is 1025"),
        (11 * [QUERY], {"k": 10_000, "include_attributes": True}, "110000 hits"),
    ]:
        request = {"vectors": [{"values": vector} for vector in vectors], "options": options}
        with expect_error("INVALID_ARGUMENT", substring):
            stub.SearchBatch(messages.SearchBatchRequest(collection=collection.name, **request))


def test_unusable_calls_fail_alone_on_their_connection(collection):
    with open_channel(collection.client) as channel:
        prefix = "/sivf.v1.VectorSearch/"
        list_collections = channel.unary_unary(prefix + "ListCollections")
        with expect_error("UNIMPLEMENTED", "no method"):
            channel.unary_unary(prefix + "Absent")(b"")
        with expect_error("UNIMPLEMENTED", "'gzip'"):
            list_collections(b"", compression=grpc.Compression.Gzip)
        with expect_error("INVALID_ARGUMENT", "unknown field number 1"):
            list_collections(b"\x08\x01")
        with expect_error("INVALID_ARGUMENT", "expected at most 67108864"):
            list_collections(bytes(2**26 + 1))
        with expect_error("INVALID_ARGUMENT", "several request messages"):
            channel.stream_unary(prefix + "ListCollections")(iter([b"", b""]))
        with expect_error("INVALID_ARGUMENT", "malformed"):
            list(channel.stream_stream(prefix + "Stream")(iter([b"\xff"])))
        messages.ListCollectionsResponse.FromString(list_collections(b""))


def test_unreachable_segments_are_named_in_refusals_and_partial_results(outage):
    cluster, collection, _, holder_ids = outage
    expected_ids = sorted(
        int(segment["segment_id"])
        for segment in collection.describe()["segments"]
        if set(segment["node_ids"]) <= holder_ids
    )
    strict = make_search(collection, nprobe=2**20, timeout_ms=4000)
    lenient = make_search(collection, nprobe=2**20, timeout_ms=4000, allow_partial=True)

    with open_stub(collection.client) as stub, cluster.keep_paused(*holder_ids):
        wait_for_log_leader(collection)
        unary_call = stub.Search.future(strict)
        refusal, partial = exchange_on_stream(stub, [{"search": strict}, {"search": lenient}])
        trailers = dict(unary_call.trailing_metadata())

    assert unary_call.code().name in ("UNAVAILABLE", "DEADLINE_EXCEEDED")
    assert sorted(map(int, trailers["sivf-missing-segment-ids"].split(","))) == expected_ids
    assert refusal.error.retryable
    assert sorted(refusal.error.missing_segment_ids) == expected_ids
    assert partial.search.partial
    assert sorted(partial.search.missing_segment_ids) == expected_ids


def test_deadline_and_overload_fail_only_their_calls(start_cluster):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    populate_collection(collection, 1)
    # The hits of this batch fill a node's limit for large searches.
    batch = messages.SearchBatchRequest(
        collection="items",
        vectors=100 * [{"values": QUERY}],
        options=make_search(collection, k=10_000).options,
    )

    def is_overloaded():
        call = stub.Search.future(make_search(collection, k=10_000, timeout_ms=50))
        return call.code() == grpc.StatusCode.RESOURCE_EXHAUSTED

    with open_stub(collection.client) as stub:
        # Without a log quorum, searches stay in progress.
        with cluster.keep_paused("n1", "n2"):
            with expect_error("DEADLINE_EXCEEDED"):
                stub.Get(messages.GetRequest(collection="items", ids=[1]), timeout=0.2)
            batch_call = stub.SearchBatch.future(batch)
            wait_until(is_overloaded, "a large search is refused")
        assert [len(result.ids) for result in batch_call.result().results] == 100 * [1000]


def test_secure_cluster_requires_tls_and_a_sufficient_key(start_cluster):
    cluster = start_cluster(is_secure=True)
    collection = cluster.get_collection("items")
    collection.create(DIMENSION)
    authority = grpc.ssl_channel_credentials(
        (cluster.credentials_directory / "ca.pem").read_bytes()
    )
    read_key = (cluster.credentials_directory / "read-only.key").read_text().strip()
    methods = set(messages.DESCRIPTOR.services_by_name["VectorSearch"].methods_by_name)

    def connect(key):
        credentials = authority
        if key is not None:
            token = grpc.access_token_call_credentials(key)
            credentials = grpc.composite_channel_credentials(authority, token)
        return grpc.secure_channel(get_address(collection.client), credentials)

    def find_refusals(key):
        """Returns the access error of each method that has one."""
        with connect(key) as channel:
            paths = {name: f"/sivf.v1.VectorSearch/{name}" for name in methods}
            codes = {
                name: channel.unary_unary(paths[name]).future(b"").code().name for name in methods
            }
        return {
            name: code for name, code in codes.items() if code not in ("OK", "INVALID_ARGUMENT")
        }

    def get_stream_codes(key):
        requests = [
            {"search": make_search(collection)},
            {"upsert": {"collection": "items", "rows": [{"id": 1, "vector": QUERY}]}},
            {"delete": {"collection": "items", "ids": [2]}},
        ]
        with connect(key) as channel:
            responses = exchange_on_stream(services.VectorSearchStub(channel), requests)
        return [response.error.code for response in responses]

    for key in (None, read_key + "0"):
        assert find_refusals(key) == dict.fromkeys(methods, "UNAUTHENTICATED")
    write_methods = ["CreateCollection", "DeleteCollection", "CreateSession", "Upsert", "Delete"]
    write_methods += ["Update", "AddAttributes", "SetAlias", "DeleteAlias", "CreateAliasSession"]
    assert find_refusals(read_key) == dict.fromkeys(write_methods, "PERMISSION_DENIED")
    assert get_stream_codes(read_key) == [0, *2 * [grpc.StatusCode.PERMISSION_DENIED.value[0]]]
    assert collection.get_rows([1]) == {}
    assert find_refusals(collection.client.api_key) == {}
    assert get_stream_codes(collection.client.api_key) == [0, 0, 0]
    assert collection.get_rows([1]) == {1: QUERY}
    with open_stub(collection.client) as plaintext_stub, expect_error("UNAVAILABLE"):
        plaintext_stub.ListCollections(messages.Empty())


@pytest.mark.parametrize(("protocol", "is_secure"), [("grpc", True), ("http", False)])
def test_bench_gets_right_answers_also_beside_a_dead_endpoint(start_cluster, protocol, is_secure):
    cluster = start_cluster(node_count=4, is_secure=is_secure)
    arguments = ["bench", "--rows", 2000, "--dimension", 16, "--mix", "uniform", "--json"]
    arguments += ["--rate", 50, "--write-rate", 20, "--duration", 2, "--exact-queries", 8]
    arguments += ["--protocol", protocol, "--threads", 1]
    for endpoint in cluster.get_endpoints():
        arguments += ["--endpoint", endpoint]
    if is_secure:
        arguments += ["--ca-file", cluster.credentials_directory / "ca.pem"]
        arguments += ["--api-key-file", cluster.credentials_directory / "read-write.key"]

    def run_trial(*extra_arguments):
        report = json.loads(run_sivf(*arguments, *extra_arguments).stdout)["mixes"]["uniform"]
        (trial,) = report["trials"]
        assert report["wrong_answer_count"] == 0
        # A median is null if half of the requests have failed.
        assert trial["p50_ms"] > 0
        assert trial["write_p50_ms"] > 0

    run_trial()
    cluster.kill("n3")
    run_trial("--skip-load")


def test_write_with_a_used_number_succeeds_only_with_the_same_nonce(stub, collection):
    collection.create(1)
    identity = collection.create_write_identity() | {"nonce": 2**64 - 1}
    collection.post("upsert", rows=[{"id": 1, "vector": [1]}], **identity)
    request = messages.DeleteRequest(collection=collection.name, ids=[1], identity=identity)
    stub.Delete(request)
    request.identity.nonce = 7
    with expect_error("UNKNOWN", "another nonce"):
        stub.Delete(request)
    assert list(collection.get_rows([1])) == [1]
