"""Tells dbt the types of a seed's columns, and what an incremental model can do."""

import agate
from dbt.adapters.sql import SQLAdapter

from .connections import TidewaterConnections


class TidewaterAdapter(SQLAdapter):
    ConnectionManager = TidewaterConnections

    @classmethod
    def date_function(cls) -> str:
        return "now()"

    @classmethod
    def convert_number_type(cls, table: agate.Table, column: int) -> str:
        digits = table.aggregate(agate.MaxPrecision(column))
        return f"DECIMAL(38, {digits})" if digits else "BIGINT"

    @classmethod
    def convert_integer_type(cls, table: agate.Table, column: int) -> str:
        return "BIGINT"

    def valid_incremental_strategies(self) -> list[str]:
        return ["append", "merge"]
