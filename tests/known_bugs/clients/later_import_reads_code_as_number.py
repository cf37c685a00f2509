"""An import changes a code, because an earlier import has inferred a numeric type.

Trigger: the first file has the postal code 10115, and the second has 01067.
Observed: both imports succeed, and 1067 is stored. Expected: the text 01067, or a refusal.
"""

import numpy as np
from client_harness import IS_CONTROL, FailureError, run_scenario, wait_for_exit

import sivf


def check_code(cluster):
    np.save(cluster.directory / "vectors.npy", np.ones((1, 2), np.float32))
    for row_id, code in enumerate(["01069" if IS_CONTROL else "10115", "01067"]):
        (cluster.directory / "rows.csv").write_text(f"id,code\n{row_id},{code}\n")
        arguments = ["--collection=places", "vectors.npy", "--metadata=rows.csv", "--id-column=id"]
        status, message = wait_for_exit(cluster.start_python_import(*arguments))
        if status != 0:
            if row_id == 0:
                raise RuntimeError(message)
            return message
    stored = sivf.Client(cluster.endpoints).get_collection("places").get([1]).attributes[0]["code"]
    if stored != "01067":
        raise FailureError(f"01067 is stored as {stored!r}")
    return "01067 is stored unchanged"


run_scenario(check_code)
