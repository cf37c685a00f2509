"""Every request of a call has the filter that the caller meant."""

import datetime
import enum
import uuid

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import sivf

SCHEMA = {"seller": "keyword", "price": "float"}


def test_iterators_in_a_filter_apply_to_every_request_of_a_batch(client, name):
    products = client.create_collection(name, 1, attributes=SCHEMA)
    products.upsert(range(3), np.ones((3, 1)), [{"seller": seller} for seller in "abc"])
    clause = {"and": iter([{"not": {"field": "seller", "in": iter("ab")}}])}
    results = products.search_batch(np.ones((30, 1)), k=10_000, filter=clause, timeout_ms=60_000)
    assert [result.ids.tolist() for result in results] == [[2]] * 30


@pytest.mark.parametrize("make_table", [pd.DataFrame, pl.DataFrame, pa.table])
def test_table_is_refused_as_the_operand_of_in(client, make_table):
    clause = {"field": "seller", "in": make_table({"seller": ["a", "b"]})}
    with pytest.raises(sivf.InvalidArgumentError, match=r"DataFrame|Table"):
        client.get_collection("absent").search([1], filter=clause)


def test_date_and_uuid_are_strings_in_an_upsert_of_several_requests(client, name):
    products = client.create_collection(name, 1, attributes=SCHEMA)
    values = [datetime.date(2027, 1, 8), uuid.UUID(int=1)]
    attributes = [{"seller": values[index % 2]} for index in range(10_001)]
    products.upsert(range(10_001), np.ones((10_001, 1)), attributes)
    assert products.get([0, 1]).attributes == [{"seller": str(value)} for value in values]


@pytest.mark.parametrize("enum_type", [enum.IntFlag, enum.Flag, enum.IntEnum])
def test_enum_member_is_its_value_in_attributes_and_filters(client, name, enum_type):
    values = [0, 1, 4, 5]
    mode_type = enum_type("Mode", {f"MODE_{value}": value for value in values})
    members = list(map(mode_type, values))
    products = client.create_collection(name, 1, attributes={"mode": "integer"})
    products.upsert(values, np.ones((4, 1)), [{"mode": member} for member in members])
    assert products.get(values).attributes == [{"mode": value} for value in values]
    for member in members:
        for condition in ({"eq": member}, {"in": [member]}, {"gte": member, "lte": member}):
            result = products.search([1], filter={"field": "mode", **condition}, timeout_ms=60_000)
            assert result.ids.tolist() == [member.value], condition


def test_time_keeps_the_leading_zeros_of_its_fraction(client, name):
    collection = client.create_collection(name, 1, attributes={"time": "keyword"})
    times = [datetime.time(12, 0, 0, 5 * 10**exponent) for exponent in range(6)]
    collection.upsert(range(6), [[1]] * 6, [{"time": time} for time in times])
    assert collection.get(range(6)).attributes == [{"time": time.isoformat()} for time in times]
    result = collection.search([1], filter={"field": "time", "eq": times[4]})
    assert result.ids.tolist() == [4]
