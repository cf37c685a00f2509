"""A flipped bit in etcd's range of dropped IDs, which then covers a live collection."""

import struct
import time
from pathlib import Path

import pytest

from support.deployment import HOST_INDEXES
from support.waiting import wait_until
from test_deployment import deployment, stopped_deployment  # noqa: F401
from test_etcd_members import get_database_path, store_key

ROW_COUNT = 1000
# A node that accepts the range removes the collection's files within this time.
REMOVAL_DURATION_S = 3


def encode_range(first_id: int, last_id: int) -> bytes:
    """Returns the start of a serialized DroppedIdRanges.Range."""
    return struct.pack("<BQBQ", 0x09, first_id, 0x11, last_id)


def extend_range(database_path: Path, first_id: int, last_id: int) -> None:
    """Sets one bit of `last_id`, in the copies on free pages too."""
    bit = next(1 << index for index in range(8, 64) if not last_id >> index & 1)
    original, extended = encode_range(first_id, last_id), encode_range(first_id, last_id | bit)
    database = database_path.read_bytes().replace(original, extended)
    assert extended in database
    database_path.write_bytes(database)


# Each node reads from a random member, so one corrupt member needs several restarts.
@pytest.mark.release_only
@pytest.mark.parametrize(("corrupt_indexes", "restart_count"), [((0,), 6), (HOST_INDEXES, 1)])
def test_corrupt_range_of_dropped_ids_removes_no_collection(
    deployment,  # noqa: F811
    corrupt_indexes,
    restart_count,
):
    temporary = deployment.create_collection("temporary")
    log_directory = wait_until(lambda: next(deployment.directory.glob("n0/logs/*"), None), "a log")
    # The ID of the creation precedes that of the collection.
    dropped_ids = (int(log_directory.name) - 1, int(log_directory.name))
    temporary.client.call("DELETE", temporary.path)
    wait_until(
        lambda: not any(deployment.directory.glob(f"n?/logs/{log_directory.name}")),
        "the nodes remove the dropped log",
    )
    collection = deployment.get_collection("items", 0)
    collection.create(2)
    rows = {row_id: [row_id, 0] for row_id in range(ROW_COUNT)}
    collection.upsert(rows.keys(), rows.values())
    collection.post("compact")
    paths = [get_database_path(deployment, index) for index in corrupt_indexes]
    wait_until(
        lambda: all(encode_range(*dropped_ids) in path.read_bytes() for path in paths),
        "the controller folds the tombstone into a range",
    )

    for restart_index in range(restart_count):
        store_key(deployment, f"marker-{restart_index}".encode(), HOST_INDEXES)
        deployment.pause_hosts(*HOST_INDEXES)
        deployment.kill_hosts(*HOST_INDEXES)
        for path in paths:
            extend_range(path, *dropped_ids)
        assert deployment.start_hosts(*HOST_INDEXES) == [0, 0, 0]
        time.sleep(REMOVAL_DURATION_S)
        for index in HOST_INDEXES:
            assert deployment.get_collection("items", index).get_rows(rows) == rows
            assert list(deployment.directory.glob(f"n{index}/logs/[0-9]*/*"))
    assert not list(deployment.directory.glob("n?/quarantine/*"))
