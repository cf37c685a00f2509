"""Pairs vector files with their metadata, and reads them as rows."""

import contextlib
import itertools
import os
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa

from sivf._validation import MAX_ID, convert_vectors
from sivf.errors import InvalidArgumentError
from sivf.importer.parquet import ParquetFile, convert_attribute_columns, convert_id_column
from sivf.importer.vector_files import (
    SUFFIXES,
    Hdf5Vectors,
    ParquetVectors,
    VectorFile,
    open_vector_file,
)
from sivf.types import AttributeType, Metric, Rows

Paths = str | os.PathLike[str] | Sequence[str | os.PathLike[str]]

DEFAULT_ID_COLUMN = "id"
PANDAS_INDEX_COLUMN = re.compile(r"__index_level_\d+__")
METRICS_BY_DISTANCE: dict[str, Metric] = {"euclidean": "l2", "angular": "cosine", "dot": "dot"}


@contextlib.contextmanager
def report_file_errors(path: Path) -> Iterator[None]:
    """Raises the errors of reading or checking `path` as InvalidArgumentError, naming it."""
    try:
        yield
    except InvalidArgumentError as error:
        raise InvalidArgumentError(f"{path}: {error}") from None
    except (OSError, ValueError, pa.ArrowException) as error:
        raise InvalidArgumentError(
            f"{path}: the file is unreadable, truncated or corrupt: {error}"
        ) from error


@dataclass(frozen=True)
class Shard:
    vectors: VectorFile
    metadata: ParquetFile | None  # The columns of IDs and attributes; may be the vector file.

    @property
    def row_count(self) -> int:
        return self.vectors.shape[0]

    @property
    def paths(self) -> list[Path]:
        metadata_paths = [self.metadata.path] if self.metadata else []
        return list(dict.fromkeys([self.vectors.path, *metadata_paths]))


@dataclass(frozen=True)
class Dataset:
    """Shards of one dimension, each with at least one row. Made by `open_dataset`."""

    shards: list[Shard]
    id_column: str | None
    first_id: int | None  # Without either, the IDs count from 0.
    attribute_types: dict[str, AttributeType]

    @property
    def dimension(self) -> int:
        return self.shards[0].vectors.shape[1]

    @property
    def row_count(self) -> int:
        return sum(shard.row_count for shard in self.shards)

    def get_metric(self) -> Metric | None:
        """Returns the metric that the files state, if any."""
        files = [shard.vectors for shard in self.shards if isinstance(shard.vectors, Hdf5Vectors)]
        distances = sorted({file.distance for file in files if file.distance is not None})
        if not distances:
            return None
        if len(distances) > 1 or distances[0] not in METRICS_BY_DISTANCE:
            raise InvalidArgumentError(
                f"the HDF5 attribute 'distance' is {' and '.join(map(repr, distances))}, expected"
                f" one of {list(METRICS_BY_DISTANCE)}; choose the metric with --metric"
            )
        return METRICS_BY_DISTANCE[distances[0]]

    def read_batches(
        self, batch_rows: int, skipped_batch_count: int = 0
    ) -> Iterator[tuple[Shard, int, Rows]]:
        """Yields each batch with its shard and its first row's index there.

        A batch has `batch_rows` rows, unless it is the last of its shard.
        """
        first_id = self.first_id or 0
        for shard in self.shards:
            first_rows = range(0, shard.row_count, batch_rows)
            if skipped_batch_count < len(first_rows):
                batches = self._read_shard(shard, first_rows, first_id, skipped_batch_count)
                for first_row, rows in zip(first_rows[skipped_batch_count:], batches, strict=True):
                    yield shard, first_row, rows
            skipped_batch_count = max(skipped_batch_count - len(first_rows), 0)
            first_id += shard.row_count

    def _read_shard(
        self, shard: Shard, first_rows: range, first_id: int, skipped_batch_count: int
    ) -> Iterator[Rows]:
        attribute_names = list(self.attribute_types)
        columns = [self.id_column, *attribute_names] if self.id_column else attribute_names
        matrices = shard.vectors.read_batches(first_rows.step)
        matrices = itertools.islice(matrices, skipped_batch_count, None)
        tables = shard.metadata.read_tables(columns, first_rows.step) if shard.metadata else ()
        tables = itertools.islice(tables, skipped_batch_count, None)
        for first_row in first_rows[skipped_batch_count:]:
            with report_file_errors(shard.vectors.path):
                vectors = convert_vectors(next(matrices), first_row)
            ids = np.arange(len(vectors), dtype=np.uint64) + np.uint64(first_id + first_row)
            attributes = []
            if columns:
                with report_file_errors(shard.paths[-1]):
                    table = next(tables)
                    if self.id_column:
                        ids = convert_id_column(table, self.id_column, first_row)
                    if attribute_names:
                        attributes = convert_attribute_columns(table, attribute_names)
            yield Rows(ids, vectors, attributes)
        # A suspended reader would close its file in a finalizer, which ignores KeyboardInterrupt.
        with report_file_errors(shard.vectors.path):
            next(matrices, None)
        if columns:
            with report_file_errors(shard.paths[-1]):
                next(tables, None)


