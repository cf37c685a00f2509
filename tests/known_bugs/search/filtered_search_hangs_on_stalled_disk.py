"""A search with more than 256 filter values gets no response while its coordinator's disk is
stalled.

Trigger: `fsync` hangs on one of three nodes, and each of 20 collections receives one write. That
node then receives a search with `timeout_ms` 1000 and an `in` filter of 300 values.
Observed: the node sends neither a result nor a refusal until the disk returns. It answers the same
search with 200 values in milliseconds.
Expected: a result or a refusal by `timeout_ms`.

With --control, the filter has 200 values. The script compiles tests/faults/hanging_sync.cc with
c++.
"""

import os
import pathlib
import subprocess
import tempfile
import threading
import time

from search_harness import ApiError, np, run_script, start_cluster

COLLECTION_COUNT = 20
STALL_DURATION_S = 20


def check(is_control):
    vectors = np.random.default_rng(1).standard_normal((1000, 8)).astype("f4")
    with tempfile.TemporaryDirectory() as directory:
        library = os.path.join(directory, "hanging_sync.so")
        subprocess.run(
            ["c++", "-shared", "-fPIC", "-o", library, "tests/faults/hanging_sync.cc"], check=True
        )
        os.environ.update(LD_PRELOAD=library, SIVF_HANGING_SYNC_DIRECTORY=directory)
        with start_cluster() as cluster:
            names = [f"shop{index}" for index in range(COLLECTION_COUNT)]
            for name in names:
                cluster.create_collection(name, dimension=8, attributes={"seller": "integer"})
                cluster.upsert_rows(
                    name, np.arange(1000), vectors, [{"seller": index} for index in range(1000)]
                )

            def measure_search(value_count):
                body = {
                    "vector": vectors[0].tolist(),
                    "timeout_ms": 1000,
                    "filter": {"field": "seller", "in": list(range(value_count))},
                }
                start_time = time.monotonic()
                try:
                    cluster.post(names[0], "search", body, node=2)
                    return 200, time.monotonic() - start_time
                except ApiError as error:
                    return error.status, time.monotonic() - start_time

            assert measure_search(300)[0] == 200
            flag_path = pathlib.Path(directory, str(cluster.get_node_pids()[2]))
            timer = threading.Timer(STALL_DURATION_S, lambda: flag_path.unlink(missing_ok=True))
            try:
                flag_path.touch()
                for name in names:
                    cluster.upsert_rows(name, [1000], vectors[:1])
                timer.start()
                small_status, small_duration = measure_search(200)
                status, duration = measure_search(200 if is_control else 300)
            finally:
                timer.cancel()
                flag_path.unlink(missing_ok=True)
    return duration < 3, (
        f"a search with timeout_ms 1000 got {status} after {duration:.2f} s of a "
        f"{STALL_DURATION_S} s stall; "
        f"one with 200 filter values got {small_status} after {small_duration:.2f} s"
    )


run_script(check)
