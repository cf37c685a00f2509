"""`sivf node recover`, `status`, `retrain` and `recall`."""

import itertools
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from support.client import BRUTE_FORCE, Collection, get_hit_ids
from support.cluster import run_sivf
from support.http_proxy import HttpProxy
from support.oracle import generate_vectors
from support.waiting import wait_until

ROW_COUNT = 6000
DIMENSION = 16


def fill_collection(collection: Collection) -> None:
    collection.create(DIMENSION, segment_rows=1000, auto_compaction=False)
    collection.upsert(range(ROW_COUNT), generate_vectors(ROW_COUNT, DIMENSION, seed=1))
    collection.post("compact")


def run_command(collection: Collection, *arguments: object) -> str:
    return run_sivf(*arguments, "--endpoint", collection.client.endpoint).stdout


def test_recovery_requires_consent(shared_cluster):
    client = shared_cluster.get_client()
    result = run_sivf("node", "recover", "--endpoint", client.endpoint, check=False)
    assert result.returncode == 1
    assert "--accept-data-loss" in result.stderr
    for body in ({}, {"accept_data_loss": False}):
        assert client.send("POST", "/v1/cluster/recover", body).status == 400


def test_recovery_reports_what_two_lost_nodes_held(start_cluster):
    cluster = start_cluster(node_count=4)
    fill_collection(cluster.get_collection("items"))
    description = cluster.get_collection("items").describe()
    lost_nodes = next(
        set(segment["node_ids"])
        for segment in description["segments"]
        if set(segment["node_ids"]) < set(description["log_node_ids"])
    )
    lost_segments = [s for s in description["segments"] if set(s["node_ids"]) == lost_nodes]
    collection = cluster.get_collection("items", min(set(cluster.node_ids) - lost_nodes))
    collection.upsert([ROW_COUNT], generate_vectors(1, DIMENSION, seed=2))
    cluster.kill(*lost_nodes)
    advice = f"{len(lost_segments)} segments have no live holder; start {min(lost_nodes)}"
    wait_until(lambda: advice in run_command(collection, "status"), "status names the holders")

    output = run_command(collection, "node", "recover", "--accept-data-loss", "--json")
    (report,) = json.loads(output)["collections"]
    assert int(report["last_kept_version"]) > int(description["snapshot_version"])
    assert [(s["segment_id"], s["row_count"]) for s in report["discarded_segments"]] == [
        (s["segment_id"], s["row_count"]) for s in lost_segments
    ]
    expected_ids = set(range(ROW_COUNT + 2))
    for segment in report["discarded_segments"]:
        expected_ids -= set(range(int(segment["min_row_id"]), int(segment["max_row_id"]) + 1))
    collection.upsert([ROW_COUNT + 1], generate_vectors(1, DIMENSION, seed=3))
    cluster.start()
    for node_id in cluster.node_ids:
        result = cluster.get_collection("items", node_id).search(
            [0] * DIMENSION, k=10_000, **BRUTE_FORCE
        )
        assert expected_ids <= set(get_hit_ids(result))
        assert len(result["hits"]) == ROW_COUNT + 2 - sum(s["row_count"] for s in lost_segments)
    assert "nothing to discard" in run_command(collection, "node", "recover", "--accept-data-loss")


def test_retried_recovery_reports_the_losses_of_its_first_attempt(start_cluster):
    cluster = start_cluster(node_count=4)
    fill_collection(cluster.get_collection("items"))
    description = cluster.get_collection("items").describe()
    lost_nodes = next(
        set(segment["node_ids"])
        for segment in description["segments"]
        if set(segment["node_ids"]) < set(description["log_node_ids"])
    )
    lost_ids = [
        s["segment_id"] for s in description["segments"] if set(s["node_ids"]) == lost_nodes
    ]
    first, second = (
        cluster.get_collection("items", node_id)
        for node_id in sorted(set(cluster.node_ids) - lost_nodes)
    )
    cluster.kill(*lost_nodes)
    for collection in (first, second):
        wait_until(
            lambda collection=collection: (
                f"{len(lost_ids)} segments have no live holder" in run_command(collection, "status")
            ),
            "status names the holders",
        )

    arguments = ("node", "recover", "--accept-data-loss")
    with HttpProxy(first.client) as proxy:
        proxy.drop_next_response("/recover")
        result = run_sivf(*arguments, "--endpoint", proxy.endpoint, check=False)
    assert result.returncode == 1
    assert "the recovery is complete, but was retried" in result.stderr
    assert "nothing to discard" not in result.stdout
    assert "(earlier request): restarted the log" in result.stdout
    assert "(earlier request): discarded these segments" in result.stdout

    # The record outlives the processes, and every node reports it.
    cluster.kill(*(set(cluster.node_ids) - lost_nodes))
    cluster.start()
    (report,) = json.loads(run_command(second, *arguments, "--json"))["collections"]
    assert report["discarded_segments"] == []
    log_loss, segment_loss = report["earlier_losses"]
    assert int(log_loss["last_kept_version"]) >= int(description["snapshot_version"])
    assert [segment["segment_id"] for segment in segment_loss["discarded_segments"]] == lost_ids


