"""Exports a collection as Parquet. Requires the package's extra `import`."""

import os
import secrets
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, BinaryIO

import pyarrow as pa
import pyarrow.parquet as pq

from sivf._encoding import MAX_ROWS_PER_REQUEST
from sivf._filters import convert_filter
from sivf._validation import convert_path
from sivf.client import Collection
from sivf.errors import AlreadyExistsError, NotFoundError, UnavailableError
from sivf.importer.export_description import ExportDescription
from sivf.types import AttributeType, Filter, ScanPage

# A page becomes one row group. Two pages are in memory at a time.
MAX_PAGE_VECTOR_BYTES = 16 << 20
ARROW_TYPES: dict[AttributeType, pa.DataType] = {
    "keyword": pa.string(),
    "float": pa.float64(),
    "float32": pa.float32(),
    "integer": pa.int64(),
    "bool": pa.bool_(),
    "timestamp": pa.timestamp("us", "UTC"),
    "keyword[]": pa.list_(pa.string()),
    "integer[]": pa.list_(pa.int64()),
}


def export_collection(
    collection: Collection,
    path: str | os.PathLike[str],
    *,
    filter: Filter | None = None,
    overwrite: bool = False,
    report_page_rows: Callable[[int], object] = lambda row_count: None,
) -> int:
    """Writes the matching rows by ascending ID, and returns their number.

    The file appears only once it is complete. It has no ID twice, and every matching row that
    was not written during the export. For one snapshot of all rows, make a backup instead.
    """
    final_path = convert_path(path)
    if final_path.exists() and not (overwrite and final_path.is_file()):
        raise AlreadyExistsError(f"{final_path} exists; choose another path, or give --overwrite")
    # An iterator in the filter is read only here.
    clause: Any = None if filter is None else convert_filter(filter)
    # The importer skips a hidden file in a directory.
    temporary_path = final_path.with_name(f".{final_path.name}.{secrets.token_hex(4)}.tmp")
    try:
        with temporary_path.open("xb") as file:
            row_count = _write_rows(collection, clause, file, report_page_rows)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(final_path)
    finally:
        temporary_path.unlink(missing_ok=True)
    return row_count


def _write_rows(
    collection: Collection,
    clause: Filter | None,
    file: BinaryIO,
    report_page_rows: Callable[[int], object],
) -> int:
    operations, run_operation = collection._operations, collection._transport.run
    collection_id = run_operation(operations._get_collection_id())
    info = collection.describe()
    description = ExportDescription(
        _choose_column_name("id", info["attributes"]),
        _choose_column_name("vector", info["attributes"]),
        info["metric"],
        info["attributes"],
    )
    columns = {
        description.id_column: pa.uint64(),
        description.vector_column: pa.list_(pa.float32(), info["dimension"]),
        **{name: ARROW_TYPES[kind] for name, kind in description.attributes.items()},
    }
    schema = pa.schema(columns, description.encode_metadata())
    page_rows = min(MAX_ROWS_PER_REQUEST, MAX_PAGE_VECTOR_BYTES // (4 * info["dimension"]))
    row_count = 0
    keyword_columns = [name for name, kind in info["attributes"].items() if kind == "keyword"]
    with pq.ParquetWriter(
        file, schema, use_dictionary=keyword_columns, write_page_checksum=True
    ) as writer:
        for page in _read_pages(collection, clause, page_rows):
            if page.collection_id != collection_id:
                raise NotFoundError(
                    f"the collection was dropped, or the alias '{collection.name}' was switched,"
                    " during the export; repeat it"
                )
            if len(page.ids) > 0:
                writer.write_table(_convert_page(page, description, schema))
            row_count += len(page.ids)
            report_page_rows(len(page.ids))
    return row_count


def _choose_column_name(name: str, attribute_names: Iterable[str]) -> str:
    """Avoids the attributes' names in any letter case, which many readers of Parquet ignore."""
    used_names = set(map(str.lower, attribute_names))
    while name in used_names:
        name += "_"
    return name


def _read_pages(collection: Collection, clause: Filter | None, limit: int) -> Iterator[ScanPage]:
    """Reads each page while the caller writes the previous one."""

    def read_page(after_id: int | None) -> ScanPage:
        return collection.scan(clause, after_id=after_id, limit=limit, include_vectors=True)

    page = read_page(None)
    with ThreadPoolExecutor(1) as executor:
        while page.next_after_id is not None:
            next_page = executor.submit(read_page, page.next_after_id)
            yield page
            page = next_page.result()
    yield page


def _convert_page(page: ScanPage, description: ExportDescription, schema: pa.Schema) -> pa.Table:
    if added := {name for row in page.attributes for name in row} - description.attributes.keys():
        raise UnavailableError(
            f"the attributes {sorted(added)} were added during the export; repeat it"
        )
    components = pa.array(page.vectors.ravel())
    arrays: list[Any] = [
        pa.array(page.ids),
        pa.FixedSizeListArray.from_arrays(components, page.vectors.shape[1]),
    ]
    for name, attribute_type in description.attributes.items():
        values = [row.get(name) for row in page.attributes]
        arrow_type = ARROW_TYPES[attribute_type]
        if attribute_type == "timestamp":
            arrays.append(pa.array(values, pa.string()).cast(arrow_type))
        else:
            arrays.append(pa.array(values, arrow_type))
    return pa.Table.from_arrays(arrays, schema=schema)
