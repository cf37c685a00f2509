"""One flipped bit in one etcd member's database deletes the files of a live collection.

Trigger: a collection was dropped once, so etcd has a range of dropped IDs. While all processes are
stopped, one bit of that range's `last_id` flips in etcd0's `member/snap/db`. All start again.
Observed: etcd0 serves the corrupt value. The range now covers the ID of the live collection, and
every node that reads from etcd0 deletes its log and its segments.
Expected: the member is detected and replaced; all rows stay.
"""

import struct
import time

from known_bug_support import Cluster, ViolationError, log, make_rows, poll_until, run_script


def list_live_values(database):
    """Yields the byte range of each value in the current tree of a bbolt file, in key order."""
    page_size = struct.unpack_from("<I", database, 24)[0]
    metas = [struct.unpack_from("<5Q", database, index * page_size + 32) for index in (0, 1)]

    def visit_page(page_id):
        flags, count = struct.unpack_from("<HH", database, page_id * page_size + 8)
        for offset in range(page_id * page_size + 16, page_id * page_size + 16 * (count + 1), 16):
            if flags == 1:  # A branch page.
                yield from visit_page(struct.unpack_from("<Q", database, offset + 8)[0])
                continue
            is_bucket, position, key_size, value_size = struct.unpack_from("<4I", database, offset)
            begin = offset + position + key_size
            if is_bucket and (root_page_id := struct.unpack_from("<Q", database, begin)[0]):
                yield from visit_page(root_page_id)
            else:
                yield begin, begin + value_size

    yield from visit_page(max(metas, key=lambda meta: meta[4])[0])


def flip_bit(database_path, dropped_id):
    """Does nothing if the bit is already flipped."""
    database = bytearray(database_path.read_bytes())
    prefix = struct.pack("<BQB", 0x09, dropped_id, 0x11)  # first_id, and the tag of last_id.
    offsets = [database.find(prefix, begin, end) for begin, end in list_live_values(database)]
    offset = [offset for offset in offsets if offset >= 0][-1] + len(prefix)
    bit = next(index for index in range(8, 64) if not dropped_id >> index & 1)
    database[offset + bit // 8] |= 1 << bit % 8
    database_path.write_bytes(database)


def check(directory, options):
    cluster = Cluster(directory).start_all()
    cluster.call("n0", "PUT", "temporary", {"dimension": 2})
    dropped_id = int(next(directory.glob("n0/logs/*")).name)
    cluster.call("n0", "DELETE", "temporary")
    cluster.call("n0", "PUT", "items", {"dimension": 2})
    cluster.call("n0", "POST", "items/upsert", make_rows(range(1000)))
    cluster.call("n0", "POST", "items/compact")
    time.sleep(6)  # The controller folds the tombstone into a range.

    # etcd0 may be the member that is replaced, and each node reads from a random member.
    for restart_count in range(1, 7):  # noqa: B007
        cluster.kill_all()
        if not options.control:
            flip_bit(directory / "etcd0/member/snap/db", dropped_id)
        cluster.start_all(should_wait=False)
        poll_until(lambda: all(map(cluster.is_ready, cluster.node_ids)), 10)
        time.sleep(3)
        if len(list(directory.glob("n?/logs/*"))) < 3:
            break
    log(f"after {restart_count} restarts")

    poll_until(lambda: cluster.request("n1", "GET", "items")[0] in (200, 404), 20)
    status, response = cluster.request("n1", "POST", "items/get", {"ids": list(range(1000))})
    file_counts = {
        pattern: [len(list((directory / node_id).glob(pattern))) for node_id in cluster.node_ids]
        for pattern in ("logs/*/*", "files/*/*.segment")
    }
    log(f"/readyz: {[cluster.is_ready(node_id) for node_id in cluster.node_ids]}")
    if status != 200 or len(response["rows"]) != 1000 or 0 in file_counts["logs/*/*"]:
        raise ViolationError(
            f"get returns {status} {str(response)[:120]}; files per node: {file_counts}"
        )
    return f"all 1000 rows are present; files per node: {file_counts}"


run_script(check)
