"""Pairs vector files with their metadata, and reads them as rows."""

import dataclasses
import datetime
import functools
import itertools
import os
import re
import zoneinfo
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from sivf._containers import list_values
from sivf._validation import MAX_ID, convert_path, convert_vectors
from sivf.errors import InvalidArgumentError
from sivf.importer.attribute_columns import (
    check_inferred_type,
    infer_attribute_type,
    read_attribute_column,
)
from sivf.importer.discovery import list_files
from sivf.importer.export_description import ExportDescription
from sivf.importer.file_errors import report_file_errors
from sivf.importer.file_versions import FileVersion, read_file_version
from sivf.importer.parquet import ColumnSource, ParquetFile, convert_id_column, is_parquet_file
from sivf.importer.partitions import (
    Partition,
    PartitionColumns,
    read_partitions,
    read_path_partition,
)
from sivf.importer.shard_names import pair_files
from sivf.importer.text_tables import (
    CSV_DELIMITERS,
    JSON_LINES_SUFFIXES,
    TEXT_SUFFIXES,
    CsvFile,
    JsonLinesFile,
)
from sivf.importer.text_values import ATTRIBUTE_TYPES
from sivf.importer.vector_files import (
    SUFFIXES,
    Hdf5Vectors,
    ParquetVectors,
    VectorFile,
    check_distinct_storage,
    open_vector_file,
)
from sivf.types import AttributeType, AttributeValue, Metric, Rows

Paths = str | os.PathLike[str] | Sequence[str | os.PathLike[str]]

DEFAULT_ID_COLUMN = "id"
PANDAS_INDEX_COLUMN = re.compile(r"__index_level_\d+__")
METRICS_BY_DISTANCE: dict[str, Metric] = {"euclidean": "l2", "angular": "cosine", "dot": "dot"}


@dataclass(frozen=True)
class Shard:
    vectors: VectorFile
    metadata: ColumnSource | None  # The columns of IDs and attributes; may be the vector file.
    partitions: list[PartitionColumns]
    # All keys in its paths. Those above the dataset are columns only if they are asked for.
    path_partition: PartitionColumns
    versions: list[FileVersion]  # Of its files, from before they were first read.
    metadata_columns: frozenset[str] = frozenset()  # Those in the `metadata` of any shard.

    @property
    def row_count(self) -> int:
        return self.vectors.shape[0]

    @property
    def paths(self) -> list[Path]:
        metadata_paths = [self.metadata.path] if self.metadata else []
        return list(dict.fromkeys([self.vectors.path, *metadata_paths]))

    @property
    def sources(self) -> list[ColumnSource]:
        """In the order of precedence for a column that several have."""
        vector_file = self.vectors.file if isinstance(self.vectors, ParquetVectors) else None
        return list(dict.fromkeys(filter(None, [self.metadata, vector_file, *self.partitions])))

    def find_source(self, column: str) -> ColumnSource | None:
        sources = [*self.sources, self.path_partition]
        if self.metadata and self.metadata.omits_empty_columns and column in self.metadata_columns:
            sources = [self.metadata, *self.partitions, self.path_partition]
        return next((source for source in sources if column in source.column_types), None)

    def get_source(self, column: str) -> ColumnSource:
        """If no source has `column`, returns one whose methods raise an error that names it."""
        source = self.find_source(column) or next(iter(self.sources), None)
        if source is None:
            raise InvalidArgumentError(
                f"{self.vectors.path}: there is no column {column!r}; give files that have it with"
                " --metadata"
            )
        return source

    def check_unchanged(self) -> None:
        for version in self.versions:
            version.check_unchanged()


