"""The calls of the API as operations: batching, write sessions and waiting for jobs."""

import itertools
import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, SupportsIndex, TypeVar, Unpack, cast

from sivf import _encoding as encoding
from sivf import _validation as validation
from sivf._dispatcher import DEFAULT_SERVER_TIMEOUT_S, INVALID_SESSION_SUFFIX, Dispatcher, Operation
from sivf._filters import convert_filter
from sivf._process import ProcessIdentity, generate_write_nonce, get_process_identity
from sivf.errors import (
    AlreadyExistsError,
    InvalidArgumentError,
    NotFoundError,
    SivfError,
    UnavailableError,
    decode_error,
)
from sivf.types import (
    AttributeRows,
    CollectionInfo,
    CollectionSettings,
    Filter,
    Ids,
    MutableSettings,
    Rows,
    ScanPage,
    SearchOptions,
    SearchResult,
    Vectors,
)

MAX_QUERIES_PER_REQUEST = 1024
# The server's limit with `include_attributes`. It also bounds the size of other responses.
MAX_HITS_PER_REQUEST = 102_400
MAX_SELECTED_HITS_PER_REQUEST = 25_600  # With `group_by` or `search_after`.
# Bounds a response to about 80 MB at the largest dimension.
MAX_IDS_PER_GET = 1000
MAX_SEARCH_TIMEOUT_MS = 60_000
DEFAULT_SEARCH_TIMEOUT_MS = 1000
DEFAULT_BATCH_SEARCH_TIMEOUT_MS = 10_000
JOB_POLL_INTERVAL_MS = 1000
MAX_SESSIONS_PER_WRITE = 4
MAX_ATTEMPTS_PER_SPLIT_READ = 4
ALIASES_PATH = "/v1/aliases"
# Ends the message after which no attempt of a write through an alias was or will be applied.
FENCED_SESSION_SUFFIX = f"another collection than that of session_id; {INVALID_SESSION_SUFFIX}"

Batch = TypeVar("Batch")
T = TypeVar("T")


class ClusterOperations:
    def __init__(self, dispatcher: Dispatcher) -> None:
        self.dispatcher = dispatcher

    def create_collection(
        self, name: str, dimension: int, settings: CollectionSettings
    ) -> Operation[None]:
        path = validation.make_collection_path(name)
        fields = {"dimension": dimension, **settings}
        encoding.encode_fields(fields)  # Invalid input sends no request.
        for remaining_count in reversed(range(MAX_SESSIONS_PER_WRITE)):
            # The session keeps a delayed or repeated attempt from outliving a drop.
            session_id = yield from self._open_session(path, {"for_creation": True})
            body = encoding.encode_fields({**fields, "session_id": session_id})
            if (yield from self._put_in_session(path, body, remaining_count > 0)):
                return

    def drop_collection(self, name: str) -> Operation[None]:
        """Deletes a collection and its rows, also through an alias, or raises NotFoundError."""
        yield from self._delete_in_session(validation.make_collection_path(name))

    def list_collections(self) -> Operation[list[str]]:
        """Returns the names of the collections."""
        response = yield from self.dispatcher.call("GET", "/v1/collections")
        return list(response["collections"])

    def set_alias(self, alias: str, collection: str) -> Operation[None]:
        """Creates or changes an alias. Once this returns, every node resolves it anew."""
        path = validation.make_collection_path(alias, ALIASES_PATH)
        for remaining_count in reversed(range(MAX_SESSIONS_PER_WRITE)):
            # The session keeps a delayed or repeated attempt from undoing a later change.
            session_id = yield from self._open_session(path, {})
            body = encoding.encode_fields({"collection": collection, "session_id": session_id})
            if (yield from self._put_in_session(path, body, remaining_count > 0)):
                return

    def get_alias(self, alias: str) -> Operation[str]:
        """Returns the name of the alias's collection."""
        path = validation.make_collection_path(alias, ALIASES_PATH)
        return str((yield from self.dispatcher.call("GET", path))["collection"])

    def delete_alias(self, alias: str) -> Operation[None]:
        """Keeps the collection. Raises NotFoundError if the alias does not exist."""
        # Unlike that of a collection, the session also opens for an absent name.
        yield from self.get_alias(alias)
        yield from self._delete_in_session(validation.make_collection_path(alias, ALIASES_PATH))

    def list_aliases(self) -> Operation[dict[str, str]]:
        """Returns the collection of each alias."""
        response = yield from self.dispatcher.call("GET", ALIASES_PATH)
        return {entry["alias"]: entry["collection"] for entry in response["aliases"]}

    def list_jobs(self, collection: str | None = None) -> Operation[list[dict[str, Any]]]:
        """Returns the open and the recently finished jobs of one collection, or of all."""
        path = "/v1/jobs"
        if collection is not None:
            validation.make_collection_path(collection)  # A valid name needs no escaping.
            path += f"?collection={collection}"
        return list((yield from self.dispatcher.call("GET", path))["jobs"])

    def describe_cluster(self) -> Operation[dict[str, Any]]:
        """Returns one node's view of the nodes and collections."""
        return dict((yield from self.dispatcher.call("GET", "/v1/cluster")))

    def _put_in_session(self, path: str, body: bytes, may_repeat: bool) -> Operation[bool]:
        """Returns false if the caller should repeat the request with a new session."""
        try:
            yield from self.dispatcher.call("PUT", path, body)
        except SivfError as error:
            is_invalid = str(error).endswith(INVALID_SESSION_SUFFIX)
            if not is_invalid or error.outcome_unknown or not may_repeat:
                raise
            return False
        return True

    def _delete_in_session(self, path: str) -> Operation[None]:
        # The session keeps a delayed or repeated attempt from deleting a successor of that name.
        session = yield from self.dispatcher.call("POST", f"{path}/sessions", b"{}")
        body = encoding.encode_fields({"session_id": session["session_id"]})
        try:
            yield from self.dispatcher.call("DELETE", path, body)
        except NotFoundError as error:
            if not error.outcome_unknown:
                raise

    def _open_session(self, path: str, fields: Mapping[str, object]) -> Operation[str]:
        body = encoding.encode_fields(fields)
        try:
            response = yield from self.dispatcher.call("POST", f"{path}/sessions", body)
        except SivfError as error:
            error.outcome_unknown = False  # The change has not been sent.
            raise
        return str(response["session_id"])


