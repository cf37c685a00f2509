"""Installs the Python package outside the checkout, and runs the README's example with it."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]


def run_command(*arguments: object, directory: Path, check: bool = True) -> str:
    command = list(map(str, arguments))
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    assert (result.returncode == 0) == check, result.stdout + result.stderr
    return result.stdout + result.stderr


def build_wheel(repository: Path) -> str:
    pip = (sys.executable, "-m", "pip")
    run_command(*pip, "wheel", "--no-deps", "./clients/python", directory=repository)
    return str(next(repository.glob("sivf-*.whl")))


def create_git_url(repository: Path) -> str:
    git = ("git", "-c", "user.name=test", "-c", "user.email=test@example.invalid")
    for arguments in (["init"], ["add", "."], ["commit", "--no-gpg-sign", "--message=test"]):
        run_command(*git, *arguments, directory=repository)
    return f"sivf[import] @ git+file://localhost{repository}#subdirectory=clients/python"


@pytest.mark.parametrize("create_requirement", [build_wheel, create_git_url])
def test_installed_package_runs_the_readme_example(
    shared_cluster, name, tmp_path, create_requirement
):
    repository, programs = tmp_path / "repository", tmp_path / "venv/bin"
    shutil.copytree(REPOSITORY / "clients/python", repository / "clients/python")
    shutil.copy(REPOSITORY / ".gitignore", repository)
    requirement = create_requirement(repository)
    run_command(sys.executable, "-m", "venv", "venv", directory=tmp_path)
    run_command(programs / "pip", "install", "--no-compile", requirement, directory=tmp_path)
    shutil.rmtree(repository)
    example = re.search(r"```python\n(.*?)```", (REPOSITORY / "README.md").read_text(), re.S)[1]
    example = example.replace("http://127.0.0.1:7400", shared_cluster.get_endpoints()[0])
    (tmp_path / "example.py").write_text(example.replace('"demo"', repr(name)))

    assert run_command(programs / "python", "example.py", directory=tmp_path).startswith("[7]")

    has_extra = "[import]" in requirement
    output = run_command(programs / "sivf-import", "--help", directory=tmp_path, check=has_extra)
    assert ("--metadata" if has_extra else "sivf[import]") in output
    # Passes only if the package ships its types, and the option's type rejects a string.
    typed_call = 'import sivf; sivf.Client("").get_collection("").search([1], nprobe="1")'
    mypy = (sys.executable, "-m", "mypy", "--config-file=")
    mypy += ("--python-executable", programs / "python")
    assert "[arg-type]" in run_command(*mypy, "-c", typed_call, directory=tmp_path, check=False)
    shutil.rmtree(tmp_path / "venv")
