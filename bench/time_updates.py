"""Times updates and writes by filter, and searches beside a price feed, on 3 local nodes.

Run with PYTHONPATH=tests:clients/python/src. One thread searches in a closed loop, with a filter
on the price or without, while another process sends the feed.
"""

import argparse
import multiprocessing
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from time_catalog import print_time

import sivf
from sivf.importer import import_dataset, open_dataset
from sivf.types import SearchOptions
from support.cluster import Cluster

DIMENSION = 16
SELLER_COUNT = 1000
FEED_BATCH_ROWS = 500


def update_prices(products: sivf.Collection, row_count: int, batch_rows: int) -> None:
    random = np.random.default_rng()
    prices = random.integers(100, 10_000, batch_rows) / 100
    products.update(random.integers(row_count, size=batch_rows), [{"price": p} for p in prices])


def send_feed(endpoints: list[str], row_count: int, rate: int, duration_s: float) -> None:
    with sivf.Client(endpoints) as client:
        products = client.get_collection("products")
        start, sent_count = time.monotonic(), 0
        durations_ms = []
        while (elapsed_s := time.monotonic() - start) < duration_s:
            time.sleep(max(0, sent_count / rate - elapsed_s))
            request_start = time.monotonic()
            update_prices(products, row_count, FEED_BATCH_ROWS)
            durations_ms.append(1000 * (time.monotonic() - request_start))
            sent_count += FEED_BATCH_ROWS
        print(f"feed: {sent_count / elapsed_s:.0f} price changes per second")
        median, p99 = np.percentile(durations_ms, [50, 99])
        print(f"feed: median {median:.1f} ms, p99 {p99:.1f} ms per request")


def time_searches(title: str, products: sivf.Collection, duration_s: float) -> None:
    random = np.random.default_rng(2)
    variants: dict[str, SearchOptions] = {
        "no filter": {"timeout_ms": 10_000},
        "price filter": {"timeout_ms": 10_000, "filter": {"field": "price", "lt": 20}},
    }
    durations: dict[str, list[float]] = {name: [] for name in variants}
    end = time.monotonic() + duration_s
    while time.monotonic() < end:
        for name, options in variants.items():
            start = time.monotonic()
            products.search(random.standard_normal(DIMENSION), **options)
            durations[name].append(1000 * (time.monotonic() - start))
    for name, values in durations.items():
        median, p99 = np.percentile(values, [50, 99])
        print(f"{title}, {name}: median {median:.1f} ms, p99 {p99:.1f} ms of {len(values)}")


def time_writes(products: sivf.Collection, row_count: int) -> None:
    def update_seller(index: int) -> None:
        products.update_by_filter({"field": "seller", "eq": index}, {"price": 1})

    def delete_seller(index: int) -> None:
        products.delete_by_filter({"field": "seller", "eq": index})

    print_time("update 1 row", lambda _: update_prices(products, row_count, 1))
    print_time("update 10,000 rows", lambda _: update_prices(products, row_count, 10_000), 10)
    print_time("update a seller", update_seller, 5)
    print_time("delete a seller", delete_seller, 10)
    print_time("update all rows", lambda _: products.update_by_filter({"and": []}, {"price": 2}), 1)
    print_time("count after that", lambda _: products.count({"field": "price", "eq": 2}), 5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--rate", type=int, default=10_000, help="price changes per second")
    parser.add_argument("--duration", type=float, default=60, help="of the feed, in seconds")
    arguments = parser.parse_args()
    random = np.random.default_rng(0)
    with (
        tempfile.TemporaryDirectory() as name,
        Cluster(Path(name) / "cluster") as cluster,
        sivf.Client(cluster.get_endpoints()) as client,
    ):
        paths = Path(name) / "rows.npy", Path(name) / "rows.parquet"
        np.save(paths[0], random.standard_normal((arguments.rows, DIMENSION), np.float32))
        columns = {
            "id": pa.array(np.arange(arguments.rows)),
            "price": pa.array(random.integers(100, 10_000, arguments.rows) / 100),
            "seller": pa.array(random.integers(SELLER_COUNT, size=arguments.rows)),
        }
        pq.write_table(pa.table(columns), paths[1])
        import_dataset(client, "products", open_dataset(*paths))
        products = client.get_collection("products")
        time_searches("idle", products, arguments.duration / 4)
        feed = multiprocessing.get_context("spawn").Process(
            target=send_feed,
            args=(cluster.get_endpoints(), arguments.rows, arguments.rate, arguments.duration),
        )
        feed.start()
        time_searches("beside the feed", products, arguments.duration)
        feed.join()
        time_writes(products, arguments.rows)


if __name__ == "__main__":
    main()
