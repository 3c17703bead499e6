"""Names inside a query: columns, views, macros and PIVOT."""

import os
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
from fixtures import computing, services
from fixtures.changing import database, said
from fixtures.computing import in_duckdb
from fixtures.filling import answer, text
from fixtures.querying import REFUSED, rows, table
from harness import expect, local_cluster, main, ok, open_bug, options, tidewater
from steps import last_line


@open_bug
def a_struct_field_in_a_subquery_is_that_of_its_own_from(folder):
    """In `WHERE parcel.id IN (SELECT parcel.id FROM lost)`, the inner `parcel.id` is the field of the CTE or the view `lost`.

    Bug: 618
    Class: LOSS (and WRONG in any SELECT)
    Promise: 1.9
    Takes: plain use. A subquery reads a struct's field from a view, a CTE, a derived table or a cluster table, and the
        enclosing query reads files that have a struct of that name, or a table that is itself called so.
    Cause: confirmed. `BindingVisitor::resolve` in crates/query/sql/src/bind/expr.rs looks for the whole dotted name in
        the own scope, then in all enclosing scopes, and only then tries it as a field of a column. Only files list their
        fields as dotted columns, so the enclosing `parcel.id` wins, and the test is true for every row. For the same
        reason a table's dotted columns ignore USING, and the column names after an alias.
    Fix: resolve the first part of a name, scope by scope from the innermost, and only then its fields. Make reading a
        flattened field an optimization of the resolved column.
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


@open_bug
def a_column_with_a_schema_belongs_to_the_table_in_that_schema(folder):
    """`public.orders.id` means a column of `public.orders`, and never one of `staging.orders`.

    Bug: 619
    Class: LOSS
    Promise: 1.1, 7.1
    Takes: plain use. Two schemas have a table of the same name.
    Cause: confirmed. `find` (crates/query/sql/src/bind/scope.rs) skips a leading `public.`, and then takes the innermost
        relation called `orders`, whatever its schema. The condition becomes `id = id`, and every row is deleted.
    Fix: keep each relation's schema in the scope, and match it.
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


@open_bug
def a_column_of_public_is_not_that_of_another_schema(folder):
    """`public.scans.id` in a subquery of `archive.scans` is the enclosing table's, so only the archived rows are deleted.

    Bug: 619
    Class: LOSS (and WRONG in any SELECT)
    Promise: 1.9
    Takes: plain use. Two tables of one name in two schemas (or a table and a CTE), told apart by `public.table.column`.
    Cause: confirmed. `Scope::find` in crates/query/sql/src/bind/scope.rs strips `public.` and matches any relation of that
        name, because `Binder::relation` keeps no schema. The test becomes `id = id`. `archive.scans.*` loses its schema too.
    Fix: keep each relation's schema in its scope, and let a qualified name match only a table of that schema without an alias.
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


@open_bug
def a_view_does_not_read_the_columns_of_the_query_that_uses_it(folder):
    """A view whose table has lost a column is an error, and does not take that column from the enclosing statement.

    Bug: 620
    Class: LOSS
    Promise: 14.9, 1.1
    Takes: plain use. A view's table is replaced by one in which a column has another name, and a subquery reads the view.
    Cause: confirmed. `view_edits` (crates/query/sql/src/expand.rs) pastes the view as a derived table, which may be correlated.
        The view's `id` then means the row that is being tested, so the DELETE removes every row. DuckDB refuses the statement.
    Fix: bind a view's text in an empty scope, and not as a part of its user's text.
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


