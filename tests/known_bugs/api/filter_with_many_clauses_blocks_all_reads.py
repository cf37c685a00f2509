"""One burst of legal filtered searches blocks all reads of a node, in every collection, long after
they timed out.

Trigger: a collection with default settings and 12 attributes has 19,000 rows in its tail. For 2 s,
clients send 100 searches per second with the default timeout of 1 s. Each filter is an `or` of
1,000 `eq` clauses, such as a user's followed sellers. Then no such search follows.
Observed: admission counts each as a small search, so none gets 429. Each occupies a query thread
for about one second, and runs although its deadline has passed. For over a minute after the last of
them was answered, a search of another collection with one row gets 504 or 429 on that node, and
/readyz stays 200.
Expected: an early 429, or work that ends at the deadline. Other searches succeed within 5 s after
the last response.
--control sends the same values as one `in` clause.
"""

import collections
import concurrent.futures
import json
import random
import time

import api_cluster as api

ROW_COUNT = 19_000
SEARCH_COUNT = 200
SEARCHES_PER_SECOND = 100
CLAUSE_COUNT = 1000
MAX_OUTAGE_S = 5
OBSERVATION_S = 80


def check():
    with api.Cluster() as cluster:
        names = [f"field{index}" for index in range(11)] + ["seller"]
        cluster.require_success(
            "PUT",
            "/v1/collections/items",
            {"dimension": 16, "attributes": dict.fromkeys(names, "integer")},
        )
        for first_id in range(0, ROW_COUNT, 1000):
            rows = [
                {
                    "id": row_id,
                    "vector": [random.random() for _ in range(16)],
                    "attributes": {name: random.randrange(10**6) for name in names},
                }
                for row_id in range(first_id, first_id + 1000)
            ]
            cluster.require_success("POST", "/v1/collections/items/upsert", {"rows": rows})
        cluster.require_success("PUT", "/v1/collections/other", {"dimension": 2})
        cluster.require_success(
            "POST", "/v1/collections/other/upsert", {"rows": [{"id": 1, "vector": [1, 2]}]}
        )

        def encode_search():
            sellers = random.sample(range(10**6), CLAUSE_COUNT)
            search_filter = (
                {"field": "seller", "in": sellers}
                if api.IS_CONTROL
                else {"or": [{"field": "seller", "eq": seller} for seller in sellers]}
            )
            return json.dumps({"vector": [0.5] * 16, "k": 50, "filter": search_filter})

        bodies = [encode_search() for _ in range(SEARCH_COUNT)]
        futures = []
        with concurrent.futures.ThreadPoolExecutor(SEARCH_COUNT) as pool:
            for body in bodies:
                futures.append(
                    pool.submit(cluster.send_request, "POST", "/v1/collections/items/search", body)
                )
                time.sleep(1 / SEARCHES_PER_SECOND)
        burst_statuses = dict(collections.Counter(future.result()[0] for future in futures))

        start_time = time.monotonic()
        later_statuses = collections.Counter()
        readiness_statuses = set()
        while 200 not in later_statuses and time.monotonic() - start_time < OBSERVATION_S:
            later_statuses[
                cluster.send_request("POST", "/v1/collections/other/search", {"vector": [1, 2]})[0]
            ] += 1
            readiness_statuses.add(cluster.send_request("GET", "/readyz")[0])
            time.sleep(0.1)
        outage_s = time.monotonic() - start_time
        return (
            outage_s <= MAX_OUTAGE_S,
            f"the burst got {burst_statuses}; for {outage_s:.1f} s after its last response, "
            "searches of another "
            f"collection got {dict(later_statuses)}, and /readyz {sorted(readiness_statuses)}",
        )


if __name__ == "__main__":
    api.run_check(check)
