"""`sivf backup` and `sivf restore`: consistency, faults, and damaged files."""

import contextlib
import hashlib
import itertools
import json
import shutil
import signal
import subprocess
import threading
from pathlib import Path

import numpy as np
import pytest

from support.attributes import MirroredCollection, assert_stored_rows_equal, get_row_bits
from support.backups import SCHEMA, generate_rows, read_backup_rows
from support.client import BRUTE_FORCE, Collection, encode_rows
from support.cluster import BINARY, COMMAND_TIMEOUT_S, Cluster, run_sivf
from support.http_proxy import HttpProxy
from support.oracle import generate_vectors
from support.waiting import wait_until
from support.workload import (
    DIMENSION,
    assert_error,
    get_fingerprints,
    import_vectors,
    repeat_concurrently,
    run_client_command,
)

SETTING_NAMES = ["dimension", "metric", "replication_factor", "attributes", "list_count"]
SETTING_NAMES += ["segment_rows", "auto_compaction", "layout", "target_recall"]
SOURCE_SETTINGS = {"segment_rows": 1000, "auto_compaction": False, "target_recall": 0.97}
EXTREME_VECTOR = np.array([-0.0, 1e-45, 1e18, -1e-38, 1 / 3, 0, 1, 2], np.float32)
EXTREME_ATTRIBUTES = {"name": '\0"\\é\U0001f45c', "price": 5e-324, "stock": -(2**63)}
# Many more files than a client requests at a time.
SMALL_FILES = ["--file-rows", 100]


def populate_mirror(collection: Collection, **settings) -> MirroredCollection:
    """Creates segments with delete bitmaps, later changes of their rows, and a tail."""
    collection.create(DIMENSION, attributes=SCHEMA, **(SOURCE_SETTINGS | settings))
    mirror = MirroredCollection(collection)
    mirror.import_rows(*generate_rows(range(4000), seed=1))
    mirror.import_rows(*generate_rows(range(900, 1100), seed=2))
    mirror.delete(range(2000, 3010))
    mirror.upsert(*generate_rows(range(3900, 4150), seed=3))
    mirror.upsert([2**64 - 1], EXTREME_VECTOR[None], [EXTREME_ATTRIBUTES])
    return mirror


def get_settings(collection: Collection) -> dict:
    description = collection.describe()
    return {name: description[name] for name in SETTING_NAMES}


def search_exactly(collection: Collection, **options) -> list:
    queries = generate_vectors(10, DIMENSION, seed=9)
    options = {"k": 30, "include_attributes": True, **BRUTE_FORCE, **options}
    clause = {"and": [{"field": "name", "eq": "n3"}, {"field": "price", "lt": 0.5}]}
    results = collection.search_batch(queries, **options)
    results += collection.search_batch(queries, filter=clause, **options)
    return [result["hits"] for result in results]


def list_segment_files(cluster: Cluster) -> set[Path]:
    return cluster.list_files("n*/files/*/*.segment")


def assert_reads_are_refused(collection: Collection) -> None:
    assert collection.describe()["restoring"]
    vector = [1] * DIMENSION
    for action, fields in [
        ("search", {"vector": vector, "k": 1, "timeout_ms": 60_000}),
        ("search", {"vector": vector, "k": 1, "timeout_ms": 60_000, "allow_partial": True}),
        ("search_batch", {"vectors": [vector], "k": 1, "timeout_ms": 60_000}),
        ("get", {"ids": [1]}),
        ("recall", {}),
        ("backups", {}),
    ]:
        assert_error(collection.send(action, **fields), 503, "UNAVAILABLE", "is being restored")


@pytest.fixture
def target(collection):
    """A second collection of the shared cluster that does not exist yet."""
    target = Collection(collection.client, f"{collection.name}_restored")
    yield target
    target.client.send("DELETE", target.path)


