"""Before an upgrade has ended, an import publishes the rows of another part file of equal size.

Trigger: n2 runs release 0695b4c, so parts have no checksum seed. Two imports each upload one part
of 1,000 rows to n0. While n0 is stopped, the contents of the two files are swapped. The second
import is cancelled, and the first is committed.
Observed: the first import succeeds, with none of its own rows and all rows of the cancelled one.
Expected: it fails and publishes nothing, or publishes its own rows.
"""

import os

import numpy as np
from known_bug_support import Cluster, ViolationError, encode_part, run_script


def check(directory, options):
    cluster = Cluster(directory)
    cluster.binaries["n2"] = os.environ["SIVF_PREVIOUS_BINARY"]
    cluster.start_all()
    cluster.call("n0", "PUT", "items", {"dimension": 8})
    random = np.random.default_rng(1)
    job_ids = []
    for first_id in (0, 5000):
        job_ids.append(cluster.call("n0", "POST", "items/imports")["job_id"])
        part = encode_part(np.arange(first_id, first_id + 1000), random.normal(size=(1000, 8)))
        cluster.call("n0", "PUT", f"/v1/jobs/{job_ids[-1]}/parts/0", part)
    cluster.kill("n0")
    first, second = sorted(directory.glob("n0/files/*/*.part"))
    if not options.control:
        first_bytes, second_bytes = first.read_bytes(), second.read_bytes()
        first.write_bytes(second_bytes)
        second.write_bytes(first_bytes)
    cluster.start_node("n0")
    cluster.wait_until_ready()
    cluster.call("n1", "DELETE", f"/v1/jobs/{job_ids[1]}")
    cluster.request("n1", "POST", f"/v1/jobs/{job_ids[0]}/commit", {"part_count": 1})
    state = cluster.wait_for_job("n1", job_ids[0])["state"]
    own_count = len(cluster.get_row_ids("n1", "items", range(1000)))
    foreign_count = len(cluster.get_row_ids("n1", "items", range(5000, 6000)))
    summary = (
        f"the import {state} with {own_count} of its 1000 rows and {foreign_count} of the "
        "cancelled import"
    )
    if foreign_count or own_count != (1000 if state == "succeeded" else 0):
        raise ViolationError(summary)
    return summary


run_script(check)
