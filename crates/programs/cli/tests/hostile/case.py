"""One query, its table, and what is expected of it."""

from dataclasses import dataclass


@dataclass
class Case:
    name: str
    # A DuckDB query that makes the rows of the table `t`.
    table: str
    sql: str
    # The exit code that is required, if only one is acceptable, and words that the message must have.
    code: int | None = None
    words: str = ""
    # Whether the result must equal DuckDB's.
    is_compared: bool = False
    # Whether a task may reach its hard limit and be retried with smaller buffers, since no plan could foresee the data.
    may_retry: bool = False
    workers: int = 1
    cap_mib: int = 64
    # Whether the cap must hold even if the task allocated all that the kernel allows it.
    checks_allowance: bool = False
    # The options of DuckDB's COPY that writes the table.
    file_options: str = "FORMAT parquet"


def listed(count, item):
    """Returns `item(0), item(1), ...` as SQL."""
    return ", ".join(item(at) for at in range(count))


def noise(length, salt):
    """Returns DuckDB's SQL for a string that differs for each `salt`, and that Snappy cannot compress."""
    pieces = f"list_transform(range({length} // 32 + 1), lambda p: md5(p || '-' || ({salt})))"
    return f"left(array_to_string({pieces}, ''), {length})"


def repetitive(length, salt):
    """Returns DuckDB's SQL for a string that differs for each `salt`, and that compresses very well."""
    return f"left(repeat(md5(({salt})::VARCHAR), {length} // 32 + 1), {length})"
