"""Runs an import job: checks all rows, uploads them in parts, and commits."""

import collections
import contextlib
import hashlib
import os
import re
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

import numpy as np
import orjson

from sivf._encoding import encode_fields, encode_import_part, encode_json
from sivf._operations import wait_for_job
from sivf._validation import check_attributes, check_vectors, convert_path
from sivf.client import Client
from sivf.errors import (
    AlreadyExistsError,
    InvalidArgumentError,
    NotFoundError,
    SivfError,
)
from sivf.importer.dataset import Dataset
from sivf.importer.file_errors import report_file_errors
from sivf.importer.stored_rows import find_unequal_row
from sivf.types import AttributeType, CollectionInfo, Metric, Rows

# Together they fit the server's limit of 64 MiB on a body.
MAX_PART_VECTOR_BYTES = 24 << 20
MAX_PART_ATTRIBUTE_BYTES = 39 << 20
MAX_PART_ROWS_WITH_ATTRIBUTES = 8192
CONCURRENT_UPLOAD_COUNT = 4
PART_SERVER_TIMEOUT_S = 60.0
# A job expires after an hour without a part, and checking the rows may take longer.
JOB_RENEWAL_INTERVAL_S = 600.0


@dataclass(frozen=True)
class Progress:
    stage: Literal["checking", "uploading", "building"]
    row_count: int  # Finished in this stage, including those of an interrupted run.
    step: str = ""  # The server's description, while building.


@dataclass(frozen=True)
class ImportOptions:
    """The first three become the settings of a new collection, and never change an existing one."""

    metric: Metric | None = None
    list_count: int | None = None
    segment_rows: int | None = None
    max_part_rows: int | None = None
    allow_repeated_ids: bool = False  # If true, the last row of an ID wins.
    # Records the upload, so that an equal call resumes it. Only a failed job leaves it behind.
    state_file: Path | None = None
    report_progress: Callable[[Progress], None] = lambda progress: None
    # A result of `Collection.open_import`. The import then begins with that call, so it undoes no
    # write since. That job receives no rows, and stays open until an import with it is published.
    job_id: str | None = None

    def __post_init__(self) -> None:
        if self.state_file is not None:
            convert_path(self.state_file)


@dataclass
class _State:
    job_id: str
    input_digest: str  # Empty until the files are opened.
    uploaded_part_count: int = 0
    uploaded_row_count: int = 0
    part_rows: int = 0  # The check of the rows may have lowered it.
    status_digest: str = (
        ""  # Of the files' status change times, on which the uploaded parts depend.
    )
    may_be_committed: bool = False
    # Without an input_digest, it tells whether the files have changed since the job's creation.
    start_time_ns: int = 0


def _load_state(path: Path | None) -> _State | None:
    if path is None or not path.exists():
        return None
    try:
        return _State(**orjson.loads(path.read_bytes()))
    except (orjson.JSONDecodeError, TypeError):
        raise InvalidArgumentError(
            f"{path} is not the state of an import; delete it, or choose another --state-file"
        ) from None


def _save_state(path: Path | None, state: _State) -> None:
    if path is not None:
        temporary_path = path.with_name(f"{path.name}.tmp")
        with temporary_path.open("wb") as file:
            file.write(orjson.dumps(state))
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)


def _delete_state(path: Path | None) -> None:
    if path is not None:
        path.unlink(missing_ok=True)
        path.with_name(f"{path.name}.tmp").unlink(missing_ok=True)  # Left by a killed run.


def _is_transient(error: BaseException) -> bool:
    return isinstance(error, KeyboardInterrupt) or (
        isinstance(error, SivfError) and error.retryable
    )


def import_dataset(
    client: Client,
    collection_name: str,
    dataset: Dataset | Callable[[], Dataset],
    options: ImportOptions | None = None,
) -> Dataset:
    """Publishes all rows atomically. Once they are searchable, returns them with their final types.

    Creates the collection if it is absent. A row replaces one with the same ID, unless that ID
    was upserted or deleted after the import began. Invalid input raises InvalidArgumentError
    before a collection is created or a row is uploaded. If the collection was absent, a write
    that precedes the import's job raises AlreadyExistsError.

    `dataset` may be a function that opens existing files. The import then begins before any is
    read. For files that are yet to be written, give `ImportOptions.job_id`.
    """
    options = options or ImportOptions()
    job = (
        _ReservedJob(client, collection_name, options.state_file)
        if options.job_id is None
        else _SuppliedJob(client, collection_name, options.job_id)
    )
    try:
        job.reserve()
        if callable(dataset):
            dataset = dataset()
        dataset = dataset.apply_schema(_read_schema(client, collection_name))
        _Importer(client, collection_name, dataset, options, job).run()
    except BaseException as error:
        if _is_transient(error) and job.is_saved:
            job.release()
            error.add_note("Repeat the import to resume it.")
        raise
    finally:
        job.close()
    return dataset


