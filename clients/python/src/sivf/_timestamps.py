"""The text in which requests carry times.

An instant is sent in UTC, in the format of `datetime.isoformat`. Such texts are ordered as their
instants, so a range filter is right for the attribute type `keyword` as well as for `timestamp`.
"""

import datetime
import re
from typing import Any

import numpy as np
from numpy.typing import NDArray

# The server counts at least the longest text that it returns.
MIN_TIMESTAMP_BYTES = 27
_RFC_3339 = re.compile(
    r"\d{4}-\d\d-\d\d[T ]([01]\d|2[0-3]):\d\d:(?P<second>\d\d)(\.\d+)?(Z|[-+]\d\d:[0-5]\d)",
    re.ASCII | re.IGNORECASE,
)


def format_time(value: datetime.datetime | datetime.time) -> str:
    """Converts an aware datetime to UTC. Raises TypeError if that is impossible."""
    if isinstance(value, datetime.time):
        if value.tzinfo is not None:
            raise TypeError(f"{value!r} has a time zone but no date, expected a datetime")
    elif value.utcoffset() is not None:
        try:
            value = value.astimezone(datetime.UTC)
        except OverflowError:
            raise TypeError(f"{value} is outside the years 1 to 9999 in UTC") from None
    return value.isoformat()


def format_datetime_array(values: NDArray[Any], is_utc: bool) -> list[str | None]:
    """Returns the texts of `format_time` for an array of datetime64, with None for NaT."""
    offset = "+00:00" if is_utc else ""

    def format_element(text: str) -> str:
        seconds, _, fraction = text.partition(".")
        fraction = f".{fraction:0<9}".removesuffix("000")
        return seconds + ("" if fraction == ".000000" else fraction) + offset

    texts = np.datetime_as_string(values).tolist()
    return [None if text == "NaT" else format_element(text) for text in texts]


def is_valid_timestamp(text: str) -> bool:
    """Returns whether the server accepts `text` for the type `timestamp`."""
    if (match := _RFC_3339.fullmatch(text)) is None:
        return False
    if match["second"] == "60":  # Python has no leap seconds.
        text = text[: match.start("second")] + "59" + text[match.end("second") :]
    try:
        datetime.datetime.fromisoformat(text.upper()).astimezone(datetime.UTC)
    except (ValueError, OverflowError):
        return False
    return True
