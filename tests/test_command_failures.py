"""Commands with interruptions, failing output, unusual option values and an outage of etcd."""

import json
import os
import signal
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from support.cluster import BINARY, COMMAND_TIMEOUT_S, run_sivf
from support.processes import find_process, list_child_pids, send_signal, wait_for_exit
from support.waiting import wait_until

LATIN1_TEXT = os.fsdecode(b"z\xfcrich")


@pytest.mark.parametrize("command", [["status", "--json"], ["status", "--help"]], ids=" ".join)
def test_command_fails_when_standard_output_is_full(shared_cluster, command):
    with open("/dev/full", "wb") as output:
        result = subprocess.run(
            [BINARY, *command, "--endpoint", shared_cluster.get_endpoints()[0]],
            stdout=output,
            stderr=subprocess.PIPE,
            text=True,
            timeout=COMMAND_TIMEOUT_S,
        )

    assert result.returncode == 1
    assert "error: cannot write to standard output" in result.stderr


def test_nodes_serve_with_a_scrub_period_of_zero(start_cluster):
    cluster = start_cluster(serve_arguments=["--scrub-period-s", 0, "--zone", "z\u00fcrich"])
    collection = cluster.get_collection("items")

    collection.create(2)
    collection.post("upsert", rows=[{"id": 1, "vector": [1, 2]}])

    assert collection.get_rows([1]) == {1: [1.0, 2.0]}


@pytest.mark.parametrize(
    ("option", "value", "expected_text"),
    [
        ("--node-id", LATIN1_TEXT, "expected UTF-8"),
        ("--zone", LATIN1_TEXT, "expected UTF-8"),
        ("--advertised-host", LATIN1_TEXT, "expected UTF-8"),
        ("--scrub-period-s", "nan", "expected a number"),
    ],
    ids=["node_id", "zone", "advertised_host", "scrub_period"],
)
def test_serve_refuses_an_unusable_value(tmp_path, option, value, expected_text):
    # The data directory is invalid, so that no node starts if the value is accepted.
    (tmp_path / "file").touch()
    options = {"--node-id": "n0", "--data-dir": tmp_path / "file/n0", option: value}
    arguments = [text for pair in options.items() for text in pair]

    result = run_sivf("serve", "--etcd-endpoints", "invalid", *arguments, check=False)

    assert result.returncode != 0
    assert f"{option} is" in result.stderr
    assert expected_text in result.stderr


def test_up_refuses_values_that_are_not_utf8(tmp_path):
    for arguments in [[tmp_path / LATIN1_TEXT], [tmp_path, "--", "--zone", LATIN1_TEXT]]:
        # The node count is invalid, so that no cluster starts if the value is accepted.
        result = run_sivf("up", "--nodes", 1, "--data-dir", *arguments, check=False)

        assert result.returncode == 1
        assert "expected UTF-8" in result.stderr


def test_down_leaves_no_process_of_a_killed_up(start_cluster):
    cluster = start_cluster()
    cluster.kill("n1")
    # The new process blocks while it opens its log, so `sivf up` cannot finish starting it.
    log_path = cluster.directory / "logs/n1.log"
    saved_log_path = log_path.rename(log_path.with_suffix(".saved"))
    os.mkfifo(log_path)
    with subprocess.Popen([BINARY, "up", "--data-dir", cluster.directory]) as launcher:
        try:
            child_pids = wait_until(lambda: list_child_pids(launcher.pid), "n1 is forked")
            children = list(map(find_process, child_pids))
        finally:
            launcher.kill()
            launcher.wait()
            saved_log_path.replace(log_path)

    cluster.expect_exit("n1")
    cluster.stop()

    try:
        wait_for_exit(children, f"the processes {child_pids}")
    finally:
        send_signal(children, signal.SIGKILL)


