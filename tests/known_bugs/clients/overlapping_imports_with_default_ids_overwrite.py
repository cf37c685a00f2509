"""Two overlapping imports with default IDs both succeed, and one's rows replace the other's.

Trigger: `sivf import a.npy & sivf import b.npy`, into one empty collection.
Observed: both print "Imported 100000 rows" and exit with 0, and the collection has 100,000 rows.
The check for a nonempty collection ignores unfinished imports, and is not repeated at publication.
Expected: one is refused, as when they run one after the other.
"""

import numpy as np
from client_harness import IS_CONTROL, FailureError, run_scenario, wait_for_exit

import sivf

ROW_COUNT = 100_000


def check_row_count(cluster):
    products = sivf.Client(cluster.endpoints).create_collection("products", 8)
    for seed, name in enumerate("ab"):
        np.save(cluster.directory / name, np.random.default_rng(seed).random((ROW_COUNT, 8)))
    processes = []
    for name in "ab":
        processes.append(cluster.start_native_import("--collection", "products", f"{name}.npy"))
        if IS_CONTROL:
            processes[-1].wait(60)
    success_count = sum(wait_for_exit(process)[0] == 0 for process in processes)
    row_count = products.describe()["row_count"]
    summary = (
        f"{success_count} imports of {ROW_COUNT} rows succeeded, and {row_count} rows are stored"
    )
    if success_count == 0 or row_count != success_count * ROW_COUNT:
        raise FailureError(summary)
    return summary


run_scenario(check_row_count)
