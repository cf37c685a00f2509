#!/usr/bin/env python3
"""Runs the main job on a large cluster: loads `embedding`, then searches under writes.

`run` does all steps with processes on this machine, and deletes their data afterwards:

    scripts/scale_benchmark.py run --workers 50 --rows 500000 --rates 200,400

On separate machines, write one line `HOST ROLE [COUNT]` per machine into a file. The roles are
control (exactly three), coordinator, worker and load. Then run each step on every machine at
once, with --hosts FILE --host HOST and otherwise equal options:

    start    starts the machine's servers, and waits until they are ready
    create   on one machine only: creates the collection, and prints a job ID
    load     with --job-id: each worker's machine generates and uploads a share of the rows.
             Afterwards, copy the files of every --truth-directory to the load machines.
    search   with --start-time: runs one trial per rate
    report   on one machine only: merges the copies of the output directories, from anywhere
             below its own
    stop     ends the machine's servers

The servers have no credentials, so use an isolated network. A trial is sustained at p99 < 80 ms
and recall@50 >= 0.95 without a wrong answer; `run` ends its trials at the first that is not.
"""

import argparse
import json
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from scale_cluster import CONTROL_HOST_COUNT, NODE_ROLES, Cluster, Process, plan_processes
from scale_report import format_summary, summarize_trial

REPOSITORY = Path(__file__).resolve().parent.parent
WARM_UP_S = 1  # That of `sivf bench`.


@dataclass(frozen=True)
class Trial:
    mix: str
    rate: int
    start_time: int  # Unix time.
    pause_s: int  # Unless 0, one worker is paused this long in the middle of the trial.

    @property
    def name(self) -> str:
        return f"{self.start_time}-{self.mix}-{self.rate}" + ("-paused" if self.pause_s else "")


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


