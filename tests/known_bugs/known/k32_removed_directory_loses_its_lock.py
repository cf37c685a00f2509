"""A running node restores its removed directory without `node_id` and without the lock.

Trigger: the directory of the running n0 is removed, and n0 becomes ready again. A process with the
ID n3 is then started on that directory by mistake.
Observed: `node_id` is absent, and n3 runs beside n0 on the same log files. It writes its own ID, so
n0 is refused its directory at the next start.
Expected: `node_id` is restored, and n3 is refused.
"""

import shutil
import time

from known_bug_support import Cluster, ViolationError, make_rows, poll_until, run_script


def check(directory, options):
    cluster = Cluster(directory).start_all()
    cluster.call("n0", "PUT", "items", {"dimension": 2})
    cluster.call("n0", "POST", "items/upsert", make_rows(range(100)))
    if not options.control:
        shutil.rmtree((directory / "n0").rename(directory / "removed"))
    time.sleep(5)
    cluster.wait_until_ready()
    has_node_id = (directory / "n0/node_id").exists()
    cluster.start_node("n3", data_directory=directory / "n0")
    is_refused = bool(poll_until(lambda: cluster.processes["n3"].poll() is not None, 5))
    cluster.kill("n0", "n3")
    cluster.start_node("n0")
    can_restart = bool(poll_until(lambda: cluster.is_ready("n0"), 10))
    summary = (
        f"node_id exists: {has_node_id}; the second process is refused: {is_refused}; n0 "
        f"restarts: {can_restart}"
    )
    if not (has_node_id and is_refused and can_restart):
        raise ViolationError(summary)
    return summary


run_script(check)
