"""A fault schedule that requires a search with a seed round during each fault."""

from availability import MAX_OUTAGE_S
from checker import MIN_SEEDED_WORKER_COUNT
from fault_schedule import FaultSchedule
from loaded_cluster import COLLECTION, LoadedCluster
from record import LIST_COUNT

from support.metrics import scrape_metrics
from support.waiting import wait_until


def permits_seed_round(segments: list[dict]) -> bool:
    """Returns whether `segments` are in shards, and have enough holders."""
    holder_ids = {node_id for segment in segments for node_id in segment["node_ids"]}
    return len(holder_ids) >= MIN_SEEDED_WORKER_COUNT and all(
        segment["list_end"] - segment["list_begin"] < LIST_COUNT for segment in segments
    )


class SeedRoundSchedule(FaultSchedule):
    """Injects a fault again if the layout changed during it and then permitted no seed round.

    While three of six nodes are paused, flushes and merges can leave all segments on three.
    """

    def __init__(self, loaded: LoadedCluster, seed: int) -> None:
        super().__init__(loaded, seed, check_fault=self._wait_for_seed_round)
        self._has_seed_round = False

    def run_fault(self, kind: str, duration_s: float) -> None:
        def try_fault() -> bool:
            wait_until(
                lambda: permits_seed_round(self._loaded.get_description()["segments"]),
                "the layout permits a seed round",
            )
            FaultSchedule.run_fault(self, kind, duration_s)
            return self._has_seed_round

        wait_until(try_fault, f"a seed round during the fault '{kind}'")

    def _wait_for_seed_round(self, faulty_ids: set[str]) -> None:
        node_id = min(set(self._cluster.node_ids) - faulty_ids)
        collection = self._cluster.get_collection(COLLECTION, node_id)

        def count_seed_rounds() -> float:
            metrics = scrape_metrics(collection.client)
            return metrics.get_sum("sivf_search_stage_duration_seconds_count", stage="seed_round")

        def is_decided() -> bool:
            # Few searches of the load qualify: without `allow_partial`, thresholds are predicted.
            node_index = self._cluster.node_ids.index(node_id)
            self._loaded.recorder.send_search(
                node_index, nprobe=LIST_COUNT // 2, allow_partial=True
            )
            self._has_seed_round = count_seed_rounds() > initial_count
            if self._has_seed_round:
                return True
            response = collection.client.send("GET", collection.path)
            print(f"no seed round on {node_id}: {response.content!r}")
            return response.status == 200 and not permits_seed_round(response.body["segments"])

        initial_count = count_seed_rounds()
        wait_until(is_decided, f"{node_id} runs a seed round", MAX_OUTAGE_S)
