"""The files that a node sets aside, and `sivf quarantine`."""

import contextlib
import itertools
import json
import shutil
from collections.abc import Iterable
from pathlib import Path

import numpy as np
import pytest

from support.attributes import MirroredCollection, assert_stored_rows_equal, get_row_bits
from support.backups import SCHEMA, generate_rows, read_backup_rows
from support.client import Json
from support.cluster import Cluster, run_sivf
from support.disks import mount_tmpfs
from support.voters import wait_until_all_nodes_vote
from support.waiting import wait_until
from support.workload import DIMENSION, get_fingerprints
from test_backup import suspend_command

RECOVERY_COMMAND = ["node", "recover", "--accept-data-loss", "--nodes-are-stopped"]


def create_mirror(cluster: Cluster, **settings: object) -> MirroredCollection:
    """Creates segments with delete bitmaps, later changes of their rows, and a tail."""
    collection = cluster.get_collection("items")
    collection.create(
        DIMENSION, attributes=SCHEMA, segment_rows=1000, auto_compaction=False, **settings
    )
    mirror = MirroredCollection(collection)
    mirror.import_rows(*generate_rows(range(2500), seed=1))
    mirror.import_rows(*generate_rows(range(900, 1100), seed=2))
    mirror.delete(range(2000, 2100))
    mirror.upsert(*generate_rows(range(2400, 2600), seed=3))
    return mirror


def list_entries(cluster: Cluster, node_id: str) -> list[Json]:
    directory = cluster.get_data_directory(node_id)
    output = run_sivf("quarantine", "list", "--data-dir", directory, "--json").stdout
    return json.loads(output)[str(directory)]["quarantine"]


def wait_for_entry(cluster: Cluster, node_id: str, has_log: bool = True) -> Json:
    def find_entry() -> Json | None:
        entries = list_entries(cluster, node_id)
        return next((entry for entry in entries if entry["has_log"] == has_log), None)

    return wait_until(find_entry, f"{node_id} has a quarantine entry")


def export_entry(cluster: Cluster, node_ids: Iterable[str], entry: Json, *arguments: object):
    options = [f"--data-dir={cluster.get_data_directory(node_id)}" for node_id in node_ids]
    return run_sivf("quarantine", "export", *options, entry["name"], *arguments, check=False)


def copy_directories(source: Path, target: Path, names: Iterable[str]) -> None:
    for name in names:
        shutil.rmtree(target / name, ignore_errors=True)
        shutil.copytree(source / name, target / name)


def read_collection_files(directories: Iterable[Path]) -> dict[str, bytes]:
    paths = [path for directory in directories for path in directory.iterdir()]
    return {path.name: path.read_bytes() for path in paths if path.suffix != ".tmp"}


def list_segment_names(cluster: Cluster, pattern: str) -> set[str]:
    return {path.name for path in cluster.list_files(f"{pattern}/*/*.segment")}


def find_frame_start(log_file: bytes, offset: int) -> int:
    start = 0
    while (end := start + 12 + int.from_bytes(log_file[start : start + 4], "little")) <= offset:
        start = end
    return start


def view_cluster(cluster: Cluster, node_id: str) -> Json:
    return cluster.get_client(node_id).call("GET", "/v1/cluster")


def wait_for_live_nodes(cluster: Cluster, node_ids: list[str]) -> None:
    def list_live_ids() -> set[str]:
        nodes = view_cluster(cluster, node_ids[0])["nodes"]
        return {node["node_id"] for node in nodes if node["live"]}

    wait_until(lambda: list_live_ids() == set(node_ids), f"only {node_ids} are live")


