"""Injects faults into the C library calls of the node processes."""

import subprocess
from pathlib import Path

import pytest


def preload_library(name: str, output_directory: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Compiles `name`.cc of this directory, and loads it into the processes that start later."""
    source, library = Path(__file__).with_name(f"{name}.cc"), output_directory / f"{name}.so"
    subprocess.run(["clang++-19", "-shared", "-fPIC", "-o", library, source], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