@open_bug
def a_view_in_a_subquery_cannot_read_the_enclosing_query(folder):
    """A view has the same rows inside a subquery as by itself, whichever columns the enclosing statement has.

    Bug: 620
    Class: LOSS (and WRONG in any SELECT)
    Promise: 1.9, 14.9
    Takes: plain use. Either the view's WHERE names one of its own aliases, which is also a column of the enclosing table,
        or the view's table was replaced by one in which a column has another name. The second view fails by itself, but in
        `DELETE ... WHERE id IN (SELECT v.id FROM v)` it deletes every row, with exit 0.
    Cause: confirmed. `view_edits` in crates/query/sql/src/expand.rs pastes the view's text as a derived table, which
        `Binder::relation` in bind/mod.rs binds with all the enclosing scopes, so the view becomes a correlated subquery.
    Fix: bind a view's query with no enclosing scopes (mark the pasted subquery, or expand views as plans).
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


@open_bug
def a_view_picks_the_same_row_of_a_tie_whichever_columns_are_read(folder):
    """Archiving a view's rows and then deleting them by id loses no row.

    Bug: 621
    Class: LOSS
    Promise: 13.4, 1.1
    Takes: plain use. A view keeps one row of each key with `row_number()`, and two rows tie.
    Cause: suspected. A window breaks ties by the columns that survive pruning (crates/query/sql/src/translate/windows.rs), and
        `fix_ties` covers only a relation that the planner duplicates. `SELECT *` picks id 2, and `SELECT id` picks id 1.
    Fix: fix the tie columns of each window before columns are pruned.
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
def a_subquery_in_values_does_not_truncate_the_other_rows(folder):
    """`VALUES ((SELECT an_integer ...)), (2.5)` keeps the 2.5, in a query and in an INSERT.

    Bug: 622
    Class: WRONG (an INSERT stores the wrong values)
    Promise: 1.1, 13.1, 14.2
    Takes: plain use. One row of VALUES has a subquery that selects a bare column, or a column of an enclosing query,
        and another row has a wider value: a fraction beside an integer, or a timestamp beside a date.
    Cause: confirmed. DataFusion's `LogicalPlanBuilder::values` casts every row to the common type of the untyped plan. There,
        each literal and computed value is a deferred call of type NULL (crates/query/sql/src/deferred.rs), so the bare column's
        type wins. `literal_rows` in translate/sets.rs then obeys those casts.
    Fix: defer every entry of VALUES, even a bare operand (`Binder::set_expr` in bind/mod.rs), as `condition` does.
    """
    scans = table(folder, "scans", id=[1, 2], kg=[3, 4])
    with local_cluster(folder) as cluster:
        def stored(first):
            ok(tidewater("run", "CREATE OR REPLACE TABLE metrics (name STRING, value DOUBLE)", *cluster))
            done = tidewater("run", f"INSERT INTO metrics VALUES ('first', (SELECT {first} FROM scans WHERE id = 1)), "
                             "('mean', (SELECT avg(kg) FROM scans)), ('rate', 0.25)", scans, *cluster)
            return REFUSED if done.returncode == 2 else ok(done) and rows("SELECT * FROM metrics ORDER BY name", *cluster)

        wanted = [("first", 3), ("mean", 3.5), ("rate", 0.25)]
        assert stored("max(kg)") == wanted
        got = stored("kg")
    expect(got in (wanted, REFUSED), f"expected {wanted}, got {got}")


@open_bug
def a_column_called_text_keeps_its_values_under_a_quoted_alias(folder):
    """`SELECT text "Message" FROM notes` returns the column `text`, as in DuckDB, and not the word Message.

    Bug: 623
    Class: WRONG
    Promise: 1.1, and docs/reference/spark-differences.md: `"name"` is a name, and not a string
    Takes: plain use. A column named like a type (`text`, `bytes`, `json`, `string`), and a quoted alias without AS.
    Cause: suspected, since only names of types are affected. The parser reads a type's name before a word in double quotes as
        a typed literal. `check_literals` in crates/query/sql/src/tokens.rs refuses similar misreadings, but not this one.
    Fix: take only single quotes for a typed literal (`SqlDialect::parse_prefix`), or refuse the other kind.
    """
    notes = table(folder, "notes", text=["left at the door"])
    wanted = [("left at the door",)]
    assert rows('SELECT text AS "Message" FROM notes', notes) == wanted
    got = rows('SELECT text "Message" FROM notes', notes)
    expect(got in (wanted, REFUSED), f"expected {wanted}, got {got}")


@open_bug
def the_fields_of_a_qualified_struct_are_its_own(folder):
    """`new.address.*` has the fields of `new.address`, and not those of `old.address`.

    Bug: 624
    Class: WRONG
    Promise: 1.9, and docs/reference/nested.md: "`s.*` for a table's column"
    Takes: plain use. A join of two tables that have a struct of one name. If both are files, the result has both
        structs' fields. If the named one is a view, a CTE or a cluster table, it has only the other's.
    Cause: confirmed. `SelectBinder::add_item` in crates/query/sql/src/bind/select.rs keeps only the last part of a wildcard's
        qualifier, and `fields_of` in bind/nested.rs takes the fields of every table's struct of that name.
    Fix: resolve the whole qualifier as a name, and expand the column that it finds.
    """
    inputs = [table(folder, "old", id=[1], address=[{"city": "Oslo"}]), table(folder, "moves", id=[1], address=[{"city": "Bergen"}])]

    def selected(fields):
        return rows(f"WITH new AS (SELECT * FROM moves) SELECT id, new.address.{fields} FROM old JOIN new USING (id)", *inputs)

    assert selected("city") == [(1, "Bergen")]
    got = selected("*")
    expect(got in ([(1, "Bergen")], REFUSED), f"expected [(1, 'Bergen')], got {got}")


