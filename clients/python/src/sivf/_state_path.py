"""Chooses the default state file of `sivf-import`."""

import contextlib
import hashlib
import os
from collections.abc import Iterator, Sequence
from pathlib import Path


@contextlib.contextmanager
def reserve_state_path(collection_name: str, input_paths: Sequence[str]) -> Iterator[Path]:
    """Yields sivf-import-COLLECTION.json, or a name with a hash while other files' import has it.

    An import cancels the job of a state that is not its own. A hidden file names the owner, from
    before the first state is saved until the last is deleted.
    """
    paths = list(map(os.path.abspath, input_paths))
    digest = hashlib.sha256(repr(paths).encode()).hexdigest()[:12]
    common_path = Path(f"sivf-import-{collection_name}.json")
    own_path = common_path.with_suffix(f".{digest}.json")
    owner_path = Path(f".{common_path.stem}.owner")
    if own_path.exists() or not _claim_file(owner_path, digest):
        yield own_path
        return
    try:
        yield common_path
    finally:
        if not common_path.exists():
            owner_path.unlink(missing_ok=True)


def _claim_file(path: Path, owner: str) -> bool:
    with contextlib.suppress(FileExistsError), path.open("x") as file:
        file.write(owner)
    with contextlib.suppress(FileNotFoundError):
        return path.read_text() == owner
    return False
