"""`sivf etcd` without nodes: consent, forks, corrupt databases and small disks."""

import base64
import contextlib
import ctypes
import os
import re
import shutil
import signal
import struct
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import BinaryIO

import pytest

from support.deployment import HOST_INDEXES, Deployment, pause_supervisor
from support.disks import mount_tmpfs
from support.processes import list_child_pids
from support.waiting import wait_until
from test_deployment import stopped_deployment  # noqa: F401
from test_malformed_input import compute_crc32c

PTRACE_ATTACH = 16
VALUE = b"the original value"
# Beyond this many entries, no member joins two voters whose stores differ.
MAX_REPLAYED_ENTRY_COUNT = 5000
# Exceeds etcd's snapshot count, so that a joining member copies the database.
SNAPSHOT_WRITE_COUNT = 10_500


def get_database_path(deployment: Deployment, index: int) -> Path:
    return deployment.directory / f"etcd{index}/member/snap/db"


def store_key(deployment: Deployment, key: bytes, indexes: tuple[int, ...]) -> None:
    """Waits until the databases have the key, which also completes their earlier transactions."""
    deployment.call_etcd(indexes[0], "put", key=key, value=VALUE)
    paths = [get_database_path(deployment, index) for index in indexes]
    wait_until(lambda: all(key in path.read_bytes() for path in paths), f"{indexes} store {key!r}")


def exceed_snapshot_count(deployment: Deployment) -> None:
    with ThreadPoolExecutor(8) as executor:
        keys = [b"counter"] * SNAPSHOT_WRITE_COUNT
        list(executor.map(lambda key: deployment.call_etcd(0, "put", key=key), keys))


@pytest.fixture
def members(stopped_deployment: Deployment) -> Deployment:  # noqa: F811
    """Three stopped members. etcd1 lacks the last write, so the other two start before it."""
    with stopped_deployment.run_members(*HOST_INDEXES) as supervisors:
        wait_for_voters(stopped_deployment)
        store_key(stopped_deployment, b"first-key", HOST_INDEXES)
        # Paused supervisors neither write nor exclude etcd1.
        for supervisor in supervisors:
            supervisor.send_signal(signal.SIGSTOP)
        pause_supervisor(supervisors[1].pid)
        store_key(stopped_deployment, b"last-key", (0, 2))
    return stopped_deployment


@contextlib.contextmanager
def keep_unreaped(pid: int) -> Iterator[None]:
    """Pauses the process, and hides its exit from its parent, as a hung disk does."""
    libc = ctypes.CDLL(None, use_errno=True)
    libc.ptrace.argtypes = [ctypes.c_long] * 4
    if libc.ptrace(PTRACE_ATTACH, pid, 0, 0) != 0:
        pytest.skip(f"cannot trace a process: {os.strerror(ctypes.get_errno())}")
    try:
        os.waitpid(pid, 0)
        os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        os.kill(pid, signal.SIGKILL)
        while os.WIFSTOPPED(os.waitpid(pid, 0)[1]):
            pass


def wait_for_voters(deployment: Deployment) -> None:
    for index in HOST_INDEXES:
        deployment.wait_for_log_line(f"etcd{index}", "serves at")


def flip_bit(file: BinaryIO, text: bytes, offset: int) -> None:
    """Flips a bit `offset` bytes into each copy of `text`, since free pages have copies too."""
    file.seek(0)
    contents = file.read()
    for match in re.finditer(text, contents):
        file.seek(position := match.start() + offset)
        file.write(bytes([contents[position] ^ 1]))


def damage_database(deployment: Deployment, index: int, damage: str) -> None:
    with get_database_path(deployment, index).open("r+b") as file:
        if damage == "index":
            flip_bit(file, b"consistent_index", len(b"consistent_index") + 2)
        else:
            flip_bit(file, VALUE, 0)