@contextlib.contextmanager
def suspend_command(
    collection: Collection, path_suffix: str, command: str, *arguments, other_nodes=()
):
    """Runs a command with a proxy before the collection's node and `other_nodes`, and yields it.

    From the first response to `path_suffix` until the end of the block, the proxies delay those
    responses. Then this function waits for the process, and sets its attribute `output`.
    """
    is_suspended, may_continue = threading.Event(), threading.Event()

    def delay_response(method: str, path: str) -> bool:
        if path.endswith(path_suffix):
            is_suspended.set()
            may_continue.wait()
        return False

    with contextlib.ExitStack() as stack:
        words = [BINARY, command, "--json"]
        for node in (collection.client, *other_nodes):
            proxy = stack.enter_context(HttpProxy(node))
            proxy.drops_response = delay_response
            words += ["--endpoint", proxy.endpoint]
        words += [*arguments, "--collection", collection.name]
        pipe = subprocess.PIPE
        with subprocess.Popen(map(str, words), stdout=pipe, stderr=pipe, text=True) as process:
            try:
                wait_until(is_suspended.is_set, f"sivf {command} requests {path_suffix}")
                yield process
                may_continue.set()
                process.output, process.error = process.communicate(timeout=COMMAND_TIMEOUT_S)
            finally:
                may_continue.set()
                process.kill()


def suspend_backup(collection: Collection, *arguments, **options):
    """Suspends a backup after it has pinned its snapshot, and before it has read a row."""
    return suspend_command(
        collection, "/centroid_parts/0", "backup", *SMALL_FILES, *arguments, **options
    )


@pytest.mark.parametrize("metric", ["l2", "cosine", "dot"])
def test_restored_collection_has_the_same_rows_settings_and_model(
    collection, target, tmp_path, metric
):
    mirror = populate_mirror(collection, metric=metric, list_count=120, layout="row_range")
    expected_rows = get_row_bits(mirror.rows)

    backup = run_client_command("backup", collection, "--json", *SMALL_FILES, tmp_path / "a b/c")
    restore = run_client_command("restore", target, "--json", tmp_path / "a b/c")

    assert read_backup_rows(tmp_path / "a b/c") == expected_rows
    for result, name in (backup, collection.name), (restore, target.name):
        summary = json.loads(result.stdout)
        assert (summary["collection"], summary["row_count"]) == (name, len(expected_rows))
    assert_stored_rows_equal(target, expected_rows)
    assert get_settings(target) == get_settings(collection)
    assert get_fingerprints(target) == get_fingerprints(collection)
    assert search_exactly(target) == search_exactly(collection)


def test_backup_during_writes_and_maintenance_equals_its_snapshot(start_cluster, tmp_path):
    cluster = start_cluster(node_count=4)
    collection = cluster.get_collection("items")
    rows = populate_mirror(collection, auto_compaction=True).rows
    seeds = itertools.count(10)

    def write_rows() -> tuple[int, dict]:
        """Returns the write's version, and the new row or None for each ID."""
        seed, identity = next(seeds), collection.create_write_identity()
        ids = np.random.default_rng(seed).choice(5000, 10, replace=False).tolist()
        if seed % 3 == 0:
            response = collection.post("delete", ids=ids, **identity)
            return int(response["snapshot_version"]), dict.fromkeys(ids)
        _, vectors, attributes = generate_rows(ids, seed)
        encoded = encode_rows(ids, vectors)
        for row, values in zip(encoded, attributes, strict=True):
            row["attributes"] = values
        response = collection.post("upsert", rows=encoded, **identity)
        changes = dict(zip(ids, zip(vectors, attributes, strict=True), strict=True))
        return int(response["snapshot_version"]), changes

    with (
        repeat_concurrently(write_rows) as writes,
        suspend_backup(collection, tmp_path / "backup") as process,
    ):
        pinned_files = list_segment_files(cluster)
        collection.post("compact", full=True)
        unpinned_files = list_segment_files(cluster) - pinned_files
        collection.post("train")
        run_sivf("node", "drain", "n3", "--endpoint", collection.client.endpoint)
        wait_until(lambda: unpinned_files - list_segment_files(cluster), "garbage collection")

    assert process.returncode == 0, process.error
    version = int(json.loads(process.output)["snapshot_version"])
    assert writes[0][0] < version < writes[-1][0]
    for _, changes in itertools.takewhile(lambda write: write[0] <= version, writes):
        rows.update(changes)
    expected_rows = get_row_bits({row_id: row for row_id, row in rows.items() if row})
    assert read_backup_rows(tmp_path / "backup") == expected_rows
    wait_until(lambda: not pinned_files & list_segment_files(cluster), "the release of the files")


