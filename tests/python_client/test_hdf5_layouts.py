"""HDF5 files whose rows or IDs are stored in other files or groups."""

import os
from pathlib import Path

import h5py
import numpy as np
import pytest

import sivf
from sivf.importer import open_dataset

ZSTANDARD_FILTER_ID = 32015


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_source(path: str, value: int = 1) -> None:
    Path(path).parent.mkdir(exist_ok=True)
    with h5py.File(path, "w") as file:
        file["train"] = np.full((1, 2), value, np.float32)


def write_link(path: str, source_path: str, dataset_name: str = "train") -> None:
    with h5py.File(path, "w") as file:
        file["train"] = h5py.ExternalLink(source_path, dataset_name)


def test_virtual_dataset_is_refused_also_through_a_link():
    write_source("source.h5")
    layout = h5py.VirtualLayout((1, 2), np.float32)
    layout[:] = h5py.VirtualSource("source.h5", "train", (1, 2))
    with h5py.File("virtual.h5", "w") as file:
        file.create_virtual_dataset("train", layout)
    write_link("link.h5", "virtual.h5")
    for path in ("virtual.h5", "link.h5"):
        with pytest.raises(sivf.InvalidArgumentError, match=r"is virtual.*import its source files"):
            open_dataset(path)


def test_external_storage_is_refused():
    np.ones(2, np.float32).tofile("rows.bin")
    with h5py.File("data.h5", "w") as file:
        file.create_dataset("train", (1, 2), np.float32, external=[("rows.bin", 0, 8)])
    with pytest.raises(sivf.InvalidArgumentError, match="has external storage"):
        open_dataset("data.h5")


def test_external_link_reads_only_the_file_that_was_checked(monkeypatch):
    write_source("source.h5", 1)
    write_source("other/source.h5", 2)
    write_link("link.h5", "source.h5")
    dataset = open_dataset("link.h5")
    assert [rows.vectors.sum() for _, _, rows in dataset.read_batches(1)] == [2]
    monkeypatch.setenv("HDF5_EXT_PREFIX", os.path.abspath("other"))
    with pytest.raises(sivf.InvalidArgumentError, match="no longer the dataset"):
        list(dataset.read_batches(1))

    dataset = open_dataset("link.h5")
    assert [rows.vectors.sum() for _, _, rows in dataset.read_batches(1)] == [4]
    write_source("other/source.h5", 3)
    os.utime("other/source.h5", (0, 0))
    with pytest.raises(sivf.InvalidArgumentError, match=r"other/source\.h5 was modified"):
        list(dataset.read_batches(1))


def test_missing_compression_filter_is_named():
    if h5py.h5z.filter_avail(ZSTANDARD_FILTER_ID):
        pytest.skip("the Zstandard filter is installed")
    with h5py.File("data.h5", "w") as file:
        dataset = file.create_dataset(
            "train", (1, 2), np.float32, compression=ZSTANDARD_FILTER_ID, allow_unknown_filter=True
        )
        dataset.id.write_direct_chunk((0, 0), b"a Zstandard frame")
    with pytest.raises(sivf.InvalidArgumentError, match=r"filter 32015.*not installed"):
        open_dataset("data.h5")


@pytest.mark.parametrize("is_hard_link", [False, True])
def test_link_beside_its_source_is_refused(is_hard_link):
    write_source("data/source.h5")
    os.link("data/source.h5", "hard_link.h5")
    write_link("data/link.h5", "../hard_link.h5" if is_hard_link else "source.h5")
    with pytest.raises(sivf.InvalidArgumentError, match="imported twice"):
        open_dataset("data")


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
    write_link("all.h5", "data.h5", "features/clip")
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
