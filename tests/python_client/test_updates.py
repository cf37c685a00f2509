"""The Python client's updates and writes by filter."""

import numpy as np
import pyarrow as pa
import pytest

import sivf


@pytest.fixture
def products(connect, shared_cluster, name):
    client = connect(shared_cluster.get_endpoints())
    products = client.create_collection(name, 1, attributes={"price": "float", "tags": "keyword[]"})
    products.upsert(range(5), np.ones((5, 1)), [{"price": i, "tags": ["a"]} for i in range(5)])
    return products


def test_updates_change_only_the_named_attributes(products):
    version = products.update([0, 99], [{"tags": None}, {"price": 1}])
    products.update(np.array([1, 2]), pa.table({"price": [7.5, None]}))
    products.update_by_filter({"field": "price", "eq": np.float32(3)}, {"tags": ("b", "c")})
    assert products.delete_by_filter({"field": "price", "in": {4}}) > version
    assert products.scan().attributes == [
        {"price": 0},
        {"price": 7.5, "tags": ["a"]},
        {"tags": ["a"]},
        {"price": 3, "tags": ["b", "c"]},
    ]


@pytest.mark.parametrize("invalid", [{"price": "a"}, {"color": None}, {"price": np.inf}])
def test_invalid_row_of_a_later_batch_updates_no_row(products, invalid):
    with pytest.raises(sivf.InvalidArgumentError, match="row 10000"):
        products.update(range(10_001), [{"price": -1}] * 10_000 + [invalid])
    with pytest.raises(sivf.InvalidArgumentError, match="filter"):
        products.delete_by_filter(None)
    assert products.count({"field": "price", "gte": 0}) == 5
