"""Client of sivf, a distributed vector search engine.

`sivf.aio` has the asyncio client, and `sivf.importer` the bulk import of files.
"""

from sivf.client import Client, Collection
from sivf.errors import (
    AlreadyExistsError,
    CancelledError,
    ConnectionFailedError,
    DataLossError,
    DeadlineExceededError,
    InvalidArgumentError,
    NotFoundError,
    PermissionDeniedError,
    ResourceExhaustedError,
    SivfError,
    UnauthenticatedError,
    UnavailableError,
)
from sivf.types import CollectionInfo, Rows, ScanPage, SearchResult

__all__ = [
    "AlreadyExistsError",
    "CancelledError",
    "Client",
    "Collection",
    "CollectionInfo",
    "ConnectionFailedError",
    "DataLossError",
    "DeadlineExceededError",
    "InvalidArgumentError",
    "NotFoundError",
    "PermissionDeniedError",
    "ResourceExhaustedError",
    "Rows",
    "ScanPage",
    "SearchResult",
    "SivfError",
    "UnauthenticatedError",
    "UnavailableError",
]
