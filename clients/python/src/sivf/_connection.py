"""Connections of urllib3 with an idle limit, whose timeouts bound a stall of the request."""

import contextlib
import http.client
import socket
import ssl
import time
from collections.abc import Iterator
from typing import Any

import urllib3
from urllib3.connection import HTTPConnection, HTTPSConnection
from urllib3.util import wait_for_read

from sivf._dispatcher import MAX_IDLE_DURATION_S
from sivf._progress import POLL_INTERVAL_S, ProgressMonitor


@contextlib.contextmanager
def _override_timeout(sock: socket.socket, timeout_s: float) -> Iterator[float]:
    """Yields the socket's own timeout."""
    original_timeout_s = sock.gettimeout()
    assert original_timeout_s is not None
    sock.settimeout(timeout_s)
    try:
        yield original_timeout_s
    finally:
        sock.settimeout(original_timeout_s)


class _Response(http.client.HTTPResponse):
    """Starts the read timeout at the last progress of the request."""

    def __init__(self, sock: socket.socket, *args: Any, **kwargs: Any) -> None:
        super().__init__(sock, *args, **kwargs)
        self._socket = sock

    def begin(self) -> None:
        monitor = ProgressMonitor()
        with _override_timeout(self._socket, 0) as timeout_s:
            while not self._poll_response():
                if monitor.has_stalled(self._socket.fileno(), timeout_s):
                    raise TimeoutError("timed out")
        super().begin()

    def _poll_response(self) -> bool:
        if not wait_for_read(self._socket, POLL_INTERVAL_S):
            return False
        try:
            self.fp.peek(1)
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError):  # Such as after a session ticket.
            return False
        return True


class PlainConnection(HTTPConnection):
    response_class = _Response
    _idle_start_time = 0.0

    @property
    def is_connected(self) -> bool:
        """The pool reconnects if this is false."""
        idle_duration_s = time.monotonic() - self._idle_start_time
        return idle_duration_s < MAX_IDLE_DURATION_S and super().is_connected

    def send(self, data: Any) -> None:
        if self.sock is None:
            self.connect()
        monitor = ProgressMonitor()
        remaining = memoryview(data)
        with _override_timeout(self.sock, POLL_INTERVAL_S) as timeout_s:
            while remaining:
                try:
                    remaining = remaining[self.sock.send(remaining) :]
                    monitor.record_progress()
                except TimeoutError:
                    if monitor.has_stalled(self.sock.fileno(), timeout_s):
                        raise

    def getresponse(self) -> urllib3.HTTPResponse:  # type: ignore[override]
        response = super().getresponse()  # Also reads the body.
        self._idle_start_time = time.monotonic()
        return response


class TlsConnection(PlainConnection, HTTPSConnection):
    pass
