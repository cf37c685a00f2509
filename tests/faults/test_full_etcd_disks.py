"""`sivf etcd` while its member exits on a full disk."""

from preload import preload_library

from support.deployment import HOST_INDEXES
from test_deployment import stopped_deployment  # noqa: F401


def test_members_start_again_once_their_disks_have_space(
    stopped_deployment,  # noqa: F811
    tmp_path,
    monkeypatch,
):
    deployment, flag_path = stopped_deployment, tmp_path / "no_free_space"
    preload_library("no_free_space", tmp_path, monkeypatch)
    monkeypatch.setenv("SIVF_NO_FREE_SPACE_FILE", str(flag_path))
    assert deployment.start_hosts(*HOST_INDEXES) == [0, 0, 0]
    deployment.call_etcd(0, "put", key=b"old")
    deployment.kill_hosts(*HOST_INDEXES)

    flag_path.touch()
    # etcd bypasses the C library, so an invalid database causes its exit instead.
    databases = {path: path.read_bytes() for path in tmp_path.glob("*/member/snap/db")}
    for path in databases:
        path.write_bytes(b"x" * 16384)
    assert deployment.start_hosts(*HOST_INDEXES, timeout_s=3) == [1, 1, 1]
    deployment.wait_for_log_line("etcd?", "exited")
    for path, contents in databases.items():
        path.with_suffix(".restored").write_bytes(contents)
        path.with_suffix(".restored").rename(path)
    flag_path.unlink()
    deployment.assert_key_on_all_members(b"old")
