"""Types of values, conversions into columns, and the order of rows."""

import json
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
from fixtures import services, sharing
from fixtures.changing import database, parquet, said
from fixtures.filling import answer
from fixtures.querying import table
from fixtures.reading import lines, records, value
from fixtures.services import ONE_WORKER, numbers_as_text
from fixtures.sharing import is_refused, run
from harness import case, expect, local_cluster, main, ok, open_bug, tidewater


@case
def a_merge_keeps_the_length_of_a_duration(folder):
    """A MERGE converts a duration of another unit or refuses it, as INSERT does, and does not make 7 s into 7,000 s.

    Bug: 643
    """
    import pyarrow
    import pyarrow.parquet

    for name, count, unit in ("old", 5, "s"), ("same", 7, "s"), ("finer", 7000, "ms"):
        parquet(folder / f"{name}.parquet", id=[1], delay=pyarrow.array([count], pyarrow.duration(unit)))
    with database(folder) as db:
        def merge(name):
            db.run("CREATE OR REPLACE TABLE t AS SELECT * FROM 'old.parquet'")
            done = db.attempt(f"MERGE INTO t USING '{name}.parquet' s ON t.id = s.id WHEN MATCHED THEN UPDATE SET *")
            db.run("SELECT * FROM t", "--output", folder / name)
            return done, pyarrow.parquet.read_table(folder / name)["delay"][0].as_py().total_seconds()

        assert merge("same")[1] == 7
        done, seconds = merge("finer")
        wanted = 7 if done.returncode == 0 else 5
        expect(seconds == wanted, f"after {said(done)}, expected a delay of {wanted} s, got {seconds} s")


@case
def merge_with_a_star_does_not_store_one_field_as_another(folder):
    """`MERGE ... INSERT *`, which matches by name, does not store a JSON file's `price.tip` as the table's `price.tax`.

    Bug: 644
    """
    def tax_after_merging(key, cluster):
        ok(tidewater("table", "put", "orders", lines(folder / "old.json", [{"id": 1, "price": {"net": 5, "tax": 1}}]), *cluster))
        new = lines(folder / f"{key}.json", [{"id": 2, "price": {"net": 10, key: 3}}])
        records("MERGE INTO orders o USING n ON o.id = n.id WHEN NOT MATCHED THEN INSERT *", *cluster, n=new)
        return value("SELECT sum(price.tax) FROM orders", *cluster)

    with local_cluster(folder) as cluster:
        assert tax_after_merging("tax", cluster) == 4
        got = tax_after_merging("tip", cluster)
    expect(got == 1, f"expected the tax to stay 1, since the new order has none, got {got}")


@case
def overwriting_the_null_partition_replaces_its_rows(folder):
    """INSERT OVERWRITE replaces the NULL partition however the NULL is written.

    Bug: 645
    """
    with database(folder) as db:
        db = db.having(t="t#format=delta")
        db.run("CREATE TABLE t (n INT, depot STRING) PARTITIONED BY (depot); INSERT INTO t VALUES (1, NULL)")
        db.run("INSERT OVERWRITE t PARTITION (depot = NULL) SELECT 2")
        assert db.rows("SELECT n FROM t") == ["2"]
        done = db.attempt("INSERT OVERWRITE t PARTITION (depot = CAST(NULL AS STRING)) SELECT 3")
        found, wanted = db.rows("SELECT n FROM t"), ["3" if done.returncode == 0 else "2"]
        expect(found == wanted, f"after {said(done)}, expected {wanted}, got {found}")


@case
def overwriting_the_partition_of_a_typed_null_removes_its_rows(folder):
    """INSERT OVERWRITE PARTITION (p = value) replaces the rows of that partition, however a NULL value is written.

    Bug: 645
    """
    table = f"{folder / 'table'}#format=delta"
    ok(run(table, "CREATE TABLE t PARTITIONED BY (p) AS SELECT * FROM (VALUES (1, 'a'), (2, NULL)) v(id, p)"))
    ok(run(table, "INSERT OVERWRITE t PARTITION (p = NULL) VALUES (3)"))
    assert sharing.rows(table) == ["1,a", "3,"]
    if not is_refused(run(table, "INSERT OVERWRITE t PARTITION (p = CAST(NULL AS STRING)) VALUES (4)")):
        expect(sharing.rows(table) == ["1,a", "4,"], f"expected ['1,a', '4,'], and the table has {sharing.rows(table)}")


