"""The Python client's calls, batching and input checks."""

import asyncio
import json
import multiprocessing
import pickle
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import sivf
from sivf.aio import AsyncClient
from support.client import MAX_TIMEOUT_MS
from support.http_proxy import HttpProxy
from support.oracle import generate_vectors

EXACT = {"precision": "exact", "nprobe": 1 << 20, "timeout_ms": MAX_TIMEOUT_MS}
SCHEMA = {"category": "keyword", "price": "float", "stock": "integer", "active": "bool"}


def test_collection_lifecycle(connect, shared_cluster, name):
    client = connect(shared_cluster.get_endpoints())
    products = client.create_collection(name, 8, metric="dot")
    assert name in client.list_collections()
    assert len(client.describe_cluster()["nodes"]) == 3
    assert products.update_settings(auto_compaction=False)["auto_compaction"] is False

    first_version = products.upsert(range(200), generate_vectors(200, 8, seed=1))
    assert products.delete(np.arange(50)) > first_version
    products.compact(full=True)
    assert products.describe()["tail_row_count"] == 0
    products.train(list_count=3)
    info = products.describe()
    assert (info["metric"], info["row_count"], info["model_list_count"]) == ("dot", 150, 3)
    assert info.keys() == sivf.CollectionInfo.__required_keys__

    with pytest.raises(sivf.AlreadyExistsError):
        client.create_collection(name, 9)
    client.drop_collection(name)
    with pytest.raises(sivf.NotFoundError, match=name):
        client.drop_collection(name)


def test_search_equals_numpy_and_keeps_64_bit_ids(connect, shared_cluster, name):
    products = connect(shared_cluster.get_endpoints()).create_collection(name, 8)
    ids = [*range(98), 2**63 + 1, 2**64 - 1]
    vectors = generate_vectors(100, 8, seed=1)
    version = products.upsert(ids, vectors)

    result = products.search(vectors[99], k=100, **EXACT)

    distances = ((vectors.astype(np.float64) - vectors[99]) ** 2).sum(axis=1)
    assert result.ids.dtype == np.uint64
    assert result.ids.tolist() == [ids[index] for index in distances.argsort()]
    np.testing.assert_allclose(result.distances, np.sort(distances), rtol=1e-12)
    assert (result.partial, result.missing_segment_ids) == (False, ())
    assert result.snapshot_version >= version
    assert result.stats.keys() == sivf.types.SearchStats.__required_keys__


@pytest.mark.parametrize(
    "convert",
    [
        np.ndarray.tolist,
        np.asfortranarray,
        lambda array: array.astype(np.float16),
        lambda array: array.astype(">f8"),
        lambda array: array.astype(np.uint8),
        lambda array: np.repeat(array, 2, axis=1)[:, ::2],
    ],
    ids=["list", "fortran", "float16", "big_endian", "uint8", "strided"],
)
def test_any_real_array_stores_the_same_vectors(client, name, convert):
    vectors = np.arange(12, dtype=np.float32).reshape(3, 4)
    products = client.create_collection(name, 4)
    products.upsert(np.array([5, 6, 7], np.int32), convert(vectors))

    rows = products.get([7, 99, 5])

    assert (rows.ids.tolist(), rows.vectors.dtype) == ([7, 5], np.float32)
    np.testing.assert_array_equal(rows.vectors, vectors[[2, 0]])
    assert products.search(convert(vectors)[1], k=1).ids.tolist() == [6]


def test_attributes_and_filters_accept_numpy_values(client, name):
    products = client.create_collection(name, 2, attributes=SCHEMA)
    boots = {"category": np.str_("bötter"), "price": np.float32(0.5), "stock": np.int64(2**62 + 1)}
    products.upsert([1, 2, 3], np.eye(3, 2), [boots, {"active": np.True_}, {}])

    condition = {"field": "stock", "in": np.array([2**62 + 1, 3])}
    result = products.search([0, 1], filter=condition, include_attributes=True)

    assert (result.ids.tolist(), result.attributes) == ([1], [boots])
    assert products.get([2, 3]).attributes == [{"active": True}, {}]


def test_calls_without_rows_succeed(client, name):
    products = client.create_collection(name, 2)
    assert products.upsert([], []) < products.delete([])
    assert len(products.get([]).ids) == len(products.search([1, 2]).ids) == 0
    assert products.search_batch(np.empty((0, 2))) == []


@pytest.mark.parametrize(("row_count", "dimension"), [(25_000, 2), (3200, 4096)])
def test_input_beyond_the_server_limits_is_split(
    connect, shared_cluster, name, row_count, dimension
):
    client = connect(shared_cluster.get_endpoints())
    products = client.create_collection(name, dimension, auto_compaction=False)
    vectors = generate_vectors(row_count, dimension, seed=1)
    products.upsert(range(row_count), vectors)
    assert products.describe()["row_count"] == row_count

    products.delete(range(1100, 30_000))

    np.testing.assert_array_equal(products.get(range(20_000)).vectors, vectors[:1100])


