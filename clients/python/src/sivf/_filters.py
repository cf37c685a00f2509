"""Converts the values of a filter, so that they match the attributes that they equal.

The server checks the filter's structure, so a malformed clause is passed on.
"""

import math
from collections.abc import Iterable, Mapping
from decimal import Decimal
from typing import Any

import numpy as np

from sivf._containers import convert_value, get_elements, unwrap_float
from sivf.errors import InvalidArgumentError

# Each selects the bound that treats all forms of a value as equal to it.
_BOUND_SELECTORS = {"gt": max, "gte": min, "lt": min, "lte": max}
# A widened float32 such as 4.099999904632568 prints with more digits than an exact binary
# fraction such as 1000000.125, which is also a float32.
MIN_WIDENED_DIGIT_COUNT = 12


def convert_filter(clause: object, path: str = "filter") -> object:
    """Raises InvalidArgumentError, naming `path`, for a value that no attribute can equal."""
    try:
        if not isinstance(clause, Mapping):
            return _list_forms(clause, path)[0]
        return dict(_convert_operand(clause, name, f"{path}.{name}") for name in clause)
    except TypeError as error:
        raise InvalidArgumentError(f"{path} has an invalid value: {error}") from None


def _convert_operand(clause: Mapping[str, Any], name: str, path: str) -> tuple[str, object]:
    operand = clause[name]
    if name == "not":
        return name, convert_filter(operand, path)
    if name in ("and", "or", "in") and isinstance(operand, Iterable):
        elements = enumerate(get_elements(operand))
        if name != "in":
            return name, [convert_filter(child, f"{path}[{index}]") for index, child in elements]
        return name, [
            form for index, value in elements for form in _list_forms(value, f"{path}[{index}]")
        ]
    forms = _list_forms(operand, path)
    if name in _BOUND_SELECTORS:
        return name, _BOUND_SELECTORS[name](forms)
    if name == "eq" and len(forms) > 1 and "in" not in clause:
        return "in", forms
    return name, forms[0]


def _list_forms(value: object, path: str) -> list[Any]:
    """Returns the values as which `value` may be stored.

    A float32 4.1 is stored as 4.1, or as 4.099999904632568 if `to_dict` or `tolist` widened it.
    Both the float32 and the widened number have these two forms.
    """
    converted = convert_value(value)
    if converted is None:
        raise InvalidArgumentError(f"{path} is None, NaN or null, which no attribute equals")
    if isinstance(converted, float) and math.isinf(converted):
        raise InvalidArgumentError(f"{path} is {converted}, expected a finite number")
    if isinstance(converted, float):
        value = unwrap_float(value)
    if isinstance(value, np.float16 | np.float32):
        return list(dict.fromkeys([converted, float(value)]))
    if isinstance(converted, float) and _is_widened_float32(converted):
        return _list_forms(np.float32(converted), path)
    return [converted]


def _is_widened_float32(number: float) -> bool:
    if number.is_integer() or float(np.float32(number)) != number:
        return False
    return len(Decimal(repr(number)).as_tuple().digits) >= MIN_WIDENED_DIGIT_COUNT
