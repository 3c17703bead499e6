"""Finds the casts that change a value without an error. An incremental model's table has the types of its first run."""

import pyarrow as pa

# The decimal digits that a float of this many bits always keeps.
FLOAT_DIGITS = {32: 6, 64: 15}
FRACTION_BITS = {32: 23, 64: 52}
SECOND_DIGITS = {"s": 0, "ms": 3, "us": 6, "ns": 9}


def may_round(given: pa.DataType, stored: pa.DataType) -> bool:
    """Whether the types alone are a reason to refuse the cast."""
    # A NULL without a type is an integer, and a text file's column without values is a string.
    if pa.types.is_null(given) or pa.types.is_integer(given) or pa.types.is_string(given):
        return False
    if given.num_fields and given.num_fields == stored.num_fields:
        return any(may_round(given.field(n).type, stored.field(n).type) for n in range(given.num_fields))
    if pa.types.is_integer(stored) or pa.types.is_decimal(stored):
        return not pa.types.is_decimal(given) or bool(given.scale > getattr(stored, "scale", 0))
    return bool(stored == pa.float32() and given == pa.float64() or pa.types.is_date(stored) and pa.types.is_timestamp(given))


def loss_condition(value: str, given: pa.DataType, stored: pa.DataType, depth: int = 0) -> str:
    """Returns SQL that is true where a cast changes `value`, although `may_round` allows it. It is empty if no value can change."""
    if given == stored:
        return ""
    if pa.types.is_map(given) and pa.types.is_map(stored):
        return loss_condition(f"map_entries({value})", pa.list_(given.field(0)), pa.list_(stored.field(0)), depth)
    if pa.types.is_list(given) and pa.types.is_list(stored):
        element = f"__dbt_element_{depth}"
        condition = loss_condition(element, given.value_type, stored.value_type, depth + 1)
        return condition and f"size(filter({value}, {element} -> {condition})) > 0"
    if pa.types.is_struct(given) and pa.types.is_struct(stored):
        fields = ((own.name.replace('"', '""'), own.type, other.type) for own, other in zip(given, stored, strict=False))
        return " OR ".join(filter(None, (loss_condition(f'({value})."{name}"', own, other, depth) for name, own, other in fields)))
    return _loss_of_leaf(value, given, stored)


def _loss_of_leaf(value: str, given: pa.DataType, stored: pa.DataType) -> str:
    if pa.types.is_string(given) and (_is_exact(stored) or pa.types.is_floating(stored)):
        return f"{value} IS NOT NULL"
    if _is_exact(given) and pa.types.is_floating(stored):
        digits = given.precision if pa.types.is_decimal(given) else len(str(2**given.bit_width))
        if digits <= FLOAT_DIGITS[stored.bit_width]:
            return ""
        converted = f"CAST({value} AS {'FLOAT' if stored == pa.float32() else 'DOUBLE'})"
        # No cast back is exact at the end of BIGINT or beyond. There, a value must be a multiple of the floats' spacing.
        size = f"greatest(abs(CAST({value} AS DOUBLE)), 1e18)"
        spacing = f"TRY_CAST(pow(2, floor(log2({size})) - {FRACTION_BITS[stored.bit_width]}) AS BIGINT)"
        small = f"TRY_CAST({converted} AS BIGINT) IS DISTINCT FROM {value}"
        whole = f"if({size} > 1e18, ({value} % {spacing}) IS DISTINCT FROM 0, {small})"
        # A fraction is kept if the float is printed as it, as 0.1 is.
        printed = f"TRY_CAST(CAST({converted} AS STRING) AS DECIMAL(38, {getattr(given, 'scale', 0)}))"
        return f"if({value} % 1 = 0, {whole}, {printed} IS DISTINCT FROM {value})"
    if pa.types.is_boolean(stored) and (_is_exact(given) or pa.types.is_floating(given)):
        return f"{value} NOT IN (0, 1)"
    if pa.types.is_date(stored) and pa.types.is_string(given):
        return rf"regexp_like({value}, '\d[Tt ].*[^0:.Zz+\s]')"
    if hasattr(stored, "unit"):
        places = SECOND_DIGITS[stored.unit]
        if pa.types.is_string(given) or SECOND_DIGITS[getattr(given, "unit", "s")] > places:
            return rf"regexp_like(CAST({value} AS STRING), '\.\d{{{places}}}0*[1-9]')"
    return ""


def _is_exact(data_type: pa.DataType) -> bool:
    return bool(pa.types.is_integer(data_type) or pa.types.is_decimal(data_type))
