"""Fits a run's new rows to the table that an incremental model or a snapshot has.

If the columns stay, the rows go in by INSERT or MERGE. Otherwise one statement replaces the table by a query of its old
rows and the new ones, so that a failure changes neither. Each check of a value is part of the statement that writes it.
"""

import re
from collections.abc import Sequence
from dataclasses import dataclass

import pyarrow as pa
from dbt_common.exceptions import DbtRuntimeError

from . import casts
from .dialect import Dialect

# These are the aliases in dbt's own MERGE.
NEW, OLD = "DBT_INTERNAL_SOURCE", "DBT_INTERNAL_DEST"


@dataclass(frozen=True)
class PlannedColumn:
    name: str
    # Its types in the table so far, in the model, and in the table afterwards.
    stored: pa.DataType | None
    given: pa.DataType | None
    planned: pa.DataType


def plan_columns(table: str, stored: pa.Schema, given: pa.Schema, policy: str, is_in_lake: bool) -> list[PlannedColumn]:
    """Applies `on_schema_change`. Names are compared in any case, and the table keeps its own spelling."""
    given_types = {field.name.lower(): _type_of(field) for field in given}
    stored_names = {name.lower() for name in stored.names}
    kept = [PlannedColumn(field.name, _type_of(field), given_types.get(field.name.lower()), _type_of(field)) for field in stored]
    added = [PlannedColumn(field.name, None, _type_of(field), _type_of(field)) for field in given if field.name.lower() not in stored_names]
    missing = [it.name for it in kept if it.given is None]
    retyped = [it.name for it in kept if it.given is not None and not casts.is_same_type(it.given, it.stored, is_in_lake)]
    if policy == "fail" and (added or missing or retyped):
        raise DbtRuntimeError(
            f"The columns of {table} differ from the model's, and on_schema_change is 'fail'."
            f" New: {[it.name for it in added]}, missing: {missing}, of another type: {retyped}"
        )
    if policy == "sync_all_columns":
        kept = [PlannedColumn(it.name, it.stored, it.given, it.given if it.name in retyped else it.stored) for it in kept if it.given is not None]
    return kept + added


def _type_of(field: pa.Field) -> pa.DataType:
    """In UTC, a column that was declared as TIMESTAMP has instants although its type has no zone."""
    is_instant = (field.metadata or {}).get(b"tidewater.declared_type") == b"TIMESTAMP"
    return pa.timestamp(field.type.unit, "UTC") if is_instant else field.type


