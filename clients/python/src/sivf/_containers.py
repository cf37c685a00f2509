"""Reads the containers of NumPy, pandas, Polars and Arrow by position, as built-in values.

The module imports none of the optional libraries: a value can have one of their types only if the
caller has imported it. Each function raises TypeError for a value that it cannot convert.
"""

import datetime
import enum
import math
import sys
from collections.abc import Iterable, Mapping
from decimal import Decimal
from typing import Any

import numpy as np

from sivf._timestamps import format_datetime_array, format_time

_EXACT_TYPES = frozenset({str, int, bool, type(None)})
_TEXT_TYPES = (str, bytes, bytearray, memoryview)


class RoundedFraction(float):
    """The whole float nearest to a Decimal that has a fraction.

    A request carries `decimal`, so that an integer attribute refuses it.
    """

    decimal: Decimal


def convert_value(value: Any) -> Any:
    """Returns `value` in the types of JSON, with None for NaN, NA, NaT, null and masked values.

    Returns a scalar of an unknown type unchanged.
    """
    if type(value) in _EXACT_TYPES or isinstance(value, RoundedFraction):
        return value
    # A Flag is iterable, and each of its members yields itself.
    if isinstance(value, enum.Enum):
        return convert_value(value.value)
    if isinstance(value, float | np.floating | Decimal):
        return _convert_real_number(value)
    if isinstance(value, Mapping):
        return {name: convert_value(element) for name, element in value.items()}
    if _is_missing(value):
        return None
    if isinstance(value, datetime.datetime | datetime.time):
        return format_time(value)
    if isinstance(value, np.datetime64 | np.timedelta64):
        # `item` would return an integer, a date or a datetime, depending on the unit.
        raise TypeError(f"{value!r} is a time without an offset, expected an aware datetime")
    if isinstance(value, np.void | np.ma.mvoid) and value.dtype.names:
        return {name: convert_value(value[name]) for name in value.dtype.names}
    if _has_type(value, "pyarrow", "Scalar"):
        return list_values(sys.modules["pyarrow"].repeat(value, 1))[0]
    if getattr(value, "ndim", None) == 0:
        return convert_value(value[()] if isinstance(value, np.ndarray) else value.item())
    if isinstance(value, Iterable) and not isinstance(value, _TEXT_TYPES):
        return list_values(value)
    return value


def list_values(container: Any) -> list[Any]:
    """Returns the converted elements in positional order. A table's are one dict per row."""
    if (columns := _split_columns(container)) is not None:
        names = [name for name, _ in columns]
        if len(set(names)) < len(names):
            raise TypeError(f"its column names {names} are not unique")
        rows: list[dict[str, Any]] = [{} for _ in range(len(container))]
        for name, column in columns:
            for row, value in zip(rows, list_values(column), strict=True):
                row[name] = value
        return rows
    # Each element is converted before the next is requested, since a generator may reuse one.
    return list(map(convert_value, get_elements(container)))


def get_elements(container: Any) -> Any:
    """Returns an iterable whose elements have the exact values of the container's."""
    if isinstance(container, (*_TEXT_TYPES, Mapping)):
        raise TypeError(f"its type is {type(container).__name__}")
    # Iterating over a table yields its column names, its columns or its rows, by library.
    if hasattr(type(container), "columns"):
        raise TypeError(f"it is a {type(container).__name__}, expected one of its columns")
    if isinstance(container, np.ndarray):
        return container.tolist() if container.dtype.kind in "iubf" else container
    container = _unwrap_arrow_column(container)
    # A datetime has no nanoseconds. Both libraries convert an aware column to UTC for NumPy.
    if _has_type(getattr(container, "type", None), "pyarrow", "TimestampType"):
        return format_datetime_array(np.asarray(container), container.type.tz is not None)
    if _has_type(getattr(container, "dtype", None), "polars", "Datetime"):
        return format_datetime_array(container.to_numpy(), container.dtype.time_zone is not None)
    _check_exact_conversion(container)
    # These methods keep 64-bit integers exact beside nulls.
    for method_name in ("to_pylist", "to_list", "tolist"):
        if hasattr(container, method_name):
            return getattr(container, method_name)()
    return container


