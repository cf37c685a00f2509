"""Refuses CSV whose quotes are not those of RFC 4180, which Arrow would read as other text."""

import re

from sivf.errors import InvalidArgumentError

REMEDY = (
    "; expected the quoting of RFC 4180, which doubles a quote within a quoted field, as pandas"
    " does, and Spark with the option escape='\"'; or save the table as Parquet or JSON Lines"
)


def check_quoting(content: bytes, delimiter: str) -> None:
    """Raises InvalidArgumentError if the quoting is invalid, or fits another convention better.

    The other conventions are Spark's, which escapes with a backslash, and TSV without quoting.
    """
    separators = delimiter.encode() + b"\r\n"
    # A quote opens a field only at its start. The closing quote may be missing.
    pattern = rb'"(?<![^%s]")([^"]*(?:""[^"]*)*)("?)' % separators
    # A writer that quotes more than it must also quotes the header.
    requires_minimal_quoting = delimiter == "\t" and not content.startswith(b'"')
    escaped_field = None
    may_escape_with_backslash = True
    for field in re.finditer(pattern, content):
        text, closing_quote = field.groups()
        if not closing_quote:
            raise _make_error(field, "has no closing quote")
        if content[field.end() : field.end() + 1] not in separators:
            raise _make_error(field, "continues after its closing quote")
        # Spreadsheets also quote a comma.
        if requires_minimal_quoting and text and not re.search(rb'[\t\r\n",]', text):
            raise _make_error(field, "needs no quoting, so its quotes may be part of the value")
        if b'"' in text or b"\\" in text.replace(b"\\\\", b""):
            may_escape_with_backslash = False
        elif b"\\" in text:
            escaped_field = escaped_field or field
    if escaped_field is not None and may_escape_with_backslash:
        raise _make_error(escaped_field, "has two backslashes, which may be one escaped backslash")


def _make_error(field: re.Match[bytes], cause: str) -> InvalidArgumentError:
    line_number = field.string.count(b"\n", 0, field.start()) + 1
    text = field.group()[:60].decode(errors="replace")
    return InvalidArgumentError(f"the field {text!r} in line {line_number} {cause}{REMEDY}")
