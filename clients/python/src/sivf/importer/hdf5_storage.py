"""Keeps HDF5 from reading the absent or unopened parts of a dataset as its fill value."""

import contextlib
import math
import os
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import h5py
import numpy as np
from numpy.typing import NDArray

from sivf.errors import InvalidArgumentError
from sivf.importer.file_versions import FileVersion, read_file_version

MAX_VIRTUAL_DEPTH = 16
MAX_OPEN_SOURCE_COUNT = 64  # Per read, unless each of its rows needs more.
SPARE_DESCRIPTOR_COUNT = 16  # For the connections that other threads open during a read.


@dataclass
class Storage:
    """The files and datasets that store a dataset. Its own, after any link, come first."""

    versions: list[FileVersion]
    datasets: list[tuple[Path, int]]  # Each has a resolved path and an address in that file.
    # For each virtual source: its first row, its last row, and the files that reading it opens.
    sources: list[tuple[int, int, set[Path]]] = field(default_factory=list)


def check_storage(dataset: h5py.Dataset, depth: int = 0) -> Storage:
    path = Path(dataset.file.filename)
    storage = Storage(
        [read_file_version(path)], [(path.resolve(), h5py.h5o.get_info(dataset.id).addr)]
    )
    if dataset.size == 0:
        return storage
    if dataset.is_virtual:
        _check_virtual_sources(dataset, depth, storage)
        return storage
    if dataset.external:
        storage.versions += _check_external_files(dataset)
        return storage
    if dataset.chunks is None:
        is_written = dataset.id.get_storage_size() > 0
    else:
        lengths = zip(dataset.shape, dataset.chunks, strict=True)
        chunk_count = math.prod(math.ceil(length / chunk) for length, chunk in lengths)
        is_written = dataset.id.get_num_chunks() >= chunk_count
    if not is_written:
        raise _make_error(dataset, "has rows that were never written")
    return storage


def read_rows(file: h5py.File, name: str, storage: Storage, begin: int, end: int) -> NDArray[Any]:
    """HDF5 keeps the sources of a read open, and reads any that it cannot open as fill values."""
    sources = [source for source in storage.sources if source[0] < end and source[1] >= begin]
    file_count = len({path for _, _, paths in sources for path in paths})
    is_divisible = any(begin < first or last < end - 1 for first, last, _ in sources)
    if (file_count <= MAX_OPEN_SOURCE_COUNT or not is_divisible) and _can_open_files(file_count):
        return np.asarray(file[name][begin:end])
    if not is_divisible:
        cause = f"has {file_count} source files for row {begin}; raise the limit of `ulimit -n`"
        raise _make_error(file[name], cause)
    middle = (begin + end) // 2
    halves = [(begin, middle), (middle, end)]
    return np.concatenate([read_rows(file, name, storage, *rows) for rows in halves])


def _can_open_files(file_count: int) -> bool:
    try:
        with contextlib.ExitStack() as stack:
            for _ in range(file_count + SPARE_DESCRIPTOR_COUNT if file_count > 0 else 0):
                stack.callback(os.close, os.open(os.devnull, os.O_RDONLY))
    except OSError:
        return False
    return True


def _check_virtual_sources(dataset: h5py.Dataset, depth: int, storage: Storage) -> None:
    if depth == MAX_VIRTUAL_DEPTH:
        raise _make_error(dataset, f"has sources that nest more than {depth} times")
    mapped_count = 0
    for mapping in dataset.virtual_sources():
        element_count = mapping.vspace.get_select_npoints()
        mapped_count += element_count
        with h5py.File(_find_source_file(dataset, mapping.file_name), "r") as file:
            source = file.get(mapping.dset_name)
            if not isinstance(source, h5py.Dataset) or not _has_selection(
                source, mapping.src_space, element_count
            ):
                cause = f"lacks rows of its source {mapping.dset_name!r} in {file.filename}"
                raise _make_error(dataset, cause)
            source_storage = check_storage(source, depth + 1)
            paths = {Path(file.filename).resolve(), *(path for path, _ in source_storage.datasets)}
        storage.versions += source_storage.versions
        storage.datasets += source_storage.datasets
        if element_count > 0 and dataset.ndim > 0:
            first_indexes, last_indexes = mapping.vspace.get_select_bounds()
            storage.sources.append((first_indexes[0], last_indexes[0], paths))
    if mapped_count != dataset.size:
        raise _make_error(dataset, f"has sources for {mapped_count} of {dataset.size} values")


def _find_source_file(dataset: h5py.Dataset, name: str) -> Path:
    """Searches in the order of the HDF5 library."""
    path = Path(dataset.file.filename)
    if name == ".":
        return path
    relative_name = Path(name).name if Path(name).is_absolute() else name
    for candidate in (path.parent / name, path.parent / relative_name, Path(relative_name)):
        if candidate.is_file():
            return candidate
    raise _make_error(dataset, f"has the source file {name}, which does not exist")


def _has_selection(source: h5py.Dataset, selection: h5py.h5s.SpaceID, element_count: int) -> bool:
    if selection.get_select_type() == h5py.h5s.SEL_ALL:
        return bool(source.size == element_count)
    _, last_indexes = selection.get_select_bounds()
    return all(index < length for index, length in zip(last_indexes, source.shape, strict=True))


def _check_external_files(dataset: h5py.Dataset) -> list[FileVersion]:
    versions = []
    remaining_bytes = dataset.nbytes
    for name, offset, max_bytes in dataset.external:
        versions.append(read_file_version(name))
        byte_count = min(max_bytes, remaining_bytes)
        remaining_bytes -= byte_count
        if versions[-1].byte_count < offset + byte_count:
            raise _make_error(dataset, f"has the external file {name}, which is truncated")
    return versions


def _make_error(dataset: h5py.Dataset, cause: str) -> InvalidArgumentError:
    return InvalidArgumentError(f"the dataset {dataset.name!r} of {dataset.file.filename} {cause}")