@case
def a_char_column_matches_the_same_rows_after_table_put(folder):
    """`code = 'a'` finds the same row of Spark's CHAR(3) column in a file and in the table that was put from it.

    Bug: 646
    """
    field = {"name": "code", "type": "string", "nullable": True, "metadata": {"__CHAR_VARCHAR_TYPE_STRING": "char(3)"}}
    footer = {"org.apache.spark.sql.parquet.row.metadata": json.dumps({"type": "struct", "fields": [field]}), "org.apache.spark.version": "4.1.0"}
    pq.write_table(pa.table({"code": ["a  ", "bb "]}).replace_schema_metadata(footer), path := folder / "t.parquet")
    sql = "SELECT count(*) FROM t WHERE code = 'a'"
    with local_cluster(folder) as cluster:
        assert answer(sql, path, *cluster) == ["1"]
        if tidewater("table", "put", "t", path, *cluster).returncode != 2:
            found = answer(sql, None, *cluster)
            expect(found == ["1"], f"expected 1 row, as in the file, and got {found}")
            ok(tidewater("table", "get", "t", folder / "backup", *cluster))
            ok(tidewater("table", "put", "t", folder / "backup", *cluster))
            found = answer(sql, None, *cluster)
            expect(found == ["1"], f"expected 1 row after a restoration too, and got {found}")


@case
def one_instant_is_one_value_in_a_timestamp_column(folder):
    """Two clients that insert the same instant into a column declared as TIMESTAMP store the same value, as in Spark and in Delta.

    Bug: 650
    """
    with database(folder) as db:
        def values(db, name):
            db.run(f"CREATE TABLE {name} (scanned TIMESTAMP)")
            for zone in "UTC", "Asia/Tokyo":
                db.attempt(f"INSERT INTO {name} VALUES ('2027-01-01 11:00:00+05:00')", "--time-zone", zone)
            return db.rows(f"SELECT DISTINCT CAST(scanned AS STRING) FROM {name}")

        assert values(db.having(lake="lake#format=delta"), "lake") == ["2027-01-01 06:00:00"]
        found = values(db, "stored")
        expect(found == ["2027-01-01 06:00:00"], f"expected only 2027-01-01 06:00:00, got {found}")


@case
def a_cast_that_rounds_up_stays_behind_its_guard(folder):
    """A cast to fewer decimal places fails only for rows that pass the conditions written before it.

    Bug: 678
    """
    inputs = [table(folder, "parcels", scale=[1, 2], kg=pa.array([Decimal("12.34"), Decimal("999.99")], pa.decimal128(5, 2))),
              table(folder, "scales", scale=[1, 2], works=[True, False])]

    def run(kind):
        done = tidewater("run", f"SELECT scale FROM parcels JOIN scales USING (scale) WHERE works AND CAST(kg AS {kind}) > 10", "--format", "csv", *inputs)
        return done.stdout.split()[1:] if done.returncode == 0 else done.stderr.strip()[-200:]

    assert run("DECIMAL(3, 1)") == ["1"]
    got = run("DECIMAL(4, 1)")
    expect(got == ["1"], f"expected ['1'], got {got}")


@case
def a_request_id_does_not_change_the_columns_of_a_new_table(folder):
    """A column declared as TIMESTAMP takes a string with an offset, also if its CREATE TABLE had a request id.

    Bug: 679
    """
    with database(folder) as db:
        def insert(name, *flags):
            db.run(f"CREATE TABLE {name} (scanned TIMESTAMP)", *flags)
            return db.attempt(f"INSERT INTO {name} VALUES ('2027-01-01 11:00:00+05:00')")

        ok(insert("a"))
        done = insert("b", "--request-id", "create")
        expect(done.returncode == 0, f"expected exit 0; got exit {done.returncode}: {' '.join(done.stderr.split())[:150]}")


