"""Arguments that the client computes with are checked before any request."""

import math

import numpy as np
import pytest

import sivf

DIMENSION = 8


@pytest.mark.parametrize("options", [{"k": None}, {"k": "3"}, {"timeout_ms": "3"}])
def test_search_batch_rejects_an_argument_that_is_not_a_number(connect, shared_cluster, options):
    products = connect(shared_cluster.get_endpoints()).get_collection("products")
    with pytest.raises(sivf.InvalidArgumentError, match=f"^{next(iter(options))} is "):
        products.search_batch([[1, 2]], **options)


@pytest.mark.parametrize("timeout_ms", [-10_000, math.nan, math.inf, 10**18])
def test_search_rejects_a_timeout_that_is_out_of_range(client, name, timeout_ms):
    collection = client.create_collection(name, dimension=DIMENSION)
    with pytest.raises(sivf.InvalidArgumentError, match="timeout_ms"):
        collection.search(np.zeros(DIMENSION), timeout_ms=timeout_ms)


@pytest.mark.parametrize("integer_type", [np.uint8, np.int8, np.int16])
def test_search_batch_accepts_a_narrow_integer_as_k(client, name, integer_type):
    collection = client.create_collection(name, dimension=DIMENSION)
    collection.upsert(range(5), np.eye(5, DIMENSION))
    (result,) = collection.search_batch(np.eye(1, DIMENSION), k=integer_type(3))
    assert result.ids.tolist() == [0, 1, 2]