def wait_for_job(
    dispatcher: Dispatcher, job_id: str, report_progress: Callable[[str], None] | None = None
) -> Operation[None]:
    """Returns once the job has succeeded, and raises its error if it fails."""
    path = f"/v1/jobs/{job_id}?wait_ms={JOB_POLL_INTERVAL_MS}"
    while (job := (yield from dispatcher.call("GET", path)))["state"] != "succeeded":
        if job["state"] == "failed":
            raise decode_error(job["error"])
        if report_progress is not None:
            report_progress(job["progress"])


@dataclass
class _Session:
    """A write session, whose counter must exist only once.

    The server refuses the numbers of a second counter by their nonces. To avoid that error, a
    forked process does not use an inherited session, and a copy or pickle of one is None.
    """

    session_id: str
    process_identity: ProcessIdentity = field(default_factory=get_process_identity)
    sequence_numbers: Iterator[int] = field(default_factory=lambda: itertools.count(1))
    is_invalid: bool = False  # The server has refused it.

    def is_usable(self) -> bool:
        return not self.is_invalid and self.process_identity == get_process_identity()

    def __reduce__(self) -> tuple[type[None], tuple[()]]:
        return type(None), ()


class CollectionOperations:
    """Thread-safe. Concurrent first writes may each open a session, of which one is kept."""

    def __init__(self, dispatcher: Dispatcher, name: str) -> None:
        self._dispatcher = dispatcher
        self._name = name
        self._path = validation.make_collection_path(name)
        self._session: _Session | None = None

    def describe(self) -> Operation[CollectionInfo]:
        """Returns the settings, the exact row count and the segments."""
        return cast(CollectionInfo, (yield from self._dispatcher.call("GET", self._path)))

    def update_settings(self, **settings: Unpack[MutableSettings]) -> Operation[CollectionInfo]:
        """Changes the given settings, and returns the result of `describe`."""
        _, response = yield from self._write_first_batch("PATCH", self._path, settings)
        return cast(CollectionInfo, response)

    def upsert(
        self, ids: Ids, vectors: Vectors, attributes: AttributeRows | None = None
    ) -> Operation[int]:
        """Inserts or replaces rows, and returns a snapshot version that contains them.

        The arguments are paired by position, whatever their pandas index. Large input becomes
        several requests, which are sent in order and are each atomic. Invalid input writes no row.
        """
        validation.check_row_order(ids=ids, vectors=vectors, attributes=attributes)
        row_ids = validation.convert_ids(ids)
        matrix = validation.convert_vectors(vectors)
        attribute_rows = None if attributes is None else validation.convert_attributes(attributes)
        for name, values in (("vectors", matrix), ("attributes", attribute_rows)):
            if values is not None and len(values) != len(row_ids):
                raise InvalidArgumentError(
                    f"{name} has {len(values)} rows, expected {len(row_ids)}, one per ID"
                )
        batches = encoding.encode_row_batches(row_ids, matrix, attribute_rows)
        first_batch = next(batches)
        if len(first_batch) < len(row_ids):
            info = yield from self._get_row_settings()
            validation.check_vectors(matrix, info["metric"])
            if attribute_rows is not None:
                validation.check_attributes(attribute_rows, info["attributes"])
        all_batches = itertools.chain([first_batch], batches)
        return (yield from self._write_batches("upsert", "rows", all_batches))

    def delete(self, ids: Ids) -> Operation[int]:
        """Deletes the rows that exist, in batches as `upsert`, and returns a snapshot version."""
        batches = _split_ids(ids, encoding.MAX_ROWS_PER_REQUEST)
        return (yield from self._write_batches("delete", "ids", batches))

    def delete_by_filter(self, filter: Filter) -> Operation[int]:
        """Atomically deletes the rows that match, and returns a snapshot version."""
        return (yield from self._write_once("delete", {"filter": convert_filter(filter)}))

    def update(self, ids: Ids, attributes: AttributeRows) -> Operation[int]:
        """Changes only the named attributes, in batches as `upsert`, and skips absent IDs.

        None, NaN or a table's null removes an attribute. Returns a snapshot version.
        """
        validation.check_row_order(ids=ids, attributes=attributes)
        row_ids = validation.convert_ids(ids)
        patches = validation.convert_patches(attributes)
        if len(patches) != len(row_ids):
            raise InvalidArgumentError(
                f"attributes has {len(patches)} rows, expected {len(row_ids)}, one per ID"
            )
        batches = encoding.split_rows(
            {"id": row_id, "attributes": patch}
            for row_id, patch in zip(row_ids, patches, strict=True)
        )
        first_batch = next(batches)
        if len(first_batch) < len(row_ids):
            info = yield from self._get_row_settings()
            validation.check_patches(patches, info["attributes"])
        all_batches = itertools.chain([first_batch], batches)
        return (yield from self._write_batches("update", "rows", all_batches))

    def update_by_filter(self, filter: Filter, attributes: Mapping[str, object]) -> Operation[int]:
        """Atomically applies one change, as in `update`, to the rows that match."""
        (patch,) = validation.convert_patches(cast(AttributeRows, [attributes]))
        fields = {"filter": convert_filter(filter), "attributes": patch}
        return (yield from self._write_once("update", fields))

    def get(self, ids: Ids) -> Operation[Rows]:
        """Returns the rows that exist, in the order of `ids`."""

        def read_batch(batch: list[int]) -> Operation[tuple[str, Rows]]:
            response = yield from self._post("get", {"ids": batch, "vector_encoding": "base64"})
            return response["collection_id"], encoding.decode_rows(response["rows"])

        batches = yield from self._read_batches(read_batch, _split_ids(ids, MAX_IDS_PER_GET))
        return encoding.concatenate_rows(batches)

    def count(self, filter: Filter | None = None) -> Operation[int]:
        """Returns the exact number of rows that match `filter`, or of all rows."""
        response = yield from self._post("count", _convert_filter_field(filter))
        return int(response["row_count"])

    def scan(
        self,
        filter: Filter | None = None,
        *,
        after_id: SupportsIndex | None = None,
        limit: int = 100,
        include_vectors: bool = False,
    ) -> Operation[ScanPage]:
        """Returns the first `limit` matching rows whose ID is greater than `after_id`."""
        fields = _convert_filter_field(filter) | {"after_id": after_id, "limit": limit}
        fields |= {"include_vectors": include_vectors, "vector_encoding": "base64"}
        return encoding.decode_scan_page((yield from self._post("scan", fields)))

    def search(
        self, vector: Vectors, k: int = 10, **options: Unpack[SearchOptions]
    ) -> Operation[SearchResult]:
        """Returns the `k` rows nearest to `vector`, of shape (dimension,) or (1, dimension)."""
        query = validation.convert_query(vector)
        fields = _convert_search_options(options, DEFAULT_SEARCH_TIMEOUT_MS)
        fields |= {"vector": encoding.encode_vector(query), "k": k}
        response = yield from self._post("search", fields, _get_server_timeout_s(fields))
        return encoding.decode_search_result(response)

    def search_by_id(
        self, row_id: SupportsIndex, k: int = 10, **options: Unpack[SearchOptions]
    ) -> Operation[SearchResult]:
        """Returns the `k` other rows nearest to a row. Raises NotFoundError if that is absent."""
        fields = _convert_search_options(options, DEFAULT_SEARCH_TIMEOUT_MS)
        fields |= {"id": validation.convert_ids([row_id])[0], "k": k}
        response = yield from self._post("search", fields, _get_server_timeout_s(fields))
        return encoding.decode_search_result(response)

    def search_batch(
        self, vectors: Vectors, k: int = 10, **options: Unpack[SearchOptions]
    ) -> Operation[list[SearchResult]]:
        """Returns one result per row of `vectors`. The results of one request share a snapshot."""
        matrix = validation.convert_vectors(vectors)
        fields = _convert_search_options(options, DEFAULT_BATCH_SEARCH_TIMEOUT_MS)
        hit_count = validation.convert_positive_number("k", k)
        skips_hits = "group_by" in fields or "search_after" in fields
        max_hit_count = MAX_SELECTED_HITS_PER_REQUEST if skips_hits else MAX_HITS_PER_REQUEST
        batch_size = int(max(1, min(MAX_QUERIES_PER_REQUEST, max_hit_count / hit_count)))

        def read_batch(begin: int) -> Operation[tuple[str, list[SearchResult]]]:
            queries = list(map(encoding.encode_vector, matrix[begin : begin + batch_size]))
            body = fields | {"vectors": queries, "k": k}
            response = yield from self._post("search_batch", body, _get_server_timeout_s(fields))
            results = list(map(encoding.decode_search_result, response["results"]))
            return (results[0].collection_id if results else ""), results

        batches = yield from self._read_batches(read_batch, range(0, len(matrix), batch_size))
        return list(itertools.chain.from_iterable(batches))

    def open_import(self) -> Operation[str]:
        """Returns a job for `ImportOptions.job_id`. Every later write ranks above its rows.

        The job expires after an hour without a part or a renewal.
        """
        return (yield from self._start_job("imports", {}))

    def compact(self, *, full: bool = False) -> Operation[None]:
        """Returns once all earlier rows are indexed. `full` also merges the segments."""
        yield from self._run_job("compact", {"full": full})

    def train(self, *, list_count: int | None = None) -> Operation[None]:
        """Returns once all segments use one newly trained model."""
        yield from self._run_job("train", {"list_count": list_count})

    def _post(
        self,
        action: str,
        fields: Mapping[str, object],
        server_timeout_s: float = DEFAULT_SERVER_TIMEOUT_S,
    ) -> Operation[Any]:
        body = encoding.encode_fields(fields)
        return self._dispatcher.call("POST", f"{self._path}/{action}", body, server_timeout_s)

    def _get_row_settings(self) -> Operation[Mapping[str, Any]]:
        """Returns `metric` and `attributes`."""
        try:
            return (yield from self._get_identity())
        except SivfError as error:
            error.outcome_unknown = False  # No write has been sent.
            raise

    def _get_collection_id(self) -> Operation[str]:
        return str((yield from self._get_identity())["collection_id"])

    def _get_identity(self) -> Operation[dict[str, Any]]:
        return dict((yield from self._dispatcher.call("GET", f"{self._path}/id")))

    def _read_batches(
        self, read_batch: Callable[[Batch], Operation[tuple[str, T]]], batches: Sequence[Batch]
    ) -> Operation[list[T]]:
        """Returns results of one collection, whose ID `read_batch` returns with each result."""
        for _ in range(MAX_ATTEMPTS_PER_SPLIT_READ):
            results: list[T] = []
            collection_ids = set()
            for batch in batches:
                collection_id, result = yield from read_batch(batch)
                collection_ids.add(collection_id)
                if len(collection_ids) > 1:
                    break
                results.append(result)
            else:
                return results
            try:
                yield from ClusterOperations(self._dispatcher).get_alias(self._name)
            except NotFoundError:
                message = f"collection '{self._name}' was dropped during the call"
                raise NotFoundError(message) from None
        raise UnavailableError(
            f"alias '{self._name}' was switched during each of {MAX_ATTEMPTS_PER_SPLIT_READ}"
            " attempts of the call"
        )

    def _run_job(self, action: str, fields: Mapping[str, object]) -> Operation[None]:
        job_id = yield from self._start_job(action, {**fields, "wait": False})
        yield from wait_for_job(self._dispatcher, job_id)

    def _start_job(self, action: str, fields: Mapping[str, object]) -> Operation[str]:
        """The session keeps a delayed or repeated attempt from starting a second job."""
        _, response = yield from self._write_first_batch("POST", f"{self._path}/{action}", fields)
        return str(response["job_id"])

    def _write_batches(
        self, action: str, field_name: str, batches: Iterable[Sequence[object]]
    ) -> Operation[int]:
        """Writes all batches in one session, and so to one incarnation of the collection."""
        written_row_count = 0
        path = f"{self._path}/{action}"
        session = None
        try:
            for batch in batches:
                fields = {field_name: batch}
                if session is None:
                    session, response = yield from self._write_first_batch("POST", path, fields)
                else:
                    response = yield from self._write_in_session(session, "POST", path, fields)
                written_row_count += len(batch)
        except SivfError as error:
            error.written_row_count = written_row_count
            if written_row_count > 0:
                error.add_note(f"The first {written_row_count} rows were written.")
            raise
        return int(response["snapshot_version"])

    def _write_once(self, action: str, fields: Mapping[str, object]) -> Operation[int]:
        _, response = yield from self._write_first_batch("POST", f"{self._path}/{action}", fields)
        return int(response["snapshot_version"])

    def _write_first_batch(
        self, method: str, path: str, fields: Mapping[str, object]
    ) -> Operation[tuple[_Session, Any]]:
        """Replaces a session that has expired, or whose collection was dropped."""
        for remaining_count in reversed(range(MAX_SESSIONS_PER_WRITE)):
            session = yield from self._open_session_if_absent()
            try:
                return session, (yield from self._write_in_session(session, method, path, fields))
            except SivfError as error:
                if not str(error).endswith(INVALID_SESSION_SUFFIX):
                    raise
                session.is_invalid = True
                # A new session cannot deduplicate an attempt that may have been applied.
                if error.outcome_unknown or remaining_count == 0:
                    raise
        raise AssertionError("the last iteration returns or raises")

    def _get_session(self) -> _Session | None:
        session = self._session
        return session if session is not None and session.is_usable() else None

    def _open_session_if_absent(self) -> Operation[_Session]:
        """Uses the session of a concurrent call, if that is opened before this request is sent."""
        while (session := self._get_session()) is None:
            try:
                response = yield from self._dispatcher.call(
                    "POST",
                    f"{self._path}/sessions",
                    b"{}",
                    is_obsolete=lambda: self._get_session() is not None,
                )
            except SivfError as error:
                error.outcome_unknown = False  # The write has not been sent.
                raise
            if response is not None:
                self._session = session = _Session(response["session_id"])
                break
        return session

    def _write_in_session(
        self, session: _Session, method: str, path: str, fields: Mapping[str, object]
    ) -> Operation[Any]:
        identity = {
            "session_id": session.session_id,
            "sequence_number": next(session.sequence_numbers),
            "nonce": str(generate_write_nonce()),
        }
        body = encoding.encode_fields({**fields, **identity})
        try:
            return (yield from self._dispatcher.call(method, path, body))
        except SivfError as error:
            # A copy of this process has used the number, or the session has forgotten it.
            session.is_invalid |= error.code == "UNKNOWN"
            if isinstance(error, AlreadyExistsError) and str(error).endswith(FENCED_SESSION_SUFFIX):
                error.outcome_unknown = False
            raise


