"""Writes one CTest queue with the tests of the given stages, so that the longest start first.

The queue holds the C++ tests, the fuzz targets and chunks of the black-box tests, for each preset.
With --record-durations, it instead rewrites tests/durations.json from the last run's reports.
"""

import argparse
import hashlib
import itertools
import json
import os
import shutil
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from xml.etree import ElementTree

REPOSITORY = Path(__file__).resolve().parents[1]
QUEUE_DIRECTORY = REPOSITORY / "build/tests"
DURATIONS_PATH = REPOSITORY / "tests/durations.json"
FUZZ_RUN_COUNTS_PATH = REPOSITORY / "tests/fuzz_run_counts.toml"
STAGES = ["unit", "integration", "known_bugs", "asan", "fuzz", "tsan"]

# Each chunk is pinned to its own cores. Otherwise the load of one test starves the low-priority
# compaction threads of another.
CORES_PER_CHUNK = 2
# The tests of a chunk share one pytest process and one cluster.
MAX_CHUNK_DURATION_S = 45
# Its clusters need the ports that the archives have stored. Concurrent chunks would occupy their
# cores while they wait for those, and could time out.
FIXED_PORTS_TEST_PATH = "tests/compatibility/test_compatibility.py"
FIXED_PORTS_COST = 1000  # They run one after another, so they start first.
MIN_RECORDED_DURATION_S = 5
UNRECORDED_DURATION_S = 1
FUZZ_DURATION_S = 30
# A simulation runs 10 to 20 times slower under ASan.
ASAN_SEED_COUNT = 30
SANITIZER_SELECTION = ["-m", "not release_only"]
# The simulations have one thread, so they cannot contain a data race. All tests of the module
# `node` are simulations.
TSAN_SELECTION = ["--exclude-regex", "SimulationTest", "--label-exclude", "^node$"]

# Seconds by preset, then by test.
Durations = dict[str, dict[str, int]]


@dataclass
class QueuedTest:
    name: str
    command: list[str]
    duration_s: float
    label: str
    environment: dict[str, str] = field(default_factory=dict)
    properties: dict[str, str] = field(default_factory=dict)

    def format_cmake(self) -> str:
        properties = {
            "WORKING_DIRECTORY": str(REPOSITORY),
            "COST": str(self.duration_s),
            **self.properties,
            "LABELS": self.label,
            "ENVIRONMENT": ";".join(f"{name}={value}" for name, value in self.environment.items()),
        }
        words = [self.name, *self.command]
        pairs = itertools.chain.from_iterable(properties.items())
        return (
            f"add_test({' '.join(map(quote_cmake, words))})\n"
            f"set_tests_properties({quote_cmake(self.name)} PROPERTIES "
            f"{' '.join(map(quote_cmake, pairs))})\n"
        )


def quote_cmake(text: str) -> str:
    return f"[====[{text}]====]"


def compute_source_seed() -> int:
    """Returns a positive 31-bit seed that only the C++ and protobuf sources determine."""
    digest = hashlib.sha256()
    for pattern in ["src/**/*.cc", "src/**/*.h", "proto/**/*.proto"]:
        for path in sorted(REPOSITORY.glob(pattern)):
            digest.update(path.read_bytes())
    return int.from_bytes(digest.digest()[:4]) >> 1 | 1


def list_unit_tests(
    preset: str, durations: Durations, environment: dict[str, str], selection: list[str]
) -> Iterator[QueuedTest]:
    command = ["ctest", "--test-dir", str(REPOSITORY / "build" / preset), "--show-only=json-v1"]
    for test in json.loads(subprocess.check_output([*command, *selection]))["tests"]:
        properties = {entry["name"]: entry["value"] for entry in test["properties"]}
        yield QueuedTest(
            name=f"{preset}/{test['name']}",
            command=test["command"],
            duration_s=durations[preset].get(test["name"], 0),
            label=f"src/{properties['LABELS'][0]}",
            environment=environment,
            properties={
                "WORKING_DIRECTORY": properties["WORKING_DIRECTORY"],
                "TIMEOUT": str(properties["TIMEOUT"]),
                "SKIP_REGULAR_EXPRESSION": ";".join(properties["SKIP_REGULAR_EXPRESSION"]),
            },
        )


def collect_test_ids(selection: list[str]) -> list[str]:
    command = [sys.executable, "-m", "pytest", "--collect-only", "--quiet", *selection]
    result = subprocess.run(command, cwd=REPOSITORY, stdout=subprocess.PIPE, text=True)
    if result.returncode != 0:
        sys.exit(f"{result.stdout}\npytest's collection exited with {result.returncode}")
    return list(itertools.takewhile(bool, result.stdout.splitlines()))


def split_into_chunks(durations: dict[str, float]) -> list[dict[str, float]]:
    """Divides the tests into consecutive chunks of at most MAX_CHUNK_DURATION_S or one test."""
    chunks: list[dict[str, float]] = []
    for test_id, duration_s in durations.items():
        if not chunks or sum(chunks[-1].values()) + duration_s > MAX_CHUNK_DURATION_S:
            chunks.append({})
        chunks[-1][test_id] = duration_s
    return chunks


