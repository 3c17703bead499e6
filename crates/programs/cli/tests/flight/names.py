"""Views, schemas and remembered tables through the gateway."""

import os

import duckdb
from adbc_driver_flightsql import dbapi
from fixture import TOKEN, URI, connect, raises, rows
from harness import tidewater


def paths_and_views():
    path = os.path.abspath("private.parquet")
    duckdb.sql(f"COPY (SELECT 5 AS n) TO '{path}'")
    with connect() as connection:
        for sql in [f"SELECT * FROM '{path}'", f"CREATE TABLE p LOCATION '{path}'", f"CREATE VIEW p AS SELECT * FROM '{path}'"]:
            with raises(dbapi.Error, "--allow-path"):
                rows(connection, sql)
        with raises(dbapi.Error, "keeps nothing"):
            rows(connection, "CREATE TEMPORARY TABLE x AS SELECT 1")
        tidewater("run", f"CREATE TABLE p LOCATION '{path}'")
        rows(connection, "CREATE SCHEMA s")
        rows(connection, "CREATE VIEW s.v AS SELECT n + 1 AS m FROM p")
        assert rows(connection, "SELECT m FROM s.v WHERE m > ?", (1,)) == [(6,)]
        (catalog,) = connection.adbc_get_objects(db_schema_filter="s").read_all().to_pylist()
        (view,) = catalog["catalog_db_schemas"][0]["db_schema_tables"]
        assert (view["table_name"], view["table_type"], view["table_columns"][0]["column_name"]) == ("v", "VIEW", "m")


def own_paths():
    path = os.path.abspath("shared.parquet")
    duckdb.sql(f"COPY (SELECT 5 AS n) TO '{path}'")
    with connect() as connection:
        assert rows(connection, f"SELECT * FROM '{path}'") == [(5,)]
        with raises(dbapi.Error, "allow"):
            rows(connection, "SELECT * FROM '/elsewhere/t.parquet'")


def spark_dialect() -> None:
    headers = {"adbc.flight.sql.authorization_header": f"Bearer {TOKEN}", "adbc.flight.sql.rpc.call_header.tidewater-dialect": "spark"}
    with connect() as own, dbapi.connect(URI, db_kwargs=headers, autocommit=True) as spark:
        assert [rows(it, r"SELECT concat('a', NULL), '\t'") for it in (own, spark)] == [[("a", "\\t")], [(None, "\t")]]
        hostile = "\\', ${day} --"
        assert rows(spark, r"""SELECT ?, "it's ${day}?", '\'?'""", [hostile]) == [(hostile, "it's 7?", "'?")]
        with raises(dbapi.Error, "keeps none"):
            rows(spark, "SET day=8")
