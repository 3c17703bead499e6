"""Names inside a query: columns, views, macros and PIVOT."""

import json
import os
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
from fixtures.changing import database, said
from fixtures.querying import REFUSED, rows, table
from harness import LocalCluster, case, expect, local_cluster, main, ok, options, released, tidewater


@case
def a_struct_field_in_a_subquery_is_that_of_its_own_from(folder):
    """In `WHERE parcel.id IN (SELECT parcel.id FROM lost)`, the inner `parcel.id` is the field of the CTE or the view `lost`.

    Bug: 618
    """
    scans = table(folder, "scans", parcel=[{"id": n, "kg": 10 * n} for n in (1, 2, 3, 4)], state=["ok", "lost", "ok", "ok"])
    with local_cluster(folder) as cluster:
        def selected(source):
            return rows("WITH lost AS (SELECT * FROM scans WHERE state = 'lost') "
                        f"SELECT parcel.id FROM scans WHERE parcel.id IN (SELECT parcel.id FROM {source}) ORDER BY 1", scans, *cluster)

        def left_by_delete(source):
            ok(tidewater("run", "CREATE OR REPLACE TABLE parcel AS SELECT parcel.id, parcel.kg FROM scans", scans, *cluster))
            done = tidewater("run", f"DELETE FROM parcel WHERE id IN (SELECT parcel.id FROM {source})", scans, *cluster)
            return REFUSED if done.returncode == 2 else ok(done) and rows("SELECT id FROM parcel ORDER BY 1", *cluster)

        ok(tidewater("run", "CREATE TABLE events AS SELECT * FROM scans; "
                     "CREATE VIEW losses AS SELECT * FROM events WHERE state = 'lost'", scans, *cluster))
        wanted = [(1,), (3,), (4,)]
        assert selected("scans WHERE state = 'lost'") == [(2,)]
        assert left_by_delete("scans WHERE state = 'lost'") == wanted
        got, left = selected("lost"), left_by_delete("losses")
    expect(got in ([(2,)], REFUSED) and left in (wanted, REFUSED),
           f"the SELECT must give [(2,)], and gave {got}; the DELETE must leave {wanted}, and left {left}")


@case
def a_column_with_a_schema_belongs_to_the_table_in_that_schema(folder):
    """`public.orders.id` means a column of `public.orders`, and never one of `staging.orders`.

    Bug: 619
    """
    fill = "CREATE OR REPLACE TABLE orders AS SELECT * FROM (VALUES (1), (2), (3)) v(id)"
    delete = "DELETE FROM public.orders WHERE EXISTS (SELECT 1 FROM staging.{} WHERE id = public.orders.id)"
    with database(folder) as db:
        db.run("CREATE SCHEMA staging; CREATE TABLE staging.late AS SELECT 2 AS id; CREATE TABLE staging.orders AS SELECT 2 AS id")
        db.run(f"{fill}; {delete.format('late')}")
        assert db.rows("SELECT * FROM orders") == ["1", "3"]
        db.run(fill)
        done = db.attempt(delete.format("orders"))
        left, wanted = db.rows("SELECT * FROM orders"), ["1", "3"] if done.returncode == 0 else ["1", "2", "3"]
        expect(left == wanted, f"after {said(done)}, expected the rows {wanted}, got {left}")


@case
def a_column_of_public_is_not_that_of_another_schema(folder):
    """`public.scans.id` in a subquery of `archive.scans` is the enclosing table's, so only the archived rows are deleted.

    Bug: 619
    """
    with local_cluster(folder) as cluster:
        def left_by_delete(archived):
            ok(tidewater("run", "CREATE OR REPLACE TABLE scans AS SELECT * FROM (VALUES (1), (2), (3), (4)) AS v(id); "
                         f"CREATE TABLE {archived} AS SELECT * FROM scans WHERE id = 1", *cluster))
            done = tidewater("run", f"DELETE FROM public.scans WHERE EXISTS (SELECT 1 FROM {archived} WHERE id = public.scans.id)", *cluster)
            return REFUSED if done.returncode == 2 else ok(done) and rows("SELECT id FROM scans ORDER BY 1", *cluster)

        ok(tidewater("run", "CREATE SCHEMA archive", *cluster))
        wanted = [(2,), (3,), (4,)]
        assert left_by_delete("archive.old_scans") == wanted
        left = left_by_delete("archive.scans")
    expect(left in (wanted, REFUSED), f"the DELETE must leave {wanted}, and left {left}")