def _read_schema(client: Client, collection_name: str) -> dict[str, AttributeType]:
    try:
        return client.get_collection(collection_name).describe()["attributes"]
    except NotFoundError:
        return {}


def _has_rows(client: Client, collection_name: str) -> bool:
    try:
        return client.get_collection(collection_name).describe()["row_count"] > 0
    except NotFoundError:
        return False


class _ReservedJob:
    """Creates the job of an import, whose creation fixes the rank of its rows.

    Until the rows are checked, it names the job in `state_file`, for the rank of a repetition.
    """

    def __init__(self, client: Client, name: str, state_file: Path | None = None) -> None:
        self._transport = client._transport
        self._collection = client.get_collection(name)
        self._state_file = state_file
        self._start_time_ns = time.time_ns()
        self._job_id: str | None = None
        self.has_inherited_rank = False
        self.is_saved = False
        self.input_digest = ""

    def reserve(self) -> None:
        """Creates the job now, if the collection exists."""
        with contextlib.suppress(NotFoundError):
            self._job_id = self._create_job(require_unwritten=False)
        if self._state_file is not None and not self._state_file.exists():
            self.save_job_id()

    def inherit_rank(self, job_id: str) -> None:
        """Makes `take` replace the job of an earlier run, and undo no write since that began."""
        self.close()
        self._job_id, self.has_inherited_rank = job_id, True
        self.save_job_id()

    def take(self, requires_empty: bool) -> str:
        """Returns a job that undoes no write since `reserve`. It stays open only if released."""
        if self._job_id is None:
            self._job_id = self._create_job(require_unwritten=True, require_empty=requires_empty)
        elif requires_empty or self.has_inherited_rank:
            earlier_id = self._job_id
            self._job_id = self._create_job(
                require_unwritten=False, require_empty=requires_empty, rank_job_id=earlier_id
            )
            try:
                self.save_job_id()
            finally:
                self._cancel_job(earlier_id)
        return self._job_id

    def save_job_id(self) -> None:
        if self._job_id is not None and self._state_file is not None:
            # Without a status_digest, a repetition checks the rows again.
            state = _State(self._job_id, self.input_digest, start_time_ns=self._start_time_ns)
            _save_state(self._state_file, state)
            self.is_saved = True

    def renew_rank_holder(self) -> None:
        """Keeps the job whose rank `take` passes on from expiring, if there is one."""

    def release(self) -> None:
        """Leaves the job and the state file to the caller."""
        self._job_id, self.is_saved = None, False

    def close(self) -> None:
        """Cancels a job that was not released."""
        if self.is_saved:
            _delete_state(self._state_file)
        if self._job_id is not None:
            self._cancel_job(self._job_id)
        self.release()

    def _cancel_job(self, job_id: str) -> None:
        with contextlib.suppress(SivfError):  # The job would also expire.
            self._call("DELETE", f"/v1/jobs/{job_id}")

    def _create_job(self, **conditions: bool | str) -> str:
        fields = {**conditions, "rows_precede_job": True}
        return self._transport.run(self._collection._operations._start_job("imports", fields))

    def _call(self, method: str, path: str, body: bytes | None = None) -> Any:
        return self._transport.run(self._transport.dispatcher.call(method, path, body))


class _SuppliedJob(_ReservedJob):
    """An import job that the caller opened before it made the files, and which only holds a rank.

    Each upload has its own job with that rank, so no two inputs share one, and a failed or outdated
    upload can start again.
    """

    def __init__(self, client: Client, name: str, job_id: str) -> None:
        super().__init__(client, name)
        if not re.fullmatch(r"[\w-]+", job_id, re.ASCII):
            raise InvalidArgumentError(f"--job is {job_id!r}, expected the ID of an import job")
        self._supplied_id = job_id
        self._renewal_time = time.monotonic()

    def reserve(self) -> None:
        job = self._call("GET", f"/v1/jobs/{self._supplied_id}")
        name = self._collection.describe()["name"]
        if (job["kind"], job["collection"]) != ("import", name):
            raise InvalidArgumentError(
                f"--job is of kind {job['kind']} in collection {job['collection']}, expected an"
                f" import in {name}"
            )
        if job["state"] == "uploading":
            self._call("POST", f"/v1/jobs/{self._supplied_id}/renew")

    def take(self, requires_empty: bool) -> str:
        if requires_empty:
            raise InvalidArgumentError("--job requires --id-column, --first-id or a column 'id'")
        if (state := self._call("GET", f"/v1/jobs/{self._supplied_id}")["state"]) != "uploading":
            raise InvalidArgumentError(
                f"--job has the state {state}, expected uploading; open a new job, and then export"
                " the source again"
            )
        self._job_id = self._create_job(rank_job_id=self._supplied_id)
        return self._job_id

    def renew_rank_holder(self) -> None:
        if time.monotonic() - self._renewal_time >= JOB_RENEWAL_INTERVAL_S:
            self._renewal_time = time.monotonic()
            with contextlib.suppress(SivfError):  # The upload's own job does not depend on it.
                self._call("POST", f"/v1/jobs/{self._supplied_id}/renew")


