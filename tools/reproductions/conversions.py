"""Types of values, conversions into columns, and the order of rows."""

import json
from datetime import date
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
from fixtures import computing, services, sharing
from fixtures.changing import database, parquet, said
from fixtures.computing import REFUSED, in_duckdb
from fixtures.filling import answer, text
from fixtures.querying import rows, table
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


@open_bug
def a_column_declared_as_uuid_holds_uuids(folder):
    """CREATE TABLE gives a column the type that it declares, or refuses that type.

    Bug: 651
    Class: WRONG
    Promise: 14.2, 7.13
    Takes: plain use. `CAST(text AS UUID)` is refused, but the same cast by an INSERT stores the text's 36 bytes.
    Cause: confirmed. `query_without_rows` (crates/query/sql/src/parse.rs) makes each column with `CAST(NULL AS type)`, which leaves a
        plain BINARY, in Iceberg too. So a MERGE from a file of UUIDs adds the key again. CHAR(n) and VARCHAR(n) lose their lengths.
    Fix: map declared types to stored types directly, and refuse those that cannot be kept.
    """
    import pyarrow

    key = "15710000-0000-4000-8000-000000000001"
    parquet(folder / "feed.parquet", id=pyarrow.array([bytes.fromhex(key.replace("-", ""))], pyarrow.uuid()))
    script = """CREATE OR REPLACE TABLE t (id {}); INSERT INTO t VALUES ({});
        MERGE INTO t USING 'feed.parquet' s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *; SELECT count(*) AS n FROM t"""
    with database(folder) as db:
        assert db.rows(script.format("BINARY", f"X'{key.replace('-', '')}'")) == ["1"]
        done = db.attempt(script.format("UUID", f"'{key}'"), "--format", "csv")
        expect(done.returncode != 0 or done.stdout.split() == ["n", "1"], f"expected a refusal or 1 row, got {done.stdout.split()[1:]} rows")


@open_bug
def a_sum_of_days_does_not_round_the_number_beside_it(folder):
    """`HAVING sum(departure - arrival) > 1.3 * count(*)` keeps a guest with 3 nights in 2 stays.

    Bug: 652
    Class: WRONG
    Promise: 13.1. reference/spark-differences.md says that such a sum is a number of days. DuckDB keeps the guest.
    Takes: plain use. 2.6 is rounded to 3 before it is compared, and `CASE ... THEN sum(b - a) ELSE 0.25 END` gives 0.
        With `datediff` in place of the minus, both are right.
    Cause: confirmed. `nominal_type` in crates/data/aggregate/src/function/sum.rs knows only integers and decimals, and
        `plain_call` gives it the nominal type DURATION. So the sum is a true DECIMAL(38, 0), and not a BIGINT.
    Fix: apply `days_as_number` to the argument of `sum` first, as `percentile` does.
    """
    stays = computing.table(folder, "stays", guest=["Ann", "Ann"], arrival=[date(2024, 1, 1)] * 2, departure=[date(2024, 1, 2), date(2024, 1, 3)])
    sql = "SELECT guest FROM stays GROUP BY guest HAVING sum({}) > 1.3 * count(*)"
    wanted = in_duckdb(sql.format("departure - arrival"))
    assert computing.rows(sql.format("datediff(departure, arrival)"), stays) == wanted == [("Ann",)]
    got = computing.rows(sql.format("departure - arrival"), stays)
    expect(got in (wanted, REFUSED), f"expected {wanted}, and got {got}")


@open_bug
def a_rounded_price_for_some_nights_is_a_number(folder):
    """`round(rate * (departure - arrival), 2)` is an amount, and `ceil((departure - arrival) / 7.0)` a number of weeks.

    Bug: 653
    Class: WRONG
    Promise: 13.2, and "The difference of two dates beside a number counts days" in reference/spark-differences.md
    Takes: plain use. DuckDB gives 299.97 and 1, and Spark refuses both. Tidewater returns, and writes, the durations
        299 days 23:16:48 and 1 day, which neither engine gives.
    Cause: confirmed. `round_exact` in crates/query/sql/src/functions/numbers.rs passes on the nominal type DURATION.
        `round_float` drops it, so the same query over a DOUBLE gives a number.
    Fix: make a plain number of days in `coerce::argument`, for every parameter that takes a number.
    """
    stays = computing.table(folder, "stays", rate=pa.array([Decimal("99.99")], pa.decimal128(10, 2)), arrival=[date(2024, 1, 1)],
                  departure=[date(2024, 1, 4)])
    sql = "SELECT round(rate * {0}, 2) AS price, ceil({0} / 7.0) AS weeks FROM stays"
    wanted = computing.rows(sql.format("datediff(departure, arrival)"), stays)
    assert [float(value) for value in wanted[0]] == [299.97, 1]
    got = computing.rows(sql.format("(departure - arrival)"), stays)
    expect(got in (wanted, REFUSED), f"expected {wanted}, and got {got}")


