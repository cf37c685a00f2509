"""Pairs vector files with metadata files by what their paths say about the shard."""

import itertools
import os
import re
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

from sivf.errors import InvalidArgumentError

# The parts of a name that do not identify a shard: Hugging Face's shard count and content hash,
# and Spark's transaction ID, UUID and task attempt.
WRITER_SUFFIX = re.compile(
    r"(?<=\d)[-_]of[-_]\d+(-[0-9a-f]{8,})?"
    r"|(-tid-\d+)?-?[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}(-\d+-\d+(?=[-.]c\d))?"
    r"|[0-9a-f]{32}"
)
# The names of Hugging Face, Spark and Dask, and clip-retrieval and img2dataset.
SHARD_INDEX = re.compile(
    r"(\d+)[-_]of[-_]\d+|^part[-.](\d+)|^(?:img_emb_|text_emb_|metadata_)?(\d+)$"
)


class _ShardKey(NamedTuple):
    """The words and numbers in which a path differs from the other paths of its list."""

    words: tuple[str, ...]
    numbers: tuple[int, ...]


def pair_files(
    vector_paths: Sequence[Path], metadata_paths: Sequence[Path], is_order_explicit: bool
) -> list[Path]:
    """Returns the metadata file of each vector file, or raises InvalidArgumentError.

    Shards often have equal row counts, so only their names reveal a wrong pair. Files are paired
    by position only if `is_order_explicit` and their names have nothing to compare.
    """
    if len(metadata_paths) != len(vector_paths):
        raise InvalidArgumentError(
            f"there are {len(metadata_paths)} metadata files, expected {len(vector_paths)}, one per"
            " vector file"
        )
    paired_paths = _match_names(vector_paths, metadata_paths, is_order_explicit)
    if len(vector_paths) == 1:
        # These paths have no others in their lists to differ from.
        _check_no_better_sibling(vector_paths[0], paired_paths[0])
    for vector_path, metadata_path in zip(vector_paths, paired_paths, strict=True):
        actual, expected = _parse_shard_index(metadata_path), _parse_shard_index(vector_path)
        if None not in (actual, expected) and actual != expected:
            raise InvalidArgumentError(
                f"{metadata_path}: the shard index is {actual}, expected {expected} as in"
                f" {vector_path}"
            )
    return paired_paths


def list_numbers(text: str) -> list[int]:
    return [int(digits) for digits in re.findall(r"[0-9]+", text)]


def _match_names(
    vector_paths: Sequence[Path], metadata_paths: Sequence[Path], is_order_explicit: bool
) -> list[Path]:
    # The writers' suffixes are compared first, since two Spark jobs number their parts alike.
    normalizers: list[Callable[[str], str]] = [str, _remove_writer_suffix]
    for normalize in normalizers:
        vector_keys = _compute_keys(vector_paths, normalize)
        metadata_keys = _compute_keys(metadata_paths, normalize)
        paths_by_key = dict(zip(metadata_keys, metadata_paths, strict=True))
        if sorted(vector_keys) == sorted(paths_by_key):
            return [paths_by_key[key] for key in vector_keys]
    vector_words, metadata_words = (
        {word for key in keys for word in key.words} for keys in (vector_keys, metadata_keys)
    )
    are_numbered = all(any(key.numbers for key in keys) for keys in (vector_keys, metadata_keys))
    if is_order_explicit and not are_numbered and vector_words.isdisjoint(metadata_words):
        return list(metadata_paths)
    path, key = next(
        (path, key)
        for path, key in zip(vector_paths, vector_keys, strict=True)
        if (vector_keys.count(key), metadata_keys.count(key)) != (1, 1)
    )
    raise InvalidArgumentError(
        f"{path}: its shard {' '.join(map(str, key.words + key.numbers))!r} is in the names of"
        f" {vector_keys.count(key)} vector files and {metadata_keys.count(key)} metadata files,"
        " expected 1 of each; give the two files of each pair the same shard index"
    )


def _compute_keys(paths: Sequence[Path], normalize: Callable[[str], str]) -> list[_ShardKey]:
    names = [normalize(os.path.splitext(os.path.abspath(path))[0].lower()) for path in paths]
    word_lists = [re.findall(r"[^\W\d_]+", name) for name in names]
    common_words = set(word_lists[0]).intersection(*word_lists)
    number_lists = list(map(list_numbers, names))
    if len(set(map(len, number_lists))) == 1:
        is_varying = [len(set(column)) > 1 for column in zip(*number_lists, strict=True)]
        number_lists = [list(itertools.compress(numbers, is_varying)) for numbers in number_lists]
    return [
        _ShardKey(tuple(word for word in words if word not in common_words), tuple(numbers))
        for words, numbers in zip(word_lists, number_lists, strict=True)
    ]


def _parse_shard_index(path: Path) -> int | None:
    """Returns None unless the name follows a known scheme."""
    match = SHARD_INDEX.search(path.stem.lower())
    return None if match is None else int("".join(match.groups("")))


def _check_no_better_sibling(vector_path: Path, metadata_path: Path) -> None:
    """Refuses a pair if a file beside one of them has the shard of the other."""
    vector_keys, metadata_keys = map(_compute_sibling_keys, (vector_path, metadata_path))
    actual, expected = metadata_keys.pop(metadata_path), vector_keys.pop(vector_path)
    if actual == expected or not (actual.numbers and expected.numbers):
        return
    for path, key, sibling_keys in (
        (vector_path, expected, metadata_keys),
        (metadata_path, actual, vector_keys),
    ):
        for sibling, sibling_key in sibling_keys.items():
            if sibling_key == key:
                raise InvalidArgumentError(
                    f"{metadata_path} is given for {vector_path}, but the name of {path} matches"
                    f" {sibling}; give the two files of one shard"
                )


def _compute_sibling_keys(path: Path) -> dict[Path, _ShardKey]:
    """Covers `path` and the files beside it whose names differ from its name only in numbers."""

    def remove_numbers(file: Path) -> str:
        return re.sub(r"[0-9]+", "0", _remove_writer_suffix(file.name))

    pattern = remove_numbers(path)
    siblings = [file for file in path.parent.glob("*") if remove_numbers(file) == pattern]
    paths = list({path, *siblings})
    return dict(zip(paths, _compute_keys(paths, _remove_writer_suffix), strict=True))


def _remove_writer_suffix(name: str) -> str:
    return WRITER_SUFFIX.sub("", name)
