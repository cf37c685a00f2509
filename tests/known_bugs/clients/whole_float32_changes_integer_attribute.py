"""The Python client replaces the last digits of some whole float32 and float16 values by zeros.

Trigger: the shortest decimal of the value has at most 6 digits (float16: 3).
Observed: the `integer` attribute differs from the column's value, so `eq` misses the row.
Expected: an integer keeps all its digits, as 2**30 does in the control.
"""

import numpy as np
import pandas as pd
from client_harness import IS_CONTROL, FailureError, run_scenario

import sivf


def check_sizes(cluster):
    sizes = [2**30] if IS_CONTROL else [count << 20 for count in range(1, 1025)]
    frame = pd.DataFrame({"size": np.array(sizes, np.float32)})
    assert frame["size"].tolist() == sizes, "float32 must hold each size exactly"
    client = sivf.Client(cluster.endpoints)
    files = client.create_collection("files", 2, attributes={"size": "integer"})
    files.upsert(range(len(sizes)), np.ones((len(sizes), 2)), frame)
    stored = [attributes["size"] for attributes in files.get(range(len(sizes))).attributes]
    if changes := [pair for pair in zip(sizes, stored, strict=True) if pair[0] != pair[1]]:
        expected, actual = changes[0]
        hit_ids = files.search([1, 1], filter={"field": "size", "eq": expected}).ids
        raise FailureError(
            f"{len(changes)} of {len(sizes)} integers changed; {expected} is stored as {actual},"
            f" and eq {expected} matches {hit_ids}"
        )
    return "the integers are stored unchanged"


run_scenario(check_sizes)
