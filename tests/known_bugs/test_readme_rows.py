"""Holds the README's known issues against the expected failures of this directory."""

import importlib
import re
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.known_issues import KnownIssueError

DIRECTORY = Path(__file__).parent
REPOSITORY = DIRECTORY.parents[1]
# The rows whose expected failure is a C++ test, with its file and its name.
CPP_TESTS = {
    "A forced recovery can discard rows that a stale replica holds": (
        "src/node/operations_test.cc",
        "RecoveryKeepsTheRowsThatOnlyAStaleReplicaHolds",
    ),
    "A forced recovery without any log replica can empty a collection": (
        "src/node/operations_test.cc",
        "RecoveryWithoutAnyReplicaKeepsIntactSegments",
    ),
    "One directory of a recovered clone can stop a log": (
        "src/node/recovery_fence_test.cc",
        "FenceOfACloneStopsNoLogOnAnEmptiedStore",
    ),
    "A retraining doubles the coordinators' work per search": (
        "src/node/retraining_search_test.cc",
        "CoordinatorRanksTheListsOnce",
    ),
    "Recall falls for a while after a second model is removed": (
        "src/metadata/probe_inputs_test.cc",
        "LevelsRiseWhenAFittedModelIsRemoved",
    ),
    "A batch's scan of fresh rows takes 7 MB": (
        "src/tail/tail_memory_test.cc",
        "ScratchMemoryDoesNotGrowWithRowCount",
    ),
    "A rollback of etcd can revive replaced log replicas": (
        "src/node/recovery_fence_test.cc",
        "RolledBackStoreRevivesNoPairWhileTheOtherVotersAreDown",
    ),
    "A loss of etcd's data can hide a new collection": (
        "src/node/catalog_recovery_test.cc",
        "FormerMajorityDeniesNoCollectionAfterARollback",
    ),
    "An empty etcd can accept another cluster's collections": (
        "src/node/catalog_recovery_test.cc",
        "ForeignDirectoryBesideEmptyOnesAddsNoCollection",
    ),
    "A write in transit to etcd can rename a collection": (
        "src/cluster/cluster_directory_test.cc",
        "SimultaneousAttemptInTransitRenamesNothing",
    ),
    "A returning node can keep a dropped collection's files": (
        "src/node/catalog_recovery_test.cc",
        "ReturningNodeDeletesFilesBeyondTheRangeLimit",
    ),
}


def list_readme_titles() -> list[str]:
    readme = (REPOSITORY / "README.md").read_text()
    section = readme.partition("\n## Known issues\n")[2].partition("\n## ")[0]
    return re.findall(r"^\| \*\*(.+?)\*\*", section, re.MULTILINE)


def list_xfail_marks() -> Iterator[pytest.Mark]:
    for path in DIRECTORY.glob("test_*.py"):
        for value in vars(importlib.import_module(path.stem)).values():
            yield from (mark for mark in getattr(value, "pytestmark", []) if mark.name == "xfail")


def test_readme_lists_exactly_the_issues_that_have_an_expected_failure():
    marks = list(list_xfail_marks())
    assert all(mark.kwargs["raises"] is KnownIssueError for mark in marks)
    for path, test_name in CPP_TESTS.values():
        body = (REPOSITORY / path).read_text().partition(f" {test_name}) {{")[2]
        assert "EXPECT_NONFATAL_FAILURE" in body.partition("\n}\n")[0]
    titles = {mark.kwargs["reason"] for mark in marks} | CPP_TESTS.keys()
    assert sorted(list_readme_titles()) == sorted(titles)
