"""A starting node accepts an import or a PATCH of target_recall during a rolling upgrade.

A client retries both calls, which get 503 while a node has release 0.1.0, and n0 restarts with the
new release. With --control the client sends its calls only once n0 is ready.
"""

import threading

from operations_cluster import *  # noqa: F403

PATH = "/v1/collections/c"


def run(cluster):
    cluster.start_machines(range(3), RELEASED_BINARY)  # noqa: F405
    create_collection(cluster, "c", 100)  # noqa: F405
    accepted = {}
    is_finished = threading.Event()

    def retry_call(method, path, body):
        while not is_finished.is_set():
            status, response = cluster.call(0, method, path, body)
            if status == 200:
                accepted[method] = response
                return
            time.sleep(RETRY_INTERVAL_S)  # noqa: F405

    threads = [
        threading.Thread(target=retry_call, args=arguments, daemon=True)
        for arguments in (
            ("POST", PATH + "/imports", None),
            ("PATCH", PATH, {"target_recall": 0.99}),
        )
    ]
    cluster.stop_machine(0)
    cluster.start_machine(0)
    if IS_CONTROL:  # noqa: F405
        cluster.wait_until_ready(0)
    for thread in threads:
        thread.start()
    cluster.wait_until_ready(0)
    time.sleep(2)  # noqa: F405
    is_finished.set()
    if not accepted:
        return True, "both calls get 503 while n1 and n2 have release 0.1.0"
    findings = []
    if "POST" in accepted:
        job_path = "/v1/jobs/" + accepted["POST"]["job_id"]
        ids = list(range(100))
        cluster.call_checked(0, "POST", PATH + "/delete", {"ids": ids[:50]})
        upsert_rows(cluster, 0, "c", ids[50:], version=2)  # noqa: F405
        cluster.call_checked(
            0,
            "PUT",
            job_path + "/parts/0",
            encode_part(ids, [make_vector(i, version=1) for i in ids]),  # noqa: F405
        )
        cluster.call_checked(0, "POST", job_path + "/commit", {"part_count": 1})
        job = cluster.call_checked(0, "GET", job_path + "?wait_ms=20000")
        rows = get_vectors(cluster, 0, "c", ids)  # noqa: F405
        deleted_count = sum(i in rows for i in ids[:50])
        undone_count = sum(rows.get(i) != make_vector(i, version=2) for i in ids[50:])  # noqa: F405
        findings.append(
            f"an import was accepted and is {job['state']}: {deleted_count} of 50 later "
            f"deletes and {undone_count} of 50 later upserts are undone"
        )
    if "PATCH" in accepted:
        findings.append("a PATCH of target_recall was accepted")
    return False, "; ".join(findings)


RETRY_INTERVAL_S = float(os.environ.get("RETRY_INTERVAL_S", "0.005"))  # noqa: F405
run_scenario(run)  # noqa: F405
