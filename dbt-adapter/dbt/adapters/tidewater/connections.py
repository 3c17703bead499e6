"""Gives dbt a cursor over the Python package. Every statement commits at once, so there are no transactions."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

import tidewater_engine as tw
from dbt.adapters.contracts.connection import AdapterResponse, Connection, Credentials
from dbt.adapters.sql import SQLConnectionManager
from dbt_common.exceptions import DbtDatabaseError


@dataclass
class TidewaterCredentials(Credentials):
    database: str = "tidewater"
    schema: str = "public"
    cluster: str = ""
    credentials: str | None = None
    priority: str | None = None
    time_zone: str | None = None
    dialect: str = "tidewater"
    catalogs: dict[str, str] = field(default_factory=dict)

    @property
    def type(self) -> str:
        return "tidewater"

    @property
    def unique_field(self) -> str:
        return self.cluster

    def _connection_keys(self) -> tuple[str, ...]:
        return ("cluster", "database", "schema", "priority", "time_zone", "dialect", "catalogs")


class Cursor:
    """It is also its own connection."""

    def __init__(self, settings: TidewaterCredentials) -> None:
        self.cluster = tw.Connection(settings.cluster, credentials=settings.credentials, catalogs=settings.catalogs)
        self.options = {"priority": settings.priority, "time_zone": settings.time_zone, "dialect": settings.dialect}
        self.is_cancelled = False

    def cursor(self) -> "Cursor":
        return self

    def execute(self, sql: str, values: Sequence[object] | None = None) -> None:
        if values:
            raise DbtDatabaseError("Tidewater does not support bindings")
        self.check_cancelled()
        self.table = self.cluster.sql(sql, progress=self.check_cancelled, **self.options).to_arrow()
        self.description = [(column.name, column.type) for column in self.table.schema] or None

    def check_cancelled(self, _: tw.Progress | None = None) -> None:
        if self.is_cancelled:
            raise DbtDatabaseError("the statement was cancelled")

    def fetchmany(self, count: int | None) -> list[tuple[Any, ...]]:
        return list(zip(*(column.to_pylist() for column in self.table.slice(0, count).columns), strict=True))

    def fetchone(self) -> tuple[Any, ...] | None:
        return next(iter(self.fetchmany(1)), None)

    def fetchall(self) -> list[tuple[Any, ...]]:
        return self.fetchmany(None)


class TidewaterConnections(SQLConnectionManager):
    TYPE = "tidewater"

    @classmethod
    def open(cls, connection: Connection) -> Connection:
        connection.handle, connection.state = Cursor(connection.credentials), "open"
        return connection

    @contextmanager
    def exception_handler(self, sql: str) -> Iterator[None]:
        try:
            yield
        except tw.Error as error:
            raise DbtDatabaseError(str(error)) from error

    @classmethod
    def get_response(cls, cursor: Cursor) -> AdapterResponse:
        return AdapterResponse(_message="OK")

    def cancel(self, connection: Connection) -> None:
        connection.handle.is_cancelled = True

    def begin(self) -> None:
        pass

    def commit(self) -> None:
        pass
