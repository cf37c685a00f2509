"""Detects that an input file changed after the import first read it."""

import os
from pathlib import Path
from typing import NamedTuple

from sivf.errors import InvalidArgumentError


class FileVersion(NamedTuple):
    path: str  # Absolute.
    resolved_path: str
    byte_count: int
    modification_time_ns: int
    # Shows a replacement that has the former size and modification time.
    status_change_time_ns: int

    def check_unchanged(self) -> None:
        if not os.path.exists(self.path) or read_file_version(self.path) != self:
            raise InvalidArgumentError(f"{self.path} was modified during the import")


def read_file_version(path: Path | str) -> FileVersion:
    """Must precede the first read of the file."""
    status = os.stat(path)
    return FileVersion(
        str(Path(path).absolute()),
        os.path.realpath(path),
        status.st_size,
        status.st_mtime_ns,
        status.st_ctime_ns,
    )


def read_file_identity(path: Path) -> tuple[int, object]:
    """Returns a value that is equal for all links to one file."""
    status = path.stat()
    # Some network file systems have no inode numbers.
    return status.st_dev, status.st_ino or path.resolve()
