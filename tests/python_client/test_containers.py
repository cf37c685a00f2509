"""The containers of NumPy, pandas, Polars and Arrow as arguments of the client."""

import collections
import subprocess
import sys
import types
from decimal import Decimal
from pathlib import Path

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import sivf

SCHEMA = {"category": "keyword", "price": "float", "stock": "integer", "active": "bool"}
IDS = [2**63 + 1, 0, 1]
VECTORS = [[1.0, 2.0], [3.0, 4.0], [5.0, 6.0]]
FLOAT32_PRICES = np.float32([4.1, 19.46]).tolist()
ATTRIBUTES = [
    {"category": "boots", "price": FLOAT32_PRICES[0], "stock": 2**53 + 1},
    {"price": FLOAT32_PRICES[1], "active": False},
    {"category": "", "stock": 0, "active": True},
]
TABLE = pa.Table.from_pylist(
    ATTRIBUTES,
    pa.schema({"category": "string", "price": "float32", "stock": "int64", "active": "bool"}),
)
ID_ARRAY = pa.array(IDS, pa.uint64())
VECTOR_ARRAY = pa.array(VECTORS, pa.list_(pa.float32()))
NULLABLE_DTYPES = {"category": "string", "price": "Float32", "stock": "Int64", "active": "boolean"}


def make_frame(index) -> pd.DataFrame:
    columns = {name: pd.array(TABLE[name].to_pylist(), NULLABLE_DTYPES[name]) for name in SCHEMA}
    columns |= {"id": np.array(IDS, np.uint64), "payload": ATTRIBUTES}
    return pd.DataFrame({**columns, "embedding": list(np.array(VECTORS))}, index=index)


def select_columns(frame: pd.DataFrame, attributes) -> tuple:
    return frame.id, frame.embedding, frame[attributes]


def make_masked_records() -> np.ma.MaskedArray:
    rows = [tuple(row.get(name, 0) for name in SCHEMA) for row in ATTRIBUTES]
    mask = [tuple(name not in row for name in SCHEMA) for row in ATTRIBUTES]
    dtype = list(zip(SCHEMA, ["U8", ">f4", "i8", "?"], strict=True))
    return np.ma.array(rows, dtype, mask=mask)


def generate_in_one_buffer(buffer, rows):
    for row in rows:
        buffer.clear()
        buffer.update(row) if isinstance(buffer, dict) else buffer.extend(row)
        yield buffer


MISSING_VALUES = [{"active": pd.NA}, {"category": pd.NaT, "stock": np.nan}, {"price": None}]
ARGUMENTS = {
    "sorted_series": lambda: select_columns(make_frame([2, 0, 1]), "payload"),
    "filtered_series": lambda: select_columns(make_frame([7, 7, 30]), "payload"),
    "nullable_frame": lambda: select_columns(make_frame([2, 0, 1]), list(SCHEMA)),
    "categorical_frame": lambda: (
        pd.Index(IDS, "uint64"),
        pd.DataFrame(VECTORS, ["c", "a", "b"], dtype="Float32"),
        make_frame(None)[list(SCHEMA)].astype({"price": "float32"}).astype("category"),
    ),
    "arrow_backed_frame": lambda: (
        pd.Series(IDS, dtype="UInt64"),
        VECTOR_ARRAY.to_pandas(types_mapper=pd.ArrowDtype),
        TABLE.to_pandas(types_mapper=pd.ArrowDtype),
    ),
    "polars_frame": lambda: (pl.Series(ID_ARRAY), pl.Series(VECTORS), pl.DataFrame(TABLE)),
    "polars_struct": lambda: (
        IDS,
        pl.Series(VECTORS, dtype=pl.Array(pl.Float32, 2)),
        pl.DataFrame(TABLE).to_struct(),
    ),
    "arrow_table": lambda: (pa.chunked_array([ID_ARRAY[:1], ID_ARRAY[1:]]), VECTOR_ARRAY, TABLE),
    "arrow_dictionaries": lambda: (
        ID_ARRAY.dictionary_encode(),
        VECTORS,
        pa.table({name: TABLE[name].dictionary_encode() for name in SCHEMA}),
    ),
    "arrow_struct": lambda: (
        ID_ARRAY,
        pa.array([[0, 0], *VECTORS], pa.list_(pa.float32(), 2))[1:],
        TABLE.to_struct_array(),
    ),
    "arrow_scalars": lambda: (list(ID_ARRAY), VECTORS, list(TABLE.to_struct_array())),
    "masked_records": lambda: (np.ma.array(IDS, "u8"), np.ma.array(VECTORS), make_masked_records()),
    "masked_record_list": lambda: (IDS, VECTORS, list(make_masked_records())),
    "generators": lambda: (
        dict.fromkeys(IDS).keys(),
        generate_in_one_buffer([], VECTORS),
        generate_in_one_buffer({}, ATTRIBUTES),
    ),
    "missing_values": lambda: (IDS, VECTORS, list(map(dict.__or__, ATTRIBUTES, MISSING_VALUES))),
}


