"""Default searches miss `target_recall` on sparse rows that mix two topics, with a filter or a
large k.

Trigger: 60,000 x 256 rows under `cosine`, and either a filter that is independent of the vectors,
or k = 200. No fault.
Expected: a mean recall of `target_recall` for any k and filter.

With --control, the searches have k = 10 and no filter.
"""

from search_harness import compute_distances, compute_recalls, np, run_script, start_cluster

ROW_COUNT = 60_000
QUERY_COUNT = 600
DIMENSION = 256
TOPIC_COUNT = 300


def generate_rows(random, row_count):
    topics = random.exponential(1, (TOPIC_COUNT, DIMENSION)) * (
        random.random((TOPIC_COUNT, DIMENSION)) < 0.04
    )
    rows = (
        random.exponential(0.3, (row_count, DIMENSION))
        * (random.random((row_count, DIMENSION)) < 0.03)
        + 1e-3
    )
    for mean_weight in (1, 0.6):
        rows += topics[random.integers(TOPIC_COUNT, size=row_count)] * random.exponential(
            mean_weight, (row_count, 1)
        )
    return rows.astype("f4")


def check(is_control):
    random = np.random.default_rng(1)
    vectors, queries = np.split(generate_rows(random, ROW_COUNT + QUERY_COUNT), [ROW_COUNT])
    sellers = random.integers(100, size=ROW_COUNT)
    distances = compute_distances("cosine", queries, vectors)
    failures = []
    with start_cluster(thread_count=1) as cluster:
        for target_recall in (0.95, 0.99):
            name = f"documents{round(100 * target_recall)}"
            cluster.create_collection(
                name,
                dimension=DIMENSION,
                metric="cosine",
                target_recall=target_recall,
                attributes={"seller": "integer"},
            )
            cluster.import_rows(
                name, np.arange(ROW_COUNT), vectors, [{"seller": int(seller)} for seller in sellers]
            )
            for k, seller_limit in [(10, 100)] if is_control else [(10, 3), (200, 100)]:
                options = (
                    {"filter": {"field": "seller", "lt": seller_limit}}
                    if seller_limit < 100
                    else {}
                )
                matching_distances = np.where(sellers < seller_limit, distances, np.inf)
                recalls = compute_recalls(
                    cluster.search_batch(name, queries, k=k, **options), matching_distances, k
                )
                exhaustive_recalls = compute_recalls(
                    cluster.search_batch(name, queries, k=k, nprobe=1 << 20, **options),
                    matching_distances,
                    k,
                )
                standard_error = recalls.std() / QUERY_COUNT**0.5
                message = (
                    f"target {target_recall}, k {k}, {seller_limit}% of the rows match: recall "
                    f"{recalls.mean():.3f} "
                    f"+- {standard_error:.3f}, with all lists {exhaustive_recalls.mean():.3f}"
                )
                print(message)
                if recalls.mean() + 3 * standard_error < target_recall:
                    failures.append(message)
    return not failures, "; ".join(failures) or "every mean recall reaches its target"


run_script(check)
