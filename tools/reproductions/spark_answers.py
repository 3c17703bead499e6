"""The Spark dialect gives Spark's answer or an error. What the cases say of Spark was seen in Spark 4.1."""

import contextlib

from fixtures.dialects import answer, control, gateway_of, rows, spark
from fixtures.services import fetch, gateway, parquet
from harness import case, expect, local_cluster, main, ok, tidewater


@case
def a_list_that_is_exploded_and_collected_keeps_its_order(folder):
    """`collect_list`, `first` and `last` see the elements of one row in the order in which `explode` gave them."""
    parquet(folder / "t.parquet", id=[1, 2], route=["oslo>bergen>narvik>alta", "voss>hamar"])
    wanted = [[1, "OSLO>BERGEN>NARVIK>ALTA", "oslo", "alta"], [2, "VOSS>HAMAR", "voss", "hamar"]]
    select = "SELECT id, concat_ws('>', collect_list(upper(stop))) AS route, first(stop) AS origin, last(stop) AS goal FROM {} GROUP BY id"
    with local_cluster(folder) as cluster:
        ordered = "(SELECT * FROM t LATERAL VIEW posexplode(split(route, '>')) s AS at, stop ORDER BY at)"
        control(rows(spark(cluster, select.format(ordered), f"--table=t={folder}/t.parquet")), wanted)
        found = answer(cluster, select.format("t LATERAL VIEW explode(split(route, '>')) s AS stop"), f"--table=t={folder}/t.parquet")
        expect(found == wanted, f"expected {wanted}, and got {found}")


@case
def two_calls_of_max_by_pick_the_same_row(folder):
    """Calls of `max_by` with one key take their values from one row, and so do calls of `any_value`."""
    scans = [["Oslo", "arrived"], ["Alta", "loaded"]]
    with local_cluster(folder) as cluster:
        def picked(times, call):
            parquet(folder / "t.parquet", parcel=[1, 1], at=times, depot=["Oslo", "Alta"], status=["arrived", "loaded"])
            sql = f"SELECT {call.format('depot')} AS depot, {call.format('status')} AS status FROM t GROUP BY parcel"
            return (answer(cluster, sql, f"--table=t={folder}/t.parquet") or [None])[0]

        control(picked([5, 6], "max_by({}, at)"), scans[1])
        found = {call: picked([5, 5], call) for call in ("max_by({}, at)", "min_by({}, at)", "any_value({})")}
        expect(all(it in scans for it in found.values()), f"the scans are {scans}, but the results are {found}")


@case
def a_folder_without_declared_columns_has_sparks_partition_columns(folder):
    """A Parquet folder that is read without declared columns has the partition columns and the types that Spark infers."""
    for name, months in [("plain", ["1", "9", "10"]), ("padded", ["01", "09", "10"])]:
        for month in months:
            parquet(folder / f"{name}/month={month}/a.parquet", kg=[int(month)])
    with local_cluster(folder) as cluster:
        def totals(name):
            return answer(cluster, f"SELECT sum(if(month = '1', kg, 0)) AS a, sum(if(month >= '9', kg, 0)) AS b FROM parquet.`{folder}/{name}`")

        assert totals("plain") in (None, [[1, 19]]), "the control differs"
        expect((found := totals("padded")) == [[1, 19]], f"expected the totals 1 and 19, and got {found}")


@case
def a_table_has_only_the_files_that_spark_reads(folder):
    """A plain folder's table does not count files in a subfolder that is no partition."""
    parquet(folder / "scans/day=1/a.parquet", kg=[10])
    with local_cluster(folder) as cluster:
        ok(spark(cluster, f"CREATE TABLE scans (kg BIGINT, day INT) USING parquet PARTITIONED BY (day) LOCATION '{folder}/scans'"))
        control(rows(spark(cluster, "SELECT sum(kg) FROM scans")), [[10]])
        parquet(folder / "scans/day=1/backup/a.parquet", kg=[10])
        expect((found := answer(cluster, "SELECT sum(kg) FROM scans")) == [[10]], f"expected 10, and got {found}")