def test_containers_are_paired_by_position(connect, shared_cluster, name):
    products = connect(shared_cluster.get_endpoints()).create_collection(name, 2, attributes=SCHEMA)
    for case, make_arguments in ARGUMENTS.items():
        products.upsert(*make_arguments())

        rows = products.get(make_arguments()[0])
        actual = (rows.ids.tolist(), rows.vectors.tolist(), rows.attributes)
        assert actual == (IDS, VECTORS, ATTRIBUTES), case
        results = products.search_batch(make_arguments()[1], k=1, timeout_ms=60_000)
        assert [result.ids[0] for result in results] == IDS, case
        products.delete(make_arguments()[0])
        assert products.describe()["row_count"] == 0, case


INVALID_IDS = {
    "mask": pd.Series([False, True]),
    "nullable_mask": pd.Series([False, True], dtype="boolean"),
    "numpy_mask": np.array([False, True]),
    "polars_mask": pl.Series([False, True]),
    "arrow_mask": pa.array([False, True]),
    "boolean_among_integers": [0, True],
    "floats": pd.Series([0.0, 1.0]),
    "null": pd.Series([0, None], dtype="Int64"),
    "masked": np.ma.array([0, 1], mask=[False, True]),
    "times": np.array([0, 1], "datetime64[ns]"),
    "durations": np.array([0, 1], "timedelta64[ns]"),
    "string": "01",
    "bytes": b"\0\1",
    "bytearray": bytearray(b"\0\1"),
    "dict": {0: False, 1: True},
    "frame_with_integer_labels": pd.DataFrame([[8, 9]]),
    "matrix": np.array([[0], [1]]),
    "scalar": 1,
}


def test_values_that_are_not_ids_are_refused_by_every_call(connect, shared_cluster, name):
    products = connect(shared_cluster.get_endpoints()).create_collection(name, 2)
    products.upsert([0, 1], VECTORS[:2])
    for case, ids in INVALID_IDS.items():
        for call in (products.delete, products.get, lambda ids: products.upsert(ids, VECTORS[1:])):
            with pytest.raises(sivf.InvalidArgumentError, match="not a sequence of integers"):
                call(ids)
        assert products.get([0, 1]).vectors.tolist() == VECTORS[:2], case
    products.delete({0, 1})
    assert products.describe()["row_count"] == 0


def test_arguments_without_a_position_or_a_value_are_refused(client, name):
    products = client.create_collection(name, 2, attributes=SCHEMA)
    masked = np.ma.masked_equal(VECTORS, 4)
    dictionary_column = pa.array([1.0, None, 5.0]).dictionary_encode()
    for arguments, message in [
        ((set(IDS), VECTORS), "ids is a set"),
        ((IDS, set(map(tuple, VECTORS))), "vectors is a set"),
        ((IDS, dict(enumerate(VECTORS))), "dtype object"),
        ((IDS, masked), "component 1 of row 1 is nan"),
        ((IDS, list(masked)), "component 1 of row 1 is nan"),
        ((IDS, pa.array([[1, 2], [3, None], [5, 6]])), "component 1 of row 1 is nan"),
        ((IDS, collections.deque(masked)), "component 1 of row 1 is nan"),
        ((IDS, pd.DataFrame({"x": pd.Categorical([1, None, 5]), "y": 2})), "null|nan"),
        ((IDS, pa.table({"x": dictionary_column, "y": [2.0] * 3})), "null|nan"),
        ((IDS, [dictionary_column[:2]] * 3), "null|nan"),
        ((IDS, pl.Series([[1, 2], None, [5, 6]])), "do not form a matrix"),
        ((IDS, VECTORS, dict(enumerate(ATTRIBUTES))), "its type is dict"),
        ((IDS, VECTORS, pd.Series([1.5, 2.5, 3.5])), r"attributes\[0\] is 1.5"),
        ((IDS, VECTORS, pd.DataFrame(VECTORS, columns=["price"] * 2)), "are not unique"),
        ((IDS, VECTORS, [{"price": np.inf}] * 3), "'price' of row 0 is inf"),
        ((IDS, VECTORS, [{"stock": np.datetime64(1, "ns")}] * 3), "is a time"),
    ]:
        with pytest.raises(sivf.InvalidArgumentError, match=message):
            products.upsert(*arguments)
    assert products.describe()["row_count"] == 0
    with pytest.raises(sivf.InvalidArgumentError, match="component 1 of row 0 is nan"):
        products.search(masked[1])
    with pytest.raises(sivf.InvalidArgumentError, match=r"filter.not.in\[1\] is None, NaN"):
        products.search([1, 2], filter={"not": {"field": "price", "in": pd.Series([1, None])}})
    with pytest.raises(sivf.InvalidArgumentError, match=r"filter.in\[0\] is -inf"):
        products.search([1, 2], filter={"field": "price", "in": np.float32([-np.inf])})


