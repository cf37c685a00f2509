"""A search that needs only live workers waits for silent ones, and is then refused.

Trigger: the two holders of a shard are paused. One client searches that shard, and another client
searches other shards with equal options, so the coordinator puts their requests into one batch.
Observed: the second client's searches take the whole timeout, and those that need a second round
get 504. Alone, each of them completes in milliseconds.
Expected: a silent worker delays only the queries that need it.

With --control, the first client searches live shards too.
"""

import collections
import os
import signal
import threading
import time

from search_harness import ApiError, encode_vector, np, run_script, start_cluster

ROW_COUNT = 40_000
NODE_COUNT = 7
DURATION_S = 15


def check(is_control):
    random = np.random.default_rng(1)
    vectors = random.standard_normal((ROW_COUNT, 4)).astype("f4")
    queries = random.standard_normal((300, 4)).astype("f4")
    with start_cluster(node_count=NODE_COUNT, thread_count=1) as cluster:
        cluster.create_collection(
            "items", dimension=4, segment_rows=1000, attributes={"seller": "integer"}
        )
        cluster.import_rows(
            "items", np.arange(ROW_COUNT), vectors, [{"seller": i % 40} for i in range(ROW_COUNT)]
        )
        cluster.post("items", "compact", {"full": True})
        collection = cluster.get_collection("items")
        holder_ids = next(
            set(segment["node_ids"])
            for segment in collection["segments"]
            if len(set(segment["node_ids"]) & set(collection["log_node_ids"])) <= 1
        )
        silent_segment_ids = {
            segment["segment_id"]
            for segment in collection["segments"]
            if set(segment["node_ids"]) == holder_ids
        }
        paused_nodes = [int(node_id[1:]) for node_id in holder_ids]
        node = min(set(range(NODE_COUNT)) - set(paused_nodes))
        options = {"k": 10, "nprobe": 1, "filter": {"field": "seller", "eq": 7}}
        pids = [cluster.get_node_pids()[paused_node] for paused_node in paused_nodes]
        outcomes = []
        errors = collections.Counter()
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(6)

            def search(query, timeout_ms=1000):
                start_time = time.monotonic()
                try:
                    cluster.post(
                        "items",
                        "search",
                        {"vector": encode_vector(query), "timeout_ms": timeout_ms, **options},
                        node,
                    )
                    return None, time.monotonic() - start_time
                except ApiError as error:
                    if timeout_ms == 1000 and any(
                        query is live_query for live_query in live_queries
                    ):
                        errors[
                            error.status, error.body["error"]["message"].lstrip("0123456789")[:50]
                        ] += 1
                    return set(
                        error.body["error"].get("missing_segment_ids", [])
                    ), time.monotonic() - start_time

            missing_ids = [search(query, timeout_ms=150)[0] for query in queries]
            live_queries = [
                query for query, ids in zip(queries, missing_ids, strict=False) if ids is None
            ]
            silent_queries = [
                query
                for query, ids in zip(queries, missing_ids, strict=False)
                if ids and ids <= silent_segment_ids
            ]
            assert live_queries
            assert silent_queries
            end_time = time.monotonic() + DURATION_S

            def run_client(client_queries, recorded_outcomes, seed):
                client_random = np.random.default_rng(seed)
                time.sleep(client_random.random())
                while time.monotonic() < end_time:
                    recorded_outcomes.append(
                        search(client_queries[client_random.integers(len(client_queries))])
                    )
                    time.sleep(0.01 * client_random.random())

            clients = [(live_queries if is_control else silent_queries, [])] * 8 + [
                (live_queries, outcomes)
            ] * 4
            threads = [
                threading.Thread(target=run_client, args=(*client, seed), daemon=True)
                for seed, client in enumerate(clients)
            ]
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join()
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
    print(dict(errors))
    refusals = [ids for ids, _ in outcomes if ids is not None]
    delayed_count = sum(duration > 0.8 for _, duration in outcomes)
    return delayed_count + len(refusals) < 5, (
        f"of {len(outcomes)} searches that need only live workers, {delayed_count} took over 0.8 "
        f"s and {len(refusals)} were "
        f"refused (median latency {1000 * np.median([duration for _, duration in outcomes]):.1f} "
        "ms)"
    )


run_script(check)
