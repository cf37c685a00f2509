"""Prints how this machine uses its time, as one JSON line per interval. See scale_benchmark.py."""

import argparse
import json
import os
import shutil
import time
from collections import Counter
from pathlib import Path

from scale_cluster import SAMPLE_INTERVAL_S, fetch_text

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
SECTOR_BYTES = 512
MIN_REPORTED_RATE = 0.002

# The increase of a counter belongs to its name. The second item tells apart equal names.
Counters = dict[tuple[str, str], float]


def read_task_seconds(directory: Path) -> tuple[str, float]:
    """Returns the name and the CPU time of a process or thread."""
    head, _, tail = (directory / "stat").read_text(errors="replace").rpartition(")")
    fields = tail.split()
    return head.partition("(")[2], (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND


def read_process_counters(directory: Path) -> Counters:
    """Counts a node by thread, another sivf command by its name, and else by program."""
    program, seconds = read_task_seconds(directory)
    if program != "sivf":
        return {(f"program.{program.partition('/')[0]}", directory.name): seconds}
    command = [*(directory / "cmdline").read_text(errors="replace").split("\0"), ""][1]
    if not command:
        return {}  # The process has ended.
    if command != "serve":
        return {(f"command.{command}", directory.name): seconds}
    tasks = {task.name: read_task_seconds(task) for task in (directory / "task").iterdir()}
    return {(f"thread.{name}", task_id): seconds for task_id, (name, seconds) in tasks.items()}


def read_machine_counters() -> Counter[str]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters: Counter[str] = Counter()
    for state, tick_count in zip(CPU_STATES, ticks, strict=False):
        counters[f"cpu.{state}"] = int(tick_count)
    for path in Path("/sys/block").glob("*/device"):
        fields = [int(field) for field in (path.parent / "stat").read_text().split()]
        counters["disk.reads"] += fields[0]
        counters["disk.read_bytes"] += fields[2] * SECTOR_BYTES
        counters["disk.written_bytes"] += fields[6] * SECTOR_BYTES
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, _, values = line.partition(":")
        if Path("/sys/class/net", interface.strip(), "device").exists():
            fields = [int(field) for field in values.split()]
            counters["network.received_bytes"] += fields[0]
            counters["network.sent_bytes"] += fields[8]
            counters["network.sent_packets"] += fields[9]
    return counters


def read_counters(previous: Counters) -> Counters:
    counters: Counters = {
        (name, ""): value / (TICKS_PER_SECOND if name.startswith("cpu.") else 1)
        for name, value in read_machine_counters().items()
    }
    for directory in Path("/proc").glob("[0-9]*"):
        try:
            counters |= read_process_counters(directory)
        except (FileNotFoundError, ProcessLookupError):
            continue  # The process or one of its threads has ended.
    return previous | counters


def measure_probe_us() -> float:
    """Returns the CPU time of a fixed computation, which reveals a slower processor."""
    start_time = time.thread_time()
    sum(range(50_000))
    return round((time.thread_time() - start_time) * 1e6)


def fetch_job_progress(url: str) -> list[str] | None:
    text = fetch_text(f"{url}/v1/jobs")
    if text is None:
        return None
    jobs = [job for job in json.loads(text)["jobs"] if job["state"] not in ["succeeded", "failed"]]
    return [job.get("progress") or job["state"] for job in jobs]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-dir", type=Path, required=True, help="on the disk to observe")
    parser.add_argument("--jobs-url", help="a node, whose open jobs each sample lists")
    options = parser.parse_args()
    options.data_dir.mkdir(exist_ok=True)
    counters, sample_time = read_counters({}), time.time()
    while True:
        time.sleep(SAMPLE_INTERVAL_S - time.time() % SAMPLE_INTERVAL_S)
        previous, previous_time = counters, sample_time
        counters, sample_time = read_counters(previous), time.time()
        rates: dict[str, float] = {}
        for key, value in counters.items():
            rate = (value - previous.get(key, 0)) / (sample_time - previous_time)
            rates[key[0]] = rates.get(key[0], 0) + rate
        sample = {
            "start": round(previous_time, 2),
            "end": round(sample_time, 2),
            "rates": {
                name: round(rate, 3) for name, rate in rates.items() if rate >= MIN_REPORTED_RATE
            },
            "used_disk_bytes": shutil.disk_usage(options.data_dir).used,
            "probe_us": measure_probe_us(),
            "jobs": options.jobs_url and fetch_job_progress(options.jobs_url),
        }
        print(json.dumps(sample, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
