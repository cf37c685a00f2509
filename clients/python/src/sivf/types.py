"""Arguments and results. The dictionaries have the fields of the HTTP API."""

import datetime
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from typing import Any, Literal, Protocol, SupportsIndex, TypedDict

import numpy as np
from numpy.typing import ArrayLike, NDArray

Metric = Literal["l2", "cosine", "dot"]
Layout = Literal["list_range", "row_range"]
AttributeType = Literal[
    "keyword", "float", "float32", "integer", "bool", "timestamp", "keyword[]", "integer[]"
]
ScalarValue = str | float | int | bool
AttributeValue = ScalarValue | list[str] | list[int]
Attributes = Mapping[str, ScalarValue | Iterable[Any] | Decimal | datetime.date | np.generic | None]
Filter = Mapping[str, Any]


class Table(Protocol):
    """A pandas or Polars DataFrame, or an Arrow table."""

    @property
    def columns(self) -> Any: ...


Ids = Iterable[SupportsIndex]
Vectors = ArrayLike | Iterable[ArrayLike]
AttributeRows = Iterable[Attributes | None] | Table


class ClientOptions(TypedDict, total=False):
    api_key: str | None  # Default: $SIVF_API_KEY.
    ca_file: str | Path | None  # Default: $SIVF_CA_FILE, or else the system's authorities.
    retry_timeout_s: float  # Counts from a request's first failure; 0 disables retries.
    insecure: bool  # Allows sending the API key to an http:// endpoint that is not loopback.
    # Prefers the nodes with the coordinator role, which keeps searches off pure workers. Off by
    # default, since their advertised addresses may be unreachable behind a proxy; see
    # journal/coordinator-role.md.
    discover_coordinators: bool


class MutableSettings(TypedDict, total=False):
    replication_factor: int
    auto_compaction: bool
    layout: Layout
    target_recall: float
    attributes: Mapping[str, AttributeType]  # An update adds these to the declared ones.


class CollectionSettings(MutableSettings, total=False):
    metric: Metric
    list_count: int | None
    segment_rows: int | None


class HitCursor(TypedDict):
    distance: float
    id: int


class SearchOptions(TypedDict, total=False):
    filter: Filter | None
    include_attributes: bool | Iterable[str]
    group_by: str | None  # Returns only the best hit of each value of this attribute.
    search_after: HitCursor | None  # See SearchResult.get_cursor.
    max_distance: float | None
    nprobe: int | None
    timeout_ms: int  # Of one attempt.
    allow_partial: bool
    routing: Literal["auto", "per_segment"]
    precision: Literal["quantized", "exact"]


class SegmentInfo(TypedDict):
    segment_id: str
    row_count: int
    fingerprint: str
    list_begin: int
    list_end: int
    node_ids: list[str]


class MeasuredRecall(TypedDict):
    mean_recall: float | None
    sample_count: int
    miss_factor: float


class CollectionInfo(TypedDict):
    name: str
    dimension: int
    metric: Metric
    attributes: dict[str, AttributeType]
    replication_factor: int
    auto_compaction: bool
    layout: Layout
    target_recall: float
    list_count: int | None
    segment_rows: int
    row_count: int
    tail_row_count: int
    snapshot_version: str
    log_node_ids: list[str]
    max_list_row_count: int
    model_list_count: int | None
    default_nprobe: int | None
    restoring: bool
    measured_recall: MeasuredRecall
    segments: list[SegmentInfo]


class SearchStats(TypedDict):
    nprobe: int
    routing_count: int
    segment_count: int
    worker_count: int
    scanned_row_count: int
    tail_row_count: int
    recall_unaudited: bool
    server_time_ms: float


@dataclass(frozen=True, eq=False)
class SearchResult:
    """The hits of one query, ordered by distance, then ID."""

    ids: NDArray[np.uint64]
    distances: NDArray[np.float64]
    attributes: list[dict[str, AttributeValue]]  # Empty without `include_attributes`.
    partial: bool
    missing_segment_ids: tuple[str, ...]
    snapshot_version: int
    routing: Literal["shared", "per_segment"]
    stats: SearchStats
    collection_id: str = ""  # Changes with a switch of the alias, or a new collection.

    def get_cursor(self) -> HitCursor:
        """Returns `search_after` for the next page. Raises IndexError if there is no hit."""
        return {"distance": float(self.distances[-1]), "id": int(self.ids[-1])}


@dataclass(frozen=True, eq=False)
class Rows:
    """Stored rows. `vectors` has one row per ID, and the shape (0, 0) if there is none."""

    ids: NDArray[np.uint64]
    vectors: NDArray[np.float32]
    attributes: list[dict[str, AttributeValue]]


@dataclass(frozen=True, eq=False)
class ScanPage(Rows):
    """Rows by ascending ID. Without `include_vectors`, `vectors` has no columns."""

    next_after_id: int | None  # None on the last page.
    snapshot_version: int
    collection_id: str = ""  # As in SearchResult.
