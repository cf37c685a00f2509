"""`--config`: TOML as people write it."""

import pytest

from support.cluster import run_sivf

CONFIGURATION = """\
[serve]
node-id = "rack#1"
roles = ["worker", "log"]
threads = 16
repair-delay-s = 0.5
seed-thresholds = false
"""


def get_serve_error(cluster, directory, text: str) -> str:
    """Runs a node on another node's directory, so that it stops with its own ID in the error."""
    (directory / "node_id").write_bytes((cluster.get_data_directory("n0") / "node_id").read_bytes())
    (directory / "node.toml").write_bytes(text.encode())
    arguments = ["--config", directory / "node.toml", "--data-dir", directory]
    arguments += ["--etcd-endpoints", cluster.get_processes()["etcd0"]["endpoint"]]
    result = run_sivf("serve", *arguments, check=False)
    assert result.returncode != 0
    return result.stderr


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("\n", "\r\n"),
        ("\n", "  # A comment.\n"),
        ("[serve]", "\ufeff[serve]"),
        ("[serve]", "[ serve ]"),
        ('"rack#1"', "'rack#1'"),
        ('["worker", "log"]', '[\n  "worker",  # A comment.\n  "log",\n]'),
        ("16", "0x10"),
    ],
)
def test_every_spelling_gives_the_same_node_id(shared_cluster, tmp_path, old, new):
    error = get_serve_error(shared_cluster, tmp_path, CONFIGURATION.replace(old, new))
    assert "names node 'n0', expected 'rack#1'" in error


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ('"rack#1"', "rack", "line 2 of the --config file"),
        ("node-id", "node_id", "'node_id' is not an option of the subcommand 'serve'"),
        ("[serve]", "[server]", "not an option of the subcommand 'server'"),
        ("[serve]", "", "'node-id' is outside of a table"),
        ("threads = 16", "threads = 16\nthreads = 2", "line 5 of the --config file"),
        ('"worker", "log"', "", "the array is empty"),
        ("16", "0", "--threads"),
    ],
)
def test_invalid_file_names_the_cause(shared_cluster, tmp_path, old, new, message):
    assert message in get_serve_error(shared_cluster, tmp_path, CONFIGURATION.replace(old, new))
