"""An import that began before its collection existed undoes later upserts and deletes.

Trigger: start a backfill with `sivf-import` or `sivf import` for an absent collection. While it
checks its rows, the application starts: it calls the idempotent `create_collection`, upserts ID 5,
and upserts and deletes ID 7. The command is paused meanwhile, to make the timing repeatable.
Observed: both commands exit with 0. The deleted row 7 is back and the upsert of row 5 is lost,
because the job is created only after the check. With default IDs, `sivf-import` also overwrites the
now nonempty collection, which `sivf import` refuses.
Expected: the writes win ("unless that ID was upserted or deleted after the import began"), or the
import is refused because the collection appeared meanwhile.
"""

import contextlib
import signal
from pathlib import Path

import numpy as np
from client_harness import IS_CONTROL, FailureError, run_scenario, wait_for_exit, wait_until

import sivf

ROW_COUNT, DIMENSION = 400_000, 128


def is_checking_rows(process):
    """The Python command maps the file, and the native one reads it."""
    with contextlib.suppress(OSError):
        if "-m" in process.args:
            return "vectors.npy" in Path(f"/proc/{process.pid}/maps").read_text()
        return int(Path(f"/proc/{process.pid}/io").read_text().split()[1]) > 1 << 20


def check_writes(cluster):
    vectors = np.random.default_rng(0).random((ROW_COUNT, DIMENSION), np.float32)
    np.save(cluster.directory / "vectors.npy", np.asfortranarray(vectors))
    client = sivf.Client(cluster.endpoints)
    commands = {
        "python_first_id": (cluster.start_python_import, ["--first-id", "0"]),
        "python_default_ids": (cluster.start_python_import, []),
        "native_first_id": (cluster.start_native_import, ["--first-id", "0"]),
    }
    violations = []
    for name, (start_import, options) in commands.items():
        if IS_CONTROL:
            client.create_collection(name, DIMENSION, list_count=16)
        process = start_import("vectors.npy", "--collection", name, "--list-count", "16", *options)
        wait_until(lambda: is_checking_rows(process), interval_s=0)  # noqa: B023
        process.send_signal(signal.SIGSTOP)
        products = client.create_collection(name, DIMENSION, list_count=16)
        products.upsert([5, 7], np.full((2, DIMENSION), 9))
        products.delete([7])
        process.send_signal(signal.SIGCONT)
        status, message = wait_for_exit(process)
        rows = products.get([5, 7])
        print(f"{name}: {message}")
        if 7 in rows.ids or rows.vectors[0, 0] != 9:
            violations.append(
                f"{name} (exit {status}): deleted row 7 exists: {7 in rows.ids},"
                f" upsert of row 5 lost: {rows.vectors[0, 0] != 9}"
            )
        client.drop_collection(name)
    if violations:
        raise FailureError("; ".join(violations))
    return "the upsert and the delete won over all three imports"


run_scenario(check_writes)