def _convert_search_options(options: SearchOptions, default_timeout_ms: int) -> dict[str, Any]:
    """Returns the fields of all requests of a call. An iterator in the filter is read only here."""
    fields: dict[str, Any] = {name: value for name, value in options.items() if value is not None}
    validation.convert_positive_number("timeout_ms", fields.get("timeout_ms", default_timeout_ms))
    if "filter" in fields:
        fields["filter"] = convert_filter(fields["filter"])
    if isinstance(fields.get("include_attributes"), Iterator):
        fields["include_attributes"] = list(fields["include_attributes"])
    # JSON would carry an infinity as null.
    if fields.get("max_distance") == math.inf:
        del fields["max_distance"]
    return {"timeout_ms": default_timeout_ms, **fields}


def _convert_filter_field(clause: Filter | None) -> dict[str, object]:
    return {} if clause is None else {"filter": convert_filter(clause)}


def _get_server_timeout_s(fields: Mapping[str, Any]) -> float:
    """A node refuses a `timeout_ms` above its limit at once."""
    return min(float(fields["timeout_ms"]), MAX_SEARCH_TIMEOUT_MS) / 1000


def _split_ids(ids: Ids, batch_size: int) -> list[list[int]]:
    """Returns at least one batch, so that a call without IDs still checks the collection."""
    integers = validation.convert_ids(ids)
    begins = range(0, max(len(integers), 1), batch_size)
    return [integers[begin : begin + batch_size] for begin in begins]
