"""scripts/scale_benchmark.py, on local processes."""

import contextlib
import subprocess
import sys
from pathlib import Path

import pytest

from support.cluster import BINARY
from support.ports import reserve_ports

SCRIPT = Path(__file__).resolve().parent.parent / "scripts/scale_benchmark.py"


def run_script(directory: Path, *arguments: object) -> subprocess.CompletedProcess[str]:
    options = [f"--{name}-directory={directory / name}" for name in ["data", "output", "truth"]]
    command = [sys.executable, SCRIPT, f"--binary={BINARY}", *options, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


@pytest.mark.release_only
def test_run_reports_a_healthy_and_a_paused_trial(tmp_path):
    with contextlib.ExitStack() as stack:
        result = run_script(
            tmp_path,
            "run",
            f"--port={reserve_ports(30, stack)}",
            *["--workers=4", "--rows=5000", "--dimension=64", "--mixes=uniform", "--rates=50"],
            *["--write-rate=20", "--duration=3", "--pause=1", "--trial-gap=2"],
            *["--event=1:pause:worker3", "--event=0:import:operator0"],
        )
    assert result.returncode == 0, result.stderr
    lines = result.stdout.splitlines()
    assert sum(line.endswith("-uniform-50-pause-import") for line in lines) == 1
    assert "  import of operator0 at 0 s: exit status 0" in result.stdout, result.stderr
    assert lines.count("  missing_load_process_count: 0") == 2, result.stderr
    assert lines.count("  wrong_answer_count: 0") == 2
    rates = [float(line.split()[1]) for line in lines if "answered_qps" in line]
    assert len(rates) == 2
    assert min(rates) > 0
    assert not list((tmp_path / "data").iterdir())


def test_start_refuses_an_unknown_role(tmp_path):
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text("# A comment\n127.0.0.1 manager\n")
    result = run_script(tmp_path, "start", f"--hosts={hosts_path}")
    assert result.returncode != 0
    assert "line 2 of the hosts is '127.0.0.1 manager'" in result.stderr
