"""Runs clang-tidy on the C++ sources whose inputs have not passed it before.

A pass is recorded under the hash of everything that determines it: the program's version, its
configuration, the compiler flags, the source and each included file. The sources must have been
compiled, since Ninja's dependency log names the included files.
"""

import argparse
import concurrent.futures
import functools
import hashlib
import json
import re
import shlex
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = REPOSITORY / "build/release"
CLANG_TIDY = "clang-tidy-22"
# Without the precompiled header, which only the compiler's version can read, clang-tidy also
# reports a missing #include.
COMMAND_PATTERN = re.compile(r"\S+ (?P<flags>.*) -o (?P<object_path>\S+) -c .*")
PRECOMPILED_HEADER_PATTERN = re.compile(r"-include-pch \S+")


@dataclass(frozen=True)
class Source:
    path: Path
    flags: str
    object_path: str


def list_sources() -> list[Source]:
    sources = []
    for entry in json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text()):
        path = Path(entry["file"])
        match = COMMAND_PATTERN.fullmatch(entry["command"])
        if match is None:
            raise ValueError(f"the command of {path} does not match {COMMAND_PATTERN.pattern}")
        if path.is_relative_to(REPOSITORY / "src"):
            object_path = Path(entry["directory"], match["object_path"])
            flags = PRECOMPILED_HEADER_PATTERN.sub("", match["flags"])
            sources.append(Source(path, flags, str(object_path.relative_to(BUILD_DIRECTORY))))
    return sources


def read_included_paths() -> dict[str, list[str]]:
    """Returns the inputs of each object file, from Ninja's dependency log."""
    log = subprocess.check_output(["ninja", "-C", BUILD_DIRECTORY, "-t", "deps"], text=True)
    records = [record.splitlines() for record in log.split("\n\n") if record]
    return {lines[0].partition(":")[0]: [line.strip() for line in lines[1:]] for lines in records}


@functools.cache
def hash_file(path: str) -> bytes:
    return hashlib.sha256((BUILD_DIRECTORY / path).read_bytes()).digest()


def hash_inputs(source: Source, included_paths: list[str], version: bytes) -> str:
    """Returns a hash that is equal in all checkouts with the same contents."""
    digest = hashlib.sha256(version + hash_file(str(REPOSITORY / ".clang-tidy")))
    digest.update(f"{source.path} {source.flags}".replace(str(REPOSITORY), "").encode())
    for path in included_paths:
        if "cmake_pch" not in path:
            digest.update(hash_file(path))
    return digest.hexdigest()


def check_source(source: Source, stamp_path: Path) -> bool:
    """Returns True and creates `stamp_path` if `source` passes; otherwise prints the findings."""
    command = [CLANG_TIDY, "--quiet", str(source.path), "--", *shlex.split(source.flags)]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode != 0:
        print(result.stdout, flush=True)
        return False
    stamp_path.touch()
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, required=True)
    parser.add_argument("--stamp-directory", type=Path, required=True)
    parser.add_argument("paths", nargs="*", type=Path, help="default: all sources")
    options = parser.parse_args()
    options.stamp_directory.mkdir(parents=True, exist_ok=True)
    selected_paths = {path.resolve() for path in options.paths}
    sources = [
        source for source in list_sources() if not selected_paths or source.path in selected_paths
    ]
    if not sources:
        parser.error(f"{BUILD_DIRECTORY} compiles none of {sorted(map(str, selected_paths))}")
    included_paths = read_included_paths()
    if uncompiled := [str(s.path) for s in sources if s.object_path not in included_paths]:
        parser.error(f"these sources are not compiled yet: {uncompiled}")
    version = subprocess.check_output([CLANG_TIDY, "--version"])
    stamp_paths = {
        source: options.stamp_directory
        / hash_inputs(source, included_paths[source.object_path], version)
        for source in sources
    }
    unchecked = [source for source in sources if not stamp_paths[source].exists()]
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as executor:
        results = list(executor.map(check_source, unchecked, [stamp_paths[s] for s in unchecked]))
    print(f"{len(sources)} sources, {len(unchecked)} checked, {results.count(False)} with findings")
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
