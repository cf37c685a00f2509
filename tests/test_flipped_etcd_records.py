"""One flipped bit in a record of all etcd members, as after they have copied a sole member."""

import re
from collections.abc import Callable
from pathlib import Path

import pytest

from support.deployment import HOST_INDEXES, Deployment
from support.waiting import wait_until
from test_deployment import deployment, stopped_deployment  # noqa: F401
from test_etcd_members import exceed_snapshot_count, get_database_path, store_key

pytestmark = pytest.mark.release_only

VARINT = rb"[\x80-\xff]*[\x00-\x7f]"
# The fields of etcd's mvccpb.KeyValue after the key, up to the first byte of the value.
PUT_FIELDS = rb"\x10%s\x18(?P<revision>%s)\x20%s(?P<tag>\x2a)(?P<length>%s)" % ((VARINT,) * 4)

# Returns the offset of a byte in the database, and the mask of the bit to flip.
BitSelector = Callable[[re.Match[bytes]], tuple[int, int]]


def decode_varint(encoded: bytes) -> int:
    return sum((byte & 0x7F) << (7 * index) for index, byte in enumerate(encoded))


def select_lease_bit(record: re.Match[bytes]) -> tuple[int, int]:
    lease_offset = record.end() + decode_varint(record["length"])
    assert record.string[lease_offset] == 0x30
    return lease_offset + 1, 0x01


BIT_SELECTORS: dict[str, BitSelector] = {
    "key": lambda record: (record.end("key") - 1, 0x01),
    "revision": lambda record: (record.end("revision") - 1, 0x20),
    # etcd then skips the value as an unknown field, and serves an empty one.
    "tag": lambda record: (record.start("tag"), 0x10),
    "value": lambda record: (record.end() + 8, 0x01),
    "lease": select_lease_bit,
    "tombstone": lambda record: (record.end("key") - 1, 0x01),
}

# Each is a field and a key below /sivf/. They are applied in turn, with a restart each.
DAMAGES = {
    "contents": [
        ("value", "cluster/names/items"),
        ("value", "logs/{id}"),
        ("tag", "cluster/members/n1"),
        ("tag", "cluster/dropped"),
        ("revision", "cluster/names/items"),
        ("lease", "cluster/controller"),
    ],
    # The key then has its previous value again.
    "keys": [
        ("tombstone", "cluster/names/dropped-0"),
        ("key", "cluster/names/items"),
        ("key", "cluster/dropped"),
        ("key", "logs/{id}"),
    ],
}


def find_last_records(database: bytes, key: bytes, field: str) -> list[re.Match[bytes]]:
    """Returns the record of the last put or deletion of `key`, and its copies on free pages."""
    key_field = rb"\x0a%s(?P<key>%s)" % (re.escape(bytes([len(key)])), re.escape(key))
    if field == "tombstone":
        # A mark follows the revision that precedes the record.
        return list(re.finditer(b"t" + key_field, database))
    records = list(re.finditer(key_field + PUT_FIELDS, database))
    last_revision = max(decode_varint(record["revision"]) for record in records)
    return [record for record in records if decode_varint(record["revision"]) == last_revision]


def flip_record_bit(database_path: Path, key: bytes, field: str) -> None:
    database = database_path.read_bytes()
    damaged = bytearray(database)
    for record in find_last_records(database, key, field):
        offset, mask = BIT_SELECTORS[field](record)
        damaged[offset] ^= mask
    assert damaged != database
    database_path.write_bytes(damaged)


def create_and_drop_collection(deployment: Deployment, name: str) -> None:  # noqa: F811
    collection = deployment.create_collection(name)
    collection.client.call("DELETE", collection.path)
    key = f"/sivf/cluster/names/{name}".encode()
    wait_until(lambda: "kvs" not in deployment.call_etcd(0, "range", key=key), f"{key!r} is gone")


@pytest.mark.parametrize("damages", DAMAGES.values(), ids=DAMAGES.keys())
def test_flipped_bit_in_all_members_changes_no_response(deployment, damages):  # noqa: F811
    exceed_snapshot_count(deployment)
    deployment.create_collection("items")
    log_directory = wait_until(lambda: next(deployment.directory.glob("n0/logs/*"), None), "a log")
    rows = {7: [1.0, 2.0]}
    for step, (field, key_format) in enumerate(damages):
        create_and_drop_collection(deployment, f"dropped-{step}")
        store_key(deployment, f"marker-{step}".encode(), HOST_INDEXES)
        deployment.pause_hosts(*HOST_INDEXES)
        deployment.kill_hosts(*HOST_INDEXES)
        key = f"/sivf/{key_format.format(id=log_directory.name)}".encode()
        for index in HOST_INDEXES:
            flip_record_bit(get_database_path(deployment, index), key, field)
        assert deployment.start_hosts(*HOST_INDEXES) == [0, 0, 0]

        rows[step] = [float(step), 0.0]
        deployment.get_collection("items", 0).upsert([step], [rows[step]])
        for index in HOST_INDEXES:
            collection = deployment.get_collection("items", index)
            assert collection.get_rows(rows) == rows
            listed = collection.client.call("GET", "/v1/collections")["collections"]
            assert listed == ["items"]
            nodes = collection.client.call("GET", "/v1/cluster")["nodes"]
            assert [node["node_id"] for node in nodes] == ["n0", "n1", "n2"]
    create_and_drop_collection(deployment, "last")
    assert not list(deployment.directory.glob("n?/quarantine/*"))
