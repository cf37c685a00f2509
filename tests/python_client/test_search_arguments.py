"""Arguments that the client computes with are checked before any request."""

import pytest

import sivf


@pytest.mark.parametrize("options", [{"k": None}, {"k": "3"}, {"timeout_ms": "3"}])
def test_search_batch_rejects_an_argument_that_is_not_a_number(connect, shared_cluster, options):
    products = connect(shared_cluster.get_endpoints()).get_collection("products")
    with pytest.raises(sivf.InvalidArgumentError, match=f"^{next(iter(options))} is "):
        products.search_batch([[1, 2]], **options)
