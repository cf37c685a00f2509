"""The order in which a call tries the endpoints, without any I/O."""

import pytest

from sivf._dispatcher import Dispatcher

ZONE_COUNT = 3


@pytest.mark.parametrize("endpoint_count", [9, 11, 12, 29, 400])
@pytest.mark.parametrize("is_grouped_by_zone", [True, False])
def test_call_leaves_a_lost_zone_by_its_fourth_attempt(
    endpoint_count: int, is_grouped_by_zone: bool
) -> None:
    zones = {
        f"http://127.0.0.1:{index + 1}": (
            index * ZONE_COUNT // endpoint_count if is_grouped_by_zone else index % ZONE_COUNT
        )
        for index in range(endpoint_count)
    }
    for _ in range(50):  # A client starts at a random endpoint.
        operation = Dispatcher(list(zones)).call("GET", "/v1/collections")
        attempts = [next(operation), *(operation.send(TimeoutError()) for _ in range(3))]
        assert len({zones[attempt.endpoint] for attempt in attempts}) > 1
