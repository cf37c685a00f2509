"""It has no quorum although two members run with intact directories.

Trigger, by --case: member_restart: etcd2 is killed, and etcd1 restarts 1 s later. excluded_returns:
etcd2 is down until it is excluded; etcd1 is killed as etcd2 returns.
Observed: no collection can be created for 30 s.
Expected: the two running members serve. With --control, only etcd2 is killed.
"""

import time

from known_bug_support import Cluster, ViolationError, poll_until, run_script


def check(directory, options):
    cluster = Cluster(directory).start_all()
    cluster.kill("etcd2")
    time.sleep(1 if options.case == "member_restart" else 8)
    if not options.control:
        cluster.kill("etcd1")
        cluster.start_members(["etcd1" if options.case == "member_restart" else "etcd2"])
    if not poll_until(
        lambda: cluster.request("n0", "PUT", "items", {"dimension": 2})[0] == 200, 30
    ):
        raise ViolationError("two etcd members run, but no creation succeeded for 30 s")
    return "a collection was created"


run_script(check, ["member_restart", "excluded_returns"])
