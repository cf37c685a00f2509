"""`sivf backup -` and `sivf restore -`."""

import json
import subprocess

import pytest

from support.attributes import assert_stored_rows_equal, get_row_bits
from support.client import Collection
from support.cluster import BINARY, COMMAND_TIMEOUT_S
from support.workload import DIMENSION, get_fingerprints
from test_backup import (
    SMALL_FILES,
    assert_reads_are_refused,
    get_settings,
    populate_mirror,
    search_exactly,
    target,  # noqa: F401
)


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
