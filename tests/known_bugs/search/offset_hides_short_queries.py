"""Default `l2` searches for the means of rows miss `target_recall` if the rows are not centered.

Trigger: 30,000 clustered rows with Pareto norms are imported with 1 added to every component.
Each query is the mean of 64 random rows. There is no filter, delete or fault.
Observed: recall@10 is below 0.9.
Expected: a mean recall of at least `target_recall` (P42). An offset changes no `l2` distance.

With --control, the offset is 0.
"""

from search_harness import compute_distances, compute_recalls, np, run_script, start_cluster

ROW_COUNT, QUERY_COUNT, DIMENSION, K, TARGET_RECALL = 30_000, 600, 64, 10, 0.95
ROWS_PER_QUERY, OFFSET = 64, 1


def check_recall(is_control):
    random, count = np.random.default_rng(5), ROW_COUNT + QUERY_COUNT
    labels = (random.random(count) ** 2 * 200).astype(int)
    centers = random.standard_normal((200, DIMENSION))
    vectors = centers[labels] + 0.7 * random.standard_normal((count, DIMENSION))
    vectors *= 1 + random.pareto(2.5, (count, 1))
    vectors = (vectors[:ROW_COUNT] + (0 if is_control else OFFSET)).astype("f4")
    queries = vectors[random.integers(ROW_COUNT, size=(QUERY_COUNT, ROWS_PER_QUERY))].mean(1)
    with start_cluster() as cluster:
        cluster.create_collection("items", dimension=DIMENSION)
        cluster.import_rows("items", np.arange(ROW_COUNT), vectors)
        results = cluster.search_batch("items", queries, k=K)
    recalls = compute_recalls(results, compute_distances("l2", queries, vectors), K)
    error = recalls.std() / QUERY_COUNT**0.5
    message = f"recall@{K} is {recalls.mean():.3f} with a standard error of {error:.3f}"
    return recalls.mean() + 3 * error >= TARGET_RECALL, message


run_script(check_recall)
