"""The engine, in the process of src/bench/engine/engine_benchmark.cc."""

import os
import subprocess
import tempfile

import numpy as np
from tuning import Choices, Index, Mode, Setting
from workload import RESULT_COUNT, RowIds, Workload


class SivfIndex(Index):
    """Segments that each own a range of lists. Deleting the object removes their files."""

    def __init__(self, workload: Workload, list_count: int):
        self._workload = workload
        self._partition = workload.load_partition(list_count)
        with tempfile.TemporaryDirectory(dir=workload.cache_directory) as directory:
            self._process = subprocess.Popen(
                [
                    *(workload.program, "search", "l2", str(workload.dimension), workload.row_path),
                    *(self._partition.centroid_path, self._partition.list_id_path),
                    *(workload.query_path, directory),
                ],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            byte_count, seconds = self._read_fields()
        self.resident_byte_count = int(byte_count)
        self.build_cpu_seconds = float(seconds)

    def __del__(self) -> None:
        self._process.communicate()

    def _read_fields(self) -> list[str]:
        assert self._process.stdout is not None
        line: str = self._process.stdout.readline()
        if not line:
            raise RuntimeError(f"engine_benchmark exited with status {self._process.wait()}")
        return line.split()

    def get_effort_range(self, recall: float) -> range:
        return self._workload.get_probe_range(self._partition, recall)

    def get_option_choices(self) -> Choices:
        return {
            "cutoff": [1.2, 1.05, 1.1, 1.15, 1.3, 1.5, 100],
            "row_margin": [0.8, 0.6, 1.0],
            "refinement_margin": [0.6, 0.4, 1.0],
        }

    def run_search(self, setting: Setting, mode: Mode, queries: slice) -> tuple[float, RowIds]:
        os.sched_setaffinity(self._process.pid, os.sched_getaffinity(0))
        query_range = (queries.start, queries.stop - queries.start)
        margins = (setting.options[name] for name in self.get_option_choices())
        search = (mode.batch_size, setting.effort, RESULT_COUNT, *margins)
        print(mode.instruction_set, *query_range, *search, file=self._process.stdin, flush=True)
        seconds, *ids = self._read_fields()
        return float(seconds), np.array(ids, np.int64).reshape(-1, RESULT_COUNT)
