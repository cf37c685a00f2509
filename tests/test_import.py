"""`sivf import`: file formats, options, and failures that publish nothing."""

import json
import struct
import threading
from pathlib import Path

import numpy as np
import pytest

from support.client import Client, Collection
from support.cluster import run_sivf
from support.http_proxy import HttpProxy
from support.oracle import generate_vectors
from support.workload import get_fingerprints, import_vectors, run_client_command

# Every numeric type represents these values exactly.
VECTORS = np.random.default_rng(1).integers(1, 128, (50, 5))
NUMPY_TYPES = ["f2", "f4", "f8", "i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8"]
COMPONENT_TYPES = {"fvecs": "<f4", "bvecs": "u1", "fbin": "<f4", "u8bin": "u1", "i8bin": "i1"}


def write_vector_file(path: Path, vectors: np.ndarray) -> Path:
    extension = path.suffix[1:].lower()
    if extension == "npy":
        np.save(path, vectors)
        return path
    rows = vectors.astype(COMPONENT_TYPES[extension])
    if extension.endswith("vecs"):
        path.write_bytes(b"".join(struct.pack("<i", len(row)) + row.tobytes() for row in rows))
    else:
        path.write_bytes(struct.pack("<II", *rows.shape) + rows.tobytes())
    return path


def test_every_format_dtype_and_order_gives_the_same_rows(collection, tmp_path):
    arrays = [
        np.array(VECTORS, byte_order + numpy_type, order=memory_order)
        for numpy_type in NUMPY_TYPES
        for byte_order in "<>"
        for memory_order in "CF"
    ]
    paths = [
        write_vector_file(tmp_path / f"{index}.npy", rows) for index, rows in enumerate(arrays)
    ]
    for extension in [*COMPONENT_TYPES, "FVECS"]:
        paths.append(write_vector_file(tmp_path / f"with space.{extension}", VECTORS))

    result = run_client_command("import", collection, "--json", *paths)

    expected_rows = dict(enumerate(VECTORS.tolist() * len(paths)))
    assert collection.get_rows(range(10_000)) == expected_rows
    assert json.loads(result.stdout)["imported_row_count"] == len(expected_rows)


def test_ids_come_from_one_file_per_input_and_the_last_row_wins(collection, tmp_path):
    np.save(tmp_path / "ids0.npy", np.array([2**64 - 1, 7], ">u8"))
    np.save(tmp_path / "ids1.npy", np.array([7, 3], "<i4"))
    paths = [write_vector_file(tmp_path / f"{row}.npy", VECTORS[row : row + 2]) for row in (0, 2)]

    arguments = ["--ids", tmp_path / "ids0.npy", "--ids", tmp_path / "ids1.npy", *paths]
    run_client_command("import", collection, *arguments)

    rows = VECTORS.tolist()
    assert collection.get_rows([2**64 - 1, 7, 3]) == {2**64 - 1: rows[0], 7: rows[2], 3: rows[3]}
    assert collection.describe()["row_count"] == 3


def test_options_are_the_settings_of_a_new_collection_only(collection):
    import_vectors(
        collection, VECTORS, "--metric", "dot", "--list-count", 3, "--segment-rows", 1000
    )

    import_vectors(collection, VECTORS, "--first-id", 40, "--list-count", 5, "--segment-rows", 2000)

    expected = {"metric": "dot", "list_count": 3, "segment_rows": 1000, "row_count": 90}
    assert collection.describe().items() >= expected.items()
    assert collection.get_rows([40]) == {40: VECTORS[0].tolist()}
    assert len(get_fingerprints(collection)) == 1


def test_failed_import_names_its_cause_and_publishes_nothing(collection, tmp_path):
    collection.create(5, auto_compaction=False)
    import_vectors(collection, VECTORS)
    segments = collection.describe()["segments"]
    valid = write_vector_file(tmp_path / "valid.npy", VECTORS)
    narrow = write_vector_file(tmp_path / "narrow.npy", VECTORS[:, :4])
    np.save(tmp_path / "negative.npy", np.arange(-1, 49))
    np.save(tmp_path / "few.npy", np.arange(49))
    np.save(tmp_path / "fractions.npy", np.arange(50) / 2)
    invalid_paths = [narrow, tmp_path / "absent.npy", tmp_path / "table.csv"]
    invalid_paths[-1].write_text("1,2,3,4,5\n")
    for name, vectors in {
        "nan": np.vstack([VECTORS, [np.nan] * 5]),
        "overflow": VECTORS * 1e39,
        "complex": VECTORS * 1j,
        "text": VECTORS.astype(str),
        "cube": VECTORS.reshape(5, 10, 5),
    }.items():
        invalid_paths.append(write_vector_file(tmp_path / f"{name}.npy", vectors))
    for extension in ["npy", *COMPONENT_TYPES]:
        path = write_vector_file(tmp_path / f"truncated.{extension}", VECTORS)
        path.write_bytes(path.read_bytes()[:-1])
        invalid_paths.append(path)
    cases = [(["--first-id", 25, valid, path], path.name) for path in invalid_paths]
    cases += [
        ([valid], "--first-id"),
        (["--first-id", 25, narrow], "dimension"),
        (["--first-id", 25, "--metric", "cosine", valid], "cosine"),
        (["--first-id", 25, "--centroids", narrow, valid], "dimension"),
        (["--first-id", 25, "--segment-rows", 999, valid], "999"),
        (["--first-id", -1, valid], "--first-id"),
        (["--first-id", 2**64 - 10, valid], str(2**64 - 10)),
        (["--ids", tmp_path / "negative.npy", valid], "negative.npy"),
        (["--ids", tmp_path / "few.npy", valid], "few.npy"),
        (["--ids", tmp_path / "fractions.npy", valid], "fractions.npy"),
    ]

    for arguments, cause in cases:
        result = run_client_command("import", collection, *arguments, check=False)
        assert result.returncode != 0, arguments
        assert cause in result.stderr

    assert collection.describe()["segments"] == segments
    assert collection.get_rows(range(200)) == dict(enumerate(VECTORS.tolist()))


