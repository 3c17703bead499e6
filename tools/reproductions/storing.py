"""What a table keeps: the text of the files that are stored in it, and its own definition."""

import json
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
from fixtures.operating import s3_server
from harness import case, expect, local_cluster, main, ok, open_bug, tidewater

SPARK = ("--dialect", "spark")


def run(cluster, sql, *flags, **more):
    return tidewater("run", sql, *flags, *cluster, **more)


def records(cluster, sql, *flags, **more):
    return json.loads(ok(run(cluster, sql, "--format", "json", *flags, **more)).stdout)


def column(cluster, sql, *flags, **more):
    return [value for row in records(cluster, sql, *flags, **more) for value in row.values()]


def subfolder(folder, name):
    (folder / name).mkdir()
    return folder / name


def recover(old, output):
    ok(tidewater("recover", "--data", *sorted((old / "cluster/workers").iterdir()), "--output", output, "--not-rolled-back"))


@case
def a_string_column_stores_the_text_that_the_file_has(folder):
    """INSERT, INSERT OVERWRITE and MERGE store a field as it is written, whatever type its column is inferred to have.

    Bug: 2453
    """
    fields = {"instant": "2027-03-28T01:30:00+02:00", "clock": "06:30", "flag": "TRUE", "day": "31.01.2027", "spaced": " 12", "version": "1.10"}
    (folder / "s.csv").write_text(f"id,{','.join(fields)}\n1,{','.join(fields.values())}\n")
    (folder / "s.jsonl").write_text(json.dumps({"id": 1, **fields}) + "\n")
    create = f"CREATE OR REPLACE TABLE t (id INT, {', '.join(f'{name} STRING' for name in fields)})"
    merge = "MERGE INTO t USING {} ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"
    with local_cluster(folder) as cluster:
        for file in "s.csv", "s.jsonl":
            for sql in [
                "INSERT INTO t SELECT * FROM s",
                "INSERT INTO t SELECT * FROM s WHERE id = 2 UNION ALL SELECT * FROM s",
                f"INSERT OVERWRITE t PARTITION (id = 1) SELECT {', '.join(fields)} FROM s",
                merge.format("s"),
                "INSERT INTO t (id) VALUES (1); " + merge.format("(SELECT * FROM s QUALIFY row_number() OVER (PARTITION BY id ORDER BY id) = 1) s"),
            ]:
                stored = records(cluster, f"{create}; {sql}; SELECT * EXCEPT (id) FROM t", "--table", f"s={folder / file}")
                expect(stored == [fields], f"from {file}, {sql} stored {stored}")


@case
def a_string_column_takes_no_reprinted_value_without_a_cast(folder):
    """Where the file's text is not at hand, as in an aggregate or an array, the statement asks for a type or a cast.

    Bug: 2453
    """
    (path := folder / "s.jsonl").write_text('{"n": 7, "clock": "06:30", "clocks": ["06:30"], "to": {"at": "06:30"}}\n')
    with local_cluster(folder) as cluster:
        flags = "--table", f"s={path}"
        ok(run(cluster, "CREATE TABLE t (v STRING, vs ARRAY<STRING>, part STRUCT<at: STRING>)"))
        for sql in "(v) SELECT max(clock)", "(v) SELECT DISTINCT clock", "(vs) SELECT clocks", '(part) SELECT "to"', '(v) SELECT "to"':
            done = run(cluster, f"INSERT INTO t {sql} FROM s", *flags)
            expect(done.returncode == 2 and "types=" in done.stderr, f"{sql} gave exit {done.returncode}: {done.stderr}")
        ok(run(cluster, "INSERT INTO t (v) SELECT max(n) FROM s; INSERT INTO t (v) SELECT CAST(max(clock) AS STRING) FROM s", *flags))
        assert column(cluster, "SELECT v FROM t ORDER BY v") == ["06:30:00", "7"]


