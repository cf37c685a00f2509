"""Checks that names such as train-00001-of-00003 form complete sets of shards."""

import os
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

from sivf.errors import InvalidArgumentError
from sivf.importer.shard_names import list_words, remove_extension

# Hugging Face appends a hash of each shard's content to the count.
SHARD_NAME = re.compile(
    r"(?P<prefix>.*?)(?<![0-9])(?P<index>[0-9]{1,9})(?P<total>[-_.]?of[-_.]?(?P<count>[0-9]{1,9}))"
    r"(?![0-9])(-[0-9a-f]{8,})?(?P<suffix>.*)",
    re.IGNORECASE,
)


class _Shard(NamedTuple):
    path: Path
    name: re.Match[str]
    shard_index: int
    shard_count: int

    @property
    def set_key(self) -> tuple[Path, str, str]:
        return self.path.parent, self.name["prefix"], self.name["suffix"]


def check_shard_sets(
    arguments: Sequence[Path], files: Sequence[Path], allow_missing_shards: bool
) -> None:
    """Raises InvalidArgumentError if `files`, found at `arguments`, mix sets or lack a shard.

    A shard is a file or a directory. One argument may name any shard. Several may omit only
    shards that exist, since a shell's glob omits those that do not.
    """
    if not files:
        return
    root = Path(os.path.commonpath(list(map(os.path.abspath, arguments))))
    shards = _parse_shards(_list_entries(root, files))
    _check_no_mixed_sets(shards)
    if allow_missing_shards:
        return
    named_shards = _parse_shards(_list_entries(root, arguments))
    named_sets = {(shard.set_key, shard.shard_count) for shard in named_shards}
    file_kinds = set(map(_remove_digits, files))
    for directory in {shard.path.parent for shard in named_shards}:
        shards += [
            shard
            for shard in _parse_shards(directory.iterdir())
            if (shard.set_key, shard.shard_count) in named_sets
            and _has_data(shard.path, file_kinds)
        ]
    _check_no_missing_shard(shards)


def _remove_digits(path: Path) -> str:
    return re.sub("[0-9]", "", path.name)


def _has_data(path: Path, file_kinds: set[str]) -> bool:
    """A failed writer leaves a shard's directory without its file, which a glob then omits."""
    return not path.is_dir() or any(_remove_digits(file) in file_kinds for file in path.rglob("*"))


def _list_entries(root: Path, paths: Sequence[Path]) -> set[Path]:
    """Returns those of `paths` and their ancestors that are below `root`."""
    absolute_paths = (Path(os.path.abspath(path)) for path in paths)
    entries = {entry for path in absolute_paths for entry in (path, *path.parents)}
    return entries - {root, *root.parents}


def _parse_shards(paths: Iterable[Path]) -> list[_Shard]:
    return [
        _Shard(path, name, int(name["index"]), int(name["count"]))
        for path in sorted(paths)
        if (name := SHARD_NAME.fullmatch(path.name)) and int(name["index"]) <= int(name["count"])
    ]


def _check_no_mixed_sets(shards: list[_Shard]) -> None:
    first_shards: dict[object, _Shard] = {}
    for shard in shards:
        other = first_shards.setdefault(shard.set_key, shard)
        if other.shard_count == shard.shard_count:
            other = first_shards.setdefault((shard.set_key, shard.shard_index), shard)
        if other is not shard:
            raise InvalidArgumentError(
                f"{shard.path} and {other.path} belong to different sets of shards, so rows may be"
                " imported twice; remove the outdated set, or name the files of one set"
            )


def _check_no_missing_shard(shards: list[_Shard]) -> None:
    sets: dict[object, dict[int, _Shard]] = defaultdict(dict)
    for shard in shards:
        sets[shard.set_key, shard.shard_count][shard.shard_index] = shard
    # A set may span directories, or its names may differ in further numbers, such as a time.
    incomplete_sets: dict[object, list[_Shard]] = defaultdict(list)
    for shards_by_index in sets.values():
        members = list(shards_by_index.values())
        if _find_missing_index(members) is not None:
            name = members[0].name
            words = list_words(remove_extension(f"{name['prefix']} {name['suffix']}"))
            incomplete_sets[members[0].shard_count, *words] += members
    for members in incomplete_sets.values():
        if (index := _find_missing_index(members)) is None:
            continue
        shard = next(s for s in members if index not in sets[s.set_key, s.shard_count])
        name = shard.name
        missing_name = f"{name['prefix']}{index:0{len(name['index'])}}{name['total']}"
        raise InvalidArgumentError(
            f"the shard {missing_name} is missing beside {shard.path}; add it, or pass"
            " --allow-missing-shards to import the others"
        )


def _find_missing_index(shards: list[_Shard]) -> int | None:
    """Returns the first index that occurs less often than another. Indexes start at 0 or 1."""
    occurrence_counts = Counter(shard.shard_index for shard in shards)
    shard_count, expected_count = shards[0].shard_count, max(occurrence_counts.values())
    first_index = int(0 not in occurrence_counts and shard_count in occurrence_counts)
    indexes = range(first_index, first_index + shard_count)
    return next((index for index in indexes if occurrence_counts[index] < expected_count), None)