def open_dataset(
    vector_paths: Paths,
    metadata_paths: Paths = (),
    *,
    vector_column: str | None = None,
    id_column: str | None = None,
    first_id: int | None = None,
    attribute_columns: Sequence[str] | None = None,
) -> Dataset:
    """Reads the files' headers. Raises InvalidArgumentError if they do not fit together.

    Args:
        vector_paths: Files, or directories of them, which are ordered by their names' numbers.
        metadata_paths: One Parquet file per vector file, with the same rows in the same order.
        vector_column: Default: a Parquet file's only list of numbers, or HDF5's dataset `train`.
        id_column: Default: `id` in any letter case, if that column exists and `first_id` is None.
        first_id: The first of consecutive IDs.
        attribute_columns: Default: all columns but those of the vectors and the IDs.
    """
    metadata_files = _list_files(metadata_paths, [".parquet"])
    vector_files = _list_files(vector_paths, SUFFIXES, excluded_files=frozenset(metadata_files))
    shards = _open_shards(vector_files, metadata_files, vector_column)
    columns = _list_metadata_columns(shards)
    if first_id is not None:
        max_first_id = MAX_ID + 1 - sum(shard.row_count for shard in shards)
        if id_column is not None:
            raise InvalidArgumentError("--id-column and --first-id are set, expected at most one")
        if not 0 <= first_id <= max_first_id:
            raise InvalidArgumentError(f"--first-id is {first_id}, expected 0 to {max_first_id}")
    elif id_column is None:
        id_column = _find_id_column(columns)
    if attribute_columns is None:
        attribute_columns = [name for name in columns if name != id_column]
    attribute_types = _check_columns(shards, id_column, attribute_columns)
    return Dataset(shards, id_column, first_id, attribute_types)


def _find_id_column(columns: Sequence[str]) -> str | None:
    names = [name for name in columns if name.lower() == DEFAULT_ID_COLUMN]
    if len(names) > 1:
        raise InvalidArgumentError(
            f"the files have the ID columns {names}, expected one; select it with --id-column"
        )
    return names[0] if names else None


def _get_numbers(path: Path) -> list[int]:
    return [int(digits) for digits in re.findall(r"[0-9]+", path.stem)]


def _list_files(
    paths: Paths, suffixes: Sequence[str], excluded_files: frozenset[Path] = frozenset()
) -> list[Path]:
    files = []
    for path in map(Path, [paths] if isinstance(paths, str | os.PathLike) else paths):
        if not path.exists():
            raise InvalidArgumentError(f"{path} does not exist")
        if not path.is_dir():
            files.append(path)
            continue
        # Spark and macOS put hidden files with the same extension beside the data.
        entries = [entry for entry in path.glob("[!.]*") if entry.suffix.lower() in suffixes]
        entries = [entry for entry in entries if entry not in excluded_files]
        if len(found := sorted({entry.suffix.lower() for entry in entries})) != 1:
            raise InvalidArgumentError(
                f"{path} has files of the formats {found}, expected exactly one of {list(suffixes)}"
            )
        files += sorted(entries, key=lambda file: (_get_numbers(file), file.name))
    return files


