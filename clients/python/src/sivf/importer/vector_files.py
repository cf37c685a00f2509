"""One reader of vectors per file format."""

import math
import posixpath
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, Protocol

import h5py
import numpy as np
from numpy.typing import NDArray

from sivf._validation import check_matrix
from sivf.errors import InvalidArgumentError
from sivf.importer.file_versions import read_file_identity
from sivf.importer.hdf5_storage import check_storage, locate_storage
from sivf.importer.parquet import ParquetFile, convert_vector_column, is_parquet_file

SUFFIXES = (".npy", ".parquet", ".hdf5", ".h5")
ID_DATASET_NAMES = ("id", "ids")


class VectorFile(Protocol):
    path: Path
    column: str  # The Parquet column or the HDF5 dataset; empty for .npy.
    shape: tuple[int, ...]  # The row count and the dimension.

    def read_batches(self, row_count: int) -> Iterator[NDArray[Any]]:
        """Yields matrices of exactly `row_count` rows, except the last."""


def open_vector_file(path: Path, vector_column: str | None) -> VectorFile:
    match path.suffix.lower():
        case ".npy":
            return NpyVectors(path)
        case ".parquet":
            return ParquetVectors(path, vector_column)
        case ".hdf5" | ".h5":
            return Hdf5Vectors(path, vector_column or "train")
    if is_parquet_file(path):
        return ParquetVectors(path, vector_column)
    raise InvalidArgumentError(f"the extension is {path.suffix!r}, expected one of {SUFFIXES}")


class NpyVectors:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.column = ""
        with path.open("rb") as file:
            # Versions 2 and 3 differ only in the encoding of field names.
            if np.lib.format.read_magic(file) == (1, 0):
                shape, _, dtype = np.lib.format.read_array_header_1_0(file)
            else:
                shape, _, dtype = np.lib.format.read_array_header_2_0(file)
            expected_bytes = file.tell() + math.prod(shape) * dtype.itemsize
        self.shape: tuple[int, ...] = (min(shape[0], 1), *shape) if len(shape) == 1 else shape
        check_matrix(self.shape, dtype)
        if (actual_bytes := path.stat().st_size) != expected_bytes:
            cause = "is truncated" if actual_bytes < expected_bytes else "has trailing data"
            raise InvalidArgumentError(
                f"the file {cause}: it has {actual_bytes} bytes, expected {expected_bytes} for"
                f" shape {shape} and dtype {dtype}"
            )

    def read_batches(self, row_count: int) -> Iterator[NDArray[Any]]:
        for begin in range(0, self.shape[0], row_count):
            # One mapping per batch keeps the pages of earlier batches out of the resident set.
            yield np.load(self.path, mmap_mode="r").reshape(self.shape)[begin : begin + row_count]


class ParquetVectors:
    def __init__(self, path: Path, column: str | None) -> None:
        self.path = path
        self.file = ParquetFile(path)
        self.column = ""
        self.shape: tuple[int, ...] = (0, 0)
        if self.file.row_count == 0:  # pandas then saves the vectors with the type null.
            return
        self.column = self.file.find_vector_column(column)
        self.shape = (self.file.row_count, self.file.read_dimension(self.column))
        if self.shape[1] == 0:
            raise InvalidArgumentError(f"column {self.column!r} is null or empty in row 0")

    def read_batches(self, row_count: int) -> Iterator[NDArray[Any]]:
        for index, table in enumerate(self.file.read_tables([self.column], row_count)):
            yield convert_vector_column(table, self.column, self.shape[1], index * row_count)


class Hdf5Vectors:
    """An HDF5 dataset.

    Attributes:
        distance: The metric's name in ann-benchmarks, if the file states one.
        storage: The location of the vectors, which a link may put in another file.
    """

    def __init__(self, path: Path, dataset_name: str) -> None:
        self.path = path
        self.column = dataset_name
        with h5py.File(path, "r") as file:
            dataset = file.get(dataset_name)
            if not isinstance(dataset, h5py.Dataset):
                raise InvalidArgumentError(
                    f"there is no dataset {dataset_name!r}, only {list(file)}; select one with"
                    " --vector-column"
                )
            self.shape: tuple[int, ...] = dataset.shape
            check_matrix(self.shape, dataset.dtype)
            self.storage = locate_storage(dataset)
            check_storage(dataset)
            distance = file.attrs.get("distance")
        distance = distance.decode() if isinstance(distance, bytes) else distance
        self.distance = None if distance is None else str(distance)

    def read_batches(self, row_count: int) -> Iterator[NDArray[Any]]:
        with h5py.File(self.path, "r") as file:
            dataset = file.get(self.column)
            # HDF5 resolves an external link anew, by searching several directories.
            if not isinstance(dataset, h5py.Dataset) or locate_storage(dataset) != self.storage:
                raise InvalidArgumentError(
                    f"{self.column!r} is no longer the dataset in {self.storage.version.path} that"
                    " was checked"
                )
            for begin in range(0, self.shape[0], row_count):
                yield dataset[begin : begin + row_count]

    def find_id_dataset(self) -> str | None:
        """Returns a dataset named like IDs that is beside the vectors or has their row count."""
        with h5py.File(self.path, "r") as file:
            for name in file[posixpath.dirname(self.column) or "/"]:
                if name.lower() in ID_DATASET_NAMES:
                    return str(name)
            for name, item in _list_id_items(file, follows_links=True):
                if self.shape[0] in (getattr(item, "shape", None) or ()):
                    return name
        return None


def _list_id_items(group: h5py.Group, follows_links: bool) -> Iterator[tuple[str, Any]]:
    """Yields what is named like IDs below `group`. Enters a linked group, but none linked there."""
    links: list[tuple[bytes, int]] = []
    group.id.links.visit(lambda name, info: links.append((name, info.type)), info=True)
    for encoded_name, link_type in links:
        name = encoded_name.decode(errors="replace")
        is_id_name = posixpath.basename(name).lower() in ID_DATASET_NAMES
        is_followed = follows_links and link_type != h5py.h5l.TYPE_HARD
        try:
            item = group[encoded_name] if is_id_name or is_followed else None
        except (KeyError, RuntimeError):  # The link dangles or is cyclic.
            continue
        if is_id_name:
            yield name, item
        if is_followed and isinstance(item, h5py.Group):
            for inner_name, inner_item in _list_id_items(item, follows_links=False):
                yield f"{name}/{inner_name}", inner_item


def check_distinct_storage(files: Sequence[VectorFile]) -> None:
    """Refuses an HDF5 dataset that another file reaches through a link."""
    owners: dict[tuple[int, object, int], Hdf5Vectors] = {}
    for file in (file for file in files if isinstance(file, Hdf5Vectors)):
        key = *read_file_identity(Path(file.storage.version.path)), file.storage.address
        if (owner := owners.setdefault(key, file)) is not file:
            raise InvalidArgumentError(
                f"{file.path} has the rows of {owner.path}, which would be imported twice; name"
                " only one of them"
            )
