"""Small file systems that a test can fill."""

import contextlib
import subprocess
from pathlib import Path

import pytest


def mount_tmpfs(directory: Path, size: str, stack: contextlib.ExitStack) -> None:
    """Creates `directory` as a tmpfs until `stack` is closed, or skips the test."""
    directory.mkdir(parents=True)
    command = ["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", str(directory)]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        pytest.skip(f"cannot mount a tmpfs: {result.stderr}")
    stack.callback(subprocess.run, ["umount", "--lazy", str(directory)], check=True)


def fill_disk(filler_path: Path) -> None:
    """Extends `filler_path` until its file system has no space left."""
    with filler_path.open("ab", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(1 << 20))
