"""A restarted new node ends an unfinished upgrade after a rollback of etcd (P82, P97).

Trigger: etcd is copied before n3 joins. All nodes but n3 are upgraded from 0695b4c. All stop, and
etcd is restored. A new node starts first and is restarted; the upgraded ones follow, and n3 last.
Observed: the end of the upgrade is recorded, so n3 answers 503.
Expected: n3 serves again, since the upgraded nodes know that it is a member.
--control does not restart the new node.
"""

import os
import shutil
import time

from operations_cluster import (
    IS_CONTROL,
    create_collection,
    run_scenario,
    upgrade_machine,
    wait_until,
)

PREVIOUS_BINARY = os.environ["SIVF_PREVIOUS_BINARY"]
UPGRADED_INDEXES, OLDER_INDEX, NEW_INDEX = [0, 1, 2], 3, 4


def copy_etcd_directories(cluster, source_prefix, target_prefix):
    time.sleep(0.3)
    for index in UPGRADED_INDEXES:
        target_path = cluster.get_path(f"{target_prefix}{index}")
        shutil.rmtree(target_path, ignore_errors=True)
        shutil.copytree(cluster.get_path(f"{source_prefix}{index}"), target_path)


def run(cluster):
    cluster.start_machines(UPGRADED_INDEXES, PREVIOUS_BINARY)
    create_collection(cluster, "items", 100)
    for index in UPGRADED_INDEXES:
        cluster.stop_machine(index)
    copy_etcd_directories(cluster, "etcd", "image")
    cluster.start_machines([*UPGRADED_INDEXES, OLDER_INDEX], PREVIOUS_BINARY)
    for index in UPGRADED_INDEXES:
        upgrade_machine(cluster, index)
    time.sleep(2)
    for index in [OLDER_INDEX, *UPGRADED_INDEXES]:
        cluster.stop_machine(index)
    copy_etcd_directories(cluster, "image", "etcd")
    for index in UPGRADED_INDEXES:
        cluster.start_etcd(index)
    cluster.start_node(NEW_INDEX)
    time.sleep(2)
    if not IS_CONTROL:
        cluster.stop_process(f"n{NEW_INDEX}")
        cluster.start_node(NEW_INDEX)
    time.sleep(5)
    for index in UPGRADED_INDEXES:
        cluster.start_node(index)
    time.sleep(5)
    cluster.start_node(OLDER_INDEX, PREVIOUS_BINARY)
    is_ready = wait_until(lambda: cluster.is_ready(OLDER_INDEX), 15)
    status = cluster.call(OLDER_INDEX, "POST", "/v1/collections/items/get", {"ids": [1]})[0]
    return status == 200, f"the older member answers {status} (ready: {is_ready})"


run_scenario(run)
