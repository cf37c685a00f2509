"""A growing history of etcd, a stalled leader, and a missing member."""

import base64
import contextlib
import json
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.client import CONNECTION_ERRORS
from support.cluster import run_sivf
from support.deployment import HOST_INDEXES, Deployment
from support.processes import list_child_pids
from support.waiting import poll_until, wait_until
from test_deployment import stopped_deployment  # noqa: F401
from test_etcd_members import wait_for_voters

KEY = base64.b64encode(b"witness").decode()
# A compaction is due at this revision.
REVISION_COUNT = 15_000
WRITER_COUNT = 30
ATTEMPT_TIMEOUT_S = 30


def write_revisions(deployment: Deployment) -> None:
    """Returns once etcd has REVISION_COUNT revisions."""
    revision = 0
    while revision < REVISION_COUNT:
        with (
            contextlib.closing(deployment.get_etcd_client(0).connect()) as connection,
            contextlib.suppress(*CONNECTION_ERRORS, KeyError),
        ):
            while revision < REVISION_COUNT:
                connection.request("POST", "/v3/kv/put", json.dumps({"key": KEY}))
                revision = int(json.load(connection.getresponse())["header"]["revision"])


def is_leader(deployment: Deployment, index: int) -> bool:
    with contextlib.suppress(*CONNECTION_ERRORS, KeyError):
        status = deployment.get_etcd_client(index).send("POST", "/v3/maintenance/status", {}).body
        return status["leader"] == status["header"]["member_id"]
    return False


@pytest.mark.release_only
def test_history_is_compacted_by_its_size(stopped_deployment):  # noqa: F811
    deployment = stopped_deployment
    with deployment.run_members(*HOST_INDEXES), ThreadPoolExecutor(WRITER_COUNT) as executor:
        wait_for_voters(deployment)
        list(executor.map(write_revisions, [deployment] * WRITER_COUNT))

        def read_revision(revision: int) -> bytes:
            with contextlib.suppress(*CONNECTION_ERRORS):
                request = {"key": KEY, "revision": revision}
                return deployment.get_etcd_client(0).send("POST", "/v3/kv/range", request).content
            return b""

        wait_until(lambda: b"compacted" in read_revision(REVISION_COUNT // 2), "etcd compacts")
        wait_until(lambda: b"kvs" in read_revision(REVISION_COUNT - 500), "recent values remain")


def find_leader(deployment: Deployment) -> int:
    """Waits until all members are voters. The result may be outdated at once."""
    for index in HOST_INDEXES:
        # Only a voter accepts it.
        deployment.call_etcd(index, "put", key=b"sync")
    return wait_until(
        lambda: [index for index in HOST_INDEXES if is_leader(deployment, index)],
        "etcd has a leader",
    )[0]


@contextlib.contextmanager
def stall_syncs(supervisor_pid: int) -> Iterator[Callable[[], None]]:
    """Blocks the member's syncs. Yields a function that skips the test if that has failed."""
    stall = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=600s"]
    targets = [f"--attach={pid}" for pid in list_child_pids(supervisor_pid)]
    with subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", *stall, *targets]) as tracer:

        def check_tracer() -> None:
            if tracer.poll():
                pytest.skip(f"cannot trace etcd: strace has the exit status {tracer.returncode}")

        try:
            yield check_tracer
        finally:
            tracer.kill()


def try_stalling_leader(deployment: Deployment, supervisor_pids: list[int]) -> str | None:
    """Returns the name of the leader if its supervisor stops it. It may have lost that role."""
    index = find_leader(deployment)
    with stall_syncs(supervisor_pids[index]) as check_tracer:

        def write_and_read_log() -> bool:
            check_tracer()
            deployment.call_etcd((index + 1) % len(HOST_INDEXES), "put", key=b"sync")
            log = (deployment.directory / f"etcd{index}.log").read_text()
            return "stalled as the leader" in log

        return f"etcd{index}" if poll_until(write_and_read_log, ATTEMPT_TIMEOUT_S) else None


@pytest.mark.release_only
def test_stalled_leader_is_stopped_before_it_can_revoke_leases(stopped_deployment):  # noqa: F811
    deployment = stopped_deployment
    with deployment.run_members(*HOST_INDEXES) as supervisors:
        pids = [supervisor.pid for supervisor in supervisors]
        name = wait_until(lambda: try_stalling_leader(deployment, pids), "the leader is stopped")
        deployment.wait_for_log_line(name, "starts under a new identity")
        deployment.assert_key_on_all_members(b"sync")


def test_ready_command_checks_etcd_on_a_node_without_a_local_member(stopped_deployment):  # noqa: F811
    deployment = stopped_deployment
    deployment.serve_arguments += ["--local-etcd-endpoint", "none"]
    assert deployment.start_hosts(*HOST_INDEXES) == [0, 0, 0]
    wait_for_voters(deployment)
    deployment.kill_hosts(2, prefix="etcd")
    arguments = ["ready", "--endpoint", f"http://{deployment.hosts[0]}"]
    wait_until(
        lambda: "etcd would lose its quorum" in run_sivf(*arguments, check=False).stderr,
        "`sivf ready` names the missing member",
    )
