"""Runs the extended and the static load on seven servers in network namespaces, under 112 faults.

Needs root, new network, mount and PID namespaces, `nft`, loop devices, and the environment of
extended_recorder.py. Exits with 1 if a promise is violated or a load fails.
"""

import argparse
import contextlib
import dataclasses
import itertools
import os
import random
import signal
import sys
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import AbstractContextManager
from pathlib import Path

from availability import check_deadlines
from checker import check_record
from namespace_cluster import Machine, Server, create_servers, drop_packets, enable_routing
from record import Fault, RecordWriter, read_record
from recording_client import RecordingClient

from support.waiting import wait_until

SERVER_COUNT = 7
LOSS_PERCENT = 25
DAY_S = 86_400
CLOCK_OFFSETS_S = (30 * DAY_S, -30 * DAY_S, 3600, -60)
FAULT_INTERVAL_RANGE_S = (1, 4)
SETUP_TIMEOUT_S = 300
LOADS = ("extended_recorder", "static_load")

# Each is (kind, count, duration in seconds).
SINGLE_FAULTS = (
    ("cut_power server", 7, 1),
    ("kill server", 3, 1),
    ("kill leader", 2, 1),
    ("pause server", 7, 2),
    ("pause leader", 4, 2),
    ("pause controller", 4, 4),
    ("isolate server", 3, 3),
    ("isolate three", 3, 3),
    ("drop_outgoing two", 2, 3),
    ("lose_packets server", 7, 3),
    ("step_clock server", 3, 2),
    ("fill_disk leader", 1, 4),
    ("fill_disk controller", 1, 4),
    ("fill_disk two_replicas", 1, 4),
    ("cut_power all", 1, 1),
    ("replace etcd_server", 1, 1),
)
MIXED_FAULTS = (
    ("cut_power server", 11, 1),
    ("pause server", 11, 2),
    ("kill leader", 8, 1),
    ("separate two_replicas", 8, 2),
    ("drop_outgoing server", 8, 2),
    ("step_clock server", 7, 1),
    # The nine faults of the client's link.
    ("lose_client_packets four", 7, 10),
    ("drop_all_outgoing server", 2, 2),
)


def list_links(first: list[Machine], second: list[Machine]) -> list[tuple[Machine, Machine]]:
    """Returns both directions of each link between the two groups."""
    return [*itertools.product(first, second), *itertools.product(second, first)]