@case
def a_timestamp_partition_is_in_the_sessions_zone(folder):
    """The name of a TIMESTAMP partition that Spark wrote is a time in the session's zone."""
    parquet(folder / "scans/hour=2027-01-01 20%3A00%3A00/a.parquet", kg=[10])
    wanted = [["2027-01-01 20:00:00", "2027-01-01"]]
    with local_cluster(folder) as cluster:
        def hours(zone):
            return answer(cluster, f"""SET TIME ZONE '{zone}'; DROP TABLE IF EXISTS scans;
                CREATE TABLE scans (kg BIGINT, hour TIMESTAMP) USING parquet PARTITIONED BY (hour) LOCATION '{folder}/scans';
                SELECT string(hour) AS hour, to_date(hour) AS day FROM scans""")

        control(hours("UTC"), wanted)
        expect((found := hours("Asia/Tokyo")) == wanted, f"expected {wanted}, and got {found}")


@case
def a_blank_line_of_a_csv_table_is_skipped(folder):
    """A blank line in a CSV table is no row, and is not taken for the header."""
    with local_cluster(folder) as cluster:
        def open_depots(text):
            (folder / "closed.csv").write_text(text)
            return answer(cluster, f"""CREATE TEMPORARY VIEW closed (depot STRING) USING csv OPTIONS (path '{folder}/closed.csv', header true);
                SELECT depot FROM VALUES ('Oslo'), ('Alta') AS d(depot) WHERE depot NOT IN (SELECT depot FROM closed)""")

        control(open_depots("depot\nAlta\nVoss\n"), [["Oslo"]])
        expect((found := open_depots("depot\nAlta\n\nVoss\n\n")) == [["Oslo"]], f"expected Oslo, and got {found}")


@case
def an_in_subquery_that_is_a_value_in_where_has_sparks_value(folder):
    """`x IN (subquery)` inside `coalesce` or `IS NULL` has Spark's value in WHERE too, or is refused as in a select list."""
    parquet(folder / "t.parquet", n=[1, 2, None])
    with local_cluster(folder) as cluster:
        def found(condition):
            return answer(cluster, f"SELECT n FROM t WHERE {condition.format('n IN (SELECT n FROM t WHERE n < 2)')}", f"--table=t={folder}/t.parquet")

        control(found("{}"), [[1]])
        expect((kept := found("coalesce({}, true)")) in (None, [[1]]), f"expected one row, and got {kept}")


@case
def a_view_keeps_the_types_of_its_columns(folder):
    """A lasting view gives the types that it was made with, after its table has been made again with others."""
    with local_cluster(folder) as cluster:
        remake = "DROP TABLE IF EXISTS scans; CREATE TABLE scans USING parquet AS SELECT CAST(id AS {}) AS depot FROM range(9, 11);"
        ok(spark(cluster, remake.format("INT") + "CREATE VIEW depots AS SELECT depot FROM scans"))
        control(rows(spark(cluster, remake.format("INT") + "SELECT max(depot) FROM depots")), [[10]])
        found = answer(cluster, remake.format("STRING") + "SELECT max(depot) FROM depots")
        expect(found == [[10]], f"expected 10, and got {found}")


@case
def a_replaced_location_applies_to_a_path_in_a_query(folder):
    """`--var tidewater.location.PREFIX=PATH` replaces the start of parquet.`path` too."""
    parquet(folder / "old/scans/a.parquet", kg=[1])
    parquet(folder / "new/scans/a.parquet", kg=[2])
    moved = f"--var=tidewater.location.{folder}/old={folder}/new"
    with local_cluster(folder) as cluster:
        control(answer(cluster, f"CREATE TABLE scans USING parquet LOCATION '{folder}/old/scans'; SELECT kg FROM scans", moved), [[2]])
        found = answer(cluster, f"SELECT kg FROM parquet.`{folder}/old/scans`", moved)
        expect(found == [[2]], f"expected the new place's 2, and got {found}")


