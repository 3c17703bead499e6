"""Which casts keep a value. Any that is not listed here is refused, since many change a value without an error."""

from collections.abc import Callable

import pyarrow as pa
from pyarrow import types

from .dialect import SECOND_DIGITS, Dialect, parts_of

# The decimal digits that a float of this many bits always keeps.
FLOAT_DIGITS = {32: 6, 64: 15}
FRACTION_BITS = {32: 23, 64: 52}
# Delta and Iceberg lack these types, and store them as one of the others.
LAKE_TYPES = {
    pa.int8(): [pa.int32()],
    pa.int16(): [pa.int32()],
    pa.uint8(): [pa.int16(), pa.int32()],
    pa.uint16(): [pa.int32()],
    pa.uint32(): [pa.int64()],
    pa.uint64(): [pa.decimal128(20, 0)],
}
TIME_OF_DAY = r"\d[Tt ].*[^0:.Zz+\s]"
ZONE = r"\d:[\d:.,]*[^\d:.,]*[^\d:.,\s]"

LeafCondition = Callable[[Dialect, str, pa.DataType, pa.DataType], str]


class LossyCast(Exception):
    """The types alone are a reason to refuse the cast."""


def is_same_type(given: pa.DataType, stored: pa.DataType, is_in_lake: bool) -> bool:
    """Whether a new table would store a column as this one does, apart from the unit of its times."""
    if _have_same_shape(given, stored):
        return all(is_same_type(own.type, other.type, is_in_lake) for own, other in zip(parts_of(given), parts_of(stored), strict=True))
    if types.is_timestamp(given) and types.is_timestamp(stored):
        return bool(given.tz) == bool(stored.tz)
    return given == stored or _both(types.is_time, given, stored) or is_in_lake and stored in LAKE_TYPES.get(given, [])


def is_printed(given: pa.DataType, stored: pa.DataType) -> bool:
    """Whether a cast prints a value, or a part of it, as text."""
    if _have_same_shape(given, stored):
        return any(is_printed(own.type, other.type) for own, other in zip(parts_of(given), parts_of(stored), strict=True))
    return types.is_string(stored) and not types.is_null(given) and not _is_bytes(given)


def has_one_spelling(data_type: pa.DataType) -> bool:
    """Whether every engine prints such a value alike, so that a stored text can be compared with it."""
    return _is_exact(data_type) and not _scale(data_type) or bool(types.is_date(data_type))


def loss_condition(dialect: Dialect, value: str, given: pa.DataType, stored: pa.DataType) -> str:
    """Returns SQL that is true where a cast changes `value`. It is empty if no value can change."""
    return _at_any_leaf(_loss_of_leaf, dialect, value, given, stored)


def drift_condition(dialect: Dialect, value: str, given: pa.DataType, stored: pa.DataType) -> str:
    """Returns SQL that is true where `value` is not of the type `given`, as after a change of its source since that was described."""
    return _at_any_leaf(_drift_of_leaf, dialect, value, given, stored)


def _have_same_shape(given: pa.DataType, stored: pa.DataType) -> bool:
    if _both(types.is_struct, given, stored):
        # A cast pairs fields by their positions.
        return [field.name.lower() for field in given] == [field.name.lower() for field in stored]
    return _both(types.is_list, given, stored) or _both(types.is_map, given, stored)


def _at_any_leaf(leaf: LeafCondition, dialect: Dialect, value: str, given: pa.DataType, stored: pa.DataType, depth: int = 0) -> str:
    if not _have_same_shape(given, stored):
        return leaf(dialect, value, given, stored)
    parts = list(zip(parts_of(given), parts_of(stored), strict=True))
    if types.is_struct(given):
        conditions = [_at_any_leaf(leaf, dialect, f"({value}).{dialect.quote(own.name)}", own.type, other.type, depth) for own, other in parts]
    else:
        element, conditions = f"__dbt_element_{depth}", []
        arrays = [f"map_keys({value})", f"map_values({value})"] if types.is_map(given) else [value]
        for array, (own, other) in zip(arrays, parts, strict=True):
            if condition := _at_any_leaf(leaf, dialect, element, own.type, other.type, depth + 1):
                conditions.append(f"size(filter({array}, {element} -> {condition})) > 0")
    return " OR ".join(filter(None, conditions))


