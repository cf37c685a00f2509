"""Under `dot`, a large category of long rows prevents the recalibration for rows promoted later.

Trigger: 40,000 unit vectors, of which 12,000 similar ones have the norm 3.2. Then 3 other rows are
upserted with the norm 3, and the collection is compacted.
Observed: by their norms they resemble a random sample, so the margins stay and recall@1 falls.
Expected: a mean recall of at least `target_recall` (P42).

With --control, all imported rows have the norm 1.
"""

from search_harness import compute_distances, compute_recalls, np, run_script, start_cluster

ROW_COUNT = 40_000
QUERY_COUNT = 1_500
CATEGORY_ROW_COUNT = 12_000
PROMOTED_COUNT = 3
DIMENSION = 32
K = 1


def check(is_control):
    random = np.random.default_rng(5)
    count = ROW_COUNT + QUERY_COUNT
    values = random.standard_normal((100, DIMENSION))[random.integers(100, size=count)]
    values += 0.7 * random.standard_normal(values.shape)
    values /= np.sqrt(1 + np.arange(DIMENSION))
    values = (values / np.linalg.norm(values, axis=1, keepdims=True)).astype("f4")
    vectors, queries = values[:ROW_COUNT], values[ROW_COUNT:]
    if not is_control:
        category = vectors[-1] + 0.03 * random.standard_normal((CATEGORY_ROW_COUNT, DIMENSION))
        category /= np.linalg.norm(category, axis=1, keepdims=True)
        vectors[-CATEGORY_ROW_COUNT:] = 3.2 * category
    with start_cluster() as cluster:
        cluster.create_collection("items", dimension=DIMENSION, metric="dot")
        cluster.import_rows("items", np.arange(ROW_COUNT), vectors)
        vectors[:PROMOTED_COUNT] *= 3
        cluster.upsert_rows("items", np.arange(PROMOTED_COUNT), vectors)
        cluster.post("items", "compact")
        results = cluster.search_batch("items", queries, k=K)
    recall = compute_recalls(results, compute_distances("dot", queries, vectors), K).mean()
    return recall >= 0.94, f"recall@{K} is {recall:.3f} after the promotion"


run_script(check)
