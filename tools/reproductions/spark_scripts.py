"""A script in the Spark dialect runs all its statements, and deletes only what Spark would."""

import pyarrow.parquet as pq
from fixtures.dialects import answer, control, rows, spark
from fixtures.services import fetch, gateway, parquet
from harness import case, expect, local_cluster, main, ok, tidewater

MODE = "spark.sql.sources.partitionOverwriteMode"


@case
def a_variable_with_a_glob_does_not_swallow_the_script(folder):
    """A script that exits with 0 has run its statements, even if a SET has `/*` or an apostrophe in its value."""
    with local_cluster(folder) as cluster:
        def overwrite(value, n):
            return spark(cluster, f"SET source={value};\nINSERT OVERWRITE DIRECTORY '{folder}/out' USING parquet SELECT {n} AS n;\n")

        ok(overwrite("/data/today/scans", 1))
        control(pq.read_table(folder / "out")["n"].to_pylist(), [1])
        done = overwrite("/data/*/scans", 2)
        found = pq.read_table(folder / "out")["n"].to_pylist()
        expect(found == [2], f"exit {done.returncode} with the messages {done.stderr!r}, but the folder still has {found}")


@case
def an_overwrite_of_a_table_using_hive_keeps_other_partitions(folder):
    """An overwrite of a `USING hive` table replaces only the partitions that it has rows for, or the table is refused."""
    with local_cluster(folder) as cluster:
        def nights(name, format):
            return answer(cluster, f"""CREATE TABLE {name} (kg INT) {format} PARTITIONED BY (day STRING);
                INSERT OVERWRITE TABLE {name} PARTITION (day) SELECT 1, 'mon'; INSERT OVERWRITE TABLE {name} PARTITION (day) SELECT 2, 'tue';
                SELECT * FROM {name}""")

        allowed = (None, [[1, "mon"], [2, "tue"]])
        assert nights("a", "STORED AS PARQUET") in allowed, "the control differs"
        expect((found := nights("b", "USING hive")) in allowed, f"expected both days, and got {found}")


@case
def a_dynamic_overwrite_that_leaves_out_a_partition_column_deletes_nothing(folder):
    """A dynamic overwrite of a cluster's table is refused unless its PARTITION names every partition column."""
    with local_cluster(folder) as cluster:
        ok(spark(cluster, """CREATE TABLE totals (kg INT, year INT, month INT) USING parquet PARTITIONED BY (year, month);
            INSERT INTO totals VALUES (5, 2026, 1)"""))
        overwrite = "SET spark.sql.sources.partitionOverwriteMode=dynamic; INSERT OVERWRITE totals PARTITION ({}) SELECT 7, 2027, 1"
        ok(spark(cluster, overwrite.format("year, month")))
        control(rows(spark(cluster, "SELECT * FROM totals")), wanted := [[5, 2026, 1], [7, 2027, 1]])
        done = spark(cluster, overwrite.format("month"))
        expect((found := rows(spark(cluster, "SELECT * FROM totals"))) == wanted, f"exit {done.returncode}, and the table has only {found}")


@case
def a_statement_without_effect_is_parsed_to_its_end(folder):
    """A missing semicolon after REFRESH, MSCK, ANALYZE or ADD PARTITION is a syntax error."""
    with local_cluster(folder) as cluster:
        ok(spark(cluster, "CREATE TABLE totals (kg INT) USING parquet; REFRESH TABLE totals;\nINSERT OVERWRITE totals VALUES (1)"))
        control(rows(spark(cluster, "SELECT * FROM totals")), [[1]])
        done = spark(cluster, "REFRESH TABLE totals\nINSERT OVERWRITE totals VALUES (2)")
        found = rows(spark(cluster, "SELECT * FROM totals"))
        expect(done.returncode != 0 or found == [[2]], f"exit 0, but the table still has {found}")