@case
def check_lists_the_clauses_that_would_be_refused(folder):
    """`tidewater check` refuses a file whose clauses are refused whatever its tables hold."""
    queries = ["SELECT * FROM t UNPIVOT (v FOR c IN (a, b))", "SELECT * FROM t TABLESAMPLE (10 PERCENT)", "SELECT * FROM t WHERE k LIKE ANY ('a%')",
               "SELECT k FROM t INTERSECT ALL SELECT k FROM t", "SELECT collect_list(a) OVER (PARTITION BY k) FROM t"]
    parquet(folder / "t.parquet", k=["a"], a=[1], b=[2])
    with local_cluster(folder) as cluster:
        def agree(query):
            (folder / "job.sql").write_text(query)
            return tidewater("check", folder / "job.sql").returncode == spark(cluster, query, f"--table=t={folder}/t.parquet").returncode

        control([agree("SELECT k FROM t"), agree("SELECT no_such_function(k) FROM t")], [True, True])
        expect(not (missed := [it for it in queries if not agree(it)]), f"accepted by the check, and refused by the run: {missed}")


@case
def a_column_is_named_as_the_query_spells_it(folder):
    """A column without an alias has the case that the query gives it, as in Spark."""
    parquet(folder / "t.parquet", depotid=[1])
    with local_cluster(folder) as cluster:
        def header(item):
            sql = f"INSERT OVERWRITE DIRECTORY '{folder}/out' USING csv OPTIONS (header true) SELECT {item} FROM t"
            ok(spark(cluster, sql, f"--table=t={folder}/t.parquet"))
            return next((folder / "out").glob("part-*")).read_text().splitlines()[0]

        control(header("depotid AS DepotId"), "DepotId")
        expect((found := header("DepotId")) == "DepotId", f"expected the header DepotId, and got {found}")


@case
def a_timestamp_partition_is_read_as_it_was_written(folder):
    """Outside UTC, a plain folder gives back the instant that an INSERT has partitioned it by, or refuses the INSERT."""
    with local_cluster(folder) as cluster:
        found = answer(cluster, f"""SET TIME ZONE 'Asia/Tokyo';
            CREATE TABLE t (kg INT, hour TIMESTAMP) USING parquet PARTITIONED BY (hour) LOCATION '{folder}/t';
            INSERT OVERWRITE t SELECT 1, TIMESTAMP '2027-01-01 20:00:00'; SELECT string(hour) FROM t""")
        expect(found in (None, [["2027-01-01 20:00:00"]]), f"the hour is {found}")


@case
def a_field_that_spark_cannot_read_is_an_error(folder):
    """A CSV or JSON table gives no value for a field that Spark makes NULL or drops."""
    samples = [("csv", "BOOLEAN", "true", "1"), ("csv", "DATE", "2024-01-02", "01/02/2024"), ("csv", "INT", "+07", " 7"),
               ("csv", "DOUBLE", "1e3", '"1,200.5"'), ("csv", "STRING", r'"a\"b"', '"a""b"'), ("csv", "STRING", '"a,b"', '"a\nb"'),
               ("json", "INT", '{"v": 1}', '{"v": "1"}'), ("json", "BOOLEAN", '{"v": true}', '{"v": 1}'),
               ("json", "ARRAY<INT>", '{"v": [1]}', '{"v": ["1"]}'), ("json", "STRUCT<a: INT>", '{"v": {"a": 1}}', '{"v": {"A": 1}}'),
               ("json", "INT", '[{"v": 1}, {"v": 2}]', '{"v": 1} {"v": 2}'), ("json", "DOUBLE", '{"v": NaN}', '{"v":\n1}')]
    with local_cluster(folder) as cluster:
        for kind, data_type, read, unread in samples:
            exits = []
            for text in read, unread:
                (folder / "t").write_text(text + "\n")
                exits.append(spark(cluster, f"CREATE TEMP VIEW t (v {data_type}) USING {kind} OPTIONS (path '{folder}/t'); SELECT v FROM t").returncode)
            expect(exits[0] == 0 and exits[1] in (1, 2), f"{read!r} and {unread!r} as {data_type} exit with {exits}")


