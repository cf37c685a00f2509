"""A default search for a new view of a stored item misses that item's only row.

Trigger: 40,000 items with one stored view each. Each query is a second view of a stored item.
Observed: no stored row has another view, so calibration keeps a low margin for k = 1, and the mean
recall is about 0.75.
Expected: a mean recall of at least `target_recall` for any k (P42).

With --control, each item has four stored views.
"""

from search_harness import compute_distances, compute_recalls, np, run_script, start_cluster

ROW_COUNT = 40_000
QUERY_COUNT = 1_000
DIMENSION = 64
AXIS_COUNT = 8


def check(is_control):
    random = np.random.default_rng(3)
    row_items = random.permutation(ROW_COUNT) // (4 if is_control else 1)
    items = np.concatenate([row_items, row_items[:QUERY_COUNT]])
    values = 0.4 * random.standard_normal((items.max() + 1, DIMENSION), np.float32)[items]
    values[:, :AXIS_COUNT] += random.standard_normal((len(items), AXIS_COUNT), np.float32)
    vectors, queries = values[:ROW_COUNT], values[ROW_COUNT:]
    with start_cluster() as cluster:
        cluster.create_collection("items", dimension=DIMENSION)
        cluster.import_rows("items", np.arange(ROW_COUNT), vectors)
        results = cluster.search_batch("items", queries, k=1)
    recall = compute_recalls(results, compute_distances("l2", queries, vectors), 1).mean()
    return recall >= 0.94, f"recall@1 is {recall:.3f}"


run_script(check)
