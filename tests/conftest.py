"""Fixtures of the black-box tests."""

import contextlib
import itertools
import uuid
from collections.abc import Callable, Iterator

import pytest

pytest.register_assert_rewrite("support")

from support.client import Collection  # noqa: E402
from support.cluster import Cluster  # noqa: E402
from support.workload import populate_collection  # noqa: E402

CLUSTERS = pytest.StashKey[list[Cluster]]()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item: pytest.Item):
    """Adds the node logs to the report of a failed test."""
    report = yield
    if report.failed:
        for cluster in item.stash.get(CLUSTERS, []):
            report.sections.append(("node logs", cluster.format_logs()))
    return report


@pytest.fixture
def start_cluster(request: pytest.FixtureRequest, tmp_path) -> Iterator[Callable[..., Cluster]]:
    """Starts private clusters, for tests with faults. Takes the options of `Cluster`."""
    indexes = itertools.count()
    with contextlib.ExitStack() as stack:

        def start(**options) -> Cluster:
            options.setdefault("directory", tmp_path / f"cluster{next(indexes)}")
            cluster = stack.enter_context(Cluster(**options))
            request.node.stash.setdefault(CLUSTERS, []).append(cluster)
            return cluster

        yield start


@pytest.fixture(scope="session")
def session_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("shared_cluster")) as cluster:
        yield cluster


@pytest.fixture
def shared_cluster(request: pytest.FixtureRequest, session_cluster: Cluster) -> Iterator[Cluster]:
    """The cluster that the tests without faults of one pytest process share."""
    request.node.stash.setdefault(CLUSTERS, []).append(session_cluster)
    yield session_cluster
    session_cluster.assert_no_crash()


@pytest.fixture
def collection(shared_cluster: Cluster) -> Iterator[Collection]:
    """A collection of the shared cluster that does not exist yet, and is deleted afterwards."""
    collection = shared_cluster.get_collection(f"test_{uuid.uuid4().hex}")
    yield collection
    collection.client.send("DELETE", collection.path)


@pytest.fixture
def outage(start_cluster):
    """A collection with a segment whose holders include at most one log replica.

    Returns the cluster, the collection through another node, its oracle and the holders.
    """
    cluster = start_cluster(node_count=5)
    oracle = populate_collection(cluster.get_collection("items"), 10)
    description = cluster.get_collection("items").describe()
    holder_ids = next(
        set(segment["node_ids"])
        for segment in description["segments"]
        if len(set(segment["node_ids"]) & set(description["log_node_ids"])) <= 1
    )
    coordinator_id = min(set(cluster.node_ids) - holder_ids)
    return cluster, cluster.get_collection("items", coordinator_id), oracle, holder_ids
