"""`sivf up`, `down`, `serve`, `search` and `status`."""

import contextlib
import json
import subprocess
from pathlib import Path

import numpy as np
import pytest

from support.client import Client, Collection, get_hits
from support.cluster import BINARY, run_sivf
from support.http_proxy import HttpProxy
from support.ports import reserve_ports
from support.waiting import wait_until
from support.workload import assert_rows_equal, populate_collection, run_client_command


def test_up_starts_only_exited_processes_and_down_keeps_the_data(start_cluster):
    cluster = start_cluster()
    oracle = populate_collection(cluster.get_collection("items"), 1)
    pids = {name: entry["pid"] for name, entry in cluster.get_processes().items()}
    assert sorted(pids) == ["etcd0", "etcd1", "etcd2", "n0", "n1", "n2"]
    assert Path(f"/proc/{pids['n0']}/exe").resolve() == BINARY.resolve()

    cluster.kill("n1", "etcd1")
    cluster.start("--only", "n1")
    assert [name for name in pids if cluster.get_pid(name) != pids[name]] == ["n1"]
    cluster.start()
    assert [name for name in pids if cluster.get_pid(name) != pids[name]] == ["n1", "etcd1"]

    processes = list(map(cluster.get_process, pids))
    cluster.pause("n2")
    cluster.stop()
    assert not any(process.is_running() for process in processes)
    cluster.start()
    assert_rows_equal(cluster.get_collection("items", "n2"), oracle)


@pytest.mark.parametrize("arguments", [["--nodes", 2], ["--only", "n9"], ["--port", 1024]], ids=str)
def test_up_refuses_options_that_do_not_fit_the_cluster(shared_cluster, arguments):
    processes = shared_cluster.get_processes()

    result = shared_cluster.start(*arguments, check=False)

    assert result.returncode != 0
    assert arguments[0] in result.stderr
    assert shared_cluster.get_processes() == processes


@pytest.mark.parametrize("source", ["flags", "file", "windows_file"])
def test_serve_joins_a_cluster_as_a_coordinator(start_cluster, tmp_path, source):
    cluster = start_cluster()
    oracle = populate_collection(cluster.get_collection("items"), 1)
    with contextlib.ExitStack() as stack:
        port = reserve_ports(2, stack)
        options = {
            "node-id": "gateway",
            "data-dir": str(tmp_path / "gateway"),
            "etcd-endpoints": ",".join(f"http://127.0.0.1:{cluster.port + i}" for i in (8, 18)),
            "http-address": f"127.0.0.1:{port}",
            "rpc-address": f"127.0.0.1:{port + 1}",
            "roles": "coordinator",
            "threads": 1,
        }
        arguments = [f"--{name}={value}" for name, value in options.items()]
        if source != "flags":
            text = "".join(f"{name} = {json.dumps(value)}\n" for name, value in options.items())
            newline = "\r\n" if source == "windows_file" else "\n"
            (tmp_path / "node.toml").write_text(f"[serve]\n{text}", newline=newline)
            arguments = ["--config", tmp_path / "node.toml"]
        process = stack.enter_context(subprocess.Popen([BINARY, "serve", *arguments]))
        stack.callback(process.kill)
        client = Client(f"http://127.0.0.1:{port}")

        wait_until(lambda: process.poll() is not None or client.is_ready(), "gateway is ready")

        assert_rows_equal(Collection(client, "items"), oracle)
        roles = {
            node["node_id"]: node["roles"] for node in client.call("GET", "/v1/cluster")["nodes"]
        }
        assert roles["n0"] == ["coordinator", "worker", "log", "controller"]
        assert roles["gateway"] == ["coordinator"]


def test_serve_refuses_an_unknown_option_in_its_file(tmp_path):
    path = tmp_path / "node.toml"
    path.write_text("[serve]\nthreds = 2\n")

    result = run_sivf("serve", "--config", path, check=False)

    assert result.returncode != 0
    assert "threds" in result.stderr


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ([], "is missing, expected one of: up, down"),
        (["stats"], "is 'stats', expected one of: up, down"),
        (["node", "n1"], "is 'n1', expected one of: drain, remove"),
    ],
)
def test_unknown_subcommand_lists_the_valid_ones(arguments, message):
    result = run_sivf(*arguments, check=False)
    assert result.returncode != 0
    assert message in result.stderr


@pytest.mark.parametrize("argument", ["--help", "--instruction-set=mmx"])
def test_serve_lists_the_instruction_sets_as_text(argument):
    result = run_sivf("serve", argument, check=False)
    output = result.stdout + result.stderr
    assert "scalar" in output
    assert all(line.isprintable() for line in output.split("\n"))


