"""dbt's incremental models and snapshots, when their columns and types change."""

import sys

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
from fixtures import connecting
from fixtures.connecting import in_both_dialects, package_variables
from fixtures.projects import incremental, projects, snapshot, values
from harness import case, expect, local_cluster, main, options, tidewater

SYNC, APPEND = "on_schema_change='sync_all_columns'", "on_schema_change='append_new_columns'"
STRATEGIES = {"append": "incremental_strategy='append'", "merge": "unique_key='id'", "keys": "unique_key=['id', 'day'], merge_update_columns=['n']",
              "parts": "incremental_strategy='insert_overwrite', partition_by='day'", "whole": "incremental_strategy='insert_overwrite'"}


def every_strategy(sql):
    models = {f"{name}_{kind}": incremental(sql, f"{settings}, {policy}") for name, settings in STRATEGIES.items() for kind, policy in (("add", APPEND), ("sync", SYNC))}
    return models | {"past": snapshot("past", sql, "strategy='check', check_cols=['n'], hard_deletes='invalidate'")}


def changes_columns_only_with_its_rows(project):
    project.build(every_strategy(values("(1, 1, 10, 'a'), (2, 2, 20, 'b')", "id, day, n, old")))
    # The division fails only when the rows are computed.
    failing = every_strategy("SELECT id, day, n, CAST(1 / (id - 3) AS STRING) AS new FROM (VALUES (2, 2, 21), (3, 2, 30)) AS v(id, day, n)")
    project.build(failing, failing)
    repeated = {name: sql for name, sql in every_strategy(values("(2, 2, 21, 'x'), (2, 2, 22, 'y')", "id, day, n, new")).items() if name[:4] in ("merg", "keys", "past")}
    said = project.build(repeated, repeated)
    assert all("Several rows" in message for message in said.values()), said
    for name in failing:
        project.expect_rows(f"SELECT * {'EXCEPT (dbt_scd_id, dbt_updated_at, dbt_valid_from, dbt_valid_to)' * (name == 'past')} FROM {name}", "1,1,10,a", "2,2,20,b")
    project.build(every_strategy(values("(2, 2, 21, 'x'), (3, 2, 30, 'y')", "id, day, n, new")))
    for name, wanted in {"append": ["1,1,10,a,", "2,2,20,b,", "2,2,21,,x"], "merge": ["1,1,10,a,", "2,2,21,b,x"], "keys": ["1,1,10,a,", "2,2,21,b,"],
                         "parts": ["1,1,10,a,", "2,2,21,,x"], "whole": ["2,2,21,,x"]}.items():
        project.expect_rows(f"SELECT * FROM {name}_add", *wanted, "3,2,30,,y")
        project.expect_rows(f"SELECT * FROM {name}_sync", *(row.replace(",a,", ",").replace(",b,", ",").replace(",,", ",") for row in wanted), "3,2,30,y")
    project.expect_rows("SELECT id, n, old, new, dbt_valid_to IS NULL FROM past", "1,10,a,,false", "2,20,b,,false", "2,21,,x,true", "3,30,,y,true")
    for name in failing if project.lake else []:
        expect(len(commits := project.rows(f"DESCRIBE HISTORY {name}")) == 2, f"{name} has the commits {commits}")


@in_both_dialects
@case
def dbt_changes_a_cluster_tables_columns_only_with_its_rows(folder):
    """With every strategy, a model that fails leaves its table as it was, and one that succeeds has the old rows and the new.

    Bug: 2242
    """
    with projects(folder, "cluster") as [project]:
        changes_columns_only_with_its_rows(project)


@in_both_dialects
@case
def dbt_changes_a_lake_tables_columns_only_with_its_rows(folder):
    """The same holds in Delta and Iceberg, where it takes one commit.

    Bug: 2242
    """
    with projects(folder, "delta", "iceberg") as places:
        for project in places:
            changes_columns_only_with_its_rows(project)


