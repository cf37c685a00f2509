"""The dashboard in a headless Chromium. A test leaves a screenshot in its temporary directory."""

import contextlib
import json
import re
import subprocess
from collections.abc import Iterator

import numpy as np
import pytest
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from support.client import get_hits
from support.cluster import BINARY
from support.http_proxy import HttpProxy
from support.oracle import generate_vectors
from support.ports import reserve_ports
from support.waiting import wait_until
from support.workload import DIMENSION, import_vectors, populate_collection

ALL_ROLES = "coordinator, worker, log, controller"
MARKUP = "<img/src=x/onerror=alert(1)>&amp;<b>bold</b>"
DELAY_FIRST_SEARCH_SCRIPT = """
const originalFetch = window.fetch;
window.fetch = async (path, options) => {
  if (!String(path).endsWith("/search")) return originalFetch(path, options);
  window.fetch = originalFetch;
  const response = await originalFetch(path, options);
  const text = await response.text();
  await new Promise((resolve) => (window.deliverResponse = resolve));
  return new Response(text, response);
};
"""


class Dashboard:
    def __init__(self, browser: webdriver.Chrome) -> None:
        self.browser = browser

    def get_text(self, element_id: str) -> str:
        return self.browser.find_element(By.ID, element_id).text

    def get_rows(self, table_id: str) -> list[list[str]]:
        """Returns the cells below the heading, read at one instant."""
        return self.browser.execute_script(
            "return [...document.getElementById(arguments[0]).rows].slice(1)"
            ".map((row) => [...row.cells].map((cell) => cell.textContent))",
            table_id,
        )

    def submit_search(self, request: dict, row_id: str = "") -> None:
        for element_id, text in (("request", json.dumps(request)), ("row-id", row_id)):
            field = self.browser.find_element(By.ID, element_id)
            field.clear()
            field.send_keys(text)
        self.browser.find_element(By.ID, "search").click()

    def wait_for_text(self, element_id: str, text: str) -> None:
        wait_until(lambda: text in self.get_text(element_id), f"#{element_id} shows {text!r}")

    def wait_for_rows(self, table_id: str, columns: list[int], expected: list[list[str]]) -> None:
        """The tables of a collection are empty while the page requests its description."""
        wait_until(
            lambda: [[row[i] for i in columns] for row in self.get_rows(table_id)] == expected,
            f"columns {columns} of #{table_id} show {expected}",
        )


@pytest.fixture
def dashboard(tmp_path) -> Iterator[Dashboard]:
    options = webdriver.ChromeOptions()
    # Chromium's sandbox does not start as root, which containers usually are.
    for argument in ("--headless", "--no-sandbox", "--disable-dev-shm-usage"):
        options.add_argument(argument)
    options.add_argument("--window-size=1200,1000")
    # Only the nodes' address resolves, so the page cannot depend on another host.
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    # Chromium has no option for a CA file.
    options.accept_insecure_certs = True
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    with webdriver.Chrome(options, webdriver.ChromeService("/usr/bin/chromedriver")) as browser:
        yield Dashboard(browser)
        browser.save_screenshot(tmp_path / "dashboard.png")
        # The tests cause error responses, but no exception or policy violation.
        assert [entry for entry in browser.get_log("browser") if entry["source"] != "network"] == []


