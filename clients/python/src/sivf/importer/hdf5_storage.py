"""Refuses an HDF5 dataset with absent parts, which HDF5 would read as its fill value."""

import math
from pathlib import Path

import h5py

from sivf.errors import InvalidArgumentError
from sivf.importer.file_versions import FileVersion, read_file_version

MAX_VIRTUAL_DEPTH = 16


def check_storage(dataset: h5py.Dataset, depth: int = 0) -> list[FileVersion]:
    """Returns the versions of the files that store `dataset`, which a link may have led to."""
    versions = [read_file_version(dataset.file.filename)]
    if dataset.size == 0:
        return versions
    if dataset.is_virtual:
        return versions + _check_virtual_sources(dataset, depth)
    if dataset.external:
        return versions + _check_external_files(dataset)
    if dataset.chunks is None:
        is_written = dataset.id.get_storage_size() > 0
    else:
        lengths = zip(dataset.shape, dataset.chunks, strict=True)
        chunk_count = math.prod(math.ceil(length / chunk) for length, chunk in lengths)
        is_written = dataset.id.get_num_chunks() >= chunk_count
    if not is_written:
        raise _make_error(dataset, "has rows that were never written")
    return versions


def _check_virtual_sources(dataset: h5py.Dataset, depth: int) -> list[FileVersion]:
    if depth == MAX_VIRTUAL_DEPTH:
        raise _make_error(dataset, f"has sources that nest more than {depth} times")
    versions = []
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
            versions += check_storage(source, depth + 1)
    if mapped_count != dataset.size:
        raise _make_error(dataset, f"has sources for {mapped_count} of {dataset.size} values")
    return versions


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
