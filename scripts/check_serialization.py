"""Fails if a source file other than a test ignores the failure of a protobuf conversion.

Protobuf serializes a message above 2 GiB to an empty string, which parses as a valid message.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

COMMENT = re.compile(r"//.*")
UNCHECKED_CALL = re.compile(
    r"(Serialize(?:Partial)?AsString)\b"
    # A statement that consists of the call discards its result.
    r"|(?:[;{}]\s*|\)\s+)(?:[\w.>-]|\(\))+[.>]((?:Serialize|Append|Parse|Merge)(?:Partial)?"
    r"(?:To|From)(?:String|Array|CodedStream|[IO]stream))\([^;]*\);"
)


def find_unchecked_calls(source: str) -> Iterator[tuple[int, str]]:
    """Yields the line number and the method name of each call."""
    code = COMMENT.sub("", source)
    for match in UNCHECKED_CALL.finditer(code):
        group = 1 if match[1] else 2
        yield code.count("\n", 0, match.start(group)) + 1, match[group]


def main(directory: Path) -> int:
    errors = [
        f"{path}:{line_number}: {name} is unchecked, expected a function of rpc/serialization.h"
        for path in sorted([*directory.rglob("*.h"), *directory.rglob("*.cc")])
        if not path.stem.endswith(("_test", "_fuzzer"))
        for line_number, name in find_unchecked_calls(path.read_text())
    ]
    for error in errors:
        print(error)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
