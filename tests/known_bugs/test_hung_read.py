"""A restarted controller whose `open` of one log file never returns."""

import os

import numpy as np
import pytest

from support.deployment import get_host_index
from support.known_issues import HAS_TRIGGER, KnownIssueError, mark_known_issue
from support.waiting import poll_until, wait_until

JOB_TIMEOUT_S = 45


@pytest.fixture
def serve_arguments() -> list[str]:
    return ["--repair-delay-s", "3", "--local-etcd-endpoint", "none"]


# On a slow machine, the controller's lease can expire during its restart.
@mark_known_issue("A hung disk read can stall a collection's jobs", is_strict=False)
def test_jobs_continue_while_a_log_read_of_the_controller_hangs(deployment, start_process):
    deployment.get_collection("items", 0).create(2)
    controller_id = deployment.get_client(0).call("GET", "/v1/cluster")["controller_node_id"]
    controller_index = get_host_index(controller_id)
    collection = deployment.get_collection("items", (controller_index + 1) % 3)
    log_pattern = f"{controller_id}/logs/*/log-*"
    path = min(wait_until(lambda: list(deployment.directory.glob(log_pattern)), log_pattern))

    deployment.kill_hosts(controller_index, prefix="n")
    if HAS_TRIGGER:
        path.unlink()
        os.mkfifo(path)
    start_process(controller_id)
    collection.upsert(range(100), np.ones((100, 2)))
    job_path = f"/v1/jobs/{collection.post('compact', wait=False)['job_id']}?wait_ms=1000"

    def get_job_state() -> str:
        return collection.client.call("GET", job_path)["state"]

    if not poll_until(lambda: get_job_state() == "succeeded", JOB_TIMEOUT_S):
        raise KnownIssueError(f"the compaction is {get_job_state()} after {JOB_TIMEOUT_S} s")
