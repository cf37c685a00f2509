"""After the servers' upgrade, the Python client of 0.1.0 never replaces an expired session.

Trigger: a long-running program with the client of 0.1.0 (commit 246996a) is idle while others open
10,000 sessions, which expires its session. The log writes a checkpoint, and the servers are
upgraded first, as CHANGELOG.md instructs.
Observed: a new sequence number of that session now gets 500 UNKNOWN instead of 400. That client
opens a new session only after a 400, so each later upsert and delete of the object fails.
Expected: the write succeeds in a new session, as it does before the upgrade.
--control: the servers restart with release 0.1.0.
"""

import io
import os
import subprocess
import sys
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor

from operations_cluster import BINARY, IS_CONTROL, RELEASED_BINARY, encode_vector, run_scenario

PATH = "/v1/collections/products"
VECTOR = [1.0] * 1024
WRITE_COUNT = 5


def run(cluster):
    archive = subprocess.check_output(["git", "archive", "246996a", "clients/python/src"])
    tarfile.open(fileobj=io.BytesIO(archive)).extractall(cluster.directory)  # noqa: SIM115
    sys.path.insert(0, os.path.join(cluster.directory, "clients/python/src"))
    import sivf

    cluster.start_machines(range(3), RELEASED_BINARY)
    client = sivf.Client(cluster.get_endpoints(range(3)).split(","))
    collection = client.create_collection("products", dimension=len(VECTOR))
    collection.upsert([1], [VECTOR])
    with ThreadPoolExecutor(32) as pool:
        list(
            pool.map(
                lambda i: cluster.call_checked(i % 3, "POST", PATH + "/sessions"), range(10000)
            )
        )
    rows = [{"id": row_id, "vector": encode_vector(VECTOR)} for row_id in range(500)]
    for _ in range(12):  # 24 MB of log entries cause a checkpoint.
        cluster.call_checked(0, "POST", PATH + "/upsert", {"rows": rows})
    time.sleep(2)
    for index in range(3):
        cluster.stop_process(f"n{index}")
        cluster.start_node(index, RELEASED_BINARY if IS_CONTROL else BINARY)
        cluster.wait_until_ready(index)

    errors = []
    for _ in range(WRITE_COUNT):
        try:
            collection.upsert([1], [VECTOR])
        except sivf.SivfError as error:
            errors.append(str(error))
    return not errors, f"{len(errors)} of {WRITE_COUNT} upserts failed: {errors[-1:]}"


run_scenario(run)
