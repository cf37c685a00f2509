"""A filter with a row's own widened float32 or float16 value misses that row.

Trigger: a float32 column with 1234567.9, or a float16 column, is upserted as a column, and the
filter's value is from `tolist()`. Observed: `eq` returns no row. Expected: the row.
"""

import numpy as np
import pandas as pd
from client_harness import IS_CONTROL, FailureError, run_scenario

import sivf


def check_filters(cluster):
    client = sivf.Client(cluster.endpoints)
    products = client.create_collection("products", 2, attributes={"price": "float"})
    frame = pd.DataFrame({"price": np.array([1234567.9], "f8" if IS_CONTROL else "f4")})
    half_frame = pd.DataFrame({"price": np.array([4.1], "f8" if IS_CONTROL else "f2")})
    cases = {
        "widened float32": (frame, frame.price.tolist()[0]),
        "widened float16": (half_frame, half_frame.price.tolist()[0]),
    }
    failures = []
    for name, (attributes, value) in cases.items():
        products.upsert([1], [[1, 2]], attributes)
        if len(products.search([1, 2], filter={"field": "price", "eq": value}).ids) == 0:
            failures.append(f"{name} {value} misses {products.get([1]).attributes[0]}")
    if failures:
        raise FailureError("; ".join(failures))
    return "each filter matched its row"


run_scenario(check_filters)
