"""The Python client takes a float64 operand for a widened float32.

Trigger: an operand of at least 12 digits that float32 holds exactly, such as 52.5146484375.
Observed: `gt` misses a row with that float32's shortest decimal, 52.51465. Expected: the row.
"""

from client_harness import IS_CONTROL, FailureError, run_scenario

import sivf


def check_filter(cluster):
    client = sivf.Client(cluster.endpoints)
    products = client.create_collection("products", 2, attributes={"price": "float"})
    products.upsert([1], [[1, 2]], [{"price": 52.51465}])
    operand = 52.5146484 if IS_CONTROL else 52.5146484375
    if len(products.search([1, 2], filter={"field": "price", "gt": operand}).ids) == 0:
        raise FailureError(f"gt {operand} misses 52.51465")
    return f"gt {operand} matches 52.51465"


run_scenario(check_filter)
