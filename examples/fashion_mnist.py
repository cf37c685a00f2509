"""Converts and searches Fashion-MNIST, as installed by Debian's dataset-fashion-mnist.

An image is a vector of 784 pixels, and its row ID is its index in the training set.
"""

import argparse
import gzip
import http.client
import json
import time
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
from numpy.typing import NDArray

DATASET_DIRECTORY = Path("/usr/share/datasets/fashion-mnist")
IMAGE_SIZE = 28
PIXEL_COUNT = IMAGE_SIZE * IMAGE_SIZE
IMAGE_HEADER_BYTES = 16
LABEL_HEADER_BYTES = 8
LABEL_NAMES = (
    *("T-shirt", "trouser", "pullover", "dress", "coat"),
    *("sandal", "shirt", "sneaker", "bag", "ankle boot"),
)
NEIGHBOR_COUNT = 50
QUERY_COUNT = 500
PRINTED_QUERY_COUNT = 3
PRINTED_NEIGHBOR_COUNT = 5


def read_array(file_name: str, header_bytes: int) -> NDArray[np.uint8]:
    data = gzip.decompress((DATASET_DIRECTORY / file_name).read_bytes())
    return np.frombuffer(data, np.uint8, offset=header_bytes)


def read_images(split: str) -> NDArray[np.uint8]:
    return read_array(f"{split}-images-idx3-ubyte.gz", IMAGE_HEADER_BYTES).reshape(-1, PIXEL_COUNT)


def read_labels(split: str) -> list[str]:
    labels = read_array(f"{split}-labels-idx1-ubyte.gz", LABEL_HEADER_BYTES)
    return [LABEL_NAMES[label] for label in labels]


def search_collection(
    connection: http.client.HTTPConnection, collection: str, vector: NDArray[np.uint8]
) -> dict[int, float]:
    """Returns the squared distances of the nearest rows by ID, nearest first."""
    body = json.dumps({"vector": vector.tolist(), "k": NEIGHBOR_COUNT, "timeout_ms": 10_000})
    headers = {"Content-Type": "application/json"}
    connection.request("POST", f"/v1/collections/{collection}/search", body.encode(), headers)
    response = connection.getresponse()
    answer = json.load(response)
    if response.status != http.HTTPStatus.OK:
        raise SystemExit(f"error: search failed: {answer['error']['message']}")
    return {int(hit["id"]): hit["distance"] for hit in answer["hits"]}


def compute_recall(queries: NDArray[np.uint8], results: list[dict[int, float]]) -> float:
    """Returns the fraction of the true nearest training images that `results` contain."""
    rows = read_images("train").astype(np.float64)
    # The squared distance less the query's squared norm; exact for 8-bit pixels.
    scores = np.einsum("ij,ij->i", rows, rows) - 2 * (queries.astype(np.float64) @ rows.T)
    true_ids = np.argpartition(scores, NEIGHBOR_COUNT)[:, :NEIGHBOR_COUNT].tolist()
    match_count = sum(len(hits.keys() & ids) for hits, ids in zip(results, true_ids, strict=True))
    return match_count / (len(results) * NEIGHBOR_COUNT)


def print_neighbors(results: list[dict[int, float]]) -> None:
    row_labels, query_labels = read_labels("train"), read_labels("t10k")
    for index, hits in enumerate(results):
        print(f"\nNearest to test image {index} ({query_labels[index]}):")
        for row_id, distance in list(hits.items())[:PRINTED_NEIGHBOR_COUNT]:
            print(f"  id {row_id:<6} {row_labels[row_id]:<11} squared distance {distance:,.0f}")


def run_convert(arguments: argparse.Namespace) -> None:
    np.save(arguments.output_directory / "images.npy", read_images("train"))
    np.save(arguments.output_directory / "query.npy", read_images("t10k")[:1])


def run_search(arguments: argparse.Namespace) -> None:
    queries = read_images("t10k")[:QUERY_COUNT]
    connection = http.client.HTTPConnection(urlsplit(arguments.endpoint).netloc, timeout=30)
    start_time = time.perf_counter()
    results = [search_collection(connection, arguments.collection, query) for query in queries]
    mean_latency_ms = (time.perf_counter() - start_time) * 1000 / len(queries)
    print_neighbors(results[:PRINTED_QUERY_COUNT])
    print(
        f"\nrecall@{NEIGHBOR_COUNT} = {compute_recall(queries, results):.3f} against NumPy brute"
        f" force, over {len(queries)} queries of {mean_latency_ms:.1f} ms each"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    convert = commands.add_parser("convert", help="write images.npy and query.npy")
    convert.add_argument("output_directory", type=Path)
    convert.set_defaults(run=run_convert)
    search = commands.add_parser("search", help="print neighbors of test images, and the recall")
    search.add_argument("--endpoint", required=True)
    search.add_argument("--collection", required=True)
    search.set_defaults(run=run_search)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