@case
def a_field_after_the_sample_is_stored_as_written_or_refused(folder):
    """A key, an aggregate or an element has only its value, so the scan fails at a late field that would print otherwise.

    Bug: 3330
    """
    def late(name, usual, field, options=""):
        line = (lambda it: f'{{"n": 1, "code": {it}}}\n') if name.endswith("json") else (lambda it: f"1,{it}\n")
        (folder / name).write_text(("" if name.endswith("json") else "n,code\n") + line(usual) * 300 + line(field))
        return "--table", f"s={folder / name}#sample_rows=100{options}"

    def expect_refusal(sql, *flags):
        done = run(cluster, sql, *flags)
        expect(done.returncode in (1, 2) and "types=code" in done.stderr, f"{sql} of {flags} gave exit {done.returncode}: {done.stderr}")

    distinct = "INSERT INTO t SELECT DISTINCT * FROM s"
    with local_cluster(folder, workers=1) as cluster:
        ok(run(cluster, "CREATE TABLE t (n BIGINT, code STRING); CREATE TABLE lists (n BIGINT, code ARRAY<STRING>)"))
        ok(run(cluster, "INSERT INTO t VALUES (0, 'old')"))
        for sql in (distinct, "INSERT INTO t SELECT count(*), code FROM s GROUP BY code", "INSERT INTO t SELECT * FROM s UNION SELECT * FROM s",
                    "INSERT INTO lists SELECT n, array(code) FROM s", "UPDATE t SET code = (SELECT max(code) FROM s)",
                    "MERGE INTO t USING (SELECT DISTINCT * FROM s) s ON t.n = s.n WHEN NOT MATCHED THEN INSERT *"):
            for dialect in (), SPARK:
                expect_refusal(sql, *late("s.csv", 7, "NA"), *dialect)
        for fields in (7, "-0"), (7, " 7"), (7, " "), (7, "", "&null=-"), ("2027-01-02", "2027-1-3"), ("2027-01-02", "NaT"), ("1" * 20, "1e3"):
            expect_refusal(distinct, *late("s.csv", *fields))
        expect_refusal(distinct, *late("s.json", '"7"', '" 7"'))
        expect_refusal("INSERT INTO lists SELECT * FROM s", *late("s.json", '["2027-01-02"]', '["2027-1-3"]'))
        assert column(cluster, "SELECT code FROM t") == ["old"]
        for fields in (7, -8), (7, ""), (7, "NA", "&null=NA"), (7, "NA", "&types=code:VARCHAR"), ("2027-01-02", "0999-12-31"), ("1" * 20, 7):
            ok(run(cluster, distinct, *late("s.csv", *fields)))
        wanted = ["-8", "0999-12-31", "1" * 20, "2027-01-02", "7", "NA", "old", None]
        assert column(cluster, "SELECT DISTINCT code FROM t ORDER BY code NULLS LAST") == wanted
        ok(run(cluster, "INSERT INTO t SELECT DISTINCT code, CAST(code AS STRING) FROM s", *late("s.csv", 7, "NA")))


@case
def a_folders_value_is_stored_as_written_or_refused(folder):
    """A partition column has no text beside its inferred value, so a column of text takes only those that print alike.

    Bug: 3330
    """
    plain = ["7,-8", "2027-01-02", "2027-01-02 09%3A30%3A00", "1.50,2.25", "0.5,2.25", "true,false"]
    with local_cluster(folder, workers=1) as cluster:
        for number, values in enumerate(["7,None", "7,9.5", "2027-01-02T09%3A30", "2027-01-02,2027-01-03 09%3A30%3A00", "1e-7,0.5", *plain]):
            for value in values.split(","):
                (folder / f"s{number}/code={value}").mkdir(parents=True)
                pq.write_table(pa.table({"n": [1]}), folder / f"s{number}/code={value}/0.parquet")
            ok(run(cluster, "CREATE OR REPLACE TABLE t (n BIGINT, code STRING)"))
            done = run(cluster, f"INSERT INTO t SELECT * FROM '{folder}/s{number}'")
            stored = column(cluster, "SELECT code FROM t")
            is_refused = done.returncode == 2 and "types=code:VARCHAR" in done.stderr and values not in plain
            expect(is_refused or set(stored) == set(values.replace("%3A", ":").split(",")), f"{values} gave {stored}: {done.stderr}")


@case
def codes_with_an_e_between_digits_are_not_taken_for_numbers(folder):
    """The doors 100 and 1E2 are never one group. What can only be a number stays one.

    Bug: 2452
    """
    def groups(name, content):
        (folder / name).write_text(content)
        done = tidewater("run", f"SELECT count(DISTINCT door) FROM '{folder / name}'", "--format", "csv")
        return "asks" if done.returncode == 2 and "types=door:" in done.stderr else ok(done).stdout.split()[-1]

    found = [
        groups("quoted.jsonl", '{"door": "100"}\n{"door": "1E2"}\n'),
        groups("signed.jsonl", '{"door": "100"}\n{"door": "1e+2"}\n'),
        groups("mixed.jsonl", '{"door": 100}\n{"door": "1e2"}\n'),
        groups("codes.csv", "door\n100\n1E2\n7\n"),
        groups("bare.jsonl", '{"door": 100}\n{"door": 1E2}\n'),
        groups("numbers.csv", "door\n100000\n1e+05\n"),
    ]
    expect(found == ["asks"] * 4 + ["1", "1"], f"found {found}")


