"""One call of the Python client acts on two collections of the same name.

Trigger: a proxy forwards the call's first request. Before the client continues, another client
drops the collection and creates it again. For a mutation the proxy also loses the response.
Observed, by --case: patch: update_settings(replication_factor=2) also lowers the NEW collection's
factor from 3. put: the retried create_collection recreates a collection after its acknowledged
drop. train, compact: the job also runs on the new collection. get, search_batch: one result has
rows of both collections.
Expected: an error, or an effect on the first collection only.
"""

import contextlib
import json
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
from known_bug_support import FIRST_PORT, HOST, Cluster, ViolationError, make_rows, run_script

sys.path.insert(0, "clients/python/src")
import sivf

ROW_COUNT = 2000
PROXY_PORT = FIRST_PORT + 50


def start_proxy(cluster, on_first_response):
    """The proxy loses the first response if `on_first_response` returns True."""
    callbacks = [on_first_response]

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, response = cluster.request("n0", self.command, self.path, body or None)
            is_preparation = self.command == "GET" or self.path.endswith("/sessions")
            if not is_preparation and callbacks and callbacks.pop()():
                return
            data = json.dumps(response).encode()
            self.send_response_only(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(data)))
            self.end_headers()
            self.wfile.write(data)

        do_GET = do_PUT = do_POST = do_PATCH = do_DELETE = forward_request  # noqa: N815

    server = ThreadingHTTPServer((HOST, PROXY_PORT), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def check(directory, options):
    cluster = Cluster(directory).start_all()
    case = options.case

    def create_collection(value):
        settings = {"dimension": 2, "replication_factor": 3, "auto_compaction": False}
        cluster.call("n1", "PUT", "items", settings)
        cluster.call("n1", "POST", "items/upsert", make_rows(range(ROW_COUNT), value))

    def replace_collection():
        if not options.control:
            cluster.call("n1", "DELETE", "items")
            if case != "put":
                create_collection(2.0)
        return case not in ("get", "search_batch")

    if case != "put":
        create_collection(1.0)
    start_proxy(cluster, replace_collection)
    client = sivf.Client(f"http://{HOST}:{PROXY_PORT}")
    items = client.get_collection("items")
    values = []
    with contextlib.suppress(sivf.SivfError):
        if case == "patch":
            items.update_settings(replication_factor=2)
        elif case == "put":
            client.create_collection("items", 2)
        elif case == "train":
            items.train(list_count=7)
        elif case == "compact":
            items.compact()
        elif case == "get":
            values = items.get(range(ROW_COUNT)).vectors[:, 1].tolist()
        elif case == "search_batch":
            values = [
                result.distances[0] ** 0.5
                for result in items.search_batch(np.zeros((2000, 2)), k=1)
            ]
    if len(set(values)) > 1:
        raise ViolationError(
            f"{case} has {values.count(1)} results of the old and {values.count(2)} of the new "
            "collection"
        )
    status, description = cluster.request("n1", "GET", "items")
    if options.control:
        return f"{case} completed on one collection"
    if case == "put":
        if status != 404:
            raise ViolationError(f"GET returns {status} after the acknowledged drop, expected 404")
    elif description["replication_factor"] != 3 or description["segments"]:
        raise ViolationError(
            f"the new collection has replication_factor {description['replication_factor']},"
            f" {len(description['segments'])} segments and model_list_count "
            f"{description['model_list_count']};"
            " expected 3, 0 and None"
        )
    return f"{case} did not act on the new collection"


run_script(check, ["patch", "put", "train", "compact", "get", "search_batch"])