class Benchmark:
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.cluster = cluster
        self.options = options

    def build_bench_command(self, endpoints: list[Process], *arguments: str) -> list[str]:
        options = self.options
        return [
            str(self.cluster.binary),
            "bench",
            *(f"--endpoint={process.url}" for process in endpoints),
            "--dataset=embedding",
            f"--rows={options.rows}",
            f"--dimension={options.dimension}",
            f"--truth-cache={options.truth_directory}",
            *options.bench_option,
            *arguments,
        ]

    def start_servers(self) -> None:
        options = self.options
        self.cluster.start_servers(options.worker_memory_mib, options.start_interval_ms / 1000)

    def create_collection(self) -> str:
        coordinators = self.cluster.select_processes("coordinator")
        command = self.build_bench_command(coordinators, "--start-load")
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def load_rows(self, job_id: str) -> None:
        """Runs one process per zone of workers, which uploads through that zone's workers."""
        zones: dict[str, list[Process]] = {}
        for worker in self.cluster.select_processes("worker"):
            zones.setdefault(worker.zone, []).append(worker)
        children = {}
        for index, workers in enumerate(zones.values()):
            if workers[0].host != self.cluster.host:
                continue
            share = [f"--process-index={index}", f"--process-count={len(zones)}"]
            log_path = self.cluster.output_directory / f"import{index}.log"
            with log_path.open("w") as log_file:
                children[log_path] = subprocess.Popen(
                    self.build_bench_command(workers, f"--load-job={job_id}", *share),
                    stderr=log_file,
                )
        for log_path in [path for path, child in children.items() if child.wait() != 0]:
            raise SystemExit(f"the import failed: {log_path.read_text()[-1000:]}")

    def send_load(self, process: Process, trial: Trial) -> None:
        command = self.build_bench_command(
            self.cluster.select_processes("coordinator"),
            "--json",
            "--skip-load",
            f"--mix={trial.mix}",
            f"--rate={trial.rate}",
            f"--start-time={trial.start_time}",
            f"--write-rate={self.options.write_rate}",
            f"--duration={self.options.duration}",
            f"--exact-queries={self.options.exact_queries}",
            f"--process-index={process.index}",
            f"--process-count={len(self.cluster.select_processes('load'))}",
        )
        path = self.cluster.output_directory / f"{trial.name}.{process.name}.bench.json"
        with path.open("w") as result_file:
            # The report counts wrong answers and missing results.
            subprocess.run(command, check=False, stdout=result_file)

    def observe_server(self, process: Process, trial: Trial) -> None:
        duration_s = self.options.duration
        start_time = trial.start_time + WARM_UP_S
        sleep_until(trial.start_time - 1)
        first_counters = self.cluster.measure_counters(process)
        if trial.pause_s > 0 and process == self.cluster.select_processes("worker")[-1]:
            sleep_until(start_time + (duration_s - trial.pause_s) / 2)
            self.cluster.send_signal(process, signal.SIGSTOP)
            try:
                time.sleep(trial.pause_s)
            finally:
                self.cluster.send_signal(process, signal.SIGCONT)
        # The counters are read while no load is measured, so they include the warm-up.
        sleep_until(start_time + duration_s)
        rates = {
            name: (value - first_counters.get(name, 0)) / (WARM_UP_S + duration_s)
            for name, value in self.cluster.measure_counters(process).items()
            if value != first_counters.get(name, 0)
        }
        path = self.cluster.output_directory / f"{trial.name}.{process.name}.usage.json"
        path.write_text(json.dumps({"role": process.role, "rates": rates}))

    def run_trial(self, trial: Trial) -> None:
        senders = self.cluster.select_local_processes("load")
        servers = self.cluster.select_local_processes("etcd", *NODE_ROLES)
        with ThreadPoolExecutor(len(senders) + len(servers)) as executor:
            futures = [executor.submit(self.send_load, process, trial) for process in senders]
            futures += [executor.submit(self.observe_server, process, trial) for process in servers]
        for future in futures:
            future.result()

    def run_scheduled_trials(self, start_time: int) -> None:
        for rate in self.options.rates:
            for mix in self.options.mixes:
                self.run_trial(Trial(mix, rate, start_time, self.options.pause))
                start_time += WARM_UP_S + self.options.duration + self.options.trial_gap

    def report_trial(self, trial_name: str) -> bool:
        """Returns whether the trial was sustained."""
        process_count = len(self.cluster.select_processes("load"))
        summary = summarize_trial(self.cluster.output_directory, trial_name, process_count)
        print(format_summary(trial_name, summary), flush=True)
        return bool(summary["sustained"])

    def report_trials(self) -> None:
        paths = self.cluster.output_directory.rglob("*.bench.json")
        for trial_name in sorted({path.name.partition(".")[0] for path in paths}):
            self.report_trial(trial_name)

    def measure_rate(self, rate: int, pause_s: int) -> bool:
        """Returns whether all mixes were sustained."""
        results = []
        for mix in self.options.mixes:
            trial = Trial(mix, rate, int(time.time()) + self.options.trial_gap, pause_s)
            self.run_trial(trial)
            results.append(self.report_trial(trial.name))
        return all(results)

    def run_all_steps(self) -> None:
        start_time = time.monotonic()
        self.start_servers()
        print(f"ready after {time.monotonic() - start_time:.0f} s", flush=True)
        self.load_rows(self.create_collection())
        print(f"loaded after {time.monotonic() - start_time:.0f} s", flush=True)
        sustained_rate = 0
        for rate in self.options.rates:
            if not self.measure_rate(rate, pause_s=0):
                break
            sustained_rate = rate
        if self.options.pause > 0:
            self.measure_rate(sustained_rate or self.options.rates[0], self.options.pause)
        print(f"sustained_qps={sustained_rate}")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )

    def add_option(name: str, default: object, description: str, parse: object = None) -> None:
        parse = parse or type(default)
        assert callable(parse)
        parser.add_argument(name, type=parse, default=default, help=f"{description} ({default})")

    def parse_rates(text: str) -> list[int]:
        return [int(rate) for rate in text.split(",")]

    steps = ["run", "start", "create", "load", "search", "report", "stop"]
    parser.add_argument("step", choices=steps)
    parser.add_argument("--hosts", type=Path, help="file with one line per machine")
    add_option("--host", "127.0.0.1", "this machine, as named in --hosts")
    add_option("--workers", 8, "without --hosts: local workers, two per zone")
    add_option("--port", 7600, "first port on each machine")
    add_option("--binary", REPOSITORY / "build/release/sivf", "the program, beside etcd")
    add_option("--data-directory", REPOSITORY / ".cache/scale/data", "the servers' files")
    add_option("--output-directory", REPOSITORY / ".cache/scale/output", "logs and results")
    add_option("--truth-directory", REPOSITORY / ".cache/truth", "the true neighbors")
    add_option("--worker-memory-mib", 4096, "memory budget of each worker")
    add_option("--start-interval-ms", 75, "time between the starts of two workers")
    add_option("--rows", 1_000_000, "rows to load")
    add_option("--dimension", 768, "components per row")
    add_option("--rates", "1000", "searches per second, comma-separated", parse_rates)
    add_option("--mixes", "uniform,zipf", "query mixes", lambda text: text.split(","))
    add_option("--write-rate", 230, "writes per second")
    add_option("--duration", 180, "seconds of each trial")
    add_option("--trial-gap", 10, "seconds between trials, in which the load processes start")
    add_option("--pause", 30, "seconds for which a worker is paused in `search`, or last in `run`")
    add_option("--exact-queries", 0, "queries to compare with exact search after each trial")
    parser.add_argument("--job-id", help="the output of `create`")
    parser.add_argument("--start-time", type=int, help="Unix time of the first trial")
    parser.add_argument(
        "--bench-option", action="append", default=[], help="passed to `sivf bench`; repeatable"
    )
    options = parser.parse_args()
    for step, name in [("load", "job_id"), ("search", "start_time")]:
        if options.step == step and getattr(options, name) is None:
            parser.error(f"{step} requires --{name.replace('_', '-')}")
    if options.step == "run" and options.hosts is not None:
        parser.error("run excludes --hosts; run the other steps on each machine")
    if options.step in ["run", "search"] and options.pause > options.duration:
        parser.error(f"--pause is {options.pause}, expected at most --duration {options.duration}")
    return options