def test_retrain_replaces_the_model_that_status_shows(collection):
    fill_collection(collection)
    old_fingerprint = collection.describe()["segments"][0]["fingerprint"]
    output = run_command(collection, "retrain", "--collection", collection.name, "--list-count", 37)
    assert f"{ROW_COUNT} rows, 37 lists" in output

    description = collection.describe()
    (fingerprint,) = {segment["fingerprint"] for segment in description["segments"]}
    assert fingerprint != old_fingerprint
    lines = run_command(collection, "status").splitlines()
    columns = [line for line in lines if line.startswith(collection.name)][-1].split()
    largest = description["max_list_row_count"]
    assert columns[1:4] == ["37", str(largest), f"{largest * 37 / ROW_COUNT:.1f}"]
    assert columns[5:] == ["0.95", "-", f"{fingerprint[:12]}:", str(len(description["segments"]))]


def test_recall_uses_one_snapshot_under_writes(collection, tmp_path):
    fill_collection(collection)
    np.save(tmp_path / "queries.npy", generate_vectors(7, DIMENSION, seed=2))
    is_finished = threading.Event()

    def overwrite_rows() -> None:
        for seed in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
            collection.upsert(range(1000), generate_vectors(1000, DIMENSION, seed=seed))

    def measure_recall(*options: object) -> dict:
        arguments = ["recall", "--collection", collection.name, "--json", *options]
        return json.loads(run_command(collection, *arguments))

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(overwrite_rows)
        try:
            narrow = measure_recall("--nprobe", 1)
            exhaustive = measure_recall("--nprobe", 1 << 20, "--query-count", 1000)
            from_file = measure_recall("--file", tmp_path / "queries.npy", "-k", 5)
        finally:
            is_finished.set()
        writer.result()
    assert narrow["mean_recall"] < 0.9
    assert exhaustive["mean_recall"] > 0.99
    assert exhaustive["query_count"] > 500
    assert (from_file["query_count"], from_file["k"]) == (7, 5)


def test_recall_refuses_an_empty_collection(collection):
    collection.create(DIMENSION)
    response = collection.send("recall")
    assert response.status == 400
    assert "too few rows" in response.body["error"]["message"]


def test_node_id_file_refuses_another_node_but_not_corruption(start_cluster):
    cluster = start_cluster()
    fill_collection(cluster.get_collection("items"))
    cluster.kill("n1")
    directory = cluster.get_data_directory("n1")
    etcd_endpoint = cluster.get_processes()["etcd0"]["endpoint"]
    arguments = ["serve", "--data-dir", directory, "--etcd-endpoints", etcd_endpoint]
    arguments += ["--http-address", f"127.0.0.1:{cluster.port + 10}"]
    arguments += ["--rpc-address", f"127.0.0.1:{cluster.port + 11}"]
    result = run_sivf(*arguments, "--node-id", "other", check=False)
    assert "names node 'n1', expected 'other'" in result.stderr

    path = directory / "node_id"
    contents = path.read_text()
    path.write_text(contents.replace("n1", "n2"))
    cluster.start()
    assert "is corrupt; rewriting it" in cluster.read_log("n1")
    assert path.read_text() == contents
    assert cluster.get_collection("items", "n1").describe()["row_count"] == ROW_COUNT


def test_scrub_rewrites_corrupt_log_files_of_all_replicas(start_cluster):
    cluster = start_cluster(serve_arguments=["--scrub-period-s", 1])
    collection = cluster.get_collection("items")
    collection.create(DIMENSION, auto_compaction=False)
    collection.upsert(range(100), generate_vectors(100, DIMENSION, seed=1))
    paths = list(cluster.directory.glob("n*/logs/*/log-*"))
    assert paths
    for path in paths:
        with path.open("r+b") as file:
            file.write(b"corrupt")
    wait_until(lambda: not any(path.exists() for path in paths), "the files are replaced")
    cluster.restart(*cluster.node_ids)
    assert collection.describe()["row_count"] == 100
