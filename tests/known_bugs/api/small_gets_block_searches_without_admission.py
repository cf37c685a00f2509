"""A burst of single-row gets is admitted without limit, and blocks the searches of other
collections.

Trigger: a collection with `auto_compaction` false has 1,000,000 rows of dimension 4 in its tail (16
MB of vectors). Four gRPC channels each send 1,000 `Get` calls of one ID at once.
Observed: no get is refused. Each one reads the whole tail on a query thread, and they finish only
after about 20 s, although a get has a timeout of 10 s. Meanwhile, searches of another collection
with one row get 504.
Expected: an early 429 for the excess, or gets that are cheap; the other collection's searches
succeed.
--control compacts the collection first.
"""

import collections
import time

import api_cluster as api
import grpc

ROW_COUNT = 1_000_000
MAX_FAILED_SEARCH_COUNT = 2
GET_REQUEST = b"\x0a\x05items\x12\x01\x07"  # sivf.v1.GetRequest{collection: "items", ids: [7]}


def check():
    with api.Cluster() as cluster:
        cluster.require_success("PUT", "/v1/collections/other", {"dimension": 2})
        cluster.require_success(
            "POST", "/v1/collections/other/upsert", {"rows": [{"id": 1, "vector": [1, 2]}]}
        )
        cluster.require_success(
            "PUT",
            "/v1/collections/items",
            {"dimension": 4, "auto_compaction": False, "list_count": 64},
        )
        for first_id in range(0, ROW_COUNT, 10_000):
            rows = ",".join(
                '{"id":%d,"vector":[%d,2,3,4]}' % (i, i)  # noqa: UP031
                for i in range(first_id, first_id + 10_000)
            )
            cluster.require_success("POST", "/v1/collections/items/upsert", f'{{"rows":[{rows}]}}')
        if api.IS_CONTROL:
            cluster.require_success("POST", "/v1/collections/items/compact")
        options = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]
        channels = [
            grpc.insecure_channel(f"127.0.0.1:{cluster.get_port(0)}", options) for _ in range(4)
        ]
        methods = [channel.unary_unary("/sivf.v1.VectorSearch/Get") for channel in channels]
        start_time = time.monotonic()
        futures = [
            method.future(GET_REQUEST, timeout=70) for _ in range(1000) for method in methods
        ]
        search_statuses = collections.Counter()
        while not search_statuses or not all(future.done() for future in futures):
            search_statuses[
                cluster.send_request("POST", "/v1/collections/other/search", {"vector": [1, 2]})[0]
            ] += 1
            time.sleep(0.1)
        get_codes = collections.Counter(future.code().name for future in futures)
        return (
            search_statuses.total() - search_statuses[200] <= MAX_FAILED_SEARCH_COUNT,
            f"the gets got {dict(get_codes)} in {time.monotonic() - start_time:.1f} s, and the "
            "searches of "
            f"another collection {dict(search_statuses)}",
        )


if __name__ == "__main__":
    api.run_check(check)