@open_bug
def a_nested_default_of_lag_changes_no_other_row(folder):
    """The default of `lag` is cast to the value's type inside a struct too, so the postcode '0150' does not become 150.

    Bug: 654
    Class: WRONG
    Promise: 1.9, and docs/reference/sql.md: "the default is cast to the value's type"
    Takes: plain use. A struct or an array as the value, and a default whose leaves have other types. Spark and DuckDB agree.
    Cause: confirmed. `default_as` in crates/query/sql/src/translate/windows.rs lists some pairs of scalar types. For any other
        pair, `shift` unifies the value and the default, which casts the value.
    Fix: always cast the default to the value's type, widening only integers.
    """
    stops = table(folder, "stops", n=[1, 2], place=[{"postcode": "0150"}, {"postcode": "5003"}])

    def earlier(call):
        return rows(f"SELECT {call} AS earlier FROM stops ORDER BY n", stops)

    wanted = [("0",), ("0150",)]
    assert earlier("lag(place.postcode, 1, 0) OVER (ORDER BY n)") == wanted
    got = earlier("(lag(place, 1, named_struct('postcode', 0)) OVER (ORDER BY n)).postcode")
    expect(got in (wanted, REFUSED), f"expected {wanted}, got {got}")


@open_bug
def an_empty_over_follows_the_subquery_beside_another_window(folder):
    """`row_number() OVER ()` follows its subquery's order, also if the select list has a window with an ORDER BY.

    Bug: 655
    Class: WRONG
    Promise: 13.5
    Takes: plain use. Here the other window even has the subquery's own order, and the rows are numbered in neither.
    Cause: confirmed. `Translator::window` in crates/query/sql/src/translate/windows.rs clears the inherited order after a
        window with an order of its own. DataFusion makes one node for each distinct window of a SELECT, with the ordered ones
        first, so the `OVER ()` of the same SELECT finds no order, and falls back to that of the columns.
    Fix: keep the input's order for all the window nodes of one SELECT. It is only a list of columns, so it need not be cleared.
    """
    depots = table(folder, "depots", depot=["Bergen", "Oslo", "Tromso"], scans=[20, 10, 30])

    def places(more):
        found = rows(f"SELECT depot, row_number() OVER () AS place {more} FROM (SELECT * FROM depots ORDER BY scans DESC)", depots)
        return sorted(row[:2] for row in found)

    wanted = [("Bergen", 2), ("Oslo", 3), ("Tromso", 1)]
    assert places("") == places(", sum(scans) OVER () AS total") == wanted
    got = places(", sum(scans) OVER (ORDER BY scans DESC) AS running")
    expect(got == wanted, f"expected {wanted}, got {got}")


@open_bug
def unnest_in_a_select_list_keeps_the_order_of_its_subquery(folder):
    """`SELECT id, unnest(a) FROM (... ORDER BY id DESC) LIMIT 2` gives rows of the greatest id, as in DuckDB and Spark.

    Bug: 656
    Class: WRONG
    Promise: 13.5 (a subquery's order holds through projections, filters and limits, and not through a join, a union or an aggregation)
    Takes: plain use
    Cause: confirmed. crates/query/sql/src/translate/generators.rs returns its rows without the order of its input, so LIMIT takes the
        least rows.
    Fix: keep the input's order through a generator, followed by the element's position.
    """
    pq.write_table(pa.table({"id": [1, 2, 3], "a": [[1, 2], [3, 4], [5, 6]]}), path := folder / "t.parquet")
    assert answer("SELECT id, get(a, 0) FROM (SELECT * FROM t ORDER BY id DESC) LIMIT 1", path) == ["3,5"]
    found = answer("SELECT id, unnest(a) FROM (SELECT * FROM t ORDER BY id DESC) LIMIT 2", path)
    expect(found is None or sorted(found) == ["3,5", "3,6"], f"expected 3,5 and 3,6, and got {found}")


