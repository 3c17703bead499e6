"""Turns a seed into a script that loads a temporary table, and then publishes it with one statement."""

import csv
import re
from collections.abc import Iterator, Sequence
from decimal import Decimal, InvalidOperation

import agate
from dbt_common.clients import agate_helper
from dbt_common.exceptions import DbtRuntimeError

from .dialect import DEFAULT_DIALECT

MAX_DECIMAL_DIGITS = 38
BIGINT_BOUND = 2**63
MAX_ROWS_PER_INSERT = 500
# Half of the longest statement. A longer row gets a statement of its own.
MAX_BYTES_PER_INSERT = 128 << 10
FLOAT_DIGITS = 6
STAGING_TABLE = "__dbt_seed"
NUMBER_TYPE = re.compile(r"\w*INT|DECIMAL\(\d+, (?P<scale>\d+)\)|DOUBLE|FLOAT")
TIME_OF_DAY = re.compile(r"\d[Tt ]\s*(?P<clock>\d[\d:]*)(?:[.,](?P<fraction>\d*))?\s*(?P<zone>\S*)")
SECOND_DIGITS = 6


def read_texts(path: str, names: Sequence[str], delimiter: str) -> tuple[agate.Table, set[int]]:
    """Reads every column as text. dbt's own values lack leading zeros, nanoseconds, carriage returns, and the comma of `1,5`.

    It also returns the positions of the rows that are only blank lines. With one column, such a line is how a NULL is written.
    """
    with open(path, encoding="utf-8-sig", newline="") as file:
        header, *rows = csv.reader(file, delimiter=delimiter)
    if not "".join(header).strip():
        raise DbtRuntimeError("The seed's first line is blank, and must have the names of its columns.")
    blank_lines = {position for position, row in enumerate(rows) if len(row) <= 1 < len(names) and not "".join(row).strip()}
    return agate.Table(rows, names, agate_helper.build_type_tester(names)), blank_lines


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


def check_fit(name: str, data_type: str, values: Sequence[object]) -> None:
    """Refuses the values that a cast would round without an error."""
    for text in (str(value) for value in values if value is not None):
        if _rounds_number(text, data_type) or _rounds_time(text, data_type):
            raise DbtRuntimeError(
                f"The column {name} has the type {data_type}, which does not hold {text}. Change that value, or the type in column_types."
            )


def _rounds_number(text: str, data_type: str) -> bool:
    if not (kind := NUMBER_TYPE.fullmatch(data_type)):
        return False
    try:
        value = Decimal(text)
    except InvalidOperation:
        return True
    # Python ignores these, so 2024_01 would become 202401.
    if "_" in text:
        return True
    if not value.is_finite():
        return False
    if data_type in ("DOUBLE", "FLOAT"):
        return Decimal(repr(float(value)) if data_type == "DOUBLE" else f"{value:.{FLOAT_DIGITS}g}") != value
    return len(_number_text(value).partition(".")[2]) > int(kind["scale"] or 0)


def _rounds_time(text: str, data_type: str) -> bool:
    if not data_type.startswith(("DATE", "TIMESTAMP")) or not (time := TIME_OF_DAY.search(text)):
        return False
    fraction = (time["fraction"] or "").rstrip("0")
    if data_type == "DATE":
        return bool(time["clock"].strip("0:") or fraction)
    return len(fraction) > SECOND_DIGITS or data_type == "TIMESTAMP_NTZ" and bool(time["zone"])


def load_script(columns: Sequence[str], rows: Sequence[Sequence[object]], publication: str) -> str:
    """`publication` is the last statement, up to its query."""
    creation = f"CREATE TEMPORARY TABLE {STAGING_TABLE} ({', '.join(columns)})"
    inserts = (f"INSERT INTO {STAGING_TABLE} VALUES {', '.join(batch)}" for batch in _batches(rows))
    return ";\n".join([creation, *inserts, f"{publication} SELECT * FROM {STAGING_TABLE}"])


def _batches(rows: Sequence[Sequence[object]]) -> Iterator[list[str]]:
    batch: list[str] = []
    batch_bytes = 0
    for row in rows:
        text = f"({', '.join(map(_literal, row))})"
        row_bytes = len(text.encode())
        if batch and (len(batch) == MAX_ROWS_PER_INSERT or batch_bytes + row_bytes > MAX_BYTES_PER_INSERT):
            yield batch
            batch, batch_bytes = [], 0
        batch.append(text)
        batch_bytes += row_bytes
    if batch:
        yield batch


def _literal(value: object) -> str:
    """Every value is sent as text, so that only its column's type decides how it is read."""
    if value is None:
        return "NULL"
    text = _number_text(value) if isinstance(value, Decimal) else str(value)
    return DEFAULT_DIALECT.literal(text)


def _number_text(number: Decimal) -> str:
    text = f"{number:f}"
    return text.rstrip("0").rstrip(".") if "." in text else text
