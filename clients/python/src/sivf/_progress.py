"""Observes the progress of a request whose bytes are in the socket's buffer."""

import sys
import time

POLL_INTERVAL_S = 0.1

if sys.platform == "linux":
    import fcntl
    import termios

    def _get_unacknowledged_byte_count(descriptor: int) -> int:
        try:
            result = fcntl.ioctl(descriptor, termios.TIOCOUTQ, bytes(4))
        except (OSError, ValueError):  # The socket is closed.
            return 0
        return int.from_bytes(result, sys.byteorder)

else:

    def _get_unacknowledged_byte_count(descriptor: int) -> int:
        return 0


class ProgressMonitor:
    """Measures the time since a transfer last made progress.

    Completed writes alone do not show it: the buffer can hold minutes of a slow link's data.
    """

    def __init__(self) -> None:
        self._progress_time = time.monotonic()
        self._unacknowledged_byte_count = 0

    def record_progress(self) -> None:
        self._progress_time = time.monotonic()

    def has_stalled(self, descriptor: int, timeout_s: float) -> bool:
        """Call it every POLL_INTERVAL_S with the socket's descriptor, or -1 without a socket."""
        byte_count = _get_unacknowledged_byte_count(descriptor)
        if byte_count != self._unacknowledged_byte_count:
            self._unacknowledged_byte_count = byte_count
            self.record_progress()
        return time.monotonic() - self._progress_time >= timeout_s