@dataclass(frozen=True)
class Increment:
    dialect: Dialect
    table: str
    stored_names: Sequence[str]
    query: str
    columns: Sequence[PlannedColumn]
    # The query's columns that only steer the MERGE.
    others: Sequence[str]

    @property
    def changes_columns(self) -> bool:
        return len(self.columns) != len(self.stored_names) or any(it.stored is None or it.planned != it.stored for it in self.columns)

    @property
    def written_names(self) -> list[str]:
        return [it.name for it in self.columns if it.given is not None]

    @property
    def quoted_names(self) -> list[str]:
        return list(map(self.dialect.quote, self.written_names))

    def source(self, keys: Sequence[str] = ()) -> str:
        """The new rows, as a subquery that fails at any value which its column would not hold. `keys` are compared with the table's."""
        items, assertions, drifts = [], [], []
        for column in (it for it in self.columns if it.given is not None):
            name = self.dialect.quote(column.name)
            problem = (
                f"The column {column.name} of {self.table} has the type {self._shown(column.planned)}, which may not hold what the model"
                " now gives. Cast it to that type in the model, or cast it to another and run with --full-refresh."
            )
            assertions += self._lossless(name, column.given, column.planned, problem)
            drifts.append(casts.drift_condition(self.dialect, name, column.given, column.planned))
            # A comparison would find a common type, in which 7 equals '007', and so would a UNION. INSERT and MERGE cast what they store.
            is_compared = re.search(rf"(?<!\w){re.escape(column.name)}(?!\w)", " ".join(keys), re.IGNORECASE)
            needs_cast = self.changes_columns or is_compared and not casts.is_same_type(column.given, column.planned, is_in_lake=True)
            if not needs_cast:
                items.append(f"{name} AS {name}")
            elif not casts.is_printed(column.given, column.planned):
                items.append(self._cast(name, column.given, column.planned))
            elif casts.has_one_spelling(column.given):
                # An INSERT keeps a field of CSV or JSON as it is written, where a cast would make 0 of `-0`, and NULL of `NA`.
                items.append(f"stored_as_text({name}) AS {name}")
            else:
                raise DbtRuntimeError(problem)
        if drift := _any_of([it for it in drifts if it]):
            assertions.append(self._never(drift, "A type of the model has changed while it ran. Run it again."))
        return f"(SELECT {', '.join([*items, *self.others])} FROM (\n{self.query}\n){_where(assertions)})"

    def appended(self) -> str:
        """Like the next two, it returns all the rows that the table has afterwards."""
        return self._union(self._inserted(), self._kept())

    def overwritten(self, partition_by: Sequence[str]) -> str:
        if not partition_by:
            return self._union(self._inserted(), self._kept("WHERE false"))
        is_replaced = " AND ".join(f"{OLD}.{name} IS NOT DISTINCT FROM {NEW}.{name}" for name in partition_by)
        return self._union(self._inserted(), self._kept(f"LEFT ANTI JOIN __dbt_new AS {NEW} ON {is_replaced}"))

    def merged(self, on: str, updated: Sequence[str], when_matched: str = "true", when_not_matched: str = "true") -> str:
        names = {name.strip('"`').lower() for name in updated}
        if unknown := names - {name.lower() for name in self.written_names}:
            raise DbtRuntimeError(f"The model has no columns {sorted(unknown)} to update")
        partner = f"JOIN __dbt_new AS {NEW} ON ({on}) AND ({when_matched})"
        pairs, matched = (f"(SELECT count(*) FROM __dbt_old AS {OLD} {kind} {partner})" for kind in ("INNER", "LEFT SEMI"))
        is_unambiguous = self._never(f"{pairs} <> {matched}", f"Several rows of the model match one row of {self.table}.")
        items = (self._item(NEW if it.name.lower() in names else OLD, it) for it in self.columns)
        return self._union(
            self._inserted(f"LEFT ANTI JOIN __dbt_old AS {OLD} ON {on} WHERE {when_not_matched}"),
            f"SELECT {', '.join(items)} FROM __dbt_old AS {OLD} INNER {partner} WHERE {is_unambiguous}",
            self._kept(f"LEFT ANTI {partner}"),
        )

    def _inserted(self, rest: str = "") -> str:
        return f"SELECT {', '.join(self._item(NEW, it) for it in self.columns)} FROM __dbt_new AS {NEW} {rest}"

    def _kept(self, rest: str = "") -> str:
        return f"SELECT {', '.join(self._item(OLD, it) for it in self.columns)} FROM __dbt_old AS {OLD} {rest}"

    def _item(self, side: str, column: PlannedColumn) -> str:
        """A NULL takes its type from the first two branches of the union, one of which has the column."""
        name = self.dialect.quote(column.name)
        has_column = (column.given if side == NEW else column.stored) is not None
        return f"{f'{side}.{name}' if has_column else 'NULL'} AS {name}"

    def _union(self, *branches: str) -> str:
        items, assertions = [], []
        for column in (it for it in self.columns if it.stored is not None):
            name = self.dialect.quote(column.name)
            problem = f"The model's new type for {name} may not hold what {self.table} has. Run with --full-refresh."
            assertions += self._lossless(name, column.stored, column.planned, problem)
            items.append(self._cast(name, column.stored, column.planned))
        # This union is refused if another writer has added a column meanwhile, which the replacement would drop.
        stored = f"SELECT {', '.join(map(self.dialect.quote, self.stored_names))} FROM {self.table} UNION ALL SELECT * FROM {self.table} WHERE false"
        old = f"SELECT {', '.join(items or ['1'])} FROM ({stored}){_where(assertions)}"
        return f"WITH __dbt_old AS ({old}),\n__dbt_new AS {self.source()}\n" + "\nUNION ALL ".join(branches)

    def _lossless(self, name: str, given: pa.DataType, wanted: pa.DataType, problem: str) -> list[str]:
        try:
            loss = casts.loss_condition(self.dialect, name, given, wanted)
        except casts.LossyCast:
            raise DbtRuntimeError(problem) from None
        return [self._never(loss, problem)] if loss else []

    def _cast(self, name: str, given: pa.DataType, wanted: pa.DataType) -> str:
        if given == wanted:
            return f"{name} AS {name}"
        if not (type_name := self.dialect.type_name(wanted)):
            raise DbtRuntimeError(f"No cast gives {name} the type {wanted}. Run with --full-refresh.")
        # SQL has no cast between some types, and then the column has only NULLs.
        is_null = casts.loss_condition(self.dialect, name, given, wanted) == f"{name} IS NOT NULL"
        return f"CAST({'NULL' if is_null else name} AS {type_name}) AS {name}"

    def _never(self, condition: str, message: str) -> str:
        return f"assert_true(({condition}) IS NOT TRUE, {self.dialect.literal(message)}) IS NULL"

    def _shown(self, data_type: pa.DataType) -> str:
        return self.dialect.type_name(data_type) or str(data_type)


def _where(conditions: Sequence[str]) -> str:
    return f" WHERE {' AND '.join(conditions)}" if conditions else ""


def _any_of(conditions: Sequence[str]) -> str:
    """The tree is balanced, since a table may have more columns than an expression may have levels."""
    if len(conditions) < 2:
        return "".join(conditions)
    middle = len(conditions) // 2
    return f"({_any_of(conditions[:middle])} OR {_any_of(conditions[middle:])})"
