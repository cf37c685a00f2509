"""A dead host whose name never resolves."""

import contextlib
import subprocess

from preload import preload_library

from support.cluster import FATAL_MESSAGE
from support.waiting import wait_until


def use_host_names(command: list[str], node_id: str) -> list[str]:
    """Makes node nI and etcd member I share the name hostI.test."""
    index = command.index("--etcd-endpoints") + 1
    urls = command[index].split(",")
    command[index] = ",".join(
        url.replace("127.0.0.1", f"host{i}.test") for i, url in enumerate(urls)
    )
    index = command.index("--local-etcd-endpoint")
    command[index : index + 2] = ["--advertised-host", f"host{node_id[1:]}.test"]
    return command


def test_name_that_times_out_delays_no_other_connection(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(node_count=4)
    commands = {name: use_host_names(cluster.read_command(name), name) for name in cluster.node_ids}
    cluster.kill(*cluster.node_ids)
    preload_library("hanging_resolver", tmp_path, monkeypatch)
    monkeypatch.setenv("SIVF_HANGING_RESOLVER_DIRECTORY", str(tmp_path))

    with contextlib.ExitStack() as stack:
        log = stack.enter_context((tmp_path / "nodes.log").open("ab"))

        def start_node(node_id: str) -> subprocess.Popen[bytes]:
            process = stack.enter_context(subprocess.Popen(commands[node_id], stderr=log))
            stack.callback(process.kill)
            wait_until(cluster.get_client(node_id).is_ready, f"{node_id} is ready")
            return process

        processes = {node_id: start_node(node_id) for node_id in cluster.node_ids}
        (tmp_path / "host2.test").touch()
        cluster.kill("etcd2")
        # n3 has no member of etcd, so it resolves the names of all three when it starts.
        for node_id in ("n2", "n3"):
            processes[node_id].kill()
            processes[node_id].wait()
        start_node("n3")

        client = cluster.get_client("n3")
        wait_until(
            lambda: not client.call("GET", "/v1/cluster")["nodes"][2]["live"], "n2 loses its lease"
        )
        for node_id in ("n0", "n1", "n3"):
            collection = cluster.get_collection(f"items_{node_id}", node_id)
            collection.create(2)
            collection.upsert([7], [[1.0, 2.0]])
            assert cluster.get_collection(f"items_{node_id}", "n3").describe()["row_count"] == 1
    assert not FATAL_MESSAGE.search((tmp_path / "nodes.log").read_text())
