"""Computes the reference answer of a query and compares a result with it, without any tolerance."""

import math
from collections import Counter
from decimal import Decimal
from fractions import Fraction

import pyarrow as pa
from pyarrow import types

from tables import PER_SECOND

NAN = "NaN"
# Every float is a whole multiple of one over this.
FLOAT_SCALE = 2**1074


class Overflow(Exception):
    """A sum does not fit in 38 digits, so the job must fail."""


def plain(column):
    """Converts a column to values that are equal in Python exactly when they are equal in SQL."""
    kind = column.type
    if types.is_date(kind):
        return column.cast(pa.int32()).to_pylist()
    if types.is_timestamp(kind) or types.is_time(kind):
        nanoseconds = 10**9 // PER_SECOND[kind.unit]
        return [value and value * nanoseconds for value in column.cast(pa.int64()).to_pylist()]
    return [NAN if value != value else value for value in column.to_pylist()]


def exact_total(values, kind):
    if not types.is_floating(kind):
        return sum(map(Fraction, values)) if isinstance(values[0], Decimal) else Fraction(sum(values))
    ratios = (value.as_integer_ratio() for value in values)
    return Fraction(sum(top << (FLOAT_SCALE.bit_length() - bottom.bit_length()) for top, bottom in ratios), FLOAT_SCALE)


def square(value):
    """Returns the square of a float, which is exact unless it underflows."""
    rounded = Fraction(value * value)
    return rounded + Fraction(float(Fraction(value) ** 2 - rounded))


def variance(values, is_sample):
    count, values = len(values), list(map(float, values))
    if count == is_sample:
        return None
    if not all(math.isfinite(value * value) for value in values):
        return NAN
    counts = Counter(values)
    squares = sum(square(value) * repeats for value, repeats in counts.items())
    total = sum(Fraction(value) * repeats for value, repeats in counts.items())
    try:
        return max(float((count * squares - total**2) / (count * (count - is_sample))), 0.0)
    except OverflowError:
        return math.inf


def interpolate(values, fraction):
    """Computes a continuous percentile by Spark's formula, whose two products are each rounded."""
    values = sorted(values, key=lambda value: (value != value, value))
    position = fraction * (len(values) - 1)
    low, high, share = values[math.floor(position)], values[math.ceil(position)], position % 1
    result = float(low) if low == high else float(low) * float(1 - share) + float(high) * float(share)
    return NAN if result != result else result


def exact(values, function, is_distinct, kind):
    """A sum, an average or a variance is computed in fractions, and rounded once. A fraction stands for a percentile."""
    values = [value for value in values or [] if value is not None]
    if not values:
        return None
    if isinstance(function, Fraction):
        return interpolate(values, function)
    if function in ("var_samp", "var_pop"):
        return variance(values, function == "var_samp")
    if is_distinct:
        values = list(set(values))
    if types.is_floating(kind) and (odd := [value for value in values if not math.isfinite(value)]):
        return NAN if math.isnan(sum(odd)) else sum(odd)
    total = exact_total(values, kind)
    if function == "sum" and types.is_decimal(kind):
        if abs(total) * 10**kind.scale >= 10**38:
            raise Overflow
        return total
    try:
        return float(total / len(values) if function == "avg" else total)
    except OverflowError:
        return math.inf if total > 0 else -math.inf


def reference(database, query):
    """Returns every row of the answer, before LIMIT and OFFSET."""
    table = database.sql(query.reference_sql()).to_arrow_table()
    columns = [
        [exact(values, *output.exact) for values in column.to_pylist()] if output.exact else plain(column)
        for output, column in zip(query.outputs, table.columns)
    ]
    return list(zip(*columns))


def difference(query, all_rows, table):
    """Describes how `table` differs from the query's correct result, if it does."""
    names = [f"o{n}" for n in range(len(query.outputs))]
    if table.column_names != names:
        return f"the columns are {table.column_names}"
    found, wanted = list(zip(*map(plain, table.columns))), all_rows[query.offset :][: query.limit]
    extra = Counter(found) - Counter(all_rows)
    if extra or len(found) != len(wanted):
        missing = Counter(wanted) - Counter(found)
        return f"{len(found)} rows for {len(wanted)}\n  extra:   {some(extra)}\n  missing: {some(missing)}"
    for position, (row, right) in enumerate(zip(found, wanted)):
        if any(row[n] != right[n] for n in query.settled):
            return f"row {position} is out of order\n  found:  {some([row])}\n  wanted: {some([right])}"
    return None


def some(rows):
    return f"{len(rows)}, such as " + "; ".join(sorted(repr(row)[:400] for row in rows)[:3]) if rows else "none"