@in_both_dialects
@case
def a_change_of_columns_keeps_the_rest_of_a_tables_definition(folder):
    """A table that was defined elsewhere keeps its partitions, comments, properties, lengths and NOT NULL.

    Bug: 2254
    """
    with projects(folder, "cluster", "delta", "iceberg") as places:
        for project in places:
            project.build({"other": "SELECT 1 AS n"})
            partitions, has_length = "PARTITIONED BY (day)" if project.lake else "", project is places[1]
            project.rows(f"CREATE TABLE m (day BIGINT COMMENT 'The day', code {'VARCHAR(2)' if has_length else 'STRING'}, n INT COMMENT 'Scans', old INT)"
                         f" {partitions} COMMENT 'Totals' TBLPROPERTIES ('team' = 'night'); INSERT INTO m VALUES (1, 'a', 1, 1), (2, 'b', 1, 1)")
            for code in "long", "c", "long", "d":
                model = incremental(f"SELECT CAST(2 AS BIGINT) AS day, '{code}' AS code, CAST(5 AS BIGINT) AS n, true AS new", f"{STRATEGIES['parts']}, {SYNC}")
                project.build({"m": model}, failing=["m"] if code == "long" and has_length else [])
            project.expect_rows("SELECT day, n FROM m", "1,1", "2,5")
            project.expect_rows("DESCRIBE EXTENDED m", "day,BIGINT,The day", "code,STRING,", "n,BIGINT,Scans", "new,BOOLEAN,")
            project.expect_rows("SHOW TBLPROPERTIES m ('comment', 'team', 'tidewater.keepDefinition')", "comment,Totals", "team,night")
        places[0].rows("CREATE TABLE short (code VARCHAR(2))")
        assert "VARCHAR(2)" in places[0].build({"short": incremental("SELECT 'long' AS code, 1 AS n", APPEND)}, failing=["short"])["short"]
        schema = pa.schema([pa.field("id", pa.int64(), nullable=False), ("day", pa.int64()), ("old", pa.int64())])
        deltalake.write_deltalake(folder / "foreign", pa.table([[1], [1], [1]], schema=schema), partition_by=["day"], name="Scans", description="All")
        places[0].rows(f"CREATE TABLE remembered LOCATION '{folder}/foreign'")
        for id, failing in ("NULL", ["remembered"]), (2, []):
            places[0].build({"remembered": incremental(f"SELECT CAST({id} AS BIGINT) AS id, CAST(2 AS BIGINT) AS day", SYNC)}, failing)
        table = deltalake.DeltaTable(folder / "foreign")
        found = table.metadata().partition_columns, table.metadata().name, table.metadata().description, [(it.name, it.nullable) for it in table.schema().fields]
        expect(found == (["day"], "Scans", "All", [("id", False), ("day", True)]), f"the remembered table has {found}")


@in_both_dialects
@case
def dbt_makes_only_the_casts_that_keep_a_value(folder):
    """A stored value never changes with its column's type, nor a new one on its way into the old type.

    Bug: 2245, 2246
    """
    def typed(text, kind):
        return f"CAST('{text}' AS {kind})"

    local, instant, day = typed("2027-01-01 10:00:00", "TIMESTAMP_NTZ"), typed("2027-10-31 01:30:00Z", "TIMESTAMP"), typed("2027-01-01", "DATE")
    # Each pair is a value and another of the type that it is to get.
    refused = [("'2027-01-01 10:30:00'", day), ("'2027-01-01 10:00:00.123456789'", local), ("'2027-01-01 10:00:00+05:00'", local), ("'2027-01-01T10:00:00Z'", local),
               ("named_struct('count', 1, 'weight', 7)", "named_struct('count', 2, 'price', 9)"), ("named_struct('a', 1, 'b', 2)", "named_struct('b', 1, 'a', 2)"),
               ("array(named_struct('a b', '2027-01-01 10:30:00'))", f"array(named_struct('a b', {day}))"), ("map('a', 16777217)", f"map('a', {typed(1, 'FLOAT')})"),
               ("1.5", "2"), ("'007'", "2"), ("'yes'", "true"), ("true", "2"), ("1700000000", instant), (instant, local), (instant, "'a'"), (local, day),
               (typed("2027-03-28 02:30:00", "TIMESTAMP_NTZ"), instant), ("array(1)", "'a'")]
    accepted = [("'2027-01-01'", day), ("'2027-01-01 10:00:00.5'", local), ("'2027-01-01 10:00:00+05:00'", instant), ("2", "12345678901234567890.5"), ("'true'", "false"),
                ("1.5", "'a'"), (day, local), (local, instant), ("NULL", "array(1)"), ("NULL", day), ("named_struct('A b', 1)", f"named_struct('a b', {typed(1, 'DOUBLE')})")]
    pairs = {f"m{n}": pair for n, pair in enumerate(refused + accepted)}
    with projects(folder, "cluster", profile=", time_zone: Europe/Oslo") as [project]:
        for run in 0, 1:
            models = {f"{name}_{kind}": incremental(f"SELECT {run} AS id, {pair[run if kind == 'stored' else 1 - run]} AS v", settings)
                      for name, pair in pairs.items() for kind, settings in (("stored", SYNC), ("new", "unique_key='id'"))}
            failing = [name for name in models if run and pairs[name.split("_")[0]] in refused]
            said = project.build(models, failing)
        # The engine itself refuses a new number for a timestamp column, before the adapter can.
        reasons = dict.fromkeys(failing, "may not hold") | {f"m{refused.index(('1700000000', instant))}_new": "cannot be stored|may not hold"}
        expect(not (others := {name: said[name] for name in failing if not any(it in said[name] for it in reasons[name].split("|"))}), f"these failed for another reason: {others}")