@pytest.mark.parametrize(("query_count", "k"), [(1100, 1), (30, 10_000)])
def test_search_batch_beyond_the_server_limits_keeps_the_order(client, name, query_count, k):
    products = client.create_collection(name, 4)
    vectors = generate_vectors(query_count, 4, seed=1)
    products.upsert(range(query_count), vectors)
    results = products.search_batch(vectors, k, include_attributes=True, **EXACT)
    assert [result.ids[0] for result in results] == list(range(query_count))


@pytest.mark.parametrize(
    ("last_row", "message"),
    [
        ({"id": -1}, "ids contains -1"),
        ({"id": 2**64}, "ids contains 18446744073709551616"),
        ({"id": 1.5}, "ids is not a sequence of integers"),
        ({"vector": [1, np.nan]}, "component 1 of row 10000 is nan"),
        ({"vector": [1e39, 1]}, r"component 0 of row 10000 is 1e\+39"),
        ({"vector": [1, 2, 3]}, "do not form a matrix"),
        ({"vector": [1, 2j]}, "dtype complex128"),
        ({"vector": [0, 0]}, "row 10000 is a zero vector"),
        ({"attributes": {"colour": "red"}}, "row 10000 has the attribute 'colour'"),
        ({"attributes": {"stock": 2.5}}, "'stock' of row 10000 is 2.5"),
        ({"attributes": {"price": True}}, "'price' of row 10000 is True"),
        ({"attributes": {"price": np.inf}}, "'price' of row 10000 is inf"),
        ({"attributes": {"category": "é" * 513}}, "'category' of row 10000 has 1026 bytes"),
        ({"attributes": "red"}, r"attributes\[10000\] is 'red'"),
    ],
)
def test_invalid_row_of_a_later_batch_writes_nothing(client, name, last_row, message):
    products = client.create_collection(name, 2, metric="cosine", attributes=SCHEMA)
    rows = [{"id": index, "vector": [1, 2], "attributes": {}} for index in range(10_001)]
    rows[-1].update(last_row)
    with pytest.raises(sivf.InvalidArgumentError, match=message):
        products.upsert(*([row[key] for row in rows] for key in ("id", "vector", "attributes")))
    assert products.describe()["row_count"] == 0


def test_invalid_arguments_name_their_cause(client, name):
    products = client.create_collection(name, 2)
    for call, message in [
        (lambda: products.upsert([1], [[1, 2, 3]]), "has dimension 3, expected 2"),
        (lambda: products.upsert([1, 2], [[1, 2]]), "vectors has 1 rows, expected 2"),
        (lambda: products.search(np.ones((2, 2))), "use search_batch"),
        (lambda: products.search([1, 2], nprobes=3), "unknown field 'nprobes'"),
        (lambda: client.get_collection("a/search"), "does not match"),
        (lambda: sivf.Client("localhost:7400"), "expected http://HOST:PORT"),
        (lambda: sivf.Client([]), "endpoints is empty"),
    ]:
        with pytest.raises(sivf.InvalidArgumentError, match=message) as raised:
            call()
        error = pickle.loads(pickle.dumps(raised.value))
        assert (error.code, error.retryable) == ("INVALID_ARGUMENT", False)


def test_writes_share_a_session_and_have_distinct_sequence_numbers(proxy, name):
    with sivf.Client(proxy.endpoint) as client:
        products = client.create_collection(name, 1)
        products.delete([0])
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda index: products.upsert([index], [[index]]), range(100)))
        assert products.describe()["row_count"] == 100
    writes = [json.loads(body) for body in proxy.get_bodies("/upsert", "/delete")]
    assert len({write["session_id"] for write in writes}) == 1
    assert len({write["sequence_number"] for write in writes}) == 101


def test_api_key_is_sent_only_to_a_trusted_certificate(connect, shared_cluster, tmp_path):
    command = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out certificate.pem"
    command += " -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(ca_file := tmp_path / "certificate.pem", tmp_path / "key.pem")
    with HttpProxy(shared_cluster.get_client(), context) as proxy:
        with pytest.raises(sivf.UnauthenticatedError, match="certificate verify failed"):
            connect(proxy.endpoint, api_key="secret", retry_timeout_s=0).list_collections()
        assert proxy.last_authorization is None
        connect(proxy.endpoint, api_key="secret", ca_file=ca_file).list_collections()
        assert proxy.last_authorization == "Bearer secret"


def test_concurrent_coroutines_get_their_own_results(shared_cluster, name):
    async def write_and_search(products, index: int) -> int:
        await products.upsert([index], [[index]])
        return (await products.search([index], k=1, **EXACT)).ids[0]

    async def run_all() -> list[int]:
        async with AsyncClient(shared_cluster.get_endpoints()) as client:
            products = await client.create_collection(name, 1)
            return await asyncio.gather(*(write_and_search(products, i) for i in range(300)))

    assert asyncio.run(run_all()) == list(range(300))


def test_writes_of_a_forked_process_are_not_taken_for_retries(client, name):
    products = client.create_collection(name, 1)
    products.upsert([0], [[0]])
    child = multiprocessing.get_context("fork").Process(target=products.upsert, args=([1], [[1]]))
    child.start()
    products.upsert([2], [[2]])
    child.join()
    assert products.get(range(3)).ids.tolist() == [0, 1, 2]