def test_backup_survives_a_killed_node_and_restores_onto_fewer_nodes(
    start_cluster, target, tmp_path
):
    cluster = start_cluster(node_count=5)
    collection = cluster.get_collection("items")
    expected_rows = get_row_bits(populate_mirror(collection).rows)
    expected_hits = search_exactly(collection)
    node_id = max(collection.describe()["segments"][0]["node_ids"])
    other_nodes = [cluster.get_client(node_id)]

    with suspend_backup(collection, tmp_path / "backup", other_nodes=other_nodes) as process:
        cluster.kill(node_id)

    assert process.returncode == 0, process.error
    run_client_command("restore", target, "--replication-factor", 3, tmp_path / "backup")
    assert_stored_rows_equal(target, expected_rows)
    assert search_exactly(target) == expected_hits
    assert {len(segment["node_ids"]) for segment in target.describe()["segments"]} == {3}


@pytest.mark.parametrize("first_ignored_path", ["/v1/cluster", "parts/"])
def test_backup_ends_while_its_requests_to_a_silent_endpoint_are_pending(
    collection, tmp_path, first_ignored_path
):
    expected_rows = get_row_bits(populate_mirror(collection).rows)
    ignored_paths, has_ended = [], threading.Event()

    def ignore_request(method: str, path: str) -> bool:
        if ignored_paths or first_ignored_path in path:
            ignored_paths.append(path)
            return has_ended.wait()
        return False

    def wait_for_ignored_request(method: str, path: str) -> bool:
        if "/parts/" in path:
            wait_until(lambda: ignored_paths, "the silent endpoint ignores a request")
        return False

    with HttpProxy(collection.client) as silent, HttpProxy(collection.client) as responsive:
        silent.drops_response, responsive.drops_response = ignore_request, wait_for_ignored_request
        endpoints = ["--endpoint", silent.endpoint, "--endpoint", responsive.endpoint]
        try:
            run_sivf("backup", *endpoints, "--collection", collection.name, *SMALL_FILES, tmp_path)
        finally:
            has_ended.set()

    assert read_backup_rows(tmp_path) == expected_rows


@pytest.mark.parametrize("loses_files", [False, True])
def test_backup_takes_a_new_snapshot_only_if_a_restart_loses_the_first(
    start_cluster, tmp_path, loses_files
):
    cluster = start_cluster()
    collection = cluster.get_collection("items")
    mirror = populate_mirror(collection)
    other_nodes = [cluster.get_client(node_id) for node_id in cluster.node_ids[1:]]
    arguments = ["--timeout-s", 3600, tmp_path / "backup"]
    first_rows = get_row_bits(mirror.rows)
    pinned_files = list_segment_files(cluster)

    with suspend_backup(collection, *arguments, other_nodes=other_nodes) as process:
        mirror.upsert(*generate_rows(range(50), seed=4))
        # Only the first snapshot then needs `pinned_files`.
        collection.post("train")
        if loses_files:
            cluster.kill(*cluster.node_ids)
            for path in pinned_files:
                path.unlink(missing_ok=True)
            cluster.start()
        else:
            for node_id in cluster.node_ids:
                cluster.restart(node_id)

    assert process.returncode == 0, process.error
    expected_rows = get_row_bits(mirror.rows) if loses_files else first_rows
    assert read_backup_rows(tmp_path / "backup") == expected_rows


def test_backup_fails_and_leaves_no_file_when_a_segment_loses_all_holders(outage, tmp_path):
    cluster, collection, _, holder_ids = outage

    with suspend_backup(collection, "--timeout-s", 8, tmp_path / "backup") as process:
        cluster.kill(*holder_ids)

    assert process.returncode == 1
    assert "no holder returned the rows of segment" in process.error
    assert list((tmp_path / "backup").iterdir()) == []


