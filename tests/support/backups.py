"""Rows with attributes, and an independent reader of their backups."""

import json
import subprocess
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from support.client import Json
from support.oracle import generate_vectors
from support.workload import DIMENSION

SCHEMA = {"name": "keyword", "price": "float", "stock": "integer", "active": "bool"}


def generate_rows(ids: Sequence[int], seed: int) -> tuple[Sequence[int], np.ndarray, list[Json]]:
    random = np.random.default_rng(seed)
    attributes = [
        {"name": f"n{row_id % 7}", "price": random.random(), "stock": seed, "active": True}
        if row_id % 5
        else {}
        for row_id in ids
    ]
    return ids, generate_vectors(len(ids), DIMENSION, seed), attributes


def read_backup_rows(directory: Path) -> dict:
    """Reads a backup as docs/backup.md specifies it, in the form of `get_row_bits`."""
    subprocess.run(["sha256sum", "--check", "--quiet", "SHA256SUMS"], cwd=directory, check=True)
    manifest = json.loads((directory / "backup.json").read_text())
    rows = []
    for index in range(len(manifest["rows"])):
        with open(directory / f"rows-{index:06}.bin", "rb") as file:
            count, dimension = np.frombuffer(file.read(8), "<u4").tolist()
            vectors = [file.read(4 * dimension) for _ in range(count)]
            ids = np.frombuffer(file.read(8 * count), "<u8").tolist()
            attributes = json.loads(file.read() or "null") or [{}] * count
        rows += zip(ids, zip(vectors, attributes, strict=True), strict=True)
    assert len(rows) == len(dict(rows)) == manifest["row_count"]
    return dict(rows)
