"""What the macros ask of the cluster: its relations and their columns, and the steps that publish one."""

import decimal
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from multiprocessing.context import SpawnContext
from typing import Any, ClassVar

import agate
import pyarrow as pa
from dbt.adapters.base import BaseRelation, Column, available
from dbt.adapters.contracts.relation import ComponentName
from dbt.adapters.sql import SQLAdapter
from dbt_common.exceptions import DbtDatabaseError, DbtRuntimeError

from . import seeds, settings
from .connections import TidewaterConnections
from .dialect import DEFAULT_DIALECT, Dialect, has_nanoseconds
from .increments import Increment, plan_columns
from .requests import Request, Requests

CLUSTER_CATALOG = "tidewater"
DEFAULT_SCHEMA = "public"
TIME_TYPE = re.compile(r"\bTIME(STAMPTZ|STAMP_NTZ)?\b(?!:)")


@dataclass(frozen=True, eq=False, repr=False)
class TidewaterRelation(BaseRelation):
    require_alias: bool = False

    def _is_exactish_match(self, field: ComponentName, value: str) -> bool:
        """The cluster compares names in any case, even quoted ones."""
        return self.path.get_lowered_part(field) == value.lower()


class TidewaterColumn(Column):
    TYPE_LABELS: ClassVar[dict[str, str]] = Column.TYPE_LABELS | {"FLOAT": "DOUBLE", "STRING": "STRING"}


@dataclass(frozen=True, eq=False, repr=False)
class SparkRelation(TidewaterRelation):
    """In the Spark dialect, double quotes make a string."""

    quote_character: str = "`"


class SparkColumn(TidewaterColumn):
    @property
    def quoted(self) -> str:
        return Dialect("spark").quote(self.column)


