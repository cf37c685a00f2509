"""Finds the cells that alone would make a text column of numbers or timestamps a `keyword`."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pyarrow.compute as pc

from sivf.errors import InvalidArgumentError
from sivf.importer import text_values


@dataclass(frozen=True)
class MatchCounts:
    """How the non-missing cells of one file's column divide into one kind of value and the rest."""

    path: Path
    cell_surplus: int  # The cells of the kind, minus the others.
    distinct_surplus: int  # The same for distinct values.
    has_match: bool
    first_invalid_cell: tuple[int, str] | None  # The row and its text.


def count_matches(path: Path, column: Any, has_numbers: bool = True) -> dict[str, MatchCounts]:
    """Returns the counts of each kind. Unless `has_numbers`, no cell counts as a number."""
    histogram = pc.value_counts(column.drop_null())
    histogram = histogram.filter(text_values.mask_present_values(histogram.field("values")))
    cells = histogram.field("values")
    texts = pc.utf8_trim_whitespace(cells)

    def mask_matches(pattern: str) -> Any:
        return pc.match_substring_regex(texts, pattern).to_numpy(zero_copy_only=False)

    def count_kind(is_match: Any, is_invalid: Any) -> MatchCounts:
        signs = 2 * is_match.astype(int) - 1
        first_cell = None
        if is_invalid.any():
            cell = cells[is_invalid.argmax()]
            first_cell = pc.index(column, cell).as_py(), cell.as_py()
        cell_surplus = int(signs @ histogram.field("counts").to_numpy())
        return MatchCounts(path, cell_surplus, int(signs.sum()), is_match.any(), first_cell)

    is_number = mask_matches(text_values.NUMBER_PATTERN) & has_numbers
    is_plain_number = is_number & ~mask_matches(text_values.CODE_PATTERN)
    # 01067 among integers shows that all are codes. Among fractions, it is an invalid cell.
    has_fractions = (is_plain_number & mask_matches(r"\.")).any()
    is_quantity = mask_matches(text_values.QUANTITY_PATTERN) & has_numbers
    is_timestamp = mask_matches(text_values.TIMESTAMP_PATTERN)
    is_time = mask_matches(text_values.TIME_PATTERN)
    return {
        "quantities": count_kind(is_plain_number | is_quantity, is_quantity),
        "numbers": count_kind(is_plain_number, ~(is_plain_number if has_fractions else is_number)),
        "times": count_kind(is_time, ~is_time),
        "timestamps": count_kind(is_timestamp, ~is_timestamp),
    }


def check_keyword_column(name: str, file_counts: Sequence[dict[str, MatchCounts]]) -> None:
    """Raises InvalidArgumentError if one kind has half of the cells or most distinct values."""
    for kind in ("numbers", "quantities", "times", "timestamps"):
        counts = [kinds[kind] for kinds in file_counts]
        is_prevalent = any(count.has_match for count in counts) and (
            sum(count.cell_surplus for count in counts) >= 0
            or sum(count.distinct_surplus for count in counts) > 0
        )
        for count in counts if is_prevalent else ():
            if count.first_invalid_cell is not None:
                row, text = count.first_invalid_cell
                cause = (
                    f"has a unit in row {row}, {text!r:.80}; save its numbers without units"
                    if kind == "quantities"
                    else f"has {kind}, but row {row} is {text!r:.80}; correct or empty that cell"
                )
                raise InvalidArgumentError(
                    f"{count.path}: column {name!r} {cause}, or keep all as text with --type"
                    f" {name}=keyword"
                )
