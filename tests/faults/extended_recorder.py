"""Records the load of recorder.py, with gRPC, backups, restores and drains, for checker.py.

Needs the test environment, `tests` in PYTHONPATH, and `sivf` in PATH. An https endpoint needs
SIVF_CA_FILE and SIVF_API_KEY.
"""

import itertools
import json
import os
import random
import subprocess
import tempfile
import time
from contextlib import closing
from pathlib import Path

from grpc_recording_client import GrpcRecordingClient
from record import NO_RESPONSE, ROW_COUNT, Call, RecordWriter, generate_vectors
from recorder import JOB_INTERVAL_S, Recorder, run_command_line
from recording_client import RecordingClient

BURST_INTERVAL_S = 0.3
MAX_BURST_SIZE = 8
BACKUP_INTERVAL_S = 4.0
# Many files, so that a backup spans writes, jobs and faults.
BACKUP_FILE_ROWS = 50
DRAIN_INTERVAL_S = 10.0


class ExtendedRecorder(Recorder):
    client_type = GrpcRecordingClient

    def __init__(self, endpoints: list[str], writer: RecordWriter, seed: int, collection="faults"):
        super().__init__(endpoints, writer, seed, collection)
        self._endpoints = endpoints
        self._collection = collection

    def start_load(self) -> None:
        super().start_load()
        for node_index in range(self._node_count):
            self._start_client(self._run_bursts, node_index)
        self._start_client(self._run_backups)
        self._start_client(self._run_drains)

    def _run_bursts(self, client: GrpcRecordingClient, generator: random.Random, node_index: int):
        """All nodes draw from the same vectors, so one search is compared across batches."""
        other_vectors = generate_vectors(0, 0)[: MAX_BURST_SIZE - 1].tolist()
        while not self._is_stopped.wait(generator.uniform(0, 2 * BURST_INTERVAL_S)):
            search = self._get_search() | {"allow_partial": generator.random() < 0.3}
            burst_size = generator.randint(2, MAX_BURST_SIZE)
            vectors = generator.sample([search["vector"], *other_vectors], burst_size)
            searches = [search | {"vector": vector} for vector in vectors]
            client.send_burst(node_index, searches, has_final_successor=generator.random() < 0.1)

    def _run_command(self, command: str, *arguments: str) -> Call:
        """Records `sivf command` as one call: 200 if it succeeded, NO_RESPONSE otherwise."""
        start = time.monotonic()
        process = subprocess.run(
            ["sivf", command, "--json", "--endpoint", ",".join(self._endpoints), *arguments],
            capture_output=True,
            text=True,
        )
        status = NO_RESPONSE if process.returncode else 200
        response = json.loads(process.stdout) if status == 200 else {"stderr": process.stderr}
        call = Call(command, 0, start, time.monotonic(), status, response={"output": response})
        self._writer.append_event(call)
        return call

    def _run_backups(self, _: RecordingClient, generator: random.Random) -> None:
        """Records the rows of each restored copy with the times and the version of its backup."""
        for index in itertools.count():
            if self._is_stopped.wait(BACKUP_INTERVAL_S):
                return
            name = f"{self._collection}_copy_{index}"
            with tempfile.TemporaryDirectory() as directory:
                options = [f"--collection={self._collection}", f"--file-rows={BACKUP_FILE_ROWS}"]
                backup = self._run_command("backup", *options, directory)
                is_restored = (
                    backup.status == 200
                    and self._run_command("restore", "--collection", name, directory).status == 200
                )
            request = {"ids": list(range(ROW_COUNT))}
            call = Call("restored_backup", 0, backup.start, backup.end, NO_RESPONSE, request)
            # A record describes one collection, so it omits the requests to the copy.
            with (
                closing(RecordWriter(Path(os.devnull))) as null_writer,
                closing(RecordingClient(self._endpoints, name, null_writer)) as client,
            ):
                path = client.collection_path
                if is_restored:
                    get = self._send_job_request(client, generator, "POST", f"{path}/get", request)
                    call.status, call.response = (
                        get.status,
                        backup.response["output"] | get.response,
                    )
                self._writer.append_event(call)
                self._send_job_request(client, generator, "DELETE", path)

    def _run_drains(self, client: RecordingClient, generator: random.Random) -> None:
        def set_state(node_id: str, state: str) -> Call:
            body = {"node_id": node_id, "state": state}
            return self._send_job_request(client, generator, "POST", "/v1/cluster/node_state", body)

        while not self._is_stopped.wait(DRAIN_INTERVAL_S):
            cluster = self._send_job_request(client, generator, "GET", "/v1/cluster")
            if cluster.status != 200:
                continue
            node_ids = [node["node_id"] for node in cluster.response["nodes"]]
            start, drained_id, status = time.monotonic(), generator.choice(node_ids), NO_RESPONSE
            while status != 200 and not self._is_stopped.wait(JOB_INTERVAL_S):
                response = set_state(drained_id, "draining").response
                if response.get("segment_count") == response.get("log_count") == 0:
                    status = 200
            request = {"node_id": drained_id}
            self._writer.append_event(Call("drain", 0, start, time.monotonic(), status, request))
            # All nodes, because a request that waited in a paused node may drain one again.
            for node_id in node_ids:
                set_state(node_id, "active")


if __name__ == "__main__":
    run_command_line(ExtendedRecorder, __doc__)