@case
def a_column_is_not_taken_for_null_on_the_word_of_its_footer(folder):
    """A column whose type conflicts with the table's fails the scan if it has values, although its footer counts only NULLs.

    Bug: 166
    """
    (table := folder / "t").mkdir()
    pq.write_table(pa.table({"v": ["late"]}), table / "a.parquet")
    query = "run", f"SELECT count(v) AS n FROM '{table}'", "--format", "csv"
    pq.write_table(pa.table({"v": pa.array([None] * 37, pa.float64())}), table / "b.parquet")
    assert ok(tidewater(*query)).stdout.split() == ["n", "1"]
    # NaN has no bounds. In Thrift, this is the count of NULLs as the first field of the statistics.
    pq.write_table(pa.table({"v": pa.array([None] * 37 + [float("nan")], pa.float64())}), table / "b.parquet")
    data = (table / "b.parquet").read_bytes()
    assert b"\x1c\x36\x4a" in data
    (table / "b.parquet").write_bytes(data.replace(b"\x1c\x36\x4a", b"\x1c\x36\x4c"))
    assert pq.read_metadata(table / "b.parquet").row_group(0).column(0).statistics.null_count == 38
    done = tidewater(*query)
    expect(done.returncode != 0 and "only NULL" in done.stderr, f"exit {done.returncode}: {done.stdout}{done.stderr}")


@case
def an_alias_does_not_hide_a_column_that_only_unsampled_files_have(folder):
    """A name in WHERE means the table's column, or the statement fails, although the sample of the schema lacks that column."""
    (table := folder / "t").mkdir()
    for number in range(5):
        pq.write_table(pa.table({"a": [1], **({"b": [2]} if number == 2 else {})}), table / f"{number}.parquet")
    whole, sampled = (tidewater("run", f"SELECT a AS b FROM '{table}#schema_files={files}' WHERE b = 2", "--format", "csv") for files in ["all", 1])
    assert ok(whole).stdout.split() == ["b", "1"]
    expect(sampled.returncode != 0 or sampled.stdout == whole.stdout, f"expected one row or a refusal, and got {sampled.stdout.split()[1:]}")


@case
def an_alias_hides_no_late_column_of_any_format_or_of_a_pruned_file(folder):
    """An alias that no file has a column for keeps working, as does one that would win over the column."""
    writers = {"parquet": lambda path, row: pq.write_table(pa.Table.from_pylist([row]), path),
               "csv": lambda path, row: path.write_text(f"{','.join(row)}\n{','.join(map(str, row.values()))}\n"),
               "jsonl": lambda path, row: path.write_text(json.dumps(row) + "\n")}
    hidden = ["a AS b FROM t WHERE b = 2", "a AS b, b + 1 FROM t", "day AS b FROM t WHERE b = 4",
              "day AS b, a + 1 AS c FROM t WHERE b = 4 GROUP BY day, c"]
    valid = {"count(*) AS b FROM t HAVING b > 1": "5", "sum(a) AS b FROM t ORDER BY b": "5", "day AS c FROM t WHERE c = 3": "3",
             "a + 1 AS c FROM t GROUP BY c": "2", "a AS b FROM t WHERE day = 1 AND b = 1": "1",
             "a + 1 AS b FROM (SELECT a FROM t) GROUP BY b": "2"}
    with local_cluster(folder, workers=1) as cluster:
        for kind, write in writers.items():
            for day in range(5):
                (part := folder / kind / f"day={day}").mkdir(parents=True)
                write(part / f"f.{kind}", {"a": 1, **({"B": 4} if day == 2 else {})})
            flags = "--table", f"t={folder / kind}#schema_files=1"
            for query in hidden:
                done = run(cluster, f"SELECT {query}", *flags)
                expect(done.returncode != 0 and "rename the alias" in done.stderr, f"{kind}, {query}: {done.stdout}{done.stderr}")
            for query, value in valid.items():
                assert rows(cluster, f"SELECT {query}", *flags) == [value], query


@case
def table_put_reads_local_times_in_the_zone_of_the_session(folder):
    """Beside times with an offset, one without is the same instant for `table put` as for a query."""
    (path := folder / "s.csv").write_text("n,at\n1,2027-01-01 10:00:00+01:00\n2,2027-01-01 10:00:00\n")
    env = {**os.environ, "TIDEWATER_TIME_ZONE": "Europe/Oslo"}
    with local_cluster(folder) as cluster:
        ok(tidewater("table", "put", "t", path, *cluster, env=env))
        found = [column(cluster, f"SELECT count(DISTINCT at) FROM {table}", env=env) for table in ["t", f"'{path}'"]]
    expect(found == [[1], [1]], f"the table and its file have {found} distinct instants")