@case
def a_view_does_not_read_the_columns_of_the_query_that_uses_it(folder):
    """A view whose table has lost a column is an error, and does not take that column from the enclosing statement.

    Bug: 620
    """
    fill = "CREATE OR REPLACE TABLE customers AS SELECT * FROM (VALUES (1), (2), (3)) v(id)"
    delete = "DELETE FROM customers WHERE customers.id IN (SELECT to_erase.id FROM to_erase)"
    with database(folder) as db:
        db.run(f"{fill}; CREATE TABLE requests AS SELECT 2 AS id; CREATE VIEW to_erase AS SELECT id FROM requests; {delete}")
        assert db.rows("SELECT * FROM customers") == ["1", "3"]
        db.run(f"{fill}; CREATE OR REPLACE TABLE requests AS SELECT 2 AS customer_id")
        assert db.attempt("SELECT * FROM to_erase").returncode == 2
        done = db.attempt(delete)
        left = db.rows("SELECT * FROM customers")
        expect(done.returncode != 0 and left == ["1", "2", "3"], f"expected a refusal and the rows 1, 2, 3; got {said(done)} and {left}")


@case
def a_view_in_a_subquery_cannot_read_the_enclosing_query(folder):
    """A view has the same rows inside a subquery as by itself, whichever columns the enclosing statement has.

    Bug: 620
    """
    inputs = [table(folder, "source", id=[1, 2, 3, 4], kg=[50, 1, 50, 1]), table(folder, "scale", id=[1, 2, 3, 4], grams=[900, 40000, 700, 800])]
    with local_cluster(folder) as cluster:
        def run(sql):
            return ok(tidewater("run", sql, *inputs, *cluster))

        def left_by_delete(view):
            run("CREATE OR REPLACE TABLE parcels AS SELECT * FROM source")
            done = tidewater("run", f"DELETE FROM parcels WHERE id IN (SELECT {view}.id FROM {view})", *cluster)
            return REFUSED if done.returncode == 2 else ok(done) and rows("SELECT id FROM parcels ORDER BY 1", *cluster)

        wanted = [(1,), (3,), (4,)]
        run("CREATE TABLE weighed AS SELECT * FROM scale; CREATE TABLE refunds AS SELECT 2 AS id; "
            "CREATE VIEW control AS SELECT id, grams / 1000 AS kilos FROM weighed WHERE kilos > 30; "
            "CREATE VIEW heavy AS SELECT id, grams / 1000 AS kg FROM weighed WHERE kg > 30; "
            "CREATE VIEW refunded AS SELECT id FROM refunds")
        assert rows("SELECT id FROM heavy", *cluster) == [(2,)]
        assert left_by_delete("control") == left_by_delete("refunded") == wanted
        by_alias = left_by_delete("heavy")
        run("CREATE OR REPLACE TABLE refunds AS SELECT 2 AS parcel_id")
        assert rows("SELECT * FROM refunded", *cluster) == REFUSED
        by_stale_view = left_by_delete("refunded")
    expect(by_alias in (wanted, REFUSED) and by_stale_view == REFUSED,
           f"deleting the view's one id must leave {wanted}, and left {by_alias}; "
           f"a DELETE by the view whose column is gone must be refused, and left {by_stale_view}")


