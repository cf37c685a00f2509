"""A number means its exact value and a time its instant. Only the declared type rounds."""

import datetime
from decimal import Decimal

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import sivf

NOON = datetime.datetime(2026, 6, 1, 12, tzinfo=datetime.UTC)


def find_ids(collection, **condition) -> list[int]:
    result = collection.search([1], filter={"field": "x", **condition}, timeout_ms=60_000)
    return sorted(result.ids.tolist())


def upsert_column(collection, attributes) -> None:
    collection.upsert(range(len(attributes)), np.ones((len(attributes), 1)), attributes)


@pytest.mark.parametrize("attribute_type", ["float", "float32"])
@pytest.mark.parametrize("dtype", [np.float16, np.float32])
def test_every_form_of_a_narrow_number_matches_its_row(client, name, attribute_type, dtype):
    products = client.create_collection(name, 1, attributes={"x": attribute_type})
    column = np.array([4.1, 4.3, 1234567.9 if dtype is np.float32 else 1234.5], dtype)
    frame = pd.DataFrame({"x": column})
    for attributes in (frame, frame.to_dict("records"), pa.table(frame)):
        upsert_column(products, attributes)
        assert products.get(range(3)).attributes == [{"x": value} for value in column.tolist()]
    for row_id, value in enumerate(column):
        for operand in (value, value.item(), np.array(value), pa.array(column)[row_id]):
            for condition in ({"eq": operand}, {"in": [operand]}, {"gte": operand, "lte": operand}):
                assert find_ids(products, **condition) == [row_id], condition
        assert find_ids(products, gt=value) == list(range(row_id + 1, 3))
        assert find_ids(products, lt=value) == list(range(row_id))


def test_float_attribute_distinguishes_all_float64_values(client, name):
    products = client.create_collection(name, 1, attributes={"x": "float"})
    values = [np.float32(4.1), 4.1, 52.5146484375, 52.51465, 1000000.1, 1000000.125]
    upsert_column(products, [{"x": value} for value in values])
    for row_id, value in enumerate(values):
        assert find_ids(products, eq=value) == [row_id]
        assert find_ids(products, gt=value) == list(range(row_id + 1, len(values)))


@pytest.mark.parametrize("make_number", [np.float32, float, Decimal])
def test_float32_attribute_matches_the_decimal_that_it_prints_as(
    connect, shared_cluster, name, make_number
):
    client = connect(shared_cluster.get_endpoints())
    products = client.create_collection(name, 1, attributes={"x": "float32"})
    prices = pd.Series([make_number(text) for text in ("4.0", "4.1", "4.3")])
    upsert_column(products, pd.DataFrame({"x": prices}))
    for condition, expected_ids in [
        ({"eq": 4.1}, [1]),
        ({"gte": 4.1}, [1, 2]),
        ({"lt": 4.1}, [0]),
        ({"gt": 4.3}, []),
        ({"lte": make_number("4.1")}, [0, 1]),
        ({"in": prices[1:]}, [1, 2]),
    ]:
        assert find_ids(products, **condition) == expected_ids, condition


def test_whole_float32_keeps_its_digits(client, name):
    files = client.create_collection(name, 1, attributes={"x": "integer"})
    sizes = [count << 20 for count in range(1, 1025)]
    upsert_column(files, pd.DataFrame({"x": np.float32(sizes)}))
    assert files.get(range(len(sizes))).attributes == [{"x": size} for size in sizes]


@pytest.mark.parametrize("attribute_type", ["keyword", "timestamp"])
def test_aware_datetimes_are_compared_as_instants(connect, shared_cluster, name, attribute_type):
    client = connect(shared_cluster.get_endpoints())
    events = client.create_collection(name, 1, attributes={"x": attribute_type})
    times = [
        (NOON + datetime.timedelta(seconds=seconds)).astimezone(
            datetime.timezone(datetime.timedelta(hours=offset))
        )
        for seconds, offset in ((-3600, 2), (0, 0), (0.05, -9), (0.5, 5.5), (3600, -4))
    ]
    series = pd.Series(pd.to_datetime(times, utc=True)).dt.tz_convert("Asia/Tokyo")
    for attributes in (
        [{"x": time} for time in times],
        pd.DataFrame({"x": series}),
        pa.table({"x": series.dt.as_unit("ms")}),
        pl.from_arrow(pa.table({"x": series.dt.as_unit("ns")})),
    ):
        upsert_column(events, attributes)
        stored = [row["x"] for row in events.get(range(5)).attributes]
        assert list(map(datetime.datetime.fromisoformat, stored)) == times
        for row_id, time in enumerate(times):
            assert find_ids(events, gte=time) == list(range(row_id, 5))
            assert find_ids(events, eq=series[row_id]) == [row_id]


def test_only_a_timestamp_attribute_drops_nanoseconds(client, name):
    events = client.create_collection(name, 1, attributes={"x": "timestamp", "text": "keyword"})
    series = pd.Series([pd.Timestamp("2026-06-01T14:00:00.123456789+02:00"), pd.NaT])
    frame = pd.DataFrame({"x": series, "text": series}).apply(lambda x: x.dt.tz_convert("UTC"))
    expected = {"x": "2026-06-01T12:00:00.123456Z", "text": "2026-06-01T12:00:00.123456789+00:00"}
    for attributes in (frame, pa.table(frame), pl.from_arrow(pa.table(frame))):
        upsert_column(events, attributes)
        assert events.get([0, 1]).attributes == [expected, {}]
        assert find_ids(events, eq=series[0]) == [0]


@pytest.mark.parametrize("row_count", [1, 10_001])
def test_value_that_the_type_cannot_hold_is_refused_in_any_row(client, name, row_count):
    schema = {"x": "timestamp", "price": "float32", "text": "keyword"}
    events = client.create_collection(name, 1, attributes=schema)
    for row, message in [
        ({"x": NOON.replace(tzinfo=None)}, "with an offset"),
        ({"x": NOON.date()}, "with an offset"),
        ({"x": "2026-02-30T12:00:00Z"}, "with an offset"),
        ({"x": "0001-01-01T00:00:00+01:00"}, "with an offset"),
        ({"x": 1780315200}, "with an offset"),
        ({"price": 3.5e38}, "type float32"),
        ({"text": NOON.timetz()}, "time zone but no date"),
    ]:
        with pytest.raises(sivf.InvalidArgumentError, match=message):
            upsert_column(events, [{}] * (row_count - 1) + [row])
    assert events.describe()["row_count"] == 0
    valid_row = {"x": "2016-12-31 23:59:60z", "price": 3.4028235e38}
    upsert_column(events, [valid_row] + [{}] * (row_count - 1))
    assert find_ids(events, eq="2017-01-01T00:00:00Z") == [0]
