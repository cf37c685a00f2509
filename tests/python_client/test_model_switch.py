"""The steps of docs/import.md#switching-to-a-new-embedding-model, and imports with an open job."""

import contextlib
import os
import random
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import sivf
from sivf._encoding import encode_import_part
from sivf.exporter import export_collection
from sivf.importer import Dataset, ImportOptions, Progress, import_dataset, open_dataset
from sivf.types import AttributeType, Rows
from support.client import Collection
from support.cluster import run_sivf
from support.http_proxy import HttpProxy

SCHEMA: dict[str, AttributeType] = {"seller": "integer", "stock": "integer", "price": "integer"}
UPDATED_FIELDS = ["stock", "price"]
ID_COUNT = 60
VALUE_COUNT = 6
EXPORT_PAGE_ROWS = 8
SOLD_OUT = {"field": "stock", "eq": 0}
ACCEPTED_SEEDS = [0, 1, 2]  # Their first import is not refused.
CONFLICT_MESSAGE = "a write by filter has tested the attribute"

Attributes = dict[str, Any]


@pytest.fixture(autouse=True)
def working_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def new_name(client: sivf.Client, name: str) -> Iterator[str]:
    yield f"{name}_new"
    with contextlib.suppress(sivf.NotFoundError):
        client.delete_alias(f"{name}_alias")
    client.drop_collection(f"{name}_new")


def read_rows(collection: sivf.Collection) -> dict[int, tuple[float, Attributes]]:
    page = collection.scan(limit=ID_COUNT, include_vectors=True)
    rows = zip(page.vectors.ravel().tolist(), page.attributes, strict=True)
    return dict(zip(page.ids.tolist(), rows, strict=True))


class Application:
    """Sends random writes of all five kinds. The new model negates the old one's vectors."""

    def __init__(self, old: sivf.Collection, new: sivf.Collection, seed: int) -> None:
        self.expected_rows: dict[int, tuple[float, Attributes]] = {}
        self.filter_fields = list(SCHEMA)
        self._old, self._new = old, new
        self._random = random.Random(seed)
        self._version = 0
        self._upsert_rows([old], range(ID_COUNT))

    def send_writes(self, write_count: int, dual_write_probability: float = 1) -> None:
        for _ in range(write_count):
            is_dual = self._random.random() < dual_write_probability
            targets = [self._old, self._new] if is_dual else [self._old]
            ids = self._random.sample(range(ID_COUNT), 3)
            kind = self._random.choices(range(5), weights=[5, 1, 5, 2, 1])[0]
            if kind == 0:
                self._upsert_rows(targets, ids)
            elif kind < 3:
                self._edit_by_ids(targets, ids, self._generate_patch() if kind == 2 else None)
            else:
                self._edit_by_filter(targets, self._generate_patch() if kind == 3 else None)

    def _generate_patch(self) -> Attributes:
        fields = self._random.sample(UPDATED_FIELDS, self._random.randint(1, 2))
        return {field: self._random.choice([None, *range(VALUE_COUNT)]) for field in fields}

    def _upsert_rows(self, targets: list[sivf.Collection], ids: range | list[int]) -> None:
        self._version += 1
        attributes = [{field: self._random.randrange(VALUE_COUNT) for field in SCHEMA} for _ in ids]
        for target, sign in zip(targets, (1, -1), strict=False):
            target.upsert(ids, [[sign * self._version]] * len(ids), attributes)
        for row_id, row in zip(ids, attributes, strict=True):
            self.expected_rows[row_id] = (-self._version, row)

    def _edit_by_ids(
        self, targets: list[sivf.Collection], ids: list[int], patch: Attributes | None
    ) -> None:
        """Deletes the rows if `patch` is None."""
        for target in targets:
            if patch is None:
                target.delete(ids)
            else:
                target.update(ids, [patch] * len(ids))
        for row_id in self.expected_rows.keys() & ids:
            value, row = self.expected_rows.pop(row_id)
            if patch is not None:
                row = {field: item for field, item in (row | patch).items() if item is not None}
                self.expected_rows[row_id] = (value, row)

    def _edit_by_filter(self, targets: list[sivf.Collection], patch: Attributes | None) -> None:
        field = self._random.choice(self.filter_fields)
        value = self._random.randrange(VALUE_COUNT)
        for target in targets:
            if patch is None:
                target.delete_by_filter({"field": field, "eq": value})
            else:
                target.update_by_filter({"field": field, "eq": value}, patch)
        ids = [row_id for row_id, (_, row) in self.expected_rows.items() if row.get(field) == value]
        self._edit_by_ids([], ids, patch)


