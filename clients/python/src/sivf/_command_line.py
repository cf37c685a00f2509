"""What the commands `sivf-import` and `sivf-export` share."""

import argparse
import io
import os
import signal
import sys
from collections.abc import Callable
from pathlib import Path

from sivf._key_file import read_api_key
from sivf.client import Client
from sivf.errors import SivfError, UnauthenticatedError

# For a log file instead of a terminal.
LOGGED_PROGRESS_INTERVAL_S = 10


def add_client_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    has_endpoint = bool(os.environ.get("SIVF_ENDPOINT"))
    add("--endpoint", action="append", required=not has_endpoint, help="default: $SIVF_ENDPOINT")
    add("--ca-file", help="default: $SIVF_CA_FILE")
    add("--api-key-file", type=Path, help="default: the key in $SIVF_API_KEY")
    add("--insecure", action="store_true", help="allow sending the key to a remote http:// URL")


def create_client(arguments: argparse.Namespace) -> Client:
    return Client(
        ",".join(arguments.endpoint or [os.environ["SIVF_ENDPOINT"]]),
        api_key=arguments.api_key_file and read_api_key(arguments.api_key_file),
        ca_file=arguments.ca_file,
        insecure=arguments.insecure,
    )


def get_progress_interval_s() -> float:
    return 0.1 if sys.stderr.isatty() else LOGGED_PROGRESS_INTERVAL_S


def run_command(
    name: str,
    parse_arguments: Callable[[], argparse.Namespace],
    run: Callable[[argparse.Namespace], None],
) -> None:
    """Exits with a message instead of a traceback. `name` is a noun for the command's work."""
    # Python sets a stream to None if its descriptor is closed.
    sys.stderr = sys.stderr or io.StringIO()
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        run(arguments)
    except (SivfError, OSError, KeyboardInterrupt) as error:
        if isinstance(error, UnauthenticatedError):
            error.add_note("Set --api-key-file or $SIVF_API_KEY, and --ca-file or $SIVF_CA_FILE.")
        message = f"error: {str(error) or f'the {name} was interrupted'}"
        sys.exit("\n".join([message, *getattr(error, "__notes__", ())]))
