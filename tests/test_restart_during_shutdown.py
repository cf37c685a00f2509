"""`sivf up` while an etcd member of the local cluster is still shutting down."""

import signal
from collections.abc import Callable

import pytest

from support.cluster import Cluster
from support.processes import send_signal
from support.waiting import wait_until

MEMBER_NAMES = ("etcd0", "etcd1", "etcd2")


# In about half of the runs, the leader still forms a quorum with a restarted member.
@pytest.mark.parametrize("_run_index", range(3))
def test_up_restarts_a_member_that_exits_meanwhile(
    start_cluster: Callable[..., Cluster], _run_index: int
) -> None:
    cluster = start_cluster()
    members = [cluster.get_process(name) for name in MEMBER_NAMES]
    for name in MEMBER_NAMES:
        cluster.expect_exit(name)
    send_signal(members, signal.SIGTERM)
    # The leader tries to transfer its role for several seconds.
    wait_until(lambda: sum(member.is_running() for member in members) <= 1, "two members exit")
    cluster.start()
    cluster.get_collection("products").create(2)
