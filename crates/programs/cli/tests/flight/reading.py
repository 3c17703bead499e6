"""Tests an analyst's queries, table listings and mistakes. DuckDB provides the reference answers."""

import contextlib
import datetime
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

import duckdb
import pandas
import polars
import pyarrow
import pyarrow.flight
import pyarrow.parquet
from adbc_driver_flightsql import dbapi
from harness import ask, tidewater
from fixture import TOKEN, URI, connect, raises, rows, assert_equal, write_outside

TRIPS = """
    SELECT i AS id, ['Oslo', 'Oslo', 'Tromsø', 'O''Hare', NULL][1 + i % 5] AS city, i % 997 AS rider,
        (i % 1000 / 8)::DECIMAL(9, 3) AS fare, i / 4 AS km, DATE '2027-01-01' + (i % 3)::INT AS day,
        TIMESTAMPTZ '2027-01-01 00:00:00+00' + INTERVAL (i) SECOND AS seen, i % 2 = 0 AS paid
    FROM range(50000) AS t(i)"""
TOTALS = """
    SELECT city, day, count(DISTINCT rider) AS riders, sum(fare) AS fares, sum(km) AS km, max(seen) AS last
    FROM trips GROUP BY ROLLUP (city, day) ORDER BY city, day, km"""


def store_trips():
    write_outside(TRIPS)
    tidewater("table", "put", "trips", "outside")
    duckdb.execute("CREATE VIEW trips AS FROM outside")


def reference(sql, parameters=None):
    return duckdb.sql(sql, params=parameters).to_arrow_table()


def agrees(connection, sql, parameters=None):
    with connection.cursor() as cursor:
        got = cursor.execute(sql, parameters).fetch_arrow_table()
    assert_equal(got.to_pylist(), reference(sql, parameters).to_pylist())
    return got


def frames():
    store_trips()
    wanted = reference(TOTALS)
    with connect() as connection, connection.cursor() as cursor:
        pandas.testing.assert_frame_equal(
            pandas.read_sql(TOTALS, connection, dtype_backend="pyarrow"),
            wanted.to_pandas(types_mapper=pandas.ArrowDtype),
        )
        assert polars.read_database(TOTALS, connection).equals(polars.from_arrow(wanted))
        totals = cursor.execute(TOTALS).fetch_record_batch()
        assert_equal(cursor.rowcount, wanted.num_rows)
        assert_equal(duckdb.from_arrow(totals).to_arrow_table(), wanted)
        assert_equal(cursor.adbc_execute_schema(TOTALS), wanted.schema)

        agrees(connection, TOTALS.replace("trips", "outside"))
        assert_equal(agrees(connection, TOTALS.replace("ROLLUP", "").replace("trips", "trips WHERE id < 0")).schema, wanted.schema)
        ranked = """SELECT city, rank() OVER (ORDER BY sum(fare)) AS place FROM trips
            WHERE day = (SELECT max(day) FROM outside) GROUP BY city ORDER BY city"""
        agrees(connection, ranked)
        parameters(connection)

        plan = lambda words: "\n".join(line for (line,) in rows(connection, f"{words} {TOTALS}"))
        jobs = len(ask("job", "list"))
        assert "Stage map" in plan("EXPLAIN")
        assert_equal(len(ask("job", "list")), jobs)
        analyzed = plan("EXPLAIN ANALYZE")
        assert "succeeded" in analyzed and "city=Oslo" in analyzed, analyzed

    def count(below):
        with connect() as connection:
            return rows(connection, "SELECT count(*) FROM trips WHERE id < ?", [below])

    with ThreadPoolExecutor(8) as clients:
        assert_equal(list(clients.map(count, range(16))), [[(below,)] for below in range(16)])


def parameters(connection):
    noon = datetime.datetime(2027, 1, 1, 12, tzinfo=datetime.timezone(datetime.timedelta(hours=2)))
    with connection.cursor() as cursor:
        for city, trips in [("Oslo", 20000), ("O'Hare", 10000), ("' OR ''='", 0), (None, 0)]:
            assert_equal(cursor.execute("SELECT count(*) FROM trips WHERE city = ?", [city]).fetchall(), [(trips,)])
    filtered = "SELECT count(*) AS n FROM trips WHERE day = $1 AND seen < $2 AND fare > $3 AND km > $4 AND paid = $5"
    agrees(connection, filtered, [noon.date(), noon, Decimal("12.125"), 1e3, True])
    for comparison in ["=", ">", "<="]:
        agrees(connection, f"SELECT count(*) AS n FROM trips WHERE fare {comparison} ?", [Decimal("12")])
    values = (-(2**63), 0.1, "a\\'--\n", b"\x00\xff", Decimal("-0.10"), noon, noon.replace(tzinfo=None), noon.time())
    assert_equal(rows(connection, "SELECT " + ", ".join("?" * len(values)), values), [values])


