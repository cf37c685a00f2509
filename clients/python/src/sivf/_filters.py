"""Converts the values of a filter exactly as those of a row.

The server checks the filter's structure, so a malformed clause is passed on.
"""

import math
from collections.abc import Iterable, Mapping

from sivf._containers import convert_value, get_elements
from sivf.errors import InvalidArgumentError


def convert_filter(clause: object, path: str = "filter") -> object:
    """Raises InvalidArgumentError, naming `path`, for a value that no attribute can equal."""
    try:
        if not isinstance(clause, Mapping):
            return _convert_filter_value(clause, path)
        return {name: _convert_operand(name, clause[name], f"{path}.{name}") for name in clause}
    except TypeError as error:
        raise InvalidArgumentError(f"{path} has an invalid value: {error}") from None


def _convert_operand(name: str, operand: object, path: str) -> object:
    if name in ("and", "or", "in") and isinstance(operand, Iterable):
        elements = enumerate(get_elements(operand))
        return [convert_filter(element, f"{path}[{index}]") for index, element in elements]
    return convert_filter(operand, path)


def _convert_filter_value(value: object, path: str) -> object:
    converted = convert_value(value)
    if converted is None:
        raise InvalidArgumentError(f"{path} is None, NaN or null, which no attribute equals")
    if isinstance(converted, float) and math.isinf(converted):
        raise InvalidArgumentError(f"{path} is {converted}, expected a finite number")
    return converted