def assert_member_is_rebuilt(deployment: Deployment, index: int) -> None:
    deployment.wait_for_log_line(f"etcd{index}", "its database is corrupt")
    deployment.wait_for_log_line(f"etcd{index}", "starts under a new identity")
    deployment.call_etcd((index + 1) % len(HOST_INDEXES), "put", key=b"new")
    for key in (b"last-key", b"new"):
        deployment.assert_key_on_all_members(key)
    for other in HOST_INDEXES:
        (entry,) = deployment.call_etcd(other, "range", key=b"first-key")["kvs"]
        assert base64.b64decode(entry["value"]) == VALUE
    assert deployment.list_abandoned_members() == [f"etcd{index}"]


@pytest.mark.parametrize("damage", ["index", "value"])
def test_corrupt_member_that_starts_before_the_third_is_rebuilt(members, damage):
    damage_database(members, 0, damage)
    with members.run_members(*HOST_INDEXES):
        assert_member_is_rebuilt(members, 0)


def test_member_whose_database_changes_while_it_serves_is_rebuilt(members):
    with members.run_members(*HOST_INDEXES):
        wait_for_voters(members)
        store_key(members, b"third-key", HOST_INDEXES)
        # The open file stays the same after the member has set it aside.
        with get_database_path(members, 1).open("r+b", buffering=0) as file:

            def try_damaging_database() -> bool:
                """A concurrent transaction may replace the damaged page."""
                flip_bit(file, VALUE, 0)
                return "database is corrupt" in (members.directory / "etcd1.log").read_text()

            wait_until(try_damaging_database, "etcd1 stops")
        assert_member_is_rebuilt(members, 1)


def list_log_paths(deployment: Deployment, index: int) -> list[Path]:
    return sorted(deployment.directory.glob(f"etcd{index}/member/wal/*.wal"))


def test_members_whose_logs_are_damaged_while_they_serve_are_rebuilt_in_turn(members):
    with members.run_members(*HOST_INDEXES):
        wait_for_voters(members)
        store_key(members, b"third-key", HOST_INDEXES)
        rebuilt_names = members.list_abandoned_members()
        with list_log_paths(members, 0)[0].open("r+b") as file:
            flip_bit(file, b"third-key", 0)
        list_log_paths(members, 2)[0].unlink()

        for name in ("etcd0", "etcd2"):
            members.wait_for_log_line(name, "its write-ahead log is damaged")
            members.wait_for_log_line(name, "starts under a new identity")
        members.assert_key_on_all_members(b"third-key")
        assert members.list_abandoned_members() == sorted([*rebuilt_names, "etcd0", "etcd2"])


def test_unreadable_logs_are_not_replaced_by_a_new_cluster(members):
    # Opening a link to itself fails, also for root.
    paths = [path for index in HOST_INDEXES for path in list_log_paths(members, index)]
    for path in paths:
        path.rename(path.with_suffix(".saved"))
        path.symlink_to(path)
    with members.run_members(*HOST_INDEXES):
        for index in HOST_INDEXES:
            members.wait_for_log_line(f"etcd{index}", "waits for an operator")
    for path in paths:
        path.with_suffix(".saved").replace(path)

    with members.run_members(*HOST_INDEXES):
        members.assert_key_on_all_members(b"last-key")


def test_member_that_neither_serves_nor_exits_is_excluded(members):
    with members.run_members(0, 2), members.run_member(1) as supervisor:
        wait_for_voters(members)
        wait_until(lambda: len(members.list_voter_ports(0)) == 3, "etcd1 votes")
        (child_pid,) = list_child_pids(supervisor.pid)
        with keep_unreaped(child_pid):
            for name in ("etcd0", "etcd2"):
                members.wait_for_log_line(name, "records that etcd1 is excluded")


@pytest.mark.parametrize("damage", ["index", "value"])
def test_corrupt_member_that_continues_alone_after_a_move_is_rebuilt(members, damage):
    damage_database(members, 0, damage)
    members.move_hosts(*HOST_INDEXES)
    with members.run_members(*HOST_INDEXES):
        assert_member_is_rebuilt(members, 0)