@pytest.mark.parametrize("loses_both_copies", [False, True])
def test_restore_onto_more_nodes_fails_only_if_a_part_is_lost_and_can_be_repeated(
    start_cluster, collection, tmp_path, loses_both_copies
):
    expected_rows = get_row_bits(populate_mirror(collection).rows)
    run_client_command("backup", collection, tmp_path / "backup")
    cluster = start_cluster(node_count=4, serve_arguments=["--repair-delay-s", 1])
    target = cluster.get_collection(collection.name, "n1")
    arguments = ["--endpoint", target.client.endpoint, tmp_path / "backup"]

    # The proxy is in front of n0, which then has a copy of the uploaded part.
    staging = cluster.get_collection(collection.name, "n0")
    with suspend_command(staging, "/parts/0", "restore", *arguments) as process:
        if loses_both_copies:
            for path in cluster.list_files("n*/files/*/*.part"):
                path.unlink()
        else:
            assert cluster.list_files("n0/files/*/*.part")
            cluster.kill("n0")

    if loses_both_copies:
        assert process.returncode == 1
        assert "lost part 0" in process.error
        assert "no row was imported" in process.error
        assert target.describe()["row_count"] == 0
        run_sivf("restore", *arguments)
    else:
        assert process.returncode == 0, process.error
    assert_stored_rows_equal(target, expected_rows)
    assert search_exactly(target) == search_exactly(collection)


@pytest.mark.parametrize(
    ("signal_number", "timeout_s"), [(signal.SIGKILL, 8), (signal.SIGINT, 3600)]
)
def test_stopped_backup_cannot_be_restored_and_its_snapshot_is_released(
    shared_cluster, collection, target, tmp_path, signal_number, timeout_s
):
    other_files = list_segment_files(shared_cluster)
    populate_mirror(collection)
    pinned_files = list_segment_files(shared_cluster) - other_files
    arguments = [*SMALL_FILES, "--timeout-s", timeout_s, tmp_path]

    with suspend_command(collection, "/parts/20", "backup", *arguments) as process:
        assert list(tmp_path.glob("rows-*.bin"))
        process.send_signal(signal_number)
        assert process.wait() != 0

    assert any(tmp_path.iterdir()) == (signal_number == signal.SIGKILL)
    result = run_client_command("restore", target, tmp_path, check=False)
    assert result.returncode == 1
    assert "incomplete" in result.stderr
    collection.post("train")
    assert pinned_files
    wait_until(lambda: not any(map(Path.exists, pinned_files)), "the release of the files")


@pytest.mark.parametrize("is_created_first", [False, True])
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_stopped_restore_publishes_nothing_serves_no_read_and_can_be_repeated(
    collection, target, tmp_path, signal_number, is_created_first
):
    expected_rows = get_row_bits(populate_mirror(collection).rows)
    run_client_command("backup", collection, tmp_path)
    if is_created_first:
        target.create(DIMENSION, attributes=SCHEMA, **SOURCE_SETTINGS)

    with suspend_command(target, "/parts/0", "restore", tmp_path) as process:
        assert_reads_are_refused(target)
        process.send_signal(signal_number)
        process.wait(COMMAND_TIMEOUT_S)

    assert target.describe()["row_count"] == 0
    assert_reads_are_refused(target)
    run_client_command("restore", target, tmp_path)
    assert_stored_rows_equal(target, expected_rows)
    assert not target.describe()["restoring"]


def test_reads_stay_refused_after_a_restart_until_the_restore_is_abandoned(
    start_cluster, collection, tmp_path
):
    populate_mirror(collection)
    run_client_command("backup", collection, tmp_path / "backup")
    cluster = start_cluster()
    target = cluster.get_collection("items")
    mirror = MirroredCollection(target)
    with suspend_command(target, "/parts/0", "restore", tmp_path / "backup") as process:
        mirror.upsert(*generate_rows([6], seed=4))
        process.kill()
    cluster.restart(*cluster.node_ids)

    for node_id in cluster.node_ids:
        assert_reads_are_refused(cluster.get_collection("items", node_id))
    assert "refuses reads" in run_sivf("status", "--endpoint", target.client.endpoint).stdout
    response = target.client.send("PATCH", target.path, {"restoring": True})
    assert_error(response, 400, "INVALID_ARGUMENT", "restoring")
    assert not target.client.call("PATCH", target.path, {"restoring": False})["restoring"]
    assert_stored_rows_equal(target, get_row_bits(mirror.rows))


@pytest.mark.parametrize("is_empty", [False, True])
def test_existing_target_serves_after_a_refused_or_empty_restore(
    collection, target, tmp_path, is_empty
):
    collection.create(DIMENSION)
    if not is_empty:
        collection.upsert([1], generate_vectors(1, DIMENSION, seed=1))
    run_client_command("backup", collection, tmp_path)
    target.create(DIMENSION, metric="l2" if is_empty else "dot")

    result = run_client_command("restore", target, tmp_path, check=False)

    assert (result.returncode == 0) == is_empty
    assert target.search([1] * DIMENSION, k=1)["hits"] == []


