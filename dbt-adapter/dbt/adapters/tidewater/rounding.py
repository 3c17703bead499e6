"""Finds the casts that change a value without an error. An incremental model's table has the types of its first run."""

import pyarrow as pa


def may_round(given: pa.DataType, stored: pa.DataType) -> bool:
    # A NULL without a type is an integer.
    if pa.types.is_null(given) or pa.types.is_integer(given):
        return False
    if given.num_fields and given.num_fields == stored.num_fields:
        return any(may_round(given.field(n).type, stored.field(n).type) for n in range(given.num_fields))
    if pa.types.is_integer(stored) or pa.types.is_decimal(stored):
        return not pa.types.is_decimal(given) or bool(given.scale > getattr(stored, "scale", 0))
    return bool(stored == pa.float32() and given == pa.float64() or pa.types.is_date(stored) and pa.types.is_timestamp(given))
