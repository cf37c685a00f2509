"""A job whose output fills the disks can never fail, so its files stay and all writes are refused
forever.

Trigger: three nodes whose disks are about 60% full, a steady writer, and one `POST /train` (an
automatic retraining, a shuffle or a large import does the same). The new generation fills the
disks. Needs permission to mount a tmpfs.
Observed: ending the job needs a log entry, and the log needs the space that only ending the job
would free. The job stays `running` beyond its 2 minutes, `DELETE /v1/jobs/ID` gets 429, and the
writes of every collection get 429 for good.
Expected: the job fails after 2 minutes or when it is cancelled, its files are removed, and writes
resume.
"""

import shutil
import threading
import time

import numpy as np
from storage_cluster import ViolationError, encode_vector, require, run_scenario, wait_until

DIMENSION = 128
ROW_COUNT = 150_000
DISK_MIB = 100
PATH = "/v1/collections/items"


def run(cluster, arguments):
    random = np.random.default_rng(1)
    for node_index in range(3):
        cluster.mount_small_disk(node_index, DISK_MIB * (3 if arguments.control else 1))
    cluster.start(3)
    cluster.call(
        0, "PUT", PATH, {"dimension": DIMENSION, "segment_rows": 5000, "layout": "row_range"}
    )
    cluster.call(0, "PUT", "/v1/collections/other", {"dimension": DIMENSION})
    vectors = random.standard_normal((ROW_COUNT, DIMENSION), np.float32)
    for begin in range(0, ROW_COUNT, 50_000):
        cluster.import_rows(
            [0, 1, 2],
            "items",
            np.arange(begin, begin + 50_000),
            vectors[begin : begin + 50_000],
            part_rows=5000,
            list_count=32,
        )
        time.sleep(2)

    def get_free_mib():
        return [
            round(shutil.disk_usage(cluster.get_data_directory(i)).free / 2**20, 2)
            for i in range(3)
        ]

    def send_upsert(name):
        rows = [
            {"id": int(i), "vector": encode_vector(vectors[i])}
            for i in random.integers(0, ROW_COUNT, 20)
        ]
        return cluster.send(0, "POST", f"/v1/collections/{name}/upsert", {"rows": rows})

    is_stopping = threading.Event()
    statuses = []

    def write_rows():
        while not is_stopping.wait(0.05):
            statuses.append(send_upsert("items")[0])

    print("free MiB before the job:", get_free_mib(), flush=True)
    require(min(get_free_mib()) > 20, "the disks are too full before the job")
    writer = threading.Thread(target=write_rows, daemon=True)
    writer.start()
    job_id = cluster.call(0, "POST", PATH + "/train", {"list_count": 64, "wait": False})["job_id"]
    job = cluster.wait_for_job(0, job_id, arguments.job_timeout_s)
    is_stopping.set()
    writer.join()
    print(
        "job:",
        job,
        "\nfree MiB:",
        get_free_mib(),
        "\nupsert statuses:",
        {status: statuses.count(status) for status in set(statuses)},
        flush=True,
    )
    cancellation = cluster.send(0, "DELETE", f"/v1/jobs/{job_id}")

    def has_recovered():
        return (
            cluster.wait_for_job(0, job_id, 1)["state"] != "running"
            and send_upsert("items")[0] == 200
        )

    if not wait_until(has_recovered, 20, 1):
        print("cancellation:", cancellation)
        raise ViolationError(
            f"after {arguments.job_timeout_s} s the job is {job['state']}, cancelling it gets "
            f"{cancellation[0]}, free MiB "
            f"are {get_free_mib()}, an upsert gets {send_upsert('items')[0]}, and one of another "
            "collection "
            f"{send_upsert('other')[0]}"
        )
    return (
        f"the job {cluster.wait_for_job(0, job_id, 1)['state']}, writes succeed, and free MiB "
        f"are {get_free_mib()}"
    )


run_scenario(
    run,
    lambda parser: parser.add_argument(
        "--job-timeout-s",
        type=int,
        default=60,
        help="time until the job is cancelled; 200 also covers its own timeout",
    ),
)