def tables():
    store_trips()
    columns = pyarrow.parquet.read_schema("outside/0.parquet")
    with connect() as connection:
        assert_equal(connection.adbc_get_info()["vendor_name"], "Tidewater")
        assert_equal(connection.adbc_get_table_types(), ["TABLE", "VIEW"])
        assert_equal(connection.adbc_get_table_schema("trips"), columns)
        assert_equal(connection.adbc_get_table_schema("outside", catalog_filter="tidewater"), columns)

        def listed(**filters):
            (catalog,) = connection.adbc_get_objects(**filters).read_all().to_pylist()
            (schema,) = catalog["catalog_db_schemas"]
            assert_equal((catalog["catalog_name"], schema["db_schema_name"]), ("tidewater", "public"))
            names = lambda table: [column["column_name"] for column in table["table_columns"] or []]
            return {table["table_name"]: names(table) for table in schema["db_schema_tables"]}

        assert_equal(listed(), {"outside": columns.names, "trips": columns.names})
        assert_equal(listed(depth="tables", table_name_filter="tr%"), {"trips": []})

        for probe in ["SELECT 1 AS one", "select 'a' AS a, 1 + 1 AS b;", "SELECT 1 AS one WHERE 1 = 0"]:
            agrees(connection, probe)
        assert_equal(rows(connection, "SELECT 1"), [(1,)])
        assert_equal(rows(connection, 'SELECT id FROM "tidewater"."public"."trips" LIMIT 1'), [(0,)])
        assert_equal(len(pandas.read_sql_table("trips", connection)), 50000)
        for table in ["trips", "outside"]:
            agrees(connection, f"SELECT * FROM {table}")
            assert_equal(agrees(connection, f"SELECT * FROM {table} WHERE 1 = 0").schema, columns)
            agrees(connection, f"SELECT city, id * 2 AS twice, city AS again FROM {table} WHERE paid LIMIT 5000 OFFSET 3000")
        agrees(connection, "SELECT id FROM trips ORDER BY km DESC LIMIT 3")
        assert_equal(rows(connection, "SHOW TABLES"), [("outside",), ("trips",)])
        assert_equal(rows(connection, "DESCRIBE public.trips")[:2], [("id", "BIGINT"), ("city", "STRING")])
    assert_equal(ask("job", "list"), [])


def writes():
    store_trips()
    with connect() as connection, connection.cursor() as cursor:
        cursor.execute("CREATE TABLE cities AS SELECT city, count(*) AS trips FROM trips GROUP BY city")
        cursor.executemany("INSERT INTO cities VALUES (?, ?)", [("Bergen", 1)])
        assert_equal(cursor.rowcount, 1)
        cursor.adbc_statement.set_sql_query("INSERT INTO cities SELECT 'all', count(*) FROM outside")
        assert_equal(cursor.adbc_statement.execute_update(), 1)

    def insert(number):
        with connect() as connection:
            rows(connection, "INSERT INTO cities SELECT ?, count(*) FROM trips WHERE id < 10", [f"copy {number}"])

    def create(_):
        with connect() as connection, contextlib.suppress(dbapi.ProgrammingError, dbapi.OperationalError):
            rows(connection, "CREATE TABLE once AS SELECT count(*) FROM trips")
            return True

    with ThreadPoolExecutor(6) as clients, connect() as connection:
        list(clients.map(insert, range(6)))
        assert_equal(list(clients.map(create, range(6))).count(True), 1)
        assert_equal(rows(connection, "SELECT count(*), sum(trips) FROM cities"), [(12, 100061)])
        rows(connection, "DROP TABLE cities")
    assert_equal([table["name"] for table in ask("table", "list")], ["once", "trips"])


