"""Writes the fixture that test_compatibility.py opens with every later version.

Usage: PYTHONPATH=tests python tests/compatibility/write_fixture.py OUTPUT.tar.xz

The archive holds a stopped local cluster, a backup directory and stream, the rows and search
results that they must yield, and the IDs of the cluster's open jobs. Add an archive for each
release, with SIVF_BINARY naming its binary, and never rewrite one.
"""

import json
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from support.attributes import MirroredCollection, encode_part
from support.client import Collection, Json, encode_rows
from support.cluster import BINARY, Cluster
from support.waiting import wait_until
from support.workload import run_client_command

# etcd stores its peer URLs, so the port cannot change. Other tests take the lowest free ports.
PORT = 32700
SCHEMA = {"name": "keyword", "price": "float", "stock": "integer", "active": "bool"}
# Per collection: the imported row count, the dimension and the other settings.
COLLECTIONS = {
    "projected": (4200, 64, {"metric": "l2", "list_count": 64}),
    "plain": (300, 12, {"metric": "cosine", "list_count": 4, "layout": "row_range"}),
    "dot": (200, 5, {"metric": "dot", "list_count": 4, "replication_factor": 3}),
    "wide": (1600, 384, {"metric": "l2", "segment_rows": 4000}),
    "sampled": (9000, 12, {"list_count": 128, "metric": "l2", "target_recall": 0.9}),
    "untrained": (0, 3, {"metric": "l2"}),
    "edited": (400, 6, {"metric": "l2", "list_count": 4, "replication_factor": 3}),
}
ADDED_SCHEMA = {"tags": "keyword[]", "sizes": "integer[]", "weight": "float32", "time": "timestamp"}
BACKUP_COLLECTION = "plain"
MIN_LATENT_DIMENSION = 12


