"""A delayed attempt of the `PUT` of `sivf restore` creates the collection again after its drop.

A proxy closes the connection of the first `PUT`, and forwards
that request after the restore and a drop. `--control` never forwards it.
"""

import http.server
import json
import subprocess
import threading

from operations_cluster import (
    BINARY,
    IS_CONTROL,
    HarnessError,
    back_up_collection,
    create_collection,
    run_scenario,
)

PATH = "/v1/collections/restored"


def start_proxy(cluster, delayed_bodies):
    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if (self.command, self.path) == ("PUT", PATH) and not delayed_bodies:
                delayed_bodies.append(body)
                return
            status, response = cluster.call(0, self.command, self.path, body, 60)
            data = response if isinstance(response, bytes) else json.dumps(response).encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(data)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(data)

        do_GET = do_POST = do_PUT = forward_request  # noqa: N815

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def run_restore(cluster):
    cluster.start_machines(range(3))
    create_collection(cluster, "source", 100)
    directory = back_up_collection(cluster, "source", "backup")
    delayed_bodies = []
    endpoint = start_proxy(cluster, delayed_bodies)
    result = subprocess.run(
        [BINARY, "restore", "--collection", "restored", directory, "--endpoint", endpoint],
        capture_output=True,
        timeout=60,
    )
    if result.returncode != 0 or not delayed_bodies:
        raise HarnessError(f"sivf restore did not repeat its PUT: {result}")
    cluster.call_checked(0, "DELETE", PATH)
    if not IS_CONTROL:
        cluster.call(0, "PUT", PATH, delayed_bodies[0])
    status, _ = cluster.call(0, "GET", PATH)
    return status == 404, f"GET of the dropped collection returned {status}"


if __name__ == "__main__":
    run_scenario(run_restore)