@pytest.mark.release_only
@pytest.mark.parametrize("is_overwritten", [False, True])
def test_excluded_member_joins_two_whose_stores_differ(members, is_overwritten):
    key, value = b"/sivf/item", b"a value with a checksum"
    stored = value + b"\xfd\xff\xff\xff\x0f" + struct.pack("<I", compute_crc32c(key + value))
    with members.run_members(0, 1):
        with members.run_member(2):
            wait_for_voters(members)
        with ThreadPoolExecutor(8) as executor:
            keys = [b"counter"] * MAX_REPLAYED_ENTRY_COUNT
            list(executor.map(lambda key: members.call_etcd(0, "put", key=key), keys))
        for index in (0, 1):
            members.wait_for_log_line(f"etcd{index}", "records that etcd2 is excluded")
        members.call_etcd(0, "put", key=key, value=stored)
        if is_overwritten:
            stored = b""
            members.call_etcd(0, "put", key=key, value=stored)
        for marker in (b"third-key", b"fourth-key"):
            store_key(members, marker, (0, 1))
    with get_database_path(members, 0).open("r+b") as file:
        flip_bit(file, value, 0)

    with members.run_members(0, 1):
        # Without the third machine, the quorum needs the corrupt member.
        members.wait_for_log_line("etcd0", "no third member confirms either")
        assert members.list_abandoned_members() == []
        with members.run_member(2):
            for index in (2, 0, 1):
                (entry,) = members.call_etcd(index, "range", key=key)["kvs"]
                assert base64.b64decode(entry.get("value", "")) == stored
    assert members.list_abandoned_members() == ([] if is_overwritten else ["etcd0"])


def test_member_joins_while_etcd_refuses_writes_for_its_quota(members):
    with members.run_members(0, 1):
        with members.run_member(2):
            wait_for_voters(members)
            member_id = members.call_etcd(0, "range", key=b"first-key")["header"]["member_id"]
            alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": member_id}
            members.get_etcd_client(0).call("POST", "/v3/maintenance/alarm", alarm)
        with members.run_member(2):
            members.assert_key_on_all_members(b"last-key")
    assert members.list_abandoned_members() == []


def test_consent_applies_to_one_start(members):
    consent_path = members.directory / "etcd0/accept-data-loss.used"
    with members.run_members(1, 2), members.run_member_with_consent(0):
        wait_until(consent_path.exists, "the consent expires")
    # The option is still in the service definition when the others are unreachable.
    with members.run_member_with_consent(0):
        members.wait_for_log_line("etcd0", "ignores --accept-data-loss")
        members.wait_for_log_line("etcd0", "waits for `sivf etcd` of")
    with members.run_member(0):
        members.wait_for_log_line("etcd0", "waits for `sivf etcd` of")
    with members.run_member_with_consent(0):
        members.call_etcd(0, "put", key=b"new")


def test_consent_chooses_between_two_members_that_continued_alone(members):
    for index in (0, 1):
        with members.run_member_with_consent(index):
            members.call_etcd(index, "put", key=f"written by {index}".encode())
    with members.run_members(1, 2):
        with members.run_member(0):
            for index in HOST_INDEXES:
                members.wait_for_log_line(f"etcd{index}", "etcd0 and etcd1 each continued")
        with members.run_member_with_consent(0):
            members.assert_key_on_all_members(b"written by 0")
    assert members.list_abandoned_members() == ["etcd1", "etcd2"]


def test_new_member_waits_for_the_space_of_two_log_files(members):
    directory = members.directory / "etcd2"
    shutil.rmtree(directory)
    with contextlib.ExitStack() as stack:
        mount_tmpfs(directory, "150m", stack)
        (directory / "filler").write_bytes(bytes(52 << 20))
        stack.enter_context(members.run_members(*HOST_INDEXES))
        members.wait_for_log_line("etcd2", "expected at least 134217728 for a new member")
        assert [path.name for path in directory.iterdir()] == ["filler"]
        (directory / "filler").unlink()
        members.assert_key_on_all_members(b"first-key")
