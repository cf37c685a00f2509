"""`sivf backup -` and `sivf restore -`."""

import contextlib
import fcntl
import json
import os
import re
import subprocess
import sys
import termios
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.attributes import assert_stored_rows_equal, get_row_bits
from support.client import Collection
from support.cluster import BINARY, COMMAND_TIMEOUT_S
from support.waiting import wait_until
from support.workload import DIMENSION, assert_error, get_fingerprints
from test_backup import (
    SMALL_FILES,
    assert_reads_are_refused,
    get_settings,
    populate_mirror,
    search_exactly,
    target,  # noqa: F401
)

# Like rclone, it stores whatever it has read at the end of its input.
MOCK_RCLONE = """#!/bin/sh
case $1 in
  rcat) cat > "$(basename "$4")" ;;
  moveto) mv "$(basename "$2")" "$(basename "$3")" ;;
  cat) cat "$(basename "$2")" ;;
esac
"""


def list_jobs(collection: Collection) -> list[dict]:
    jobs = collection.client.call("GET", "/v1/jobs")["jobs"]
    return [job for job in jobs if job["collection"] == collection.name]


@contextlib.contextmanager
def start_with_pipes(
    command: str, collection: Collection, *arguments: object
) -> Iterator[subprocess.Popen[bytes]]:
    names = ["--endpoint", collection.client.endpoint, "--collection", collection.name]
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen([BINARY, command, *names, *map(str, arguments), "-"], **pipes) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_until_output_is_blocked(process: subprocess.Popen[bytes]) -> None:
    """Requires that the process writes much more than a pipe holds."""

    def count_unread_bytes() -> int:
        return int.from_bytes(
            fcntl.ioctl(process.stdout, termios.FIONREAD, bytes(4)), sys.byteorder
        )

    capacity = fcntl.fcntl(process.stdout, fcntl.F_GETPIPE_SZ)
    wait_until(lambda: count_unread_bytes() > capacity // 2, "the pipe is full")


def run_with_stream(
    command: str, collection: Collection, *arguments: object, **options
) -> subprocess.CompletedProcess[bytes]:
    names = ["--endpoint", collection.client.endpoint, "--collection", collection.name]
    return subprocess.run(
        [BINARY, command, *names, *map(str, arguments), "-"],
        **{"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **options},
        timeout=COMMAND_TIMEOUT_S,
        check=False,
    )


def test_truncated_stream_publishes_nothing_and_the_whole_one_restores_all(collection, target):  # noqa: F811
    mirror = populate_mirror(collection)
    backup = run_with_stream("backup", collection, "--json", *SMALL_FILES)
    assert backup.returncode == 0, backup.stderr
    assert json.loads(backup.stderr.splitlines()[-1])["row_count"] == len(mirror.rows)

    truncated = run_with_stream("restore", target, input=backup.stdout[:-1])
    assert truncated.returncode == 1
    assert b"the backup stream is truncated" in truncated.stderr
    assert_reads_are_refused(target)

    restore = run_with_stream("restore", target, input=backup.stdout)
    assert restore.returncode == 0, restore.stderr
    assert_stored_rows_equal(target, get_row_bits(mirror.rows))
    assert get_settings(target) == get_settings(collection)
    assert get_fingerprints(target) == get_fingerprints(collection)
    assert search_exactly(target) == search_exactly(collection)


def test_stream_of_an_empty_collection_restores_its_settings(collection, target):  # noqa: F811
    collection.create(DIMENSION, metric="cosine")
    stream = run_with_stream("backup", collection).stdout
    assert run_with_stream("restore", target, input=stream).returncode == 0
    assert get_settings(target) == get_settings(collection)


@pytest.mark.parametrize(
    ("stream", "message"), [(b"", b"the input is empty"), (b"<Error>NoSuchKey", b"no backup")]
)
def test_other_input_creates_no_collection(target, stream, message):  # noqa: F811
    restore = run_with_stream("restore", target, input=stream)
    assert restore.returncode == 1
    assert message in restore.stderr
    assert target.name not in target.client.call("GET", "/v1/collections")["collections"]


def test_backup_fails_if_its_output_is_full(collection):
    collection.create(DIMENSION)
    with open("/dev/full", "wb") as output:
        backup = run_with_stream("backup", collection, stdout=output)
    assert backup.returncode == 1
    assert b"No space left" in backup.stderr


def test_backup_fails_if_its_output_is_closed(collection):
    collection.create(DIMENSION)
    command = [BINARY, "backup", "--endpoint", collection.client.endpoint]
    command += ["--collection", collection.name, "-"]
    backup = subprocess.run(
        ["sh", "-c", 'exec "$@" >&-', "sh", *command],
        capture_output=True,
        check=False,
        timeout=COMMAND_TIMEOUT_S,
    )
    assert backup.returncode == 1
    assert b"the standard output is closed" in backup.stderr


def test_unfinished_restore_refuses_an_import_that_requires_no_rows(collection, target):  # noqa: F811
    collection.create(1)
    collection.upsert([1], [[1]])
    stream = run_with_stream("backup", collection).stdout
    assert run_with_stream("restore", target, input=stream[:-1]).returncode == 1

    refusal = target.send("imports", require_empty=True)

    assert_error(refusal, 409, "ALREADY_EXISTS", "has an unfinished restore")
    assert run_with_stream("restore", target, input=stream).returncode == 0
    assert target.get_rows([1]) == {1: [1]}


def test_successful_backup_and_restore_leave_no_failed_job(collection, target):  # noqa: F811
    populate_mirror(collection)
    stream = run_with_stream("backup", collection).stdout
    assert run_with_stream("restore", target, input=stream).returncode == 0
    assert list_jobs(collection)[-1]["kind"] == "backup"
    assert {job["state"] for job in list_jobs(collection) + list_jobs(target)} == {"succeeded"}


@pytest.mark.release_only
def test_backup_outlasts_its_timeout_while_the_output_is_blocked(collection, target):  # noqa: F811
    mirror = populate_mirror(collection)
    with start_with_pipes("backup", collection, "--timeout-s", 8, *SMALL_FILES) as process:
        wait_until_output_is_blocked(process)
        # A later backup with a longer timeout expires, since nothing renews it.
        job_id = collection.post("backups", idle_timeout_ms=9000)["job_id"]
        job_path = f"/v1/jobs/{job_id}"
        wait_until(lambda: collection.client.call("GET", job_path)["state"] == "failed", "expiry")
        stream, error = process.communicate(timeout=COMMAND_TIMEOUT_S)
        assert process.returncode == 0, error

    assert run_with_stream("restore", target, input=stream).returncode == 0
    assert_stored_rows_equal(target, get_row_bits(mirror.rows))


def test_sigterm_ends_a_backup_whose_output_is_blocked(collection):
    populate_mirror(collection)
    with start_with_pipes("backup", collection, *SMALL_FILES) as process:
        wait_until_output_is_blocked(process)
        process.terminate()
        assert process.wait(COMMAND_TIMEOUT_S) == 1
        assert b"the backup was interrupted" in process.stderr.read()
    wait_until(lambda: list_jobs(collection)[-1]["state"] == "failed", "the snapshot's release")


def test_sigterm_ends_a_restore_whose_input_is_blocked(collection, target):  # noqa: F811
    populate_mirror(collection)
    stream = run_with_stream("backup", collection).stdout
    with start_with_pipes("restore", target) as process:
        # The write returns only once the command reads rows, for which it has a job.
        process.stdin.write(stream[:-1])
        process.stdin.flush()
        process.terminate()
        assert process.wait(COMMAND_TIMEOUT_S) == 1
        assert b"the import was interrupted" in process.stderr.read()
    assert [job["state"] for job in list_jobs(target)] == ["failed"]


def test_documented_commands_keep_the_previous_object_after_a_failure(collection, target, tmp_path):  # noqa: F811
    manual = (Path(__file__).parents[1] / "docs/backup.md").read_text()
    (commands,) = re.findall(r"```sh\n([^`]*rclone rcat[^`]*)```", manual)
    commands = commands.replace("--collection products ", f"--collection {collection.name} ")
    commands = commands.replace("products_copy", target.name)
    (tmp_path / "sivf").symlink_to(BINARY)
    (tmp_path / "rclone").write_text(MOCK_RCLONE)
    (tmp_path / "rclone").chmod(0o755)
    environment = os.environ | {
        "PATH": f"{tmp_path}:{os.environ['PATH']}",
        "SIVF_ENDPOINT": collection.client.endpoint,
    }
    expected_rows = get_row_bits(populate_mirror(collection).rows)

    # The second backup fails, since its collection is absent.
    for _ in range(2):
        subprocess.run(["bash", "-c", commands], cwd=tmp_path, env=environment, check=True)
        assert_stored_rows_equal(target, expected_rows)
        for subject in (collection, target):
            subject.client.send("DELETE", subject.path)