def generate_rows(ids: Sequence[int], dimension: int, seed: int) -> tuple:
    """Returns IDs, vectors and attributes. Repeated small integers keep the archive small."""
    random = np.random.default_rng(seed)
    latent_dimension = max(MIN_LATENT_DIMENSION, dimension // 4)
    latent = random.choice([-3, -1, 1, 3], (len(ids), latent_dimension))
    vectors = latent[:, np.arange(dimension) % latent_dimension].astype(np.float32)
    attributes = [
        {"name": f"é{row_id % 7}", "price": row_id % 9 / 3, "stock": -seed, "active": row_id < 99}
        if row_id % 5 == 0
        else {}
        for row_id in ids
    ]
    return ids, vectors, attributes


def generate_wide_centroids(dimension: int) -> np.ndarray:
    """Returns enough centroids for 128 principal axes, of which 16 are near the rows.

    Those lists are long enough to divide, so the segment has format version 2.
    """
    centroids = generate_rows(range(256), dimension, seed=6)[1]
    centroids[:16] /= 64
    centroids[16:] *= 2
    return centroids


def write_and_delete_row(mirror: MirroredCollection, row_id: int, dimension: int) -> Json:
    """Returns an applied upsert request, whose retry must not restore the deleted `row_id`."""
    request = {"rows": encode_rows([row_id], np.ones((1, dimension)))}
    request |= mirror.collection.create_write_identity()
    mirror.collection.post("upsert", **request)
    mirror.delete([row_id])
    return request


def force_checkpoint(
    cluster: Cluster, collection: Collection, applied_request: Json, replica_count: int
) -> None:
    """Grows the log with retries of `applied_request`, which change no row."""

    def count_checkpoints() -> int:
        return len(list(cluster.directory.glob("n*/logs/*/checkpoint")))

    def retry_request() -> bool:
        collection.post("upsert", **applied_request | {"rows": applied_request["rows"] * 10_000})
        return count_checkpoints() == expected_count

    expected_count = count_checkpoints() + replica_count
    wait_until(retry_request, f"every replica of {collection.name} has a checkpoint")


def edit_rows(mirror: MirroredCollection, seed: int) -> None:
    """Updates and deletes segment rows and tail rows, by ID and by filter."""
    patch = {"tags": ["a", f"é{seed}"], "sizes": [seed, -1], "weight": 0.25, "active": None}
    mirror.update([(row_id, patch) for row_id in range(seed, 300, 13)])
    mirror.update_by_filter({"field": "name", "eq": f"é{seed}"}, {"time": "2020-02-03T04:05:06Z"})
    mirror.delete_by_filter({"field": "price", "eq": seed / 3})


def write_folded_edits(cluster: Cluster, mirror: MirroredCollection) -> None:
    mirror.collection.client.call("PATCH", mirror.collection.path, {"attributes": ADDED_SCHEMA})
    bitmap_paths = set(cluster.directory.rglob("*.bitmap"))
    edit_rows(mirror, seed=1)
    wait_until(
        lambda: any(
            "é1".encode() in path.read_bytes()
            for path in set(cluster.directory.rglob("*.bitmap")) - bitmap_paths
        ),
        "a bitmap holds the updated attributes",
    )


def write_pending_edits(
    cluster: Cluster, mirror: MirroredCollection, applied_request: Json
) -> None:
    """Leaves edits in the checkpoint and the log. Requires a stopped node, which prevents folds."""
    edit_rows(mirror, seed=2)
    force_checkpoint(cluster, mirror.collection, applied_request, len(cluster.node_ids) - 1)
    edit_rows(mirror, seed=4)


def start_restore(
    cluster: Cluster, name: str, source: MirroredCollection, stream: bytes, is_killed: bool
) -> MirroredCollection:
    """Interrupts a restore and then writes. Returns the rows that a repetition must yield."""
    collection = cluster.get_collection(name)
    command = [BINARY, "restore", "--endpoint", collection.client.endpoint, "--collection", name]
    with subprocess.Popen([*command, "-"], stdin=subprocess.PIPE) as process:
        process.stdin.write(stream[:-100])
        process.stdin.flush()
        wait_until(
            lambda: any(
                job["collection"] == name
                for job in collection.client.call("GET", "/v1/jobs")["jobs"]
            ),
            "the restore has a job",
        )
        if is_killed:
            process.kill()
    assert process.returncode != 0
    mirror = MirroredCollection(collection, source.metric)
    mirror.rows = dict(source.rows)
    mirror.delete(range(100, 110))
    mirror.upsert(*generate_rows(range(105, 115), COLLECTIONS[source.collection.name][1], seed=9))
    mirror.update([(120, {"stock": 5})])
    mirror.update_by_filter({"field": "name", "eq": "é3"}, {"stock": 6})
    mirror.delete_by_filter({"field": "name", "eq": "é4"})
    return mirror


def start_import(collection: Collection, is_committed: bool) -> str:
    """Uploads a part that would replace rows, and returns the job's ID."""
    job_id = collection.post("imports")["job_id"]
    part = encode_part(*generate_rows(range(100, 150), COLLECTIONS[collection.name][1], seed=8))
    collection.client.call("PUT", f"/v1/jobs/{job_id}/parts/0", part)
    if is_committed:
        collection.client.call("POST", f"/v1/jobs/{job_id}/commit", {"part_count": 1})
    return job_id


def start_open_jobs(cluster: Cluster) -> list[str]:
    """Returns an import that accepts parts, a running training and an import queued behind it."""
    client = cluster.get_client()
    job_ids = [start_import(cluster.get_collection("plain"), is_committed=False)]
    # The training cannot place the third copy of its files.
    cluster.kill("n2")
    collection = cluster.get_collection("dot")
    training_id = collection.post("train", list_count=2, wait=False)["job_id"]
    job_ids += [training_id, start_import(collection, is_committed=True)]
    wait_until(
        lambda: client.call("GET", f"/v1/jobs/{training_id}")["progress"], "the training runs"
    )
    states = [client.call("GET", f"/v1/jobs/{job_id}")["state"] for job_id in job_ids]
    assert not {"succeeded", "failed"} & set(states), states
    return job_ids


def write_collection(cluster: Cluster, name: str) -> tuple[MirroredCollection, list[Json]]:
    """Fills the collection `name`, and returns its rows and some applied requests."""
    row_count, dimension, settings = COLLECTIONS[name]
    collection = cluster.get_collection(name)
    settings = {"segment_rows": 1000} | settings
    collection.create(dimension, attributes=SCHEMA, auto_compaction=False, **settings)
    mirror = MirroredCollection(collection, settings["metric"])
    if row_count > 0:
        centroids = generate_wide_centroids(dimension) if name == "wide" else None
        mirror.import_rows(*generate_rows(range(row_count), dimension, seed=1), centroids)
        collection.post("compact", full=True)
        # An import that replaces rows writes delete bitmaps.
        mirror.import_rows(*generate_rows(range(40), dimension, seed=2))

    # The checkpoint and the log entries after it each hold tail rows, deletes and a session.
    mirror.upsert(*generate_rows(range(30, 60), dimension, seed=3))
    mirror.delete(range(55, 70))
    applied_requests = [write_and_delete_row(mirror, 70, dimension)]
    if name == "edited":
        write_folded_edits(cluster, mirror)
    elif row_count > 0:
        force_checkpoint(cluster, collection, applied_requests[0], len(cluster.node_ids))
    mirror.upsert(*generate_rows([*range(50, 58), 2**64 - 1], dimension, seed=4))
    mirror.delete([0, 35, 80])
    applied_requests.append(write_and_delete_row(mirror, 81, dimension))
    return mirror, applied_requests


def save_rows(mirror: MirroredCollection, output_directory: Path) -> Json:
    """Saves the vectors, and returns the IDs and attributes."""
    vectors, attributes = zip(*mirror.rows.values(), strict=True)
    np.save(output_directory / f"{mirror.collection.name}.npy", vectors)
    return {"ids": list(mirror.rows), "attributes": attributes}


def describe_collection(collection: Collection) -> Json:
    description = collection.describe()
    queries = np.random.default_rng(5).integers(-20, 20, (20, description["dimension"])) / 8
    results = collection.search_batch(queries, k=10, nprobe=2, precision="exact")
    return {
        "description": description,
        "queries": queries.tolist(),
        "hits_of_two_lists": [result["hits"] for result in results],
    }


def wait_for_garbage_collection(cluster: Cluster) -> None:
    segments = [
        s for name in COLLECTIONS for s in cluster.get_collection(name).describe()["segments"]
    ]
    copy_count = sum(len(segment["node_ids"]) for segment in segments)
    wait_until(
        lambda: (
            len(list(cluster.directory.rglob("*.segment"))) == copy_count
            and not list(cluster.directory.rglob("*.part"))
        ),
        "the nodes hold only the files of the manifests",
    )


def copy_stopped_cluster(cluster: Cluster, output_directory: Path) -> None:
    """Copies all but the process records and their output. Preallocated zeros become holes."""
    output_directory.mkdir()
    sources = map(cluster.get_data_directory, cluster.get_processes())
    subprocess.run(["cp", "-r", "--sparse=always", *sources, output_directory], check=True)
    settings = json.loads((cluster.directory / "cluster.json").read_text())
    (output_directory / "cluster.json").write_text(json.dumps(settings | {"nodes": [], "etcd": []}))


def write_fixture(archive_path: Path, work_directory: Path) -> None:
    output_directory = work_directory / "fixture"
    output_directory.mkdir()
    with Cluster(work_directory / "cluster", required_port=PORT) as cluster:
        mirrors, requests = {}, {}
        for name in COLLECTIONS:
            mirrors[name], requests[name] = write_collection(cluster, name)
        cluster.get_client().call("PUT", "/v1/aliases/alias", {"collection": BACKUP_COLLECTION})
        source = mirrors[BACKUP_COLLECTION]
        run_client_command("backup", source.collection, output_directory / "backup")
        target = ["--endpoint", source.collection.client.endpoint, "--collection", "alias"]
        stream = subprocess.check_output([BINARY, "backup", *target, "-"])
        (output_directory / "backup.stream").write_bytes(stream)
        wait_for_garbage_collection(cluster)
        restores = {
            name: save_rows(
                start_restore(cluster, name, source, stream, is_killed), output_directory
            )
            for name, is_killed in [("failed_restore", False), ("killed_restore", True)]
        }
        (output_directory / "restores.json").write_text(json.dumps(restores))
        (output_directory / "open_jobs.json").write_text(json.dumps(start_open_jobs(cluster)))
        write_pending_edits(cluster, mirrors["edited"], requests["edited"][0])
        expected = {
            name: save_rows(mirror, output_directory)
            | describe_collection(mirror.collection)
            | {"applied_requests": requests[name]}
            for name, mirror in mirrors.items()
        }
        (output_directory / "expected.json").write_text(json.dumps(expected))
        cluster.stop()
        copy_stopped_cluster(cluster, output_directory / "cluster")
    # A node recreates its reserve, which is incompressible.
    options = ["--create", "--xz", "--sparse", "--sort=name", "--exclude=disk_reserve"]
    subprocess.run(["tar", *options, "-f", archive_path, "-C", output_directory, "."], check=True)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as directory:
        write_fixture(Path(sys.argv[1]), Path(directory))
