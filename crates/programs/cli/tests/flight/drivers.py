"""Tests what the ADBC and JDBC drivers hide from the gateway: rollbacks, and the size of a batch."""

import subprocess
import warnings
from pathlib import Path

from adbc_driver_flightsql import dbapi
from fixture import AUTO_COMMIT, TOKEN, URI, assert_equal, connect, raises, rows
from harness import ask, tidewater

HERE = Path(__file__).parent
WRITES = [
    "DROP TABLE t",
    "INSERT INTO t VALUES (2)",
    "INSERT INTO t SELECT count(*) FROM t",
    "CREATE OR REPLACE TABLE t AS SELECT 2 AS n",
    "CREATE TABLE other (n BIGINT)",
    "EXPLAIN ANALYZE INSERT INTO t VALUES (2)",
]


def adbc():
    tidewater("run", "CREATE TABLE t AS SELECT CAST(1 AS BIGINT) AS n")
    warnings.filterwarnings("ignore", "Cannot disable autocommit")
    bearer = {"adbc.flight.sql.authorization_header": f"Bearer {TOKEN}"}
    for header, autocommit in [({}, False), ({}, True), ({AUTO_COMMIT: "false"}, False)]:
        with dbapi.connect(URI, bearer | header, autocommit=autocommit) as connection, connection.cursor() as cursor:
            for sql in WRITES:
                with raises(dbapi.ProgrammingError, AUTO_COMMIT):
                    cursor.execute(sql)
                with raises(dbapi.ProgrammingError, AUTO_COMMIT), connection.cursor() as direct:
                    direct.adbc_statement.set_sql_query(sql)
                    direct.adbc_statement.execute_update()
            with raises(dbapi.ProgrammingError, AUTO_COMMIT):
                cursor.executemany("INSERT INTO t VALUES (?)", [(2,)])
            assert rows(connection, "EXPLAIN INSERT INTO t SELECT count(*) FROM t")
            assert_equal(rows(connection, "SELECT n FROM t"), [(1,)])
    assert_equal([table["name"] for table in ask("table", "list")], ["t"])

    with connect() as connection, connection.cursor() as cursor:
        for sql in ["INSERT INTO t VALUES (length('?'))", *(sql for sql in WRITES if "INSERT" in sql)]:
            with raises(dbapi.ProgrammingError, "call execute()"):
                cursor.executemany(sql, [(), (), ()])
        with raises(dbapi.ProgrammingError, "one row of parameters"):
            cursor.executemany("INSERT INTO t VALUES (?)", [(2,), (2,)])
        cursor.execute("INSERT INTO t VALUES (2)")
        cursor.execute("INSERT INTO t VALUES (2)")
        assert_equal(rows(connection, "SELECT n FROM t ORDER BY n"), [(1,), (2,), (2,)])


def jdbc():
    jars = sorted((HERE.parents[4] / "target/tools/jdbc").glob("*.jar"))
    assert jars, "the tests need the JDBC driver: run `cargo xtask setup`"
    url = f"{URI.replace('grpc', 'jdbc:arrow-flight-sql')}?useEncryption=false&token={TOKEN}"
    for jar in jars:
        tidewater("run", "CREATE OR REPLACE TABLE t AS SELECT CAST(1 AS BIGINT) AS n")
        java = ["java", "--add-opens=java.base/java.nio=ALL-UNNAMED", "--class-path", jar]
        subprocess.run([*java, HERE / "Jdbc.java", url], check=True)