def test_search_prints_the_hits_of_the_api(collection, tmp_path):
    collection.create(2)
    collection.upsert([71, 82, 93], [[-1, 0], [2, 0], [9, 9]])
    path = tmp_path / "queries.npy"
    np.save(path, [[9, 9], [-1, 0.5]])
    options = ["-k", 2, "--timeout-ms", 60_000]

    for query in [["--vector", "-1,0.5"], ["--vector", "[-1, 0.5]"], ["--file", path, "--row", 1]]:
        result = run_client_command("search", collection, *query, *options, "--json")
        assert get_hits(json.loads(result.stdout)) == [(71, 0.25), (82, 9.25)]
    table = run_client_command("search", collection, "--vector", "-1 0.5", *options).stdout
    assert {"71", "0.25", "82", "9.25"} <= set(table.split())
    for query in [["--vector", "1,2,3"], ["--vector", "1,x"], ["--file", path, "--row", 2], []]:
        result = run_client_command("search", collection, *query, check=False)
        assert (result.returncode != 0, result.stdout) == (True, "")


def test_status_uses_the_next_endpoint_when_one_is_down(collection):
    collection.create(1)
    collection.upsert([1, 2], [[1], [2]])
    with contextlib.ExitStack() as stack:
        dead_endpoint = f"http://127.0.0.1:{reserve_ports(1, stack)}"
        endpoints = f"{dead_endpoint},{collection.client.endpoint}"

        status = json.loads(run_sivf("status", "--endpoint", endpoints, "--json").stdout)
        table = run_sivf("status", "--endpoint", endpoints).stdout
        failure = run_sivf("status", "--endpoint", dead_endpoint, check=False)

    assert sorted(node["node_id"] for node in status["nodes"]) == ["n0", "n1", "n2"]
    entry = next(entry for entry in status["collections"] if entry["name"] == collection.name)
    assert entry["description"]["row_count"] == 2
    assert collection.name in table
    assert failure.returncode != 0
    assert dead_endpoint.removeprefix("http://") in failure.stderr


def test_collection_commands_create_list_and_delete(collection):
    def run_command(*arguments: object, check: bool = True):
        target = ("--endpoint", collection.client.endpoint)
        return run_sivf("collection", *arguments, *target, check=check)

    create = ("create", collection.name, "--dimension", 2, "--metric", "dot")
    assert "expected NAME=TYPE" in run_command(*create, "--attribute", "price", check=False).stderr
    run_command(*create, "--attribute", "price=float", "--attribute", "name=keyword")
    description = collection.describe()
    assert (description["dimension"], description["metric"]) == (2, "dot")
    assert description["attributes"] == {"price": "float", "name": "keyword"}
    assert collection.name in run_command("list").stdout.splitlines()

    run_command("delete", collection.name)

    assert collection.name not in json.loads(run_command("list", "--json").stdout)["collections"]
    assert run_command("delete", collection.name, check=False).returncode != 0


@pytest.mark.parametrize("is_recreated", [False, True])
def test_repeated_delete_succeeds_and_keeps_a_recreated_collection(collection, is_recreated):
    collection.create(1)
    with HttpProxy(collection.client) as proxy:
        proxy.drop_next_response(collection.name, lambda: is_recreated and collection.create(2))
        run_sivf("collection", "delete", collection.name, "--endpoint", proxy.endpoint)
    assert len(proxy.get_bodies(collection.name)) == 2
    assert collection.client.send("GET", collection.path).status == (200 if is_recreated else 404)


def test_search_prints_attributes_as_they_were_written(collection):
    collection.create(1, attributes={"price": "float", "name": "keyword"})
    attributes = [{"price": 19.46}, {"name": '"attributes":{}'}, {}, {"price": 0.1 + 0.2}]
    rows = [{"id": i, "vector": [i], "attributes": values} for i, values in enumerate(attributes)]
    collection.post("upsert", rows=rows)

    output = run_client_command("search", collection, "--vector", 0, "--include-attributes").stdout

    actual = [line.split()[-1] for line in output.splitlines()[1:-1]]
    assert actual == [json.dumps(values, separators=(",", ":")) for values in attributes]


def test_import_requires_consent_to_a_missing_shard(collection, tmp_path):
    paths = [tmp_path / f"vectors-{index}-of-3.npy" for index in (0, 2)]
    for path in paths:
        np.save(path, [[1.0]])
    result = run_client_command("import", collection, *paths, check=False)
    assert "the shard vectors-1-of-3 is missing" in result.stderr
    assert collection.client.send("GET", collection.path).status == 404
    result = run_client_command("import", collection, "--allow-missing-shards", *paths)
    assert "Imported 2 rows" in result.stdout


def test_import_refuses_id_files_in_another_order(collection, tmp_path):
    for index in range(2):
        np.save(tmp_path / f"vectors-{index}.npy", [[index]])
        np.save(tmp_path / f"ids-{index}.npy", [index])
    arguments = ["--ids", tmp_path / "ids-1.npy", "--ids", tmp_path / "ids-0.npy"]
    arguments += sorted(tmp_path.glob("vectors-*"))
    result = run_client_command("import", collection, *arguments, check=False)
    assert "give the ID files in the order of the vector files" in result.stderr
    assert collection.client.send("GET", collection.path).status == 404


def test_edit_command_sends_a_nonce(collection: Collection) -> None:
    collection.create(1)
    with HttpProxy(collection.client) as proxy:
        target = ["--endpoint", proxy.endpoint, "--collection", collection.name]
        run_sivf("delete", *target, "--ids", "[1]")
        assert json.loads(proxy.get_bodies("/delete")[0])["nonce"] != 0
