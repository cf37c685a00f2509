"""What the commands print can be passed to the next one."""

import json

from support.client import Collection
from support.workload import run_client_command


def test_printed_hit_is_a_cursor(collection: Collection) -> None:
    collection.create(2, attributes={"distance": "integer"})
    rows = [
        {"id": row_id, "vector": [0.1 * (1 + row_id % 2), 0.7], "attributes": {"distance": 5}}
        for row_id in range(8)
    ]
    collection.post("upsert", rows=rows)
    options = ["--vector", "[0, 0]", "-k", 3, "--include-attributes", "--timeout-ms", 60_000]
    hits: list[list[str]] = []
    for _ in range(3):
        cursor = {"id": hits[-1][1], "distance": float(hits[-1][2])} if hits else None
        cursor_options = ["--search-after", json.dumps(cursor)] if cursor else []
        output = run_client_command("search", collection, *options, *cursor_options).stdout
        hits += [line.split() for line in output.splitlines()[1:-1]]
    assert [int(hit[1]) for hit in hits] == [0, 2, 4, 6, 1, 3, 5, 7]