def test_down_stops_the_processes_of_a_renamed_directory(start_cluster):
    cluster = start_cluster()
    processes = list(map(cluster.get_process, cluster.get_processes()))
    for name in cluster.get_processes():
        cluster.expect_exit(name)
    cluster.pause(*cluster.get_processes())
    renamed_directory = cluster.directory.rename(cluster.directory.with_name("renamed"))
    cluster.directory.mkdir()  # As a running node does when it writes its files again.
    try:
        result = run_sivf("up", "--data-dir", renamed_directory, check=False)
        run_sivf("down", "--data-dir", renamed_directory)

        assert not any(process.is_running() for process in processes)
        assert "run `sivf down` first" in result.stderr
    finally:
        renamed_directory.rename(cluster.directory)


def test_ready_command_fails_during_an_outage_of_etcd_but_readyz_does_not(start_cluster):
    cluster = start_cluster()
    arguments = ["ready", "--endpoint", ",".join(cluster.get_endpoints())]
    cluster.get_collection("items").create(2)
    cluster.kill("etcd0", "etcd1")
    outage_start_time = time.monotonic()

    for outage_duration_s, member_names in [(0, []), (10, ["etcd2"])]:
        cluster.kill(*member_names)
        time.sleep(max(0, outage_start_time + outage_duration_s - time.monotonic()))
        result = run_sivf(*arguments, check=False)

        assert result.returncode == 1
        assert "etcd has no reachable quorum" in result.stderr
        assert all(cluster.get_client(node_id).is_ready() for node_id in cluster.node_ids)
    cluster.start()
    wait_until(lambda: run_sivf(*arguments, check=False).returncode == 0, "`sivf ready` succeeds")

    leader_id, follower_id, _ = cluster.get_collection("items").describe()["log_node_ids"]
    cluster.restart(leader_id)
    collection = cluster.get_collection("items", follower_id)
    collection.upsert([1], [[1, 2]])
    assert collection.get_rows([1]) == {1: [1.0, 2.0]}


@pytest.mark.parametrize("is_lost_node_serving", [True, False])
@pytest.mark.parametrize("is_lost_node_first", [False, True])
def test_recovery_is_refused_while_a_node_without_a_lease_serves(
    is_lost_node_serving, is_lost_node_first
):
    posted_paths = []

    class PartitionedNodeHandler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def send_body(self, body: dict) -> None:
            content = json.dumps(body).encode()
            self.send_response_only(200)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        def do_GET(self) -> None:
            is_lost = self.server is lost_server
            endpoint = f"http://127.0.0.1:{lost_server.server_port}"
            self.send_body(
                {
                    "node_id": "n1" if is_lost else "n0",
                    "nodes": [{"node_id": "n1", "endpoint": endpoint, "live": is_lost}],
                    "collections": [{"name": "items", "ready": is_lost and is_lost_node_serving}],
                }
            )

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            posted_paths.append(self.path)
            self.send_body({"collections": []})

    with (
        ThreadingHTTPServer(("127.0.0.1", 0), PartitionedNodeHandler) as live_server,
        ThreadingHTTPServer(("127.0.0.1", 0), PartitionedNodeHandler) as lost_server,
    ):
        for server in (live_server, lost_server):
            threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            servers = [lost_server, live_server] if is_lost_node_first else [live_server]
            endpoints = [f"http://127.0.0.1:{server.server_port}" for server in servers]
            options = ["--endpoint", ",".join(endpoints)]
            result = run_sivf("node", "recover", "--accept-data-loss", *options, check=False)
        finally:
            live_server.shutdown()
            lost_server.shutdown()

    assert result.returncode == int(is_lost_node_serving)
    assert ("still serves collection 'items'" in result.stderr) == is_lost_node_serving
    assert posted_paths == ([] if is_lost_node_serving else ["/v1/cluster/recover"])


def test_up_succeeds_when_standard_output_is_closed(shared_cluster):
    command = [BINARY, "up", "--data-dir", shared_cluster.directory]

    subprocess.run(
        ["sh", "-c", 'exec "$@" >&-', "sh", *command], check=True, timeout=COMMAND_TIMEOUT_S
    )