@case
def reset_returns_to_the_value_that_the_command_gave(folder):
    """RESET gives a setting the value that it had when the script began."""
    with local_cluster(folder) as cluster:
        ok(spark(cluster, f"CREATE TABLE totals (kg INT, day INT) USING parquet PARTITIONED BY (day) LOCATION '{folder}/totals'"))

        def after(settings):
            ok(spark(cluster, "INSERT OVERWRITE totals VALUES (5, 1), (7, 2)"))
            spark(cluster, f"{settings} INSERT OVERWRITE totals VALUES (7, 2)", f"--var={MODE}=dynamic")
            return rows(spark(cluster, "SELECT * FROM totals"))

        control(after(f"SET {MODE}=static; SET {MODE}=dynamic;"), wanted := [[5, 1], [7, 2]])
        expect((found := after(f"SET {MODE}=static; RESET {MODE};")) == wanted, f"expected both days, and got {found}")


@case
def a_location_in_dbfs_or_hdfs_is_no_local_folder(folder):
    """A location such as `dbfs:/mnt/scans` or `hdfs:/warehouse/scans` is refused, unless a variable replaces it."""
    with local_cluster(folder) as cluster:
        def total(name, location):
            return answer(cluster, f"CREATE TABLE {name} (kg INT) USING parquet LOCATION '{location}'; SELECT count(*) FROM {name}", cwd=folder)

        control(total("a", "hdfs://host/warehouse/scans"), None)
        found = [total("b", "dbfs:/mnt/scans"), total("c", "hdfs:/warehouse/scans")]
        expect(found == [None, None], f"the counts are {found}, and the working folder now has {sorted(it.name for it in folder.glob('*:'))}")


@case
def parameters_keep_their_order_in_an_insert_after_with(folder):
    """In the Spark dialect, each `?` takes the value of its place in the statement as the client wrote it."""
    found = {}
    with local_cluster(folder) as cluster, gateway(folder, *cluster, "--dialect", "spark") as connection:
        for first, second in ("$1", "$2"), ("?", "?"):
            fetch(connection, "CREATE OR REPLACE TABLE t (source STRING, day STRING) USING delta PARTITIONED BY (day)")
            fetch(connection, "INSERT INTO t VALUES ('old', '2027-01-01'), ('old', '2027-01-02')")
            with connection.cursor() as cursor:
                cursor.execute(f"WITH c AS (SELECT {first} AS source) INSERT OVERWRITE t PARTITION (day = {second}) SELECT source FROM c",
                               ("2027-01-01", "2027-01-02"))
            found[first] = rows(spark(cluster, "SELECT day, source FROM t"))
    assert found["$1"] == [["2027-01-01", "old"], ["2027-01-02", "2027-01-01"]], found
    expect(found["?"] == found["$1"], f"the overwrite of 2027-01-02 left {found['?']}")


@case
def a_partition_clause_must_fit_every_kind_of_table(folder):
    """A cluster's table, a plain folder and a Delta table all refuse a PARTITION that Spark refuses, and keep their rows."""
    overwrite = "INSERT OVERWRITE t PARTITION "
    of_all = [overwrite + "(kg = 5) SELECT 2026, 1", overwrite + "(year, kg) SELECT 7, 2027, 1", overwrite + "(other) SELECT 7, 2027, 1",
              overwrite + "(year = 2027-01-00, month) SELECT 7, 1", "TRUNCATE TABLE t PARTITION (kg = 5)"]
    of_spark = [overwrite + "(month) SELECT 7, 2027, 1", overwrite + "(year = 2026) SELECT 7, 2", overwrite + "(year, month = 1) SELECT 7, 2027"]
    kinds = [("parquet", of_spark), (f"parquet LOCATION '{folder}/plain'", of_spark), (f"delta LOCATION '{folder}/delta'", [])]
    with local_cluster(folder) as cluster:
        for kind, mistakes in kinds:
            ok(spark(cluster, f"""DROP TABLE IF EXISTS t; CREATE TABLE t (kg INT, year INT, month INT) USING {kind} PARTITIONED BY (year, month);
                INSERT OVERWRITE t VALUES (5, 2026, 1); {overwrite} (year = 2025, month) SELECT 3, 1"""))
            for mode in "static", "dynamic":
                for statement in of_all + mistakes:
                    done = spark(cluster, statement, f"--var={MODE}={mode}")
                    expect(done.returncode == 2, f"{kind}, {mode}: {statement} exited with {done.returncode}")
            expect((found := rows(spark(cluster, "SELECT * FROM t"))) == [[3, 2025, 1], [5, 2026, 1]], f"{kind} has {found}")


