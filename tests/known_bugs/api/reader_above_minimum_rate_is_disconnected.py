"""A client that reads a large response at several times the documented minimum rate is
disconnected.

Trigger: `get` of 10,000 rows of dimension 128 (about 25 MB of JSON) over HTTP/1.1. The client reads
16 KiB per second, which is 7.5 times the minimum of 64 KiB per 30 s, for 45 s, and then reads the
remainder at full speed.
Observed: the node closes the connection after about 30 s, and the 200 response is truncated.
Expected: the complete response (docs/api.md#limits, docs/overload.md#memory).
--control reads 128 KiB per second instead.
"""

import http.client
import json
import random
import time

import api_cluster as api

SLOW_DURATION_S = 45


def check():
    bytes_per_second = (128 if api.IS_CONTROL else 16) * 1024
    with api.Cluster() as cluster:
        path = "/v1/collections/items"
        cluster.require_success("PUT", path, {"dimension": 128})
        vector = [random.random() for _ in range(128)]
        row_ids = list(range(10_000))
        cluster.require_success(
            "POST", path + "/upsert", {"rows": [{"id": i, "vector": vector} for i in row_ids]}
        )
        connection = http.client.HTTPConnection("127.0.0.1", cluster.get_port(0), timeout=30)
        connection.request("POST", path + "/get", json.dumps({"ids": row_ids}))
        response = connection.getresponse()
        assert response.status == 200
        expected_byte_count = int(response.getheader("Content-Length"))
        byte_count = 0
        try:
            for _ in range(4 * SLOW_DURATION_S):
                byte_count += len(response.read(bytes_per_second // 4))
                time.sleep(0.25)
            while chunk := response.read(1 << 20):
                byte_count += len(chunk)
        except (OSError, http.client.HTTPException):
            pass
        return (
            byte_count == expected_byte_count,
            f"a reader of {bytes_per_second} bytes per second received {byte_count} of "
            f"{expected_byte_count} bytes",
        )


if __name__ == "__main__":
    api.run_check(check)