@open_bug
def a_distinct_list_follows_the_order_of_its_subquery(folder):
    """`string_agg(DISTINCT size, ',')` over a subquery that is ordered by `size` gives '2,9,10', as in Spark and DuckDB.

    Bug: 657
    Class: WRONG
    Promise: 13.15. reference/functions.md says that it follows its "own ORDER BY ... or else a subquery's".
    Takes: plain use. It gives '10,2,9', which is not the order of the values either. `array_agg(DISTINCT x)` ignores DESC.
    Cause: confirmed. `ordered_call` in crates/query/sql/src/translate/ordered.rs uses the input's order only without
        DISTINCT, and leaves ties to the value after it has been cast to a string.
    Fix: order each distinct value by its first row, and break ties by the value before the cast.
    """
    shoes = computing.table(folder, "shoes", size=[10, 2, 9, 9])
    wanted = [("2,9,10",)]
    assert computing.rows("SELECT string_agg(size, ',') FROM (SELECT DISTINCT size FROM shoes ORDER BY size)", shoes) == wanted
    got = computing.rows("SELECT string_agg(DISTINCT size, ',') FROM (SELECT size FROM shoes ORDER BY size)", shoes)
    expect(got in (wanted, REFUSED), f"expected {wanted}, and got {got}")


@open_bug
def a_correlated_bitmap_of_no_rows_counts_zero(folder):
    """`bitmap_count(bitmap_or_agg(b))` in a correlated subquery is 0 for a row without a match, as it is with a constant key.

    Bug: 658
    Class: WRONG
    Promise: 1.9
    Takes: plain use. `bitmap_construct_agg`, `bitmap_or_agg` or `sparse_bitmap_agg` in a correlated scalar subquery.
    Cause: confirmed. `without_empty_group` in crates/query/sql/src/unnest/mod.rs assumes that every aggregate of no rows is
        NULL unless its name contains "count". These give an empty bitmap, so the COUNT bug is back: `= 0` finds no row.
    Fix: ask each aggregate function for its value over no rows, and use that for the missing group.
    """
    inputs = [table(folder, "depots", depot=[1, 2]), table(folder, "scans", depot=[1, 1], shipment=[5, 6])]

    def count_of_depot_2(key):
        return rows(f"""
            WITH states AS (SELECT depot, bitmap_construct_agg(bitmap_bit_position(shipment)) AS b FROM scans GROUP BY depot)
            SELECT (SELECT bitmap_count(bitmap_or_agg(b)) FROM states s WHERE s.depot = {key}) AS n FROM depots d WHERE depot = 2""", *inputs)

    assert count_of_depot_2("2") == [(0,)]
    got = count_of_depot_2("d.depot")
    expect(got == [(0,)], f"expected [(0,)], got {got}")


@open_bug
def percentiles_of_no_values_are_null(folder):
    """`percentile(x, array(0.5, 0.9))` of a group without values is NULL, as in both Spark and DuckDB.

    Bug: 659
    Class: WRONG
    Promise: 1.1, 13.14
    Takes: plain use. An array of fractions, and a group whose values are all NULL or filtered out.
    Cause: confirmed. `for_each_fraction` in crates/query/sql/src/bind/nested.rs writes `array(p1, p2)`, which is `[NULL, NULL]`.
    Fix: make the array NULL where its first percentile is.
    """
    delays = table(folder, "delays", depot=[1, 2], minutes=[5, None])

    def depots_with(fractions):
        return rows(f"SELECT depot FROM delays GROUP BY depot HAVING percentile(minutes, {fractions}) IS NOT NULL ORDER BY 1", delays)

    assert depots_with("0.5") == [(1,)]
    got = depots_with("array(0.5, 0.9)")
    expect(got == [(1,)], f"expected [(1,)], got {got}")


@open_bug
def five_sixths_of_six_rows_is_the_fifth(folder):
    """`percentile_disc(5 / 6)` of 1 to 6 is 5, as in both Spark and DuckDB.

    Bug: 660
    Class: WRONG
    Promise: 13.14
    Takes: plain use. A computed fraction whose DOUBLE is rounded up, and a number of rows that it divides exactly.
    Cause: confirmed. `percentile` in crates/query/sql/src/translate/aggregates.rs takes the DOUBLE's digits, 0.8333333333333334,
        for an exact decimal, and `TargetRanks::of` in crates/query/exec/src/reduce/ranks.rs rounds 5.0000000000000004 up.
    Fix: for a DOUBLE fraction, treat a product within its precision of a whole number as that number.
    """
    def value(fraction):
        return rows(f"SELECT percentile_disc({fraction}) WITHIN GROUP (ORDER BY n) AS n FROM generate_series(1, 6) AS s(n)")

    assert [value(f"{n} / 6") for n in (1, 2, 3, 4)] == [[(n,)] for n in (1, 2, 3, 4)]
    got = value("5 / 6")
    expect(got == [(5,)], f"expected [(5,)], got {got}")