@case
def a_set_that_ends_a_programs_script_is_refused(folder):
    """A hook that only sets the overwrite mode would be forgotten before the overwrite that needs it."""
    with local_cluster(folder) as cluster:
        def is_refused(script, *flags):
            done = tidewater("run", "--dialect", "spark", "--events", *flags, *cluster, "--", script)
            expect(done.returncode == 0 or "lasts only" in done.stdout + done.stderr, f"{script}: {done.stderr}")
            return done.returncode != 0

        for script in f"SET {MODE}=dynamic", "SET TIME ZONE 'Asia/Tokyo'", "SELECT 1; SET day=2027-01-01":
            expect(is_refused(script), f"{script} was forgotten without an error")
        for script in f"SET {MODE}=STATIC", "SET spark.sql.shuffle.partitions=8", f"SET {MODE}=dynamic; SELECT 1; RESET {MODE}":
            expect(not is_refused(script), f"{script} was refused")
        expect(not is_refused(f"SET {MODE}=dynamic", f"--var={MODE}=dynamic"), "the connection's own value was refused")


@case
def a_set_keeps_two_hyphens_of_a_variable(folder):
    """`SET out=${base}/daily` keeps all of `base`, also if that has `--`, or is refused."""
    script = "SET out=${base}/daily;\nINSERT OVERWRITE DIRECTORY '${out}' USING parquet SELECT 2 AS n;"
    parquet(kept := folder / "scans/kept.parquet", n=[1])
    with local_cluster(folder, workers=1) as cluster:
        ok(spark(cluster, script, f"--var=base={folder}/scans-test"))
        control((kept.exists(), (folder / "scans-test/daily").exists()), (True, True))
        done = spark(cluster, script, f"--var=base={folder}/scans--test")
        expect(kept.exists(), f"exit {done.returncode}: an overwrite of scans--test/daily has replaced the folder scans")


@case
def an_inserted_list_of_values_has_its_common_type(folder):
    """As in Spark, the rows of VALUES get one type before they are stored, and strings beside other types are refused.

    Bug: 4031
    """
    with local_cluster(folder, workers=1) as cluster:
        for name, kind in ("own", "parquet"), ("lake", f"delta LOCATION '{folder}/lake'"), ("plain", f"parquet LOCATION '{folder}/plain'"):
            ok(spark(cluster, f"CREATE TABLE {name} (a STRING, b STRING) USING {kind}"))
            for verb in "INTO", "OVERWRITE":
                found = answer(cluster, f"""INSERT {verb} {name} VALUES (1, date'2024-01-01'), (2.5, timestamp'2024-01-01 10:00:00'), (NULL, NULL);
                    SELECT * FROM {name} WHERE a IS NOT NULL""")
                expect(found == [["1.0", "2024-01-01 00:00:00"], ["2.5", "2024-01-01 10:00:00"]], f"{verb} {name} gave {found}")
            for values in "('007', 'a'), (2, 'b')", "('a', '2024-01-01 10:00:00'), ('b', date'2024-01-01')":
                done = spark(cluster, f"INSERT OVERWRITE {name} VALUES {values}")
                expect(done.returncode == 2 and "strings beside" in done.stderr, f"{values} into {name}: {done.stderr}")
        expect(answer(cluster, "SELECT * FROM VALUES (array('007')), (array(2))") is None, "an array's string became a number")
        for other in "NULL", "array()", "array(NULL)":
            expect(answer(cluster, f"SELECT count(*) FROM VALUES (array('a')), ({other})") == [[2]], f"{other} was refused")
        for other in "named_struct('a', NULL, 'b', 'y')", "NULL":
            found = answer(cluster, f"SELECT count(*) FROM VALUES ({other}), (named_struct('a', struct(1, 2), 'b', 'x'))")
            expect(found == [[2]], f"{other} was refused")


