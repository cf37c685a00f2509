"""Two copies of a process that resume from one memory snapshot share a session and its counter."""

import itertools

import pytest

import sivf

WRITES = {
    "upsert": lambda products: products.upsert([1], [[5]]),
    "delete": lambda products: products.delete([2]),
    "settings": lambda products: products.update_settings(target_recall=0.9),
    "compact": lambda products: products.compact(),
}


def restore_snapshot(products) -> None:
    """Resets the only state that differs from the one after the first write."""
    collection = vars(products).get("_target", products)
    collection._operations._session.sequence_numbers = itertools.count(2)


@pytest.mark.parametrize("loses_first_response", [False, True])
@pytest.mark.parametrize("write_name", WRITES)
def test_write_of_the_second_copy_fails(connect, proxy, name, write_name, loses_first_response):
    products = connect(proxy.endpoint).create_collection(name, 1)
    products.upsert([2], [[2]])
    products.upsert([1], [[5]])  # A later, equal request is still another write.
    products.delete([1])
    restore_snapshot(products)
    if loses_first_response:
        proxy.drop_next_response("")

    with pytest.raises(sivf.SivfError, match="copy of the client process"):
        WRITES[write_name](products)

    assert products.get([1, 2]).ids.tolist() == [2]
    assert products.describe()["target_recall"] == 0.95
    products.upsert([3], [[3]])  # In a new session.
    assert products.get([3]).ids.tolist() == [3]


def test_retry_of_the_copy_that_wrote_first_succeeds(connect, proxy, client, name):
    products = connect(proxy.endpoint).create_collection(name, 1)
    proxy.drop_next_response("/upsert", lambda: client.get_collection(name).delete([1]))
    products.upsert([1], [[1]])
    first_body, second_body = proxy.get_bodies("/upsert")
    assert first_body == second_body
    assert products.get([1]).ids.tolist() == []
