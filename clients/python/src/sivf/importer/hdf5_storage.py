"""Keeps HDF5 from reading the absent parts of a dataset as its fill value."""

import math
from typing import NamedTuple

import h5py

from sivf.errors import InvalidArgumentError
from sivf.importer.file_versions import FileVersion, read_file_version


class Storage(NamedTuple):
    """The location of a dataset, after any soft or external link."""

    version: FileVersion
    address: int  # In that file.


def locate_storage(dataset: h5py.Dataset) -> Storage:
    return Storage(read_file_version(dataset.file.filename), h5py.h5o.get_info(dataset.id).addr)


def check_storage(dataset: h5py.Dataset) -> None:
    """Raises InvalidArgumentError unless the dataset's file has all its rows in a readable form."""
    if dataset.size == 0:
        return
    # HDF5 searches for other files by environment variables and the working directory, and
    # reports neither which ones it has read nor that one was absent or too short.
    if dataset.is_virtual:
        raise _make_error(
            dataset, "is virtual, so a missing source would become zeros; import its source files"
        )
    if dataset.external:
        raise _make_error(
            dataset,
            "has external storage, whose missing bytes would become zeros; copy its rows into an"
            " ordinary dataset",
        )
    _check_filters(dataset)
    if dataset.chunks is None:
        is_written = dataset.id.get_storage_size() > 0
    else:
        lengths = zip(dataset.shape, dataset.chunks, strict=True)
        chunk_count = math.prod(math.ceil(length / chunk) for length, chunk in lengths)
        is_written = dataset.id.get_num_chunks() >= chunk_count
    if not is_written:
        raise _make_error(dataset, "has rows that were never written")


def _check_filters(dataset: h5py.Dataset) -> None:
    properties = dataset.id.get_create_plist()
    for index in range(properties.get_nfilters()):
        filter_id, _, _, name = properties.get_filter(index)
        if not h5py.h5z.filter_avail(filter_id):
            raise _make_error(
                dataset,
                f"is compressed with the HDF5 filter {filter_id} {name.decode(errors='replace')!r},"
                " which is not installed; install the package hdf5plugin and set HDF5_PLUGIN_PATH"
                " to its hdf5plugin.PLUGIN_PATH, or save the dataset with gzip",
            )


def _make_error(dataset: h5py.Dataset, cause: str) -> InvalidArgumentError:
    return InvalidArgumentError(f"the dataset {dataset.name!r} of {dataset.file.filename} {cause}")
