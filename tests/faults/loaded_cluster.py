"""A local cluster under the recorded load."""

import contextlib
import time
from collections.abc import Iterator

from availability import MAX_OUTAGE_S
from checker import check_record
from record import Fault, RecordWriter, read_record
from recorder import JOB_CYCLE, Recorder

from support.cluster import BINARY, Cluster
from support.waiting import DEFAULT_TIMEOUT_S, wait_until

COLLECTION = "faults"
REQUESTED_JOBS = ("import", "compact", "import_with_centroids", "full_compact", "train")
# The running job, the requested ones and one cycle, and a racing import for each of the three.
MAX_JOB_COUNT = 1 + len(REQUESTED_JOBS) + len(JOB_CYCLE) + 3
REQUIRED_OPERATIONS = ("import", "compact", "full_compact", "train")
IS_SANITIZER_BUILD = BINARY.parent.name in ("asan", "tsan")


def list_endpoints(cluster: Cluster) -> list[str]:
    return [cluster.get_processes()[node_id]["endpoint"] for node_id in cluster.node_ids]


class LoadedCluster:
    """Runs the load inside its context. Leaving the context checks the record.

    Without `starts_jobs`, the caller must call `recorder.start_jobs` before it leaves the context.
    """

    def __init__(self, cluster: Cluster, starts_jobs: bool = True):
        self.cluster = cluster
        self._starts_jobs = starts_jobs
        # Nodes that have been killed permanently.
        self.lost_node_ids: set[str] = set()
        self._record_path = cluster.directory / "record.jsonl"
        self._writer = RecordWriter(self._record_path)
        self.recorder = Recorder(list_endpoints(cluster), self._writer, seed=1)

    def __enter__(self) -> "LoadedCluster":
        with contextlib.ExitStack() as stack:
            stack.callback(self.recorder.stop_load)
            self.recorder.create_collection()
            self.recorder.start_load()
            if self._starts_jobs:
                self.recorder.start_jobs()
            self.wait_for_recovery()
            stack.pop_all()
        return self

    def __exit__(self, exception_type: type | None, *_: object) -> None:
        with contextlib.closing(self._writer):
            try:
                if exception_type is None:
                    self._wait_for_each_job()
            finally:
                self.recorder.stop_load()
            if exception_type is None:
                for node_index in self._list_remaining_indexes():
                    self.recorder.read_all_rows(node_index)
        report = check_record(read_record([self._record_path]))
        print(f"{self._record_path}:\n{report}")
        if exception_type is None:
            assert not report.violations, str(report)
            assert report.counts["results compared across nodes"] > 0
            assert report.counts["filtered searches"] > 0
            self._record_path.unlink()

    def get_description(self, collection: str = COLLECTION) -> dict:
        """Returns the response to `GET` of a collection."""
        return self._get_json(f"/v1/collections/{collection}")

    def get_controller_id(self) -> str:
        return wait_until(
            lambda: self._get_json("/v1/cluster")["controller_node_id"], "a controller"
        )

    @contextlib.contextmanager
    def record_fault(
        self, kind: str, allows_reads: bool = True, allows_writes: bool = True
    ) -> Iterator[None]:
        fault = Fault(kind, time.monotonic(), 0, allows_reads, allows_writes)
        try:
            yield
        finally:
            fault.end = time.monotonic()
            self._writer.append_event(fault)

    def wait_for_status(self, operation: str, status: int = 200) -> None:
        """Waits until some node answers a new `operation` of the load with `status`."""
        start = time.monotonic()
        wait_until(
            lambda: self.recorder.list_responding_nodes(operation, start, status),
            f"a new {operation} gets status {status}",
            MAX_OUTAGE_S,
        )

    def wait_for_recovery(self) -> None:
        """Waits until every remaining node is ready, and has served a new write and search."""
        start, indexes = time.monotonic(), set(self._list_remaining_indexes())
        for operation in ("write", "search"):
            wait_until(
                lambda name=operation: (
                    indexes <= set(self.recorder.list_responding_nodes(name, start))
                ),
                f"every node serves {operation}",
            )
        for index in indexes:
            client = self.cluster.get_client(self.cluster.node_ids[index])
            wait_until(client.is_ready, f"n{index} is ready")

    def _wait_for_each_job(self) -> None:
        """Requires that maintenance still works after the faults.

        Each job has its own timeout. Without a sanitizer, each of REQUIRED_OPERATIONS must also
        succeed within one timeout of the previous one. test_job_work.py bounds a job's searches.
        """
        start, jobs = time.monotonic(), self.recorder.finished_jobs
        first_index = len(jobs)
        self.recorder.request_jobs(*REQUESTED_JOBS)
        success_times: dict[str, float] = {}
        for index in range(first_index, first_index + MAX_JOB_COUNT):
            wait_until(lambda i=index: len(jobs) > i, f"a job ends after {jobs[index - 1 : index]}")
            if jobs[index].start > start and jobs[index].status == 200:
                success_times.setdefault(jobs[index].operation, jobs[index].end)
            if success_times.keys() >= set(REQUIRED_OPERATIONS):
                break
        previous_time = start
        for operation in REQUIRED_OPERATIONS:
            assert operation in success_times, (operation, jobs[first_index:])
            wait_s = success_times[operation] - previous_time
            assert IS_SANITIZER_BUILD or wait_s <= DEFAULT_TIMEOUT_S, (operation, wait_s)
            previous_time = max(previous_time, success_times[operation])
        print(f"each kind of job succeeded within {time.monotonic() - start:.1f} s")

    def _list_remaining_indexes(self) -> list[int]:
        return [i for i, name in enumerate(self.cluster.node_ids) if name not in self.lost_node_ids]

    def _get_json(self, path: str) -> dict:
        node_id = self.cluster.node_ids[self._list_remaining_indexes()[0]]
        return self.cluster.get_client(node_id).call("GET", path)
