"""The probe rule scans too few lists for a small k if an item has a few views.

Trigger: an `l2` collection with 8 photos per item. Photos of one item share its vector and differ
along 12 principal axes. The queries are unseen photos from the same distribution. They use
`precision: exact`, so only the choice of lists loses neighbors.
Observed: recall@50, for which the margin is calibrated, reaches the target. Recall@1 and recall@3
are far below it.
Expected: a mean recall of at least `target_recall` for any k.

With --control, each item has one photo.
"""

from search_harness import (
    compute_distances,
    compute_recalls,
    generate_item_views,
    np,
    run_script,
    start_cluster,
)

ROW_COUNT = 60_000
QUERY_COUNT = 1_000


def check(is_control):
    values = generate_item_views(
        ROW_COUNT + QUERY_COUNT, view_count=1 if is_control else 8, factor_count=12, item_norm=3.2
    )
    vectors, queries = values[:ROW_COUNT], values[ROW_COUNT:]
    distances = compute_distances("l2", queries, vectors)
    with start_cluster() as cluster:
        cluster.create_collection("items", dimension=128)
        cluster.import_rows("items", np.arange(ROW_COUNT), vectors)
        recalls = {
            k: compute_recalls(
                cluster.search_batch("items", queries, k=k, precision="exact"), distances, k
            ).mean()
            for k in (1, 3, 10, 50)
        }
    return min(recalls.values()) >= 0.94, ", ".join(
        f"recall@{k} is {recall:.3f}" for k, recall in recalls.items()
    )


run_script(check)
