"""Holds /openapi.json against the server.

To document a new route, add its operation to src/api/openapi.json, with `examples` in the schema
of its request body. The tests then call it. A new field needs one line in its schema.
"""

import json
import re
import struct
import uuid
from pathlib import Path

import pytest
from jsonschema import Draft202012Validator
from openapi_spec_validator import validate

from support.client import BRUTE_FORCE, RETRYABLE_STATUSES, Client, Collection, Json, Response
from support.cluster import Cluster
from support.waiting import wait_until
from support.workload import DIMENSION

SOURCE_DIRECTORY = Path(__file__).parents[1] / "src/api"
DOCUMENT = json.loads((SOURCE_DIRECTORY / "openapi.json").read_text())
SCHEMAS = DOCUMENT["components"]["schemas"]
OPERATIONS = {
    (method.upper(), path): operation
    for path, item in DOCUMENT["paths"].items()
    for method, operation in item.items()
    if method != "parameters"
}
JSON_TYPE = "application/json"
COLLECTION_PATH = "/v1/collections/{name}"
ALIAS_PATH = "/v1/aliases/{alias}"
CENTROID_PART = struct.pack("<II3f", 1, 3, 1, 2, 3)
ROW_PART = CENTROID_PART + struct.pack("<Q", 8) + b'[{"category": "bags"}]'
BINARY_EXAMPLES = {"addRowPart": ROW_PART, "addCentroidPart": CENTROID_PART}


def resolve_reference(value: Json) -> Json:
    if "$ref" not in value:
        return value
    _, _, kind, name = value["$ref"].split("/")
    return DOCUMENT["components"][kind][name]


def forbid_undocumented_fields(value):
    """The document lets responses gain fields, but this server must send none that it omits."""
    if isinstance(value, list):
        return list(map(forbid_undocumented_fields, value))
    if not isinstance(value, dict):
        return value
    schema = {key: forbid_undocumented_fields(item) for key, item in value.items()}
    return {"additionalProperties": False, **schema} if "properties" in value else schema


def assert_valid(instance, schema: Json) -> None:
    root = forbid_undocumented_fields({**schema, "components": {"schemas": SCHEMAS}})
    Draft202012Validator(root).validate(instance)


def assert_documented(method: str, path: str, response: Response) -> None:
    responses = OPERATIONS[method, path]["responses"]
    documented = resolve_reference(responses.get(str(response.status), responses["default"]))
    media_type = response.headers.get_content_type()
    assert media_type in documented["content"]
    if media_type == JSON_TYPE:
        assert_valid(response.body, documented["content"][media_type]["schema"])


def get_request_schema(method: str, path: str) -> Json | None:
    content = OPERATIONS[method, path].get("requestBody", {}).get("content", {})
    return resolve_reference(content[JSON_TYPE]["schema"]) if JSON_TYPE in content else None


def get_example(method: str, path: str) -> Json | bytes | None:
    if (schema := get_request_schema(method, path)) is None:
        return BINARY_EXAMPLES.get(OPERATIONS[method, path]["operationId"])
    assert_valid(schema["examples"][0], schema)
    return schema["examples"][0]


def send_checked(client: Client, method: str, path: str, body=None, **parameters) -> Response:
    """Repeats a request while it gets a retryable status, and validates every response."""

    def try_send() -> Response | None:
        response = client.send(method, path.format(**parameters), body)
        assert_documented(method, path, response)
        return None if response.status in RETRYABLE_STATUSES else response

    return wait_until(try_send, f"{method} {path}")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Not the shared cluster, because the examples change nodes and run a recovery."""
    with Cluster(tmp_path_factory.mktemp("openapi")) as cluster:
        yield cluster


@pytest.fixture
def example_collection(cluster):
    """The collection and the rows of the document's examples, in a segment."""
    collection = cluster.get_collection(f"test_{uuid.uuid4().hex}")
    collection.create(**get_example("PUT", COLLECTION_PATH))
    collection.post("upsert", **get_example("POST", f"{COLLECTION_PATH}/upsert"))
    collection.post("compact")
    yield collection
    collection.client.send("DELETE", collection.path)