@dataclass(frozen=True)
class Dataset:
    """Shards of one dimension, each with at least one row. Made by `open_dataset`."""

    shards: list[Shard]
    id_column: str | None
    first_id: int | None  # Without either, the IDs count from 0.
    attribute_types: dict[str, AttributeType]
    has_default_attributes: bool = True
    typed_columns: frozenset[str] = frozenset()  # The caller gave their types.
    time_zone: datetime.tzinfo | None = None  # Of the timestamps without an offset.

    @property
    def dimension(self) -> int:
        return self.shards[0].vectors.shape[1]

    @property
    def row_count(self) -> int:
        return sum(shard.row_count for shard in self.shards)

    def get_metric(self) -> Metric | None:
        """Returns the metric that the files state, if any."""
        metrics = sorted({export.metric for export in _list_export_descriptions(self.shards)})
        if len(metrics) > 1:
            raise InvalidArgumentError(
                f"the files are exports with the metrics {metrics}; choose one with --metric"
            )
        if metrics:
            return metrics[0]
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

    def apply_schema(self, schema: Mapping[str, AttributeType]) -> "Dataset":
        """Returns the dataset for a collection with the attributes `schema`; none if it is new.

        A declared type replaces the inferred one, and a declared key of an enclosing partition
        becomes a column. Raises InvalidArgumentError if an undeclared column's type is ambiguous,
        or a given type is not the declared one.
        """
        for name in sorted(self.typed_columns & schema.keys()):
            if self.attribute_types[name] != schema[name]:
                raise InvalidArgumentError(
                    f"--type is {name}={self.attribute_types[name]}, but the collection declares"
                    f" the type {schema[name]}, which cannot change"
                )
        types = {name: schema.get(name, value) for name, value in self.attribute_types.items()}
        for name in schema if self.has_default_attributes else ():
            if any(name in shard.path_partition.column_types for shard in self.shards):
                types[name] = schema[name]
        for name, attribute_type in types.items():
            if name not in schema and name not in self.typed_columns:
                sources = [shard.find_source(name) for shard in self.shards]
                check_inferred_type(sources, name, attribute_type)
        return dataclasses.replace(self, attribute_types=types)

    def read_batches(
        self, batch_rows: int, skipped_batch_count: int = 0
    ) -> Iterator[tuple[Shard, int, Rows]]:
        """Yields each batch with its shard and its first row's index there.

        A batch has `batch_rows` rows, unless it is the last of its shard. Raises
        InvalidArgumentError if a file has changed since the dataset was opened.
        """
        first_id = self.first_id or 0
        for shard in self.shards:
            first_rows = range(0, shard.row_count, batch_rows)
            if skipped_batch_count < len(first_rows):
                batches = self._read_shard(shard, first_rows, first_id, skipped_batch_count)
                for first_row in first_rows[skipped_batch_count:]:
                    try:
                        rows = next(batches)
                    finally:
                        # A change also explains any error of the read.
                        shard.check_unchanged()
                    yield shard, first_row, rows
                next(batches, None)
            skipped_batch_count = max(skipped_batch_count - len(first_rows), 0)
            first_id += shard.row_count

    def _read_shard(
        self, shard: Shard, first_rows: range, first_id: int, skipped_batch_count: int
    ) -> Iterator[Rows]:
        columns: dict[ColumnSource, list[str]] = {}
        for name in self.attribute_types:
            if source := shard.find_source(name):
                columns.setdefault(source, []).append(name)
        attribute_columns = {source: list(names) for source, names in columns.items()}
        id_sources = self._find_id_sources(shard)
        for name, sources in id_sources.items():
            for source in sources:
                columns.setdefault(source, []).append(name)
        matrices = shard.vectors.read_batches(first_rows.step)
        matrices = itertools.islice(matrices, skipped_batch_count, None)
        readers = {
            source: itertools.islice(
                source.read_tables(names, first_rows.step), skipped_batch_count, None
            )
            for source, names in columns.items()
        }
        for first_row in first_rows[skipped_batch_count:]:
            with report_file_errors(shard.vectors.path):
                vectors = convert_vectors(next(matrices), first_row)
            tables = {}
            for source, reader in readers.items():
                with report_file_errors(source.path):
                    tables[source] = next(reader)
            ids = np.arange(len(vectors), dtype=np.uint64) + np.uint64(first_id + first_row)
            for name, sources in id_sources.items():
                id_tables = {source: tables[source] for source in sources}
                if name == self.id_column:
                    ids = _read_ids(id_tables, name, first_row, convert_id_column)
                else:
                    _read_ids(id_tables, name, first_row, _convert_to_texts)
            attributes: list[dict[str, AttributeValue]] = []
            if self.attribute_types:
                attributes = self._merge_attributes(tables, attribute_columns, first_row, len(ids))
            yield Rows(ids, vectors, attributes)
        # A suspended reader would close its file in a finalizer, which ignores KeyboardInterrupt.
        with report_file_errors(shard.vectors.path):
            next(matrices, None)
        for source, reader in readers.items():
            with report_file_errors(source.path):
                next(reader, None)

    def _find_id_sources(self, shard: Shard) -> dict[str, list[ColumnSource]]:
        """Returns the files of the ID column, and of an attribute `id` that shows their row order.

        An ID column in both files shows the order by itself.
        """

        def list_files_with(name: str) -> list[ColumnSource]:
            return [source for source in shard.sources if name in source.column_types]

        id_sources = {}
        if self.id_column:
            id_sources[self.id_column] = list_files_with(self.id_column) or [shard.path_partition]
            if len(id_sources[self.id_column]) > 1:
                return id_sources
        for name in self.attribute_types:
            if name.lower() == DEFAULT_ID_COLUMN and len(sources := list_files_with(name)) > 1:
                id_sources[name] = sources
        return id_sources

    def _merge_attributes(
        self,
        tables: dict[ColumnSource, pa.Table],
        columns: dict[ColumnSource, list[str]],
        first_row: int,
        row_count: int,
    ) -> list[dict[str, AttributeValue]]:
        rows: list[dict[str, AttributeValue]] = [{} for _ in range(row_count)]
        for source, names in columns.items():
            for name in names:
                attribute_type = self.attribute_types[name]
                values = read_attribute_column(
                    source,
                    tables[source],
                    name,
                    attribute_type,
                    first_row,
                    is_type_given=name in self.typed_columns,
                    time_zone=self.time_zone,
                )
                for row, value in zip(rows, values, strict=True):
                    if value is not None:
                        row[name] = value
        return rows


