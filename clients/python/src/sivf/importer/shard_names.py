"""Pairs vector files with metadata files by what their paths say about the shard."""

import glob
import itertools
import operator
import os
import re
from collections import Counter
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
# Any other text after the last dot may identify the shard, as in part.10.
EXTENSION = re.compile(r"\.(npy|parquet|parq|pq|hdf5|h5|csv|tsv|jsonl?|ndjson)$", re.IGNORECASE)
MAX_REORDERED_NUMBER_COUNT = 5
# A number, with the word that directly precedes it, if any.
LABELED_NUMBER = re.compile(r"(?:([^\W\d_]+)[-_.=/ ]?)?([0-9]+)")
# A number that may identify a shard, unlike the version in emb_v2.
SHARD_NUMBER = re.compile(r"(?<![0-9])(?<!^v)(?<![\W_]v)[0-9]+")


class _ShardKey(NamedTuple):
    """The words and numbers in which a path differs from the other paths of its list."""

    words: tuple[str, ...]
    numbers: tuple[int, ...]


class _ShardKeys(NamedTuple):
    keys: list[_ShardKey]
    labels: list[str]  # Of the keys' numbers. Empty if the paths have unequal numbers of them.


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
    # The keys omit the numbers that all paths of a list share.
    _check_no_better_sibling(vector_paths[0], paired_paths[0], is_exact=False)
    if len(vector_paths) == 1:
        _check_no_better_sibling(vector_paths[0], paired_paths[0], is_exact=True)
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


def list_words(text: str) -> list[str]:
    return re.findall(r"[^\W\d_]+", text)


def remove_extension(name: str) -> str:
    return EXTENSION.sub("", name)


def _match_names(
    vector_paths: Sequence[Path], metadata_paths: Sequence[Path], is_order_explicit: bool
) -> list[Path]:
    # The writers' suffixes are compared first, since two Spark jobs number their parts alike.
    normalizers: list[Callable[[str], str]] = [str, _remove_writer_suffix]
    for normalize in normalizers:
        vector_keys, vector_labels = _compute_keys(vector_paths, normalize)
        metadata_keys, metadata_labels = _compute_keys(metadata_paths, normalize)
        orders = _list_number_orders(vector_labels, metadata_labels)
        pairings = []
        for order in orders:
            keys = [_reorder_numbers(key, order) for key in metadata_keys]
            paths_by_key = dict(zip(keys, metadata_paths, strict=True))
            if sorted(vector_keys) == sorted(paths_by_key):
                pairings.append([paths_by_key[key] for key in vector_keys])
        if is_order_explicit and list(metadata_paths) in pairings:
            return list(metadata_paths)
        # Labels override the positions only if every number has a shared label. This also holds
        # for an explicit order, since a shell's glob expansion matches by position.
        if pairings and ("" in vector_labels or sorted(vector_labels) != sorted(metadata_labels)):
            paths_by_key = dict(zip(metadata_keys, metadata_paths, strict=True))
            if sorted(vector_keys) == sorted(paths_by_key):
                pairings.append([paths_by_key[key] for key in vector_keys])
        if any(pairing != pairings[0] for pairing in pairings):
            raise InvalidArgumentError(
                f"the numbers in {vector_paths[-1]} follow the words {vector_labels}, and those in"
                f" {metadata_paths[-1]} follow {metadata_labels}, so several pairings match; use"
                " the same word before each number, import one pair at a time, or name the files"
                " one by one, in an order that no common word contradicts"
            )
        if pairings:
            return pairings[0]
        metadata_keys = [_reorder_numbers(key, orders[0]) for key in metadata_keys]
    vector_words, metadata_words = (
        {word for key in keys for word in key.words} for keys in (vector_keys, metadata_keys)
    )
    are_numbered = all(any(key.numbers for key in keys) for keys in (vector_keys, metadata_keys))
    if is_order_explicit and not are_numbered and vector_words.isdisjoint(metadata_words):
        if _match_word_sequences(vector_paths, metadata_paths) not in (None, list(metadata_paths)):
            raise InvalidArgumentError(
                f"the order of the words in names such as {vector_paths[0]} and"
                f" {metadata_paths[0]} contradicts the order of the files; correct that order, or"
                " import one pair at a time"
            )
        _check_no_text_order(vector_paths, vector_keys)
        _check_no_text_order(metadata_paths, metadata_keys)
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


