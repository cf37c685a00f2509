"""Fixtures of the expected failures that need `sivf etcd`, or start one process at a time."""

import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from support.deployment import HOST_INDEXES, Deployment, create_deployment


@pytest.fixture
def serve_arguments() -> list[str]:
    """Further arguments of the nodes of `deployment`. A module can override this fixture."""
    return []


@pytest.fixture
def deployment(tmp_path: Path, serve_arguments: list[str]) -> Iterator[Deployment]:
    """Three running hosts. The exit of a process fails the test, so it is no expected failure."""
    with create_deployment(tmp_path) as deployment:
        deployment.serve_arguments = ["--threads", "2", *serve_arguments]
        assert deployment.start_hosts(*HOST_INDEXES) == [0, 0, 0]
        yield deployment
        for path in tmp_path.glob("*.pid"):
            assert deployment.find_host_process(path), path.with_suffix(".log").read_text()


@pytest.fixture
def start_process(deployment: Deployment) -> Iterator[Callable[[str], None]]:
    """Starts a killed process of `deployment` by its name, and does not wait for it."""
    with contextlib.ExitStack() as stack:
        processes = {}

        def start(name: str) -> None:
            processes[name] = stack.enter_context(deployment.run_process(name))

        yield start
        for name, process in processes.items():
            assert process.poll() is None, (deployment.directory / f"{name}.log").read_text()
