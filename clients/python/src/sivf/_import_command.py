"""The `sivf-import` command."""

import argparse
import contextlib
import functools
import sys
from collections.abc import Callable
from pathlib import Path
from typing import get_args

from sivf._command_line import (
    add_client_options,
    create_client,
    get_progress_interval_s,
    run_command,
)
from sivf._state_path import reserve_state_path
from sivf._validation import make_collection_path
from sivf.types import AttributeType, Metric

try:
    from tqdm import tqdm

    from sivf.importer import Dataset, ImportOptions, Progress, import_dataset, open_dataset
except ModuleNotFoundError as error:
    sys.exit(f"error: {error}; install this package with its extra, as sivf[import]")

DESCRIPTION = """Imports .npy, Parquet or HDF5 vectors, and returns when they are searchable.
It publishes all rows or none. Repeat an interrupted command to resume it."""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="sivf-import", description=DESCRIPTION)
    add = parser.add_argument
    add("files", nargs="+", metavar="FILE", help="a vector file, or a directory tree of them")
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
    add("--job", help="an import job that was opened before the files were exported")
    add_client_options(parser)
    arguments = parser.parse_args()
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
                mininterval=get_progress_interval_s(),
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
        job_id=arguments.job,
    )
    with create_client(arguments) as client, contextlib.closing(display):
        dataset = import_dataset(client, arguments.collection, get_dataset, options)
    ids = f"column {dataset.id_column!r}" if dataset.id_column else dataset.first_id or 0
    print(
        f"Imported {dataset.row_count} rows of dimension {dataset.dimension} into"
        f" {arguments.collection}, with IDs from {ids} and attributes {dataset.attribute_types}"
    )


def main() -> None:
    run_command("import", parse_arguments, run_import)


if __name__ == "__main__":
    main()
