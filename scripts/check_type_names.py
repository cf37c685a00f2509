"""Fails if two source files define a type of the same qualified name.

The linker merges the inline members of such types without a diagnostic. The
check relies on the layout that clang-format gives namespaces and definitions.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

NAMESPACE = re.compile(r"namespace ?([\w:]*) \{")
DEFINITION = re.compile(r"(?:class|struct|union|enum(?: class)?) (\w+)(?: final)?(?: [:{].*)?")


def find_type_names(path: Path) -> Iterator[str]:
    """Yields the qualified names of the types outside anonymous namespaces."""
    namespaces: list[str] = []
    for line in path.read_text().splitlines():
        if match := NAMESPACE.fullmatch(line):
            namespaces.append(match[1])
        elif line.startswith("}  // namespace"):
            namespaces.pop()
        elif (match := DEFINITION.fullmatch(line)) and "" not in namespaces:
            yield "::".join([*namespaces, match[1]])


def main(directory: Path) -> int:
    paths_by_name = defaultdict(set)
    for path in [*directory.rglob("*.h"), *directory.rglob("*.cc")]:
        for name in find_type_names(path):
            paths_by_name[name].add(str(path))
    duplicates = {name: paths for name, paths in paths_by_name.items() if len(paths) > 1}
    for name, paths in sorted(duplicates.items()):
        print(f"{name} is defined in {' and '.join(sorted(paths))}, expected one file")
    return 1 if duplicates else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