@case
def an_added_timestamp_column_is_like_a_declared_one(folder):
    """In any zone, a TIMESTAMP that ADD COLUMN adds means what one in CREATE TABLE does, and the old columns keep their types.

    Bug: 2290
    """
    with local_cluster(folder) as cluster:
        for number, zone in enumerate(["America/New_York", "UTC"]):
            flags = "--time-zone", zone
            ok(run(cluster, "CREATE OR REPLACE TABLE t (local TIMESTAMP_NTZ, declared TIMESTAMP); ALTER TABLE t ADD COLUMN added TIMESTAMP;"
                            "ALTER TABLE t ADD COLUMN later TIMESTAMP_NTZ; INSERT INTO t SELECT v, v, v, v FROM (VALUES ('2027-01-01 03:00:00')) s(v)", *flags))
            shown = ", ".join(f"CAST({name} AT TIME ZONE 'Asia/Tokyo' AS STRING) AS {name}" for name in ["declared", "added", "local", "later"])
            found = column(cluster, f"SELECT {shown} FROM t", *flags)
            ok(tidewater("table", "get", "t", folder / f"got{number}", *cluster))
            local, declared, added, later = ds.dataset(folder / f"got{number}").schema.types
            expect(found[0] == found[1] and found[2] == found[3] and (added, later) == (declared, local), f"in {zone}: {found}, {declared}, {added}")


@case
def a_table_keeps_its_replicas_through_every_statement(folder):
    """Each statement that alters, extends or rewrites a table confirms its files on as many workers as the table was saved with.

    Bug: 2202, 2294, 3065
    """
    statements = ["COMMENT ON TABLE t IS 'totals'", "ALTER TABLE t ADD COLUMN m INT", "ALTER TABLE t SET TBLPROPERTIES ('a' = 'b')",
                  "INSERT INTO t (n) VALUES (2)", "UPDATE t SET n = 3", "OPTIMIZE t",
                  "TRUNCATE t; COMMENT ON TABLE t IS 'empty'; INSERT INTO t (n) VALUES (4)"]
    with local_cluster(folder, workers=4) as cluster:
        for replicas in 4, 2:
            ok(run(cluster, "SELECT 1 AS n", "--save", "t", "--replicas", replicas))
            for sql in statements:
                ok(run(cluster, sql))
                found = json.loads(ok(tidewater("table", "list", "--json", *cluster)).stdout)[0]["copies"]
                expect(found == replicas, f"{sql} left {found} of {replicas} replicas")


@case
def an_insert_into_a_delta_table_runs_beside_a_new_column(folder):
    """An INSERT that names its columns is not refused for a column that another client adds meanwhile.

    Bug: 2263, 2296
    """
    with local_cluster(folder) as cluster, ThreadPoolExecutor() as pool:
        flags = "--table", f"t={folder}/t#format=delta"
        ok(run(cluster, "CREATE TABLE t (n BIGINT)", *flags))
        script = "; ".join(f"ALTER TABLE t ADD COLUMN c{number} INT" for number in range(60))
        altering = pool.submit(run, cluster, script, *flags, timeout=600)

        def insert():
            outcomes = []
            while not altering.done():
                outcomes.append(run(cluster, "INSERT INTO t (n) VALUES (1)", *flags, timeout=600))
            return outcomes

        outcomes = [done for writer in [pool.submit(insert) for _ in range(3)] for done in writer.result()]
        ok(altering.result())
        refusals = [done.stderr for done in outcomes if done.returncode == 2]
        expect(not refusals, f"{len(refusals)} inserts were refused: {refusals[:1]}")
        assert column(cluster, "SELECT count(*) FROM t", *flags) == [sum(done.returncode == 0 for done in outcomes)]


@case
def a_restored_table_keeps_its_partition_columns_and_comments(folder):
    """A table that `recover` or `table get` has written, and `table put` has loaded, behaves and is described as it was.

    Bug: 2200
    """
    create = ("CREATE TABLE {} (id INT COMMENT 'the key', region STRING) USING parquet PARTITIONED BY (region) "
              "TBLPROPERTIES ('owner.team' = 'night')")

    def behaviour(cluster, table):
        ok(run(cluster, f"INSERT INTO {table} VALUES (2, '')", *SPARK))
        described = ok(run(cluster, f"DESCRIBE EXTENDED {table}; SHOW TBLPROPERTIES {table}", "--format", "csv")).stdout
        return column(cluster, f"SELECT count(*), count(region) FROM {table}"), "the key" in described, "night" in described

    old, expected = subfolder(folder, "old"), {"filled": ([2, 0], True, True), "unfilled": ([1, 0], True, True)}
    with local_cluster(old, memory="128MiB") as cluster:
        ok(run(cluster, f"{create.format('filled')}; {create.format('unfilled')}; INSERT INTO filled VALUES (1, '')", *SPARK))
        for table in expected:
            ok(tidewater("table", "get", table, folder / "backup" / table, *cluster))
        ok(run(cluster, "SELECT * FROM filled", "--output", folder / "exported"))
    assert ds.dataset(folder / "backup/filled").count_rows() == 1
    recover(old, folder / "rescued")
    with local_cluster(subfolder(folder, "new"), memory="128MiB") as cluster:
        for table, original in expected.items():
            for path in folder / "rescued/tables" / table, folder / "backup" / table, folder / "backup" / table / "*.parquet":
                ok(tidewater("table", "put", "t", path, *cluster))
                expect((found := behaviour(cluster, "t")) == original, f"from {path}, the table gives {found}")
        ok(run(cluster, "COMMENT ON COLUMN t.id IS NULL"))
        ok(tidewater("table", "get", "t", folder / "again", *cluster))
        ok(tidewater("table", "put", "again", folder / "again", *cluster))
        ok(tidewater("table", "put", "plain", folder / "exported", *cluster))
        assert [behaviour(cluster, table)[1:] for table in ["again", "plain"]] == [(False, True), (False, False)]


