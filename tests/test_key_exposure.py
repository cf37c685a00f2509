"""An API key does not travel in cleartext, and a revoked one does not return."""

from pathlib import Path

import pytest

from support.cluster import run_sivf

# Not a loopback address, but a connection to it stays on this machine.
UNSPECIFIED_HOST = "0.0.0.0"


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize("command", [["status"], ["ready"], ["collection", "list"]], ids=" ".join)
def test_command_sends_a_key_in_cleartext_only_on_request(shared_cluster, monkeypatch, command):
    monkeypatch.setenv("SIVF_API_KEY", "0123456789abcdef")
    run_sivf(*command, "--endpoint", f"http://localhost:{shared_cluster.port}")
    arguments = [*command, "--endpoint", f"http://{UNSPECIFIED_HOST}:{shared_cluster.port}"]
    result = run_sivf(*arguments, check=False)
    assert result.returncode != 0
    assert "API key in cleartext" in result.stderr + result.stdout
    run_sivf(*arguments, "--insecure")


@pytest.fixture
def directory(tmp_path) -> Path:
    run_sivf("credentials", "--output-dir", tmp_path, "a", "b")
    return tmp_path


@pytest.mark.parametrize(
    ("name", "contents"),
    [("read-write.key", "0123456789abcdef\n"), ("read-only.key", None), ("ca.pem", "another\n")],
)
def test_new_host_gets_no_file_that_another_host_has_revoked(directory, name, contents):
    path = directory / "hosts/b" / name
    if contents is not None:
        path.write_text(contents)
    else:
        path.unlink()
    files = read_files(directory)
    result = run_sivf("credentials", "--output-dir", directory, "c", check=False)
    assert result.returncode != 0
    assert f"differs from {path}" in result.stderr
    assert read_files(directory) == files

    (directory / "hosts/c").mkdir()
    (directory / "hosts/c" / name).write_text("fedcba9876543210\n")
    run_sivf("credentials", "--output-dir", directory, "c")
    assert (directory / "hosts/c" / name).read_text() == "fedcba9876543210\n"


def test_new_host_gets_the_named_keys(directory):
    text = "shop read-only products 0123456789abcdef\n"
    for parent in (directory, *directory.glob("hosts/*")):
        (parent / "named.keys").write_text(text)
    run_sivf("credentials", "--output-dir", directory, "c")
    assert (directory / "hosts/c/named.keys").read_text() == text


def test_renewal_restores_no_removed_key(directory):
    for path in directory.glob("hosts/*/read-only.key"):
        path.unlink()
    run_sivf("credentials", "--output-dir", directory, "a", "b")
    assert not list(directory.glob("hosts/*/read-only.key"))
    (directory / "read-only.key").unlink()
    run_sivf("credentials", "--output-dir", directory, "c")
    assert not list(directory.rglob("read-only.key"))
    assert (directory / "hosts/c/read-write.key").exists()
