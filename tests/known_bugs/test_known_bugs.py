"""Shows each bug that the README lists under "Known issues", on real processes.

Each case of cases.toml runs a script in its own network namespace. A script prints a last line
that starts with FAIL, and exits with 1, if its bug shows. With --control it leaves out the trigger.
"""

import os
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
REPOSITORY = DIRECTORY.parents[1]
ISSUES = tomllib.loads((DIRECTORY / "cases.toml").read_text())
TIMEOUT_S = 400
# When the first process of a PID namespace exits, the kernel ends all others.
ISOLATION = ["unshare", "--net", "--pid", "--mount-proc", "--fork", "--kill-child"]
START_SCRIPT = 'ip link set lo up && "$@"'


class BugShownError(Exception):
    """The script has reproduced its bug."""


def list_cases() -> list:
    """A case is strict if its bug shows in every run, whatever the machine's load."""
    return [
        pytest.param(
            case,
            is_strict,
            id=case,
            marks=pytest.mark.xfail(reason=title, raises=BugShownError, strict=is_strict),
        )
        for title, issue in ISSUES.items()
        for is_strict, key in [(False, "cases"), (True, "strict_cases")]
        for case in issue.get(key, [])
    ]


@pytest.fixture(scope="session")
def isolation_command() -> list[str]:
    if subprocess.run([*ISOLATION, "true"], capture_output=True).returncode != 0:
        pytest.skip("creating namespaces needs root")
    return [*ISOLATION, "sh", "-c", START_SCRIPT, "sh"]


@pytest.mark.parametrize(("case", "is_strict"), list_cases())
def test_promise_holds(isolation_command, case, is_strict):
    script, *arguments = case.split()
    command = [*isolation_command, "timeout", f"--signal={signal.SIGINT}", "--kill-after=30"]
    command += [str(TIMEOUT_S), sys.executable, DIRECTORY / script, *arguments]
    result = subprocess.run(
        command,
        cwd=REPOSITORY,
        env=os.environ | {"OPENBLAS_NUM_THREADS": "2"},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
    )
    print(result.stdout)
    last_line = result.stdout.rstrip().rpartition("\n")[2]
    if result.returncode == 1 and last_line.startswith("FAIL"):
        raise BugShownError(last_line)
    if result.returncode != 0 and not is_strict:
        pytest.skip(f"the script did not reach its trigger: {last_line}")
    assert result.returncode == 0
