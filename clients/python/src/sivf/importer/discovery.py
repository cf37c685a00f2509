"""Finds the files below directories, and the columns that Hive partitions give them."""

import logging
import os
import re
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.dataset as ds

from sivf.errors import InvalidArgumentError
from sivf.importer.parquet import Partition, is_parquet_file
from sivf.importer.shard_names import list_numbers
from sivf.importer.vector_files import SUFFIXES

# A directory with one of these beside its shards would otherwise be imported in part.
UNSUPPORTED_VECTOR_SUFFIXES = (".npz", ".fvecs", ".bvecs", ".fbin", ".u8bin", ".i8bin", ".arrow")
# Spark's summaries and uncommitted output, which `pyarrow.dataset` omits too.
WRITER_FILE_NAMES = ("_SUCCESS", "_metadata", "_common_metadata", "_temporary", "__MACOSX")
# Delta, Hudi and Iceberg keep Parquet files whose rows were deleted or replaced.
TABLE_LOG_PATTERNS = ("_delta_log", ".hoodie", "metadata/*.metadata.json*")
MAX_LOGGED_PATH_COUNT = 5

_logger = logging.getLogger(__name__)


def list_files(
    paths: Sequence[Path],
    suffixes: Sequence[str],
    excluded_files: Collection[Path] = (),
    fallback_suffixes: Sequence[str] = (),
) -> list[Path]:
    """Replaces each directory by the files below it, which must have one of `suffixes`.

    `fallback_suffixes` are also accepted in a directory that has no such file.
    """
    excluded_paths = set(map(os.path.abspath, excluded_files))
    files = []
    visited_directories: dict[Path, Path] = {}
    for path in paths:
        if not path.exists():
            raise InvalidArgumentError(f"{path} does not exist")
        if path.is_dir():
            entries = [
                file
                for file in _walk(path, visited_directories)
                if os.path.abspath(file) not in excluded_paths
            ]
            has_match = any(_get_format(entry) in suffixes for entry in entries)
            accepted_suffixes = suffixes if has_match else [*suffixes, *fallback_suffixes]
            files += _select_data_files(path, entries, accepted_suffixes)
        else:
            files.append(path)
    return files


def read_partitions(files: Sequence[Path]) -> list[Partition]:
    """Returns each file's values of all keys in directories named KEY=VALUE, null where absent.

    The keys include those of the directories that directly enclose all files, so naming a
    partition keeps its column.
    """
    directories = [os.path.dirname(os.path.abspath(file)) for file in files]
    root = Path(os.path.commonpath(directories))
    while "=" in root.name:
        root = root.parent
    relative_paths = [Path(directory).relative_to(root) for directory in directories]
    parts = (part for path in relative_paths for part in path.parts if "=" in part)
    names = list(dict.fromkeys(unquote(part.partition("=")[0]) for part in parts))
    partitioning = ds.HivePartitioning(pa.schema([(name, pa.string()) for name in names]))
    rows = [ds.get_partition_keys(partitioning.parse(f"{path}/")) for path in relative_paths]
    columns = {name: _infer_column([row.get(name) for row in rows]) for name in names}
    return [{name: columns[name][index] for name in names} for index in range(len(files))]


def _infer_column(texts: list[str | None]) -> "pa.Array[Any]":
    """Arrow's own inference would drop the zeros of 007, and read 64-bit integers as strings."""
    column = pa.array(texts, pa.string())
    are_integers = all(re.fullmatch(r"0|-?[1-9][0-9]{0,17}", text) for text in texts if text)
    if column.null_count == len(column):
        return pa.nulls(len(column))
    return column.cast(pa.int64()) if are_integers and "" not in texts else column


def _walk(directory: Path, visited_directories: dict[Path, Path]) -> Iterator[Path]:
    """Yields the files in the order of the numbers in their names, except for hidden files.

    `visited_directories` maps each resolved path to the path under which it was visited.
    """
    if (resolved_path := directory.resolve()) in visited_directories:
        raise InvalidArgumentError(
            f"{directory} is the same directory as {visited_directories[resolved_path]}, so its"
            " rows would be imported twice; name only one of them"
        )
    visited_directories[resolved_path] = directory
    for pattern in TABLE_LOG_PATTERNS:
        if (table_log := next(directory.glob(pattern), None)) is not None:
            raise InvalidArgumentError(
                f"{directory} has {table_log.relative_to(directory)}, so its files may contain"
                " deleted rows; export the table as plain Parquet"
            )
    entries = sorted(directory.iterdir(), key=lambda entry: (list_numbers(entry.stem), entry.name))
    for entry in entries:
        if not entry.name.startswith(".") and entry.name not in WRITER_FILE_NAMES:
            yield from _walk(entry, visited_directories) if entry.is_dir() else [entry]


def _select_data_files(directory: Path, entries: list[Path], suffixes: Sequence[str]) -> list[Path]:
    formats = {entry: _get_format(entry) for entry in entries}
    # The metadata files may share their directory with the vector files.
    data_formats = [*suffixes, *(UNSUPPORTED_VECTOR_SUFFIXES if ".npy" in suffixes else ())]
    files_by_format = {suffix: path for path, suffix in formats.items() if suffix in data_formats}
    if len(files_by_format) != 1:
        examples = ", ".join(map(str, [*files_by_format.values()] or entries[:1])) or "none"
        raise InvalidArgumentError(
            f"{directory} has files of the formats {sorted(files_by_format or {*formats.values()})}"
            f" ({examples}), expected exactly one of {list(suffixes)}"
        )
    if ignored := [path for path in entries if formats[path] not in (*data_formats, *SUFFIXES)]:
        _logger.warning(
            "Ignoring %d files below %s that are not %s files, such as %s",
            len(ignored),
            directory,
            *files_by_format,
            ", ".join(map(str, ignored[:MAX_LOGGED_PATH_COUNT])),
        )
    return [path for path in entries if formats[path] in files_by_format]


def _get_format(path: Path) -> str:
    suffix = path.suffix.lower()
    return ".parquet" if suffix not in SUFFIXES and is_parquet_file(path) else suffix
