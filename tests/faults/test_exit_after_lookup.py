"""A command that exits while the thread of its DNS lookup is ending."""

import subprocess

import pytest
from preload import preload_library

from support.cluster import BINARY

# The lookup fails at once, because this namespace has no network.
ISOLATION = ["unshare", "--user", "--map-root-user", "--net"]


def test_exit_after_failed_lookup_leaks_no_memory(tmp_path, monkeypatch):
    """The leak check needs the build with ASan."""
    if subprocess.run([*ISOLATION, "true"]).returncode:
        pytest.skip("this machine permits no user namespace")
    preload_library("delayed_thread_exit", tmp_path, monkeypatch)
    command = [*ISOLATION, BINARY, "ready", "--endpoint=http://missing.test:7400"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert "missing.test" in result.stderr
    assert "the lookup threads have stopped" in result.stderr
    assert "Sanitizer" not in result.stderr
    assert result.returncode == 1