def test_null_in_a_float32_dictionary_is_absent(client, name):
    products = client.create_collection(name, 2, attributes=SCHEMA)
    prices = pa.array([4.5, None, 4.25], pa.float32()).dictionary_encode()
    products.upsert(IDS, VECTORS, pa.table({"price": prices}))
    assert products.get(IDS).attributes == [{"price": 4.5}, {}, {"price": 4.25}]


@pytest.mark.parametrize("text", ["9007199254740990.3", "1.000000000000000001"])
@pytest.mark.parametrize("row_count", [1, 10_001])
def test_decimal_with_a_fraction_is_a_float_but_no_integer(client, name, text, row_count):
    products = client.create_collection(name, 2, attributes=SCHEMA)
    attributes = [{}] * (row_count - 1) + [{"stock": Decimal(text)}]
    with pytest.raises(sivf.InvalidArgumentError, match="stock"):
        products.upsert(range(row_count), np.ones((row_count, 2)), attributes)
    assert len(products.get([0]).ids) == 0
    products.upsert([0], VECTORS[:1], [{"price": Decimal(text)}])
    result = products.search(
        [0, 0], filter={"field": "price", "eq": Decimal(text)}, timeout_ms=60_000
    )
    assert result.ids.tolist() == [0]
    assert products.get([0]).attributes == [{"price": float(text)}]


def test_client_imports_no_optional_library():
    program = "import sys, sivf, sivf.aio; print({'pandas', 'polars', 'pyarrow'} & {*sys.modules})"
    directory = Path(sivf.__file__).parents[1]
    assert subprocess.check_output([sys.executable, "-c", program], cwd=directory) == b"set()\n"


def test_arrow_columns_of_pandas_keep_their_precision(client, name):
    collection = client.create_collection(name, 1, attributes=SCHEMA)
    prices = pa.array([4.1, None], pa.float32())
    frame = pa.table(
        {
            "price": prices.dictionary_encode(),
            "payload": pa.table({"price": prices}).to_struct_array(),
        }
    ).to_pandas(types_mapper=pd.ArrowDtype)
    for attributes in (frame[["price"]], frame.payload.array):
        collection.upsert([1, 2], [[1], [2]], attributes)
        assert collection.get([1, 2]).attributes == [{"price": FLOAT32_PRICES[0]}, {}]


def test_times_that_would_change_are_refused(client, name):
    collection = client.create_collection(name, 1, attributes=SCHEMA)
    periods = pa.table(pd.DataFrame({"stock": pd.period_range("2024-01", periods=1, freq="M")}))
    # Arrow reads a column like this while its extension type is not registered.
    field = pa.field("stock", pa.int64(), metadata={"ARROW:extension:name": "pandas.period"})
    nanoseconds = np.array(["2024-01-02T03:04:05.123456789"], "datetime64[ns]")
    for attributes in (
        periods,
        pl.from_arrow(periods),
        pa.table(periods.to_pandas().astype("category")),
        pa.table([[648]], pa.schema([field])),
        pl.DataFrame({"category": pl.Series(nanoseconds).dt.time()}),
        pa.table({"category": pa.array([123456789], pa.time64("ns"))}),
    ):
        with pytest.raises(sivf.InvalidArgumentError, match=r"pandas\.period|nanoseconds"):
            collection.upsert([1], [[1]], attributes)
    for values, fraction in ((nanoseconds, "123456789"), (nanoseconds - 789, "123456")):
        collection.upsert([1], [[1]], pl.DataFrame({"category": values}))
        assert collection.get([1]).attributes == [{"category": f"2024-01-02T03:04:05.{fraction}"}]


def test_write_succeeds_while_another_thread_imports_pandas(
    client: sivf.Client, name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    products = client.create_collection(name, 1, attributes={"tags": "keyword[]"})
    # A module is in sys.modules before its code has defined any attribute.
    monkeypatch.setitem(sys.modules, "pandas", types.ModuleType("pandas"))
    products.upsert([1], [[0.0]], [{"tags": ["sale"]}])
    assert products.get([1]).attributes == [{"tags": ["sale"]}]
