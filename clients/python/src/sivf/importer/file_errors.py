"""Names the file in the errors of reading it."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa

from sivf.errors import InvalidArgumentError


@contextlib.contextmanager
def report_file_errors(path: Path) -> Iterator[None]:
    """Raises the errors of reading or checking `path` as InvalidArgumentError, naming it."""
    try:
        yield
    except InvalidArgumentError as error:
        raise InvalidArgumentError(f"{path}: {error}") from None
    except (OSError, ValueError, OverflowError, pa.ArrowException) as error:
        raise InvalidArgumentError(
            f"{path}: the file is unreadable, truncated or corrupt: {error}"
        ) from error