@case
def a_key_of_a_join_that_no_row_reaches_does_not_fail(folder):
    """A join's key that divides by zero does not fail the query if an earlier join has left no row.

    Bug: 680
    """
    def count(ids, divisor):
        inputs = {"u": {"id": [1, 3, 5]}, "w": {"id": pa.array(ids, pa.int64())}, "x": {"a": [1] * 101, "b": [1] * 100 + [0]}}
        flags = [word for name, columns in inputs.items() for word in ("--table", f"{name}={services.parquet(folder / f'{name}.parquet', **columns)}")]
        done = tidewater("run", f"SELECT count(*) FROM u JOIN w ON u.id = w.id JOIN x ON u.id = x.a // {divisor}", "--format", "csv", *flags, *ONE_WORKER)
        return done.stdout.split()[-1] if done.returncode == 0 else services.said(done)

    assert count([2, 4, 6], "nullif(x.b, 0)") == count([], "nullif(x.b, 0)") == "0"
    unmatched, empty = count([2, 4, 6], "x.b"), count([], "x.b")
    expect(unmatched == empty == "0", f"expected the count 0. If w has no match, got {unmatched}. If w is empty, got {empty}")


@case
def a_row_beyond_the_limit_does_not_fail_the_query(folder):
    """`ORDER BY id LIMIT 3` gives three rows although a result column cannot be computed for the fourth.

    Bug: 681
    """
    flags = numbers_as_text(folder)
    assert services.rows("SELECT id, TRY_CAST(s AS INT) AS n FROM t ORDER BY id LIMIT 3", *flags) == ["1,1", "2,2", "3,3"]
    done = tidewater("run", "SELECT id, CAST(s AS INT) AS n FROM t ORDER BY id LIMIT 3", "--format", "csv", *flags)
    expect(done.stdout.split()[1:] == ["1,1", "2,2", "3,3"], f"expected three rows, got {services.said(done)}")


@case
def a_restored_table_keeps_its_declared_types(folder):
    """After `table get` and `table put`, a TIMESTAMP has the same instants, a CHAR the same matches, and a sum the same type.

    Bug: 910
    """
    with database(folder) as db:
        db.run("CREATE TABLE visits (seen TIMESTAMP, code CHAR(3)); INSERT INTO visits VALUES ('2027-01-01 12:00:00', 'a'); "
               "CREATE TABLE totals AS SELECT sum(3) AS n FROM visits")
        for name in "visits", "totals":
            ok(tidewater("table", "get", name, folder / name, "--cluster", folder / "cluster"))
            db.run(f"DROP TABLE {name}")
            ok(tidewater("table", "put", name, folder / name, "--cluster", folder / "cluster"))
        done = db.attempt("INSERT INTO visits VALUES ('2027-01-01 14:00:00+02:00', 'a')")
        found = db.rows("SET TIME ZONE 'Europe/Oslo'; SELECT hour(seen), code = 'a', n > 2.6 FROM visits, totals")
        expect(found == ["13,true,true"] * 2, f"after {said(done)}, expected 13, true and true twice, and got {found}")


@case
def a_new_delta_table_keeps_its_declared_lengths(folder):
    """CREATE TABLE records CHAR(n) and VARCHAR(n) in a Delta table, as Spark does.

    Bug: 651
    """
    with database(folder) as db:
        db = db.having(t="t#format=delta")
        db.run("CREATE TABLE t (code CHAR(3), label VARCHAR(3)); INSERT INTO t VALUES ('a', 'b')")
        done = db.attempt("INSERT INTO t VALUES ('a', 'long')")
        found = db.rows("SELECT length(code), code = 'a', label FROM t")
        expect(found == ["3,true,b"], f"after {said(done)}, expected only the first row, padded, and got {found}")


@case
def one_column_may_be_two_keys_of_a_large_join(folder):
    """A join whose smaller side filters the larger is planned, although that side has fewer columns than the join has keys.

    Bug: 951
    """
    path = services.parquet(folder / "t.parquet", a=(keys := pa.array(range(4_000_000))), b=keys)
    few = f"(SELECT a AS k FROM '{path}' WHERE hash(a) % 4 = 0)"
    sql = f"SELECT count(*) FROM '{path}' JOIN {few} ON a IS NOT DISTINCT FROM k AND b IS NOT DISTINCT FROM k"
    flags = "--format", "csv", "--workers", 3, "--cores", 1, "--memory", "64MiB"
    wanted = ok(tidewater("run", f"SELECT count(*) FROM {few}", *flags)).stdout
    done = tidewater("run", sql, *flags)
    expect(done.stdout == wanted, f"expected {wanted}, and got {services.said(done)}")


