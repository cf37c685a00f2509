"""Reservation of loopback ports across concurrent test processes."""

import contextlib
import os
import socket

from support.waiting import wait_until

# Below Linux's ephemeral ports, so that no outgoing connection takes a stopped node's port.
FIRST_PORT, LAST_PORT = map(int, os.environ.get("SIVF_TEST_PORTS", "25000-26999").split("-"))
PORTS_PER_LOCK = 10


def reserve_ports(port_count: int, stack: contextlib.ExitStack) -> int:
    """Returns the first of `port_count` consecutive free ports, reserved until `stack` closes."""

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
    return wait_until(
        lambda: next(filter(try_reserve, candidates), None),
        f"{port_count} free ports in SIVF_TEST_PORTS={FIRST_PORT}-{LAST_PORT}",
    )