def _open_shards(
    vector_paths: list[Path], metadata_paths: list[Path], vector_column: str | None
) -> list[Shard]:
    if metadata_paths and len(metadata_paths) != len(vector_paths):
        raise InvalidArgumentError(
            f"there are {len(metadata_paths)} metadata files, expected {len(vector_paths)}, one per"
            " vector file"
        )
    shards: list[Shard] = []
    for path, metadata_path in itertools.zip_longest(vector_paths, metadata_paths):
        with report_file_errors(path):
            vectors = open_vector_file(path, vector_column)
        metadata = vectors.file if isinstance(vectors, ParquetVectors) else None
        if metadata_path is not None:
            with report_file_errors(metadata_path):
                metadata = ParquetFile(metadata_path)
                _check_pair(vectors, metadata, is_only_pair=len(vector_paths) == 1)
        if vectors.shape[0] == 0:
            continue
        if shards and vectors.shape[1] != (first := shards[0].vectors).shape[1]:
            raise InvalidArgumentError(
                f"{path}: the dimension is {vectors.shape[1]}, expected {first.shape[1]} as in"
                f" {first.path}"
            )
        shards.append(Shard(vectors, metadata))
    if not shards:
        raise InvalidArgumentError(f"the {len(vector_paths)} vector files have no rows")
    return shards


def _check_pair(vectors: VectorFile, metadata: ParquetFile, is_only_pair: bool) -> None:
    # Shards often have equal row counts, so only their names reveal a wrong order.
    numbers, expected = _get_numbers(metadata.path), _get_numbers(vectors.path)
    if not is_only_pair and numbers and expected and numbers[-1] != expected[-1]:
        raise InvalidArgumentError(
            f"the name's last number is {numbers[-1]}, expected {expected[-1]} as in {vectors.path}"
        )
    if metadata.row_count != vectors.shape[0]:
        raise InvalidArgumentError(
            f"the file has {metadata.row_count} rows, expected {vectors.shape[0]} as in"
            f" {vectors.path}"
        )


def _list_metadata_columns(shards: list[Shard]) -> list[str]:
    """Returns the columns that any shard has, except for vectors."""
    columns = (
        name
        for shard in shards
        for name in (shard.metadata.column_types if shard.metadata else ())
        if not PANDAS_INDEX_COLUMN.fullmatch(name) and name != shard.vectors.column
    )
    return list(dict.fromkeys(columns))


def _check_columns(
    shards: list[Shard], id_column: str | None, attribute_columns: Sequence[str]
) -> dict[str, AttributeType]:
    """Returns the attributes' types. pandas saves integers as floats if a value is missing."""
    types: dict[str, AttributeType] = {}
    for shard in shards if id_column or attribute_columns else ():
        with report_file_errors(shard.paths[-1]):
            if shard.metadata is None:
                raise InvalidArgumentError(
                    f"there is no column {id_column or attribute_columns[0]!r}; give Parquet files"
                    " with --metadata"
                )
            if id_column:
                shard.metadata.check_id_column(id_column)
            for name in attribute_columns:
                actual = shard.metadata.get_attribute_type(name)
                if actual is None or actual == (expected := types.setdefault(name, actual)):
                    continue
                if {actual, expected} != {"integer", "float"}:
                    raise InvalidArgumentError(
                        f"column {name!r} has type {actual}, expected {expected} as in earlier"
                        " files"
                    )
                types[name] = "float"
    return {name: types.get(name, "keyword") for name in attribute_columns}