@case
def a_sum_in_a_new_lake_table_does_not_round_its_neighbours(folder):
    """A sum of 3 is greater than 2.6 in a Delta or an Iceberg table, also after a change.

    Bug: 1107
    """
    with sharing.rest_catalog(folder) as (url, _):
        for path in f"{folder}/sums#format=delta", f"db.sums#catalog={url}":
            ok(run(path, "CREATE TABLE t AS SELECT 1 AS k, sum(x) AS n FROM (VALUES (1), (2)) AS v(x); UPDATE t SET k = 2"))
            found = ok(run(path, "SELECT n > 2.6 FROM t", "--format", "csv")).stdout.split()[-1]
            expect(found == "true", f"in {path}, 3 > 2.6 is {found}")


@case
def set_to_default_does_not_store_null_in_place_of_a_default(folder):
    """`SET n = DEFAULT` gives an Iceberg column its write default, or is refused."""
    with sharing.rest_catalog(folder) as (url, catalog):
        path = f"db.t#catalog={url}"
        catalog.create_table("db.t", pa.schema([("id", pa.int64()), ("n", pa.int64())])).update_schema().set_default_value("n", 7).commit()
        ok(run(path, "INSERT INTO t VALUES (1, 2)"))
        wanted = "1,2" if is_refused(run(path, "UPDATE t SET n = DEFAULT")) else "1,7"
        expect(sharing.rows(path) == [wanted], f"expected {wanted}, and the table has {sharing.rows(path)}")


@case
def a_limit_leaves_a_long_value_its_memory(folder):
    """A string that takes most of a row's 1 MiB can be selected under ORDER BY and LIMIT."""
    [row] = services.rows("SELECT id, repeat(s, 900000) AS v FROM t ORDER BY id LIMIT 1", *numbers_as_text(folder))
    expect(row == "1," + "1" * 900_000, f"got {len(row)} characters")


@open_bug
def a_key_does_not_fail_beside_an_empty_join_that_a_later_condition_reads(folder):
    """A join's key that cannot be cast does not fail the query if a cross join with an empty join has left no row.

    Bug: 1369
    Class: REFUSAL
    Promise: none exactly: 13.8 covers only conditions.
    Cause: `tests_for_cross_joins` (crates/query/sql/src/optimize/keys.rs) does not copy such a part, which could be much work.
    Fix: share the part with its test, once the later conditions have been pushed into it.
    """
    query = """SELECT count(*) FROM t AS u CROSS JOIN (SELECT a.id FROM t AS a JOIN t AS b ON a.id = b.id + 1000) AS e
        JOIN t ON u.id = {}(t.s AS INT) AND e.id <> t.id"""
    flags = numbers_as_text(folder)
    assert services.rows(query.format("TRY_CAST"), *flags) == ["0"]
    done = tidewater("run", query.format("CAST"), "--format", "csv", *flags)
    expect(done.stdout.split()[1:] == ["0"], f"expected the count 0, got {services.said(done)}")


@case
def a_key_does_not_fail_beside_an_empty_cross_join(folder):
    """A join's key that cannot be cast fails the query only if a cross join has left a row.

    Bug: 1219
    """
    key = "u.id = CAST(t.s AS INT)"
    flags = numbers_as_text(folder)
    for tables in [
        f"t AS u CROSS JOIN (SELECT 1 FROM t WHERE id < ?) JOIN t ON {key}",
        f"t AS u CROSS JOIN (SELECT count(*) FROM t HAVING count(*) < ?) JOIN t ON {key}",
        f"t AS u JOIN t AS w ON u.id = w.id CROSS JOIN (SELECT 1 FROM t WHERE id < ?) JOIN t ON {key}",
        f"t AS u CROSS JOIN (SELECT id FROM t WHERE id < ?) AS e JOIN t ON {key} AND e.id <> t.id",
        f"t AS a JOIN t AS b ON a.id = b.id AND b.id < ? CROSS JOIN t AS u JOIN t ON {key}",
        f"t AS u, t, t AS e WHERE e.id < ? AND {key}",
    ]:
        empty, filled = (tidewater("run", f"SELECT count(*) FROM {tables.replace('?', bound)}", "--format", "csv", *flags)
                         for bound in ("0", "1000"))
        expect(empty.stdout.split()[1:] == ["0"], f"expected the count 0 of {tables}, got {services.said(empty)}")
        expect(filled.returncode == 1, f"expected a failure of {tables}, got {services.said(filled)}")


if __name__ == "__main__":
    main()