def test_dashboard_follows_the_cluster(start_cluster, dashboard):
    cluster = start_cluster(serve_arguments=("--repair-delay-s", 3600))
    collection = cluster.get_collection("items")
    dashboard.browser.get(collection.client.endpoint)
    dashboard.wait_for_text("summary", "node n0 · 3 of 3 nodes live")
    assert dashboard.get_rows("nodes") == [
        [name, "active", f"127.0.0.1:{cluster.port + 10 * index}", ALL_ROLES]
        for index, name in enumerate(cluster.node_ids)
    ]

    populate_collection(collection, 3)
    vectors = generate_vectors(100, DIMENSION, seed=1)
    import_vectors(collection, vectors, "--first-id", 5000, centroids=vectors[:4])
    dashboard.wait_for_text("settings", "3,100 rows")
    dashboard.wait_for_rows("fingerprints", [1, 2], [["3", "3,000"], ["1", "100"]])
    expected_rows = [
        [segment["segment_id"], segment["fingerprint"][:12], ", ".join(segment["node_ids"])]
        for segment in collection.describe()["segments"]
    ]
    dashboard.wait_for_rows("segments", [0, 3, 4], expected_rows)

    def is_latency_shown() -> bool:
        collection.search(vectors[0])
        rows = {row[0]: row[2:] for row in dashboard.get_rows("latencies")}
        return "search stage: main_round" in rows and "search" in rows

    wait_until(is_latency_shown, "the latency of searches is shown")
    for row in dashboard.get_rows("latencies"):
        assert 0 < float(row[2].replace(",", "")) <= float(row[3].replace(",", ""))
    assert dashboard.browser.find_element(By.ID, "chart-p99").get_attribute("d").startswith("M")
    wait_until(
        lambda: re.fullmatch(r"[01]\.\d{3} \(\d+\)", dashboard.get_rows("collections")[0][4]),
        "the measured recall is shown",
    )

    cluster.kill("n2")
    dashboard.wait_for_text("summary", "2 of 3 nodes live")
    assert dashboard.get_rows("nodes")[0][:2] == ["n2", "down"]
    dashboard.wait_for_text("collections", "under-replicated")

    cluster.kill("n0")
    dashboard.wait_for_text("cluster-error", "Failed to fetch")
    cluster.start()
    dashboard.wait_for_text("summary", "3 of 3 nodes live")
    wait_until(lambda: dashboard.get_text("cluster-error") == "", "the error disappears")
    assert "-" not in dashboard.get_text("rates")


def test_dashboard_shows_the_schema_and_the_jobs(start_cluster, dashboard):
    collection = start_cluster().get_collection("items")
    collection.create(2, attributes={"tags": "keyword[]"})
    job_id = collection.post("imports")["job_id"]
    dashboard.browser.get(collection.client.endpoint)
    dashboard.wait_for_text("schema", "Attributes: tags: keyword[]")
    dashboard.wait_for_rows("jobs", [0, 1], [[job_id, "import"]])
    collection.client.call("DELETE", f"/v1/jobs/{job_id}")
    dashboard.wait_for_rows("jobs", [0, 2, 3], [[job_id, "failed", "the job was cancelled"]])


def test_console_searches_and_shows_user_text_as_text(start_cluster, dashboard, tmp_path):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    collection.create(
        2,
        attributes={
            "title": "keyword",
            "serial": "integer",
            "price": "float32",
            "time": "timestamp",
        },
    )
    attributes = {
        "serial": 2**62 + 1,
        "title": MARKUP,
        "price": 4.099999904632568,
        "time": "2026-06-01T12:00:00Z",
    }
    rows = [{"id": str(2**64 - 1), "vector": [1, 2], "attributes": attributes}]
    collection.post("upsert", rows=[*rows, {"id": "7", "vector": [1, 2.5]}])
    with contextlib.ExitStack() as stack:
        port = reserve_ports(2, stack)
        command = [BINARY, "serve", "--node-id", MARKUP, "--data-dir", tmp_path / "gateway"]
        command += ["--etcd-endpoints", f"http://127.0.0.1:{cluster.port + 8}", "--threads", "1"]
        command += ["--http-address", f"127.0.0.1:{port}", "--rpc-address", f"127.0.0.1:{port + 1}"]
        process = stack.enter_context(subprocess.Popen([*command, "--roles", "coordinator"]))
        stack.callback(process.kill)
        dashboard.browser.get(collection.client.endpoint)
        dashboard.wait_for_text("nodes", MARKUP)
    dashboard.wait_for_text("settings", "2 rows")

    dashboard.submit_search({"vector": [1, 3]})
    dashboard.wait_for_text("search-stats", "top 2 in")
    hits = [(int(row[0]), float(row[1])) for row in dashboard.get_rows("hits")]
    assert hits == get_hits(collection.search(np.array([1, 3])))

    dashboard.submit_search({MARKUP: 1})
    dashboard.wait_for_text("search-error", MARKUP)
    assert dashboard.get_rows("hits") == []
    dashboard.submit_search({}, row_id="8")
    dashboard.wait_for_text("search-error", "collection items has no row 8")

    request = {"include_attributes": True, "filter": {"field": "serial", "eq": 2**62 + 1}}
    dashboard.submit_search(request, row_id="7")
    dashboard.wait_for_text("search-stats", "top 1 in")
    [(row_id, distance, text)] = dashboard.get_rows("hits")
    assert (row_id, distance, json.loads(text)) == (rows[0]["id"], "0.25", attributes)
    assert dashboard.browser.find_elements(By.CSS_SELECTOR, "img, b") == []


