"""A statement's result, as Arrow data. A large one stays in a memory-mapped temporary file."""

from __future__ import annotations

import os
import re
from typing import IO, TYPE_CHECKING, Any

import pyarrow as pa

if TYPE_CHECKING:
    import pandas
    import polars

# An Arrow IPC stream starts with this byte, and UTF-8 text never contains it.
_STREAM_START = re.compile(b"\xff")
# Smaller results are read into memory, because a process may have only so many mappings.
_MIN_MAPPED_BYTES = 64 << 10
# Polars has only the zones of the time zone database, whose fixed offsets are the whole hours from -12 to +14.
_POLARS_ZONE = re.compile(r"[A-Za-z].+|[+-](0\d|1[0-2]):00|\+1[34]:00")


class Result:
    """The rows of a finished statement. There are no columns if it only wrote to a table or a folder."""

    def __init__(self, table: pa.Table, report: dict[str, Any], plan: str | None = None) -> None:
        self._table = table
        self._plan = plan
        self.report = report
        """The report of the statement's last job, as `tidewater run --report` writes it."""

    def to_arrow(self) -> pa.Table:
        return self._table

    def to_pandas(self, **options: Any) -> pandas.DataFrame:
        """The options go to `pyarrow.Table.to_pandas`. An integer column that has a NULL gets a nullable integer type."""
        # With this option pyarrow would free the table, which the result still needs.
        options.pop("self_destruct", None)
        exact = {
            position: _to_nullable_integers(column)
            for position, column in enumerate(self._table.columns)
            if pa.types.is_integer(column.type) and column.null_count > 0
        }
        frame = self._table.to_pandas(**options)
        for position, integers in exact.items():
            # Unless an option says otherwise, pyarrow makes the column DOUBLE, which rounds integers above 2^53.
            if frame.dtypes.iloc[position] == "float64":
                frame.isetitem(position, integers)
        # It does the same to the integers inside a nested value.
        for position, column in enumerate(self._table.columns):
            if pa.types.is_nested(column.type) and frame.dtypes.iloc[position] == "object":
                frame.isetitem(position, column.to_pandas(**{"integer_object_nulls": True, **options}))
        return frame

    def to_polars(self) -> polars.DataFrame:
        """Instants are shown in UTC if their zone is an offset that Polars lacks, such as +05:30."""
        import polars

        schema = pa.schema(map(_with_polars_zones, self._table.schema))
        return polars.DataFrame(self._table if schema == self._table.schema else self._table.cast(schema))

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        """Lets any library that knows Arrow's PyCapsule interface read the rows without a copy."""
        return self._table.__arrow_c_stream__(requested_schema)

    def __len__(self) -> int:
        return len(self._table)

    def __repr__(self) -> str:
        columns = ", ".join(f"{field.name}: {field.type}" for field in self._table.schema)
        return self._plan or f"Result(rows={len(self):,}, columns=[{columns}])"


def _with_polars_zones(field: pa.Field) -> pa.Field:
    own = field.type
    if pa.types.is_timestamp(own) and own.tz and not _POLARS_ZONE.fullmatch(own.tz):
        return field.with_type(pa.timestamp(own.unit, "UTC"))
    if pa.types.is_struct(own):
        return field.with_type(pa.struct(map(_with_polars_zones, own)))
    if pa.types.is_map(own):
        return field.with_type(pa.map_(_with_polars_zones(own.key_field), _with_polars_zones(own.item_field)))
    if pa.types.is_list(own):
        return field.with_type(pa.list_(_with_polars_zones(own.value_field)))
    return field


def _to_nullable_integers(column: pa.ChunkedArray) -> Any:
    import pandas

    sign = "U" if pa.types.is_unsigned_integer(column.type) else ""
    nullable = pandas.api.types.pandas_dtype(f"{sign}Int{column.type.bit_width}")
    return column.to_pandas(types_mapper=lambda _: nullable).array


def read_result(stdout: IO[bytes], report: dict[str, Any], plan: str | None, wants_rows: bool) -> Result:
    """Returns the last of a script's results: `plan` if there is one, or else the last Arrow stream."""
    if plan is not None:
        return Result(pa.table({"plan": [plan.rstrip()]}), report, plan.rstrip())
    table = pa.table({})
    if wants_rows:
        data = _load(stdout)
        reader = pa.BufferReader(data)
        # The text of an earlier EXPLAIN may lie between the streams.
        while found := _STREAM_START.search(memoryview(data), reader.tell()):
            reader.seek(found.start())
            table = pa.ipc.open_stream(reader).read_all()
    return Result(table, report)


def _load(file: IO[bytes]) -> pa.Buffer:
    """Returns a file's contents in a buffer that holds no descriptor."""
    is_small = os.fstat(file.fileno()).st_size < _MIN_MAPPED_BYTES
    with (pa.OSFile if is_small else pa.memory_map)(f"/dev/fd/{file.fileno()}") as source:
        return source.read_buffer()
