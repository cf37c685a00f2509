"""The `sivf-export` command."""

import argparse
import json
import sys
from decimal import Decimal

from sivf._command_line import (
    add_client_options,
    create_client,
    get_progress_interval_s,
    run_command,
)

try:
    from tqdm import tqdm

    from sivf.exporter import export_collection
except ModuleNotFoundError as error:
    sys.exit(f"error: {error}; install this package with its extra, as sivf[import]")

DESCRIPTION = """Writes the rows of a collection to a Parquet file, which sivf-import reads back
unchanged. A read-only key suffices. A row that is written meanwhile may have either value."""


def make_json_object(members: list[tuple[str, object]]) -> dict[str, object]:
    if len(fields := dict(members)) < len(members):
        raise ValueError(f"the names {[name for name, _ in members]} are not unique")
    return fields


def parse_filter(text: str) -> object:
    try:
        # A float could round a fraction to an integer.
        clause = json.loads(text, parse_float=Decimal, object_pairs_hook=make_json_object)
    except ValueError as error:
        raise argparse.ArgumentTypeError(f"expected JSON: {error}") from None
    if not isinstance(clause, dict):
        raise argparse.ArgumentTypeError("expected a JSON object")
    return clause


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="sivf-export", description=DESCRIPTION)
    add = parser.add_argument
    add("file", metavar="FILE", help="the Parquet file to create")
    add("--collection", required=True, help="a collection or an alias")
    add(
        "--filter",
        type=parse_filter,
        action="append",
        help='in JSON, such as {"field": "price", "lt": 20}',
    )
    add("--overwrite", action="store_true", help="replace FILE if it exists")
    add_client_options(parser)
    arguments = parser.parse_args()
    arguments.filter, *other_filters = arguments.filter or [None]
    if other_filters:
        parser.error('--filter is repeated; combine the filters with {"and": [...]}')
    return arguments


def run_export(arguments: argparse.Namespace) -> None:
    with create_client(arguments) as client:
        collection = client.get_collection(arguments.collection)
        total = collection.count(arguments.filter)
        with tqdm(total=total, unit=" rows", mininterval=get_progress_interval_s()) as bar:
            row_count = export_collection(
                collection,
                arguments.file,
                filter=arguments.filter,
                overwrite=arguments.overwrite,
                report_page_rows=bar.update,
            )
    print(f"Exported {row_count} rows of {arguments.collection} to {arguments.file}")


def main() -> None:
    run_command("export", parse_arguments, run_export)


if __name__ == "__main__":
    main()
