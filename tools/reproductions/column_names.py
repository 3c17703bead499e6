"""Names inside a query: columns, views, macros and PIVOT."""

import os
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
from fixtures import computing
from fixtures.changing import database, said
from fixtures.computing import in_duckdb
from fixtures.filling import answer, text
from fixtures.querying import REFUSED, rows, table
from harness import case, expect, local_cluster, main, ok, open_bug, options, tidewater
from steps import last_line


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


@open_bug
def a_joined_unnest_reads_the_table_beside_it(folder):
    """In a subquery, `FROM claims JOIN UNNEST(tags) ... ON condition` unnests the tags of `claims`, or is refused.

    Bug: 626
    Class: WRONG
    Promise: 1.9
    Takes: plain use. The enclosing query has a column of the same name. Without one, the statement is refused.
    Cause: confirmed. For any ON but `true`, `enclose` in crates/query/sql/src/bind/generators.rs makes the generator a
        derived table, which `Binder::relation` binds without the join's left side, but with the enclosing scopes.
    Fix: bind a generator's arguments in the left side's scope first. Then apply ON as a filter, or refuse.
    """
    inputs = [table(folder, "parcels", id=[1, 2], tags=[["wet"], ["heavy"]]), table(folder, "claims", parcel=[1, 2], tags=[["late"], ["wet"]])]

    def wet(join):
        return rows(f"SELECT id FROM parcels WHERE id IN (SELECT parcel FROM claims {join} tag = 'wet')", *inputs)

    assert wet("CROSS JOIN UNNEST(tags) AS t(tag) WHERE") == [(2,)]
    got = wet("JOIN UNNEST(tags) AS t(tag) ON")
    expect(got in ([(2,)], REFUSED), f"expected [(2,)], got {got}")


@open_bug
def pivot_groups_by_a_column_that_is_named_like_a_unit_or_a_field(folder):
    """PIVOT groups by the column `day`, although its aggregate has `timestampdiff(DAY, ...)`.

    Bug: 627
    Class: WRONG
    Promise: 1.1, and docs/reference/sql.md: "PIVOT groups by all the other columns of its table"
    Takes: plain use. A word in the aggregate or after FOR that is no column (a unit, a struct's field, a table's alias or
        a lambda's variable) is also the name of another column.
    Cause: confirmed. `as_subquery` in crates/query/sql/src/bind/pivot.rs decides which columns are read by matching every
        identifier, and every part of a dotted one, in the unbound syntax. The column vanishes, and its groups are merged.
    Fix: bind the measures and the keys first, and leave out only the columns that the bound expressions read.
    """
    def pivoted(name):
        return rows(f"""
            SELECT * FROM (VALUES ('Oslo', 1, 'air', DATE '2027-01-01', DATE '2027-01-03'),
                                  ('Oslo', 2, 'air', DATE '2027-01-02', DATE '2027-01-07'),
                                  ('Oslo', 2, 'sea', DATE '2027-01-02', DATE '2027-01-12')) AS trips(depot, {name}, via, sent, arrived)
            PIVOT (max(timestampdiff(DAY, sent, arrived)) FOR via IN ('air', 'sea')) ORDER BY ALL""")

    wanted = [("Oslo", 1, 2, None), ("Oslo", 2, 5, 10)]
    assert pivoted("shift") == wanted
    got = pivoted("day")
    expect(got in (wanted, REFUSED), f"expected {wanted}, got {got}")


@open_bug
def pivot_after_a_join_pivots_the_whole_join(folder):
    """`a NATURAL JOIN b PIVOT (...)` pivots the join's rows, as in both Spark and DuckDB, or is refused as it is after ON.

    Bug: 628
    Class: WRONG
    Promise: 1.9
    Takes: plain use. PIVOT directly after a NATURAL JOIN or a CROSS JOIN.
    Cause: confirmed. The parser attaches PIVOT to the last table, and `Binder::relation` in crates/query/sql/src/bind/mod.rs
        pivots that alone. Here that removes the shared column, so the natural join becomes a cross join.
    Fix: move a PIVOT on a join's right side up to the whole join so far, or refuse it without parentheses.
    """
    inputs = [table(folder, "carriers", via=["air", "sea"], carrier=["Swift", "Whale"]), table(folder, "loads", via=["air", "sea"], kg=[1, 20])]

    def pivoted(source):
        return rows(f"SELECT carrier, air, sea FROM {source} PIVOT (max(kg) FOR via IN ('air', 'sea')) ORDER BY 1", *inputs)

    wanted = [("Swift", 1, None), ("Whale", None, 20)]
    assert pivoted("(SELECT * FROM carriers NATURAL JOIN loads)") == wanted
    got = pivoted("carriers NATURAL JOIN loads")
    expect(got in (wanted, REFUSED), f"expected {wanted}, got {got}")