class TidewaterAdapter(SQLAdapter):
    Column = TidewaterColumn
    Relation = TidewaterRelation
    ConnectionManager = TidewaterConnections

    def __init__(self, config: Any, mp_context: SpawnContext) -> None:
        self.dialect = Dialect(config.credentials.dialect)
        self.requests = Requests(config)
        if self.dialect.is_spark:
            self.Column, self.Relation = SparkColumn, SparkRelation
        super().__init__(config, mp_context)
        settings.prefer_adapter_macros(config.dispatch, config.project_name, "dbt_utils")

    @available
    def quote(self, identifier: str) -> str:
        return self.dialect.quote(identifier)

    @available
    def literal(self, text: object) -> str:
        return self.dialect.literal(str(text))

    @contextmanager
    def options(self, **changed: object) -> Iterator[None]:
        """Gives this thread's statements other options than the profile has."""
        cursor = self.connections.get_thread_connection().handle
        options, cursor.options = cursor.options, cursor.options | changed
        try:
            yield
        finally:
            cursor.options = options

    def rows_of(self, sql: str) -> list[tuple[Any, ...]]:
        return self.add_query(sql)[1].fetchall()

    def schema_of(self, query: str) -> pa.Schema:
        return self.add_query(f"SELECT * FROM (\n{query}\n) LIMIT 0")[1].table.schema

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
        """A catalog may be attached outside the profile, and the cluster refuses a name that none has."""
        name = unquoted(database or CLUSTER_CATALOG).lower()
        is_alias = self.dialect.is_spark and name == "spark_catalog" and name not in map(str.lower, self.config.credentials.catalogs)
        return name != CLUSTER_CATALOG and not is_alias

    def cluster_schema(self, relation: BaseRelation) -> str:
        """The name by which the default dialect and `information_schema` know the schema of one of the cluster's relations."""
        name = unquoted(relation.schema or DEFAULT_SCHEMA).lower()
        return DEFAULT_SCHEMA if self.dialect.is_spark and name == "default" else name

    def in_default_dialect(self, relation: BaseRelation) -> BaseRelation:
        return relation if self.is_in_lake(relation.database) else relation.replace_path(database=CLUSTER_CATALOG, schema=self.cluster_schema(relation))

    def list_schemas(self, database: str) -> list[str]:
        return [name for (name,) in self.rows_of(f"SHOW SCHEMAS IN {database if self.is_in_lake(database) else CLUSTER_CATALOG}")]

    def list_relations_without_caching(self, schema_relation: BaseRelation) -> list[BaseRelation]:
        return [
            self.Relation.create(schema_relation.database, schema_relation.schema, name, self.Relation.get_relation_type(kind))
            for name, kind, _ in self.listing(schema_relation)
        ]

    def listing(self, relation: BaseRelation) -> list[tuple[str, str, bool]]:
        """Each name in a relation's schema, whether it is a table or a view, and whether its rows are in a lake or in other files."""
        if not self.is_in_lake(relation.database):
            return self.rows_of(
                "SELECT table_name, if(table_type = 'VIEW', 'view', 'table'), location IS NOT NULL FROM information_schema.tables"
                f" WHERE table_catalog = '{CLUSTER_CATALOG}' AND lower(table_schema) = {self.literal(self.cluster_schema(relation))}"
            )
        # The catalog decides whether case matters, when it is asked for the tables.
        if unquoted(relation.schema).lower() not in map(str.lower, self.list_schemas(relation.include(schema=False, identifier=False).render())):
            return []
        return [(name, "table", True) for (name,) in self.rows_of(f"SHOW TABLES IN {relation.without_identifier()}")]

    def look_up(self, relation: BaseRelation) -> tuple[str | None, bool]:
        """Returns the last two items of its `listing` as they are now. dbt's own cache has them as they were when it began."""
        wanted = unquoted(relation.identifier).lower()
        return next(((kind, has_path) for name, kind, has_path in self.listing(relation) if name.lower() == wanted), (None, False))

    @available
    def check_settings(self, config: Mapping[str, Any], database: str | None) -> None:
        # A project gives its settings to its views too.
        is_for_lake = self.is_in_lake(self.config.credentials.database if config.get("materialized") == "view" else database)
        if names := settings.ignored(config, is_for_lake):
            raise DbtRuntimeError(f"Tidewater does not support {', '.join(names)}. Put settings of your own under `meta`")

    @available
    def is_missing(self, relation: BaseRelation) -> bool:
        """The cluster's listing cannot tell alone, since it lacks the tables of `information_schema`."""
        if self.look_up(relation)[0]:
            return False
        if self.is_in_lake(relation.database):
            return True
        try:
            self.execute(f"DESCRIBE {relation}")
        except DbtDatabaseError as error:
            # A view's error may be about a table that it reads.
            name = unquoted(relation.identifier).lower()
            return "has no table" in error.msg and any(f'{start}{name}"' in error.msg.lower() for start in '".')
        return False

    @available
    def describe(self, relation: BaseRelation | str) -> list[tuple[str, str]]:
        """Each column's name and type. DESCRIBE omits the unit of a time, and a macro that casts to its types would cut nanoseconds."""
        types = dict(self.rows_of(f"DESCRIBE {relation}"))
        if times := [name for name, text in types.items() if TIME_TYPE.search(text)]:
            fields = self.schema_of(f"SELECT {', '.join(map(self.quote, times))} FROM {relation}")
            for name, field in zip(times, fields, strict=True):
                if has_nanoseconds(field.type):
                    # No cast gives a TIME nanoseconds, so one to TIME(9) is refused.
                    types[name] = self.dialect.type_name(field.type) or TIME_TYPE.sub(r"\g<0>(9)", types[name])
        return list(types.items())

    @available
    def read_seed(self, load: Callable[[], agate.Table]) -> agate.Table:
        """agate rounds each number to the precision of the decimal context, which is 28 digits by default."""
        with decimal.localcontext(decimal.Context(prec=decimal.MAX_PREC)):
            return load()

    @available
    def publish_seed(self, target: BaseRelation, table: agate.Table, config: Mapping[str, Any]) -> int:
        """Returns the number of rows. Its script is in the default dialect, whose strings have no escapes."""
        declared = config.get("column_types", {})
        names = [self.quote_seed_column(name, config.get("quote_columns")) for name in table.column_names]
        is_in_lake = self.is_in_lake(target.database)
        table_name = self.in_default_dialect(target)
        publication = f"CREATE OR REPLACE TABLE {table_name} {settings.table_clauses(config, DEFAULT_DIALECT) if is_in_lake else ''} AS"
        stored: dict[str, str] = {}
        if not is_in_lake and self.look_up(target)[1]:
            # A remembered table was defined elsewhere, so it keeps its types.
            stored = {name.lower(): data_type for name, data_type in self.rows_of(f"DESCRIBE {target}")}
            publication = f"INSERT OVERWRITE {table_name} ({', '.join(names)})"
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
        with self.options(dialect=DEFAULT_DIALECT.name):
            self.add_query(seeds.load_script(definitions, rows, publication), abridge_sql_log=True)
        return len(rows)

    @available
    def table_clauses(self, config: Mapping[str, Any]) -> str:
        return settings.table_clauses(config, self.dialect)

    @available
    def overwritten_columns(self, config: Mapping[str, Any]) -> list[str]:
        return settings.overwritten_columns(config)

    @available
    def plan_increment(self, target: BaseRelation, query: str, policy: str, others: Sequence[str] = (), unused: str = "") -> Increment:
        """The table gets neither the query's `others`, nor its columns that match the pattern `unused`."""
        stored = self.schema_of(f"SELECT * FROM {target}")
        items = ", ".join(map(self.quote, stored.names)) if policy == "ignore" else "*"
        fields = self.schema_of(f"SELECT {items} FROM (\n{query}\n)")
        given = pa.schema(field for field in fields if field.name not in others and not re.fullmatch(unused, field.name))
        has_path = self.is_in_lake(target.database) or policy != "ignore" and self.look_up(target)[1]
        return Increment(self.dialect, str(target), stored.names, query, plan_columns(str(target), stored, given, policy, has_path), others)

    @available
    def type_of(self, expression: str, query: str) -> str | None:
        return self.dialect.type_name(self.schema_of(f"SELECT {expression} FROM (\n{query}\n)").types[0])

    @available
    def resume_request(self, node: str, target: BaseRelation) -> Request:
        return self.requests.resume(node, lambda: self.look_up(target)[0] == "table")

    @available
    def send_request(self, request: Request, sql: str, replaces_partitions: bool) -> None:
        # Unless it is told otherwise, an overwrite in the Spark dialect replaces all partitions.
        variables = {"spark.sql.sources.partitionOverwriteMode": "dynamic"} if replaces_partitions and self.dialect.is_spark else None

        def execute() -> None:
            with self.options(request_id=request.id, variables=variables):
                self.execute(sql)

        self.requests.send(request, execute)

    @available
    def finish_request(self, request: Request) -> None:
        self.requests.finish(request)

    @available
    def is_mentioned(self, relation: BaseRelation, sql: str) -> bool:
        """Whether some SQL has a relation's name, with or without quotes."""
        name = re.escape(re.sub('["`]', "", str(relation)))
        return bool(re.search(rf"\b{name}\b", re.sub('["`]', "", sql), re.IGNORECASE))

    @available
    def view_definition(self, view: BaseRelation) -> str | None:
        rows = self.rows_of(
            f"SELECT view_definition FROM information_schema.views WHERE lower(table_schema) = {self.literal(self.cluster_schema(view))}"
            f" AND lower(table_name) = {self.literal(unquoted(view.identifier).lower())}"
        )
        return rows[0][0] if rows else None

    def alter(self, script: str) -> None:
        """The Spark dialect has no ALTER VIEW."""
        with self.options(dialect=DEFAULT_DIALECT.name):
            self.execute(script)

    def rename_relation(self, from_relation: BaseRelation, to_relation: BaseRelation) -> None:
        self.alter(f"ALTER {from_relation.type or 'TABLE'} {self.in_default_dialect(from_relation)} RENAME TO {self.in_default_dialect(to_relation)}")
        self.cache_renamed(from_relation, to_relation)

    @available
    def swap_relation(self, old: BaseRelation, new: BaseRelation, backup: BaseRelation) -> None:
        """Gives a table's name to a view, or the reverse. The old one is dropped last, once the new one can be read."""
        name, built, spare = map(self.in_default_dialect, (old, new, backup))
        try:
            self.alter(
                f"ALTER {old.type} {name} RENAME TO {spare}; ALTER {new.type} {built} RENAME TO {name};"
                f"SELECT * FROM {name} LIMIT 0; DROP {old.type} {spare}"
            )
        except DbtDatabaseError:
            if self.look_up(backup)[0]:
                self.alter(f"DROP {new.type} IF EXISTS {name}; ALTER {old.type} {spare} RENAME TO {name}")
            self.alter(f"DROP {new.type} IF EXISTS {built}")
            raise
        self.cache_dropped(old)


def unquoted(name: str) -> str:
    """A source may give a name with its quotes."""
    return name.strip('"`')
