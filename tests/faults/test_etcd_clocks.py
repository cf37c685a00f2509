"""Forced restarts of `sivf etcd` while a wall clock is wrong."""

from preload import preload_library

from support.deployment import HOST_INDEXES
from test_deployment import stopped_deployment  # noqa: F401
from test_etcd_members import members  # noqa: F401


def test_member_that_was_given_up_under_a_fast_clock_rolls_nothing_back(
    members,  # noqa: F811
    tmp_path,
    monkeypatch,
):
    link_path = tmp_path / "clock_offset"
    link_path.symlink_to("3600")
    with monkeypatch.context() as environment:
        preload_library("shifted_clock", tmp_path, environment)
        environment.setenv("SIVF_CLOCK_OFFSET_LINK", str(link_path))
        with members.run_member_with_consent(0):
            members.call_etcd(0, "put", key=b"abandoned")
    with members.run_pair_with_consent():
        members.call_etcd(1, "put", key=b"new")
    with members.run_members(*HOST_INDEXES):
        members.assert_key_on_all_members(b"new")
    assert "etcd0" in members.list_abandoned_members()