@pytest.mark.parametrize("is_empty", [False, True])
def test_refused_or_empty_restore_enables_no_reads_during_another(
    collection, target, tmp_path, is_empty
):
    for name, metric in (("other", "l2" if is_empty else "dot"), ("backup", "l2")):
        collection.client.send("DELETE", collection.path)
        collection.create(DIMENSION, metric=metric)
        if name == "backup" or not is_empty:
            collection.upsert([1], generate_vectors(1, DIMENSION, seed=1))
        run_client_command("backup", collection, tmp_path / name)
    target.create(DIMENSION)

    # The other restore has seen the collection before this one began.
    with (
        suspend_command(target, target.path, "restore", tmp_path / "other") as other,
        contextlib.ExitStack() as stack,
    ):
        stack.enter_context(suspend_command(target, "/parts/0", "restore", tmp_path / "backup"))
        running_restore = stack.pop_all()
    with running_restore:
        assert (other.returncode == 0) == is_empty
        assert_reads_are_refused(target)
        assert run_client_command("restore", target, tmp_path / "other", check=False).returncode
        assert_reads_are_refused(target)

    assert list(target.get_rows([1])) == [1]


@pytest.mark.parametrize("state", ["empty", "untrained", "emptied"])
def test_collection_without_rows_or_model_is_restored(collection, target, tmp_path, state):
    collection.create(DIMENSION, attributes=SCHEMA)
    mirror = MirroredCollection(collection)
    if state != "empty":
        mirror.upsert(*generate_rows(range(300), seed=1))
    if state == "emptied":
        collection.post("compact")
        mirror.delete(range(300))

    run_client_command("backup", collection, tmp_path)
    run_client_command("restore", target, tmp_path)

    assert read_backup_rows(tmp_path) == get_row_bits(mirror.rows)
    assert get_settings(target) == get_settings(collection)
    assert target.describe()["row_count"] == len(mirror.rows)
    assert search_exactly(target) == search_exactly(collection)
    if state != "untrained":
        assert target.describe()["model_list_count"] == collection.describe()["model_list_count"]


@pytest.mark.parametrize("metric", ["l2", "cosine", "dot"])
def test_restore_keeps_exact_searches_of_an_untrained_collection(
    collection, target, tmp_path, metric
):
    collection.create(32, metric=metric, auto_compaction=False)
    collection.upsert(range(6000), np.random.default_rng(1).standard_normal((6000, 32), "f4"))
    run_client_command("backup", collection, tmp_path)
    run_client_command("restore", target, tmp_path)

    queries = np.random.default_rng(2).standard_normal((50, 32), "f4")
    expected_hits, restored_hits = (
        [result["hits"] for result in subject.search_batch(queries, k=50, precision="exact")]
        for subject in (collection, target)
    )
    assert restored_hits == expected_hits


def test_restored_untrained_collection_is_trained_at_20000_rows(collection, target, tmp_path):
    collection.create(DIMENSION)
    collection.upsert(range(5000), generate_vectors(5000, DIMENSION, seed=1))
    run_client_command("backup", collection, tmp_path)
    run_client_command("restore", target, tmp_path)
    assert target.describe()["model_list_count"] == 1

    import_vectors(target, generate_vectors(15_000, DIMENSION, seed=2), "--first-id", 5000)

    wait_until(lambda: target.describe()["model_list_count"] > 1, "training")


def test_mixed_fingerprints_are_restored_with_the_current_model(collection, target, tmp_path):
    populate_mirror(collection)
    current_fingerprints = get_fingerprints(collection)
    vectors = generate_vectors(1500, DIMENSION, seed=4)
    import_vectors(collection, vectors, "--first-id", 3500, centroids=vectors[:9])
    assert len(get_fingerprints(collection)) == 2

    run_client_command("backup", collection, tmp_path)
    run_client_command("restore", target, tmp_path)

    assert get_fingerprints(target) == current_fingerprints
    assert target.get_rows(range(5000)) == collection.get_rows(range(5000))
    assert search_exactly(target) == search_exactly(collection)