@open_bug
def a_macro_call_is_an_expression_in_every_clause(folder):
    """A macro that gives a constant is not a position in DISTINCT ON, as it is none in ORDER BY or GROUP BY.

    Bug: 630
    Class: WRONG
    Promise: 1.1, 13.10
    Takes: plain use of a very simple macro. Likewise `SELECT -id AS id … ORDER BY same(id)` sorts by the alias, unlike DuckDB.
    Cause: confirmed. `macro_edits` (crates/query/sql/src/expand.rs) pastes `(1)` or `((id))`, which the binder takes for a whole entry.
        `CallsInKeys` guards only numbers, and only in two clauses.
    Fix: expand macros in the binder, after positions and aliases have been resolved.
    """
    query = "SELECT DISTINCT ON ({}) id FROM (VALUES (1), (2), (3)) v(id)"
    with database(folder) as db:
        db.run("CREATE MACRO tenant() AS 1")
        assert db.rows(query.format("tenant() + 0")) == ["1"]
        done = db.attempt(query.format("tenant()"), "--format", "csv")
        expect(done.returncode == 2 or done.stdout.split() == ["id", "1"], f"expected one row, got {done.stdout.split()[1:]}")


@open_bug
def a_macro_reads_its_parameter_named_current_date(folder):
    """A macro with the parameter `current_date` computes with its argument, as in DuckDB, or is refused.

    Bug: 631
    Class: WRONG
    Promise: 1.1, and "A macro is one expression over its parameters" in guide/tables.md
    Takes: plain use. The argument is ignored, and today's date is used. A column of that name does hide the function.
    Cause: confirmed. `parameter_uses` in crates/query/sql/src/expand.rs looks only at identifiers, and the parser makes a
        call of this name, as of `current_time` and `current_timestamp`.
    Fix: pass each node through `bare_call` there, as the binder does.
    """
    with local_cluster(folder, workers=1) as cluster:
        def age(name):
            return computing.rows(f"CREATE OR REPLACE MACRO days_open(opened, {name}) AS datediff({name}, opened); "
                        "SELECT days_open(DATE '2024-01-01', DATE '2024-01-31') AS days", *cluster)

        assert age("as_of") == [(30,)]
        got = age("current_date")
    expect(got in ([(30,)], REFUSED), f"expected [(30,)], and got {got}")