def has_null(container: Any) -> bool:
    """Returns whether a column or table has a null, which NumPy may convert to another value."""
    if _has_type(container, "pandas", "Series", "DataFrame", "Index", "Categorical"):
        return bool(np.asarray(container.isna()).any())
    if _has_type(container, "polars", "Series"):
        return bool(container.null_count() > 0)
    if _has_type(container, "pyarrow", "Array", "ChunkedArray"):
        return bool(container.null_count > 0)
    return any(has_null(column) for _, column in _split_columns(container) or ())


def _split_columns(table: Any) -> list[tuple[Any, Any]] | None:
    """Returns the names and columns of a table or a column of structs, and otherwise None."""
    if isinstance(table, np.ndarray) and table.dtype.names:
        return [(name, table[name]) for name in table.dtype.names]
    if _has_type(table, "pandas", "DataFrame"):
        return list(table.items())
    table = _unwrap_arrow_column(table)
    if _has_type(table, "polars", "Series") and _has_type(table.dtype, "polars", "Struct"):
        return _split_columns(table.struct.unnest())
    if _has_type(table, "polars", "DataFrame"):
        return list(table.to_dict().items())
    if _has_type(table, "pyarrow", "Table", "RecordBatch"):
        for field in table.schema:
            # An extension type that no imported module registers appears as its storage type.
            extension_name = (field.metadata or {}).get(b"ARROW:extension:name", b"")
            is_integer = sys.modules["pyarrow"].types.is_integer(field.type)
            _check_extension_type(extension_name.decode(errors="replace"), is_integer)
        return list(zip(table.column_names, table.columns, strict=True))
    if _has_type(getattr(table, "type", None), "pyarrow", "StructType"):
        return list(zip((field.name for field in table.type), table.flatten(), strict=True))
    return None


def _unwrap_arrow_column(column: Any) -> Any:
    """Returns the Arrow array in a column of pandas, and any other value unchanged."""
    if _has_type(getattr(column, "dtype", None), "pandas", "ArrowDtype"):
        return sys.modules["pyarrow"].array(column)
    return column


def _check_exact_conversion(column: Any) -> None:
    """Refuses a column whose library would convert its values to other ones."""
    nanoseconds = None
    if _has_type(column, "polars", "Series"):
        if _has_type(column.dtype, "polars", "Time"):
            nanoseconds = column.dt.nanosecond().drop_nulls()
        elif _has_type(column.dtype, "polars", "Extension"):
            _check_extension_type(column.dtype.ext_name(), column.dtype.ext_storage().is_integer())
    elif _has_type(column, "pyarrow", "Array", "ChunkedArray"):
        is_dictionary = _has_type(column.type, "pyarrow", "DictionaryType")
        value_type = column.type.value_type if is_dictionary else column.type
        if _has_type(value_type, "pyarrow", "BaseExtensionType"):
            is_integer = sys.modules["pyarrow"].types.is_integer(value_type.storage_type)
            _check_extension_type(value_type.extension_name, is_integer)
        elif column.type == sys.modules["pyarrow"].time64("ns"):
            nanoseconds = column.cast("int64").drop_null()
    if nanoseconds is not None and (np.asarray(nanoseconds) % 1000).any():
        raise TypeError("it has a time with nanoseconds; convert it to strings or microseconds")


def _check_extension_type(extension_name: str, is_integer: bool) -> None:
    """The integer that stores a value of an Arrow extension, such as a period, is not the value."""
    if is_integer and extension_name not in ("", "arrow.bool8"):
        raise TypeError(f"it has a column of type {extension_name}; convert that to strings")


def _convert_real_number(number: float | np.floating[Any] | Decimal) -> int | float | None:
    """Keeps the exact value of a float of any width, since only an attribute's type rounds."""
    if math.isnan(number):
        return None
    if math.isinf(number):
        return float(number)
    if isinstance(number, Decimal) and abs(number) < 2**64 and number == int(number):
        return int(number)
    if isinstance(number, Decimal) and float(number).is_integer() and number != int(number):
        fraction = RoundedFraction(number)
        fraction.decimal = number
        return fraction
    return float(number)


def _is_missing(value: object) -> bool:
    if isinstance(value, np.datetime64 | np.timedelta64):
        return bool(np.isnat(value))
    # While another thread imports pandas, the module lacks these attributes.
    pandas = sys.modules.get("pandas")
    return value is np.ma.masked or any(
        hasattr(pandas, name) and value is getattr(pandas, name) for name in ("NA", "NaT")
    )


def _has_type(value: object, module_name: str, *type_names: str) -> bool:
    module = sys.modules.get(module_name)
    return any(isinstance(value, getattr(module, name, ())) for name in type_names)