def refusals():
    with connect() as connection:
        # The folder of the table `outside` is not there yet.
        (catalog,) = connection.adbc_get_objects().read_all().to_pylist()
        assert_equal(catalog["catalog_db_schemas"][0]["db_schema_tables"], [])
    store_trips()
    with connect(TOKEN + "x") as wrong, dbapi.connect(URI, autocommit=True) as none:
        for unauthorized in [wrong, none]:
            with raises(dbapi.ProgrammingError, "UNAUTHENTICATED"):
                rows(unauthorized, "SELECT 1")
            with raises(dbapi.ProgrammingError, "UNAUTHENTICATED"):
                unauthorized.adbc_get_table_types()
    login = lambda password: dbapi.connect(URI, {"username": "ann", "password": password}, autocommit=True)
    with raises(dbapi.Error, "token"):
        login("guess")

    with login(TOKEN) as connection, connection.cursor() as cursor:
        for sql, words in [
            ("SELEKT 1", "syntax error"),
            ("SELECT sum(tip) FROM trips", 'unknown column "tip"'),
            ("SELECT count(*) FROM nowhere", 'no table "nowhere"'),
            ("SELECT count(*) FROM 'outside/0.parquet'", "needs --allow-path"),
            ("SELECT count(*) FROM other.trips", 'no table "other.trips"'),
            ("DELETE FROM trips", "read-only"),
            ("VACUUM trips", "read-only"),
            ("GRANT SELECT ON trips TO ann", "GRANT"),
            ("DROP TABLE trips", "read-only"),
            ("SELECT ?", "parameters"),
            (f"SELECT {'é' * 20000} FROM trips", "unknown column"),
        ]:
            with raises(dbapi.ProgrammingError, words):
                cursor.execute(sql)
        with raises(dbapi.OperationalError, "cannot compute"):
            cursor.execute("SELECT sum(CAST(city AS INT)) FROM trips")
        with raises(dbapi.ProgrammingError, "arrow.bool8"):
            truth = pyarrow.ExtensionArray.from_storage(pyarrow.bool8(), pyarrow.array([2], "int8"))
            rows(connection, "SELECT ?", pyarrow.record_batch([truth], ["0"]))
        with raises(dbapi.ProgrammingError, "one row of parameters"):
            cursor.executemany("SELECT 1", pyarrow.record_batch({"a": [1, 2, 3]}).select([]))
        with raises(Exception, "cannot compute"):
            cursor.execute("SELECT 1 / (id - 40000) FROM trips").fetchall()
        with raises(dbapi.NotSupportedError, "table put"):
            cursor.adbc_ingest("more", pyarrow.table({"a": [1]}))

        (partition,), _ = cursor.adbc_execute_partitions("SELECT count(*) FROM trips")
        cursor.adbc_read_partition(partition)
        assert_equal(cursor.fetchall(), [(50000,)])
        with raises(dbapi.Error, "good once"):
            cursor.adbc_read_partition(partition)
            cursor.fetchall()

        with pyarrow.flight.connect(URI) as raw:
            bearer = pyarrow.flight.FlightCallOptions(headers=[raw.authenticate_basic_token("ann", TOKEN)])
            for garbage, words in [(b"\xff" * 100, "not a Flight SQL"), (b"\0" * (2 << 20), "too large")]:
                with raises(pyarrow.ArrowException, words):
                    raw.do_get(pyarrow.flight.Ticket(garbage), bearer).read_all()
        assert_equal(rows(connection, "SELECT 1"), [(1,)])


def example():
    tidewater("scans", "save", "scans", "--rows", "100000")
    tidewater("run", tidewater("scans", "sql"), "--save", "totals")
    script = Path(__file__).parents[5] / "examples/analyst.py"
    shown = subprocess.run([sys.executable, script, URI, "token"], check=True, stdout=subprocess.PIPE).stdout
    assert shown.count(b"HUB-MEM") == 2 and b"median_scans" in shown, shown


def changes():
    import deltalake

    deltalake.write_deltalake("outside", duckdb.sql("SELECT range AS id, 0 AS n FROM range(5)"))
    merge = "USING (VALUES (1, 7), (?, 7)) s(id, n) ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"
    with connect() as connection, connection.cursor() as cursor:
        cursor.execute("CREATE TABLE own AS SELECT * FROM outside")
        for table in ["own", "outside"]:
            for sql, value, count in [(f"DELETE FROM {table} WHERE id > ?", 1, 3), (f"UPDATE {table} SET n = 1 WHERE id = ?", 0, 1), (f"MERGE INTO {table} t {merge}", 9, 2)]:
                cursor.executemany(sql, [(value,)])
                assert_equal(cursor.rowcount, count)
            assert_equal(rows(connection, f"SELECT * FROM {table} ORDER BY id"), [(0, 1), (1, 7), (9, 7)])
