"""A node whose disk was filled by a job does not remove the job's files after the job has ended.

Trigger: the parts of an import fill the disk of one of three nodes, the node restarts (not with
`--no-restart`), and the import is cancelled. Needs permission to mount a tmpfs.
Observed: garbage collection waits until the log replica has caught up, and the replica waits for
the space that only garbage collection would free. The parts stay, and the node is never ready
again.
Expected: the files of the cancelled job are removed within seconds, and the node becomes ready.
"""

import shutil

import numpy as np
from storage_cluster import ViolationError, encode_part, require, run_scenario, wait_until

DIMENSION = 128
PATH = "/v1/collections/items"


def run(cluster, arguments):
    vectors = np.random.default_rng(1).standard_normal((2000, DIMENSION), np.float32)
    cluster.mount_small_disk(2, 32)
    cluster.start(3)
    cluster.call(0, "PUT", PATH, {"dimension": DIMENSION})
    directory = cluster.get_data_directory(2)
    job_id = cluster.call(0, "POST", PATH + "/imports")["job_id"]
    for index in range(26 if arguments.control else 40):
        cluster.send(
            2,
            "PUT",
            f"/v1/jobs/{job_id}/parts/{index}",
            encode_part(vectors, 2000 * index + np.arange(2000)),
        )
    for begin in range(0, 2400, 4):
        cluster.upsert_rows(0, "items", range(begin, begin + 4), vectors[:4])
    print("free bytes:", shutil.disk_usage(directory).free, flush=True)
    require(
        arguments.control or shutil.disk_usage(directory).free < 1 << 20, "the disk is not full"
    )
    if not arguments.no_restart:
        cluster.stop_node(2)
        cluster.start_node(2)
        require(
            wait_until(lambda: cluster.send(2, "GET", "/livez")[0] == 200, 20), "n2 does not start"
        )
    cluster.call(0, "DELETE", f"/v1/jobs/{job_id}")

    def count_parts():
        return len(list(directory.glob("files/*/*.part")))

    if not wait_until(
        lambda: count_parts() == 0 and cluster.send(2, "GET", "/readyz")[0] == 200, 45
    ):
        raise ViolationError(
            "45 s after the cancellation, n2 reports the job as "
            f"{cluster.wait_for_job(2, job_id, 1)['state']} "
            f"but keeps {count_parts()} of its parts; /readyz: {cluster.send(2, 'GET', '/readyz')}"
        )
    return "the parts were removed and the node is ready"


run_scenario(run, lambda parser: parser.add_argument("--no-restart", action="store_true"))
