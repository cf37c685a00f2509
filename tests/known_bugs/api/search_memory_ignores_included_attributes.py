"""Admission counts 128 bytes per hit also with `include_attributes`, so a few legal searches take
gigabytes.

Trigger: a node with --memory-budget-mib 1024 and a collection of 200 rows with 4,000 bytes of
attributes each. Nine clients each send one legal batch of 1,024 queries with k = 100 and
`include_attributes`, 8 KB per request.
Observed: all are admitted and run together, and the node peaks above 3 GB. Most get 429 only after
their results exist.
Expected: large searches hold 128 MB, which one request may exceed (docs/overload.md), and the
others wait or get an early 429. The script allows 2.3 times the peak of one such request alone.
--control sends the nine requests one after another.
"""

import collections
import concurrent.futures
import http.client
import json

import api_cluster as api

REQUEST_COUNT = 9


def check():
    with api.Cluster(serve_arguments=["--memory-budget-mib", "1024"]) as cluster:
        path = "/v1/collections/items"
        cluster.require_success(
            "PUT", path, {"dimension": 2, "attributes": dict.fromkeys("abcd", "keyword")}
        )
        rows = [
            {"id": i, "vector": [i, 0], "attributes": dict.fromkeys("abcd", "x" * 1000)}
            for i in range(200)
        ]
        cluster.require_success("POST", path + "/upsert", {"rows": rows})
        body = json.dumps(
            {"vectors": [[1, 2]] * 1024, "k": 100, "include_attributes": True, "timeout_ms": 30000}
        )

        def send_search(_):
            connection = http.client.HTTPConnection("127.0.0.1", cluster.get_port(0), timeout=60)
            connection.request("POST", path + "/search_batch", body)
            response = connection.getresponse()
            while response.read(1 << 20):
                pass
            return response.status

        assert send_search(0) == 200
        single_peak_mib = cluster.get_memory_mib(0, "VmHWM")
        # Ordinary batches give the scheduler a measured duration, as any earlier traffic would.
        for _ in range(30):
            cluster.require_success(
                "POST", path + "/search_batch", body.replace("true", "false"), decodes=False
            )
        with concurrent.futures.ThreadPoolExecutor(1 if api.IS_CONTROL else REQUEST_COUNT) as pool:
            statuses = collections.Counter(pool.map(send_search, range(REQUEST_COUNT)))
        peak_mib = cluster.get_memory_mib(0, "VmHWM")
        return (
            peak_mib <= 2.3 * max(single_peak_mib, 512) and not cluster.list_exited_nodes(),
            f"with a budget of 1024 MiB, the node peaked at {peak_mib} MiB for {REQUEST_COUNT} "
            "searches "
            f"{dict(statuses)}, and at {single_peak_mib} MiB for one",
        )


if __name__ == "__main__":
    api.run_check(check)
