"""A drain and a concurrent increase of `replication_factor` are both accepted.

No fault. Each request checks the node count without seeing the
other. `--control` sends the drain after the response of the PATCH.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from operations_cluster import IS_CONTROL, create_collection, run_scenario, upsert_rows

NODE_COUNT = 4
ATTEMPT_COUNT = 30
PATH = "/v1/collections/products"


def run_requests(cluster):
    cluster.start_machines(range(NODE_COUNT))
    create_collection(cluster, "products", 3000, auto_compaction=False)
    cluster.call_checked(0, "POST", PATH + "/train", {})

    def set_node_state(state):
        return cluster.call(1, "POST", "/v1/cluster/node_state", {"node_id": "n3", "state": state})

    with ThreadPoolExecutor(1) as pool:
        for _ in range(ATTEMPT_COUNT):
            patch = pool.submit(cluster.call, 0, "PATCH", PATH, {"replication_factor": NODE_COUNT})
            if IS_CONTROL:
                patch.result()
            if set_node_state("draining")[0] == 200 and patch.result()[0] == 200:
                break
            patch.result()
            set_node_state("active")
            cluster.call_checked(0, "PATCH", PATH, {"replication_factor": 2})
            time.sleep(0.1)
        else:
            return True, f"one request was refused in each of {ATTEMPT_COUNT} attempts"
    upsert_rows(cluster, 0, "products", range(3000, 3100))
    job_id = cluster.call_checked(0, "POST", PATH + "/compact", {"wait": False})["job_id"]
    status, output = cluster.run_command(["node", "drain", "n3"], [1], timeout_s=20)
    job = cluster.call_checked(0, "GET", f"/v1/jobs/{job_id}")
    return False, (
        f"3 active workers remain for replication_factor {NODE_COUNT}; after 20 s "
        f"the drain has exit status {status} and output {output[-60:]!r}, and a compaction is {job}"
    )


if __name__ == "__main__":
    run_scenario(run_requests)
