"""Shows where the machines' time went, from the samples of scale_sampler.py."""

import json
import math
import re
import statistics
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from scale_cluster import WORKER_ROLES, Process
from scale_report import JsonObject

# A machine works on a phase while the load generator and these pools use this many cores.
WORK_RATE_NAMES = ["command.bench", "thread.sivf-background", "thread.sivf-query"]
MIN_WORK_CORE_COUNT = 0.2
LISTED_MACHINE_COUNT = 3


@dataclass(frozen=True)
class Phase:
    name: str
    start: float
    end: float


@dataclass(frozen=True)
class Machine:
    host: str
    roles: frozenset[str]
    samples: list[JsonObject]

    def select_samples(self, start: float, end: float) -> list[JsonObject]:
        return [sample for sample in self.samples if start < sample["end"] - 0.5 <= end]


def read_machines(directory: Path, processes: list[Process]) -> list[Machine]:
    """Omits a machine without a log at any depth below `directory`."""
    paths = {path.stem: path for path in directory.rglob("sampler*.log")}
    machines = []
    for sampler in [process for process in processes if process.name in paths]:
        roles = {process.role for process in processes if process.host == sampler.host}
        lines = paths[sampler.name].read_text().splitlines()
        samples = [json.loads(line) for line in lines if line.startswith("{") and line[-1] == "}"]
        machines.append(Machine(sampler.host, frozenset(roles - {"sampler", "etcd"}), samples))
    return machines


def find_phases(machines: list[Machine]) -> list[Phase]:
    """A phase lasts while the jobs' progress stays equal, apart from its numbers."""
    phases: list[Phase] = []
    samples = [sample for machine in machines for sample in machine.samples]
    for sample in [sample for sample in samples if sample["jobs"] is not None]:
        steps = [progress.rpartition("; ")[2] for progress in sample["jobs"]]
        name = ", ".join(re.split(r"[:\d]", step)[0].strip() for step in steps)
        start = phases[-1].end if phases else sample["start"]
        if phases and phases[-1].name == name:
            start = phases.pop().start
        phases.append(Phase(name, start, sample["end"]))
    return [phase for phase in phases if phase.name]


def sum_rates(samples: list[JsonObject]) -> defaultdict[str, float]:
    """Returns the increase of each counter, and the samples' `seconds`."""
    totals: defaultdict[str, float] = defaultdict(float)
    for sample in samples:
        for name, rate in (sample["rates"] | {"seconds": 1}).items():
            totals[name] += rate * (sample["end"] - sample["start"])
    return totals


def describe_usage(samples: list[JsonObject], network_program: str | None) -> str:
    """Returns shares of all CPU time, and rates per machine."""
    totals = sum_rates(samples)

    def sum_group(prefix: str) -> float:
        return sum(total for name, total in totals.items() if name.startswith(prefix))

    if not sum_group("cpu."):
        return "no samples"
    seconds = {
        "nodes": sum_group("thread."),
        "clients": sum_group("command."),
        "network": totals[f"program.{network_program}"] + totals["cpu.softirq"],
        "disk": totals["cpu.iowait"],
        "stolen": totals["cpu.steal"],
        "idle": totals["cpu.idle"],
    }
    seconds["other"] = sum_group("cpu.") - sum(seconds.values())
    shares = [f"{name} {value / sum_group('cpu.'):.0%}" for name, value in seconds.items()]
    rates = [
        f"{name.removeprefix('thread.')} {total / totals['seconds']:.2f} cores"
        for name, total in sorted(totals.items())
        if name.startswith("thread.") and total >= 0.01 * totals["seconds"]
    ]
    for name in ["network.sent_bytes", "disk.read_bytes", "disk.written_bytes"]:
        rates.append(f"{name} {totals[name] / totals['seconds'] / 1e6:.1f} MB/s")
    for name in ["network.sent_packets", "disk.reads"]:
        rates.append(f"{name} {totals[name] / totals['seconds']:.0f}/s")
    return f"{', '.join(shares)}; {', '.join(rates)}"


def describe_roles(
    machines: list[Machine], start: float, end: float, network_program: str | None
) -> JsonObject:
    samples: defaultdict[str, list[JsonObject]] = defaultdict(list)
    for machine in machines:
        samples["+".join(sorted(machine.roles))] += machine.select_samples(start, end)
    return {
        f"{roles} machines": describe_usage(role_samples, network_program)
        for roles, role_samples in sorted(samples.items())
    }


def count_work_cores(sample: JsonObject) -> float:
    return float(sum(sample["rates"].get(name, 0) for name in WORK_RATE_NAMES))


def describe_work(samples: list[JsonObject]) -> str:
    totals = sum_rates(samples)
    probe_us = statistics.median([sample["probe_us"] for sample in samples] or [math.nan])
    return (
        f"worked {sum(totals[name] for name in WORK_RATE_NAMES):.0f} core-s, "
        f"wrote {totals['disk.written_bytes'] / 1e9:.2f} GB, stolen {totals['cpu.steal']:.0f} "
        f"core-s, disk wait {totals['cpu.iowait']:.0f} core-s, probe {probe_us:.0f} us"
    )


def select_workers(machines: list[Machine]) -> list[Machine]:
    return [machine for machine in machines if machine.roles & set(WORKER_ROLES)]


def summarize_phase(
    machines: list[Machine], phase: Phase, network_program: str | None
) -> JsonObject:
    """A worker's machine has finished at the end of its last sample with work."""
    finishes = []
    for machine in select_workers(machines):
        samples = machine.select_samples(phase.start, phase.end)
        ends = [entry["end"] for entry in samples if count_work_cores(entry) >= MIN_WORK_CORE_COUNT]
        if ends:
            finishes.append((ends[-1] - phase.start, machine.host, samples))
    finishes.sort(key=lambda finish: finish[:2])
    summary: JsonObject = {"duration_s": phase.end - phase.start, "machine_count": len(finishes)}
    if not finishes:
        return summary
    times = [finishes[math.ceil(share * len(finishes)) - 1][0] for share in [0.5, 0.9, 1]]
    summary["50%, 90% and all finished after s"] = [round(time) for time in times]
    summary |= describe_roles(machines, phase.start, phase.start + times[1], network_program)
    works = [sum(map(count_work_cores, samples)) for _, _, samples in finishes]
    median_index = works.index(statistics.median_low(works))
    summary["median machine"] = describe_work(finishes[median_index][2])
    for time, host, samples in finishes[-LISTED_MACHINE_COUNT:]:
        summary[f"late machine {host}"] = f"finished after {time:.0f} s, {describe_work(samples)}"
    return summary


def describe_disks(machines: list[Machine], start: float, end: float) -> str:
    """Counts the bytes that the workers' machines have added since their first sample."""
    series = [
        [
            sample["used_disk_bytes"] - machine.samples[0]["used_disk_bytes"]
            for sample in machine.select_samples(start, end)
        ]
        for machine in select_workers(machines)
    ]
    series = [sizes for sizes in series if sizes]
    if not series:
        return "no samples"
    first, last = (sum(sizes[index] for sizes in series) / 1e9 for index in [0, -1])
    peak = sum(map(max, series)) / 1e9
    return (
        f"{first:.1f} GB first, {peak:.1f} GB as the sum of the machines' peaks, {last:.1f} GB "
        f"last; at most {max(map(max, series)) / 1e9:.1f} GB on a machine"
    )
