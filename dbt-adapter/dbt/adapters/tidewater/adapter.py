"""The types of a seed's columns, the steps that publish a relation, and what an incremental model can do."""

import decimal
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from multiprocessing.context import SpawnContext
from typing import Any, ClassVar

import agate
from dbt.adapters.base import BaseRelation, Column, available
from dbt.adapters.contracts.relation import ComponentName
from dbt.adapters.sql import SQLAdapter
from dbt_common.exceptions import DbtDatabaseError, DbtRuntimeError

from . import seeds, settings
from .connections import TidewaterConnections
from .rounding import loss_condition, may_round


@dataclass(frozen=True, eq=False, repr=False)
class TidewaterRelation(BaseRelation):
    require_alias: bool = False

    def _is_exactish_match(self, field: ComponentName, value: str) -> bool:
        """The cluster compares names in any case, even quoted ones."""
        return self.path.get_lowered_part(field) == value.lower()


class TidewaterColumn(Column):
    TYPE_LABELS: ClassVar[dict[str, str]] = Column.TYPE_LABELS | {"FLOAT": "DOUBLE"}


@dataclass(frozen=True, eq=False, repr=False)
class SparkRelation(TidewaterRelation):
    """In the Spark dialect, double quotes make a string."""

    quote_character: str = "`"


class SparkColumn(TidewaterColumn):
    @property
    def quoted(self) -> str:
        return f"`{self.column}`"