@case
def a_plain_folder_keeps_a_varchar_within_its_length(folder):
    """An INSERT of a text that is too long for a folder's VARCHAR fails, in a partition column too."""
    with local_cluster(folder) as cluster:
        ok(spark(cluster, f"""CREATE TABLE t (s VARCHAR(3), p VARCHAR(2)) USING parquet PARTITIONED BY (p) LOCATION '{folder}/t';
            INSERT OVERWRITE t VALUES ('abc  ', 'xy')"""))
        for rest in "VALUES ('abcd', 'xy')", "VALUES ('a', 'xyz')", "PARTITION (p = 'xyz') VALUES ('a')":
            expect("too long" in spark(cluster, f"INSERT OVERWRITE t {rest}").stderr, f"{rest} was stored")
        expect((found := rows(spark(cluster, "SELECT * FROM t"))) == [["abc", "xy"]], f"the table has {found}")


@case
def a_view_and_a_collected_list_still_prune_partitions(folder):
    """Neither the casts of a lasting view nor the numbering of exploded rows keeps a filter from its scan."""
    parquet(folder / "t/day=1/a.parquet", s=["b a"])
    with local_cluster(folder) as cluster:
        ok(spark(cluster, f"""CREATE TABLE t (s STRING, day INT) USING parquet PARTITIONED BY (day) LOCATION '{folder}/t';
            CREATE VIEW v AS SELECT s, day FROM t"""))
        parquet(folder / "t/day=2/a.parquet").write_text("This is not Parquet.")
        done = spark(cluster, "SELECT collect_list(w) FROM v LATERAL VIEW explode(split(s, ' ')) e AS w WHERE day = 1")
        expect(done.returncode == 0 and rows(done) == [[["b", "a"]]], done.stdout + done.stderr)


@case
def a_gateway_keeps_the_dialects_of_its_callers_apart(folder):
    """Spark's time zone is only for callers in that dialect. They are told of its quote, and may send its statements without effect."""
    from pyarrow import flight

    day = "SELECT CAST(CAST(TIMESTAMPTZ '2027-01-01 20:00:00Z' AS DATE) AS STRING)"
    # A CommandGetSqlInfo that asks for the quote of names, whose number is 504.
    kind = b"type.googleapis.com/arrow.flight.protocol.sql.CommandGetSqlInfo"
    ticket = flight.Ticket(b"\x0a" + bytes([len(kind)]) + kind + b"\x12\x03\x08\xf8\x03")
    with local_cluster(folder) as cluster:
        for dialect, wanted in ("tidewater", ["2027-01-01", '"']), ("spark", ["2027-01-02", "`"]):
            with gateway(folder, *cluster, "--dialect", dialect, "--var", "spark.sql.session.timeZone=Asia/Tokyo") as connection:
                token = flight.FlightCallOptions(headers=[(b"authorization", b"Bearer " + (folder / "token").read_bytes())])
                quote = flight.connect(f"grpc://{connection.address}").do_get(ticket, token).read_all()["value"][0].as_py()
                expect((found := [fetch(connection, day)[0][0], quote]) == wanted, f"a caller in {dialect} gets {found}")
                if dialect == "spark":
                    expect((found := fetch(connection, "REFRESH TABLE t")) == [], f"REFRESH gives {found}")


@case
def a_negative_zero_keeps_its_sign_in_a_set_and_a_key(folder):
    """`collect_set`, a map's key and the aggregates of nested values give the zero that Spark gives, or fail.

    Bug: 1913
    """
    negative = ["collect_set(z)", "collect_set(DISTINCT z)", "collect_set(struct(z))", "map(z, 1)", "map_from_arrays(array(z), array(1))", "min(array(z))",
                "first(z)", "last(struct(z))", "max_by(array(z), 1)", "max(array(z)) OVER ()", "min_by(z, 1) OVER ()"]
    positive = ["collect_list(DISTINCT z)", "map_from_entries(array(struct(z, 1)))", "map_concat(map(z, 1))"]
    with local_cluster(folder) as cluster:
        def printed(value):
            return answer(cluster, f"SELECT string({value}) FROM (SELECT -0e0 * id AS z FROM range(1, 2))")

        for value in negative + positive:
            found = printed(value)[0][0]
            expect("0.0" in found and ("-0.0" in found) == (value in negative), f"{value} is {found}")
        for value in "first(z)", "collect_list(z)", "min(struct(z))":
            found = printed(f"struct({value}, median(z + 1), count(DISTINCT z))")
            expect("-0.0" in found[0][0], f"beside a median, {value} is {found}")
        expect((found := printed("mode(array(z))")) in (None, [["[-0.0]"]]), f"the mode is {found}")
        assert printed("mode(array(z + 0))") == [["[0.0]"]]