@case
def a_view_picks_the_same_row_of_a_tie_whichever_columns_are_read(folder):
    """Archiving a view's rows and then deleting them by id loses no row.

    Bug: 621
    """
    script = """CREATE OR REPLACE TABLE s AS SELECT * FROM (VALUES (1, 0, 'a', 2), (1, {}, 'b', 1)) v(k, ts, v, id);
        CREATE OR REPLACE VIEW oldest AS SELECT * FROM s QUALIFY row_number() OVER (PARTITION BY k ORDER BY ts) = 1;
        CREATE OR REPLACE TABLE archive AS SELECT * FROM oldest;
        DELETE FROM s WHERE id IN (SELECT id FROM oldest);
        SELECT id FROM s UNION ALL SELECT id FROM archive"""
    with database(folder) as db:
        assert db.rows(script.format(1)) == ["1", "2"]
        found = db.rows(script.format(0))
        expect(found == ["1", "2"], f"expected the ids 1 and 2 in the table and its archive, got {found}")


@case
def a_window_does_not_fail_for_a_column_that_the_query_never_names(folder):
    """`row_number` works although another column of FROM cannot be read.

    Bug: 921
    """
    (folder / "mix").mkdir()
    table(folder / "mix", "a", ts=[1], x=["a"], s=[{"n": 1, "y": "a"}])
    table(folder / "mix", "b", ts=[2], x=[1], s=[{"n": 1, "y": 2}])
    pq.write_table(pa.table({"ts": [1, 2], "x": pa.array([1, 1001], pa.timestamp("ns"))}), folder / "int96.parquet",
                   use_deprecated_int96_timestamps=True, store_schema=False)
    many = range(1, 6000)
    (folder / "late.csv").write_text("ts,x\n" + "".join(f"{n},{'x' if n == 3000 else n}\n" for n in many))
    (folder / "late.json").write_text("".join(json.dumps({"ts": n} | ({"x": 1} if n == 3000 else {})) + "\n" for n in many))
    with local_cluster(folder, workers=1) as cluster:
        for path in "mix", "int96.parquet", "late.csv#sample_rows=100", "late.json#sample_rows=100":
            for flags in [], [*cluster, "--save", "first"]:
                def first(columns, path=path, flags=flags):
                    sql = f"SELECT {columns} FROM (SELECT * FROM t) QUALIFY row_number() OVER (ORDER BY ts) = 1"
                    return tidewater("run", sql, f"--table=t={folder / path}", *flags)

                done = first("ts")
                expect(done.returncode == 0, f"expected a row of {path}, and got {said(done)}")
                assert first("ts, x").returncode != 0, path
            assert rows("SELECT * FROM first", *cluster) == [(1,)]


@case
def the_same_row_wins_a_tie_whether_or_not_a_column_is_parsed(folder):
    """A window or a limit keeps the same row of a CSV or JSON file, whether or not the query also has `to_date(day, …)`.

    Bug: 927
    """
    (folder / "t.csv").write_text("ts;day;id\n0;01.02.2027;1\n0;31.01.2027;2\n")
    (folder / "t.json").write_text('{"ts": 0, "day": "01.02.2027", "id": 1}\n{"ts": 0, "day": "31.01.2027", "id": 2}\n')
    for path in "t.csv", "t.json":
        for source in "t", "(SELECT * FROM t UNION ALL SELECT * FROM t)":
            for choice in "QUALIFY row_number() OVER (ORDER BY ts) = 1", "ORDER BY ts LIMIT 1":
                for more in "", ", to_date(day, 'dd.MM.yyyy')":
                    sql = f"SELECT id{more} FROM (SELECT * FROM {source} {choice})"
                    got = rows(sql, f"--table=t={folder / path}")
                    expect(got[0][0] == 2, f"expected the row of January from {sql} over {path}, and got {got}")


@case
def a_delete_keeps_a_column_that_is_named_like_a_field(folder):
    """A column "address.zip" that 0.3.0 saved beside a struct `address` is in `SELECT *`, and keeps its values through a DELETE.

    Bug: 905
    """
    numbers = table(folder, "n", k=list(range(200_000)))
    create = """CREATE TABLE t AS SELECT k, -k AS "address.zip", named_struct('zip', k + 1) AS address FROM n"""
    with LocalCluster(released("0.3.0"), folder / "cluster", "--workers", 3, "--cores", 1, "--memory", "64MiB"):
        subprocess.run([released("0.3.0"), "run", create, numbers, "--cluster", folder / "cluster"], check=True, capture_output=True)
    with local_cluster(folder) as cluster:
        ok(tidewater("run", "DELETE FROM t WHERE k = 4", *cluster))
        got = rows("SELECT * FROM t WHERE k IN (4, 5)", *cluster)
        expect(got == [(5, -5, {"zip": 6})], f"expected 5, -5 and the zip 6, and got {got}")


