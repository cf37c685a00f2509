"""When all three disks fill together, each log excludes another replica and no node is ready.

Trigger: three nodes on tmpfs, 24 collections with different leaders, all disks filled at once, then
one small upsert per collection every 4 s. With --control, the disks are not filled.
Expected: reads work, so at least two nodes stay ready, as with 0695b4c.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from storage_cluster import ViolationError, run_scenario


def scenario(cluster, arguments):
    for node_index in range(3):
        cluster.mount_small_disk(node_index, 32)
    cluster.start(3)
    paths = [f"/v1/collections/c{i}" for i in range(24)]
    generator = random.Random(1)

    def upsert_row(path):
        row = {"id": generator.randrange(10**6), "vector": [generator.random() for _ in range(128)]}
        return cluster.send(0, "POST", path + "/upsert", {"rows": [row]}, 2)[0]

    with ThreadPoolExecutor(24) as pool:
        for index, path in enumerate(paths):
            cluster.call(0, "PUT", path, {"dimension": 128})
            if index == 15:  # A restart moves the leaders of the first 16 logs away from n0.
                cluster.wait_until_ready(range(3))
                cluster.stop_node(0)
                time.sleep(2)
                cluster.start_node(0)
                cluster.wait_until_ready(range(3))
        cluster.wait_until_ready(range(3))
        list(pool.map(upsert_row, [p for p in paths for _ in range(generator.randrange(30, 90))]))
        time.sleep(1)
        print("leaders:", [cluster.call(0, "GET", path)["log_node_ids"][0] for path in paths])
        for node_index in range(0 if arguments.control else 3):
            try:
                with open(
                    cluster.get_data_directory(node_index) / "filler", "wb", buffering=0
                ) as file:
                    while file.write(bytes(1 << 20)):
                        pass
            except OSError:
                pass
        for _ in range(5):
            write_statuses = list(pool.map(upsert_row, paths))
            time.sleep(4)
            readiness = [cluster.send(i, "GET", "/readyz") for i in range(3)]
            print(
                write_statuses.count(200),
                "writes succeeded;",
                [status for status, _ in readiness],
                flush=True,
            )
            if all(status != 200 for status, _ in readiness):
                break
    read_count = sum(
        cluster.send(i, "POST", p + "/get", {"ids": [1]})[0] == 200 for p in paths for i in range(3)
    )
    print(readiness)
    statuses = [status for status, _ in readiness]
    summary = f"/readyz is {statuses}, and {read_count} of 72 reads succeed"
    if statuses.count(200) < 2:
        raise ViolationError(summary)
    return summary


run_scenario(scenario)