class _Importer:
    def __init__(
        self, client: Client, name: str, dataset: Dataset, options: ImportOptions, job: _ReservedJob
    ) -> None:
        self._job = job
        self._client = client
        self._transport = client._transport
        self._name = name
        self._dataset = dataset
        self._options = options
        self._part_rows = MAX_PART_VECTOR_BYTES // (4 * dataset.dimension + 8)
        if dataset.attribute_types:
            self._part_rows = min(self._part_rows, MAX_PART_ROWS_WITH_ATTRIBUTES)
        if options.max_part_rows is not None:
            if options.max_part_rows < 1:
                raise InvalidArgumentError(
                    f"--max-part-rows is {options.max_part_rows}, expected at least 1"
                )
            self._part_rows = min(self._part_rows, options.max_part_rows)
        self._layout = {"list_count": options.list_count, "segment_rows": options.segment_rows}

    def run(self) -> None:
        digest = self._job.input_digest = self._compute_input_digest()
        state = None if self._job.is_saved else _load_state(self._options.state_file)
        if state is not None and not state.input_digest and self._are_files_older(state):
            state.input_digest = digest
        if state is not None and state.input_digest == digest and self._is_published(state):
            _delete_state(self._options.state_file)
            return
        job_state = None if state is None else self._get_job_state(state)
        has_lost_job = state is not None and job_state in ("failed", None)
        is_resumed = (
            state is not None and not has_lost_job and self._resume_job(state, job_state, digest)
        )
        if state is None or not is_resumed:
            is_repeated = state is not None and has_lost_job and state.input_digest == digest
            # A supplied job still has the rank of the first run.
            has_lost_rank = is_repeated and self._options.job_id is None
            state = self._restart_job(digest) if has_lost_rank else self._start_job(digest)
            state.status_digest = self._compute_status_digest()
            self._job.release()
        self._part_rows = state.part_rows = state.part_rows or self._part_rows
        try:
            self._job.close()  # A resumed import keeps its own job.
            _save_state(self._options.state_file, state)
            if self._get_job_state(state) == "uploading":
                self._upload_parts(state)
                self._commit_job(state)
            self._wait_for_job(state)
        except BaseException as error:
            if _is_transient(error) and self._options.state_file is not None:
                error.add_note("Repeat the import to resume it.")
            else:
                error.add_note(self._cancel_job(state))
            raise
        # The job ranks below every write since the interrupted run, which may hide all its rows.
        if (is_resumed or self._job.has_inherited_rank) and not self._is_published(state):
            raise NotFoundError(f"collection {self._name} was dropped after the import")
        _delete_state(self._options.state_file)

    def _call(self, method: str, path: str, body: bytes | None = None, **options: Any) -> Any:
        return self._transport.run(self._transport.dispatcher.call(method, path, body, **options))

    def _report_progress(self, progress: Progress) -> None:
        self._job.renew_rank_holder()
        self._options.report_progress(progress)

    def _compute_input_digest(self) -> str:
        """Covers what determines the parts. A file is represented by its size and its mtime."""
        dataset, options = self._dataset, self._options
        inputs: list[object] = [self._name, self._part_rows, options.metric, self._layout]
        inputs += [dataset.id_column, dataset.first_id, dataset.attribute_types]
        inputs.append(options.allow_repeated_ids)
        if dataset.time_zone is not None:
            inputs.append(str(dataset.time_zone))
        if options.job_id is not None:
            inputs.append(options.job_id)
        for shard in dataset.shards:
            inputs.append(shard.vectors.column)
            inputs += [version._replace(status_change_time_ns=0) for version in shard.versions]
        return hashlib.sha256(repr(inputs).encode()).hexdigest()

    def _compute_status_digest(self) -> str:
        versions = [shard.versions for shard in self._dataset.shards]
        return hashlib.sha256(repr(versions).encode()).hexdigest()

    def _are_files_older(self, state: _State) -> bool:
        versions = [version for shard in self._dataset.shards for version in shard.versions]
        # A file that replaces another can have any modification time.
        return all(version.status_change_time_ns <= state.start_time_ns for version in versions)

    def _resume_job(self, state: _State, job_state: str | None, digest: str) -> bool:
        """Returns whether the job of `state` continues. An outdated one is cancelled."""
        has_current_parts = state.status_digest == self._compute_status_digest()
        if state.input_digest == digest and (has_current_parts or job_state != "uploading"):
            return True
        if state.input_digest == digest and self._options.job_id is None:
            self._job.inherit_rank(state.job_id)
        else:
            self._call("DELETE", f"/v1/jobs/{state.job_id}")
            _delete_state(self._options.state_file)
        return False

    def _is_published(self, state: _State) -> bool:
        """Raises InvalidArgumentError if the job may have published, and the stored rows differ.

        That may have been long ago, so importing again could undo later writes.
        """
        job_state = self._get_job_state(state)
        # A collection forgets its oldest finished jobs.
        if job_state != "succeeded" and not (job_state is None and state.may_be_committed):
            return False
        # The purpose of a supplied job is that the writes since its creation win.
        if job_state == "succeeded" and self._options.job_id is not None:
            return True
        try:
            row_id = find_unequal_row(
                self._client.get_collection(self._name),
                self._dataset,
                self._options.allow_repeated_ids,
                lambda row_count: self._report_progress(Progress("checking", row_count)),
            )
        except NotFoundError:
            return False
        if row_id is not None:
            raise InvalidArgumentError(
                f"an interrupted run {'has' if job_state else 'may have'} published this import,"
                f" and row {row_id} was changed or deleted since that run began; to import all"
                f" rows again, delete {self._options.state_file}"
            )
        return True

    def _get_job_state(self, state: _State) -> str | None:
        try:
            return str(self._call("GET", f"/v1/jobs/{state.job_id}")["state"])
        except NotFoundError:
            return None

    def _restart_job(self, digest: str) -> _State:
        """Replaces a job whose record of writes is lost, if the collection has no write to undo."""
        self._job.close()  # `take` then requires an unwritten collection.
        with contextlib.suppress(AlreadyExistsError):
            if not _has_rows(self._client, self._name):
                return self._start_job(digest)
        raise InvalidArgumentError(
            "the job of an earlier run has failed or expired, and a new one would undo the writes"
            " to its rows since that run began; export the files again, or delete"
            f" {self._options.state_file} to import all their rows"
        )

    def _start_job(self, digest: str) -> _State:
        dataset, options = self._dataset, self._options
        metric = options.metric or dataset.get_metric()
        has_default_ids = dataset.id_column is None and dataset.first_id is None
        try:
            info = self._client.get_collection(self._name).describe()
        except NotFoundError:
            if options.job_id is not None:
                raise
            self._job.close()
            self._check_rows(metric or "l2", dataset.attribute_types)
            self._client.create_collection(
                self._name,
                dataset.dimension,
                metric=metric or "l2",
                attributes=dataset.attribute_types,
                list_count=options.list_count,
                segment_rows=options.segment_rows,
            )
            return _State(self._job.take(has_default_ids), digest)
        self._check_collection(info, metric)
        # The job precedes the check, so that the writes during it rank above the import.
        state = _State(self._job.take(has_default_ids), digest)
        self._job.save_job_id()
        self._check_rows(info["metric"], info["attributes"], state.job_id)
        return state

    def _check_collection(self, info: CollectionInfo, metric: Metric | None) -> None:
        dataset = self._dataset
        for name, actual, expected in (
            ("dimension", dataset.dimension, info["dimension"]),
            ("metric", metric or info["metric"], info["metric"]),
        ):
            if actual != expected:
                raise InvalidArgumentError(
                    f"the import has the {name} {actual}, expected {expected} as in collection"
                    f" {self._name}"
                )
        if undeclared := sorted(dataset.attribute_types.keys() - info["attributes"].keys()):
            raise InvalidArgumentError(
                f"the columns {undeclared} are not attributes of collection {self._name}, which has"
                f" {sorted(info['attributes'])}; omit them with --attributes, or declare them with"
                " `sivf collection add-attributes`"
            )
        if info["row_count"] > 0 and dataset.id_column is None and dataset.first_id is None:
            raise InvalidArgumentError(
                f"collection {self._name} has {info['row_count']} rows, which IDs from 0 could"
                " overwrite; give --id-column or --first-id"
            )

    def _check_rows(
        self, metric: Metric, schema: dict[str, AttributeType], job_id: str | None = None
    ) -> None:
        """Keeps the job `job_id` from expiring meanwhile."""
        dataset = self._dataset
        renewal_time = time.monotonic()
        checks_ids = dataset.id_column is not None and not self._options.allow_repeated_ids
        ids = np.empty(dataset.row_count if checks_ids else 0, np.uint64)
        row_count = 0
        for shard, first_row, rows in dataset.read_batches(self._part_rows):
            with report_file_errors(shard.vectors.path):
                check_vectors(rows.vectors, metric, first_row)
            with report_file_errors(shard.paths[-1]):
                check_attributes(rows.attributes, schema, first_row, is_import=True)
            if rows.attributes:
                max_row_bytes = max(map(len, map(encode_json, rows.attributes))) + len(",")
                self._part_rows = min(self._part_rows, MAX_PART_ATTRIBUTE_BYTES // max_row_bytes)
            if checks_ids:
                ids[row_count : row_count + len(rows.ids)] = rows.ids
            row_count += len(rows.ids)
            self._report_progress(Progress("checking", row_count))
            if job_id is not None and time.monotonic() - renewal_time >= JOB_RENEWAL_INTERVAL_S:
                renewal_time = time.monotonic()
                self._call("POST", f"/v1/jobs/{job_id}/renew")
        # IDs that restart in each shard would otherwise discard all shards but the last.
        ids.sort()
        if (is_repeated := ids[1:] == ids[:-1]).any():
            raise InvalidArgumentError(
                f"{is_repeated.sum()} rows repeat an ID of column {dataset.id_column!r}, such as"
                f" {ids[is_repeated.argmax()]}; give --first-id for consecutive IDs, or"
                " --allow-repeated-ids to keep the last row of each"
            )

    def _upload_parts(self, state: _State) -> None:
        self._report_progress(Progress("uploading", state.uploaded_row_count))
        executor = ThreadPoolExecutor(CONCURRENT_UPLOAD_COUNT)
        try:
            for upload in self._submit_uploads(executor, state):
                state.uploaded_row_count += upload.result()
                state.uploaded_part_count += 1
                _save_state(self._options.state_file, state)
                self._report_progress(Progress("uploading", state.uploaded_row_count))
        finally:
            executor.shutdown(wait=False)

    def _submit_uploads(self, executor: ThreadPoolExecutor, state: _State) -> Iterator[Future[int]]:
        """Yields the uploads in part order, while the following ones run."""
        uploads: collections.deque[Future[int]] = collections.deque()
        batches = self._dataset.read_batches(self._part_rows, state.uploaded_part_count)
        for index, (_, _, rows) in enumerate(batches, state.uploaded_part_count):
            if len(uploads) == CONCURRENT_UPLOAD_COUNT:
                yield uploads.popleft()
            uploads.append(executor.submit(self._upload_part, state.job_id, index, rows))
        yield from uploads

    def _upload_part(self, job_id: str, index: int, rows: Rows) -> int:
        self._call(
            "PUT",
            f"/v1/jobs/{job_id}/parts/{index}",
            encode_import_part(rows),
            server_timeout_s=PART_SERVER_TIMEOUT_S,
            content_type="application/octet-stream",
        )
        return len(rows.ids)

    def _commit_job(self, state: _State) -> None:
        for shard in self._dataset.shards:
            shard.check_unchanged()
        state.may_be_committed = True
        _save_state(self._options.state_file, state)
        body = encode_fields({"part_count": state.uploaded_part_count, **self._layout})
        self._call("POST", f"/v1/jobs/{state.job_id}/commit", body)

    def _wait_for_job(self, state: _State) -> None:
        def report_step(step: str) -> None:
            self._report_progress(Progress("building", 0, step))

        report_step("")
        self._transport.run(wait_for_job(self._transport.dispatcher, state.job_id, report_step))

    def _cancel_job(self, state: _State) -> str:
        """Returns a sentence about the outcome. A job may publish before its cancellation."""
        with contextlib.suppress(SivfError):
            # The state of a job that failed by itself remains, since a repetition must know of it.
            if self._get_job_state(state) == "failed":
                return "No row was imported."
            self._call("DELETE", f"/v1/jobs/{state.job_id}")
            is_published = self._get_job_state(state) == "succeeded"
            _delete_state(self._options.state_file)
            return "All rows were imported." if is_published else "No row was imported."
        return f"The job could not be cancelled; see its outcome at /v1/jobs/{state.job_id}."
