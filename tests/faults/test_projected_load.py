"""The static load's collection has projected codes, which survive rewrites and a lost disk."""

import struct
from pathlib import Path

import numpy as np
from static_load import (
    PROJECTED_SETTINGS,
    REWRITE_JOBS,
    create_projected_searches,
    generate_projected_vectors,
)

from support.client import MAX_TIMEOUT_MS, get_hit_ids
from support.workload import import_vectors

CODEC_ID_SECTION_KIND = 8


def read_projected_codec_ids(directory: Path) -> set[int]:
    """Returns the IDs of the codecs with principal axes in the model files below `directory`."""
    codec_ids = set()
    for contents in map(Path.read_bytes, directory.rglob("*.model")):
        dimension, list_count = struct.unpack_from("<20xII", contents)
        codec = contents[32 + 4 * dimension * list_count : -4]
        (axis_count,) = struct.unpack_from("<8xQ", codec)
        if 0 < axis_count < dimension:
            codec_id = 0xCBF29CE484222325  # FNV-1a.
            for byte in codec:
                codec_id = (codec_id ^ byte) * 0x100000001B3 % 2**64
            codec_ids.add(codec_id)
    return codec_ids


def read_codec_id(segment_path: Path) -> int:
    contents = segment_path.read_bytes()
    (section_count,) = struct.unpack_from("<12xH", contents)
    entries = struct.iter_unpack("<I4xQ8x", contents[-4 - 24 * section_count : -4])
    return struct.unpack_from("<Q", contents, dict(entries)[CODEC_ID_SECTION_KIND])[0]


def test_projected_codes_give_correct_hits_after_rewrites_and_lost_disks(start_cluster):
    cluster, vectors = start_cluster(), generate_projected_vectors()
    collection = cluster.get_collection("projected")
    collection.create(**PROJECTED_SETTINGS)
    import_vectors(collection, vectors)
    codec_ids = read_projected_codec_ids(cluster.directory)

    for node_id, (operation, options) in zip(cluster.node_ids, REWRITE_JOBS, strict=True):
        row_ids = np.arange(0, len(vectors), 25)
        collection.upsert(row_ids, vectors[row_ids])
        collection.post(operation, **options)
        cluster.kill(node_id)
        cluster.wipe(node_id)
        cluster.start()
        for body, expected_ids, _ in create_projected_searches(vectors):
            result = collection.post("search", timeout_ms=MAX_TIMEOUT_MS, **body)
            assert get_hit_ids(result) == expected_ids

    cluster.stop()
    codec_ids |= read_projected_codec_ids(cluster.directory)
    # A segment with another ID than its model's codec would be scanned without its codes.
    paths = cluster.directory.rglob("*.segment")
    assert {read_codec_id(path) in codec_ids for path in paths} == {True}