@in_both_dialects
@case
def dbt_takes_a_column_in_another_case_for_the_same_column(folder):
    """No model or snapshot gains a column, fails or finds a change because of its case.

    Bug: 2247
    """
    with projects(folder, "cluster") as [project]:
        for name, scans in ("Amount", "(1, 5), (2, 6)"), ("amount", "(1, 5), (2, 6)"), ("amount", "(1, 5)"):
            sql = values(scans, f"id, {name}")
            models = {f"m_{policy}": incremental(sql, f"unique_key='id', on_schema_change='{policy}'") for policy in ("fail", "append_new_columns", "sync_all_columns")}
            project.build(models | {"past": snapshot("past", sql, "strategy='check', check_cols='all', hard_deletes='new_record'")})
        for name in models:
            project.expect_rows(f"SELECT * FROM {name}", "1,5", "2,6")
        project.expect_rows("SELECT * EXCEPT (dbt_scd_id, dbt_updated_at, dbt_valid_from, dbt_valid_to) FROM past", "1,5,False", "2,6,False", "2,6,True")


@in_both_dialects
@case
def dbt_finds_no_change_in_an_unchanged_model(folder):
    """With `on_schema_change='fail'`, a model runs again whichever types its table stores it in, and however wide it is.

    Bug: 2259
    """
    items = ["CAST(1 AS SMALLINT)", "array(CAST(1 AS SMALLINT))", "named_struct('a', map('k', CAST(1 AS TINYINT)))", "NULL", "now()", "sum(1)", "sum(1.5)",
             "CAST('2027-01-01' AS TIMESTAMP)", "array(CAST('2027-01-01' AS TIMESTAMP))", "CAST('2027-01-01' AS TIMESTAMP_NTZ)", "CAST('NaN' AS DOUBLE)",
             "CAST(0.1 AS FLOAT)", "CAST(1e300 AS DOUBLE)", "true", "X'FF'"]
    models = {f"m{n}": incremental(f"SELECT {item} AS v", "on_schema_change='fail'") for n, item in enumerate(items)}
    models["wide"] = incremental("SELECT " + ", ".join(f"CAST({n} AS {'DOUBLE' if n % 2 else 'INT'}) AS column_{n}" for n in range(1000)))
    with projects(folder, "cluster", "delta", "iceberg") as places:
        for project in places:
            project.build(models)
            project.build(models)


@in_both_dialects
@case
def dbt_adds_a_column_of_any_type_that_a_first_run_takes(folder):
    """A new column has the model's own type.

    Bug: 2262
    """
    pq.write_table(pa.table({"exact": pa.array([1805005800123456789], pa.timestamp("ns")), "fields": [{"zip code": 1}]}), folder / "source.parquet")
    with projects(folder, "cluster") as [project]:
        project.build({"m": incremental("SELECT 1 AS id", APPEND)})
        project.rows(f"CREATE TABLE source LOCATION '{folder}/source.parquet'")
        for id in 2, 3:
            project.build({"m": incremental(f"SELECT {id} AS id, * FROM db.source", APPEND)})
        project.expect_rows('SELECT id, m.exact = source.exact, m.fields."zip code" FROM m, source', "1,,", "2,true,1", "3,true,1")


