"""A replacement is ready before etcd names it, and one later rollback loses writes.

Trigger: follower F is paused and replaced on another host behind the same advertised address, while
the leader L cannot reach etcd. The third replica T is cut off between the suspension of F and the
admission of the replacement. /readyz of the replacement and of L return 200, and the two
acknowledge writes. The replacement then crashes, L restarts with an older disk, and the advertised
address leads to the resumed F again, whose own outgoing connections stay blocked.
Observed: L, T and F elect T, and the acknowledged rows are missing from responses with status 200.
Expected: the replacement is not ready until etcd has its configuration, or reads are refused.
With --control, L reaches etcd, and the same faults give 503.
"""

import hashlib
import os
import shutil
import signal
import time
from pathlib import Path

from known_bug_support import (
    PROXY_HOST,
    Cluster,
    ViolationError,
    log,
    make_rows,
    poll_until,
    run_script,
)

REPLACEMENT_HOST = "127.0.0.3"


def encode_instance(node_id, rpc_port):
    """Returns the bytes with which a log configuration names the replacement."""
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    namespace = os.stat("/proc/self/ns/net")
    text = (
        f"{boot_id} {namespace.st_dev} {namespace.st_ino} {REPLACEMENT_HOST}:{rpc_port} "
        f"{PROXY_HOST}:{rpc_port}"
    )
    return node_id.encode() + b"\x11" + hashlib.sha256(text.encode()).digest()[:8][::-1]


def check(directory, options):
    cluster = Cluster(
        directory, has_proxy=True, arguments=["--local-etcd-endpoint", "none"]
    ).start_all()
    proxy = cluster.proxy
    cluster.call("n0", "PUT", "items", {"dimension": 2, "auto_compaction": False})
    cluster.call("n0", "POST", "items/upsert", make_rows(range(10)))
    time.sleep(1)
    leader_id, former_id, third_id = cluster.call("n0", "GET", "items")["log_node_ids"]
    shutil.copytree(directory / leader_id, directory / "older_disk")

    port = cluster.addresses[former_id][1]
    admission = encode_instance(former_id, port + 1)

    def cut_link_at_admission(link, data):
        if set(link) == {leader_id, third_id} and admission in data:
            proxy.block_links([leader_id], [third_id])

    proxy.inspect_bytes = cut_link_at_admission
    cluster.send_signal(signal.SIGSTOP, former_id)
    outgoing_links = {(former_id, name) for name in ("etcd", leader_id, third_id, "replacement")}
    proxy.blocked_links = outgoing_links
    proxy.block_links([third_id], ["replacement"])
    if not options.control:
        proxy.block_links([leader_id], ["etcd"])
    cluster.start_node(former_id, name="replacement", port=port, host=REPLACEMENT_HOST)
    if not poll_until(lambda: cluster.is_ready("replacement") and cluster.is_ready(leader_id), 40):
        return "the replacement is not ready while etcd lacks its configuration"
    if (leader_id, third_id) not in proxy.blocked_links:
        raise RuntimeError("the proxy did not see the admission")
    log("/readyz of the replacement and of the leader return 200")
    cluster.call(leader_id, "POST", "items/upsert", make_rows(range(100, 120)))
    time.sleep(0.5)

    cluster.kill("replacement", leader_id)
    shutil.rmtree(directory / leader_id)
    (directory / "older_disk").rename(directory / leader_id)
    proxy.inspect_bytes = lambda link, data: None
    proxy.add_route(port + 1, former_id)
    proxy.blocked_links = outgoing_links
    cluster.send_signal(signal.SIGCONT, former_id)
    cluster.start_node(leader_id)

    def read_rows():
        return cluster.request(third_id, "POST", "items/get", {"ids": list(range(100, 120))})

    poll_until(lambda: read_rows()[0] == 200, 15)
    status, response = read_rows()
    if status == 200 and len(response["rows"]) != 20:
        raise ViolationError(
            f"get returns 200 with {len(response['rows'])} of 20 acknowledged rows"
        )
    return f"get returns {status}"


run_script(check)
