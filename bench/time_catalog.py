"""Times count, scan, the search options, aliases and an export on a local cluster of 3 nodes.

Run with PYTHONPATH=tests:clients/python/src. One client sends each request in turn. With
--vectors, it also measures the recall of the search options, and the groups that repeat on a
later page.
"""

import argparse
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

import sivf
from sivf.exporter import export_collection
from sivf.importer import import_dataset, open_dataset
from sivf.types import SearchOptions
from support.cluster import Cluster

QUERY_COUNT = 200
ROWS_PER_LISTING = 5
TAG_COUNT = 1000
EXACT: SearchOptions = {"precision": "exact", "nprobe": 1 << 30, "timeout_ms": 60_000}


def write_products(vectors: NDArray[np.float32], directory: Path) -> None:
    """Consecutive rows share a listing. Each row has three tags, whose frequencies follow Zipf."""
    row_count = len(vectors)
    tag_indexes = np.random.default_rng(1).zipf(1.3, 3 * row_count) % TAG_COUNT
    tags = pa.array([f"tag{index}" for index in range(TAG_COUNT)]).take(tag_indexes)
    columns = {
        "id": pa.array(np.arange(row_count)),
        "listing": pa.array(np.arange(row_count) // ROWS_PER_LISTING),
        "tags": pa.FixedSizeListArray.from_arrays(tags, 3),
    }
    np.save(directory / "rows.npy", vectors)
    pq.write_table(pa.table(columns), directory / "rows.parquet")


def print_time(name: str, call: Callable[[int], object], repeat_count: int = 30) -> None:
    durations = []
    for index in range(repeat_count):
        start = time.monotonic()
        call(index)
        durations.append(1000 * (time.monotonic() - start))
    print(f"{name:32} median {np.median(durations):9.2f} ms, maximum {max(durations):9.2f} ms")


def time_calls(client: sivf.Client, queries: NDArray[np.float32], directory: Path) -> None:
    products, alias = client.get_collection("products"), client.get_collection("current")
    middle_id = products.count() // 2
    common, rare = ({"field": "tags", "eq": tag} for tag in ("tag1", "tag900"))
    cursors = [products.search(query, 100).get_cursor() for query in queries[:30]]
    calls: dict[str, Callable[[int], object]] = {
        "count": lambda _: products.count(),
        "count, common tag": lambda _: products.count(common),
        "count, rare tag": lambda _: products.count(rare),
        "scan 100": lambda _: products.scan(after_id=middle_id),
        "scan 100, common tag": lambda _: products.scan(common, after_id=middle_id),
        "scan 100, rare tag": lambda _: products.scan(rare, after_id=middle_id),
        "scan 10,000 with vectors": lambda _: products.scan(limit=10_000, include_vectors=True),
        "search": lambda i: products.search(queries[i]),
        "search, common tag": lambda i: products.search(queries[i], filter=common),
        "search by ID": products.search_by_id,
        "search, group_by": lambda i: products.search(queries[i], group_by="listing"),
        "search after hit 100": lambda i: products.search(queries[i], search_after=cursors[i]),
        "add an attribute": lambda i: products.update_settings(attributes={f"a{i}": "bool"}),
        "set an alias": lambda _: client.set_alias("current", "products"),
        "search through an alias": lambda i: alias.search(queries[i]),
    }
    print_time("export", lambda _: export_collection(products, directory / "export.parquet"), 1)
    for name, call in calls.items():
        print_time(name, call)


def measure_recall(products: sivf.Collection, queries: NDArray[np.float32]) -> None:
    def compare(search: Callable[[int, SearchOptions], sivf.SearchResult]) -> float:
        pairs = ((search(i, {"timeout_ms": 60_000}), search(i, EXACT)) for i in range(len(queries)))
        return float(np.mean([np.isin(exact.ids, found.ids).mean() for found, exact in pairs]))

    def search_with(i: int, options: SearchOptions) -> sivf.SearchResult:
        return products.search(queries[i], **options)

    cursors = [products.search(query, 30, **EXACT).get_cursor() for query in queries]
    id_step = products.count() // len(queries)
    searches: dict[str, Callable[[int, SearchOptions], sivf.SearchResult]] = {
        "plain": search_with,
        "by ID": lambda i, options: products.search_by_id(i * id_step, **options),
        "group_by": lambda i, options: search_with(i, options | {"group_by": "listing"}),
        "after hit 30": lambda i, options: search_with(i, options | {"search_after": cursors[i]}),
    }
    for name, search in searches.items():
        print(f"recall@10, {name}: {compare(search):.3f}")
    repeat_count = 0
    for index in range(len(queries)):
        options: SearchOptions = {"group_by": "listing", "timeout_ms": 60_000}
        listings: list[int] = []
        for _ in range(5):
            result = search_with(index, options)
            listings += (result.ids // ROWS_PER_LISTING).tolist()
            options["search_after"] = result.get_cursor()
        repeat_count += len(listings) - len(set(listings))
    print(f"repeated groups in five pages: {repeat_count} of {50 * len(queries)} hits")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--dimension", type=int, default=16, help="of the default Gaussian rows")
    parser.add_argument("--vectors", type=Path, help="a .npy file, whose last rows are the queries")
    arguments = parser.parse_args()
    if arguments.vectors is None:
        shape = (arguments.rows + QUERY_COUNT, arguments.dimension)
        vectors = np.random.default_rng(0).standard_normal(shape, np.float32)
    else:
        vectors = np.load(arguments.vectors, mmap_mode="r")
    queries = np.asarray(vectors[-QUERY_COUNT:], np.float32)
    with (
        tempfile.TemporaryDirectory() as name,
        Cluster(Path(name) / "cluster") as cluster,
        sivf.Client(cluster.get_endpoints()) as client,
    ):
        directory = Path(name)
        write_products(vectors[: arguments.rows], directory)
        dataset = open_dataset(directory / "rows.npy", directory / "rows.parquet")
        import_dataset(client, "products", dataset)
        if arguments.vectors is not None:
            measure_recall(client.get_collection("products"), queries)
        time_calls(client, queries, directory)


if __name__ == "__main__":
    main()
