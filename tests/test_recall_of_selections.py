"""Default searches whose options return only the first ranks of their rounds."""

import numpy as np
import pytest

from support.attributes import encode_part, import_parts
from support.client import Collection, get_hit_ids
from support.recall_measurement import split_rows

pytestmark = pytest.mark.release_only

TARGET_RECALL = 0.95
ROW_COUNT = 60_000
QUERY_COUNT = 1000
DIMENSION = 64
POSE_AXIS_COUNT = 10
MAX_DISTANCE = 0.35
GROUP_COUNT = 3


def generate_photos() -> list[np.ndarray]:
    """Returns rows and queries of unit norm. Each item has two rows, which differ in pose."""
    random = np.random.default_rng(3)
    items = random.standard_normal((ROW_COUNT // 2, DIMENSION)) * 5 / np.sqrt(DIMENSION)
    photos = np.concatenate([items, items, items[:QUERY_COUNT]])
    photos[:, :POSE_AXIS_COUNT] += random.standard_normal((len(photos), POSE_AXIS_COUNT))
    photos /= np.linalg.norm(photos, axis=1, keepdims=True)
    return np.split(photos.astype(np.float32), [ROW_COUNT])


def test_max_distance_and_group_by_reach_target_recall_from_the_first_query(
    collection: Collection,
) -> None:
    rows, queries = generate_photos()
    poses = (rows[:, :4] > 0) @ (1 << np.arange(4))
    collection.create(DIMENSION, metric="cosine", attributes={"pose": "integer"})
    attributes = [{"pose": int(pose)} for pose in poses]
    import_parts(collection, [encode_part(range(ROW_COUNT), rows, attributes)])

    recalls: dict[str, list[float]] = {"max_distance": [], "group_by": []}
    for batch in split_rows(queries, 250):
        near_results = collection.search_batch(batch, k=100, max_distance=MAX_DISTANCE)
        grouped_results = collection.search_batch(batch, k=GROUP_COUNT, group_by="pose")
        for distances, near_result, grouped_result in zip(
            1 - batch @ rows.T, near_results, grouped_results, strict=True
        ):
            near_ids = np.flatnonzero(distances <= MAX_DISTANCE)
            if len(near_ids) > 0:
                recalls["max_distance"].append(np.isin(near_ids, get_hit_ids(near_result)).mean())
            nearest_ids = np.argpartition(distances, 1000)[:1000]
            nearest_ids = nearest_ids[np.argsort(distances[nearest_ids])]
            _, ranks = np.unique(poses[nearest_ids], return_index=True)
            best_ids = nearest_ids[np.sort(ranks)[:GROUP_COUNT]]
            recalls["group_by"].append(np.isin(best_ids, get_hit_ids(grouped_result)).mean())

    means = {name: np.mean(values) for name, values in recalls.items()}
    print(means)
    assert min(means.values()) >= TARGET_RECALL, means