def test_drop_by_two_directories_of_a_clone_keeps_the_files(start_cluster, tmp_path):
    cluster = start_cluster()
    mirror = create_mirror(cluster, replication_factor=3)
    fingerprints = get_fingerprints(mirror.collection)
    wait_until_all_nodes_vote(cluster)
    names = list(cluster.get_processes())
    # The last write needs n0, whose log would otherwise be allowed to lag.
    cluster.kill("n2")
    mirror.delete([5])
    cluster.kill(*set(names) - {"n2"})
    copy_directories(cluster.directory, tmp_path / "original", names)
    cluster.start()
    mirror.collection.client.call("DELETE", mirror.collection.path)
    wait_until(lambda: not cluster.list_files("n*/logs/[0-9]*"), "the clone removes the logs")
    cluster.kill(*names)
    copy_directories(tmp_path / "original", cluster.directory, set(names) - {"n1", "n2"})
    expected_files = read_collection_files(cluster.list_files("n0/files/[0-9]*"))

    cluster.start()

    entry = wait_for_entry(cluster, "n0")
    assert (entry["collection"], entry["cause"]) == ("items", "missed_drop")
    assert entry["expiry_time"] > entry["creation_time"]
    wait_until(lambda: not cluster.list_files("n0/[fl]*s/[0-9]*"), "n0 removes the originals")
    kept_files = read_collection_files(cluster.list_files(f"n0/quarantine/{entry['name']}"))
    assert {Path(name).suffix for name in expected_files} >= {".segment", ".bitmap", ".model"}
    assert expected_files.items() <= kept_files.items()
    endpoint = ["--endpoint", cluster.get_client("n1").endpoint]
    wait_until(lambda: entry["name"] in run_sivf("status", *endpoint).stdout, "status names it")

    result = export_entry(cluster, ["n0"], entry, tmp_path / "export")
    assert result.returncode == 0, result.stderr
    assert read_backup_rows(tmp_path / "export") == get_row_bits(mirror.rows)
    run_sivf("restore", *endpoint, tmp_path / "export")
    assert_stored_rows_equal(mirror.collection, get_row_bits(mirror.rows))
    assert get_fingerprints(mirror.collection) == fingerprints

    run_sivf("quarantine", "delete", "--data-dir", cluster.directory / "n0", entry["name"])
    assert not cluster.list_files("n0/quarantine/*") | cluster.list_files("n0/logs/quarantine/*")
    wait_until(lambda: entry["name"] not in run_sivf("status", *endpoint).stdout, "status omits it")


def test_export_names_the_segments_that_it_lacks(start_cluster, tmp_path):
    cluster = start_cluster()
    mirror = create_mirror(cluster)
    segments = mirror.collection.describe()["segments"]
    node_id = min(set(cluster.node_ids) - set(segments[0]["node_ids"]))
    other_ids = sorted(set(cluster.node_ids) - {node_id})
    cluster.kill(other_ids[0])
    copy_directories(cluster.directory, tmp_path, [f"{other_ids[0]}/files"])
    mirror.collection = cluster.get_collection("items", node_id)
    mirror.delete([5])
    cluster.start()
    segments = mirror.collection.describe()["segments"]
    cluster.kill(node_id)
    cluster.get_client(other_ids[0]).call("DELETE", mirror.collection.path)
    cluster.start()
    entry = wait_for_entry(cluster, node_id)
    lacked_segments = [segment for segment in segments if node_id not in segment["node_ids"]]

    refusal = export_entry(cluster, [node_id], entry, tmp_path / "partial")
    partial = export_entry(cluster, [node_id], entry, tmp_path / "partial", "--allow-partial")
    other_directory = f"--data-dir={tmp_path / other_ids[0]}"
    complete = export_entry(cluster, [node_id], entry, tmp_path / "complete", other_directory)

    assert (refusal.returncode, partial.returncode, complete.returncode) == (1, 0, 0)
    missing = json.loads((tmp_path / "partial/backup.json").read_text())["missing"]
    assert len(missing) == len(lacked_segments)
    for segment, description in zip(lacked_segments, missing, strict=True):
        assert description.startswith(f"segment {segment['segment_id']} ")
        assert description in refusal.stderr
        assert description in partial.stdout
    partial_rows = read_backup_rows(tmp_path / "partial")
    expected_rows = get_row_bits(mirror.rows)
    assert len(partial_rows) == len(expected_rows) - sum(s["row_count"] for s in lacked_segments)
    assert all(expected_rows[row_id] == row for row_id, row in partial_rows.items())
    assert read_backup_rows(tmp_path / "complete") == expected_rows