@case
def a_recovered_table_in_s3_keeps_its_request_ids(folder):
    """After `table put` from a recovery's output that was copied to S3, the retry of an old DELETE erases no later row."""
    old, delete = subfolder(folder, "old"), ("DELETE FROM t WHERE k = 2", "--request-id", "a")
    with local_cluster(old, memory="128MiB") as cluster:
        ok(run(cluster, "CREATE TABLE t (k INT); INSERT INTO t VALUES (1), (2)"))
        ok(run(cluster, *delete))
        ok(run(cluster, "INSERT INTO t VALUES (2)"))
    recover(old, folder / "rescued")
    with s3_server(folder) as env:
        shutil.copytree(folder / "rescued", folder / "s3/lake/rescued")
        for number, suffix in enumerate(["", "/*.parquet"]):
            with local_cluster(subfolder(folder, f"new{number}"), memory="128MiB", env=env) as cluster:
                ok(tidewater("table", "put", "t", f"s3://lake/rescued/tables/t{suffix}", *cluster, env=env))
                found = run(cluster, *delete).returncode, column(cluster, "SELECT k FROM t ORDER BY k")
                expect(found == (2, [1, 2]), f"the retry's exit code and the rows are {found}")


def rows(cluster, sql, *flags, **more):
    return ok(tidewater("run", sql, "--format", "csv", *flags, *cluster, **more)).stdout.splitlines()[1:]


@case
def a_column_of_text_stores_the_result_of_a_written_cast(folder):
    """A column of text stores the value of `CAST(day AS DATE)` or `to_date(day)`, and not the field that they converted."""
    (path := folder / "s.csv").write_text('n,day,amount\n1,31.01.2027,"1,234,567"\n2,31.01.2027,NA\n')
    with local_cluster(folder, workers=1) as cluster:
        def stored(day, amount):
            return rows(cluster, f"""CREATE OR REPLACE TABLE t (n INT, amount STRING, day STRING); INSERT INTO t VALUES (0, '5', '2027-01-31');
                INSERT OVERWRITE t PARTITION (day) SELECT n, {amount}, {day} FROM '{path}'; SELECT * FROM t ORDER BY n""")
        wanted = ["1,1234567,2027-01-31", "2,,2027-01-31"]
        assert stored("CAST(CAST(day AS DATE) AS STRING)", "CAST(amount AS INT)") == wanted
        for pair in ("CAST(day AS DATE)", "CAST(amount AS BIGINT)"), ("to_date(day)", "try_cast(amount AS BIGINT)"):
            expect((found := stored(*pair)) == wanted, f"{pair} left {found}, and not {wanted}")


@case
def a_merge_keeps_the_text_that_its_source_does_not_replace(folder):
    """`SET zip = coalesce(s.zip, t.zip)` keeps the table's `01234` where the CSV file has no value."""
    with local_cluster(folder, workers=1) as cluster:
        def merged(old, other):
            (path := folder / "s.csv").write_text(f"id,v\n1,\n2,{other}\n")
            ok(run(cluster, f"CREATE OR REPLACE TABLE t (id INT, v STRING); INSERT INTO t VALUES (1, '{old}')"))
            done = run(cluster, f"MERGE INTO t USING '{path}' s ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = coalesce(s.v, t.v)")
            ok(done)
            return rows(cluster, "SELECT v FROM t")[0]
        assert merged("01234", "SW1") == "01234" and merged("01234", "02134") == "01234"
        (path := folder / "s.csv").write_text("id,v\n1,NA\n2,1.50\n")
        ok(run(cluster, f"""INSERT INTO t VALUES (2, 'x');
            MERGE INTO t USING '{path}' s ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = coalesce(s.v, t.v)"""))
        expect((found := rows(cluster, "SELECT v FROM t ORDER BY id")) == ["01234", "1.50"], f"the table has {found}")
        for old, other in ("01234", "90210"), ("+4712345678", "22334455"), ("2027-01-31 10:00:00", "2027-01-02"):
            expect((found := merged(old, other)) == old, f"{old} became {found}, with {other} in another row of the file")
        (path := folder / "s.csv").write_text("id,v\n1,\n2,7\n")
        done = run(cluster, f"INSERT INTO t SELECT * FROM (SELECT id + 2, coalesce(v, '000') FROM '{path}')")
        expect("types=" in done.stderr, f"exit {done.returncode}, and the table has {rows(cluster, 'SELECT * FROM t')}")


