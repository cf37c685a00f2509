"""Under dot, default searches miss the few rows whose norm is 20% greater than that of the others.

Trigger: import the 60,000 Fashion-MNIST images (Debian package dataset-fashion-mnist) as unit
vectors, with 20 promoted items multiplied by 1.2, and search with the test images and default
settings.
Observed: recall@1 is about 0.82 and recall@10 about 0.90. With all lists, both are 1.
Expected: a mean recall of at least 0.95 for any k. Control (--control): no row is multiplied.
"""

from fashion_harness import (
    compute_nearest_distances,
    load_images,
    measure_recall,
    np,
    run_script,
    start_cluster,
)


def check_recall(is_control):
    vectors = load_images("train")[0]
    queries = load_images("t10k")[0][:1000]
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    queries /= np.linalg.norm(queries, axis=1, keepdims=True)
    if not is_control:
        vectors[:20] *= 1.2
    nearest_distances = compute_nearest_distances("dot", queries, vectors)
    with start_cluster() as cluster:
        cluster.create_collection("products", dimension=784, metric="dot")
        cluster.import_rows("products", np.arange(len(vectors)), vectors)
        recalls = {
            k: measure_recall(cluster, "products", queries, nearest_distances, k)
            for k in (1, 10, 50)
        }
    summary = ", ".join(f"recall@{k} {recall:.3f}" for k, recall in recalls.items())
    return min(recalls.values()) >= 0.95, f"{summary}; target_recall is 0.95"


run_script(check_recall)
