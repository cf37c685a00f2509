"""Queries of one dense category miss `target_recall` since the least margin of small collections
fell.

Trigger: 200,000 x 48 rows, of which one category has 6%, and 149 tighter ones share the rest. No
fault.
Expected: a mean recall of `target_recall`, as in 0695b4c.

With --control, the queries are of all categories.
"""

import os

from search_harness import compute_distances, compute_recalls, np, run_script, start_cluster

ROW_COUNT = 200_000
QUERY_COUNT = 300
DIMENSION = 48
CATEGORY_COUNT = 150
DENSE_SHARE = float(os.environ.get("DENSE_SHARE", "0.06"))
K = 50


def check(is_control):
    random = np.random.default_rng(int(os.environ.get("SEED", "1")))
    centers = 2 * random.standard_normal((CATEGORY_COUNT, DIMENSION))
    categories = random.integers(1, CATEGORY_COUNT, size=ROW_COUNT + QUERY_COUNT)
    categories[random.random(len(categories)) < DENSE_SHARE] = 0
    if not is_control:
        categories[ROW_COUNT:] = 0
    noise = (
        random.standard_normal((len(categories), DIMENSION))
        * np.where(categories == 0, 1, 0.5)[:, None]
    )
    vectors, queries = np.split((centers[categories] + noise).astype("f4"), [ROW_COUNT])
    distances = compute_distances("l2", queries, vectors)
    failures = []
    with start_cluster(thread_count=1) as cluster:
        for target_recall in (0.95, 0.99):
            name = f"items{round(100 * target_recall)}"
            cluster.create_collection(name, dimension=DIMENSION, target_recall=target_recall)
            cluster.import_rows(name, np.arange(ROW_COUNT), vectors)
            recalls = compute_recalls(cluster.search_batch(name, queries, k=K), distances, K)
            standard_error = recalls.std() / QUERY_COUNT**0.5
            message = (
                f"target {target_recall}: recall@{K} {recalls.mean():.3f} +- {standard_error:.3f}"
            )
            print(message)
            if recalls.mean() + 3 * standard_error < target_recall:
                failures.append(message)
    return not failures, "; ".join(failures) or "every mean recall reaches its target"


run_script(check)