@pytest.mark.parametrize("first_request", [{"vector": [0, 0], "k": 1}, {"vector": [0]}])
def test_console_ignores_the_late_response_of_an_earlier_search(
    collection, dashboard, first_request
):
    collection.create(2)
    collection.upsert([1, 2], [[0.0, 0.0], [9.0, 9.0]])
    dashboard.browser.get(collection.client.endpoint)
    wait_until(
        lambda: dashboard.browser.find_elements(By.CSS_SELECTOR, f"[value='{collection.name}']"),
        "the page lists the collection",
    )
    Select(dashboard.browser.find_element(By.ID, "collection")).select_by_value(collection.name)
    dashboard.browser.execute_script(DELAY_FIRST_SEARCH_SCRIPT)
    dashboard.submit_search(first_request)
    wait_until(
        lambda: dashboard.browser.execute_script("return 'deliverResponse' in window"),
        "the first response is withheld",
    )
    dashboard.submit_search({"vector": [9, 9], "k": 1})
    dashboard.wait_for_rows("hits", [0], [["2"]])
    # The timeout runs after all continuations of the response.
    dashboard.browser.execute_async_script("deliverResponse(); setTimeout(arguments[0], 100)")
    assert [row[0] for row in dashboard.get_rows("hits")] == ["2"]
    assert dashboard.get_text("search-error") == ""


def test_dashboard_asks_for_an_api_key(start_cluster, dashboard):
    cluster = start_cluster(is_secure=True)
    collection = cluster.get_collection("items")
    collection.create(2)
    collection.upsert([7], [[1.0, 2.0]])
    dashboard.browser.get(collection.client.endpoint)
    dashboard.wait_for_text("cluster-error", "no API key")
    assert dashboard.get_rows("nodes") == []

    key_field = dashboard.browser.find_element(By.ID, "api-key")
    key_field.send_keys("wrong")
    dashboard.wait_for_text("cluster-error", "the API key is invalid")
    key_field.clear()
    key_field.send_keys((cluster.credentials_directory / "read-only.key").read_text())
    dashboard.wait_for_text("settings", "dimension 2")
    dashboard.submit_search({"vector": [1, 3]})
    dashboard.wait_for_text("search-stats", "top 1")
    assert dashboard.get_rows("hits") == [["7", "1", ""]]


def test_dashboard_shows_the_collections_of_a_limited_key(start_cluster, dashboard):
    cluster = start_cluster(is_secure=True)
    collection = cluster.get_collection("items")
    collection.create(2)
    key = "limited-key-0123456789"
    key_path = cluster.credentials_directory / "hosts/127.0.0.1/named.keys"
    key_path.write_text(f"shop read-only items {key}\n")
    dashboard.browser.get(collection.client.endpoint)
    dashboard.wait_for_text("cluster-error", "no API key")
    dashboard.browser.find_element(By.ID, "api-key").send_keys(key)
    dashboard.wait_for_text("settings", "dimension 2")
    dashboard.wait_for_text("metrics-error", "is limited to some collections")


def test_dashboard_works_below_a_path_prefix(collection, dashboard):
    collection.create(DIMENSION)
    with HttpProxy(collection.client, path_prefix="/sivf") as proxy:
        dashboard.browser.get(f"{proxy.endpoint}/")
        dashboard.wait_for_text("summary", "3 of 3 nodes live")
        wait_until(
            lambda: any(path.startswith("/v1/collections/") for path, _ in proxy.requests),
            "the page requests a collection",
        )
        link = dashboard.browser.find_element(By.ID, "metrics-link")
        assert link.get_property("href") == f"{proxy.endpoint}/metrics"