@case
def a_view_keeps_the_type_of_a_timestamp(folder):
    """A lasting view's timestamp, struct or CHAR has its old type, or the view is refused, once its table has another.

    Bug: 2143, 3032
    """
    changes = [("TIMESTAMP", "'2027-01-01'", "DATE", "2027-01-01 00:00:00"), ("STRUCT<n: INT>", "struct(1)", "STRUCT<n: DOUBLE>", "{1}"),
               ("CHAR(2)", "9", "INT", "9 ")]
    remake = "DROP TABLE IF EXISTS scans; CREATE TABLE scans (t {}) USING parquet; INSERT INTO scans SELECT {};"
    with local_cluster(folder) as cluster:
        for old, value, new, wanted in changes:
            ok(spark(cluster, remake.format(old, value) + "CREATE OR REPLACE VIEW times AS SELECT t FROM scans"))
            control(answer(cluster, remake.format(old, value) + "SELECT string(t) FROM times"), [[wanted]])
            control(answer(cluster, "SET TIME ZONE 'Asia/Tokyo'; SELECT count(t) FROM times"), [[1]])
            found = answer(cluster, remake.format(new, value) + "SELECT string(t) FROM times")
            expect(found in (None, [[wanted]]), f"the view of a {old} gives {found}")


@case
def a_view_whose_query_repeats_a_name_keeps_its_columns(folder):
    """It finds each by its name and its rank among the namesakes, as Spark does, and fails if their number changes.

    Bug: 3032
    """
    remake, read = "DROP TABLE IF EXISTS scans; CREATE TABLE scans USING parquet AS SELECT 1 AS id, {};", "SELECT * FROM v"
    with local_cluster(folder, workers=1) as cluster:
        ok(spark(cluster, remake.format("10 AS sent, 20 AS lost") + """CREATE TABLE depots USING parquet AS SELECT 2 AS id, 'x' AS name;
            CREATE VIEW v (id, sent, lost, depot_id, name) AS SELECT * FROM scans s JOIN depots d ON s.id < d.id"""))
        control(answer(cluster, read), wanted := [[1, 10, 20, 2, "x"]])
        for columns in "20 AS lost, 10 AS sent", "10.7 AS sent, 20 AS lost, 5 AS late":
            expect((found := answer(cluster, remake.format(columns) + read)) == wanted, f"with {columns}, it gives {found}")
        found = answer(cluster, remake.format("10 AS sent, 20 AS lost, 'y' AS name") + read)
        expect(found is None, f"with a second name, it gives {found}")


@case
def the_name_of_nulls_folder_means_null(folder):
    """An overwrite of `__HIVE_DEFAULT_PARTITION__` replaces a folder's NULL partition, and is refused where Spark's formats differ.

    Bug: 3033
    """
    name = "'__HIVE_DEFAULT_PARTITION__'"
    create = "CREATE TABLE {0} (a INT, p STRING) USING parquet PARTITIONED BY (p) {1}; INSERT INTO {0} VALUES (1, NULL), (2, 'x');"
    with local_cluster(folder, workers=1) as cluster:
        ok(spark(cluster, create.format("plain", f"LOCATION '{folder}/t'") + create.format("own", "")))
        found = answer(cluster, f"INSERT OVERWRITE plain PARTITION (p = {name}) SELECT 5; SELECT * FROM plain")
        expect(found == [[2, "x"], [5, None]], f"the folder has {found}")
        found = answer(cluster, f"""SET spark.sql.sources.partitionOverwriteMode=dynamic; INSERT OVERWRITE plain SELECT 6, {name};
            SELECT * FROM plain""")
        expect(found == [[2, "x"], [6, None]], f"the folder then has {found}")
        found = answer(cluster, f"INSERT OVERWRITE own PARTITION (p = {name}) SELECT 5; SELECT * FROM own")
        expect(found in (None, [[2, "x"], [5, None]]), f"the cluster's table has {found}")


