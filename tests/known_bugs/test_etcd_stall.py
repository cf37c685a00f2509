"""A stall of etcd's leader that ends before its supervisor has noticed it."""

import time

import pytest

from support.deployment import Deployment
from support.known_issues import HAS_TRIGGER, KnownIssueError, mark_known_issue
from test_etcd_maintenance import find_leader, stall_syncs

# Exceeds the 3 s of a lease.
STALL_DURATION_S = 3.5


def read_lease_ids(deployment: Deployment, index: int) -> set[str]:
    response = deployment.call_etcd(index, "range", key=b"/sivf/", range_end=b"/sivf0")
    return {entry["lease"] for entry in response.get("kvs", []) if "lease" in entry}


@pytest.mark.release_only
@mark_known_issue("A short stall of etcd's leader can expire all leases", is_strict=False)
def test_leases_outlast_a_short_stall_of_the_leader(deployment: Deployment) -> None:
    leader = find_leader(deployment)
    follower = (leader + 1) % 3
    lease_ids = read_lease_ids(deployment, follower)
    supervisor_pid = int((deployment.directory / f"etcd{leader}.pid").read_text())
    with stall_syncs(supervisor_pid) as check_tracer:
        end_time = time.monotonic() + (STALL_DURATION_S if HAS_TRIGGER else 0)
        while time.monotonic() < end_time:
            check_tracer()
            deployment.call_etcd(follower, "put", key=b"sync")
    time.sleep(2)
    if not lease_ids <= read_lease_ids(deployment, follower):
        raise KnownIssueError("a running node has lost its lease")