def test_export_keeps_the_segments_that_predate_a_higher_replication_factor(
    start_cluster, tmp_path
):
    cluster = start_cluster()
    mirror = create_mirror(cluster)
    mirror.collection.client.call("PATCH", mirror.collection.path, {"replication_factor": 3})
    (history_path,) = wait_until(lambda: cluster.list_files("n0/histories/*[0-9]"), "the record")
    earlier_history = history_path.read_bytes()
    mirror.collection.post("compact", full=True)
    wait_until(lambda: history_path.read_bytes() != earlier_history, "n0 records the compaction")
    # The last write needs n0, whose log would otherwise be allowed to lag.
    cluster.kill("n2")
    mirror.delete([5])
    cluster.start()
    cluster.kill("n0")
    cluster.get_client("n1").call("DELETE", mirror.collection.path)
    cluster.start()

    result = export_entry(cluster, ["n0"], wait_for_entry(cluster, "n0"), tmp_path / "export")

    assert result.returncode == 0, result.stderr
    assert read_backup_rows(tmp_path / "export") == get_row_bits(mirror.rows)


@pytest.mark.parametrize("damage", ["zeros", "truncation"])
def test_export_reports_a_corrupt_end_of_the_log(start_cluster, tmp_path, damage):
    cluster = start_cluster()
    collection = create_mirror(cluster, replication_factor=3).collection
    # The last write needs n0, whose log would otherwise be allowed to lag.
    cluster.kill("n2")
    vector = np.full(DIMENSION, 0.123, "<f4")
    collection.upsert([5000], vector[np.newaxis])
    cluster.start()
    cluster.kill("n0")
    cluster.get_client("n1").call("DELETE", collection.path)
    cluster.start()
    entry = wait_for_entry(cluster, "n0")
    path = max(cluster.list_files("n0/logs/quarantine/*/log-*"))
    contents = path.read_bytes()
    damaged_offset = contents.rindex(vector.tobytes())
    if damage == "zeros":
        path.write_bytes(contents[:damaged_offset].ljust(len(contents), b"\0"))
    else:
        path.write_bytes(contents[: find_frame_start(contents, damaged_offset)])

    refusal = export_entry(cluster, ["n0"], entry, tmp_path / "export")
    partial = export_entry(cluster, ["n0"], entry, tmp_path / "export", "--allow-partial")

    assert (refusal.returncode, partial.returncode) == (1, 0)
    assert "the log is truncated, or ends in a corrupt" in refusal.stderr
    assert 5000 not in read_backup_rows(tmp_path / "export")


@pytest.mark.parametrize("has_separate_log_disk", [False, True])
def test_nearly_full_disk_evicts_a_missed_drop(tmp_path, has_separate_log_disk):
    cluster = Cluster(tmp_path / "cluster")
    directory = cluster.get_data_directory("n2") / ("logs" if has_separate_log_disk else "")
    with contextlib.ExitStack() as stack:
        mount_tmpfs(directory, "64m", stack)
        stack.enter_context(cluster)
        collection = create_mirror(cluster, replication_factor=3).collection
        cluster.kill("n2")
        collection.client.call("DELETE", collection.path)
        cluster.start()
        entry = wait_for_entry(cluster, "n2")

        (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - (8 << 20)))

        message = f"removed quarantine entry {entry['name']} (missed_drop), because the disk"
        wait_until(lambda: message in cluster.read_log("n2"), "n2 evicts the entry")
        assert list_entries(cluster, "n2") == []


