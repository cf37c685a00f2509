"""Reads the key file of a client. docs/security.md describes the format."""

import re
from pathlib import Path

from sivf._validation import convert_path
from sivf.errors import InvalidArgumentError


def read_api_key(path: Path) -> str:
    """Raises InvalidArgumentError, which quotes no key, unless the file has exactly one."""
    text = convert_path(path).read_text("utf-8-sig", errors="replace")
    keys = re.sub(r"(?<!\S)#.*", "", text).split()
    if len(keys) != 1:
        raise InvalidArgumentError(f"{path} contains {len(keys)} API keys, expected 1")
    if not re.fullmatch(r"[!-~]+", keys[0]):
        raise InvalidArgumentError(f"{path} has a key that is not printable ASCII, expected UTF-8")
    return keys[0]