@case
def a_list_follows_the_last_of_two_windows(folder):
    """Above two windows of one partition, `collect_list` and `first` have the order of the one that Spark sorts last."""
    query = """SELECT collect_list(id) AS l, first(id) AS f FROM (SELECT *, FIRST row_number() OVER (PARTITION BY k ORDER BY id DESC) AS q
        FROM VALUES (1, 1), (1, 2), (1, 3) AS v(k, id)) WHERE q + SECOND > 0 GROUP BY k"""
    with local_cluster(folder, workers=1) as cluster:
        control(answer(cluster, query.replace("FIRST", "").replace("SECOND", "0")), [[[3, 2, 1], 3]])
        found = answer(cluster, query.replace("FIRST", "row_number() OVER (PARTITION BY k ORDER BY id) AS r,").replace("SECOND", "r"))
        expect(found in (None, [[[3, 2, 1], 3]]), f"it gave {found}, and Spark gives [3, 2, 1] and 3")


@case
def a_declared_column_takes_no_value_from_its_location(folder):
    """A declared column that the files lack is NULL, although a folder in the LOCATION itself has its name."""
    query = "CREATE TEMPORARY VIEW v (n BIGINT, x INT) USING parquet OPTIONS (path '{}'); SELECT * FROM v"
    parquet(folder / "x=7/f.parquet", n=[1])
    parquet(folder / "x7/f.parquet", n=[1])
    with local_cluster(folder, workers=1) as cluster:
        control(answer(cluster, query.format(folder / "x7")), [[1, None]])
        expect((found := answer(cluster, query.format(folder / "x=7"))) in (None, [[1, None]]), f"it gave {found}, and Spark gives NULL")


@case
def a_list_keeps_its_order_past_tied_rows_and_an_unread_window(folder):
    """A window keeps the order of `explode` among its ties, and one that nothing reads changes no order."""
    exploded = "SELECT id, explode(array(3, 1, 2)) AS e FROM range(1)"
    ordered = "SELECT * FROM VALUES (0, 1), (0, 2), (0, 3) AS v(id, e) DISTRIBUTE BY id SORT BY e DESC"
    ranked = f"SELECT *, rank() OVER (PARTITION BY id ORDER BY e) AS r FROM ({ordered})"
    wanted = {f"(SELECT *, row_number() OVER (PARTITION BY id ORDER BY id) AS r FROM ({exploded})) WHERE r > 0": [3, 1, 2],
              f"({ranked})": [3, 2, 1], f"({ranked}) WHERE r > 0": [1, 2, 3]}
    with local_cluster(folder, workers=1) as cluster:
        for source, elements in wanted.items():
            found = answer(cluster, f"SELECT collect_list(e) AS l FROM {source} GROUP BY id")
            expect(found == [[elements]], f"{source} gave {found}, and not {elements}")
        found = answer(cluster, f"SELECT first(e) OVER (PARTITION BY id) AS f FROM ({exploded})")
        expect(found == [[3]] * 3, f"the first elements are {found}")


