"""One segment without a readable copy makes the intact segments of the same holders unavailable.

Trigger: one of three nodes is killed, and one segment file that it shares with a second node is
corrupted on that node.
Observed: all segments of that pair of holders are reported missing, although the live node has them
intact and loaded. Partial results lack their rows, and `get` of their rows is refused. `GET
/v1/cluster` does not name them.
Expected: only the corrupt segment is unavailable.

With --control, no file is corrupted.
"""

import os
import pathlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from search_harness import ApiError, np, run_script, start_cluster

SEGMENT_COUNT = 30
SEGMENT_ROW_COUNT = 1_000


def check(is_control):
    vectors = np.random.default_rng(1).standard_normal(
        (SEGMENT_COUNT * SEGMENT_ROW_COUNT, 16), "f4"
    )
    with start_cluster() as cluster:
        cluster.create_collection(
            "items", dimension=16, layout="row_range", segment_rows=SEGMENT_ROW_COUNT
        )
        cluster.import_rows("items", np.arange(len(vectors)), vectors)
        os.kill(cluster.get_node_pids()[2], signal.SIGKILL)
        time.sleep(5)
        paths = [
            {
                path.name: path
                for path in pathlib.Path(cluster.directory, f"n{node}").rglob("*.segment")
            }
            for node in range(3)
        ]
        if not is_control:
            with open(
                paths[1][min(paths[1].keys() & paths[2].keys() - paths[0].keys())], "r+b"
            ) as file:
                file.seek(4096)
                file.write(b"\xff" * 64)

        def search_all_rows():
            return cluster.search_batch(
                "items",
                vectors[:1],
                nprobe=1 << 20,
                precision="exact",
                allow_partial=True,
                timeout_ms=2000,
            )[0]

        def is_row_refused(row_id):
            try:
                return len(cluster.post("items", "get", {"ids": [row_id]})["rows"]) != 1
            except ApiError:
                return True

        search_all_rows()  # This read detects the corruption.
        missing_count = len(search_all_rows()["missing_segment_ids"])
        with ThreadPoolExecutor(SEGMENT_COUNT) as executor:
            refused_count = sum(
                executor.map(is_row_refused, range(0, len(vectors), SEGMENT_ROW_COUNT))
            )
        unavailable_ids = cluster.send_request("GET", "/v1/cluster")["collections"][0][
            "unavailable_segment_ids"
        ]
    return max(missing_count, refused_count) <= 1, (
        f"{missing_count} of {SEGMENT_COUNT} segments are missing from a search, get is refused "
        f"for rows of {refused_count}, "
        f"and unavailable_segment_ids is {unavailable_ids}"
    )


run_script(check)