@open_bug
def month_to_date_counts_by_a_column_named_version(folder):
    """With `ROLLUP_KEY=version`, examples/month_to_date.sh counts the users of each version of an app.

    Bug: 632
    Class: WRONG
    Promise: 15.1
    Takes: plain use of the script's own setting. It exits with 0, and gives one row for each day, labelled with a digest.
    Cause: confirmed. The script keeps its states in folders `version=...`, and a folder overrides a file's column.
    Fix: store the key and the id under fixed names in the states, and name the key only in the result.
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


@open_bug
def a_struct_names_a_field_after_the_field_that_it_reads(folder):
    """`to_json(struct(get(stops, 0).city, attributes['service']))` has the keys `city` and `service`, as in Spark.

    Bug: 633
    Class: WRONG
    Promise: 13.2
    Takes: plain use. The keys are `col1` and `col2`. So are those of `struct(a, b)` in a macro, whatever it is called with.
    Cause: confirmed. `named_field` in crates/query/sql/src/bind/nested.rs knows only plain and dotted names, and neither a
        field of an expression, a subscript, nor the parentheses that a macro puts around its arguments.
    Fix: follow Spark's `CreateStruct`, after removing parentheses.
    """
    source = "FROM (SELECT [{'city': 'Oslo'}] AS stops, {'city': 'Oslo'} AS origin, MAP {'service': 'air'} AS attributes, 'air' AS service)"
    wanted = [('{"city":"Oslo","service":"air"}',)]
    assert computing.rows(f"SELECT to_json(struct(origin.city, service)) {source}") == wanted
    got = computing.rows(f"SELECT to_json(struct(get(stops, 0).city, attributes['service'])) {source}")
    expect(got in (wanted, REFUSED), f"expected {wanted}, and got {got}")


@open_bug
def arithmetic_after_a_json_arrow_belongs_to_the_index(folder):
    """`readings ->> n - 1` is the element at `n - 1`, as in DuckDB and PostgreSQL.

    Bug: 634
    Class: WRONG
    Promise: 13.2
    Takes: plain use. It is read as `(readings ->> n) - 1`, which gives a plausible number, since strings are cast.
    Cause: confirmed. `get_next_precedence` in crates/query/sql/src/dialect.rs binds the arrows more tightly than `+`.
    Fix: bind them between arithmetic and comparisons, or refuse arithmetic beside an arrow without parentheses.
    """
    meters = computing.table(folder, "meters", readings=["[10, 20, 30]"], n=[2])
    sql = "SELECT CAST(readings ->> {} AS INT) FROM meters"
    wanted = in_duckdb(sql.format("n - 1"))
    assert computing.rows(sql.format("(n - 1)"), meters) == wanted
    got = computing.rows(sql.format("n - 1"), meters)
    expect(got in (wanted, REFUSED), f"expected {wanted}, and got {got}")


@open_bug
def two_equal_generators_are_crossed_or_refused(folder):
    """`SELECT explode(items) AS a, explode(items) AS b` gives all pairs of a basket, as in Spark, or is refused.

    Bug: 635
    Class: WRONG
    Promise: 1.1, and "A select list may have one such call" in reference/nested.md
    Takes: plain use. Each item is paired only with itself, so a count of pairs with `a < b` is 0.
    Cause: confirmed. `selected_generator` in crates/query/sql/src/translate/generators.rs refuses two generators only if
        their arguments differ.
    Fix: count the calls as they are written, in `replace_selected`.
    """
    baskets = computing.table(folder, "baskets", items=[["egg", "ham", "tea"]])
    assert computing.rows("SELECT count(*) FROM baskets, UNNEST(items) AS x(a), UNNEST(items) AS y(b) WHERE a < b", baskets) == [(3,)]
    got = computing.rows("SELECT count(*) FROM (SELECT explode(items) AS a, explode(items) AS b FROM baskets) WHERE a < b", baskets)
    expect(got in ([(3,)], REFUSED), f"expected [(3,)], and got {got}")


@open_bug
def a_key_that_is_given_by_its_alias_too_is_another_key(folder):
    """`ROLLUP (depot, d)`, where `d` is an alias of `depot`, gives the rows on which Spark and DuckDB agree, or is refused.

    Bug: 636
    Class: WRONG
    Promise: 1.1, 13.11 (ambiguous grouping expressions are refused). spark-differences.md does not list it.
    Takes: plain use, with one key spelled in two ways in grouping sets. The position of an aliased column acts as its alias does.
        Tidewater's answer is the more natural one, so listing it as a difference would also settle this.
    Cause: suspected. `expand` (crates/query/sql/src/bind/grouping_sets.rs) replaces aliases by their expressions before keys are merged.
    Fix: refuse grouping sets that give one key both by an alias and by its expression.
    """
    path = text(folder / "t.csv", "depot,n\nOslo,1\nAlta,2\n")
    sql = "SELECT depot AS d, sum(n) AS total FROM t GROUP BY ROLLUP (depot, {}) ORDER BY d, total"
    assert answer(sql.format("depot"), path) == ["Alta,2", "Alta,2", "Oslo,1", "Oslo,1", ",3"]
    found, wanted = answer(sql.format("d"), path), ["Alta,2", "Oslo,1", ",1", ",2", ",3"]
    expect(found in (wanted, None), f"expected {wanted} or a refusal, and got {found}")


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


@open_bug
def qualify_may_filter_on_a_plain_column(folder):
    """QUALIFY works if the SELECT list has a window, although the condition does not use it.

    Bug: 640
    Class: REFUSAL
    Promise: 1.9, and the grammar of docs/reference/sql.md. The message itself says that a window in the SELECT list is enough.
    Takes: plain use: keeping some rows after lag has been computed over all of them. DuckDB answers it.
    Cause: suspected. The message is that of DataFusion's SQL planner, which is given the statement after crates/query/sql has
        rewritten it, and no longer finds the window of the SELECT list.
    Fix: decide from the statement as it was written, and plan QUALIFY as a filter above all of its windows.
    """
    sql = "SELECT id, lag(id) OVER (ORDER BY id) AS p FROM (VALUES (1), (2), (3)) t(id) QUALIFY {}"
    assert ok(tidewater("run", sql.format("p = 2"), "--format", "csv")).stdout.split() == ["id,p", "3,2"]
    done = tidewater("run", sql.format("id = 3"), "--format", "csv")
    expect(done.stdout.split() == ["id,p", "3,2"], f"expected the row 3,2 but got exit code {done.returncode}: {last_line(done)}")


@open_bug
def two_filters_may_differ_only_in_their_subqueries(folder):
    """Two aggregates whose FILTERs differ only in a scalar subquery are both computed.

    Bug: 641
    Class: REFUSAL
    Promise: docs/reference/functions.md: "Every aggregate accepts FILTER (WHERE ...)"
    Takes: plain use.
    Cause: confirmed. DataFusion names every scalar subquery in a FILTER `<subquery>`, and refuses two aggregates of one
        name. `name_tests` in crates/query/sql/src/bind/mod.rs numbers only IN, EXISTS, ANY and ALL.
    Fix: number scalar subqueries in the same way.
    """
    scans = table(folder, "scans", day=[1, 1, 2, 3, 3, 3])

    def counted(form):
        return rows("SELECT " + ", ".join(form.format(f"day = (SELECT {end}(day) FROM scans)") for end in ("min", "max")) + " FROM scans", scans)

    assert counted("count_if({})") == [(2, 3)]
    got = counted("count(*) FILTER (WHERE {})")
    expect(got == [(2, 3)], f"expected [(2, 3)], got {got}")


if __name__ == "__main__":
    main()