def test_restored_model_remains_eligible_for_automatic_retraining(collection, target, tmp_path):
    import_vectors(collection, generate_vectors(1000, DIMENSION, seed=1))
    run_client_command("backup", collection, tmp_path)
    run_client_command("restore", target, tmp_path)

    import_vectors(target, generate_vectors(20_000, DIMENSION, seed=2), "--first-id", 1000)

    wait_until(lambda: get_fingerprints(target) != get_fingerprints(collection), "retraining")


def test_nothing_existing_is_overwritten(collection, target, tmp_path):
    mirror = populate_mirror(collection)
    run_client_command("backup", collection, tmp_path)
    saved_rows = read_backup_rows(tmp_path)
    mirror.upsert(*generate_rows(range(10), seed=5))
    target.create(DIMENSION, metric="dot")

    for command, subject, message in [
        ("backup", collection, "expected an empty or new directory"),
        ("restore", collection, f"exists with {len(mirror.rows)} rows"),
        ("restore", target, "exists with other settings: metric, segment_rows"),
    ]:
        result = run_client_command(command, subject, tmp_path, check=False)
        assert result.returncode == 1
        assert message in result.stderr

    assert read_backup_rows(tmp_path) == saved_rows
    assert_stored_rows_equal(collection, get_row_bits(mirror.rows))
    assert target.describe()["row_count"] == 0


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("target_recall", 0.5),
        ("auto_compaction", True),
        ("layout", "row_range"),
        ("replication_factor", 3),
    ],
)
def test_restore_refuses_a_target_with_patched_settings(collection, target, tmp_path, name, value):
    original_value = collection.create(DIMENSION, **SOURCE_SETTINGS)[name]
    collection.upsert(range(10), generate_vectors(10, DIMENSION, seed=1))
    run_client_command("backup", collection, tmp_path)
    target.create(DIMENSION, **SOURCE_SETTINGS)
    target.client.call("PATCH", target.path, {name: value})

    result = run_client_command("restore", target, tmp_path, check=False)

    assert result.returncode == 1
    assert f"exists with other settings: {name};" in result.stderr
    assert target.describe()["row_count"] == 0
    target.client.call("PATCH", target.path, {name: original_value})
    run_client_command("restore", target, tmp_path)
    assert target.describe()["row_count"] == 10


def truncate_file(path: Path) -> None:
    path.write_bytes(path.read_bytes()[:-30])


def invert_bit(path: Path) -> None:
    contents = bytearray(path.read_bytes())
    contents[20] ^= 1
    path.write_bytes(contents)


def append_byte(path: Path) -> None:
    path.write_bytes(path.read_bytes() + b" ")


def replace_by_other_file(path: Path) -> None:
    shutil.copy(max(path.parent.glob("rows-*"), key=lambda other: other.stat().st_size), path)


def increase_format_version(path: Path) -> None:
    old_checksum = hashlib.sha256(path.read_bytes()).hexdigest()
    path.write_text(json.dumps(json.loads(path.read_text()) | {"format_version": 2}))
    new_checksum = hashlib.sha256(path.read_bytes()).hexdigest()
    checksums = path.with_name("SHA256SUMS")
    checksums.write_text(checksums.read_text().replace(old_checksum, new_checksum))


def test_damaged_backup_names_the_cause_and_creates_no_collection(collection, target, tmp_path):
    populate_mirror(collection)
    run_client_command("backup", collection, "--file-rows", 2000, tmp_path / "intact")
    cases = [
        ("rows-000002.bin", Path.unlink, "No such file"),
        ("rows-000002.bin", truncate_file, "is truncated"),
        ("rows-000002.bin", invert_bit, "is corrupt"),
        ("rows-000002.bin", append_byte, "is corrupt"),
        ("rows-000002.bin", replace_by_other_file, "is corrupt"),
        ("centroids-000000.bin", Path.unlink, "No such file"),
        ("centroids-000000.bin", invert_bit, "is corrupt"),
        ("backup.json", Path.unlink, "No such file"),
        ("backup.json", truncate_file, "is corrupt"),
        ("backup.json", increase_format_version, "format_version 2, expected 1"),
        ("SHA256SUMS", Path.unlink, "incomplete"),
        ("SHA256SUMS", truncate_file, "is truncated"),
        ("SHA256SUMS", invert_bit, "is corrupt"),
    ]
    for index, (name, damage_file, message) in enumerate(cases):
        directory = shutil.copytree(tmp_path / "intact", tmp_path / str(index))
        damage_file(directory / name)

        result = run_client_command("restore", target, directory, check=False)

        assert result.returncode == 1
        assert name in result.stderr
        assert message in result.stderr
        assert target.client.send("GET", target.path).status == 404