def _convert_to_texts(table: pa.Table, column: str, _first_row: int) -> NDArray[Any]:
    """Equates the forms in which file formats store one ID: 7, 007 and 7.0, or empty and null."""
    texts = ("" if value is None else str(value) for value in list_values(table[column]))
    return np.array([re.sub(r"^0*(\d+)(\.0*)?$", r"\1", text) for text in texts], object)


def _read_ids(
    tables: dict[ColumnSource, pa.Table],
    column: str,
    first_row: int,
    convert_column: Callable[[pa.Table, str, int], NDArray[Any]],
) -> NDArray[Any]:
    """Verifies the pairing of rows if both the vector file and the metadata file have IDs."""
    id_arrays = []
    for source, table in tables.items():
        with report_file_errors(source.path):
            id_arrays.append(ids := convert_column(table, column, first_row))
            if (is_unequal := ids != id_arrays[0]).any():
                row = is_unequal.argmax()
                raise InvalidArgumentError(
                    f"row {first_row + row} has the ID {ids[row]}, expected {id_arrays[0][row]} as"
                    f" in {next(iter(tables)).path}; both files must have the same row order"
                )
    return id_arrays[0]


def open_dataset(
    vector_paths: Paths,
    metadata_paths: Paths = (),
    *,
    vector_column: str | None = None,
    id_column: str | None = None,
    first_id: int | None = None,
    attribute_columns: Sequence[str] | None = None,
    allow_missing_shards: bool = False,
    attribute_types: Mapping[str, AttributeType] | None = None,
    time_zone: str | None = None,
) -> Dataset:
    """Reads the files' headers. Raises InvalidArgumentError if they do not fit together.

    Args:
        vector_paths: Files, or directory trees of them, which are ordered by their names' numbers.
            Directories named KEY=VALUE add the column KEY.
        metadata_paths: One Parquet, CSV or JSON Lines file per vector file, with the same
            shard index in its name and the same rows in the same order.
        vector_column: Default: a Parquet file's only list of numbers, or HDF5's dataset `train`.
        id_column: Default: `id` in any letter case, if that column exists and `first_id` is None.
        first_id: The first of consecutive IDs.
        attribute_columns: Default: all columns but those of the vectors and the IDs.
        allow_missing_shards: Accept names such as train-00000-of-00003 without their whole set.
        attribute_types: The types of some attribute columns. The others are inferred.
        time_zone: The IANA name, such as UTC, of the zone of timestamps without an offset.
    """
    if id_column == "":
        raise InvalidArgumentError("--id-column is empty, expected the name of a column")
    vector_arguments, metadata_arguments = _list_paths(vector_paths), _list_paths(metadata_paths)
    find_files = functools.partial(list_files, allow_missing_shards=allow_missing_shards)
    metadata_files = find_files(metadata_arguments, [".parquet"], fallback_suffixes=TEXT_SUFFIXES)
    vector_files = find_files(vector_arguments, SUFFIXES, excluded_files=metadata_files)
    if metadata_files:
        is_order_explicit = (vector_files, metadata_files) == (vector_arguments, metadata_arguments)
        metadata_files = pair_files(vector_files, metadata_files, is_order_explicit)
    partition_lists = [
        read_partitions(metadata_arguments, metadata_files),
        read_partitions(vector_arguments, vector_files),
    ]
    given_types = attribute_types or {}
    requested_columns = list(filter(None, [id_column, *(attribute_columns or ()), *given_types]))
    shards = _open_shards(
        vector_files, metadata_files, partition_lists, vector_column, requested_columns
    )
    columns = _list_metadata_columns(shards)
    if first_id is not None:
        max_first_id = MAX_ID + 1 - sum(shard.row_count for shard in shards)
        if id_column is not None:
            raise InvalidArgumentError("--id-column and --first-id are set, expected at most one")
        if not 0 <= first_id <= max_first_id:
            raise InvalidArgumentError(f"--first-id is {first_id}, expected 0 to {max_first_id}")
    elif id_column is None:
        id_column = _find_id_column(shards)
    for shard in shards if id_column else ():
        id_files = (source for source in shard.sources if id_column in source.column_types)
        source = next(id_files, None) or shard.get_source(id_column or "")
        with report_file_errors(source.path):
            source.check_id_column(id_column or "")
        # The other file of a pair may have a stale pandas index.
        for source in shard.sources:
            if id_column in source.column_types:
                with report_file_errors(source.path):
                    source.get_column_type(id_column or "")
    has_default_attributes = attribute_columns is None
    if attribute_columns is None:
        attribute_columns = [name for name in columns if name != id_column]
    zone = None if time_zone is None else _load_time_zone(time_zone)
    types = _choose_attribute_types(shards, attribute_columns, given_types, zone is not None)
    return Dataset(
        shards, id_column, first_id, types, has_default_attributes, frozenset(given_types), zone
    )


