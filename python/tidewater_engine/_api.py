"""The entry points. Each option is the flag of `tidewater run` that has its name."""

from __future__ import annotations

import datetime
import enum
import numbers
import os
import uuid
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, Any, Literal, TypedDict, Union

from . import _process
from ._errors import InvalidQueryError, OutcomeUnknownError
from ._progress import Progress
from ._result import Result

if TYPE_CHECKING:
    from typing_extensions import Unpack

StrPath = Union[str, "os.PathLike[str]"]


class _CommonOptions(TypedDict, total=False):
    catalogs: Mapping[str, StrPath]
    output: StrPath
    output_format: Literal["parquet", "delta"]
    partition_by: Sequence[str]
    replace_partitions: bool
    add_columns: bool
    time_zone: str
    dialect: Literal["tidewater", "spark"]
    variables: Mapping[str, object]
    planning_memory: str
    planning_timeout: str


class LocalOptions(_CommonOptions, total=False):
    """The options of a query that starts its own workers. The memory and the cores are for each worker."""

    workers: int
    memory: str
    cores: int


class QueryOptions(_CommonOptions, total=False):
    """The options of a query on a cluster."""

    save: str
    replicas: int
    request_id: str
    deadline: str | datetime.timedelta
    priority: Literal["low", "normal", "high"]


class ClusterOptions(TypedDict, total=False):
    """The options of a connection."""

    catalogs: Mapping[str, StrPath]
    credentials: StrPath
    cluster_id: str
    leader_timeout: str
    dialect: Literal["tidewater", "spark"]
    priority: Literal["low", "normal", "high"]


def sql(
    query: str,
    tables: Mapping[str, StrPath] | None = None,
    *,
    progress: bool | Callable[[Progress], object] = True,
    **options: Unpack[LocalOptions],
) -> Result:
    """Runs SQL to its end, on workers that are started on this machine for it. Ctrl-C cancels it.

    `tables` maps names to files, folders, globs, or Delta or Iceberg tables, which may be local or in `s3://`.
    `progress` is shown in a terminal or a notebook. Pass `False` to hide it, or a function to receive it.
    """
    return _run(query, tables, progress, options)


def connect(cluster: StrPath | Sequence[str], **options: Unpack[ClusterOptions]) -> Connection:
    """Checks that a cluster answers, and that its version is compatible.

    `cluster` is the addresses of one or more of its workers, or the folder of a local cluster.
    """
    connection = Connection(cluster, **options)
    try:
        connection.sql("SHOW TABLES", progress=False)
    except OutcomeUnknownError as error:
        # This statement writes nothing.
        error.retryable = True
        raise
    return connection


class Connection:
    """Runs queries on a cluster. It holds only settings, so threads can share it, and it need not be closed."""

    def __init__(self, cluster: StrPath | Sequence[str], **options: Unpack[ClusterOptions]) -> None:
        locations = cluster if isinstance(cluster, Iterable) and not isinstance(cluster, str) else [cluster]
        self._options = {"cluster": ",".join(map(_to_text, locations)), **options}

    def sql(
        self,
        query: str,
        tables: Mapping[str, StrPath] | None = None,
        *,
        progress: bool | Callable[[Progress], object] = True,
        **options: Unpack[QueryOptions],
    ) -> Result:
        """Runs SQL on the cluster's tables, and on `tables`, which every worker must be able to read. See `sql`."""
        return _run(query, tables, progress, {**self._options, **options})

    def __repr__(self) -> str:
        return f"Connection({self._options['cluster']!r})"


def _run(
    query: str,
    tables: Mapping[str, StrPath] | None,
    progress: bool | Callable[[Progress], object],
    options: Mapping[str, Any],
) -> Result:
    if not isinstance(query, str):
        raise InvalidQueryError(f"the query must be a string, not {query!r}")
    arguments = [_to_table_flag(name, path) for name, path in (tables or {}).items()]
    options = dict(options)
    arguments += [f"--catalog={_unwrapped(name)}={_to_text(location)}" for name, location in (options.pop("catalogs", None) or {}).items()]
    for name, value in options.items():
        if name == "variables":
            name, value = "var", [_to_variable(*item) for item in (value or {}).items() if item[1] is not None]
        arguments += _to_flags("--" + name.replace("_", "-"), value)
    # A result that is written somewhere may be far larger than this machine, so it is not fetched as well.
    wants_rows = not any(argument.startswith(("--output=", "--save=")) for argument in arguments)
    if wants_rows:
        arguments.append("--format=arrow")
    return _process.run(query, arguments, progress, wants_rows)


def _unwrapped(value: object) -> object:
    """A member of an enumeration may be a string or a number, and still be formatted as its name."""
    return value.value if isinstance(value, enum.Enum) else value


def _to_text(location: object) -> str:
    location = _unwrapped(location)
    text = os.fspath(location) if isinstance(location, os.PathLike) else location
    if not isinstance(text, str):
        raise InvalidQueryError(f"expected a string or a path, not {location!r}")
    return text


def _to_variable(name: str, value: object) -> str:
    """The text of any other object, such as a list, is Python's own and would mean something else in SQL."""
    name, value = str(_unwrapped(name)), _unwrapped(value)
    if "=" in name:
        raise InvalidQueryError(f"a variable's name cannot contain '=', as {name!r} does")
    if isinstance(value, (numbers.Number, datetime.date, datetime.time, uuid.UUID)):
        # NaN and NaT stand for a missing value, as None does.
        if value != value:
            raise InvalidQueryError(f"the variable {name} has no value, but {value!r}")
        return f"{name}={value}"
    return f"{name}={_to_text(value)}"


def _to_table_flag(name: str, path: StrPath) -> str:
    name = str(_unwrapped(name))
    if "=" in name:
        raise InvalidQueryError(f"a table's name cannot contain '=', as {name!r} does")
    return f"--table={name}={_to_text(path)}"


def _to_flags(flag: str, value: object) -> list[str]:
    if value is None or isinstance(value, bool):
        return [flag] if value else []
    if isinstance(value, (bytes, bytearray)):
        raise InvalidQueryError(f"{flag} takes a string, not {value!r}")
    if isinstance(value, datetime.timedelta):
        # Its own text would be taken for a time of day.
        value = f"{max(0, value // datetime.timedelta(milliseconds=1))}ms"
    values = value if isinstance(value, Sequence) and not isinstance(value, str) else [value]
    return [f"{flag}={os.fspath(each) if isinstance(each, os.PathLike) else _unwrapped(each)}" for each in values]
