"""A web page of another site cannot use a cluster that has no API keys."""

import json
import subprocess

import pytest

PROTOCOLS = ["--http1.1", "--http2-prior-knowledge"]


def send_request(collection, protocol: str, action: str, headers: dict[str, str]) -> int:
    """Posts the ID 1 to `action`, and returns the status code."""
    command = ["curl", "-sS", "--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code}", protocol]
    command += [part for name in headers for part in ("-H", f"{name}: {headers[name]}")]
    url = f"{collection.client.endpoint}{collection.path}/{action}"
    return int(subprocess.check_output([*command, "-d", json.dumps({"ids": [1]}), url]))


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_request_of_another_site_is_refused_and_not_applied(collection, protocol):
    collection.create(2)
    collection.post("upsert", rows=[{"id": 1, "vector": [1, 2]}])
    for headers in [
        {"Origin": "https://other.example", "Sec-Fetch-Site": "cross-site"},
        {"Origin": "http://127.0.0.1:1", "Sec-Fetch-Site": "same-site"},
        {"Origin": "http://other.example"},
        {"Origin": "null"},
        # After DNS rebinding, the page is same-origin.
        {"Host": "other.example:7400", "Origin": "http://other.example:7400"},
        {"Host": "localhost.other.example"},
        {"Host": "127.0.0.1.other.example."},
    ]:
        assert send_request(collection, protocol, "delete", headers) == 403, headers
    assert len(collection.post("get", ids=[1])["rows"]) == 1


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_requests_of_programs_and_own_pages_are_served(collection, protocol):
    collection.create(2)
    for headers in [
        {},
        {"Origin": collection.client.endpoint},
        {"Origin": "https://proxy.example", "Sec-Fetch-Site": "same-origin"},
        {"Host": "LOCALHOST:9000", "Origin": "http://localhost:9000"},
        {"Host": "[::1]:9000"},
        {"Host": "sivf.localhost."},
    ]:
        assert send_request(collection, protocol, "get", headers) == 200, headers


def test_insecure_node_serves_any_host_name_but_no_other_site(start_cluster):
    collection = start_cluster(serve_arguments=["--insecure"]).get_collection("items")
    collection.create(2)
    headers = {"Host": "search.example"}
    assert send_request(collection, "--http1.1", "get", headers) == 200
    headers["Origin"] = "http://other.example"
    assert send_request(collection, "--http1.1", "get", headers) == 403