@pytest.mark.parametrize("is_killed", [False, True])
def test_writes_between_the_collection_and_the_job_of_a_restore_win(
    collection, target, tmp_path, is_killed
):
    expected_rows = get_row_bits(populate_mirror(collection).rows)
    run_client_command("backup", collection, tmp_path)
    is_created, is_deleted = threading.Event(), threading.Event()
    mirror = MirroredCollection(target)

    def delay_creation_response(method: str, path: str) -> bool:
        if (method, path) == ("PUT", target.path):
            is_created.set()
            is_deleted.wait(COMMAND_TIMEOUT_S)
        return False

    with HttpProxy(target.client) as proxy:
        proxy.drops_response = delay_creation_response
        arguments = ["--endpoint", proxy.endpoint, "--collection", target.name, tmp_path]
        with subprocess.Popen([BINARY, "restore", *arguments]) as process:
            try:
                assert is_created.wait(COMMAND_TIMEOUT_S)
                assert_reads_are_refused(target)
                mirror.upsert(*generate_rows([6], seed=4))
                target.delete([7])
                if is_killed:
                    process.kill()
            finally:
                is_deleted.set()
    assert (process.returncode != 0) == is_killed
    if is_killed:
        assert_reads_are_refused(target)
        run_client_command("restore", target, tmp_path)

    del expected_rows[7]
    assert_stored_rows_equal(target, expected_rows | get_row_bits(mirror.rows))


def test_restore_accepts_a_target_whose_rows_were_deleted(collection, target, tmp_path):
    expected_rows = get_row_bits(populate_mirror(collection).rows)
    run_client_command("backup", collection, tmp_path)
    target.create(DIMENSION, attributes=SCHEMA, **SOURCE_SETTINGS)
    target.upsert([7], generate_vectors(1, DIMENSION, seed=1))
    target.delete([7])

    run_client_command("restore", target, tmp_path)

    assert_stored_rows_equal(target, expected_rows)


def test_restore_fails_once_another_restore_is_published(collection, target, tmp_path):
    mirror = populate_mirror(collection)
    run_client_command("backup", collection, tmp_path / "first")
    mirror.delete(range(100))
    run_client_command("backup", collection, tmp_path / "second")

    with suspend_command(target, "/parts/0", "restore", tmp_path / "first") as process:
        run_client_command("restore", target, tmp_path / "second")

    assert process.returncode == 1
    assert "another import or restore was published first" in process.error
    assert_stored_rows_equal(target, get_row_bits(mirror.rows))


@pytest.mark.parametrize("first_name", ["backup", "other"])
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_repeated_restore_keeps_the_writes_since_its_first_attempt(
    collection, target, tmp_path, signal_number, first_name
):
    expected_rows = get_row_bits(populate_mirror(collection).rows)
    run_client_command("backup", collection, tmp_path / "backup")
    collection.delete([1])
    run_client_command("backup", collection, tmp_path / "other")

    with suspend_command(target, "/parts/0", "restore", tmp_path / first_name) as process:
        mirror = MirroredCollection(target)
        mirror.upsert(*generate_rows([6], seed=4))
        target.delete([7])
        process.send_signal(signal_number)
        process.wait(COMMAND_TIMEOUT_S)
    target.delete([8])
    target.post("compact")

    run_client_command("restore", target, tmp_path / "backup")
    del expected_rows[7], expected_rows[8]
    assert_stored_rows_equal(target, expected_rows | get_row_bits(mirror.rows))
    assert run_client_command("restore", target, tmp_path / "backup", check=False).returncode == 1


def test_restore_of_a_corrupt_copy_leaves_a_running_restore(collection, target, tmp_path):
    expected_rows = get_row_bits(populate_mirror(collection).rows)
    run_client_command("backup", collection, tmp_path / "backup")
    path = shutil.copytree(tmp_path / "backup", tmp_path / "copy") / "rows-000000.bin"
    path.write_bytes(path.read_bytes()[::-1])

    with suspend_command(target, "/parts/0", "restore", tmp_path / "backup") as process:
        result = run_client_command("restore", target, tmp_path / "copy", check=False)

    assert path.name in result.stderr
    assert process.returncode == 0, process.error
    assert_stored_rows_equal(target, expected_rows)