@pytest.mark.parametrize("vectors", [np.zeros((3, 5)), np.ones((0, 5)), np.ones((1, 4097))])
def test_invalid_first_import_creates_no_collection(collection, vectors):
    result = import_vectors(collection, vectors, "--metric", "cosine", check=False)

    assert result.returncode != 0
    assert collection.client.send("GET", collection.path).status == 404


def test_writes_after_the_creation_of_the_job_win(collection, tmp_path):
    collection.create(VECTORS.shape[1])
    collection.upsert([0, 1], [[0] * 5] * 2)
    path = write_vector_file(tmp_path / "rows.npy", VECTORS)

    def write_rows(method: str, request_path: str) -> bool:
        if request_path.endswith("/imports"):
            collection.delete([1, 2])
            collection.upsert([3], [[0] * 5])
            collection.post("compact", full=True)
        return False

    with HttpProxy(collection.client) as proxy:
        proxy.drops_response = write_rows
        arguments = ["--collection", collection.name, "--first-id", 0, path]
        run_sivf("import", "--endpoint", proxy.endpoint, *arguments)

    expected_rows = dict(enumerate(VECTORS.tolist())) | {3: [0] * 5}
    del expected_rows[1], expected_rows[2]
    assert collection.get_rows(range(100)) == expected_rows


def test_import_is_refused_after_a_write_to_a_collection_that_was_absent(collection, tmp_path):
    path = write_vector_file(tmp_path / "rows.npy", VECTORS)

    def delete_row(method: str, request_path: str) -> bool:
        if (method, request_path) == ("PUT", collection.path):
            collection.delete([1])
        return False

    with HttpProxy(collection.client) as proxy:
        proxy.drops_response = delete_row
        arguments = ["--collection", collection.name, "--first-id", 0, path]
        result = run_sivf("import", "--endpoint", proxy.endpoint, *arguments, check=False)

    assert "exists with upserts or deletes" in result.stderr
    assert collection.describe()["row_count"] == 0


@pytest.mark.parametrize("method_and_suffix", [("GET", ""), ("PUT", "/parts/0")])
def test_second_of_two_imports_with_default_ids_is_refused(collection, tmp_path, method_and_suffix):
    collection.create(VECTORS.shape[1])
    path = write_vector_file(tmp_path / "rows.npy", VECTORS + 1)
    pending_requests = [method_and_suffix]

    def import_other_rows(method: str, request_path: str) -> bool:
        if any(method == name and request_path.endswith(end) for name, end in pending_requests):
            pending_requests.clear()
            import_vectors(collection, VECTORS[:10])
        return False

    with HttpProxy(collection.client) as proxy:
        proxy.drops_response = import_other_rows
        arguments = ["--endpoint", proxy.endpoint, "--collection", collection.name, path]
        result = run_sivf("import", *arguments, check=False)

    assert result.returncode == 1
    assert collection.get_rows(range(100)) == dict(enumerate(VECTORS[:10].tolist()))


def test_delayed_put_of_an_import_does_not_outlive_a_drop(collection):
    with HttpProxy(collection.client) as proxy:
        proxied = Collection(Client(proxy.endpoint), collection.name)
        import_vectors(proxied, generate_vectors(100, 8, seed=0))
    collection.client.call("DELETE", collection.path)
    for body in filter(None, proxy.get_bodies(collection.path)):
        collection.client.send("PUT", collection.path, body)
    assert collection.client.send("GET", collection.path).status == 404


@pytest.mark.parametrize(("first_id", "exit_status"), [(99, 1), (100, 0)])
def test_import_into_an_absent_collection_replaces_no_row_of_a_later_import(
    collection, first_id, exit_status
):
    vectors = generate_vectors(100, 8, seed=0)
    with HttpProxy(collection.client) as proxy:
        lock = threading.Lock()

        def run_later_import(method: str, path: str) -> bool:
            with lock:
                is_absent = collection.client.send("GET", collection.path).status == 404
                if path.endswith("/sessions") and is_absent:
                    import_vectors(collection, vectors)
            return False

        proxy.drops_response = run_later_import
        proxied = Collection(Client(proxy.endpoint), collection.name)
        result = import_vectors(proxied, -vectors, "--first-id", first_id, check=False)
    assert result.returncode == exit_status, result.stderr
    assert np.array_equal(np.float32(collection.get_rows([99])[99]), vectors[99])