@in_both_dialects
@case
def a_cast_to_a_columns_own_type_keeps_its_nanoseconds(folder):
    """Macros such as `dbt_utils.union_relations` make that cast. It is refused for a TIME, which no cast gives nanoseconds."""
    def recast(names):
        return "{{ config(materialized='table') }} SELECT 1 AS id {% for it in adapter.get_columns_in_relation(this.replace_path(identifier='source'))" \
               f" if it.name in {names} %}}, CAST({{{{ it.quoted }}}} AS {{{{ it.data_type }}}}) AS {{{{ it.quoted }}}} {{% endfor %}} FROM db.source"

    time, local = 1805005800123456789, pa.timestamp("ns")
    columns = {"wall": pa.array([time], local), "instant": pa.array([time], pa.timestamp("ns", "UTC")), "micros": pa.array([time // 1000], pa.timestamp("us")),
               "parts": pa.array([[{"seen": time}]], pa.list_(pa.struct([("seen", local)])))}
    pq.write_table(pa.table(columns | {"clock": pa.array([123456789], pa.time64("ns"))}), folder / "source.parquet")
    with projects(folder, "cluster") as [project]:
        project.build({"other": "SELECT 1 AS n"})
        project.rows(f"CREATE TABLE source LOCATION '{folder}/source.parquet'")
        said = project.build({"m": recast(list(columns)), "clocks": recast(["clock"])}, failing=None)
        project.expect_rows(f"SELECT {', '.join(f'CAST(m.{name} AS STRING) = CAST(source.{name} AS STRING)' for name in columns)} FROM m, source", "true,true,true,true")
        expect("TIME(9)" in said["clocks"], said["clocks"])


@in_both_dialects
@case
def dbt_loses_nothing_to_a_change_just_before_its_write(folder):
    """A source whose type changes after dbt has looked is not rounded, and a column that the table gains then is not dropped.

    Bug: 1918
    """
    with projects(folder, "cluster") as [project]:
        package_variables(project.folder)
        (wrapper := project.folder / "bin/tidewater").unlink()
        wrapper.write_text(f"""#!{sys.executable}
import os, subprocess, sys
if any(word.startswith("--request-id") for word in sys.argv) and os.path.exists("{folder}/rival.sql"):
    subprocess.run(["{options.binary}", "run", "--cluster={project.cluster[1]}", "--file={folder}/rival.sql"], capture_output=True, check=True)
    os.remove("{folder}/rival.sql")
os.execv("{options.binary}", ["tidewater", *sys.argv[1:]])
""")
        wrapper.chmod(0o700)
        project.build({"other": "SELECT 1 AS n"})
        for n, (first, later) in enumerate([("1", "1.5"), ("1.5", "1.25"), ("1e0", "9007199254740993"), ("[1]", "[1.5]"), ("DATE '2027-01-01'", "now()")]):
            project.rows(f"CREATE OR REPLACE TABLE source AS SELECT {first} AS v")
            project.build(model := {f"m{n}": incremental("SELECT * FROM db.source")})
            (folder / "rival.sql").write_text(f"CREATE OR REPLACE TABLE db.source AS SELECT {later} AS v")
            assert "changed while it ran" in project.build(model, failing=model)[f"m{n}"]
        (folder / "rival.sql").write_text("CREATE OR REPLACE TABLE db.m0 AS SELECT *, 'kept' AS rivals FROM db.m0")
        project.build({"m0": incremental("SELECT 2 AS v, 3 AS new", APPEND)}, failing=["m0"])
        project.retry()
        project.expect_rows("SELECT * FROM m0", "1,kept,", "2,,3")


@in_both_dialects
@case
def dbt_compares_new_rows_in_the_tables_types(folder):
    """A model that now gives the number 7 does not match the key '007', and a snapshot sees a change from '01' to 1.

    Bug: 3035, 3100
    """
    with projects(folder, "cluster", "delta") as places:
        for project in places:
            for rows in "('007', 'a'), ('12', '01')", "(7, 2), (12, 1)":
                sql = values(rows, "id, depot")
                project.build({"m": incremental(sql, "unique_key='id'"), "history": snapshot("history", sql)})
            project.expect_rows("SELECT id, depot FROM m", "007,a", "7,2", "12,1")
            project.expect_rows("SELECT id, depot, dbt_valid_to IS NULL FROM history", "007,a,true", "7,2,true", "12,01,false", "12,1,true")
        # A field of a CSV file is stored as it is written, which no cast of its inferred type gives.
        (folder / "night.csv").write_text("id,depot\n12,1.10\n")
        project.rows(f"CREATE TABLE tidewater.public.night LOCATION '{folder}/night.csv'")
        project.build({"m": incremental("SELECT * FROM tidewater.public.night", "unique_key='id'")})
        project.build({"m": incremental("SELECT * FROM tidewater.public.night", "unique_key='depot'")}, failing=["m"])
        project.build({"m": incremental("SELECT *, 1 AS more FROM tidewater.public.night", f"unique_key='depot', {APPEND}")}, failing=["m"])
        project.expect_rows("SELECT id, depot FROM m", "007,a", "7,2", "12,1.10")


@in_both_dialects
@case
def dbt_prints_no_field_of_a_text_file_into_a_column_of_text(folder):
    """Where the adapter converts a column itself, the field is stored as it is written. A part of a struct needs `types` for that.

    Bug: 3230
    """
    # The extension, the two nights, the key, the column and what it must hold.
    files = {"fraction": ("json", '{"s": {"v": "x"}}', '{"s": {"v": 1.10}, "more": 1}', None, "s.v", ["1.10", "x"]),
             "nested": ("json", '{"s": {"v": "x"}}', '{"s": {"v": -0}, "more": 1}', None, "s.v", ["-0", "x"]),
             "marker": ("csv", "n,v\n1,DE", "n,v,more\n6,NA,q\n7,7,q", None, "v", ["7", "DE", "NA"]),
             "marked_key": ("csv", "n,v\n1,NA\n2,DE", "n,v\n6,NA\n7,7", "v", "v", ["7", "DE", "NA"]),
             "spaced": ("csv", "n,v\n1,A\n2,B\n3,0", "n,v\n6,-0\n7,7 ", "v", "v", ["-0", "0", "7 ", "A", "B"]),
             "day": ("csv", "n,v\n1,A\n2,B\n3,2027-01-02", "n,v\n7,2027-1-2", "v", "v", ["2027-01-02", "2027-1-2", "A", "B"])}
    with projects(folder, "cluster") as [project]:
        for night in 1, 2:
            models = {}
            for name, (extension, *texts, key, column, _) in files.items():
                (path := folder / f"{name}.{extension}").write_text(texts[night - 1] + "\n")
                for model, suffix in (name, ""), (f"{name}_typed", f"#types={column}:VARCHAR"):
                    connecting.rows(project.cluster, f"CREATE TABLE IF NOT EXISTS {model}_file LOCATION '{path}{suffix}'")
                    models[model] = incremental(f"SELECT * FROM tidewater.public.{model}_file", f"unique_key={key!r}, {APPEND}")
            project.build(models, failing=["fraction", "nested"] if night == 2 else ())
        for name, (*_, column, wanted) in files.items():
            project.expect_rows(f"SELECT {column} FROM {name}_typed", *wanted)
            project.expect_rows(f"SELECT {column} FROM {name}", *(wanted if column == "v" else ["x"]))


@case
def a_groups_key_is_not_stored_as_text_if_its_file_writes_it_otherwise(folder):
    """Such a key has only its value. Plain whole numbers and dates print as they are written, and are stored.

    Bug: 3330
    """
    fields = {"NA,7": 2, "-0,7": 2, "7 ,8": 2, "2027-1-2,2027-01-03": 2, "-6,7": 0, ",7": 0, "2027-01-02,2027-01-03": 0}
    with local_cluster(folder, workers=1) as cluster:
        connecting.rows(cluster, "CREATE TABLE t (n BIGINT, code STRING)")
        for number, (codes, wanted) in enumerate(fields.items()):
            (path := folder / f"{number}.csv").write_text("n,code\n" + "".join(f"1,{code}\n" for code in codes.split(",")))
            done = tidewater("run", f"INSERT INTO t SELECT DISTINCT * FROM '{path}#header=true'", *cluster)
            expect(done.returncode == wanted and ("types=code:VARCHAR" in done.stderr) == bool(wanted), f"{codes} gave: {done.stderr}")


@case
def a_unit_test_may_mock_a_source_with_a_time_of_nanoseconds(folder):
    """Neither the model nor the test names that column.

    Bug: 4201
    """
    settings = """
sources: [{name: raw, schema: db, tables: [{name: source}]}]
unit_tests: [{name: t, model: m, given: [{input: "source('raw', 'source')", rows: [{id: 1}]}], expect: {rows: [{id: 1}]}}]
"""
    pq.write_table(pa.table({"id": [1], "opens": pa.array([10**12], pa.time64("ns"))}), folder / "source.parquet")
    with projects(folder, "cluster") as [project]:
        project.build({"other": "SELECT 1 AS n"})
        project.rows(f"CREATE TABLE source LOCATION '{folder}/source.parquet'")
        said = project.build({"m": "SELECT id FROM {{ source('raw', 'source') }}"}, failing=None, files={"models/settings.yml": settings})
        expect("Error" not in str(said["t"]), said)


if __name__ == "__main__":
    main()
