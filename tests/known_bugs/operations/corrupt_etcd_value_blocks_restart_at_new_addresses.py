"""One corrupt etcd database keeps two intact members down after a change of addresses.

Trigger: all members restart at new addresses, and two bytes of a record in the database of the
selected member are damaged.
Observed: that member appends the removal of the others to its log, and exits. Its exclusions stay,
so the two intact members wait for an operator.
Expected: an intact member continues, as it does if the database is truncated (P60).
--control: the database is intact.
"""

import base64
import signal
import time
from pathlib import Path

from operations_cluster import IS_CONTROL, call_port, run_scenario, wait_until

INDEXES = range(3)
KEY = b"sample"


def call_etcd(cluster, index, verb):
    body = {"key": base64.b64encode(KEY).decode()}
    status, response = call_port(cluster.get_port(index) + 2, "POST", f"/v3/kv/{verb}", body, 2)
    return response if status == 200 else {}


def run(cluster):
    def has_key_on_all_members():
        return all(call_etcd(cluster, index, "range").get("count") == "1" for index in INDEXES)

    for index in INDEXES:
        cluster.start_etcd(index)
    wait_until(lambda: call_etcd(cluster, 0, "put"), 60, "etcd stores the key")
    wait_until(has_key_on_all_members, 60, "all members have the key")
    # etcd commits its database every 100 ms.
    time.sleep(2)
    for index in INDEXES:
        cluster.signal_process(f"etcd{index}", signal.SIGKILL)
    for index in INDEXES:
        cluster.stop_machine(index)
        cluster.port_slots[index] = index + len(INDEXES)
    if not IS_CONTROL:
        path = Path(cluster.get_path("etcd0/member/snap/db"))
        path.write_bytes(path.read_bytes().replace(b"\n\x06" + KEY, b"\xff\xff" + KEY))
    for index in INDEXES:
        cluster.start_etcd(index)
    is_serving = wait_until(has_key_on_all_members, 30)
    return is_serving, f"etcd {'serves' if is_serving else 'does not serve'} within 30 s"


run_scenario(run)
