"""A restore that was refused because of a delete succeeds when repeated, and undoes that delete.

Trigger: `sivf restore` creates the collection, and a client deletes an ID before the import job
exists. The restore is refused, and the operator repeats the command.
Observed: the collection now exists without rows, so the second attempt omits `require_unwritten`.
Expected: the second attempt is refused too, or the delete wins over its row.
--control sends the delete after the job exists, and kills the first attempt.
"""

import subprocess
import threading

from loopback_cluster import CheckFailureError, HarnessError, TcpProxy, run_check

SOURCE_PATH, TARGET_PATH = "/v1/collections/source", "/v1/collections/target"
DELETED_ID = 7


def check_restore(cluster, is_control):
    cluster.start_cluster()
    cluster.call_api("n0", "PUT", SOURCE_PATH, {"dimension": 2})
    rows = [{"id": row_id, "vector": [row_id, 1]} for row_id in range(100)]
    cluster.call_api("n0", "POST", f"{SOURCE_PATH}/upsert", {"rows": rows})
    proxy_port = cluster.first_port + 80
    request_held, request_released = threading.Event(), threading.Event()

    def hold_request(chunk, is_request):
        if is_request and (b"/commit " if is_control else b"/imports ") in chunk:
            request_held.set()
            request_released.wait()

    def start_command(command, collection_name):
        arguments = [command, "--endpoint", f"http://127.0.0.1:{proxy_port}"]
        arguments += ["--collection", collection_name, cluster.directory / "backup"]
        return subprocess.Popen([cluster.binary_path, *arguments])

    TcpProxy(proxy_port, cluster.get_port("n0"), hold_request)
    if start_command("backup", "source").wait() != 0:
        raise HarnessError("the backup failed")
    first_attempt = start_command("restore", "target")
    if not request_held.wait(30):
        raise HarnessError("the proxy held no request within 30 s")
    cluster.call_api("n1", "POST", f"{TARGET_PATH}/delete", {"ids": [DELETED_ID]})
    if is_control:
        first_attempt.kill()
    request_released.set()
    if first_attempt.wait() == 0:
        raise HarnessError("the first attempt succeeded, expected a failure")
    exit_status = start_command("restore", "target").wait()
    if cluster.call_api("n2", "POST", f"{TARGET_PATH}/get", {"ids": [DELETED_ID]})["rows"]:
        raise CheckFailureError(
            f"the repeated restore exited with {exit_status}, and row {DELETED_ID} exists although "
            "its delete was acknowledged during the first attempt"
        )
    return f"the repeated restore exited with {exit_status}, and row {DELETED_ID} is absent"


run_check(check_restore, node_count=3)