def _match_word_sequences(
    vector_paths: Sequence[Path], metadata_paths: Sequence[Path]
) -> list[Path] | None:
    """Pairs names that differ only in the order of their words, as en-de and de-en do."""
    vector_words, metadata_words = (
        [list_words(remove_extension(os.path.abspath(path)).lower()) for path in paths]
        for paths in (vector_paths, metadata_paths)
    )
    shared_words = set(vector_words[0]).intersection(*vector_words, *metadata_words)
    vector_keys, metadata_keys = (
        [tuple(word for word in words if word in shared_words) for words in word_lists]
        for word_lists in (vector_words, metadata_words)
    )
    paths_by_key = dict(zip(metadata_keys, metadata_paths, strict=True))
    if sorted(vector_keys) != sorted(paths_by_key):
        return None
    return [paths_by_key[key] for key in vector_keys]


def _check_no_text_order(paths: Sequence[Path], keys: list[_ShardKey]) -> None:
    """A shell's glob puts 10 before 2, whereas it lists unnumbered shards in their true order."""
    for (path, key), (next_path, next_key) in itertools.pairwise(zip(paths, keys, strict=True)):
        pairs = zip(map(str, key.numbers), map(str, next_key.numbers), strict=False)
        text, next_text = next((pair for pair in pairs if pair[0] != pair[1]), ("", ""))
        is_text_order = len(text) > len(next_text) and text[: len(next_text)] <= next_text
        # A word that differs before the numbers decides the order, as in train_10 and val_1.
        characters = zip(str(path), str(next_path), strict=False)
        difference = next((pair for pair in characters if pair[0] != pair[1]), ())
        if is_text_order and any(map(str.isdigit, difference)):
            raise InvalidArgumentError(
                f"{path} precedes {next_path}, and the files to pair them with have no numbers;"
                " name the files in the order of their numbers"
            )


def _list_number_orders(
    vector_labels: list[str], metadata_labels: list[str]
) -> list[tuple[int, ...]]:
    """Returns the possible orders of a metadata key's numbers. An empty order changes none.

    Numbers that follow the same word correspond. So do those at the same position if the names
    differ only in the first word, as emb_0_1 and meta_0_1 do.
    """
    count = len(vector_labels)
    if (
        count != len(metadata_labels)
        or count > MAX_REORDERED_NUMBER_COUNT
        or vector_labels[1:] == metadata_labels[1:]
    ):
        return [()]
    vector_labels, metadata_labels = map(_remove_run_labels, (vector_labels, metadata_labels))

    def count_equal_labels(order: tuple[int, ...]) -> int:
        labels = zip(vector_labels, order, strict=True)
        return sum(label == metadata_labels[index] != "" for label, index in labels)

    orders = list(itertools.permutations(range(count)))
    max_equal_count = max(map(count_equal_labels, orders))
    return [order for order in orders if count_equal_labels(order) == max_equal_count]


def _remove_run_labels(labels: list[str]) -> list[str]:
    """A word before several numbers, as in part_0_1, labels none of them."""
    return [label if following else "" for label, following in itertools.pairwise(labels)] + labels[
        -1:
    ]


def _reorder_numbers(key: _ShardKey, order: tuple[int, ...]) -> _ShardKey:
    return _ShardKey(key.words, tuple(key.numbers[index] for index in order) or key.numbers)


