"""One exception class per error code of the HTTP API."""

from collections.abc import Mapping
from typing import Any


class SivfError(Exception):
    """The base class, which also stands for codes without a subclass.

    Attributes:
        code: The API's error code.
        retryable: Whether the same call may succeed later.
        missing_segment_ids: The segments for which a search was refused, where known.
        outcome_unknown: Whether a sent attempt ended with 5xx or without a node's response. If so,
            a write may have been applied, or may be applied later, at most once.
        written_row_count: The number of leading rows or IDs of an `upsert` or `delete` that were
            acknowledged before the failed request.
    """

    code = "INTERNAL"
    retryable = False
    missing_segment_ids: tuple[str, ...] = ()
    outcome_unknown = False
    written_row_count = 0


class InvalidArgumentError(SivfError, ValueError):
    code = "INVALID_ARGUMENT"


class UnauthenticatedError(SivfError):
    code = "UNAUTHENTICATED"


class PermissionDeniedError(SivfError):
    code = "PERMISSION_DENIED"


class NotFoundError(SivfError):
    code = "NOT_FOUND"


class AlreadyExistsError(SivfError):
    code = "ALREADY_EXISTS"


class CancelledError(SivfError):
    code = "CANCELLED"


class DataLossError(SivfError):
    code = "DATA_LOSS"


class ResourceExhaustedError(SivfError):
    code = "RESOURCE_EXHAUSTED"
    retryable = True


class DeadlineExceededError(SivfError):
    code = "DEADLINE_EXCEEDED"
    retryable = True


class UnavailableError(SivfError):
    code = "UNAVAILABLE"
    retryable = True


class ConnectionFailedError(UnavailableError):
    """No node sent a response of the API."""


_ERROR_CLASSES = {error_class.code: error_class for error_class in SivfError.__subclasses__()}


def decode_error(fields: Mapping[str, Any]) -> SivfError:
    """Returns the exception for the `error` object of a response or a job."""
    error = _ERROR_CLASSES.get(fields["code"], SivfError)(fields["message"])
    error.code = fields["code"]
    error.retryable = fields["retryable"]
    error.missing_segment_ids = tuple(fields.get("missing_segment_ids", ()))
    return error
