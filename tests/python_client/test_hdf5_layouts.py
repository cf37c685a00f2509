"""HDF5 files whose rows or IDs are stored in other files or groups."""

import os
import resource

import h5py
import numpy as np
import pytest

import sivf
from sivf.importer import open_dataset

SPARE_FILE_COUNT = 40
SOURCE_COUNT = 5 * SPARE_FILE_COUNT


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def low_file_limit():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    soft_limit = len(os.listdir("/dev/fd")) + SPARE_FILE_COUNT
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, limits[1]))
    yield
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def write_virtual_file(path: str, source_paths: list[str], rows_per_source: int = 1) -> None:
    layout = h5py.VirtualLayout((len(source_paths) * rows_per_source, 2), np.float32)
    for index, source_path in enumerate(source_paths):
        rows = slice(index * rows_per_source, (index + 1) * rows_per_source)
        layout[rows] = h5py.VirtualSource(source_path, "train", (rows_per_source, 2))
    with h5py.File(path, "w") as file:
        file.create_virtual_dataset("train", layout)


def write_sources(source_count: int) -> list[str]:
    """Source N has one row, whose components are N + 1."""
    paths = [f"shard_{index}.h5" for index in range(source_count)]
    for index, path in enumerate(paths):
        with h5py.File(path, "w") as file:
            file["train"] = np.full((1, 2), index + 1, np.float32)
    return paths


def test_virtual_dataset_may_have_more_sources_than_can_be_open(low_file_limit):
    write_virtual_file("all.h5", write_sources(SOURCE_COUNT))
    ((_, _, rows),) = open_dataset("all.h5").read_batches(SOURCE_COUNT)
    assert rows.vectors[:, 0].tolist() == list(range(1, SOURCE_COUNT + 1))


def test_nested_sources_that_cannot_be_open_at_once_are_refused(low_file_limit):
    write_virtual_file("inner.h5", write_sources(SOURCE_COUNT))
    write_virtual_file("outer.h5", ["inner.h5"], SOURCE_COUNT)
    with pytest.raises(sivf.InvalidArgumentError, match="ulimit -n"):
        list(open_dataset("outer.h5").read_batches(SOURCE_COUNT))


@pytest.mark.parametrize("is_link", [False, True])
def test_dataset_beside_its_sources_is_refused(is_link):
    paths = write_sources(2)
    assert open_dataset(".").row_count == 2
    if is_link:
        with h5py.File("all.h5", "w") as file:
            file["train"] = h5py.ExternalLink(paths[0], "train")
    else:
        write_virtual_file("all.h5", paths)
    with pytest.raises(sivf.InvalidArgumentError, match="imported twice"):
        open_dataset(".")


@pytest.mark.parametrize("id_path", ["ids", "metadata/ID"])
def test_ids_in_another_group_are_not_ignored(id_path):
    with h5py.File("data.h5", "w") as file:
        file["features/clip"], file["queries/ids"] = np.ones((2, 2)), [1, 2, 3]
    assert open_dataset("data.h5", vector_column="features/clip").row_count == 2
    with h5py.File("data.h5", "a") as file:
        file[id_path] = [7, 8]
    with pytest.raises(sivf.InvalidArgumentError, match=f"has the dataset '{id_path}'"):
        open_dataset("data.h5", vector_column="features/clip")


def test_soft_links_hide_neither_ids_nor_sources():
    with h5py.File("data.h5", "w") as file:
        file["features/clip"], file["keys"] = np.ones((1, 2), np.float32), [7]
        file["ids"] = h5py.SoftLink("/keys")
    with pytest.raises(sivf.InvalidArgumentError, match="has the dataset 'ids'"):
        open_dataset("data.h5", vector_column="features/clip")

    with h5py.File("data.h5", "a") as file:
        file["train"] = h5py.SoftLink("/features/clip")
    layout = h5py.VirtualLayout((1, 2), np.float32)
    layout[:] = h5py.VirtualSource("data.h5", "features/clip", (1, 2))
    with h5py.File("all.h5", "w") as file:
        file.create_virtual_dataset("train", layout)
    with pytest.raises(sivf.InvalidArgumentError, match="imported twice"):
        open_dataset(".", first_id=0)


def test_ids_in_a_linked_group_are_not_ignored():
    with h5py.File("metadata.h5", "w") as file:
        file["group/ids"] = [7]
    with h5py.File("data.h5", "w") as file:
        file["train"] = np.ones((1, 2))
        file["cycle/ids"] = h5py.SoftLink("/cycle/ids")
        file["metadata"] = h5py.ExternalLink("metadata.h5", "group")
    with pytest.raises(sivf.InvalidArgumentError, match="has the dataset 'metadata/ids'"):
        open_dataset("data.h5")
