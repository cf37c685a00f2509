"""Wall clocks that disagree, and that step in both directions, under the recorded load."""

import time

from loaded_cluster import LoadedCluster
from preload import preload_library

YEAR_S = 366 * 86_400
OFFSETS_S = (-10 * YEAR_S, 10 * YEAR_S, 0)
FAULT_DURATION_S = 2


def test_wrong_clocks_change_no_answer(tmp_path, monkeypatch, start_cluster):
    def set_clock_offset(node_id: str, offset_s: int) -> None:
        link = tmp_path / "new.offset"
        link.symlink_to(str(offset_s))
        link.replace(tmp_path / f"{node_id}.offset")

    def restart_node(node_id: str) -> None:
        monkeypatch.setenv("SIVF_CLOCK_OFFSET_LINK", str(tmp_path / f"{node_id}.offset"))
        cluster.restart(node_id)

    cluster = start_cluster()
    preload_library("shifted_clock", tmp_path, monkeypatch)
    for node_id in cluster.node_ids:
        restart_node(node_id)

    with LoadedCluster(cluster) as loaded:
        # Each node has each offset once, and restarts while its clock is behind.
        for round_index, restarted_id in enumerate(cluster.node_ids):
            with loaded.record_fault("step clocks"):
                for index, node_id in enumerate(cluster.node_ids):
                    set_clock_offset(node_id, OFFSETS_S[index - round_index])
                time.sleep(FAULT_DURATION_S)
            loaded.wait_for_recovery()
            with loaded.record_fault("restart node"):
                restart_node(restarted_id)
            loaded.wait_for_recovery()

    for node_id in cluster.node_ids:
        lines = cluster.read_log(node_id).splitlines()
        start_years = [int(line[:4]) for line in lines if " listens on " in line]
        assert start_years[-1] <= start_years[0] - 9
