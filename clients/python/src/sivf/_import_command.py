"""The `sivf-import` command."""

import argparse
import contextlib
import functools
import io
import os
import signal
import sys
from collections.abc import Callable
from pathlib import Path
from typing import get_args

from sivf._key_file import read_api_key
from sivf._state_path import reserve_state_path
from sivf._validation import make_collection_path
from sivf.client import Client
from sivf.errors import SivfError, UnauthenticatedError
from sivf.types import AttributeType, Metric

try:
    from tqdm import tqdm

    from sivf.importer import Dataset, ImportOptions, Progress, import_dataset, open_dataset
except ModuleNotFoundError as error:
    sys.exit(f"error: {error}; install this package with its extra, as sivf[import]")

DESCRIPTION = """Imports .npy, Parquet or HDF5 vectors, and returns when they are searchable.
It publishes all rows or none. Repeat an interrupted command to resume it."""
# For a log file instead of a terminal.
LOGGED_PROGRESS_INTERVAL_S = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="sivf-import", description=DESCRIPTION)
    add = parser.add_argument
    endpoint = os.environ.get("SIVF_ENDPOINT")
    add("files", nargs="+", metavar="FILE", help="a vector file, or a directory tree of them")
    add("--endpoint", action="append", required=not endpoint, help="default: $SIVF_ENDPOINT")
    add("--collection", required=True, help="created if absent")
    add(
        "--metadata",
        nargs="+",
        action="extend",
        default=[],
        help="row-aligned Parquet, CSV or JSONL",
    )
    add("--vector-column", help="default: the only list of numbers, or HDF5's 'train'")
    add("--id-column", help="default: 'id', if it exists")
    add("--first-id", type=int, help="use consecutive IDs; default for an empty collection: 0")
    add("--allow-repeated-ids", action="store_true", help="keep the last row of each ID")
    add("--allow-missing-shards", action="store_true", help="accept an incomplete N-of-M set")
    add(
        "--attributes",
        action="append",
        help="columns separated by commas; default: all but vectors and IDs",
    )
    add(
        "--type",
        action="append",
        default=[],
        metavar="COLUMN=TYPE",
        help=f"one of {', '.join(get_args(AttributeType))}; repeatable; default: inferred",
    )
    add("--time-zone", help="of timestamps without an offset, such as UTC or Europe/Berlin")
    add("--metric", choices=get_args(Metric), help="default: the file's or collection's, or l2")
    add("--list-count", type=int, help="number of lists, if a model is trained")
    add("--segment-rows", type=int, help="maximum rows per segment")
    add("--max-part-rows", type=int, help="maximum rows per request")
    add("--state-file", type=Path, help="default: sivf-import-COLLECTION.json")
    add("--ca-file", help="default: $SIVF_CA_FILE")
    add("--api-key-file", type=Path, help="default: the key in $SIVF_API_KEY")
    add("--insecure", action="store_true", help="allow sending the key to a remote http:// URL")
    arguments = parser.parse_args()
    arguments.endpoint = ",".join(arguments.endpoint or [endpoint or ""])
    if arguments.attributes is not None:
        names = ",".join(arguments.attributes).split(",")
        arguments.attributes = list(filter(None, map(str.strip, names)))
    arguments.attribute_types = dict(text.rsplit("=", 1) for text in arguments.type if "=" in text)
    if len(arguments.attribute_types) < len(arguments.type):
        parser.error(f"--type is {arguments.type}, expected COLUMN=TYPE with unique columns")
    return arguments


class ProgressDisplay:
    """Shows one progress bar per stage on standard error."""

    def __init__(self, get_row_count: Callable[[], int]) -> None:
        self._get_row_count = get_row_count
        self._stage = ""
        self._bar = tqdm(disable=True)

    def show_progress(self, progress: Progress) -> None:
        if progress.stage != self._stage:
            self.close()
            self._stage = progress.stage
            self._bar = tqdm(
                desc=progress.stage,
                total=self._get_row_count(),
                initial=progress.row_count,
                unit=" rows",
                miniters=0,
                mininterval=0.1 if sys.stderr.isatty() else LOGGED_PROGRESS_INTERVAL_S,
                bar_format="{desc} [{elapsed}{postfix}]" if progress.stage == "building" else None,
            )
        self._bar.set_postfix_str(progress.step, refresh=False)
        self._bar.update(progress.row_count - self._bar.n)

    def close(self) -> None:
        self._bar.close()


def run_import(arguments: argparse.Namespace) -> None:
    # The name becomes part of a path.
    make_collection_path(arguments.collection)
    if arguments.state_file is not None:
        import_files(arguments, arguments.state_file)
        return
    with reserve_state_path(arguments.collection, [*arguments.files, *arguments.metadata]) as path:
        import_files(arguments, path)


def import_files(arguments: argparse.Namespace, state_file: Path) -> None:
    @functools.cache
    def get_dataset() -> Dataset:
        return open_dataset(
            arguments.files,
            arguments.metadata,
            vector_column=arguments.vector_column,
            id_column=arguments.id_column,
            first_id=arguments.first_id,
            attribute_columns=arguments.attributes,
            allow_missing_shards=arguments.allow_missing_shards,
            attribute_types=arguments.attribute_types,
            time_zone=arguments.time_zone,
        )

    display = ProgressDisplay(lambda: get_dataset().row_count)
    options = ImportOptions(
        metric=arguments.metric,
        list_count=arguments.list_count,
        segment_rows=arguments.segment_rows,
        max_part_rows=arguments.max_part_rows,
        allow_repeated_ids=arguments.allow_repeated_ids,
        state_file=state_file,
        report_progress=display.show_progress,
    )
    api_key = arguments.api_key_file and read_api_key(arguments.api_key_file)
    client = Client(
        arguments.endpoint, api_key=api_key, ca_file=arguments.ca_file, insecure=arguments.insecure
    )
    with client, contextlib.closing(display):
        dataset = import_dataset(client, arguments.collection, get_dataset, options)
    ids = f"column {dataset.id_column!r}" if dataset.id_column else dataset.first_id or 0
    print(
        f"Imported {dataset.row_count} rows of dimension {dataset.dimension} into"
        f" {arguments.collection}, with IDs from {ids} and attributes {dataset.attribute_types}"
    )


def main() -> None:
    # Python sets a stream to None if its descriptor is closed.
    sys.stderr = sys.stderr or io.StringIO()
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        run_import(arguments)
    except (SivfError, OSError, KeyboardInterrupt) as error:
        if isinstance(error, UnauthenticatedError):
            error.add_note("Set --api-key-file or $SIVF_API_KEY, and --ca-file or $SIVF_CA_FILE.")
        message = f"error: {str(error) or 'the import was interrupted'}"
        sys.exit("\n".join([message, *getattr(error, "__notes__", ())]))


if __name__ == "__main__":
    main()