def _compute_keys(paths: Sequence[Path], normalize: Callable[[str], str]) -> _ShardKeys:
    names = [normalize(remove_extension(os.path.abspath(path)).lower()) for path in paths]
    word_lists = list(map(list_words, names))
    common_words = set(word_lists[0]).intersection(*word_lists)
    number_lists = list(map(list_numbers, names))
    labels = []
    if len(set(map(len, number_lists))) == 1:
        is_varying = [len(set(column)) > 1 for column in zip(*number_lists, strict=True)]
        number_lists = [list(itertools.compress(numbers, is_varying)) for numbers in number_lists]
        labeled_numbers = itertools.compress(LABELED_NUMBER.findall(names[0]), is_varying)
        labels = [word if word in common_words else "" for word, _ in labeled_numbers]
    keys = [
        _ShardKey(tuple(word for word in words if word not in common_words), tuple(numbers))
        for words, numbers in zip(word_lists, number_lists, strict=True)
    ]
    return _ShardKeys(keys, labels)


def _parse_shard_index(path: Path) -> int | None:
    """Returns None unless the name follows a known scheme."""
    match = SHARD_INDEX.search(remove_extension(path.name).lower())
    return None if match is None else int("".join(match.groups("")))


def _check_no_better_sibling(vector_path: Path, metadata_path: Path, is_exact: bool) -> None:
    """Refuses a pair if a sibling of one of them has the shard of the other.

    If `is_exact`, siblings are in the same directory, and shards have equal numbers in equal order.
    """
    is_same_shard = operator.eq if is_exact else _is_same_shard
    paths = [Path(os.path.abspath(path)) for path in (vector_path, metadata_path)]
    root = Path(os.path.commonpath([path.parent for path in paths]))
    vector_shards, metadata_shards = (
        _compute_sibling_shards(path.parent if is_exact else root, path) for path in paths
    )
    vector_shard, metadata_shard = vector_shards.pop(paths[0]), metadata_shards.pop(paths[1])
    if is_same_shard(vector_shard, metadata_shard):
        return
    if paths[1] in vector_shards:
        raise InvalidArgumentError(
            f"the names of {vector_path} and {metadata_path} differ only in numbers, as those of"
            " two shards do; give the two files of one shard, with a different word in each name"
        )
    for path, shard, sibling_shards in (
        (vector_path, vector_shard, metadata_shards),
        (metadata_path, metadata_shard, vector_shards),
    ):
        for sibling, sibling_shard in sibling_shards.items():
            if shard and is_same_shard(shard, sibling_shard):
                raise InvalidArgumentError(
                    f"{metadata_path} is given for {vector_path}, but the name of {path} matches"
                    f" {os.path.relpath(sibling)}; give the two files of one shard"
                )


def _is_same_shard(left: tuple[int, ...], right: tuple[int, ...]) -> bool:
    """One name may have further numbers, such as a time."""
    return bool(left and right) and (
        Counter(left) <= Counter(right) or Counter(right) <= Counter(left)
    )


def _compute_sibling_shards(root: Path, path: Path) -> dict[Path, tuple[int, ...]]:
    """Returns the varying numbers of `path` and its siblings.

    A sibling is a file whose path below `root` differs from `path` only in numbers. Any number in
    the name of a file without siblings may be its shard.
    """

    def remove_numbers(name: str) -> str:
        return SHARD_NUMBER.sub("0", _remove_writer_suffix(name))

    siblings = [root]
    for name in path.relative_to(root).parts:
        pattern = "*" if SHARD_NUMBER.search(name) else glob.escape(name)
        entries = (entry for directory in siblings for entry in directory.glob(pattern))
        siblings = [
            entry for entry in entries if remove_numbers(entry.name) == remove_numbers(name)
        ]
    paths = list(dict.fromkeys([path, *siblings]))
    if len(paths) == 1:
        return {path: tuple(list_numbers(_remove_writer_suffix(remove_extension(path.name))))}
    keys = _compute_keys(paths, _remove_writer_suffix).keys
    return {file: key.numbers for file, key in zip(paths, keys, strict=True)}


def _remove_writer_suffix(name: str) -> str:
    return WRITER_SUFFIX.sub("", name)
