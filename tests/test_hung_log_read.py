"""A restarted controller whose `open` of one log file never returns."""

import os
from pathlib import Path

import numpy as np
import pytest

from support.deployment import HOST_INDEXES, create_deployment, get_host_index
from support.waiting import wait_until

JOB_TIMEOUT_S = 45
SERVE_ARGUMENTS = ["--threads", "2", "--repair-delay-s", "3", "--local-etcd-endpoint", "none"]


@pytest.mark.release_only
def test_jobs_continue_while_a_log_read_of_the_controller_hangs(tmp_path: Path) -> None:
    with create_deployment(tmp_path) as deployment:
        deployment.serve_arguments = SERVE_ARGUMENTS
        assert deployment.start_hosts(*HOST_INDEXES) == [0, 0, 0]
        deployment.get_collection("items", 0).create(2)
        controller_id = deployment.get_client(0).call("GET", "/v1/cluster")["controller_node_id"]
        controller_index = get_host_index(controller_id)
        collection = deployment.get_collection("items", (controller_index + 1) % 3)
        log_pattern = f"{controller_id}/logs/*/log-*"
        path = min(wait_until(lambda: list(tmp_path.glob(log_pattern)), log_pattern))

        deployment.kill_hosts(controller_index, prefix="n")
        path.unlink()
        os.mkfifo(path)
        with deployment.run_process(controller_id) as process:
            collection.upsert(range(100), np.ones((100, 2)))
            job_path = f"/v1/jobs/{collection.post('compact', wait=False)['job_id']}?wait_ms=1000"

            wait_until(
                lambda: collection.client.call("GET", job_path)["state"] == "succeeded",
                "the compaction succeeds",
                JOB_TIMEOUT_S,
            )
            assert process.poll() is None
