"""Default `l2` searches near the center of Gaussian rows miss `target_recall`.

Trigger: 80,000 standard normal rows of 10 components are imported. Each query is the mean of 9
random rows. There is no filter, delete or fault.
Observed: recall@100 is about 0.9 after some trainings.
Expected: a mean recall of at least `target_recall` (P42).

With --control, the queries have the rows' distribution.
"""

from search_harness import compute_distances, compute_recalls, np, run_script, start_cluster

ROW_COUNT, QUERY_COUNT, DIMENSION, K, TARGET_RECALL = 80_000, 500, 10, 100, 0.95
ROWS_PER_QUERY = 9
COLLECTION_COUNT = 6  # The outcome depends on the training.


def check_recall(is_control):
    random = np.random.default_rng(1)
    vectors = random.standard_normal((ROW_COUNT, DIMENSION)).astype("f4")
    queries = random.standard_normal((QUERY_COUNT, DIMENSION)).astype("f4")
    if not is_control:
        queries = vectors[random.integers(ROW_COUNT, size=(QUERY_COUNT, ROWS_PER_QUERY))].mean(1)
    distances = compute_distances("l2", queries, vectors)
    means, probe_counts, has_passed = [], [], True
    with start_cluster() as cluster:
        for index in range(COLLECTION_COUNT):
            name = f"items{index}"
            cluster.create_collection(name, dimension=DIMENSION)
            cluster.import_rows(name, np.arange(ROW_COUNT), vectors)
            results = cluster.search_batch(name, queries, k=K)
            recalls = compute_recalls(results, distances, K)
            has_passed &= recalls.mean() + 3 * recalls.std() / QUERY_COUNT**0.5 >= TARGET_RECALL
            means.append(recalls.mean())
            probe_counts.append(int(np.median([result["stats"]["nprobe"] for result in results])))
    return has_passed, f"recall@{K} is {np.round(means, 3)}, with a median nprobe of {probe_counts}"


run_script(check_recall)
