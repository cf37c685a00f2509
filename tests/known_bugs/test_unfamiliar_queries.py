"""Default searches for queries that no calibration on the stored rows anticipates."""

import numpy as np

from support import datasets
from support.client import Collection, get_hit_ids
from support.known_issues import HAS_TRIGGER, KnownIssueError, mark_known_issue
from support.workload import import_vectors


@mark_known_issue("Unfamiliar queries miss the target recall until audits react")
def test_first_new_views_of_items_reach_target_recall(collection: Collection) -> None:
    row_count, query_count, axis_count = 40_000, 500, 8
    random = np.random.default_rng(3)
    items = 0.4 * random.standard_normal((row_count, 64), np.float32)
    views = np.concatenate([items, items[:query_count]])
    views[:, :axis_count] += random.standard_normal((len(views), axis_count), np.float32)
    rows, new_views = np.split(views, [row_count])
    queries = new_views if HAS_TRIGGER else rows[:query_count]
    import_vectors(collection, rows)

    # One batch has one snapshot, so no audit precedes any of its queries.
    results = collection.search_batch(queries, k=1)

    nearest_ids = np.argmin((rows**2).sum(axis=1) - 2 * queries @ rows.T, axis=1)
    recall = np.mean(nearest_ids == [get_hit_ids(result)[0] for result in results])
    if recall < 0.95:
        raise KnownIssueError(f"recall@1 is {recall:.3f}, expected at least 0.95")


@mark_known_issue("Unusual queries can scan most of the rows")
def test_queries_like_few_drifted_rows_skip_a_fifth_of_the_rows(collection: Collection) -> None:
    row_count, dimension = 20_000, 128
    metric = "cosine" if HAS_TRIGGER else "l2"
    old_rows = datasets.generate_clustered(row_count, dimension, 1)
    new_rows = datasets.generate_drifted(80, dimension, 1)
    collection.create(dimension, metric=metric, auto_compaction=False)
    import_vectors(collection, old_rows)
    datasets.insert_and_compact(collection, row_count, new_rows)

    rows = np.concatenate([old_rows, new_rows])
    queries = datasets.generate_drifted(300, dimension, 2)
    _, scanned_share = datasets.measure_recall(collection, metric, rows, queries)
    if scanned_share >= 0.8:
        raise KnownIssueError(f"scanned_share is {scanned_share:.2f}, expected less than 0.8")
