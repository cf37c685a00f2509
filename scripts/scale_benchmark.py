#!/usr/bin/env python3
"""Runs the main job on a large cluster: loads `embedding`, then searches under writes.

`run` does all steps with processes on this machine, and deletes their data afterwards:

    scripts/scale_benchmark.py run --workers 50 --rows 500000 --rates 200,400

On separate machines, write one line `HOST ROLE [COUNT]` per machine into a file. The roles are
control (exactly three), coordinator, worker, combined (the last two in one node), load, and
operator (for --event). Then run each step on every machine at once, with --hosts FILE --host HOST
and otherwise equal options:

    start    starts the machine's servers, and waits until they are ready
    create   on one machine only: creates the collection, and prints a job ID
    load     with --job-id: each worker's machine generates and uploads a share of the rows.
             Afterwards, copy the files of every --truth-directory to the load machines.
    search   with --start-time: runs one trial per rate
    report   on one machine only: merges the copies of the output directories, from anywhere
             below its own. Shows each trial, and where the time of each phase of a job went.
    stop     ends the machine's servers

Each --event SECONDS:ACTION:PROCESS acts during each trial of `search`, or in a last one of `run`.
A process is named by its role and index. The actions pause and kill signal it, and the others run
on its machine: import adds a tenth of the rows, retrain trains a new model, and backup streams
into a checksum until the trial ends. For example, 20:pause:worker3 or 10:retrain:operator0.

The servers have no credentials, so use an isolated network. A trial is sustained at p99 < 80 ms
and recall@50 >= 0.95 without a wrong answer; `run` ends its trials at the first that is not.
"""

import argparse
import hashlib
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

from scale_cluster import (
    CONTROL_HOST_COUNT,
    COORDINATOR_ROLES,
    NODE_ROLES,
    WORKER_ROLES,
    Cluster,
    Process,
    plan_processes,
)
from scale_report import format_summary, summarize_trial
from scale_time_report import (
    Machine,
    describe_disks,
    describe_roles,
    find_phases,
    read_machines,
    summarize_phase,
)

REPOSITORY = Path(__file__).resolve().parent.parent
WARM_UP_S = 1  # That of `sivf bench`.
ACTIONS = ["pause", "kill", "import", "retrain", "backup"]


@dataclass(frozen=True)
class Event:
    offset_s: int  # From the end of the trial's warm-up.
    action: str
    process_name: str