@case
def month_to_date_counts_by_a_column_named_version(folder):
    """With `ROLLUP_KEY=version`, examples/month_to_date.sh counts the users of each version of an app.

    Bug: 632
    """
    def counted(key):
        for day, users in (("01", [1, 2, 3]), ("02", [1, 4, 3])):
            (partition := folder / key / f"day=2027-01-{day}").mkdir(parents=True)
            pq.write_table(pa.table({key: ["old", "old", "new"], "user_id": users}), partition / "0.parquet")
        settings = {"ROLLUP_KEY": key, "ROLLUP_ID": "user_id", "ROLLUP_SEQUENTIAL_IDS": "true", "PATH": f"{folder}/bin:{os.environ['PATH']}"}
        done = subprocess.run(["bash", options.project / "examples/month_to_date.sh", folder / key, folder / "states", "2027-01-01",
                               "2027-01-31", "--format", "csv"], env=os.environ | settings, capture_output=True, text=True)
        return sorted(done.stdout.split()[1:]) if done.returncode == 0 else REFUSED

    (folder / "bin").mkdir()
    (folder / "bin/tidewater").symlink_to(options.binary)
    wanted = ["new,2,1", "old,4,3"]
    assert counted("app") == wanted
    got = counted("version")
    expect(got in (wanted, REFUSED), f"expected {wanted}, and got {got}")


@case
def views_may_be_nested_as_deep_as_the_manual_says(folder):
    """A chain of 40 views can be created and read, since views "may be nested 64 deep".

    Bug: 638
    """
    with database(folder) as db:
        def read_through(depth):
            views = "".join(f"CREATE OR REPLACE VIEW v{n + 1} AS SELECT * FROM v{n}; " for n in range(depth))
            return db.attempt(f"CREATE OR REPLACE TABLE v0 AS SELECT 1 AS id; {views}SELECT * FROM v{depth}", "--format", "csv")

        assert read_through(10).stdout.split() == ["id", "1"]
        done = read_through(40)
        expect(done.stdout.split() == ["id", "1"], f"expected the row 1; got {said(done)}")


@case
def a_window_that_worked_before_works_until_the_upgrade_is_finalized(folder):
    """A `row_number` query of 0.3.0 works while an upgrade is not yet finalized, although a column that it does not name has a bad value.

    Bug: 953
    """
    (path := folder / "scans.csv").write_text("id,depot,note\n" + "".join(f"{n},{n % 3},{'torn' if n == 700_001 else n}\n" for n in range(1_000_000)))
    query = f"SELECT id FROM '{path}' QUALIFY row_number() OVER (PARTITION BY depot ORDER BY id) = 1"
    with LocalCluster(released("0.3.0"), folder / "cluster", "--workers", 3, "--cores", 1, "--memory", "64MiB") as before:
        before.call("run", query)
    with local_cluster(folder) as cluster:
        during = tidewater("run", query, *cluster)
        ok(tidewater("cluster", "finalize", *cluster))
        ok(tidewater("run", query, *cluster))
        expect(during.returncode == 0, f"exit code {during.returncode}: {during.stderr.strip()}")


@case
def twenty_full_joins_may_share_a_key(folder):
    """A chain of twenty `FULL JOIN … USING (k)` is computed.

    Bug: 895
    """
    def joined(count):
        return rows("SELECT count(*) FROM (SELECT 0 AS k) t0 " + " ".join(f"FULL JOIN (SELECT {n} AS k) t{n} USING (k)" for n in range(1, count + 1)))

    assert joined(10) == [(11,)]
    expect((got := joined(20)) == [(21,)], f"expected 21 rows, and got {got}")


if __name__ == "__main__":
    main()
