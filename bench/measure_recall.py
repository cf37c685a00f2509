"""The recall suite: measures default searches on a local cluster against brute force.

Run with PYTHONPATH=tests, after scripts/build. Prints a Markdown table, and exits with status 1
if a case misses the target. A case is named DATASET/METRIC/QUERIES[/FILTER]/k=K.

Comparisons:
  constant   the least explicit nprobe that reaches the target, and its share of scanned rows
  all-lists  the recall over all lists, which only quantization lowers
  reported   the recall that POST /recall reports for the collection without given queries
"""

import argparse
import dataclasses
import math
import re
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from support import cluster
from support.client import BRUTE_FORCE, Client, Collection
from support.held_out_scenarios import HELD_OUT_SCENARIOS
from support.recall_datasets import DatasetOptions
from support.recall_measurement import Measurement, RecallMeter
from support.recall_scenarios import SCENARIOS, Case, Scenario

SCENARIO_SETS = {"development": SCENARIOS, "held-out": HELD_OUT_SCENARIOS}
NPROBE_TOLERANCE = 1.1  # The ratio to which the best constant nprobe is determined.
MAX_REPORTED_K = 1000  # The limit of POST /recall.
COLUMNS = ["Case", "Recall", "Scanned rows", "Share", "nprobe"]
COMPARISON_COLUMNS = {
    "constant": ["Constant nprobe", "Its share"],
    "all-lists": ["All lists"],
    "reported": ["Reported"],
}


def find_constant_nprobe(
    meter: RecallMeter, target_recall: float, guess: int, list_count: int
) -> Measurement | None:
    """Returns the measurement of the least nprobe that reaches the target, if any does."""
    failing_nprobe, passing_nprobe, best = 0, math.inf, None
    nprobe = min(max(guess, 1), list_count)
    while True:
        measurement = meter.measure_recall(nprobe=nprobe)
        if measurement.recall >= target_recall:
            passing_nprobe, best = nprobe, dataclasses.replace(measurement, nprobe=nprobe)
        else:
            failing_nprobe = nprobe
        resolution_limit = max(failing_nprobe + 1, failing_nprobe * NPROBE_TOLERANCE)
        if failing_nprobe == list_count or passing_nprobe <= resolution_limit:
            return best
        if best is None:
            nprobe = min(list_count, nprobe * (2 if measurement.recall > 0.85 else 4))
        elif failing_nprobe == 0:
            nprobe //= 2
        else:
            nprobe = round(math.sqrt(failing_nprobe * passing_nprobe))


def measure_comparison(
    name: str,
    collection: Collection,
    case: Case,
    target_recall: float,
    meter: RecallMeter,
    default: Measurement,
) -> list[str]:
    """Returns the cells of COMPARISON_COLUMNS[name]."""
    if name == "all-lists":
        return [f"{meter.measure_recall(nprobe=BRUTE_FORCE['nprobe']).recall:.4f}"]
    if name == "reported":
        return [f"{collection.post('recall', k=min(case.k, MAX_REPORTED_K))['mean_recall']:.3f}"]
    # The largest model of any segment bounds nprobe, and it need not be the collection's.
    query = [1.0] * collection.describe()["dimension"]
    list_count = collection.search(query, nprobe=BRUTE_FORCE["nprobe"])["stats"]["nprobe"]
    best = find_constant_nprobe(meter, target_recall, round(default.nprobe), list_count)
    if best is None:
        return ["none", ""]
    return [f"{best.nprobe:.0f} of {list_count}", f"{best.scanned_share:.1%}"]


def run_scenario(
    arguments: argparse.Namespace, client: Client, scenario: Scenario
) -> list[tuple[list[str], bool]]:
    """Returns for each case its cells, and whether it reached the target."""
    options = DatasetOptions(
        arguments.rows,
        arguments.queries,
        arguments.seed,
        arguments.embedding_dimension,
        arguments.real_directory,
    )
    collection = Collection(client, re.sub(r"[/.]", "-", str(scenario)))
    try:
        loaded = scenario.load_collection(options, collection, arguments.cache_directory)
    except FileNotFoundError as error:
        print(f"Skipping {scenario}: {error}", file=sys.stderr)
        return []
    results = []
    for case in scenario.cases:
        meter = loaded.create_meter(case)
        default = meter.measure_recall()
        is_reached = default.recall >= scenario.target_recall
        recall = f"{default.recall:.3f} ± {default.standard_error:.3f}"
        cells = [f"{scenario}/{case}", recall if is_reached else f"**{recall}**"]
        cells += [f"{default.scanned_row_count:,.0f}", f"{default.scanned_share:.1%}"]
        cells += [f"{default.nprobe:.1f}"]
        for name in arguments.compare:
            cells += measure_comparison(
                name, collection, case, scenario.target_recall, meter, default
            )
        results.append((cells, is_reached))
    client.call("DELETE", collection.path)
    return results


def select_scenarios(set_name: str, pattern: str, k_values: list[int] | None) -> list[Scenario]:
    selected = []
    for scenario in SCENARIO_SETS[set_name].values():
        cases = scenario.cases
        if k_values is not None:
            variants = (dataclasses.replace(case, k=k) for case in cases for k in k_values)
            cases = list(dict.fromkeys(variants))
        if cases := [case for case in cases if re.search(pattern, f"{scenario}/{case}")]:
            selected.append(dataclasses.replace(scenario, cases=cases))
    return selected


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("pattern", nargs="?", default="", help="regular expression of the cases")
    parser.add_argument("--set", choices=SCENARIO_SETS, default="development")
    parser.add_argument("--list", action="store_true", help="only print the names of the cases")
    parser.add_argument("--binary", type=Path, default=cluster.BINARY)
    parser.add_argument("--real-directory", type=Path, help="written by make_embeddings.py")
    parser.add_argument("--cache-directory", type=Path, default=Path(".cache/recall"))
    parser.add_argument("--compare", nargs="*", choices=COMPARISON_COLUMNS, default=["constant"])
    parser.add_argument("-k", type=int, nargs="+", help="replaces the k of every case")
    parser.add_argument("--rows", type=int, default=100_000, help="of each synthetic dataset")
    parser.add_argument("--queries", type=int, default=500, help="per case; fewer for a large k")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--embedding-dimension", type=int, default=768)
    parser.add_argument("--jobs", type=int, default=4, help="concurrent collections")
    return parser.parse_args()


def print_row(cells: list[str]) -> None:
    print(f"| {' | '.join(cells)} |", flush=True)


def main() -> int:
    arguments = parse_arguments()
    scenarios = select_scenarios(arguments.set, arguments.pattern, arguments.k)
    if arguments.list:
        print("\n".join(f"{scenario}/{case}" for scenario in scenarios for case in scenario.cases))
        return 0
    cluster.BINARY = arguments.binary.absolute()
    arguments.cache_directory.mkdir(parents=True, exist_ok=True)
    columns = COLUMNS + [
        column for name in arguments.compare for column in COMPARISON_COLUMNS[name]
    ]
    print_row(columns)
    print_row(["---"] * len(columns))
    outcomes = []
    with (
        tempfile.TemporaryDirectory() as directory,
        cluster.Cluster(Path(directory)) as local_cluster,
        ProcessPoolExecutor(arguments.jobs) as executor,
    ):
        run = partial(run_scenario, arguments, local_cluster.get_client())
        for results in executor.map(run, scenarios):
            for cells, is_reached in results:
                print_row(cells)
                outcomes.append(is_reached)
    print(f"\n{sum(outcomes)} of {len(outcomes)} cases reached their target recall.")
    return 0 if outcomes and all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
