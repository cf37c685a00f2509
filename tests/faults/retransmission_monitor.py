"""Appends to a record each interval in which a connection of this machine recovered from a loss.

Run it on the clients' machine and on every server while the clients' links lose packets, until
SIGINT or SIGTERM. Needs `ss` from iproute2, and clocks that agree when the monitors start.
"""

import argparse
import re
import subprocess
import time
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

from record import RecordWriter, Retransmission, get_clock_offset
from recorder import create_interrupt_event

SAMPLE_INTERVAL_S = 0.03
# Linux delays an acknowledgment for at most this long.
MAX_ACKNOWLEDGMENT_DELAY_S = 0.2


@dataclass
class SocketSample:
    unix_time: float
    has_unacknowledged_data: bool
    acknowledged_byte_count: int
    retransmission_count: int


def parse_counter(pattern: str, line: str) -> int:
    """`ss` omits a counter that is zero."""
    match = re.search(pattern, line)
    return int(match[1]) if match else 0


def parse_sockets(ss_output: str, unix_time: float) -> dict[tuple[str, ...], SocketSample]:
    """Returns the sockets by their local and peer address."""
    return {
        tuple(line.split()[3:5]): SocketSample(
            unix_time,
            " unacked:" in line,
            parse_counter(r" bytes_acked:(\d+)", line),
            parse_counter(r" retrans:\d+/(\d+)", line),
        )
        for line in ss_output.splitlines()
    }


class RetransmissionTracker:
    """Derives retransmission intervals from successive samples of the sockets of `server_port`.

    A kernel acknowledges data whether or not the process reads it, so a slow node causes none.
    """

    def __init__(self, server_port: int):
        self._server_port = server_port
        # Per socket, the first and the latest sample that await the same acknowledgment.
        self._waits: dict[tuple[str, ...], tuple[SocketSample, SocketSample]] = {}

    def add_sample(self, ss_output: str, unix_time: float) -> list[Retransmission]:
        """Returns the intervals that the sample confirms. Later samples may extend them."""
        previous_waits, self._waits, intervals = self._waits, {}, []
        for addresses, sample in parse_sockets(ss_output, unix_time).items():
            first, latest = previous_waits.get(addresses, (sample, sample))
            if sample.has_unacknowledged_data:
                is_same_wait = sample.acknowledged_byte_count == first.acknowledged_byte_count
                latest = sample if is_same_wait else latest
                self._waits[addresses] = (first if is_same_wait else sample, sample)
            if (
                sample.retransmission_count > first.retransmission_count
                or latest.unix_time - first.unix_time > MAX_ACKNOWLEDGMENT_DELAY_S
            ):
                ports = (int(address.rpartition(":")[2]) for address in addresses)
                client_port = next(port for port in ports if port != self._server_port)
                intervals.append(Retransmission(client_port, first.unix_time, latest.unix_time))
        return intervals


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=7400, help="the nodes' HTTP port")
    parser.add_argument("--output", type=Path, required=True, help="the record to append to")
    options = parser.parse_args()
    command = ["ss", "-tinOH", f"sport = :{options.port} or dport = :{options.port}"]
    tracker, is_interrupted = RetransmissionTracker(options.port), create_interrupt_event()
    # Constant, so that an injected clock step does not shift the intervals.
    offset_s = get_clock_offset().unix_offset_s
    with closing(RecordWriter(options.output)) as writer:
        while not is_interrupted.wait(SAMPLE_INTERVAL_S):
            ss_output = subprocess.check_output(command, text=True)
            for retransmission in tracker.add_sample(ss_output, time.monotonic() + offset_s):
                writer.append_event(retransmission)


if __name__ == "__main__":
    main()