def _choose_attribute_types(
    shards: list[Shard],
    columns: Sequence[str],
    given_types: Mapping[str, AttributeType],
    has_time_zone: bool,
) -> dict[str, AttributeType]:
    for name, attribute_type in given_types.items():
        if name not in columns or attribute_type not in ATTRIBUTE_TYPES:
            raise InvalidArgumentError(
                f"--type is {name}={attribute_type}, expected one of the attribute columns"
                f" {list(columns)} and one of the types {list(ATTRIBUTE_TYPES)}"
            )
        for source in _list_sources(shards, name):
            with report_file_errors(source.path):
                source.check_attribute_column(name)
    return {
        name: given_types.get(name)
        or infer_attribute_type(_list_sources(shards, name), name, has_time_zone)
        for name in columns
    }


def _load_time_zone(name: str) -> datetime.tzinfo:
    try:
        # UTC needs no time zone database.
        return datetime.UTC if name.upper() == "UTC" else zoneinfo.ZoneInfo(name)
    except (zoneinfo.ZoneInfoNotFoundError, ValueError, OSError):
        raise InvalidArgumentError(
            f"--time-zone is {name!r}, expected an IANA name such as UTC or Europe/Berlin"
        ) from None


def _list_sources(shards: list[Shard], column: str) -> list[ColumnSource]:
    """Omits the shards whose format stores no trace of a column without values."""
    sources = [shard.get_source(column) for shard in shards]
    return [
        source
        for source in sources
        if column in source.column_types or not source.omits_empty_columns
    ] or sources


def _list_export_descriptions(shards: list[Shard]) -> list[ExportDescription]:
    sources = (source for shard in shards for source in shard.sources)
    return [source.export_description for source in sources if source.export_description]


def _find_id_column(shards: list[Shard]) -> str | None:
    stated_names = sorted({export.id_column for export in _list_export_descriptions(shards)})
    columns = (name for shard in shards for source in shard.sources for name in source.column_types)
    names = [name for name in dict.fromkeys(columns) if name.lower() == DEFAULT_ID_COLUMN]
    # The column `id` of an export may be an attribute.
    names = stated_names or names
    if len(names) > 1:
        raise InvalidArgumentError(
            f"the files have the ID columns {names}, expected one; select it with --id-column"
        )
    for file in (shard.vectors for shard in shards if not names):
        with report_file_errors(file.path):
            id_dataset = file.find_id_dataset() if isinstance(file, Hdf5Vectors) else None
        if id_dataset is not None:
            raise InvalidArgumentError(
                f"{file.path} has the dataset {id_dataset!r}, but IDs are not read from HDF5; give"
                " them with --metadata, or --first-id for consecutive IDs"
            )
    return names[0] if names else None


def _list_paths(paths: Paths) -> list[Path]:
    if isinstance(paths, set | frozenset):
        raise InvalidArgumentError("the paths are a set, which has no order; expected a sequence")
    return list(map(convert_path, [paths] if isinstance(paths, str | os.PathLike) else paths))


