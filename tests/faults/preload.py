"""Injects faults into the C library calls of the node processes."""

import subprocess
from pathlib import Path

import pytest


def compile_library(name: str, output_directory: Path) -> Path:
    """Compiles `name`.cc of this directory to `name`.so."""
    source, library = Path(__file__).with_name(f"{name}.cc"), output_directory / f"{name}.so"
    subprocess.run(["clang++-19", "-shared", "-fPIC", "-o", library, source], check=True)
    return library


def preload_library(name: str, output_directory: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Compiles `name`.cc of this directory, and loads it into the processes that start later."""
    monkeypatch.setenv("LD_PRELOAD", str(compile_library(name, output_directory)))
