"""`sivf search` exits with 0 although it could not write its result.

Trigger: redirect standard output to a full disk (/dev/full), as in `sivf search --json >
hits.json`.
Observed: exit 0 and no message. `sivf collection list` and `sivf status` do the same, so a script
reads an empty list of collections as the truth.
Expected: `error:` on standard error and a nonzero status.
"""

import subprocess

from client_harness import BINARY, IS_CONTROL, FailureError, run_scenario

import sivf

COMMANDS = [
    ["search", "--collection", "products", "--vector", "1,2", "--json"],
    ["collection", "list"],
    ["status", "--json"],
]


def check_statuses(cluster):
    sivf.Client(cluster.endpoints).create_collection("products", 2).upsert([1], [[1, 2]])
    statuses = {}
    for command in COMMANDS:
        with open(cluster.directory / "output" if IS_CONTROL else "/dev/full", "wb") as output:
            statuses[command[0]] = subprocess.run(
                [BINARY, *command, "--endpoint", cluster.endpoints[0]], stdout=output, timeout=60
            ).returncode
    if any((status == 0) != IS_CONTROL for status in statuses.values()):
        raise FailureError(f"the exit statuses are {statuses} although no byte was written")
    return f"the exit statuses are {statuses}"


run_scenario(check_statuses)
