"""The order in which a call tries the endpoints, without any I/O."""

import itertools

import pytest

from sivf._dispatcher import Dispatcher

ZONE_COUNT = 3


def list_endpoints(endpoint_count: int) -> list[str]:
    return [f"http://127.0.0.1:{index + 1}" for index in range(endpoint_count)]


def list_attempted_indexes(dispatcher: Dispatcher, start: int, attempt_count: int) -> list[int]:
    """Returns the endpoints' indexes of a new client that draws `start`, if all time out."""
    dispatcher._request_counter = itertools.count(start)
    dispatcher._exclusion_end_times.clear()
    operation = dispatcher.call("GET", "/v1/collections")
    attempts = [next(operation)]
    attempts += [operation.send(TimeoutError()) for _ in range(attempt_count - 1)]
    return [dispatcher.endpoints.index(attempt.endpoint) for attempt in attempts]


@pytest.mark.parametrize("remainder", range(8))  # Splits the lengths into short tests.
def test_call_leaves_a_lost_zone_in_blocks_and_interleaved(remainder: int) -> None:
    for count in range(3 + remainder, 401, 8):
        dispatcher = Dispatcher(list_endpoints(count))
        # No stride leaves the zone in both layouts of 5 or 7 endpoints.
        attempt_count = 3 if count in (5, 7) else 2
        for start in range(count):
            indexes = list_attempted_indexes(dispatcher, start, attempt_count)
            assert indexes[0] == start
            assert len({index * ZONE_COUNT // count for index in indexes}) > 1, (count, indexes)
            assert len({index % ZONE_COUNT for index in indexes}) > 1, (count, indexes)


@pytest.mark.parametrize("endpoint_count", range(1, 31))
def test_call_reaches_every_endpoint(endpoint_count: int) -> None:
    indexes = list_attempted_indexes(Dispatcher(list_endpoints(endpoint_count)), 0, endpoint_count)
    assert sorted(indexes) == list(range(endpoint_count))
