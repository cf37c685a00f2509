"""Reservation of loopback ports across concurrent test processes."""

import contextlib
import socket
from pathlib import Path

from support.waiting import wait_until

# The C++ tests of the launcher use 20000 to 24999.
FIRST_PORT, LAST_PORT = 25000, 32759
EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
PORTS_PER_LOCK = 10


def reserve_ports(
    port_count: int, stack: contextlib.ExitStack, required_port: int | None = None
) -> int:
    """Returns the first of `port_count` consecutive free ports, reserved until `stack` closes.

    With `required_port`, waits for the ports that begin there.
    """
    first_ephemeral_port = int(EPHEMERAL_RANGE_PATH.read_text().split()[0])
    assert first_ephemeral_port > LAST_PORT, (
        f"{EPHEMERAL_RANGE_PATH} starts at {first_ephemeral_port}, expected more than {LAST_PORT}: "
        "an outgoing connection could take the port of a stopped node"
    )

    def try_reserve(first_port: int) -> bool:
        ports = range(first_port, first_port + port_count)
        with contextlib.ExitStack() as locks:
            try:
                for port in ports[::PORTS_PER_LOCK]:
                    # The kernel releases an abstract socket's name when its owner dies.
                    locks.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0sivf-test-{port}")
                for port in ports:
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                return False
            stack.enter_context(locks.pop_all())
            return True

    candidates = range(FIRST_PORT, LAST_PORT + 2 - port_count, PORTS_PER_LOCK)
    if required_port is not None:
        candidates = range(required_port, required_port + 1)
    return wait_until(
        lambda: next(filter(try_reserve, candidates), None),
        f"{port_count} free ports that begin between {candidates[0]} and {candidates[-1]}",
    )