@case
def a_key_that_overflows_alone_matches_no_row(folder):
    """If only one of two computed join keys overflows, it matches no row, whichever side of `=` it is on."""
    with local_cluster(folder, workers=1) as cluster:
        ok(run(cluster, "CREATE TABLE a AS SELECT * FROM (VALUES (1), (9223372036854775807)) v(n); CREATE TABLE b AS SELECT * FROM (VALUES (1), (2)) v(n)"))
        assert rows(cluster, "SELECT count(*) FROM a JOIN b ON b.n + 1 = a.n + 1") == ["1"]
        done = run(cluster, "SELECT count(*) FROM a JOIN b ON a.n + 1 = b.n + 1", "--format", "json")
        expect(done.returncode == 0 and list(json.loads(done.stdout)[0].values()) == [1], f"exit {done.returncode}: {done.stderr[-200:]}")


@case
def a_stored_quotient_can_be_coalesced_with_zero(folder):
    """`coalesce(share, 0)` works for a quotient that a table has stored, as it does for the same quotient in a view."""
    shares = "SELECT price / sum(price * n) OVER () AS share FROM sales"
    with local_cluster(folder, workers=1) as cluster:
        ok(run(cluster, f"""CREATE TABLE sales (price DECIMAL(7, 2), n BIGINT); INSERT INTO sales VALUES (10, 1), (20, 3);
            CREATE VIEW viewed AS {shares}; CREATE TABLE stored AS {shares}"""))
        wanted = rows(cluster, "SELECT round(coalesce(share, 0), 4) FROM viewed ORDER BY 1")
        found = rows(cluster, "SELECT round(coalesce(share, 0), 4) FROM stored ORDER BY 1")
        expect(found == wanted, f"it gave {found}, and not {wanted}")


@open_bug
def a_stored_quotient_can_be_coalesced_with_a_whole_column(folder):
    """`coalesce(share, n)` works for a quotient that a table has stored, beside a BIGINT."""
    with local_cluster(folder, workers=1) as cluster:
        ok(run(cluster, """CREATE TABLE sales (price DECIMAL(7, 2), n BIGINT); INSERT INTO sales VALUES (10, 1), (20, 3);
            CREATE TABLE stored AS SELECT n, price / sum(price * n) OVER () AS share FROM sales"""))
        done = run(cluster, "SELECT coalesce(share, n) FROM stored")
        expect(done.returncode == 0, done.stderr[-200:])


def check_keeps_code(folder, *statements):
    (path := folder / "s.csv").write_text("id,v\n1,\n2,90210\n")
    with local_cluster(folder, workers=1) as cluster:
        for statement in statements:
            ok(run(cluster, "CREATE OR REPLACE TABLE t AS SELECT 1 AS id, '01234' AS v"))
            done = run(cluster, statement.format(path))
            assert done.returncode == 0 or "types=" in done.stderr, done.stderr
            expect((found := column(cluster, "SELECT v FROM t WHERE id = 1")) == ["01234"], f"{statement} left {found}")


@case
def a_string_is_not_printed_again_from_a_files_type(folder):
    """A function or a cast around `coalesce(s.v, t.v)` keeps the table's `01234`, or is refused."""
    merge = "MERGE INTO t USING '{}' s ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = "
    forms = ["trim(X)", "upper(X)", "X || ''", "CAST(X AS STRING)"]
    check_keeps_code(folder, *(merge + it.replace("X", "coalesce(s.v, t.v)") for it in forms))


@case
def except_keeps_the_tables_text_beside_a_files_numbers(folder):
    """The rows that EXCEPT leaves keep their `01234`, or the statement is refused."""
    check_keeps_code(folder, "INSERT OVERWRITE t SELECT id, v FROM t EXCEPT SELECT id, v FROM '{}'")