def test_history_that_a_forced_recovery_gave_up_is_kept(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5)
    mirror = create_mirror(cluster)
    # The next flush must not depend on the holders of these segments.
    mirror.collection.post("compact")
    lost_ids = mirror.collection.describe()["log_node_ids"][:2]
    surviving_ids = sorted(set(cluster.node_ids) - set(lost_ids))
    survivor = cluster.get_collection("items", surviving_ids[0])
    mirror.collection = cluster.get_collection("items", lost_ids[0])
    earlier_names = list_segment_names(cluster, "n*/files")
    with cluster.keep_paused(*surviving_ids):
        wait_for_live_nodes(cluster, lost_ids)
        mirror.upsert(*generate_rows(range(3000, 3200), seed=4))
        # The job also calibrates, which waits for the holders of the other segments.
        mirror.collection.post("compact", wait=False)
        wait_until(
            lambda: view_cluster(cluster, lost_ids[0])["collections"][0]["tail_row_count"] == 0,
            "the flush",
        )
        mirror.delete(range(3000, 3010))
        mirror.upsert(*generate_rows(range(3190, 3210), seed=5))
        cluster.kill(*lost_ids)
    lost_names = list_segment_names(cluster, "n*/files") - earlier_names
    assert lost_names
    wait_for_live_nodes(cluster, surviving_ids)
    run_sivf(*RECOVERY_COMMAND, "--endpoint", survivor.client.endpoint)
    assert survivor.get_rows([3100, 3205]) == {}

    cluster.start()
    wait_until(lambda: not lost_names & list_segment_names(cluster, "n*/files"), "their removal")

    for node_id in lost_ids:
        entry = wait_for_entry(cluster, node_id)
        assert (entry["cause"], entry["expiry_time"]) == ("forced_recovery", None)
        result = export_entry(cluster, cluster.node_ids, entry, tmp_path / node_id)
        assert result.returncode == 0, result.stderr
        assert read_backup_rows(tmp_path / node_id) == get_row_bits(mirror.rows)
    survivor.client.call("DELETE", survivor.path)
    wait_until(lambda: not cluster.list_files("n*/files/*"), "the nodes apply the drop")
    assert list_segment_names(cluster, f"{lost_ids[0]}/quarantine") >= lost_names


def test_holder_of_a_discarded_segment_keeps_it(outage, tmp_path):
    cluster, collection, oracle, holder_ids = outage
    cluster.kill(*holder_ids)
    wait_for_live_nodes(cluster, sorted(set(cluster.node_ids) - holder_ids))
    run_sivf(*RECOVERY_COMMAND, "--endpoint", collection.client.endpoint)
    lost_ids = oracle.rows.keys() - collection.get_rows(oracle.rows).keys()
    assert lost_ids

    cluster.start()

    for node_id in holder_ids:
        entry = wait_for_entry(cluster, node_id, has_log=False)
        assert (entry["cause"], entry["expiry_time"]) == ("forced_recovery", None)
        export_entry(cluster, [node_id], entry, tmp_path / node_id, "--allow-partial")
        rows = read_backup_rows(tmp_path / node_id)
        assert all(rows[i][0] == oracle.rows[i].astype("<f4").tobytes() for i in lost_ids)


def test_directories_of_a_clone_keep_their_rows(start_cluster, tmp_path):
    cluster = start_cluster(node_count=4)
    mirror = create_mirror(cluster, replication_factor=4)
    original_rows = dict(mirror.rows)
    replica_id = mirror.collection.describe()["log_node_ids"][0]
    (worker_id,) = set(cluster.node_ids) - set(mirror.collection.describe()["log_node_ids"])
    wait_until_all_nodes_vote(cluster)
    names = list(cluster.get_processes())
    cluster.kill(*names)
    copy_directories(cluster.directory, tmp_path / "original", names)
    cluster.start()
    mirror.upsert(*generate_rows(range(3000, 3200), seed=4))
    (history_path,) = cluster.list_files(f"{worker_id}/histories/*[0-9]")
    earlier_history = history_path.read_bytes()
    mirror.collection.post("compact")
    wait_until(lambda: history_path.read_bytes() != earlier_history, "the worker records the flush")
    # The last write needs the replica, whose log would otherwise be allowed to lag.
    killed_id = max(set(cluster.node_ids) - {replica_id, worker_id})
    cluster.kill(killed_id)
    mirror.collection = cluster.get_collection("items", replica_id)
    mirror.delete([5])
    cluster.kill(*set(names) - {killed_id})
    copy_directories(cluster.directory, tmp_path / "clone", [replica_id, worker_id])
    cloned_names = list_segment_names(cluster, "n*/files")
    copy_directories(tmp_path / "original", cluster.directory, names)
    cloned_names -= list_segment_names(cluster, "n*/files")
    assert cloned_names
    cluster.start()
    for _ in range(50):
        mirror.collection.delete([10**6])

    for node_id in (worker_id, replica_id):
        cluster.kill(node_id)
        copy_directories(tmp_path / "clone", cluster.directory, [node_id])
        cluster.start()
    wait_until(lambda: not cloned_names & list_segment_names(cluster, "n*/files"), "their removal")

    assert_stored_rows_equal(mirror.collection, get_row_bits(original_rows))
    entry = wait_for_entry(cluster, replica_id)
    assert (entry["cause"], entry["expiry_time"]) == ("diverged_history", None)
    result = export_entry(cluster, [replica_id], entry, tmp_path / "replica")
    assert result.returncode == 0, result.stderr
    assert read_backup_rows(tmp_path / "replica") == get_row_bits(mirror.rows)
    entry = wait_for_entry(cluster, worker_id, has_log=False)
    result = export_entry(cluster, [worker_id], entry, tmp_path / "worker", "--allow-partial")
    assert "The export lacks the log, so deleted rows may reappear" in result.stdout
    worker_rows = read_backup_rows(tmp_path / "worker")
    assert all(worker_rows[row_id] == row for row_id, row in get_row_bits(mirror.rows).items())


