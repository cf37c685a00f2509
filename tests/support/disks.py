"""Small file systems that a test can fill."""

import contextlib
import shutil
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


def fill_disk(filler_path: Path, free_bytes: int = 0) -> None:
    """Extends `filler_path` until its file system has at most `free_bytes` left."""
    with filler_path.open("ab", buffering=0) as file, contextlib.suppress(OSError):
        while shutil.disk_usage(filler_path).free > free_bytes:
            file.write(bytes(1 << 20))
