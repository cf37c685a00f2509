"""What a Parquet file of `sivf-export` states about its columns, in its schema's metadata."""

from dataclasses import dataclass
from typing import get_args

import orjson
import pyarrow as pa

from sivf.errors import InvalidArgumentError
from sivf.types import AttributeType, Metric

METADATA_KEY = b"sivf"


@dataclass(frozen=True)
class ExportDescription:
    # An attribute keeps its name, so these two are `id` and `vector` only if no attribute is.
    id_column: str
    vector_column: str
    metric: Metric
    attributes: dict[str, AttributeType]

    def encode_metadata(self) -> dict[bytes | str, bytes | str]:
        return {METADATA_KEY: orjson.dumps(self)}


def read_export_description(schema: pa.Schema) -> ExportDescription | None:
    """Returns None for a file of another origin."""
    if (text := (schema.metadata or {}).get(METADATA_KEY)) is None:
        return None
    try:
        description = ExportDescription(**orjson.loads(text))
        is_valid = (
            isinstance(description.id_column, str)
            and isinstance(description.vector_column, str)
            and description.metric in get_args(Metric)
            and set(description.attributes.values()) <= set(get_args(AttributeType))
        )
    except (orjson.JSONDecodeError, TypeError, AttributeError):
        is_valid = False
    if not is_valid:
        raise InvalidArgumentError("the metadata 'sivf' of the schema is not that of sivf-export")
    return description
