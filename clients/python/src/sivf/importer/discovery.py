"""Finds the data files below directories, each once."""

import logging
import os
import re
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path

from sivf.errors import InvalidArgumentError
from sivf.importer.file_versions import read_file_identity
from sivf.importer.parquet import is_parquet_file
from sivf.importer.shard_names import list_numbers, remove_extension
from sivf.importer.shard_sets import check_shard_sets
from sivf.importer.vector_files import SUFFIXES

# A directory with one of these beside its shards would otherwise be imported in part.
UNSUPPORTED_VECTOR_SUFFIXES = (
    ".npz",
    ".fvecs",
    ".bvecs",
    ".fbin",
    ".f16bin",
    ".u8bin",
    ".i8bin",
    ".arrow",
)
# Spark's summaries and uncommitted output, which `pyarrow.dataset` omits too.
WRITER_FILE_NAMES = ("_SUCCESS", "_metadata", "_common_metadata", "_temporary", "__MACOSX")
# Delta, Hudi, Iceberg and Spark's streams keep files whose rows were deleted or never committed.
TABLE_LOG_PATTERNS = ("_delta_log", ".hoodie", "metadata/*.metadata.json*", "_spark_metadata")
# The paths of backups and unfinished files: a directory that starts with an underscore and is no
# partition, or a name with a backup's suffix.
COPY_PATTERN = re.compile(r"(^|/)_[^/=]*/|\.(bak|old|orig|part|temp|tmp)$|~$", re.IGNORECASE)
# A Parquet file's name that continues after .parquet with neither a number nor a codec.
PARQUET_COPY_PATTERN = re.compile(
    r"\.parquet(?!([-._](\d+|br|brotli|gz|gzip|lz4|snappy|zst|zstd))*$)[^/]+$",
    re.IGNORECASE,
)
MAX_LOGGED_PATH_COUNT = 5

_logger = logging.getLogger(__name__)


def list_files(
    paths: Sequence[Path],
    suffixes: Sequence[str],
    excluded_files: Collection[Path] = (),
    fallback_suffixes: Sequence[str] = (),
    allow_missing_shards: bool = False,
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
    _check_no_repeated_file(files)
    _check_no_enclosing_table(files)
    check_shard_sets(paths, files, allow_missing_shards)
    return files


def _check_no_repeated_file(files: Sequence[Path]) -> None:
    paths_by_identity: dict[object, Path] = {}
    for file in files:
        identity = read_file_identity(file)
        if identity in paths_by_identity:
            raise InvalidArgumentError(
                f"{file} is the same file as {paths_by_identity[identity]}, so its rows would be"
                " imported twice; name only one of them"
            )
        paths_by_identity[identity] = file


def _check_no_enclosing_table(files: Sequence[Path]) -> None:
    """An argument may name a partition of a table, one of its files, or a link to either."""
    paths = (
        path
        for file in files
        if _get_format(file) == ".parquet"
        for path in (Path(os.path.abspath(file)), file.resolve())
    )
    for directory in dict.fromkeys(parent for path in paths for parent in path.parents):
        _check_no_table_log(directory)


def _check_no_table_log(directory: Path) -> None:
    for pattern in TABLE_LOG_PATTERNS:
        if (table_log := next(directory.glob(pattern), None)) is not None:
            raise InvalidArgumentError(
                f"{directory} has {table_log.relative_to(directory)}, so its files may contain"
                " deleted rows; export the table as plain Parquet"
            )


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
    _check_no_table_log(directory)
    entries = sorted(
        directory.iterdir(), key=lambda entry: (list_numbers(remove_extension(entry.name)), entry)
    )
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
    files = [path for path in entries if formats[path] in files_by_format]
    for file in files:
        if COPY_PATTERN.search(file.relative_to(directory).as_posix()) or (
            formats[file] == ".parquet" and PARQUET_COPY_PATTERN.search(file.name)
        ):
            raise InvalidArgumentError(
                f"{file} may be a backup or an unfinished copy of other rows; remove it, or name"
                " the files to import"
            )
    return files


def _get_format(path: Path) -> str:
    suffix = path.suffix.lower()
    if path.match("part-*.json"):  # Spark's name for JSON Lines.
        return ".jsonl"
    return ".parquet" if suffix not in SUFFIXES and is_parquet_file(path) else suffix