class NamespaceSchedule:
    """A fault's kind is "ACTION TARGET", which selects `_ACTION` and its servers."""

    def __init__(self, servers: list[Server], client: Machine, seed: int):
        self._servers = servers
        self._client = client
        self._random = random.Random(seed)
        self._server_cycle = itertools.cycle(self._random.sample(servers, len(servers)))
        self._clock_offsets_s = itertools.cycle(CLOCK_OFFSETS_S)
        endpoints = [server.endpoint for server in servers]
        self._api = RecordingClient(endpoints, "faults", RecordWriter(Path(os.devnull)))

    def wait_until_ready(self, server_count: int = SERVER_COUNT) -> None:
        wait_until(
            lambda: all(self._get_json(i, "/readyz") is not None for i in range(server_count)),
            f"{server_count} nodes are ready",
            SETUP_TIMEOUT_S,
        )

    def wait_for_field(self, path: str, name: str) -> str | list[str]:
        """Returns the first nonempty value of the field `name` that any node reports."""
        indexes = itertools.cycle(range(SERVER_COUNT))
        return wait_until(lambda: (self._get_json(next(indexes), path) or {}).get(name), name)

    def run_faults(self, writer: RecordWriter) -> None:
        single, mixed = (
            [(kind, duration_s) for kind, count, duration_s in faults for _ in range(count)]
            for faults in (SINGLE_FAULTS, MIXED_FAULTS)
        )
        self._random.shuffle(mixed)
        for kind, duration_s in single + mixed:
            action, target = kind.split()
            if action == "replace":
                self.wait_until_ready()
            servers, start = self._select_servers(target), time.monotonic()
            print(f"{start:.3f} {kind}: {[s.name for s in servers]}, load {os.getloadavg()[0]:.0f}")
            with getattr(self, f"_{action}")(servers):
                time.sleep(duration_s)
            writer.append_event(Fault(kind, start, time.monotonic()))
            time.sleep(self._random.uniform(*FAULT_INTERVAL_RANGE_S))
            for server in self._servers:
                if exit_codes := server.restart_exited_services():
                    print(f"{server.name} had exited with {exit_codes}")

    def _get_json(self, node_index: int, path: str) -> dict | None:
        call = self._api.send_request("observe", node_index, method="GET", path=path)
        return call.response if call.status == 200 else None

    def _select_servers(self, target: str) -> list[Server]:
        if target == "server":
            return [next(self._server_cycle)]
        if target == "etcd_server":
            return [self._random.choice(self._servers[0].etcd_servers)]
        if target == "controller":
            names = [self.wait_for_field("/v1/cluster", "controller_node_id")]
        elif target in ("leader", "two_replicas"):
            names = self.wait_for_field(self._api.collection_path, "log_node_ids")
            names = names[: 1 if target == "leader" else 2]
        else:
            count = {"two": 2, "three": 3, "four": 4, "all": SERVER_COUNT}[target]
            return self._random.sample(self._servers, count)
        return [server for server in self._servers if server.name in names]

    def _list_others(self, servers: list[Server]) -> list[Server]:
        return [server for server in self._servers if server not in servers]

    @contextlib.contextmanager
    def _pause(self, servers: list[Server]) -> Iterator[None]:
        for server in servers:
            server.signal_services(signal.SIGSTOP)
        yield
        for server in servers:
            server.signal_services(signal.SIGCONT)

    @contextlib.contextmanager
    def _kill(self, servers: list[Server]) -> Iterator[None]:
        servers[0].signal_services(signal.SIGKILL)
        yield
        servers[0].restart_exited_services()

    @contextlib.contextmanager
    def _cut_power(self, servers: list[Server]) -> Iterator[None]:
        with self._pause(servers):
            for server in servers:
                server.cut_power()
        yield
        for server in servers:
            server.boot_machine()

    @contextlib.contextmanager
    def _replace(self, servers: list[Server]) -> Iterator[None]:
        servers[0].destroy_machine()
        yield
        servers[0].boot_machine()
        self.wait_until_ready()

    @contextlib.contextmanager
    def _fill_disk(self, servers: list[Server]) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for server in servers:
                stack.enter_context(server.fill_disk())
            yield

    def _step_clock(self, servers: list[Server]) -> AbstractContextManager:
        return servers[0].step_clock(next(self._clock_offsets_s))

    def _isolate(self, servers: list[Server]) -> AbstractContextManager:
        return drop_packets(list_links(servers, self._list_others(servers)))

    def _separate(self, servers: list[Server]) -> AbstractContextManager:
        return drop_packets(itertools.permutations(servers, 2))

    def _drop_outgoing(self, servers: list[Server]) -> AbstractContextManager:
        return drop_packets(itertools.product(servers, self._list_others(servers)))

    def _drop_all_outgoing(self, servers: list[Server]) -> AbstractContextManager:
        return drop_packets(itertools.product(servers, [*self._list_others(servers), self._client]))

    def _lose_packets(self, servers: list[Server]) -> AbstractContextManager:
        return drop_packets(list_links(servers, self._list_others(servers)), LOSS_PERCENT)

    def _lose_client_packets(self, servers: list[Server]) -> AbstractContextManager:
        """In one direction only, so that most liveness probes pass and `DEADLINE` applies."""
        return drop_packets(itertools.product(servers, [self._client]), LOSS_PERCENT)


def record_run(servers: list[Server], output_directory: Path, seed: int) -> bool:
    """Returns whether both loads succeeded."""
    client = Machine("client", SERVER_COUNT, output_directory)
    client.create_namespace()
    schedule = NamespaceSchedule(servers, client, seed)
    for server in servers[:-1]:
        server.boot_machine()
    schedule.wait_until_ready(SERVER_COUNT - 1)
    endpoints = [server.endpoint for server in servers]
    client.start_script("static_load", endpoints)
    static_log_path = client.get_log_path("static_load")
    output = wait_until(static_log_path.read_text, "the static load starts", SETUP_TIMEOUT_S)
    assert output.startswith("searching"), f"the static load failed; see {static_log_path}"
    options = [f"--output={output_directory / 'calls.jsonl'}", f"--seed={seed}"]
    client.start_script("extended_recorder", [*endpoints, *options])
    schedule.wait_for_field("/v1/collections/faults", "log_node_ids")
    servers[-1].boot_machine()
    schedule.wait_until_ready()
    with contextlib.closing(RecordWriter(output_directory / "faults.jsonl")) as writer:
        schedule.run_faults(writer)
    schedule.wait_until_ready()
    for name in LOADS:
        client.processes[name].terminate()
    exit_codes = {name: client.processes[name].wait() for name in LOADS}
    print(f"exit codes: {exit_codes}\n{static_log_path.read_text()}")
    return not any(exit_codes.values())


def check_run(output_directory: Path) -> bool:
    """Returns whether the record has no violation."""
    record = read_record(output_directory.glob("*.jsonl"))
    late_calls = list(check_deadlines(dataclasses.replace(record, retransmissions=[]), Counter()))
    print(f"{len(late_calls)} violations of DEADLINE without the allowance for retransmissions")
    report = check_record(record)
    print(report)
    return not report.violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="is created, for the record and logs")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    enable_routing()
    output_directory = options.output_directory.resolve()
    output_directory.mkdir()
    servers = create_servers(SERVER_COUNT, output_directory)
    try:
        has_succeeded = record_run(servers, output_directory, options.seed)
    finally:
        for server in servers:
            server.destroy_machine()
    sys.exit(not (check_run(output_directory) and has_succeeded))


if __name__ == "__main__":
    main()