def get_stored_entry(cluster: Cluster, node_id: str) -> Json:
    directory = cluster.get_data_directory(node_id)
    listing = run_sivf("quarantine", "list", "--data-dir", directory, "--json").stdout
    (entry,) = json.loads(listing)[str(directory)]["stored_collections"]
    return entry


def test_directory_that_no_node_has_reviewed_is_listed_and_exported(start_cluster, tmp_path):
    cluster = start_cluster()
    mirror = create_mirror(cluster, replication_factor=3)
    # The last write needs n0, whose log would otherwise be allowed to lag.
    cluster.kill("n2")
    mirror.delete([5])
    cluster.kill("n0", "n1")
    directory = cluster.get_data_directory("n0")

    entry = get_stored_entry(cluster, "n0")
    result = export_entry(cluster, ["n0"], entry, tmp_path / "export")

    assert entry["collection"] == "items"
    assert entry["name"] in run_sivf("quarantine", "list", "--data-dir", directory).stdout
    assert result.returncode == 0, result.stderr
    assert read_backup_rows(tmp_path / "export") == get_row_bits(mirror.rows)
    deletion = run_sivf("quarantine", "delete", "--data-dir", directory, entry["name"], check=False)
    assert deletion.returncode == 1


def test_export_uses_the_most_recent_log_of_its_directories(start_cluster, tmp_path):
    cluster = start_cluster()
    mirror = create_mirror(cluster, replication_factor=3)
    cluster.kill("n2")
    mirror.delete([5])
    mirror.upsert(*generate_rows([5000], seed=4))
    cluster.kill("n0", "n1")
    # Like a worker's, this directory has no log.
    shutil.rmtree(cluster.get_data_directory("n1") / "logs")
    entry = get_stored_entry(cluster, "n0")

    for node_ids in itertools.permutations(cluster.node_ids):
        directory = tmp_path / "-".join(node_ids)
        # The kill may have left n2 with a partly written record.
        result = export_entry(cluster, node_ids, entry, directory, "--allow-partial")
        assert result.returncode == 0, result.stderr
        assert read_backup_rows(directory) == get_row_bits(mirror.rows)


def test_export_of_an_unfinished_restore_is_partial(start_cluster, collection, tmp_path):
    collection.create(1)
    collection.upsert([1], [[1]])
    source = ["--endpoint", collection.client.endpoint, "--collection", collection.name]
    run_sivf("backup", *source, tmp_path / "backup")
    cluster = start_cluster()
    target = cluster.get_collection("items")
    with suspend_command(target, "/parts/0", "restore", tmp_path / "backup") as process:
        process.kill()
    cluster.kill(*cluster.node_ids)

    entry = get_stored_entry(cluster, "n0")
    refusal = export_entry(cluster, cluster.node_ids, entry, tmp_path / "export")

    assert refusal.returncode == 1
    assert "the rows of an unfinished restore" in refusal.stderr


def test_unknown_entry_or_directory_is_refused(shared_cluster, tmp_path):
    directory = shared_cluster.get_data_directory("n0")
    for arguments, message in [
        (["list", "--data-dir", tmp_path], "not the directory of a node"),
        (["delete", "--data-dir", directory, "../files"], "has no quarantine entry '../files'"),
        (["export", "--data-dir", directory, "0", tmp_path / "out"], "has no quarantine entry"),
    ]:
        result = run_sivf("quarantine", *arguments, check=False)
        assert result.returncode == 1
        assert message in result.stderr
    assert not list(tmp_path.iterdir())
