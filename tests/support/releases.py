"""The binaries of earlier releases, which scripts/test builds."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import pytest

PREVIOUS_BINARY = Path(os.environ.get("SIVF_PREVIOUS_BINARY", "")).absolute()

# Each release's variable, and whether its calibration is still used. Otherwise default searches
# scan all lists until the next one.
CALIBRATED_RELEASES = [
    pytest.param("SIVF_0_2_0_BINARY", False, marks=pytest.mark.release_only),
    pytest.param("SIVF_0_3_0_BINARY", True, marks=pytest.mark.release_only),
    ("SIVF_PREVIOUS_BINARY", True),
]

# The releases whose upgrade is tested on running clusters.
RELEASE_VARIABLES = [
    pytest.param("SIVF_0_3_0_BINARY", marks=pytest.mark.release_only),
    "SIVF_PREVIOUS_BINARY",
]

needs_previous_binary = pytest.mark.skipif(
    "SIVF_PREVIOUS_BINARY" not in os.environ, reason="SIVF_PREVIOUS_BINARY is not set"
)


@contextlib.contextmanager
def use_previous_release(variable: str = "SIVF_PREVIOUS_BINARY") -> Iterator[None]:
    """Makes `run_sivf`, and with it `Cluster.start`, run the binary that `variable` names."""
    if variable not in os.environ:
        pytest.skip(f"{variable} is not set")
    with mock.patch("support.cluster.BINARY", Path(os.environ[variable]).absolute()):
        yield