@open_bug
def pivot_finds_the_listed_values_of_a_float_column(folder):
    """`PIVOT (... FOR rate IN (0.1, 0.2))` finds those values in a FLOAT column, as both Spark and DuckDB do.

    Bug: 661
    Class: WRONG
    Promise: 13.1
    Takes: plain use. A FLOAT column after FOR, and values that are not exact in binary.
    Cause: confirmed. `as_subquery` in crates/query/sql/src/bind/pivot.rs writes an ordinary comparison, which widens the
        column to DOUBLE. Spark casts each listed value to the column's type (so `IN (1, 'a')` of a string works there too).
    Fix: cast each listed value to the type of its column.
    """
    def pivoted(kind):
        sales = table(folder, "sales", rate=pa.array([0.1, 0.2, 0.2], kind))
        return rows("SELECT * FROM sales PIVOT (count(*) FOR rate IN (0.1, 0.2))", sales)

    assert pivoted(pa.float64()) == [(1, 2)]
    got = pivoted(pa.float32())
    expect(got in ([(1, 2)], REFUSED), f"expected [(1, 2)], got {got}")


@open_bug
def a_filter_above_except_adds_no_row(folder):
    """0 EXCEPT -0 has no row, also under a filter that can tell the two zeros apart.

    Bug: 662
    Class: WRONG
    Promise: 13.9, 1.9
    Takes: plain use, with a -0 on the right of EXCEPT or INTERSECT, and a filter above such as `1 / x > 0`.
    Cause: confirmed by the plan. `joins::push` in crates/query/sql/src/optimize/joins.rs copies a filter on the left key to the right
        key (`transferred`). The keys of a set operation are bare floats, so the copy drops the -0 that would have matched.
        The rules for aggregations and windows have `without_floats`, and this one lacks it.
    Fix: transfer no term across an equality of floats that are not canonical.
    """
    inputs = [table(folder, "a", x=[0.0, 1.0]), table(folder, "b", x=[-0.0, 1.0])]
    difference = "SELECT * FROM (SELECT x FROM a EXCEPT SELECT x FROM b)"
    assert rows(difference, *inputs) == []
    got = rows(f"{difference} WHERE CAST(x AS STRING) NOT LIKE '-%'", *inputs)
    expect(got == [], f"the difference has no rows, but with a filter it has {got}")


@open_bug
def ntile_of_a_missing_setting_is_not_one(folder):
    """`ntile((SELECT n FROM settings))` is NULL, as in DuckDB, or refused, as in Spark, if the subquery gives NULL.

    Bug: 663
    Class: WRONG
    Promise: 1.9
    Takes: plain use. The count of `ntile` or `nth_value` comes from a subquery that has no row.
    Cause: confirmed. `window_call` in crates/query/sql/src/translate/windows.rs takes a typed NULL for a subquery that has yet to
        be evaluated, and uses 1. It does the same once the subquery's real value is NULL.
    Fix: let a stand-in be told from a NULL.
    """
    inputs = [table(folder, "depots", n=[1, 2]), table(folder, "settings", name=["tiers"], value=[2])]

    def tiers(name):
        return rows(f"SELECT ntile((SELECT value FROM settings WHERE name = '{name}')) OVER (ORDER BY n) AS tier FROM depots ORDER BY n", *inputs)

    assert tiers("tiers") == [(1,), (2,)]
    got = tiers("absent")
    expect(got in ([(None,), (None,)], REFUSED), f"expected NULLs or a refusal, got {got}")


@open_bug
def structs_with_other_names_do_not_meet_in_a_case(folder):
    """A CASE of `{'net': 1, 'tax': 2}` and `{'vat': 4, 'gross': 30}` is refused, as in Spark.

    Bug: 677
    Class: PROMISE
    Promise: reference/nested.md: "Structs that meet in a union or a CASE need the same names in the same order"
    Takes: plain use. The second struct's `vat` is returned as `net`, and its `gross` as `tax`.
    Cause: confirmed. `combine` in crates/data/nested/src/types.rs, which casts share, refuses only a name that has moved.
    Fix: require equal names in `rules::wider_type`.
    """
    sql = "SELECT CASE WHEN n = 1 THEN {{'net': 1, 'tax': 2}} ELSE {} END AS amounts FROM (VALUES (2)) t(n)"
    assert computing.rows(sql.format("{'tax': 4, 'net': 30}")) == REFUSED
    got = computing.rows(sql.format("{'vat': 4, 'gross': 30}"))
    expect(got == REFUSED, f"expected a refusal, and got {got}")