@case
def a_list_keeps_its_order_past_a_union(folder):
    """`collect_list` keeps the order of `explode` through UNION ALL."""
    query = "SELECT collect_list(e) AS l FROM (SELECT id, explode(array(3, 1, 2)) AS e FROM range(1) {}) WHERE id = 0 GROUP BY id"
    with local_cluster(folder, workers=1) as cluster:
        control(answer(cluster, query.format("")), [[[3, 1, 2]]])
        expect((found := answer(cluster, query.format("UNION ALL SELECT 1, 5"))) == [[[3, 1, 2]]], f"it gave {found}")
        both = "(SELECT explode(array(3, 1)) AS e UNION ALL SELECT 9 UNION ALL (SELECT id FROM range(3) ORDER BY id DESC))"
        found = [answer(cluster, f"SELECT {call} AS a FROM {both}") for call in ("collect_list(e)", "first(e)")]
        expect(found == [[[[3, 1, 9, 2, 1, 0]]], [[3]]], f"it gave {found}")


@case
def an_unread_window_sets_no_order_in_a_union_or_a_shared_cte(folder):
    """Spark prunes each branch and each use of a CTE by itself.

    Bug: 2786
    """
    ordered = "SELECT * FROM VALUES (0, 1), (0, 2), (0, 3) AS v(id, e) DISTRIBUTE BY id SORT BY e DESC"
    ctes = f"WITH c AS (SELECT *, rank() OVER (PARTITION BY id ORDER BY e) AS r FROM ({ordered})) SELECT"
    wanted = {"collect_list(e) FROM (SELECT * FROM c UNION ALL SELECT 0, 9, 9)": [[3, 2, 1, 9]],
              "collect_list(e) FROM (SELECT * FROM c UNION ALL SELECT 0, 9, 9) WHERE r > 0": [[1, 2, 3, 9]],
              "collect_list(e) FROM (SELECT * FROM c UNION ALL SELECT * FROM c WHERE r > 0)": [[3, 2, 1, 1, 2, 3]],
              "(SELECT collect_list(e) FROM c WHERE r > 0) AS a, (SELECT collect_list(e) FROM c) AS b": [[1, 2, 3], [3, 2, 1]]}
    with local_cluster(folder, workers=1) as cluster:
        for query, lists in wanted.items():
            expect((found := answer(cluster, f"{ctes} {query}")) == [lists], f"{query} gave {found}, and not {lists}")


@case
def a_lasting_views_null_stays_without_a_type(folder):
    """A lasting view's `NULL` or `array()` does not turn the strings beside it into integers."""
    query = "SELECT coalesce(zip, '007') AS a, concat(zips, array('007')) AS b FROM v UNION ALL SELECT '0150', array('0150')"
    with local_cluster(folder, workers=1) as cluster:
        for view in ["v AS SELECT NULL AS zip, array() AS zips", "v (zip, zips) AS SELECT NULL AS x, array(NULL) AS y"]:
            found = answer(cluster, f"CREATE OR REPLACE VIEW {view}; {query}")
            wanted = [["007", [None] * view.count("(NULL)") + ["007"]], ["0150", ["0150"]]]
            expect(found == wanted, f"{view} gave {found}, and Spark gives {wanted}")


@case
def a_gateway_makes_the_folder_of_a_new_table(folder):
    """It does so only for a user who may write, and only where paths are allowed.

    Bug: 2638
    """
    from adbc_driver_flightsql import dbapi

    (allowed := folder / "allowed").mkdir()
    (allowed / "link").symlink_to(folder)
    flags = "--dialect", "spark", "--allow-path", allowed, "--paths-in-sql"
    with local_cluster(folder, workers=1) as cluster, gateway_of(folder, cluster, {"writer": "may_write = true", "reader": ""}, *flags) as (_, connect):
        def creates(user, path):
            with connect(user) as connection, connection.cursor() as cursor, contextlib.suppress(dbapi.Error):
                cursor.execute(f"CREATE TABLE t (n INT) USING parquet LOCATION '{path}'")
                cursor.fetchall()
            return path.exists()

        for user, path in ("reader", allowed / "t"), ("writer", folder / "t"), ("writer", allowed / "link/new/t"), ("writer", allowed / "new/../../t"):
            expect(not creates(user, path) and not (folder / "new").exists(), f"the {user} has made {path}")
        expect(creates("writer", allowed / "night/t") and answer(cluster, "SELECT count(*) FROM t") == [[0]], "the table was not made")


if __name__ == "__main__":
    main()
