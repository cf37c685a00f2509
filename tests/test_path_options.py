"""A URL where a command takes a path."""

import subprocess
import sys
from pathlib import Path

import pytest

import sivf
from sivf.importer import ImportOptions, open_dataset
from support.cluster import run_sivf

URL = "s3://bucket/name"
# Nothing listens there, and no command gets as far as connecting.
TARGET = "--endpoint http://127.0.0.1:1 --collection items"
SERVE = "serve --node-id n0 --etcd-endpoints http://127.0.0.1:1"


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    yield
    assert not list(tmp_path.glob("*:"))


@pytest.mark.parametrize(
    "command",
    [
        f"backup {TARGET} {URL}",
        f"backup {TARGET} dbfs:/backups",
        f"backup {TARGET} simplecache::gs://backups",
        f"backup {TARGET} user@host:/backups",
        f"backup {TARGET} user@host:backups",
        f"backup {TARGET} --api-key-file {URL} backup",
        f"backup {TARGET} --ca-file {URL} backup",
        f"restore {TARGET} {URL}",
        f"import {TARGET} a.npy {URL}",
        f"import {TARGET} a.npy --ids {URL}",
        f"import {TARGET} a.npy --centroids {URL}",
        f"search {TARGET} --file {URL}",
        f"recall {TARGET} --file {URL}",
        f"bench {TARGET} --truth {URL}",
        f"bench {TARGET} --truth-cache {URL}",
        f"generate --rows 1 {URL}",
        f"credentials --output-dir {URL} localhost",
        f"up --data-dir {URL}",
        f"down --data-dir {URL}",
        f"etcd --name a --members a=127.0.0.1:1 --data-dir {URL}",
        f"{SERVE} --data-dir {URL}",
        f"{SERVE} --data-dir data --config {URL}",
        f"{SERVE} --data-dir data --credentials-dir {URL}",
        f"{SERVE} --data-dir data --api-certificate {URL} --api-private-key key",
        f"{SERVE} --data-dir data --api-certificate key --api-private-key {URL}",
        f"quarantine list --data-dir {URL}",
        f"quarantine export --data-dir data entry {URL}",
    ],
)
def test_sivf_refuses_a_url(command):
    result = run_sivf(*command.split(), check=False)
    assert result.returncode != 0
    assert "is a URL, expected a local path" in result.stderr


def test_configuration_file_with_a_url_is_refused(tmp_path):
    (tmp_path / "sivf.toml").write_text(f'[serve]\ndata-dir = "{URL}"\n')
    result = run_sivf(*SERVE.split(), "--config", "sivf.toml", check=False)
    assert "is a URL, expected a local path" in result.stderr


@pytest.mark.parametrize("name", ["12:30.fbin", "items@12:30.fbin", "a/b:/c.fbin"])
def test_local_path_may_contain_a_colon(tmp_path, name):
    (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
    run_sivf("generate", "--rows", 1, name)
    assert (tmp_path / name).exists()


@pytest.mark.parametrize("option", ["", "--metadata", "--state-file", "--api-key-file"])
def test_sivf_import_refuses_a_url(collection, monkeypatch, option):
    monkeypatch.setenv("PYTHONPATH", str(Path(sivf.__file__).parents[1]))
    target = ["--endpoint", collection.client.endpoint, "--collection", collection.name]
    command = [sys.executable, "-m", "sivf._import_command", *target, "a.npy"]
    result = subprocess.run([*command, *option.split(), URL], capture_output=True, text=True)
    assert result.returncode == 1
    assert "is a URL, expected a local path" in result.stderr


def test_python_package_refuses_a_url():
    for call in (
        lambda: open_dataset(URL),
        lambda: ImportOptions(state_file="user@host:state.json"),
        lambda: ImportOptions(state_file=URL),
        lambda: sivf.Client("https://127.0.0.1:1", ca_file=URL),
    ):
        with pytest.raises(sivf.InvalidArgumentError, match="is a URL"):
            call()