def copy_rows(
    client: sivf.Client,
    old: sivf.Collection,
    new: sivf.Collection,
    application: Application,
    job_id: str,
) -> None:
    """Performs the export and the import, beside writes."""
    application.send_writes(4)
    export_collection(
        old, "old.parquet", overwrite=True, report_page_rows=lambda _: application.send_writes(2)
    )
    table = pq.read_table("old.parquet")
    np.save("new.npy", -np.stack(table["vector"].to_numpy()))
    pq.write_table(table.drop_columns(["vector"]), "new.parquet")
    application.send_writes(4)

    def write_during_import(progress: Progress) -> None:
        application.filter_fields = list(SCHEMA)
        application.send_writes(2)

    options = ImportOptions(job_id=job_id, max_part_rows=20, report_progress=write_during_import)
    import_dataset(client, new.name, open_dataset("new.npy", "new.parquet"), options)


# With the last three seeds, an unchecked replay of the filters changes rows.
@pytest.mark.parametrize("seed", [*ACCEPTED_SEEDS, 3, 4, 11, 79, 109])
def test_switch_is_refused_or_keeps_every_write(
    client: sivf.Client,
    name: str,
    new_name: str,
    collection: Collection,
    seed: int,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("sivf.exporter.MAX_ROWS_PER_REQUEST", EXPORT_PAGE_ROWS)
    old, new = (client.create_collection(key, 1, attributes=SCHEMA) for key in (name, new_name))
    application = Application(old, new, seed)
    client.set_alias(f"{name}_alias", name)
    application.send_writes(20, dual_write_probability=0.5)  # The gradual deployment.

    new.delete_by_filter({"and": []})
    application.send_writes(2)
    job_id = new.open_import()
    try:
        copy_rows(client, old, new, application, job_id)
    except sivf.AlreadyExistsError as error:
        if seed in ACCEPTED_SEEDS or CONFLICT_MESSAGE not in str(error):
            raise
        collection.client.call("DELETE", f"/v1/jobs/{job_id}")
        application.filter_fields = ["seller"]
        copy_rows(client, old, new, application, new.open_import())
    client.set_alias(f"{name}_alias", new_name)
    assert read_rows(client.get_collection(f"{name}_alias")) == application.expected_rows

    application.send_writes(10)
    assert read_rows(client.get_collection(f"{name}_alias")) == application.expected_rows


def write_shard(path: str, ids: range, stock: int = 0) -> None:
    columns = {"id": list(ids), "vector": [[1.0]] * len(ids), "stock": [stock] * len(ids)}
    pq.write_table(pa.table(columns), path)


def test_filter_is_not_replayed_on_rows_that_may_contain_a_later_update(
    client: sivf.Client, name: str, collection: Collection
) -> None:
    products = client.create_collection(name, 1, attributes=SCHEMA)
    products.upsert([1], [[1]], [{"stock": 3}])
    job_id = products.open_import()
    part = encode_import_part(Rows(np.uint64([1]), np.float32([[1]]), [{"stock": 0}]))
    products.delete_by_filter(SOLD_OUT)
    products.update([1], [{"stock": 0}])

    response = collection.client.send("PUT", f"/v1/jobs/{job_id}/parts/0", part)
    assert (response.status, CONFLICT_MESSAGE.encode() in response.content) == (409, True)
    write_shard("rows.parquet", range(1, 2))
    with pytest.raises(sivf.AlreadyExistsError, match=f"{CONFLICT_MESSAGE} 'stock'"):
        import_dataset(client, name, open_dataset("rows.parquet"), ImportOptions(job_id=job_id))
    assert read_rows(products) == {1: (1, {"stock": 0})}


def call_once(function: Callable[[], object], stage: str) -> Callable[[Progress], None]:
    pending = [function]

    def report_progress(progress: Progress) -> None:
        if progress.stage == stage and pending:
            pending.pop()()

    return report_progress


def test_files_that_precede_the_job_accept_any_writes(client: sivf.Client, name: str) -> None:
    products = client.create_collection(name, 1, attributes=SCHEMA)
    write_shard("rows.parquet", range(2), stock=3)

    def send_writes() -> None:
        products.update([0], [{"stock": 0}])
        products.delete_by_filter(SOLD_OUT)
        products.update([1], [{"stock": 0}])

    options = ImportOptions(report_progress=call_once(send_writes, "checking"))
    import_dataset(client, name, open_dataset("rows.parquet"), options)
    assert read_rows(products) == {1: (1, {"stock": 0})}


@pytest.mark.parametrize("stage", ["checking", "uploading"])
def test_concurrent_imports_with_one_job_store_both_inputs(
    client: sivf.Client, name: str, stage: str
) -> None:
    products = client.create_collection(name, 1, attributes=SCHEMA)
    job_id = products.open_import()
    products.delete([1, 4])
    write_shard("first.parquet", range(3))
    write_shard("second.parquet", range(3, 6))

    def import_second() -> None:
        import_dataset(client, name, open_dataset("second.parquet"), ImportOptions(job_id=job_id))

    options = ImportOptions(job_id=job_id, report_progress=call_once(import_second, stage))
    import_dataset(client, name, open_dataset("first.parquet"), options)
    assert list(read_rows(products)) == [0, 2, 3, 5]
    assert "uploading" not in {job["state"] for job in client.list_jobs(name)}


def test_commit_with_other_options_than_the_first_is_refused(
    client: sivf.Client, name: str, collection: Collection
) -> None:
    job_path = f"/v1/jobs/{client.create_collection(name, 1).open_import()}"
    part = encode_import_part(Rows(np.uint64([1]), np.float32([[1]]), []))
    assert collection.client.send("PUT", f"{job_path}/parts/0", part).status == 200
    statuses = [
        collection.client.send("POST", f"{job_path}/commit", b'{"part_count": %d}' % count).status
        for count in (1, 2, 1)
    ]
    assert statuses == [200, 409, 200]


def run_interrupted_import(client: sivf.Client, name: str, **options: Any) -> str:
    """Returns the job that the import has left open."""

    def interrupt() -> None:
        raise KeyboardInterrupt

    options |= {"state_file": Path("state"), "report_progress": call_once(interrupt, "uploading")}
    with pytest.raises(KeyboardInterrupt):
        import_dataset(client, name, open_dataset("rows.parquet"), ImportOptions(**options))
    return str(client.list_jobs(name)[-1]["job_id"])


@pytest.mark.parametrize("change", ["none", "option", "file_mode", "failed_job"])
def test_repeated_import_keeps_the_rank_of_its_supplied_job(
    client: sivf.Client, name: str, collection: Collection, change: str
) -> None:
    products = client.create_collection(name, 1, attributes=SCHEMA)
    job_id = products.open_import()
    products.delete([1])
    write_shard("rows.parquet", range(3))
    upload_id = run_interrupted_import(client, name, job_id=job_id)
    if change == "file_mode":
        Path("rows.parquet").chmod(0o400)
    elif change == "failed_job":
        collection.client.call("DELETE", f"/v1/jobs/{upload_id}")

    part_rows = 1 if change == "option" else None
    options = ImportOptions(job_id=job_id, state_file=Path("state"), max_part_rows=part_rows)
    import_dataset(client, name, open_dataset("rows.parquet"), options)
    assert list(read_rows(products)) == [0, 2]
    assert collection.client.call("GET", f"/v1/jobs/{job_id}")["state"] == "succeeded"


@pytest.mark.parametrize("stored_ids", [[], [7]])
def test_repetition_after_a_failed_job_does_not_undo_a_delete(
    client: sivf.Client, name: str, collection: Collection, stored_ids: list[int]
) -> None:
    products = client.create_collection(name, 1, attributes=SCHEMA)
    for row_id in stored_ids:
        products.upsert([row_id], [[1]])
    write_shard("rows.parquet", range(3))
    job_id = run_interrupted_import(client, name)
    products.delete([1])
    collection.client.call("DELETE", f"/v1/jobs/{job_id}")

    options = ImportOptions(state_file=Path("state"))
    for _ in range(2):
        with pytest.raises(sivf.InvalidArgumentError, match=r"would undo .* delete state"):
            import_dataset(client, name, open_dataset("rows.parquet"), options)
    assert list(read_rows(products)) == stored_ids
    Path("state").unlink()
    import_dataset(client, name, open_dataset("rows.parquet"), options)
    assert list(read_rows(products)) == [0, 1, 2, *stored_ids]


def test_repetition_after_a_failure_that_the_run_saw_does_not_undo_a_delete(
    client: sivf.Client, name: str, collection: Collection
) -> None:
    products = client.create_collection(name, 1, attributes=SCHEMA)
    write_shard("rows.parquet", range(3))

    def delete_and_cancel() -> None:
        products.delete([1])
        collection.client.call("DELETE", f"/v1/jobs/{client.list_jobs(name)[-1]['job_id']}")

    report_progress = call_once(delete_and_cancel, "uploading")
    options = ImportOptions(state_file=Path("state"), report_progress=report_progress)
    for message in ("the job was cancelled", "would undo"):
        with pytest.raises(sivf.InvalidArgumentError, match=message):
            import_dataset(client, name, open_dataset("rows.parquet"), options)
    assert products.count() == 0


def test_repetition_after_a_change_of_a_file_mode_keeps_the_rank(
    client: sivf.Client, name: str
) -> None:
    products = client.create_collection(name, 1, attributes=SCHEMA)
    write_shard("rows.parquet", range(3))
    run_interrupted_import(client, name)
    products.delete([1])
    Path("rows.parquet").chmod(0o400)
    options = ImportOptions(state_file=Path("state"))
    with pytest.raises(sivf.InvalidArgumentError, match="row 1 was changed or deleted"):
        import_dataset(client, name, open_dataset("rows.parquet"), options)
    assert list(read_rows(products)) == [0, 2]
    assert "uploading" not in {job["state"] for job in client.list_jobs(name)}


@pytest.mark.parametrize("stage", ["opening", "checking"])
@pytest.mark.parametrize("change", ["none", "new_file", "failed_job"])
def test_repetition_after_an_interruption_before_the_upload_keeps_the_rank(
    client: sivf.Client, name: str, collection: Collection, stage: str, change: str
) -> None:
    def interrupt() -> None:
        raise KeyboardInterrupt

    def open_rows() -> Dataset:
        if stage == "opening":
            interrupt()
        return open_dataset("rows.parquet")

    products = client.create_collection(name, 1, attributes=SCHEMA)
    write_shard("rows.parquet", range(3))
    report_progress = call_once(interrupt, "checking")
    options = ImportOptions(state_file=Path("state"), report_progress=report_progress)
    with pytest.raises(KeyboardInterrupt):
        import_dataset(client, name, open_rows, options)
    products.delete([1])
    if change == "new_file":
        # The file system's clock can lag, and a replacement can have an old modification time.
        time.sleep(0.05)
        os.utime("rows.parquet", ns=(0, 0))
    options = ImportOptions(state_file=Path("state"))

    if change == "failed_job":
        collection.client.call("DELETE", f"/v1/jobs/{client.list_jobs(name)[-1]['job_id']}")
        with pytest.raises(sivf.InvalidArgumentError, match="would undo"):
            import_dataset(client, name, open_dataset("rows.parquet"), options)
    elif change == "new_file":
        import_dataset(client, name, open_dataset("rows.parquet"), options)
        assert list(read_rows(products)) == [0, 1, 2]
    else:
        with pytest.raises(sivf.InvalidArgumentError, match="row 1 was changed or deleted"):
            import_dataset(client, name, open_dataset("rows.parquet"), options)
        assert list(read_rows(products)) == [0, 2]
    assert "uploading" not in {job["state"] for job in client.list_jobs(name)}


def test_cancellation_of_the_supplied_job_stops_its_import(
    client: sivf.Client, name: str, collection: Collection
) -> None:
    products = client.create_collection(name, 1, attributes=SCHEMA)
    job_id = products.open_import()
    write_shard("rows.parquet", range(3))
    cancel = call_once(lambda: collection.client.call("DELETE", f"/v1/jobs/{job_id}"), "uploading")
    options = ImportOptions(job_id=job_id, report_progress=cancel)
    with pytest.raises(sivf.InvalidArgumentError, match="the job was cancelled"):
        import_dataset(client, name, open_dataset("rows.parquet"), options)
    assert products.count() == 0


def test_job_either_takes_parts_or_holds_a_rank(
    client: sivf.Client, name: str, collection: Collection
) -> None:
    products = client.create_collection(name, 1, attributes=SCHEMA)
    write_shard("rows.parquet", range(3))
    part = encode_import_part(Rows(np.uint64([7]), np.float32([[1]]), []))
    holder_id, job_id = products.open_import(), products.open_import()
    run_interrupted_import(client, name, job_id=holder_id)
    assert collection.client.send("PUT", f"/v1/jobs/{holder_id}/parts/0", part).status == 409

    collection.client.call("PUT", f"/v1/jobs/{job_id}/parts/0", part)
    with pytest.raises(sivf.AlreadyExistsError, match="has parts"):
        import_dataset(client, name, open_dataset("rows.parquet"), ImportOptions(job_id=job_id))


def test_retried_creation_of_an_import_leaves_one_job(
    client: sivf.Client, name: str, proxy: HttpProxy
) -> None:
    client.create_collection(name, 1, attributes=SCHEMA)
    write_shard("rows.parquet", range(3))
    with sivf.Client(proxy.endpoint) as proxied:
        proxy.drop_next_response("/imports")
        import_dataset(proxied, name, open_dataset("rows.parquet"))
    proxy.drop_next_response("/imports")
    run_sivf("collection", "open-import", name, "--endpoint", proxy.endpoint)
    states = [job["state"] for job in client.list_jobs(name) if job["kind"] == "import"]
    assert states == ["succeeded", "uploading"]


def test_parts_are_sized_by_the_largest_row(
    client: sivf.Client, name: str, proxy: HttpProxy, monkeypatch: pytest.MonkeyPatch
) -> None:
    max_bytes = 4000
    monkeypatch.setattr("sivf.importer.job.MAX_PART_ATTRIBUTE_BYTES", max_bytes)
    pq.write_table(pa.table({"vector": [[1.0]] * 9, "text": ["x" * 1000] * 9}), "rows.parquet")
    with sivf.Client(proxy.endpoint) as proxied:
        import_dataset(proxied, name, open_dataset("rows.parquet"))
    assert max(len(body) for _, body in proxy.requests) < max_bytes
    assert client.get_collection(name).count() == 9
