"""`GET /v1/jobs`, `sivf jobs`, and the job that blocks a drain."""

import json
import struct
import subprocess

from support.client import Collection
from support.cluster import BINARY, run_sivf
from support.metrics import scrape_metrics
from support.workload import run_client_command

ROW_PART = struct.pack("<II2fQ", 1, 2, 1, 2, 7)


def test_jobs_lists_open_and_finished_jobs_and_cancels_only_open_ones(start_cluster):
    cluster = start_cluster()
    client = cluster.get_client("n1")
    items, other = cluster.get_collection("items"), cluster.get_collection("other")
    other.create(2)
    items.create(2)
    compaction = other.post("compact")
    import_id = items.post("imports")["job_id"]
    upload = client.call("GET", f"/v1/jobs/{import_id}")

    assert client.call("GET", "/v1/jobs") == {"jobs": [upload, compaction]}
    metrics = scrape_metrics(client)
    for job in (upload, compaction):
        labels = {name: job[name] for name in ("collection", "kind", "state")}
        assert metrics.get_sum("sivf_collection_jobs", **labels) == 1
    assert metrics.get_sum("sivf_collection_jobs") == 2
    assert json.loads(run_client_command("jobs", items, "--json").stdout) == {"jobs": [upload]}
    assert run_client_command("jobs", Collection(client, "absent"), check=False).returncode != 0
    assert client.send("GET", "/v1/jobs?collection=").status == 400

    command = ["jobs", "--endpoint", client.endpoint]
    assert "the job was cancelled" in run_sivf(*command, "--cancel", import_id).stdout
    refusal = run_sivf(*command, "--cancel", compaction["job_id"], check=False)
    assert refusal.returncode != 0
    assert "has succeeded" in refusal.stderr
    assert [line.split()[:4] for line in run_sivf(*command).stdout.splitlines()[1:]] == [
        [import_id, "items", "import", "failed"],
        [compaction["job_id"], "other", "compact", "succeeded"],
    ]


def test_import_expires_after_its_idle_timeout(collection):
    collection.create(2)
    job_id = collection.post("imports", idle_timeout_ms=1000)["job_id"]

    job = collection.client.wait_for_job(job_id)

    assert "no part, renewal or commit for 1 s" in job["error"]["message"]


def test_drain_names_the_abandoned_import_and_ends_with_its_cancellation(start_cluster):
    cluster = start_cluster(node_count=4)
    collection = cluster.get_collection("items", "n3")
    collection.create(2)
    job_id = collection.post("imports")["job_id"]
    collection.client.call("PUT", f"/v1/jobs/{job_id}/parts/0", ROW_PART)
    _, part_path = sorted(cluster.list_files("n*/files/*/*.part"))
    holder_id = part_path.relative_to(cluster.directory).parts[0]
    endpoint = ["--endpoint", collection.client.endpoint]

    command = [str(BINARY), "node", "drain", holder_id, *endpoint]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as drain:
        assert drain.stderr is not None
        try:
            assert f"waiting for job {job_id}" in drain.stderr.readline()
        finally:
            run_sivf("jobs", "--cancel", job_id, *endpoint)
        drain.stderr.read()

    assert drain.returncode == 0
