"""The limit on an import part's stored size."""

import numpy as np
import pytest

from support.attributes import encode_part
from support.workload import assert_error

ROW_COUNT = 70_000  # Of 4 KB each as stored, and 55 MiB together as JSON.


@pytest.mark.release_only
def test_part_above_the_stored_size_limit_gets_a_permanent_error(start_cluster) -> None:
    collection = start_cluster().get_collection("items")
    collection.create(2, attributes={"flags": "integer[]"})
    job_id = collection.post("imports")["job_id"]
    record = '{"flags":[' + ",".join(200 * "01") + "]}"
    part = encode_part(range(ROW_COUNT), np.ones((ROW_COUNT, 2)), []).removesuffix(b"[]")
    part += f"[{','.join(ROW_COUNT * [record])}]".encode()

    response = collection.client.send("PUT", f"/v1/jobs/{job_id}/parts/0", part)

    assert_error(response, 400, "INVALID_ARGUMENT", "upload fewer rows per part")
