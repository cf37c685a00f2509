"""Compares a dataset with the rows that a collection has."""

from collections.abc import Callable

import numpy as np

from sivf.client import Collection
from sivf.importer.dataset import Dataset

BATCH_ROWS = 1000


def find_unequal_row(
    collection: Collection,
    dataset: Dataset,
    has_repeated_ids: bool,
    report_row_count: Callable[[int], None],
) -> int | None:
    """Returns an ID whose last row in `dataset` is not the stored one, if there is any."""
    unequal_ids: set[int] = set()
    row_count = 0
    for _, _, rows in dataset.read_batches(BATCH_ROWS):
        stored = collection.get(rows.ids)
        stored_indexes = {row_id: index for index, row_id in enumerate(stored.ids.tolist())}
        for index, row_id in enumerate(rows.ids.tolist()):
            stored_index = stored_indexes.get(row_id)
            attributes = rows.attributes[index] if rows.attributes else {}
            if (
                stored_index is not None
                and np.array_equal(stored.vectors[stored_index], rows.vectors[index])
                and stored.attributes[stored_index] == attributes
            ):
                unequal_ids.discard(row_id)
            else:
                unequal_ids.add(row_id)
        if unequal_ids and not has_repeated_ids:
            break
        row_count += len(rows.ids)
        report_row_count(row_count)
    return min(unequal_ids, default=None)
