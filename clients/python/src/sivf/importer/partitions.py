"""The columns that directories named KEY=VALUE give the files below them."""

import os
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from urllib.parse import unquote

import pyarrow as pa

from sivf.importer import text_values
from sivf.importer.parquet import ColumnSource
from sivf.types import AttributeType

HIVE_NULL = "__HIVE_DEFAULT_PARTITION__"

Partition = dict[str, str | None]


class PartitionColumns(ColumnSource):
    """The constant columns in the names of a file's directories."""

    is_text = True

    def __init__(self, path: Path, row_count: int, partition: Partition) -> None:
        self.path = path
        self.row_count = row_count
        self.column_types = dict.fromkeys(partition, pa.string())
        self._partition = partition

    def list_attribute_types(self, name: str) -> tuple[AttributeType, ...]:
        self.get_column_type(name)
        if (text := self._partition[name]) is None:
            return text_values.ATTRIBUTE_TYPES
        types = text_values.list_fitting_types(pa.array([text]))
        return types if "integer" in types else ("keyword",)

    def read_tables(self, columns: Sequence[str], row_count: int) -> Iterator[pa.Table]:
        values = {name: pa.scalar(self._partition[name], pa.string()) for name in columns}
        for begin in range(0, self.row_count, row_count):
            size = min(row_count, self.row_count - begin)
            yield pa.table({name: pa.repeat(value, size) for name, value in values.items()})


def read_partitions(arguments: Sequence[Path], files: Sequence[Path]) -> list[Partition]:
    """Returns each file's values of the dataset's keys, None where absent.

    These are the keys below the directory that contains all `arguments`, and those of the
    partitions that directly enclose it, so naming a partition, or a link to one, keeps its
    column.
    """
    if not files:
        return []
    directories = [os.path.abspath(path if path.is_dir() else path.parent) for path in arguments]
    root = _leave_partitions(Path(os.path.commonpath(directories)))
    real_root = _leave_partitions(
        Path(os.path.commonpath(list(map(os.path.realpath, directories))))
    )
    partitions = []
    for file in files:
        real_directory = file.resolve().parent
        is_below_root = real_directory.is_relative_to(real_root)
        base = real_root if is_below_root else _leave_partitions(real_directory)
        real_names = real_directory.relative_to(base).parts
        partitions.append(
            _parse_names([*real_names, *_get_directory(file).relative_to(root).parts])
        )
    keys = dict.fromkeys(key for partition in partitions for key in partition)
    return [keys | partition for partition in partitions]


def read_path_partition(file: Path) -> Partition:
    """Returns the values of all keys in the path of `file`, also with its links resolved."""
    directory = _get_directory(file)
    return _parse_names(
        [*file.resolve().parent.parts, *directory.resolve().parts, *directory.parts]
    )


def _leave_partitions(directory: Path) -> Path:
    while "=" in directory.name:
        directory = directory.parent
    return directory


def _get_directory(file: Path) -> Path:
    return Path(os.path.abspath(file)).parent


def _parse_names(directory_names: Iterable[str]) -> Partition:
    pairs = (name.split("=", 1) for name in directory_names if "=" in name)
    return {unquote(key): None if value == HIVE_NULL else unquote(value) for key, value in pairs}
