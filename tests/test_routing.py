"""Shared routing, its fallback, and the verification of fingerprints."""

import hashlib
import struct

import numpy as np
import pytest

from support.client import get_hits
from support.oracle import Oracle, compute_distances, generate_vectors
from support.waiting import wait_until
from support.workload import DIMENSION, get_fingerprints, import_vectors, populate_collection

CENTROIDS = generate_vectors(32, DIMENSION, seed=1)
QUERIES = generate_vectors(20, DIMENSION, seed=2)


def flip_one_bit(centroids: np.ndarray) -> np.ndarray:
    changed = centroids.copy()
    changed.view(np.uint32)[17, 3] ^= 1
    return changed


def select_lists(vector: np.ndarray, centroids: np.ndarray, probe_count: int) -> list[int]:
    return np.argsort(compute_distances("l2", vector, centroids))[:probe_count].tolist()


def compute_crc32c(data: bytes, seed: int) -> int:
    checksum = seed ^ 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 * (checksum & 1))
    return checksum ^ 0xFFFFFFFF


def stamp_fingerprint(segment: bytes, fingerprint: bytes, seed: int) -> bytes:
    """Returns the segment file with `fingerprint` in its header and a trailer valid for `seed`."""
    (section_count,) = struct.unpack_from("<H", segment, 12)
    header = segment[:32] + fingerprint
    checksum = compute_crc32c(header + segment[-4 - 24 * section_count : -4], seed)
    return header + segment[96:-4] + struct.pack("<I", checksum)


def test_query_is_routed_once_over_hundreds_of_segments(collection):
    populate_collection(collection, 200, "--list-count", 64)

    shared = collection.search(QUERIES[0], k=50, nprobe=4)
    per_segment = collection.search(QUERIES[0], k=50, nprobe=4, routing="per_segment")

    assert shared["stats"]["segment_count"] == 200
    assert (shared["routing"], shared["stats"]["routing_count"]) == ("shared", 1)
    assert (per_segment["routing"], per_segment["stats"]["routing_count"]) == ("per_segment", 200)
    assert get_hits(shared) == get_hits(per_segment)


@pytest.mark.parametrize("metric", ["l2", "cosine", "dot"])
def test_shared_routing_equals_per_segment_routing(collection, metric):
    vectors = generate_vectors(12_000, 24, seed=3)
    import_vectors(collection, vectors, "--metric", metric, "--segment-rows", 1000)
    collection.delete(range(0, 12_000, 5))
    queries = generate_vectors(50, 24, seed=4)

    for precision in ("quantized", "exact"):
        for probe_count in (1, 7, 1000):
            options = {"k": 50, "nprobe": probe_count, "precision": precision}
            shared = collection.search_batch(queries, **options)
            per_segment = collection.search_batch(queries, routing="per_segment", **options)
            assert (shared[0]["routing"], per_segment[0]["routing"]) == ("shared", "per_segment")
            assert list(map(get_hits, shared)) == list(map(get_hits, per_segment))


@pytest.mark.parametrize(
    ("centroids", "expected_routing"),
    [
        pytest.param(CENTROIDS.copy(), "shared", id="equal"),
        pytest.param(flip_one_bit(CENTROIDS), "per_segment", id="one_bit"),
        pytest.param(CENTROIDS[::-1], "per_segment", id="order"),
        pytest.param(CENTROIDS[:20] * 2, "per_segment", id="unrelated"),
    ],
)
def test_each_segment_is_probed_by_its_own_centroids(collection, centroids, expected_routing):
    vectors = generate_vectors(2000, DIMENSION, seed=3)
    collection.create(DIMENSION, auto_compaction=False)
    import_vectors(collection, vectors[:1000], centroids=CENTROIDS)
    import_vectors(collection, vectors[1000:], "--first-id", 1000, centroids=centroids)
    models = [CENTROIDS, centroids]
    list_ids = [select_lists(row, models[index // 1000], 1)[0] for index, row in enumerate(vectors)]

    assert len(get_fingerprints(collection)) == (1 if expected_routing == "shared" else 2)
    for query in QUERIES:
        probes = [select_lists(query, model, 3) for model in models]
        ids = [index for index in range(2000) if list_ids[index] in probes[index // 1000]]
        probed_rows = Oracle()
        probed_rows.upsert(ids, vectors[ids])
        result = collection.search(query, k=20, nprobe=3, precision="exact")
        assert result["routing"] == expected_routing
        probed_rows.assert_exact(result, query, 20)

    collection.post("train")
    assert collection.search(QUERIES[0])["routing"] == "shared"


def test_fingerprint_is_the_documented_hash_of_the_centroids(collection):
    import_vectors(collection, QUERIES, centroids=CENTROIDS)
    model = b"SIVFROUT" + struct.pack("<6I", 1, 1, 0, DIMENSION, 32, 1) + CENTROIDS.tobytes()

    assert get_fingerprints(collection) == {hashlib.sha256(model).hexdigest()}


@pytest.mark.parametrize("fault", ["copied_fingerprint", "swapped_model"])
def test_file_of_another_model_is_detected_at_load_and_repaired(start_cluster, fault):
    cluster = start_cluster()
    vectors = generate_vectors(1000, DIMENSION, seed=3)
    for name, centroids in [("target", CENTROIDS), ("source", CENTROIDS[::-1])]:
        cluster.get_collection(name).create(DIMENSION, auto_compaction=False, replication_factor=3)
        import_vectors(cluster.get_collection(name), vectors, centroids=centroids)
    target = cluster.get_collection("target")
    expected_hits = list(map(get_hits, target.search_batch(QUERIES, nprobe=2)))
    (fingerprint,) = (value.encode() for value in get_fingerprints(target))
    cluster.kill("n0")
    directory = cluster.get_data_directory("n0")
    source_path, target_path = sorted(
        directory.rglob("*.segment"), key=lambda path: path.read_bytes()[32:96] == fingerprint
    )
    if fault == "swapped_model":
        (source_path,) = source_path.parent.glob("*.model")
        (target_path,) = target_path.parent.glob("*.model")
    original, replacement = target_path.read_bytes(), source_path.read_bytes()
    if fault == "copied_fingerprint":
        seed = int(target_path.stem[-8:], 16)
        assert stamp_fingerprint(original, fingerprint, seed) == original
        replacement = stamp_fingerprint(replacement, fingerprint, seed)
    assert replacement != original
    target_path.write_bytes(replacement)

    cluster.start()

    for node_id in cluster.node_ids:
        results = cluster.get_collection("target", node_id).search_batch(QUERIES, nprobe=2)
        assert list(map(get_hits, results)) == expected_hits
    wait_until(lambda: target_path.read_bytes() == original, f"{target_path} is repaired")
