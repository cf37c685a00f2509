"""Under `dot`, a default search misses the few rows that are longer than the others.

Trigger: 50,000 unit vectors, of which 20 have the norm 5, like popular items of a recommender or
rows that were not normalized. The queries are unseen vectors of the rows' distribution, and the
searches have default settings.
Observed: the mean recall is far below 0.95 at k = 1 and at the default k = 10, while all lists give
1.0.
Expected: a mean recall of at least `target_recall` for any k.

With --control, all rows have the norm 1.
"""

from search_harness import compute_distances, compute_recalls, np, run_script, start_cluster

ROW_COUNT = 50_000
QUERY_COUNT = 1_000
DIMENSION = 64


def check(is_control):
    random = np.random.default_rng(1)
    count = ROW_COUNT + QUERY_COUNT
    values = random.standard_normal((200, DIMENSION))[random.integers(200, size=count)]
    values = (values + 0.7 * random.standard_normal(values.shape)) * (
        1 + np.arange(DIMENSION)
    ) ** -0.5
    values = (values / np.linalg.norm(values, axis=1, keepdims=True)).astype("f4")
    vectors, queries = values[:ROW_COUNT], values[ROW_COUNT:]
    if not is_control:
        vectors[random.choice(ROW_COUNT, 20, replace=False)] *= 5
    distances = compute_distances("dot", queries, vectors)
    with start_cluster() as cluster:
        cluster.create_collection("items", dimension=DIMENSION, metric="dot")
        cluster.import_rows("items", np.arange(ROW_COUNT), vectors)
        recalls = {
            (k, label): compute_recalls(
                cluster.search_batch("items", queries, k=k, **options), distances, k
            ).mean()
            for k in (1, 10)
            for label, options in (("default", {}), ("all lists", {"nprobe": 1 << 20}))
        }
    return min(recalls.values()) >= 0.94, ", ".join(
        f"recall@{k} ({label}) is {recall:.3f}" for (k, label), recall in recalls.items()
    )


run_script(check)
