"""Automatic retraining after growth replaces supplied centroids, if they are not those of the
current model.

Trigger: no fault. A collection has a small trained model. An import with its own centroids (no
`trained_row_count`) brings the collection to 8 times the trained rows.
Observed: seconds later the controller retrains, and no segment has the fingerprint of the supplied
centroids.
Expected: "It never replaces supplied centroids" (docs/maintenance.md), as the drift rule already
ensures.
"""

import numpy as np
from storage_cluster import ViolationError, require, run_scenario, wait_until

PATH = "/v1/collections/items"


def run(cluster, arguments):
    vectors = np.random.default_rng(1).standard_normal((42_000, 32), np.float32)
    ids = np.arange(len(vectors))
    cluster.start(3)
    cluster.call(0, "PUT", PATH, {"dimension": 32})
    cluster.call(0, "PUT", "/v1/collections/reference", {"dimension": 32})
    cluster.import_rows([0], "reference", ids[2000:], vectors[2000:], centroids=vectors[:64])
    supplied = cluster.call(0, "GET", "/v1/collections/reference")["segments"][0]["fingerprint"]
    if not arguments.control:
        cluster.upsert_rows(0, "items", ids[:2000], vectors[:2000])
        cluster.call(0, "POST", PATH + "/compact")
    job_id = cluster.start_import([0], "items", ids[2000:], vectors[2000:], centroids=vectors[:64])

    def has_supplied_centroids():
        return any(
            segment["fingerprint"] == supplied
            for segment in cluster.call(0, "GET", PATH)["segments"]
        )

    require(
        wait_until(has_supplied_centroids, 60, 0.01),
        "the import did not publish the reference fingerprint",
    )
    require(cluster.wait_for_job(0, job_id, 60)["state"] == "succeeded", "the import failed")
    if wait_until(lambda: not has_supplied_centroids(), 20):
        raise ViolationError(
            "an automatic retraining replaced the 64 supplied centroids by a model of "
            f"{cluster.call(0, 'GET', PATH)['model_list_count']} lists"
        )
    return "the imported segments keep the supplied centroids"


run_scenario(run)
