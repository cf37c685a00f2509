"""The binary of the previous release, which scripts/test builds."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import pytest

PREVIOUS_BINARY = Path(os.environ.get("SIVF_PREVIOUS_BINARY", "")).absolute()

needs_previous_binary = pytest.mark.skipif(
    "SIVF_PREVIOUS_BINARY" not in os.environ, reason="SIVF_PREVIOUS_BINARY is not set"
)


@contextlib.contextmanager
def use_previous_release() -> Iterator[None]:
    """Makes `run_sivf`, and with it `Cluster.start`, run PREVIOUS_BINARY."""
    with mock.patch("support.cluster.BINARY", PREVIOUS_BINARY):
        yield