@case
def csv_files_are_read_as_in_spark_or_refused(folder):
    """Spark would name the columns after the largest file, keep a row `sep=,`, and fill `_corrupt_record` itself.

    Bug: 4032
    """
    def read(files, columns, options, query):
        (path := folder / f"in{len(list(folder.glob('in*')))}").mkdir()
        for number, text in enumerate(files):
            (path / f"{number}.csv").write_text(text)
        return answer(cluster, f"CREATE TEMPORARY VIEW v {columns} USING csv OPTIONS (path '{path}'{options}); SELECT {query} FROM v")

    with local_cluster(folder, workers=1) as cluster:
        control(read(["a,b\n1,2\n", "", "A,b\n30,40\n50,60\n"], "", ", header true", "sum(a)"), [[81]])
        expect((found := read(["a,b\n1,2\n", "b,a\n30,40\n50,60\n"], "", ", header true", "sum(a)")) is None, f"other headers gave {found}")
        expect((found := read(["sep=,\nx,y\n"], "(a STRING, b STRING)", "", "count(a)")) == [[2]], f"a first row sep=, gave {found}")
        expect((found := read(["x,y\n"], "(a STRING, _corrupt_record STRING)", "", "*")) is None, f"_corrupt_record gave {found}")


@case
def an_empty_array_or_map_is_inserted_into_any_such_column(folder):
    """A part without a type takes that of its column, although all the rows of VALUES lack one.

    Bug: 4100
    """
    with local_cluster(folder, workers=1) as cluster:
        refused = []
        for n, (kind, value) in enumerate([("ARRAY<STRUCT<a:INT>>", "array()"), ("ARRAY<DATE>", "array()"), ("MAP<STRING,BOOLEAN>", "map()"),
                                           ("MAP<STRING,ARRAY<STRING>>", "map()"), ("STRUCT<a:TIMESTAMP>", "named_struct('a', NULL)")]):
            ok(spark(cluster, f"CREATE TABLE t{n} (i INT, x {kind}) USING parquet; INSERT INTO t{n} SELECT 0, {value}"))
            if (done := spark(cluster, f"INSERT INTO t{n} VALUES (1, {value})")).returncode:
                refused.append(f"{value} into {kind}: {done.stderr[-70:]}")
            ok(spark(cluster, f"INSERT OVERWRITE t{n} VALUES (1, {value}), (2, NULL)"))
        expect(not refused, refused)


@case
def a_default_view_over_values_is_read_in_the_spark_dialect(folder):
    """Spark's rules for a list of VALUES apply to the lists that are written in its dialect.

    Bug: 4101
    """
    with local_cluster(folder, workers=1) as cluster:
        ok(tidewater("run", "CREATE VIEW holidays AS SELECT * FROM (VALUES (DATE '2027-01-01'), ('2027-12-25')) h(day)", *cluster))
        ok(tidewater("run", "SELECT * FROM holidays", *cluster))
        done = spark(cluster, "SELECT * FROM holidays")
        expect(done.returncode == 0, done.stderr)


@case
def a_readme_beside_undeclared_csv_is_skipped(folder):
    """The files that a scan skips have no say in the names of the columns.

    Bug: 4102
    """
    with local_cluster(folder, workers=1) as cluster:
        (path := folder / "in").mkdir()
        (path / "2027-01-01.csv").write_text("a,b\n1,2\n")
        sql = f"CREATE TEMPORARY VIEW v USING csv OPTIONS (path '{path}', header true); SELECT * FROM v"
        control(answer(cluster, sql), [["1", "2"]])
        for name, text in ("README.md", "The daily export\n"), ("2027-01-02.csv._COPYING_", "a"), ("2027-01-03.csv", "  \n"):
            (path / name).write_text(text)
            done = spark(cluster, sql)
            expect(done.returncode == 0, done.stderr)
            (path / name).unlink()


@case
def a_float_beside_an_integer_stays_a_float(folder):
    """An inline table widens its values as Spark does without ANSI mode.

    Bug: 4103
    """
    with local_cluster(folder, workers=1) as cluster:
        found = answer(cluster, "CREATE TABLE t (x STRING) USING parquet; INSERT INTO t VALUES (0.1F), (1); SELECT min(x) FROM t")
        expect(found == [["0.1"]], f"Spark stores 0.1, and this {found}")
        ok(spark(cluster, "CREATE VIEW v AS SELECT string(x) AS x FROM VALUES (0.1F), (1) AS listed(x)"))
        found = rows(tidewater("run", "SELECT min(x) FROM v", "--format", "json", *cluster))
        expect(found == [["0.1"]], f"the default dialect reads the view as {found}")


if __name__ == "__main__":
    main()
