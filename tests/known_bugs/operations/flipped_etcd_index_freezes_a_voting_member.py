"""One flipped bit makes an etcd member vote and serve reads without applying writes (P60, P80).

Trigger: after a power loss, one bit of `consistent_index` is flipped in the database of etcd0,
which starts with its log.
Observed: etcd0 answers linearizable reads from a frozen state for good, and counts as caught up.
Expected: it is replaced, and has the later writes.
--control: the database is intact.
"""

import base64
import re
import time
from pathlib import Path

from operations_cluster import IS_CONTROL, HarnessError, call_port, run_scenario, wait_until

INDEXES = range(3)
KEY = {"key": base64.b64encode(b"sample").decode()}


def call_member(cluster, index, verb):
    return call_port(cluster.get_port(index) + 2, "POST", f"/v3/kv/{verb}", KEY, 3)


def run(cluster):
    cluster.start_machines(INDEXES)
    cluster.call_checked(0, "PUT", "/v1/collections/old", {"dimension": 2})
    time.sleep(1)
    # The last write puts the logs of etcd0 and etcd2 ahead, so these two start with them.
    cluster.stop_machine(1)
    wait_until(lambda: call_member(cluster, 0, "put")[0] == 200, 10, "a write succeeds")
    call_member(cluster, 0, "deleterange")
    time.sleep(0.3)
    for index in INDEXES:
        cluster.stop_machine(index)
    time.sleep(0.2)
    if not IS_CONTROL:
        path = Path(cluster.get_path("etcd0/member/snap/db"))
        content = bytearray(path.read_bytes())
        # Superseded pages have copies of the record.
        for match in re.finditer(b"consistent_index", bytes(content)):
            content[match.end() + 2] ^= 1
        path.write_bytes(content)
    for index in INDEXES:
        cluster.start_machine(index)
    wait_until(lambda: all(map(cluster.is_ready, INDEXES)), 20)
    if call_member(cluster, 2, "put")[0] != 200:
        raise HarnessError("the write to etcd2 failed")
    time.sleep(15)
    violations = []
    status, response = call_member(cluster, 0, "range")
    if status == 200 and "kvs" not in response:
        violations.append("a linearizable read from etcd0 lacks a write acknowledged 15 s earlier")
    ready_status = cluster.run_command(["ready"], INDEXES)[0]
    results = []
    for number in range(9):
        path = f"/v1/collections/new{number}"
        status = cluster.call(number % 3, "PUT", path, {"dimension": 2}, 3)[0]
        results.append((status, [cluster.call(i, "GET", path, None, 3)[0] for i in INDEXES]))
    if any(status == 200 and 404 in statuses for status, statuses in results):
        violations.append("a created collection gets 404")
    if any(status != 200 for status, _ in results):
        violations.append("creations fail")
    print(f"sivf ready exited with {ready_status}; creations and reads: {results}")
    return not violations, "; ".join(violations) or "all members and nodes have the later writes"


run_scenario(run)
