"""The choice of kernels on emulated CPUs."""

import subprocess

import pytest

from support.cluster import BINARY


@pytest.mark.release_only
@pytest.mark.parametrize(
    ("cpu_model", "expected_set"), [("Haswell", "avx2"), ("Haswell,-f16c", "scalar")]
)
def test_avx2_kernels_require_f16c(cpu_model: str, expected_set: str) -> None:
    command = ["qemu-x86_64-static", "-cpu", cpu_model, str(BINARY), "serve", "--help"]
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
    (option,) = (line for line in lines if line.lstrip().startswith("--instruction-set"))
    assert option.endswith(f"={expected_set}")