@open_bug
def a_cast_that_rounds_up_stays_behind_its_guard(folder):
    """A cast to fewer decimal places fails only for rows that pass the conditions written before it.

    Bug: 678
    Class: PROMISE
    Promise: 13.8
    Takes: plain use. A value such as the placeholder 999.99, which rounds to one more digit, in a row that an earlier condition drops.
    Cause: confirmed. `is_total_cast` in crates/query/sql/src/algebra/failures.rs compares only the whole digits, so the
        term counts as one that cannot fail, and is pushed below the join and its guard.
    Fix: a cast that drops decimal places is total only with one whole digit to spare.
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


@open_bug
def a_key_of_a_join_that_no_row_reaches_does_not_fail(folder):
    """A join's key that divides by zero does not fail the query if an earlier join has left no row.

    Bug: 680
    Class: REFUSAL
    Promise: 13.8 (a condition fails only for rows that pass the conditions written before it)
    Takes: plain use
    Cause: suspected. The key's guard (crates/query/sql/src/optimize/keys.rs) asks only whether tables have rows, and misses even an empty w.
    Fix: give a row whose key fails a NULL key, pass the first error on with the task's output, and raise it if the other side has a row.
        That needs no second run of the other side.
    """
    def count(ids, divisor):
        inputs = {"u": {"id": [1, 3, 5]}, "w": {"id": pa.array(ids, pa.int64())}, "x": {"a": [1] * 101, "b": [1] * 100 + [0]}}
        flags = [word for name, columns in inputs.items() for word in ("--table", f"{name}={services.parquet(folder / f'{name}.parquet', **columns)}")]
        done = tidewater("run", f"SELECT count(*) FROM u JOIN w ON u.id = w.id JOIN x ON u.id = x.a // {divisor}", "--format", "csv", *flags, *ONE_WORKER)
        return done.stdout.split()[-1] if done.returncode == 0 else services.said(done)

    assert count([2, 4, 6], "nullif(x.b, 0)") == count([], "nullif(x.b, 0)") == "0"
    unmatched, empty = count([2, 4, 6], "x.b"), count([], "x.b")
    expect(unmatched == empty == "0", f"expected the count 0. If w has no match, got {unmatched}. If w is empty, got {empty}")


@open_bug
def a_row_beyond_the_limit_does_not_fail_the_query(folder):
    """`ORDER BY id LIMIT 3` gives three rows although a result column cannot be computed for the fourth.

    Bug: 681
    Class: REFUSAL
    Promise: none exactly: 13.7 and 13.8 cover only conditions. DuckDB answers.
    Takes: plain use
    Cause: suspected. The result's columns break ties, so they are computed before the sort (crates/query/sql/src/optimize/late_columns.rs).
    Fix: carry a row's error as a value, and raise it only if that row reaches the result. That would also cover the NULL side of a join.
    """
    flags = numbers_as_text(folder)
    assert services.rows("SELECT id, TRY_CAST(s AS INT) AS n FROM t ORDER BY id LIMIT 3", *flags) == ["1,1", "2,2", "3,3"]
    done = tidewater("run", "SELECT id, CAST(s AS INT) AS n FROM t ORDER BY id LIMIT 3", "--format", "csv", *flags)
    expect(done.stdout.split()[1:] == ["1,1", "2,2", "3,3"], f"expected three rows, got {services.said(done)}")


@open_bug
def a_subquery_may_add_an_outer_interval_of_months(folder):
    """A correlated subquery may add the enclosing query's column of month intervals to a date, as it may one of days.

    Bug: 682
    Class: REFUSAL
    Promise: sql.md: subqueries "may be correlated", and intervals of months can be used "in arithmetic"
    Takes: plain use. The error is "the plan is malformed: a value has an unsupported type".
    Cause: suspected. Decorrelation (crates/query/sql/src/unnest) groups by the outer columns as they are, and `AggregateQuery::check`
        (crates/data/expr/src/validate.rs) rejects an interval of months as a key. A written GROUP BY of one works.
    Fix: encode the keys of the aggregations that decorrelation makes as those of GROUP BY are.
    """
    sql = ("SELECT n, (SELECT count(*) FROM t WHERE day < DATE '2027-01-01' + term) "
           "FROM (VALUES (1, INTERVAL {}), (2, INTERVAL {})) terms(n, term) ORDER BY n")
    path = text(folder / "t.csv", "id,day\n1,2027-01-15\n2,2027-02-15\n3,2027-05-01\n")
    assert answer(sql.format("31 DAY", "59 DAY"), path) == ["1,1", "2,2"]
    found = answer(sql.format("1 MONTH", "2 MONTH"), path)
    expect(found == ["1,1", "2,2"], f"expected 1,1 and 2,2, and got {found or 'a refusal'}")


if __name__ == "__main__":
    main()
