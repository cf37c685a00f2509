"""Local cluster, HTTP calls and float64 brute force for the Fashion-MNIST scripts."""

import base64
import contextlib
import gzip
import http.client
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback

os.environ.setdefault("OPENBLAS_NUM_THREADS", "2")
import numpy as np

BINARY = os.path.abspath(os.environ.get("SIVF_BINARY", "build/release/sivf"))
FIRST_PORT = int(os.environ.get("SIVF_FIRST_PORT", "8000"))


class ApiError(Exception):
    def __init__(self, status, body):
        super().__init__(f"HTTP {status}: {str(body)[:400]}")
        self.status = status
        self.body = body


def encode_vector(vector):
    return base64.b64encode(np.asarray(vector, "<f4").tobytes()).decode()


class Cluster:
    def __init__(self, directory, first_port, node_count):
        self.directory = directory
        self.first_port = first_port
        self.node_count = node_count
        self.local = threading.local()

    def send_request(self, method, path, body=None, node=0):
        connections = self.local.__dict__.setdefault("connections", {})
        connection = connections.pop(node, None) or http.client.HTTPConnection(
            "127.0.0.1", self.first_port + 10 * node, timeout=300
        )
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        connection.request(method, path, body)
        response = connection.getresponse()
        text = response.read()
        if not response.will_close:
            connections[node] = connection
        result = text.decode() if path == "/metrics" else json.loads(text)
        if response.status != 200:
            raise ApiError(response.status, result)
        return result

    def post(self, name, operation, body=None, node=0):
        return self.send_request("POST", f"/v1/collections/{name}/{operation}", body or {}, node)

    def create_collection(self, name, **settings):
        return self.send_request("PUT", f"/v1/collections/{name}", settings)

    def import_rows(self, name, ids, vectors, attributes=None, centroids=None, **options):
        job_id = self.post(name, "imports")["job_id"]
        step = max(1, min(50_000, 4_000_000 // vectors.shape[1]))
        begins = range(0, len(ids), step)
        for part_index, begin in enumerate(begins):
            part = np.ascontiguousarray(vectors[begin : begin + step], "<f4")
            body = struct.pack("<II", *part.shape) + part.tobytes()
            body += np.asarray(ids[begin : begin + step], "<u8").tobytes()
            if attributes is not None:
                body += json.dumps(attributes[begin : begin + step]).encode()
            self.send_request("PUT", f"/v1/jobs/{job_id}/parts/{part_index}", body)
        if centroids is not None:
            body = struct.pack("<II", *centroids.shape) + centroids.astype("<f4").tobytes()
            self.send_request("PUT", f"/v1/jobs/{job_id}/centroid_parts/0", body)
            options["centroid_part_count"] = 1
        self.send_request(
            "POST", f"/v1/jobs/{job_id}/commit", {"part_count": len(begins), **options}
        )
        for _ in range(10):
            job = self.send_request("GET", f"/v1/jobs/{job_id}?wait_ms=20000")
            if job["state"] == "succeeded":
                return
            if job["state"] == "failed":
                break
        raise RuntimeError(f"the import did not succeed: {job}")

    def search_batch(self, name, queries, node=0, batch_size=100, **options):
        results = []
        for begin in range(0, len(queries), batch_size):
            body = {
                "vectors": [encode_vector(query) for query in queries[begin : begin + batch_size]],
                "timeout_ms": 60000,
                **options,
            }
            for attempt in range(20):
                try:
                    results += self.post(name, "search_batch", body, node)["results"]
                    break
                except ApiError as error:
                    if error.status != 429 or attempt == 19:
                        raise
                    time.sleep(0.3)
        return results


@contextlib.contextmanager
def start_cluster(node_count=3, thread_count=2, serve_arguments=()):
    directory = tempfile.mkdtemp(prefix="sivf-usage-")
    try:
        command = [
            BINARY,
            "up",
            "--data-dir",
            directory,
            "--nodes",
            str(node_count),
            "--port",
            str(FIRST_PORT),
            "--threads-per-node",
            str(thread_count),
        ]
        if serve_arguments:
            command += ["--", *serve_arguments]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        yield Cluster(directory, FIRST_PORT, node_count)
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        subprocess.run([BINARY, "down", "--data-dir", directory], stdout=subprocess.DEVNULL)
        shutil.rmtree(directory, ignore_errors=True)


def compute_distances(metric, queries, vectors):
    """Returns the float64 matrix of distances, one row per query."""
    queries = queries.astype(np.float64)
    vectors = vectors.astype(np.float64)
    if metric == "l2":
        center = np.median(queries, axis=0)
        queries -= center
        vectors -= center
        return (queries**2).sum(1)[:, None] + (vectors**2).sum(1)[None] - 2 * queries @ vectors.T
    if metric == "cosine":
        queries /= np.linalg.norm(queries, axis=1, keepdims=True)
        vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
        return compute_distances("l2", queries, vectors) / 2
    return -(queries @ vectors.T)


def run_script(check):
    """Runs check(is_control), which returns (has_passed, message), and exits with its status."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_passed, message = check("--control" in sys.argv[1:])
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(("PASS: " if has_passed else "FAIL: ") + message)
    sys.exit(0 if has_passed else 1)


DATASET_DIRECTORY = os.environ.get("FASHION_MNIST_DIRECTORY", "/usr/share/datasets/fashion-mnist")
CATEGORY_NAMES = [
    "tshirt",
    "trouser",
    "pullover",
    "dress",
    "coat",
    "sandal",
    "shirt",
    "sneaker",
    "bag",
    "boot",
]


def load_images(split):
    """Returns the float32 pixels (row_count x 784, from 0 to 1) and the labels of `split`, "train"
    or "t10k".
    """
    with gzip.open(f"{DATASET_DIRECTORY}/{split}-images-idx3-ubyte.gz") as file:
        pixels = np.frombuffer(file.read(), np.uint8, offset=16).reshape(-1, 784)
    with gzip.open(f"{DATASET_DIRECTORY}/{split}-labels-idx1-ubyte.gz") as file:
        labels = np.frombuffer(file.read(), np.uint8, offset=8)
    return pixels.astype("f4") / 255, labels.astype(int)


def compute_nearest_distances(metric, queries, vectors, k=50):
    """Returns the `k` smallest float64 distances of each query, in ascending order."""
    nearest = np.full((len(queries), k), np.inf)
    for begin in range(0, len(vectors), 10_000):
        distances = compute_distances(metric, queries, vectors[begin : begin + 10_000])
        nearest = np.partition(np.hstack([nearest, distances]), k - 1, axis=1)[:, :k]
    return np.sort(nearest, axis=1)


def measure_recall(cluster, name, queries, nearest_distances, k, **options):
    """Returns the mean recall@k of `queries`. A tie with the k-th row counts as a hit."""
    results = cluster.search_batch(name, queries, k=k, **options)
    limits = nearest_distances[:, k - 1]
    return float(
        np.mean(
            [
                sum(hit["distance"] <= limit + 1e-9 * abs(limit) + 1e-12 for hit in result["hits"])
                / k
                for result, limit in zip(results, limits, strict=False)
            ]
        )
    )