@open_bug
def each_except_of_values_has_its_own_rows(folder):
    """`VALUES (1), (2), (3) EXCEPT VALUES (1) EXCEPT VALUES (2)` is 3.

    Bug: 625
    Class: WRONG
    Promise: 1.9
    Takes: plain use. Two uses of EXCEPT or INTERSECT in one statement, each of whose sides starts with a bare VALUES.
    Cause: confirmed. When both sides have the same column names, DataFusion gives them the aliases `left` and `right`.
        `repeated_aliases` and `Translator::alias` in crates/query/sql/src/translate/mod.rs take any alias that occurs twice for
        one CTE, so the second operation gets the rows of the first.
    Fix: share only aliases that the binder made, or give the columns of VALUES unique ids too.
    """
    assert rows("VALUES (1), (2), (3) EXCEPT SELECT 1 EXCEPT SELECT 2") == [(3,)]
    got = sorted(rows("VALUES (1), (2), (3) EXCEPT VALUES (1) EXCEPT VALUES (2)"))
    expect(got == [(3,)], f"expected [(3,)], got {got}")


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
def an_insert_into_a_field_does_not_fill_another_column(folder):
    """`INSERT INTO t (address.city)` is refused or sets that field, and does not set the column `city`.

    Bug: 629
    Class: WRONG
    Promise: 7.6, 14.2
    Takes: plain use. UPDATE and MERGE refuse the same name.
    Cause: confirmed. `parts_of_insert` (crates/query/sql/src/parse.rs) passes each column through `unqualified_name`, which is for
        tables, and drops the first part.
    Fix: resolve an INSERT's columns with `column_name`, as the other changes do.
    """
    with database(folder) as db:
        db.run("CREATE TABLE t (city STRING, address STRUCT<city STRING>); INSERT INTO t (city) VALUES ('Oslo')")
        assert db.rows("SELECT city FROM t") == ["Oslo"]
        done = db.attempt("INSERT INTO t (address.city) VALUES ('Bergen')")
        found = db.rows("SELECT city FROM t WHERE city IS NOT NULL")
        expect(found == ["Oslo"], f"after {said(done)}, expected only Oslo in the column city, got {found}")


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


@open_bug
def a_column_may_be_named_with_its_schema(folder):
    """`staging.orders.id` names a column, as `public.orders.id` does.

    Bug: 637
    Class: REFUSAL
    Promise: docs/guide/tables.md: "A table's full name is `tidewater.schema.name`". SQLAlchemy and BI tools write columns so.
    Takes: plain use
    Cause: suspected. `find` (crates/query/sql/src/bind/scope.rs) skips only a leading `public.`.
    Fix: keep each relation's schema in the scope, and match it.
    """
    with local_cluster(folder, workers=1) as cluster:
        ok(tidewater("run", "CREATE SCHEMA staging; CREATE TABLE orders AS SELECT 1 AS id; CREATE TABLE staging.orders AS SELECT 2 AS id", *cluster))
        assert services.rows("SELECT public.orders.id FROM public.orders", *cluster) == ["1"]
        done = tidewater("run", "SELECT staging.orders.id FROM staging.orders", "--format", "csv", *cluster)
        expect(done.stdout.split()[1:] == ["2"], f"expected 2, got {services.said(done)}")


@open_bug
def views_may_be_nested_as_deep_as_the_manual_says(folder):
    """A chain of 40 views can be created and read, since views "may be nested 64 deep".

    Bug: 638
    Class: REFUSAL
    Promise: 14.10
    Takes: plain use. The real limit is 23, for macros too, and 12 for views with a list of columns.
    Cause: confirmed. Each pasted view (crates/query/sql/src/expand.rs) counts against the recursion limit of the parser in `parse_one`
        (crates/query/sql/src/parse.rs).
    Fix: parse each definition by itself.
    """
    with database(folder) as db:
        def read_through(depth):
            views = "".join(f"CREATE OR REPLACE VIEW v{n + 1} AS SELECT * FROM v{n}; " for n in range(depth))
            return db.attempt(f"CREATE OR REPLACE TABLE v0 AS SELECT 1 AS id; {views}SELECT * FROM v{depth}", "--format", "csv")

        assert read_through(10).stdout.split() == ["id", "1"]
        done = read_through(40)
        expect(done.stdout.split() == ["id", "1"], f"expected the row 1; got {said(done)}")


@open_bug
def insert_overwrite_takes_columns_after_its_partition(folder):
    """`INSERT OVERWRITE name PARTITION (column = value) (column, ...) query` works, as docs/guide/changes.md says.

    Bug: 639
    Class: REFUSAL
    Promise: 7.1, 7.4
    Takes: plain use.
    Cause: suspected. The parser reads a list after PARTITION only in Hive's dialect (crates/query/sql/src/dialect.rs).
    Fix: accept the list there, and run each form that the manual shows.
    """
    with database(folder) as db:
        db.run("CREATE TABLE t (a INT, b INT, day INT); INSERT OVERWRITE t PARTITION (day = 1) SELECT 1, 2")
        assert db.rows("SELECT * FROM t") == ["1,2,1"]
        done = db.attempt("INSERT OVERWRITE t PARTITION (day = 1) (b, a) SELECT 3, 4")
        expect(db.rows("SELECT * FROM t") == ["4,3,1"], f"expected the row 4,3,1; got {said(done)}")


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
