"""Decides which attribute types hold a column of text without changing a value, and converts it."""

import datetime
import re
from decimal import Decimal
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from sivf.errors import InvalidArgumentError
from sivf.types import AttributeType, AttributeValue

# Narrowest first. A column without values fits all of them.
ATTRIBUTE_TYPES: tuple[AttributeType, ...] = (
    "integer",
    "float32",
    "float",
    "bool",
    "timestamp",
    "keyword",
    "keyword[]",
    "integer[]",
)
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
_CURRENCY_PATTERN = r"([A-Z]{0,2}\p{Sc}|USD|EUR|GBP|JPY|CNY|INR|CHF|CAD|AUD)"
# A single letter is a unit only after a space, since 12B and 5G are names.
_UNIT_PATTERN = r"( \pL|\p{Zs}?(%|°[CF]?|(?i:[kmc]m|[km]g|lbs?|oz|ft|mi|ml|ms|min|[kmgt]i?b)))"
_AMOUNT_PATTERN = r"[-+]?[0-9]+([.,][0-9]+)*"
# $4, 4,50 €, 12% and 3 kg. Arrow's syntax, which Python's `re` lacks.
QUANTITY_PATTERN = (
    rf"^(-?{_CURRENCY_PATTERN}\p{{Zs}}?{_AMOUNT_PATTERN}"
    rf"|{_AMOUNT_PATTERN}(\p{{Zs}}?{_CURRENCY_PATTERN}|{_UNIT_PATTERN}))$"
)
_LOCAL_TIME_PATTERN = r"(?i)^[0-9]{4}-[0-9]{2}-[0-9]{2}[T ][0-9]{2}:[0-9]{2}(:[0-9]{2}(\.[0-9]+)?)?"
# Besides RFC 3339, Polars writes +0200, DuckDB and PostgreSQL write +02, and BigQuery writes UTC.
# Ruby, Snowflake and SQL Server write a space before the offset.
_OFFSET_PATTERN = r"(Z| UTC| ?[-+][0-9]{2}(:?[0-5][0-9]){0,2})"
TIMESTAMP_PATTERN = f"{_LOCAL_TIME_PATTERN}{_OFFSET_PATTERN}$"
TIME_PATTERN = f"{_LOCAL_TIME_PATTERN}{_OFFSET_PATTERN}?$"


def mask_present_values(texts: Any) -> Any:
    markers = pa.array(MISSING_VALUE_MARKERS, texts.type)
    return pc.invert(pc.is_in(pc.utf8_trim_whitespace(texts), markers))


def list_distinct_values(column: Any) -> Any:
    """Returns the texts without surrounding spaces, except for missing values."""
    values = pc.unique(column).drop_null()
    return pc.utf8_trim_whitespace(values.filter(mask_present_values(values)))


def list_fitting_types(values: Any, may_be_codes: bool = True) -> tuple[AttributeType, ...]:
    """Returns the types that keep each of `values`, a result of `list_distinct_values`."""
    if len(values) == 0:
        return ATTRIBUTE_TYPES
    if _match_all(values, "(?i)^(true|false)$"):
        return "bool", "keyword"
    if _match_all(values, TIMESTAMP_PATTERN):
        return "timestamp", "keyword"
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


def find_grouped_integer(values: Any) -> str | None:
    """Returns a value such as 1.200, if all `values` are integers with dots between thousands."""
    others = values.filter(pc.invert(pc.match_substring_regex(values, INTEGER_PATTERN)))
    is_grouped = len(others) > 0 and _match_all(others, r"^[-+]?[1-9][0-9]{0,2}(\.[0-9]{3})+$")
    return str(others[0].as_py()) if is_grouped else None


def are_all_times(values: Any) -> bool:
    return len(values) > 0 and _match_all(values, TIME_PATTERN)


def find_prevalent_time(values: Any) -> str | None:
    """Returns one of `values` that is a date with a time, if at least half of them are."""
    times = _select_matches(values, TIME_PATTERN)
    return str(times[0].as_py()) if 2 * len(times) >= len(values) > 0 else None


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


def parse_text(
    text: str, attribute_type: AttributeType, may_be_code: bool
) -> AttributeValue | None:
    """Returns None for a missing value. A whole number stays an integer, also for a `float`."""
    if attribute_type == "keyword":
        return text
    if (value := text.strip()) in MISSING_VALUE_MARKERS:
        return None
    if attribute_type == "timestamp":
        return value
    if attribute_type == "bool":
        if value.lower() in BOOLEANS:
            return BOOLEANS[value.lower()]
    elif re.match(NUMBER_PATTERN, value):
        if may_be_code and re.match(CODE_PATTERN, value):
            raise InvalidArgumentError(
                f"is {text!r:.80}, which may be a code that the type {attribute_type} would change;"
                " import it into a collection that declares it as keyword, or read it as a number"
                f" with --type COLUMN={attribute_type}"
            )
        number = Decimal(value)
        if attribute_type != "integer" and not (number and re.match(WHOLE_NUMBER_PATTERN, value)):
            return float(value)
        if number.is_finite() and number == int(number):
            return int(number)
    raise InvalidArgumentError(f"is {text!r:.80}, expected a value of type {attribute_type}")


def normalize_timestamp(text: str, time_zone: datetime.tzinfo | None) -> str:
    """Returns the text that the server returns. `time_zone` applies if `text` has no offset."""
    try:
        if not re.fullmatch(TIME_PATTERN, text):
            raise ValueError("expected a date and a time, as in 2026-06-01T12:00:00Z")
        time = datetime.datetime.fromisoformat(
            re.sub(" (?=[-+])", "", text.upper().replace(" UTC", "Z"))
        )
        if time.tzinfo is None:
            if time_zone is None:
                raise ValueError(
                    "it has no offset; give its zone, as in --time-zone UTC, or keep it as text"
                    " with --type COLUMN=keyword"
                )
            time = time.replace(tzinfo=time_zone)
            if time.utcoffset() != time.replace(fold=1).utcoffset():
                raise ValueError(f"{time_zone} skips or repeats that time; save it with an offset")
        return time.astimezone(datetime.UTC).isoformat().replace("+00:00", "Z")
    except (ValueError, OverflowError) as error:
        raise InvalidArgumentError(f"is {text!r:.80}, which is no timestamp: {error}") from None


def _select_matches(values: Any, pattern: str) -> Any:
    return values.filter(pc.match_substring_regex(values, pattern))


def _match_all(values: Any, pattern: str) -> bool:
    return len(_select_matches(values, pattern)) == len(values)