class TidewaterAdapter(SQLAdapter):
    Column = TidewaterColumn
    Relation = TidewaterRelation
    ConnectionManager = TidewaterConnections

    def __init__(self, config: Any, mp_context: SpawnContext) -> None:
        self.is_spark = config.credentials.dialect == "spark"
        if self.is_spark:
            self.Column, self.Relation = SparkColumn, SparkRelation
        super().__init__(config, mp_context)
        settings.prefer_adapter_macros(config.dispatch, config.project_name, "dbt_utils")

    @available
    def quote(self, identifier: str) -> str:
        return f"`{identifier}`" if self.is_spark else f'"{identifier}"'

    @contextmanager
    def own_dialect(self) -> Iterator[None]:
        """Runs SQL that the adapter has written in the default dialect, whichever the profile has."""
        cursor = self.connections.get_thread_connection().handle
        options, cursor.options = cursor.options, cursor.options | {"dialect": "tidewater"}
        try:
            yield
        finally:
            cursor.options = options

    @classmethod
    def date_function(cls) -> str:
        return "now()"

    @classmethod
    def convert_number_type(cls, table: agate.Table, column: int) -> str:
        return seeds.number_type(table.column_names[column], table.columns[column].values_without_nulls())

    @classmethod
    def convert_datetime_type(cls, table: agate.Table, column: int) -> str:
        has_offsets = any(time.tzinfo for time in table.columns[column].values_without_nulls())
        return "TIMESTAMPTZ" if has_offsets else "TIMESTAMP_NTZ"

    @classmethod
    def convert_integer_type(cls, table: agate.Table, column: int) -> str:
        return "BIGINT"

    def valid_incremental_strategies(self) -> list[str]:
        return ["append", "merge", "insert_overwrite"]

    @available
    def is_in_lake(self, database: str | None) -> bool:
        return (database or "").strip('"`').lower() in map(str.lower, self.config.credentials.catalogs)

    @available
    def has_path(self, relation: BaseRelation) -> bool:
        """Whether an existing table is in an attached catalog, or is a remembered one."""
        return self.is_in_lake(relation.database) or any(path for (path,) in self.execute_macro("tidewater_location", kwargs={"relation": relation}))

    @available
    def check_settings(self, config: Mapping[str, Any], database: str | None) -> None:
        # A project gives its settings to its views too.
        is_for_lake = self.is_in_lake(self.config.credentials.database if config.get("materialized") == "view" else database)
        if names := settings.ignored(config, is_for_lake):
            raise DbtRuntimeError(f"Tidewater does not support {', '.join(names)}. Put settings of your own under `meta`")

    @available
    def is_missing(self, relation: BaseRelation) -> bool:
        """The catalog's listing cannot tell alone: it lacks its own tables, and an identifier may come with its quotes."""
        if self.is_in_lake(relation.database):
            return relation.identifier.strip('"`') not in [table.identifier for table in self.list_relations_without_caching(relation)]
        if self.execute_macro("tidewater_location", kwargs={"relation": relation}):
            return False
        try:
            self.execute(f"DESCRIBE {relation}")
        except DbtDatabaseError as error:
            # A view's error may be about a table that it reads.
            name = relation.identifier.strip('"`').lower()
            return "has no table" in error.msg and any(f'{start}{name}"' in error.msg.lower() for start in '".')
        return False

    @available
    def read_seed(self, load: Callable[[], agate.Table]) -> agate.Table:
        """agate rounds each number to the precision of the decimal context, which is 28 digits by default."""
        with decimal.localcontext(decimal.Context(prec=decimal.MAX_PREC)):
            return load()

    @available
    def publish_seed(self, target: BaseRelation, table: agate.Table, config: Mapping[str, Any], clauses: str) -> int:
        """Returns the number of rows."""
        declared = config.get("column_types", {})
        names = [self.quote_seed_column(name, config.get("quote_columns")) for name in table.column_names]
        publication = f"CREATE OR REPLACE TABLE {target} {clauses} AS"
        stored: dict[str, str] = {}
        if not self.is_in_lake(target.database) and self.has_path(target):
            # A remembered table was defined elsewhere, so it keeps its types.
            stored = {column.name.lower(): column.dtype for column in self.get_columns_in_relation(target)}
            publication = f"INSERT OVERWRITE {target} ({', '.join(names)})"
        texts, blank_lines = seeds.read_texts(table.original_abspath, table.column_names, config.get("delimiter", ","))
        definitions, columns = [], []
        for position, name in enumerate(table.column_names):
            data_type = stored.get(name.lower()) or declared.get(name) or self.convert_type(table, position)
            written, inferred = texts.columns[position].values(), table.columns[position].values()
            accepts_rounding = name in declared and (not stored or declared[name].upper() == data_type in ("DOUBLE", "FLOAT"))
            if not accepts_rounding:
                seeds.check_fit(name, data_type, written)
            definitions.append(f"{names[position]} {data_type}")
            is_text = isinstance(table.column_types[position], agate.Text)
            columns.append(written if is_text or data_type.startswith(("STRING", "VARCHAR", "CHAR", "BINARY")) else inferred)
        rows = [row for position, row in enumerate(zip(*columns, strict=True)) if position not in blank_lines]
        with self.own_dialect():
            self.add_query(seeds.load_script(definitions, rows, publication), abridge_sql_log=True)
        return len(rows)

    @available
    def check_increment(self, target: BaseRelation, source: str, columns: Sequence[TidewaterColumn], others: Sequence[str] = ()) -> str:
        """Refuses an incremental model whose types do not fit its table's.

        Returns a source that fails at a value which does not. It has these columns, and the `others`.
        """
        selection = f"SELECT {', '.join(self.quote(column.name) for column in columns)} FROM"
        given, stored = (self.add_query(f"{selection} {rows} LIMIT 0")[1].table.schema.types for rows in (source, target))
        assertions = []
        for column, own, other in zip(columns, given, stored, strict=True):
            problem = (
                f"The column {column.name} of {target} has the type {column.dtype}, which may not hold what the model now gives."
                " Cast it to that type in the model, or cast it to another and run with --full-refresh."
            )
            if may_round(own, other):
                raise DbtRuntimeError(problem)
            if loss := loss_condition(self.quote(column.name), own, other):
                message = problem.replace("'", "''")
                assertion = f"assert_true(({loss}) IS NOT TRUE, '{message}') IS NULL"
                assertions.append(assertion.replace("\\", "\\\\") if self.is_spark else assertion)
        selected = ", ".join([*(self.quote(column.name) for column in columns), *others])
        return f"(SELECT {selected} FROM {source} WHERE {' AND '.join(assertions)})" if assertions else source

    @available
    def as_stored(self, target: BaseRelation, given: Sequence[TidewaterColumn], stored: Sequence[TidewaterColumn]) -> list[TidewaterColumn]:
        """Gives a model's column its table's type, if a lake would store its own as that one."""
        types = {column.name.lower(): column.dtype for column in stored}
        alike = {("TINYINT", "INT"), ("SMALLINT", "INT"), ("TIMESTAMP", "TIMESTAMPTZ")} if self.has_path(target) else set()
        return [self.Column(it.name, types[it.name.lower()]) if (it.dtype, types.get(it.name.lower())) in alike else it for it in given]

    @available
    def check_retyping(self, target: BaseRelation, source: str, names: Sequence[str]) -> None:
        """Refuses to give columns of a table the model's types, if a value that it has would change."""
        for name in map(self.quote, names):
            stored, given = (self.add_query(f"SELECT {name} FROM {rows} LIMIT 0")[1].table.schema.types[0] for rows in (target, source))
            loss = loss_condition(name, stored, given)
            if may_round(stored, given) or loss and self.add_query(f"SELECT 1 FROM {target} WHERE {loss} LIMIT 1")[1].fetchall():
                raise DbtRuntimeError(f"The model's new type for {name} may not hold what {target} has. Run with --full-refresh.")

    @available
    def swap_relation(self, old: BaseRelation, new: BaseRelation, backup: BaseRelation) -> None:
        """Gives a table's name to a view, or the reverse. The old one is dropped last, once the new one can be read."""
        try:
            self.execute(
                f"ALTER {old.type} {old} RENAME TO {backup}; ALTER {new.type} {new} RENAME TO {old};"
                f"SELECT * FROM {old} LIMIT 0; DROP {old.type} {backup}"
            )
        except DbtDatabaseError:
            names = [relation.identifier.lower() for relation in self.list_relations_without_caching(old)]
            if backup.identifier.lower() in names:
                self.execute(f"DROP {new.type} IF EXISTS {old}; ALTER {old.type} {backup} RENAME TO {old}")
            self.execute(f"DROP {new.type} IF EXISTS {new}")
            raise
        self.cache_dropped(old)