def start_import(collection: Collection) -> str:
    job_id = collection.post("imports")["job_id"]
    collection.client.call("PUT", f"/v1/jobs/{job_id}/parts/0", ROW_PART)
    return job_id


def test_server_serves_the_document_and_it_is_valid(cluster):
    served = cluster.get_client().call("GET", "/openapi.json")
    assert served == DOCUMENT
    validate(served)


def test_document_lists_exactly_the_routes_of_the_source():
    source = (SOURCE_DIRECTORY / "http/routes.cc").read_text()
    assert set(re.findall(r'\{"([A-Z]+)",\s*"(/[^"]*)"', source)) == OPERATIONS.keys()


@pytest.mark.parametrize("path", DOCUMENT["paths"])
def test_server_allows_exactly_the_documented_methods(cluster, path):
    response = cluster.get_client().send(
        "OPTIONS", path.format(name="a", alias="a", job_id="a", index=0, file="a")
    )
    assert response.status == 405
    expected = {method for method, other_path in OPERATIONS if other_path == path}
    assert set(response.headers["Allow"].split(", ")) == expected


@pytest.mark.parametrize(("method", "path"), OPERATIONS)
def test_example_succeeds_with_a_documented_response(example_collection, method, path):
    parameters = {"name": example_collection.name, "index": 0, "file": "main.js"}
    if path.endswith("/complete") or (method == "GET" and path.endswith("parts/{index}")):
        parameters["job_id"] = example_collection.post("backups")["job_id"]
    else:
        parameters["job_id"] = start_import(example_collection)
    body = get_example(method, path)
    if "{alias}" in path:
        parameters["alias"] = f"{example_collection.name}_alias"
        target = {"collection": example_collection.name}
        example_collection.client.call("PUT", ALIAS_PATH.format(**parameters), target)
        body = target if method == "PUT" else body
    response = send_checked(example_collection.client, method, path, body, **parameters)
    assert response.status == 200, response.content


@pytest.mark.parametrize(
    ("method", "path"), [key for key in OPERATIONS if get_request_schema(*key)]
)
def test_server_accepts_exactly_the_documented_request_fields(cluster, method, path):
    response = send_checked(
        cluster.get_client(), method, path, {"?": 0}, name="a", alias="a", job_id="a"
    )
    assert response.status == 400
    accepted = response.body["error"]["message"].partition("expected one of: ")[2].split(", ")
    assert set(accepted) == get_request_schema(method, path)["properties"].keys()


@pytest.mark.parametrize(("method", "path"), [key for key in OPERATIONS if "{" in key[1]])
def test_absent_resource_yields_a_documented_error(cluster, method, path):
    prepares_name = (method, path) in (("PUT", COLLECTION_PATH), ("POST", f"{ALIAS_PATH}/sessions"))
    name = "a.b" if prepares_name else "absent"
    parameters = {"name": name, "alias": name, "job_id": "a", "index": 0}
    body = get_example(method, path)
    response = send_checked(cluster.get_client(), method, path, body, file="a", **parameters)
    assert response.status == (400 if prepares_name else 404)


def test_failed_job_is_documented(example_collection):
    client, job_id = example_collection.client, start_import(example_collection)
    client.call("DELETE", f"/v1/jobs/{job_id}")
    response = send_checked(client, "GET", "/v1/jobs/{job_id}", job_id=job_id)
    assert response.body["error"]["code"] == "CANCELLED"


def test_refused_and_partial_searches_are_documented(outage):
    cluster, collection, _, holder_ids = outage
    path, query = f"{COLLECTION_PATH}/search", {"vector": [1] * DIMENSION, **BRUTE_FORCE}

    def has_missing_segments(allow_partial: bool) -> bool:
        response = collection.send("search", **query, allow_partial=allow_partial)
        assert_documented("POST", path, response)
        fields = response.body if allow_partial else response.body["error"]
        return bool(fields.get("missing_segment_ids"))

    with cluster.keep_paused(*holder_ids):
        wait_until(lambda: has_missing_segments(False), "a refusal lists missing segments")
        wait_until(lambda: has_missing_segments(True), "a partial result")