@dataclass(frozen=True)
class Trial:
    mix: str
    rate: int
    start_time: int  # Unix time.
    duration_s: int
    events: list[Event]

    @property
    def name(self) -> str:
        actions = "".join(f"-{event.action}" for event in self.events)
        return f"{self.start_time}-{self.duration_s}s-{self.mix}-{self.rate}{actions}"

    @property
    def end_time(self) -> int:
        return self.start_time + WARM_UP_S + self.duration_s


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def hash_backup(command: list[str], end_time: float) -> str:
    """Ends the backup at `end_time` if it has not finished."""
    checksum, byte_count = hashlib.sha256(), 0
    with subprocess.Popen([*command, "-"], stdout=subprocess.PIPE) as child:
        assert child.stdout is not None
        while block := child.stdout.read(1 << 20):
            checksum.update(block)
            byte_count += len(block)
            if time.time() > end_time:
                child.terminate()
                return f"unfinished with {byte_count} bytes"
    return f"exit status {child.returncode}, {byte_count} bytes, SHA-256 {checksum.hexdigest()}"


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
        coordinators = self.cluster.select_processes(*COORDINATOR_ROLES)
        command = self.build_bench_command(coordinators, "--start-load")
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def load_rows(self, job_id: str) -> None:
        """Runs one process per zone of workers, which uploads through that zone's workers."""
        zones: dict[str, list[Process]] = {}
        for worker in self.cluster.select_processes(*WORKER_ROLES):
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
            self.cluster.select_processes(*COORDINATOR_ROLES),
            "--json",
            "--skip-load",
            f"--mix={trial.mix}",
            f"--rate={trial.rate}",
            f"--start-time={trial.start_time}",
            f"--write-rate={self.options.write_rate}",
            f"--duration={trial.duration_s}",
            f"--exact-queries={self.options.exact_queries}",
            f"--process-index={process.index}",
            f"--process-count={len(self.cluster.select_processes('load'))}",
        )
        path = self.cluster.output_directory / f"{trial.name}.{process.name}.bench.json"
        with path.open("w") as result_file:
            # The report counts wrong answers and missing results.
            subprocess.run(command, check=False, stdout=result_file)

    def run_action(self, action: str, process: Process, end_time: float) -> str:
        """Returns the outcome."""
        if action == "kill":
            self.cluster.send_signal(process, signal.SIGKILL)
            return "killed"
        if action == "pause":
            self.cluster.send_signal(process, signal.SIGSTOP)
            try:
                time.sleep(self.options.pause)
            finally:
                self.cluster.send_signal(process, signal.SIGCONT)
            return "resumed"
        nodes = self.cluster.select_processes(*WORKER_ROLES)
        command = [str(self.cluster.binary), action, "--collection=embedding"]
        command += [f"--endpoint={node.url}" for node in nodes]
        if action == "backup":
            return hash_backup(command, end_time)
        if action == "import":
            command = self.build_bench_command(nodes, f"--extra-rows={self.options.rows // 10}")
        child = subprocess.run(command, check=False, stdout=sys.stderr)
        return f"exit status {child.returncode}"

    def run_event(self, event: Event, process: Process, trial: Trial) -> None:
        sleep_until(trial.start_time + WARM_UP_S + event.offset_s)
        start_time = time.monotonic()
        outcome = self.run_action(event.action, process, trial.end_time)
        record = {
            f"{event.action} of {process.name} at {event.offset_s} s": (
                f"{outcome} after {time.monotonic() - start_time:.0f} s"
            )
        }
        file_name = f"{trial.name}.{process.name}-{event.action}-{event.offset_s}.event.json"
        (self.cluster.output_directory / file_name).write_text(json.dumps(record))

    def observe_server(self, process: Process, trial: Trial) -> None:
        sleep_until(trial.start_time - 1)
        first_counters = self.cluster.measure_counters(process)
        # The counters are read while no load is measured, so they include the warm-up.
        sleep_until(trial.end_time)
        rates = {
            name: (value - first_counters.get(name, 0)) / (WARM_UP_S + trial.duration_s)
            for name, value in self.cluster.measure_counters(process).items()
            if value != first_counters.get(name, 0)
        }
        path = self.cluster.output_directory / f"{trial.name}.{process.name}.usage.json"
        path.write_text(json.dumps({"role": process.role, "rates": rates}))

    def run_trial(self, trial: Trial) -> None:
        senders = self.cluster.select_local_processes("load")
        servers = self.cluster.select_local_processes("etcd", *NODE_ROLES)
        processes = {process.name: process for process in self.cluster.processes}
        with ThreadPoolExecutor(len(senders) + len(servers) + len(trial.events) + 1) as executor:
            futures = [executor.submit(self.send_load, process, trial) for process in senders]
            futures += [executor.submit(self.observe_server, process, trial) for process in servers]
            futures += [
                executor.submit(self.run_event, event, processes[event.process_name], trial)
                for event in trial.events
                if processes[event.process_name].host == self.cluster.host
            ]
        for future in futures:
            future.result()

    def run_scheduled_trials(self, start_time: int) -> None:
        for rate in self.options.rates:
            for mix in self.options.mixes:
                trial = Trial(mix, rate, start_time, self.options.duration, self.options.event)
                self.run_trial(trial)
                start_time = trial.end_time + self.options.trial_gap

    def read_machines(self) -> list[Machine]:
        return read_machines(self.cluster.output_directory, self.cluster.processes)

    def report_trial(self, trial_name: str, machines: list[Machine]) -> bool:
        """Returns whether the trial was sustained."""
        process_count = len(self.cluster.select_processes("load"))
        summary = summarize_trial(self.cluster.output_directory, trial_name, process_count)
        start_text, duration_text, *_ = trial_name.split("-")
        start = int(start_text) + WARM_UP_S
        end = start + int(duration_text.removesuffix("s"))
        summary |= describe_roles(machines, start, end, self.options.network_program)
        summary["disk"] = describe_disks(machines, start, end)
        print(format_summary(trial_name, summary), flush=True)
        return bool(summary["sustained"])

    def report_phases(self, machines: list[Machine]) -> None:
        for phase in find_phases(machines):
            summary = summarize_phase(machines, phase, self.options.network_program)
            summary["disk"] = describe_disks(machines, phase.start, phase.end)
            print(format_summary(f"{phase.start:.0f} phase: {phase.name}", summary), flush=True)

    def report_run(self) -> None:
        machines = self.read_machines()
        self.report_phases(machines)
        paths = self.cluster.output_directory.rglob("*.bench.json")
        for trial_name in sorted({path.name.partition(".")[0] for path in paths}):
            self.report_trial(trial_name, machines)

    def measure_rate(self, rate: int, events: list[Event]) -> bool:
        """Returns whether all mixes were sustained."""
        results = []
        for mix in self.options.mixes:
            start_time = int(time.time()) + self.options.trial_gap
            trial = Trial(mix, rate, start_time, self.options.duration, events)
            self.run_trial(trial)
            results.append(self.report_trial(trial.name, self.read_machines()))
        return all(results)

    def run_all_steps(self) -> None:
        start_time = time.monotonic()
        self.start_servers()
        print(f"ready after {time.monotonic() - start_time:.0f} s", flush=True)
        self.load_rows(self.create_collection())
        print(f"loaded after {time.monotonic() - start_time:.0f} s", flush=True)
        sustained_rate = 0
        for rate in self.options.rates:
            if not self.measure_rate(rate, events=[]):
                break
            sustained_rate = rate
        if self.options.event:
            self.measure_rate(sustained_rate or self.options.rates[0], self.options.event)
        self.report_phases(self.read_machines())
        print(f"sustained_qps={sustained_rate}")


def parse_event(text: str) -> Event:
    offset, action, process_name = text.split(":")
    if action not in ACTIONS:
        raise argparse.ArgumentTypeError(f"the action is {action!r}, expected one of {ACTIONS}")
    return Event(int(offset), action, process_name)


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
    add_option("--pause", 30, "seconds for which the action pause stops a process")
    add_option("--exact-queries", 0, "queries to compare with exact search after each trial")
    parser.add_argument("--event", type=parse_event, action="append", default=[], help="repeatable")
    parser.add_argument("--network-program", help="name of a process that tunnels the traffic")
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
    return options


def list_local_hosts(host: str, worker_count: int) -> list[str]:
    roles = ["control"] * CONTROL_HOST_COUNT + ["coordinator", "load"] * 2 + ["operator"]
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
    for event in options.event:
        if all(process.name != event.process_name for process in processes):
            raise SystemExit(f"--event names {event.process_name}, expected a process of the hosts")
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
            benchmark.report_run()
        case "stop":
            cluster.stop_servers()


if __name__ == "__main__":
    main()
