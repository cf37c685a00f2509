# The dashboard was empty with a limited key

**Found by** a model-run trial of the product.

**Cause.** The 403 of `/metrics` prevented the request for `/v1/cluster`.

**Fix.** Each has its own error message.

**Test.** `test_dashboard_shows_the_collections_of_a_limited_key`.