def list_local_hosts(host: str, worker_count: int) -> list[str]:
    roles = ["control"] * CONTROL_HOST_COUNT + ["coordinator", "load"] * 2
    roles += [f"worker {min(2, worker_count - first)}" for first in range(0, worker_count, 2)]
    return [f"{host} {role}" for role in roles]


def main() -> None:
    options = parse_options()
    if options.hosts is None:
        host_lines = list_local_hosts(options.host, options.workers)
    else:
        host_lines = options.hosts.read_text().splitlines()
    processes = plan_processes(host_lines, options.port)
    is_global_step = options.step in ["create", "report"]
    if not is_global_step and all(process.host != options.host for process in processes):
        raise SystemExit(f"--host is {options.host}, expected a host of {options.hosts}")
    data_directory = options.data_directory.resolve()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    cluster = Cluster(
        processes, options.host, options.binary, data_directory, options.output_directory
    )
    benchmark = Benchmark(cluster, options)
    match options.step:
        case "run":
            signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
            data_directory.mkdir(parents=True, exist_ok=True)
            cluster.data_directory = Path(tempfile.mkdtemp(dir=data_directory))
            try:
                benchmark.run_all_steps()
            finally:
                cluster.stop_servers()
                shutil.rmtree(cluster.data_directory)
        case "start":
            benchmark.start_servers()
        case "create":
            print(benchmark.create_collection())
        case "load":
            benchmark.load_rows(options.job_id)
        case "search":
            benchmark.run_scheduled_trials(options.start_time)
        case "report":
            benchmark.report_trials()
        case "stop":
            cluster.stop_servers()


if __name__ == "__main__":
    main()