def _drift_of_leaf(dialect: Dialect, value: str, given: pa.DataType, stored: pa.DataType) -> str:
    name = dialect.type_name(given)
    if not name or types.is_string(given) or types.is_string(stored) or types.is_binary(given):
        return ""
    condition = f"CAST({value} AS {name}) <> {value}"
    # A comparison with a float would round an integer first.
    return f"{condition} OR TRY_CAST({value} AS BIGINT) <> TRY_CAST({value} * 1e0 AS BIGINT)" if types.is_floating(given) else condition


def _loss_of_leaf(dialect: Dialect, value: str, given: pa.DataType, stored: pa.DataType) -> str:
    def matches(pattern: str) -> str:
        return f"regexp_like(CAST({value} AS STRING), {dialect.literal(pattern)})"

    def has_finer_digits() -> str:
        return matches(rf"\.\d{{{SECOND_DIGITS[stored.unit]}}}0*[1-9]")

    def changes_clock(other: str) -> str:
        """The clocks skip some local times, and show others twice."""
        return f"CAST(CAST({value} AS {other}) AS {dialect.type_name(given)}) <> {value}"

    if given == stored or types.is_null(given):
        return ""
    if _both(_is_exact, given, stored) and _scale(given) <= _scale(stored):
        # An overflow fails by itself.
        return ""
    if _both(types.is_floating, given, stored) and given.bit_width < stored.bit_width:
        return ""
    if _is_exact(given) and types.is_floating(stored):
        return _loss_in_float(value, given, stored)
    if types.is_boolean(stored) and (_is_exact(given) or types.is_floating(given)):
        return f"{value} NOT IN (0, 1)"
    if types.is_date(given) and types.is_timestamp(stored) or _both(_is_bytes, given, stored):
        return ""
    if _both(types.is_timestamp, given, stored) or _both(types.is_time, given, stored):
        conditions = [has_finer_digits()] if SECOND_DIGITS[given.unit] > SECOND_DIGITS[stored.unit] else []
        if types.is_timestamp(given) and bool(given.tz) != bool(stored.tz):
            conditions.append(changes_clock(str(dialect.type_name(pa.timestamp(given.unit, stored.tz)))))
        return " OR ".join(conditions)
    if types.is_string(stored) and not types.is_nested(given):
        return changes_clock("STRING") if types.is_timestamp(given) and given.tz else ""
    if types.is_string(given):
        if types.is_boolean(stored):
            return f"lower({value}) NOT IN ('true', 'false')"
        if types.is_date(stored):
            return matches(TIME_OF_DAY)
        if types.is_timestamp(stored) and stored.tz:
            return has_finer_digits()
        if types.is_timestamp(stored) or types.is_time(stored):
            return f"{has_finer_digits()} OR {matches(ZONE)}"
    # A NULL without a type is an integer, and a text file's column without values is a string.
    if types.is_integer(given) or types.is_string(given):
        return f"{value} IS NOT NULL"
    raise LossyCast


def _loss_in_float(value: str, given: pa.DataType, stored: pa.DataType) -> str:
    digits = given.precision if types.is_decimal(given) else len(str(2**given.bit_width))
    if digits <= FLOAT_DIGITS[stored.bit_width]:
        return ""
    converted = f"CAST({value} AS {'FLOAT' if stored == pa.float32() else 'DOUBLE'})"
    # No cast back is exact at the end of BIGINT or beyond. There, a value must be a multiple of the floats' spacing.
    size = f"greatest(abs(CAST({value} AS DOUBLE)), 1e18)"
    spacing = f"TRY_CAST(pow(2, floor(log2({size})) - {FRACTION_BITS[stored.bit_width]}) AS BIGINT)"
    small = f"TRY_CAST({converted} AS BIGINT) IS DISTINCT FROM {value}"
    whole = f"if({size} > 1e18, ({value} % {spacing}) IS DISTINCT FROM 0, {small})"
    # A fraction is kept if the float is printed as it, as 0.1 is.
    printed = f"TRY_CAST(CAST({converted} AS STRING) AS DECIMAL(38, {_scale(given)}))"
    return f"if({value} % 1 = 0, {whole}, {printed} IS DISTINCT FROM {value})"


def _both(test: Callable[[pa.DataType], bool], given: pa.DataType, stored: pa.DataType) -> bool:
    return test(given) and test(stored)


def _is_exact(data_type: pa.DataType) -> bool:
    return bool(types.is_integer(data_type) or types.is_decimal(data_type))


def _is_bytes(data_type: pa.DataType) -> bool:
    return bool(types.is_string(data_type) or types.is_binary(data_type) or types.is_fixed_size_binary(data_type))


def _scale(exact: pa.DataType) -> int:
    return getattr(exact, "scale", 0)
