"""An etcd member that was given up replaces the cluster that continued without it.

Trigger: etcd0 continues alone with --accept-data-loss while its clock is an hour ahead, and its
machine fails. etcd1 and etcd2 are restarted once with that flag, as they ask, and serve. Later, all
three start with correct clocks after a power loss.
Observed: etcd0 continues alone with its old log, and the others give up theirs.
Expected: etcd0 joins the cluster that continued, which keeps its acknowledged writes (P80).
--control: the clock of etcd0 is always correct.
"""

import os
import subprocess
import time
from unittest import mock

from operations_cluster import IS_CONTROL, HarnessError, call_port, run_scenario, wait_until

FORCE_ARGUMENTS = ["--accept-data-loss"]
KEY = {"key": "aw=="}
FAST_CLOCK_SOURCE = r"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  const int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += 3600;
  return result;
}
"""


def call_member(cluster, index, verb, body):
    return call_port(cluster.get_port(index) + 2, "POST", f"/v3/kv/{verb}", body, 2)


def wait_until_voting(cluster, indexes):
    wait_until(
        lambda: all(
            call_member(cluster, index, "deleterange", {"key": "eA=="})[0] == 200
            for index in indexes
        ),
        30,
        f"the members {indexes} vote",
    )
    time.sleep(1)


def stop_members(cluster):
    for index in range(3):
        cluster.stop_process(f"etcd{index}")


def start_members(cluster):
    for index in range(3):
        cluster.start_etcd(index)
    wait_until_voting(cluster, [0, 1, 2])


def run(cluster):
    start_members(cluster)
    stop_members(cluster)
    library_path = str(cluster.get_path("fast_clock.so"))
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path]
    subprocess.run(command, input=FAST_CLOCK_SOURCE, text=True, check=True)
    with mock.patch.dict(os.environ, {} if IS_CONTROL else {"LD_PRELOAD": library_path}):
        cluster.start_etcd(0, arguments=FORCE_ARGUMENTS)
    wait_until_voting(cluster, [0])
    stop_members(cluster)
    for index in (1, 2):
        cluster.start_etcd(index)
    for index in (1, 2):
        time.sleep(2)
        cluster.stop_process(f"etcd{index}")
        cluster.start_etcd(index, arguments=FORCE_ARGUMENTS)
    wait_until_voting(cluster, [1, 2])
    time.sleep(5)
    if call_member(cluster, 1, "put", KEY)[0] != 200:
        raise HarnessError("the write failed")
    stop_members(cluster)
    start_members(cluster)
    status, response = call_member(cluster, 1, "range", KEY)
    if status != 200:
        raise HarnessError(f"the read failed: {response}")
    is_kept = "kvs" in response
    return is_kept, f"etcd {'kept' if is_kept else 'lost'} an acknowledged write"


run_scenario(run)
