"""Decides which attribute types hold a column of text without changing a value, and converts it."""

import re
from decimal import Decimal
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from sivf.errors import InvalidArgumentError
from sivf.types import AttributeType, AttributeValue

# Narrowest first. A column without values fits all of them.
ATTRIBUTE_TYPES: tuple[AttributeType, ...] = ("integer", "float", "bool", "keyword")
MAX_EXACT_FLOAT_INTEGER = 2**53
# Such as NA and NaN. They are values in a column of keywords, since NA may be a country's code.
MISSING_VALUE_MARKERS = frozenset(pyarrow.csv.ConvertOptions().null_values or ())
BOOLEANS = {"true": True, "false": False, "1": True, "0": False}

INTEGER_PATTERN = r"^[-+]?[0-9]+$"
NUMBER_PATTERN = r"(?i)^[-+]?(([0-9]+\.?[0-9]*|\.[0-9]+)(e[-+]?[0-9]{1,4})?|inf|infinity)$"
# An integer that is written with all its digits, so that rounding would change it.
WHOLE_NUMBER_PATTERN = r"^[-+]?[0-9]+(\.0*)?$"
# Valid numbers that are rather codes: 007, the phone number +4915112, and the part number 12E3.
CODE_PATTERN = r"^([-+]?0[0-9].*|\+[0-9]+|[0-9]+[eE][0-9]+)$"
# 1,200 is 1200 or 1.2, depending on the locale. The others are 1,200.50, 1.200,50 and 4,5.
FORMATTED_NUMBER_PATTERN = (
    r"^[-+]?([0-9]{1,3}(,[0-9]{3})+(\.[0-9]+)?|([0-9]{1,3}(\.[0-9]{3})+|[0-9]+),[0-9]+)$"
)


def list_distinct_values(column: Any) -> Any:
    """Returns the texts without surrounding spaces, except for missing values."""
    values = pc.utf8_trim_whitespace(pc.unique(column).drop_null())
    markers = pa.array(MISSING_VALUE_MARKERS, values.type)
    return values.filter(pc.invert(pc.is_in(values, markers)))


def list_fitting_types(values: Any, may_be_codes: bool = True) -> tuple[AttributeType, ...]:
    """Returns the types that keep each of `values`, a result of `list_distinct_values`."""
    if len(values) == 0:
        return ATTRIBUTE_TYPES
    if _match_all(values, "(?i)^(true|false)$"):
        return "bool", "keyword"
    has_code = may_be_codes and len(_select_matches(values, CODE_PATTERN)) > 0
    if has_code or not _match_all(values, NUMBER_PATTERN):
        return ("keyword",)
    long_texts = _select_matches(_select_matches(values, WHOLE_NUMBER_PATTERN), "[0-9]{16}")
    integers = list(map(Decimal, long_texts.to_pylist()))
    fits = {
        "integer": _match_all(values, INTEGER_PATTERN)
        and all(-(2**63) <= integer < 2**63 for integer in integers),
        "float": all(abs(integer) <= MAX_EXACT_FLOAT_INTEGER for integer in integers),
        "keyword": True,
    }
    return tuple(name for name in ATTRIBUTE_TYPES if fits.get(name))


def find_formatted_number(values: Any) -> str | None:
    """Returns a value with a comma, if all `values` are numbers."""
    others = values.filter(pc.invert(pc.match_substring_regex(values, NUMBER_PATTERN)))
    has_only_numbers = len(others) > 0 and _match_all(others, FORMATTED_NUMBER_PATTERN)
    return str(others[0].as_py()) if has_only_numbers else None


def select_padded_fractions(values: Any) -> Any:
    """Returns the values that have zeros after a fraction, as 1.10 does."""
    return _select_matches(values, r"^[0-9]+\.[0-9]*[1-9]0+$")


def find_merged_values(values: Any, padded: Any) -> tuple[str, str] | None:
    """Returns one of `values` and one of `padded` that differ only in zeros, as 1.1 and 1.10 do."""
    texts = pc.unique(
        pa.concat_arrays([_select_matches(values, r"^[0-9]+\.[0-9]*[1-9]0*$"), padded])
    )
    counts = pc.value_counts(pc.utf8_rtrim(texts, "0"))
    repeated = counts.field("values").filter(pc.greater(counts.field("counts"), pa.scalar(1)))
    if len(repeated) == 0:
        return None
    merged = sorted(texts.filter(pc.equal(pc.utf8_rtrim(texts, "0"), repeated[0])).to_pylist())
    return merged[0], merged[1]


def parse_text(text: str, attribute_type: AttributeType) -> AttributeValue | None:
    """Returns None for a missing value. A whole number stays an integer, also for a `float`."""
    if attribute_type == "keyword":
        return text
    if (value := text.strip()) in MISSING_VALUE_MARKERS:
        return None
    if attribute_type == "bool":
        if value.lower() in BOOLEANS:
            return BOOLEANS[value.lower()]
    elif re.match(NUMBER_PATTERN, value):
        number = Decimal(value)
        if attribute_type == "float" and not (number and re.match(WHOLE_NUMBER_PATTERN, value)):
            return float(value)
        if number.is_finite() and number == int(number):
            return int(number)
    raise InvalidArgumentError(f"is {text!r:.80}, expected a value of type {attribute_type}")


def _select_matches(values: Any, pattern: str) -> Any:
    return values.filter(pc.match_substring_regex(values, pattern))


def _match_all(values: Any, pattern: str) -> bool:
    return len(_select_matches(values, pattern)) == len(values)