def test_delayed_requests_of_a_restore_have_no_effect(collection, target, tmp_path):
    expected_rows = get_row_bits(populate_mirror(collection).rows)
    run_client_command("backup", collection, tmp_path / "backup")

    def drops_response(method: str, path: str) -> bool:
        bodies = proxy.get_bodies("/imports")
        if path.endswith("/parts/0"):
            for body in bodies:
                target.client.send("POST", f"{target.path}/imports", body)
        return path.endswith("/imports") and len(bodies) == 1

    with HttpProxy(target.client) as proxy:
        proxy.drops_response = drops_response
        arguments = ["--endpoint", proxy.endpoint, "--collection", target.name]
        run_sivf("restore", *arguments, tmp_path / "backup")
    assert_stored_rows_equal(target, expected_rows)

    target.client.call("DELETE", target.path)
    for body in filter(None, proxy.get_bodies(target.path)):
        target.client.send("PUT", target.path, body)
    assert target.client.send("GET", target.path).status == 404


def test_restore_keeps_a_delete_between_the_requests_for_its_job(collection, target, tmp_path):
    expected_rows = get_row_bits(populate_mirror(collection).rows)
    run_client_command("backup", collection, tmp_path / "backup")
    with HttpProxy(target.client) as proxy:
        proxy.drop_next_response("/imports", lambda: target.delete([7]))
        arguments = ["--endpoint", proxy.endpoint, "--collection", target.name]
        run_sivf("restore", *arguments, tmp_path / "backup")
    del expected_rows[7]
    assert_stored_rows_equal(target, expected_rows)


@pytest.mark.parametrize("is_recreated", [False, True])
def test_restore_fails_if_its_new_collection_is_dropped(collection, target, tmp_path, is_recreated):
    import_vectors(collection, generate_vectors(100, DIMENSION, seed=0), "--metric", "cosine")
    run_client_command("backup", collection, tmp_path / "backup")

    def drop_collection(method: str, path: str) -> bool:
        if (method, path) == ("PUT", target.path):
            proxy.drops_response = lambda method, path: False
            target.client.call("DELETE", target.path)
            if is_recreated:
                target.create(DIMENSION, metric="dot")
        return False

    with HttpProxy(target.client) as proxy:
        proxy.drops_response = drop_collection
        arguments = ["--endpoint", proxy.endpoint, "--collection", target.name]
        assert run_sivf("restore", *arguments, tmp_path / "backup", check=False).returncode == 1
    if is_recreated:
        assert target.describe()["row_count"] == 0
    else:
        assert target.client.send("GET", target.path).status == 404


def test_writes_during_a_restore_into_an_empty_collection_win(collection, target, tmp_path):
    expected_rows = get_row_bits(populate_mirror(collection).rows)
    run_client_command("backup", collection, tmp_path / "backup")
    target.create(DIMENSION, attributes=SCHEMA, **SOURCE_SETTINGS)

    with suspend_command(target, "/imports", "restore", tmp_path / "backup") as process:
        mirror = MirroredCollection(target)
        mirror.upsert(*generate_rows([6], seed=4))
        target.delete([7])

    assert process.returncode == 0, process.error
    del expected_rows[7]
    assert_stored_rows_equal(target, expected_rows | get_row_bits(mirror.rows))


def test_backup_that_is_interrupted_again_during_the_release_leaves_no_files(collection, tmp_path):
    populate_mirror(collection)
    is_releasing = threading.Event()
    with HttpProxy(collection.client) as proxy:
        arguments = ["--endpoint", proxy.endpoint, "--collection", collection.name, *SMALL_FILES]

        def interrupt_command(method: str, path: str) -> bool:
            if method == "DELETE":
                is_releasing.set()
            if method == "DELETE" or (path.endswith("/parts/20") and not is_releasing.is_set()):
                process.send_signal(signal.SIGINT)
                return True
            return False

        proxy.drops_response = interrupt_command
        process = subprocess.Popen([BINARY, "backup", *map(str, arguments), tmp_path])
        assert process.wait(COMMAND_TIMEOUT_S) != 0

    assert is_releasing.is_set()
    assert not list(tmp_path.iterdir())