@case
def a_table_that_is_made_again_from_a_union_keeps_its_codes(folder):
    """A file's whole numbers do not turn the table's strings into numbers.

    Bug: 2842
    """
    (folder / "s.csv").write_text("v\n90210\n")
    with local_cluster(folder, workers=1) as cluster:
        ok(run(cluster, "CREATE TABLE t AS SELECT '01234' AS v"))
        run(cluster, f"CREATE OR REPLACE TABLE t AS SELECT v FROM t UNION ALL SELECT v FROM '{folder}/s.csv'")
        expect("01234" in (found := column(cluster, "SELECT v FROM t")), f"it has {found}")


@case
def no_result_has_a_string_in_a_type_that_a_file_was_guessed_to_have(folder):
    """Whatever brings a table's strings and a file's column to one type, the strings are kept or the statement asks for `types`.

    Bug: 2842, 2870
    """
    sources = ["SELECT id, v FROM t UNION ALL SELECT id + 2, v FROM s", "SELECT id + 2 AS id, v FROM s UNION SELECT id, v FROM t",
               "SELECT id, v FROM t EXCEPT SELECT id, v FROM s", "SELECT id, coalesce(s.v, t.v) AS v FROM t LEFT JOIN s USING (id)",
               "SELECT t.id, v FROM t FULL JOIN s USING (v)", "SELECT id, get(array(t.v, s.v), 0) AS v FROM t JOIN s USING (id)",
               "WITH e AS (SELECT id, v FROM t EXCEPT SELECT id, v FROM s) SELECT b.id, b.v FROM e a JOIN e b USING (id)"]
    stores = ["CREATE OR REPLACE TABLE t AS {}", "INSERT OVERWRITE t SELECT id, upper(v) FROM ({})",
              "MERGE INTO t USING ({}) u ON t.id = u.id WHEN MATCHED THEN UPDATE SET v = u.v"]
    with local_cluster(folder, workers=1) as cluster:
        for kept, other in ("01234", "90210"), ("01234", "1.5"), ("2027-01-31 10:00:00", "2027-01-02"):
            (path := folder / "s.csv").write_text(f"id,v\n1,\n2,{other}\n")
            for statement in (store.format(source) for store in stores for source in sources):
                ok(run(cluster, f"CREATE OR REPLACE TABLE t AS SELECT 1 AS id, '{kept}' AS v"))
                done = run(cluster, statement, "--table", f"s={path}")
                assert done.returncode == 0 or "types=v:" in done.stderr, f"{statement}: {done.stderr}"
                expect((found := column(cluster, "SELECT v FROM t WHERE id = 1")) == [kept], f"{statement} left {found}")
                ok(run(cluster, statement, "--table", f"s={path}#types=v:VARCHAR"))


@case
def no_string_takes_the_type_that_a_folders_name_was_guessed_to_have(folder):
    """Nor that of a file of which no row is read.

    Bug: 3101, 3231
    """
    for kind in "csv", "parquet":
        (folder / kind / "v=5678").mkdir(parents=True)
    (folder / "csv/v=5678/f.csv").write_text("id,name\n1,a\n")
    pq.write_table(pa.table({"id": [1]}), folder / "parquet/v=5678/f.parquet")
    (folder / "s.csv").write_text("id,v\n1,5678\n")
    with local_cluster(folder, workers=1) as cluster:
        ok(run(cluster, "CREATE TABLE t AS SELECT '01234' AS v"))
        for path in folder / "csv", folder / "parquet", folder / "s.csv":
            listed = [f"SELECT v FROM t {operator} SELECT v FROM partitions(s)" for operator in ("UNION", "EXCEPT") if path.is_dir()]
            for sql in ["SELECT v FROM t UNION SELECT v FROM s", "SELECT v FROM t UNION ALL (SELECT v FROM s LIMIT 0)", *listed,
                        "SELECT v FROM (SELECT v FROM t UNION (SELECT v FROM s LIMIT 0)) WHERE (SELECT max(id) FROM s) > 0",
                        "SELECT v FROM t UNION SELECT v FROM s WHERE v = '1'",
                        "INSERT OVERWRITE t SELECT v FROM t EXCEPT SELECT v FROM s; SELECT v FROM t"]:
                done = run(cluster, sql, "--table", f"s={path}")
                expect(done.returncode == 2 and "types=v:" in done.stderr, f"over {path.name}, {sql} gave {done.stdout}{done.stderr}")
                assert "01234" in column(cluster, sql, "--table", f"s={path}#types=v:VARCHAR")
            assert column(cluster, "SELECT coalesce(s.v, '0') FROM s, t WHERE s.v > t.v", "--table", f"s={path}") == [5678]