def _open_shards(
    vector_paths: list[Path],
    metadata_paths: list[Path],
    partition_lists: list[list[Partition]],
    vector_column: str | None,
    requested_columns: Sequence[str],
) -> list[Shard]:
    shards: list[Shard] = []
    empty_file_versions: list[FileVersion] = []
    for index, path in enumerate(vector_paths):
        with report_file_errors(path):
            versions = list(map(read_file_version, [path, *metadata_paths[index : index + 1]]))
            vectors = open_vector_file(path, vector_column)
        if isinstance(vectors, Hdf5Vectors):
            versions.append(vectors.storage.version)
        metadata: ColumnSource | None = (
            vectors.file if isinstance(vectors, ParquetVectors) else None
        )
        if metadata_paths:
            with report_file_errors(metadata_paths[index]):
                metadata = _open_metadata(metadata_paths[index], vectors, requested_columns)
        if vectors.shape[0] == 0:
            empty_file_versions += versions
            continue
        if shards and vectors.shape[1] != (first := shards[0].vectors).shape[1]:
            raise InvalidArgumentError(
                f"{path}: the dimension is {vectors.shape[1]}, expected {first.shape[1]} as in"
                f" {first.path}"
            )
        path_keys = read_path_partition(path)
        if metadata_paths:
            metadata_keys = read_path_partition(metadata_paths[index])
            with report_file_errors(metadata_paths[index]):
                _check_equal_partitions(metadata_keys, path_keys, path)
            path_keys |= metadata_keys
        partitions = [partition_list[index] for partition_list in partition_lists if partition_list]
        columns = [PartitionColumns(path, vectors.shape[0], keys) for keys in partitions if keys]
        path_partition = PartitionColumns(path, vectors.shape[0], path_keys)
        shards.append(Shard(vectors, metadata, columns, path_partition, versions))
    if not shards:
        raise InvalidArgumentError(f"the {len(vector_paths)} vector files have no rows")
    _check_one_vector_column(shards)
    check_distinct_storage([shard.vectors for shard in shards])
    shards[-1].versions.extend(empty_file_versions)
    columns_of_metadata = frozenset(
        name for shard in shards if shard.metadata for name in shard.metadata.column_types
    )
    return [dataclasses.replace(shard, metadata_columns=columns_of_metadata) for shard in shards]


def _check_one_vector_column(shards: list[Shard]) -> None:
    """Each Parquet file detects its own, and different columns may come from different models."""
    files = [shard.vectors for shard in shards if isinstance(shard.vectors, ParquetVectors)]
    for file in files:
        if file.column != files[0].column:
            raise InvalidArgumentError(
                f"{file.path}: the vector column is {file.column!r}, expected {files[0].column!r}"
                f" as in {files[0].path}; import the files separately"
            )


def _check_equal_partitions(actual: Partition, expected: Partition, vector_path: Path) -> None:
    """Pairing by name ignores a key whose value is equal in all files of a list."""
    for key in sorted(actual.keys() & expected.keys()):
        if actual[key] != expected[key]:
            raise InvalidArgumentError(
                f"the partition is {key}={actual[key]}, expected {key}={expected[key]} as in"
                f" {vector_path}"
            )


def _open_metadata(
    path: Path, vectors: VectorFile, requested_columns: Sequence[str]
) -> ColumnSource:
    metadata: ColumnSource
    if path.suffix.lower() == ".parquet" or is_parquet_file(path):
        metadata = ParquetFile(path)
    elif path.suffix.lower() in CSV_DELIMITERS:
        metadata = CsvFile(path, vectors.shape[0], requested_columns)
    elif path.suffix.lower() in (*JSON_LINES_SUFFIXES, ".json"):
        metadata = JsonLinesFile(path)
    else:
        raise InvalidArgumentError(
            f"the extension is {path.suffix!r}, expected one of {('.parquet', *TEXT_SUFFIXES)}"
        )
    if metadata.row_count != vectors.shape[0]:
        raise InvalidArgumentError(
            f"the file has {metadata.row_count} rows, expected {vectors.shape[0]} as in"
            f" {vectors.path}"
        )
    return metadata


def _list_metadata_columns(shards: list[Shard]) -> list[str]:
    """Returns the columns that any shard has, except for vectors."""
    columns = (
        name
        for shard in shards
        for source in shard.sources
        for name in source.column_types
        if not _is_pandas_index(source, name)
        and (name != shard.vectors.column or _has_scalar_type(source, name))
    )
    return list(dict.fromkeys(columns))


def _is_pandas_index(source: ColumnSource, column: str) -> bool:
    export = source.export_description
    is_exported = export is not None and column in export.attributes
    return not is_exported and PANDAS_INDEX_COLUMN.fullmatch(column) is not None


def _has_scalar_type(source: ColumnSource, column: str) -> bool:
    try:
        return not source.list_attribute_types(column)[0].endswith("[]")
    except InvalidArgumentError:
        return False
