"""Conflicts between etcd members that no majority can decide; see docs/operations.md."""

import base64

from support.deployment import HOST_INDEXES
from support.known_issues import HAS_TRIGGER, KnownIssueError, mark_known_issue
from test_deployment import stopped_deployment  # noqa: F401
from test_etcd_members import (  # noqa: F401
    VALUE,
    damage_database,
    exceed_snapshot_count,
    members,
    wait_for_voters,
)


@mark_known_issue("Of two forced restarts of etcd, the earlier can win")
def test_later_forced_restart_of_one_member_keeps_its_write(members):  # noqa: F811
    with members.run_pair_with_consent():
        members.call_etcd(1, "put", key=b"earlier" if HAS_TRIGGER else b"later")
    if HAS_TRIGGER:
        with members.run_member_with_consent(0):
            members.call_etcd(0, "put", key=b"later")
    with members.run_members(*HOST_INDEXES):
        wait_for_voters(members)
        if "kvs" not in members.call_etcd(1, "range", key=b"later"):
            raise KnownIssueError("etcd lacks the write after the later forced restart")


@mark_known_issue("A wrong value in an etcd member can last")
def test_joining_members_copy_no_wrong_value(members):  # noqa: F811
    with members.run_member_with_consent(0):
        exceed_snapshot_count(members)
    if HAS_TRIGGER:
        damage_database(members, 0, "value")
    with members.run_members(*HOST_INDEXES):
        wait_for_voters(members)
        (entry,) = members.call_etcd(1, "range", key=b"first-key")["kvs"]
        if (value := base64.b64decode(entry["value"])) != VALUE:
            raise KnownIssueError(f"etcd1 has {value!r}, expected {VALUE!r}")