@case
def strings_that_are_only_compared_with_a_file_need_no_types(folder):
    """Nor do a constant that is plainly a number, a written cast, and a column of the file's own type that stores the value."""
    (path := folder / "s.csv").write_text("id,v,price\n1,7,\n2,90210,1.5\n")
    wanted = {"SELECT v FROM s EXCEPT SELECT v FROM t": [90210], "SELECT v FROM s INTERSECT SELECT v FROM t": [7],
              "SELECT t.v FROM t JOIN s ON t.v = s.v": ["07"], "SELECT v FROM t WHERE v IN (SELECT v FROM s)": ["07"],
              "SELECT coalesce(price, '0.00') FROM s ORDER BY 1": [0, 1.5],
              "SELECT sum(v) FROM (SELECT v FROM t UNION ALL SELECT v FROM s)": [90224],
              "SELECT CAST(v AS INT) FROM (SELECT v FROM t UNION SELECT v FROM s) ORDER BY 1": [7, 90210],
              "INSERT INTO u SELECT v FROM t UNION SELECT v FROM s; SELECT v FROM u ORDER BY 1": [7, 90210]}
    with local_cluster(folder, workers=1) as cluster:
        ok(run(cluster, "CREATE TABLE t AS SELECT '07' AS v; CREATE TABLE u (v INT)"))
        for sql, values in wanted.items():
            expect((found := column(cluster, sql, "--table", f"s={path}")) == values, f"{sql} gave {found}")


@case
def a_function_around_except_keeps_the_tables_text(folder):
    """The file's numbers do not take the leading zero from a row that they do not name.

    Bug: 2870
    """
    (path := folder / "s.csv").write_text("id,v\n2,90210\n")
    with local_cluster(folder, workers=1) as cluster:
        ok(run(cluster, "CREATE TABLE t AS SELECT 1 AS id, '01234' AS v"))
        run(cluster, f"INSERT OVERWRITE t SELECT id, trim(v) FROM (SELECT id, v FROM t EXCEPT SELECT id, v FROM '{path}')")
        expect((found := column(cluster, "SELECT v FROM t")) == ["01234"], f"it has {found}")


@case
def a_join_key_is_not_refused_for_another_columns_text(folder):
    """The file's numbers are only compared, and an unrelated column stores a converted string.

    Bug: 2871
    """
    (path := folder / "s.csv").write_text("zip,kg\n90210,5\n")
    with local_cluster(folder, workers=1) as cluster:
        ok(run(cluster, "CREATE TABLE t AS SELECT '90210' AS zip, 1 AS kg, '2027-01-01' AS seen"))
        ok(run(cluster, merge := f"MERGE INTO t USING '{path}' s ON t.zip = s.zip WHEN MATCHED THEN UPDATE SET kg = s.kg"))
        done = run(cluster, f"{merge}, seen = greatest(t.seen, DATE '2027-01-03')")
        expect(done.returncode == 0, done.stderr[-250:])


@case
def an_inner_sampled_table_does_not_hide_an_outer_ones_late_key(folder):
    """A subquery's alias does not stand for a key that the outer table has after its sample, although both tables are sampled.

    Bug: 3232
    """
    for name in "tu":
        (folder / f"{name}.json").write_text("".join(json.dumps({"k": n} | ({"y": 100} if (name, n) == ("t", 5) else {})) + "\n" for n in range(6)))
    sql = "SELECT k FROM t WHERE k + 1 IN (SELECT u.k + 1 AS y FROM u WHERE y > 3)"
    done = tidewater("run", sql, "--format", "csv", "--workers", 1, *(f"--table={name}={folder}/{name}.json#sample_rows=2" for name in "tu"))
    expect(done.stdout.split() == ["k", "5"] or done.returncode and '"y"' in done.stderr, f"it gave {done.stdout} {done.stderr[-200:]}")


@case
def a_chunk_with_nan_has_no_bounds(folder):
    """Spark skips the NaNs of a row group whose bounds are equal, so none are written. Tidewater still finds those rows.

    Bug: 3233
    """
    sql = "SELECT id, if(id = 7, CAST('NaN' AS DOUBLE), 1) AS x, array(CAST(x AS FLOAT)) AS xs, 1e0 AS plain FROM range(100) r(id)"
    ok(tidewater("run", sql, "--output", folder / "out", "--workers", 1))
    found = duckdb.sql(f"SELECT stats_max_value FROM parquet_metadata('{folder}/out/*.parquet') ORDER BY column_id").fetchall()
    expect(found == [("99",), (None,), (None,), ("1.0",)], f"the columns' upper bounds are {found}")
    done = ok(tidewater("run", f"SELECT id FROM '{folder}/out' WHERE x > 5", "--format", "csv", "--workers", 1))
    expect(done.stdout.split() == ["id", "7"], done.stdout)


if __name__ == "__main__":
    main()
