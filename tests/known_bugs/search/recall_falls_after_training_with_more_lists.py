"""Default searches miss `target_recall` until a new model with more lists is calibrated.

Trigger: a `dot` collection of 100,000 unit vectors and 20 of norm 3 is retrained from 40 to 316
lists during searches.
Observed: the margins of the former model are too low for the new one, and recall@1 falls.
Expected: a mean recall of at least `target_recall` (P42).

With --control, the former model has 316 lists too.
"""

import time

from search_harness import compute_distances, compute_recalls, np, run_script, start_cluster

ROW_COUNT = 100_000
QUERY_COUNT = 200
LONG_ROW_COUNT = 20
DIMENSION = 32
DURATION_S = 10


def check(is_control):
    random = np.random.default_rng(5)
    count = ROW_COUNT + QUERY_COUNT
    values = random.standard_normal((100, DIMENSION))[random.integers(100, size=count)]
    values += 0.7 * random.standard_normal(values.shape)
    values /= np.sqrt(1 + np.arange(DIMENSION))
    values = (values / np.linalg.norm(values, axis=1, keepdims=True)).astype("f4")
    vectors, queries = values[:ROW_COUNT], values[ROW_COUNT:]
    vectors[:LONG_ROW_COUNT] *= 3
    samples = []
    list_count = 316 if is_control else 40
    with start_cluster() as cluster:
        cluster.create_collection("items", dimension=DIMENSION, metric="dot")
        cluster.import_rows("items", np.arange(ROW_COUNT), vectors, list_count=list_count)
        cluster.post("items", "train", {"wait": False})
        deadline = time.monotonic() + DURATION_S
        while (start_time := time.monotonic()) < deadline:
            results = cluster.search_batch("items", queries, batch_size=QUERY_COUNT, k=1)
            time.sleep(0.1)
            samples.append((results, time.monotonic() - start_time))
    distances = compute_distances("dot", queries, vectors)
    recalls = np.array([compute_recalls(results, distances, 1).mean() for results, _ in samples])
    low_recall_s = np.array([duration_s for _, duration_s in samples])[recalls < 0.88].sum()
    return low_recall_s == 0, (
        f"recall@1 was {recalls[0]:.3f} at first, {recalls.min():.3f} at worst and "
        f"{recalls[-1]:.3f} at last, and below 0.88 for {low_recall_s:.1f} s"
    )


run_script(check)
