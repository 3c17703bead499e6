"""Turns a seed into a script that loads a temporary table, and then publishes it with one statement."""

from collections.abc import Sequence
from decimal import Decimal

from dbt_common.exceptions import DbtRuntimeError

MAX_DECIMAL_DIGITS = 38
BIGINT_BOUND = 2**63
ROWS_PER_INSERT = 500


def number_type(name: str, numbers: Sequence[Decimal]) -> str:
    """Returns a type from which each of a column's numbers reads back as it was written."""
    if all(number.is_finite() and abs(number.adjusted()) <= MAX_DECIMAL_DIGITS for number in numbers):
        parts = [_number_text(number).lstrip("-0").partition(".") for number in numbers]
        scale = max((len(fraction) for _, _, fraction in parts), default=0)
        if scale == 0 and all(-BIGINT_BOUND <= number < BIGINT_BOUND for number in numbers):
            return "BIGINT"
        if max(len(whole) for whole, _, _ in parts) + scale <= MAX_DECIMAL_DIGITS:
            return f"DECIMAL({MAX_DECIMAL_DIGITS}, {scale})"
    if all(number.is_nan() or Decimal(repr(float(number))) == number for number in numbers):
        return "DOUBLE"
    raise DbtRuntimeError(f"Neither DECIMAL nor DOUBLE holds every number of the column {name}. Set its column_types.")


def load_script(target: str, staging: str, columns: Sequence[str], rows: Sequence[Sequence[object]]) -> str:
    statements = [f"CREATE TEMPORARY TABLE {staging} ({', '.join(columns)})"]
    for start in range(0, len(rows), ROWS_PER_INSERT):
        values = (f"({', '.join(map(_literal, row))})" for row in rows[start : start + ROWS_PER_INSERT])
        statements.append(f"INSERT INTO {staging} VALUES {', '.join(values)}")
    return ";\n".join([*statements, f"CREATE OR REPLACE TABLE {target} AS SELECT * FROM {staging}"])


def _literal(value: object) -> str:
    """Every value is sent as text, so that only its column's type decides how it is read."""
    if value is None:
        return "NULL"
    text = _number_text(value) if isinstance(value, Decimal) else str(value)
    return "'" + text.replace("'", "''") + "'"


def _number_text(number: Decimal) -> str:
    text = f"{number:f}"
    return text.rstrip("0").rstrip(".") if "." in text else text