def list_black_box_tests(
    preset: str, durations: Durations, selection: list[str]
) -> Iterator[QueuedTest]:
    binary = str(REPOSITORY / "build" / preset / "sivf")
    if preset == "release":
        binary = os.environ.get("SIVF_BINARY", binary)
    for path, test_ids in itertools.groupby(
        collect_test_ids(selection), lambda test_id: test_id.partition("::")[0]
    ):
        chunks = split_into_chunks(
            {test_id: durations[preset].get(test_id, UNRECORDED_DURATION_S) for test_id in test_ids}
        )
        properties = {"PROCESSORS": str(CORES_PER_CHUNK), "PROCESSOR_AFFINITY": "ON"}
        if path == FIXED_PORTS_TEST_PATH:
            properties |= {"RESOURCE_LOCK": "fixed_ports", "COST": str(FIXED_PORTS_COST)}
        for index, chunk in enumerate(chunks):
            name = f"{preset}/{path}.{index}"
            arguments_path = QUEUE_DIRECTORY / f"{name}.txt"
            arguments_path.parent.mkdir(parents=True, exist_ok=True)
            arguments_path.write_text("\n".join(chunk))
            command = [sys.executable, "-m", "pytest", f"@{arguments_path}"]
            command += ["-p", "no:cacheprovider", f"--junit-xml={QUEUE_DIRECTORY / name}.xml"]
            yield QueuedTest(
                name=name,
                command=command,
                duration_s=sum(chunk.values()),
                label=path,
                environment={"SIVF_BINARY": binary},
                properties=properties,
            )


def list_fuzz_tests(seed: int) -> Iterator[QueuedTest]:
    run_counts = tomllib.loads(FUZZ_RUN_COUNTS_PATH.read_text())
    duration_s = os.environ.get("SIVF_FUZZ_SECONDS")
    for program in sorted((REPOSITORY / "build/asan/fuzzers").glob("*_fuzzer")):
        if program.name not in run_counts:
            sys.exit(f"{FUZZ_RUN_COUNTS_PATH} has no run count for {program.name}")
        work_directory = QUEUE_DIRECTORY / "fuzz" / program.name
        (work_directory / "corpus").mkdir(parents=True)
        command = [str(program), f"-seed={seed}", "-timeout=60", "-malloc_limit_mb=512"]
        command += ["-reload=0", f"-artifact_prefix={work_directory}/"]
        command += [
            f"-max_total_time={duration_s}" if duration_s else f"-runs={run_counts[program.name]}"
        ]
        yield QueuedTest(
            name=f"fuzz/{program.name}",
            command=[*command, str(work_directory / "corpus")],
            duration_s=FUZZ_DURATION_S,
            label="fuzz",
        )


def list_stage_tests(stage: str, durations: Durations, seed: int) -> Iterator[QueuedTest]:
    environment = {"RC_PARAMS": os.environ.get("RC_PARAMS", f"seed={seed}")}
    integration_selection = ["--ignore", "tests/known_bugs"]
    match stage:
        case "unit":
            yield from list_unit_tests("release", durations, environment, [])
        case "integration":
            yield from list_black_box_tests("release", durations, integration_selection)
        case "known_bugs":
            yield from list_black_box_tests("release", durations, ["tests/known_bugs"])
        case "asan":
            environment["SIVF_SEED_COUNT"] = str(ASAN_SEED_COUNT)
            yield from list_unit_tests(stage, durations, environment, [])
        case "tsan":
            yield from list_unit_tests(stage, durations, environment, TSAN_SELECTION)
        case "fuzz":
            yield from list_fuzz_tests(seed)
    if stage in ("asan", "tsan"):
        selection = [*integration_selection, *SANITIZER_SELECTION]
        yield from list_black_box_tests(stage, durations, selection)


def write_queue(stages: list[str]) -> None:
    shutil.rmtree(QUEUE_DIRECTORY, ignore_errors=True)
    QUEUE_DIRECTORY.mkdir(parents=True)
    durations: Durations = json.loads(DURATIONS_PATH.read_text())
    seed = compute_source_seed()
    tests = [test for stage in stages for test in list_stage_tests(stage, durations, seed)]
    text = "".join(test.format_cmake() for test in tests)
    (QUEUE_DIRECTORY / "CTestTestfile.cmake").write_text(text)
    print(f"{len(tests)} queue entries, seed {seed}")


def read_test_durations() -> Iterator[tuple[str, str, float]]:
    """Yields the preset, the name and the seconds of each test of the last run."""
    for case in ElementTree.parse(QUEUE_DIRECTORY / "report.xml").iter("testcase"):
        preset, _, name = case.attrib["name"].partition("/")
        if name.startswith("tests/"):
            report = ElementTree.parse(QUEUE_DIRECTORY / f"{preset}/{name}.xml")
            for test in report.iter("testcase"):
                test_id = f"{name.rpartition('.')[0]}::{test.attrib['name']}"
                yield preset, test_id, float(test.attrib["time"])
        elif preset != "fuzz":
            yield preset, name, float(case.attrib["time"])


def record_durations() -> None:
    durations: Durations = {"release": {}, "asan": {}, "tsan": {}}
    for preset, name, duration_s in read_test_durations():
        if duration_s >= MIN_RECORDED_DURATION_S:
            durations[preset][name] = round(duration_s)
    DURATIONS_PATH.write_text(json.dumps(durations, indent=1, sort_keys=True) + "\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stage", action="append", default=[], choices=STAGES)
    parser.add_argument("--record-durations", action="store_true")
    options = parser.parse_args()
    if options.record_durations:
        record_durations()
    else:
        write_queue(options.stage)


if __name__ == "__main__":
    main()
