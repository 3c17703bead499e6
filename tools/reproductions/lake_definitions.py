"""CREATE, REPLACE, ALTER, RESTORE and DROP of Delta and Iceberg tables that other engines share."""

import csv
import io
import json
import re
import shutil
import time

import pyarrow as pa
from fixtures import services
from fixtures.changing import Catalog, database
from fixtures.keeping import KEEPS_NOTHING, RETENTION, Lake, age, folder_of, parquet, pruning, said, snapshot_of
from fixtures.services import s3
from fixtures.sharing import rest_catalog, spark_session
from harness import case, expect, local_cluster, main, ok, tidewater


@case
def an_export_does_not_bring_back_a_table_that_was_just_dropped(folder):
    """An append and a DROP leave a Delta table as if one had run after the other, and so leave no table.

    Bug: 2043
    """
    with s3(folder) as proxy:
        lake = Lake("s3://lake/night")
        lake.run("CREATE TABLE t AS SELECT 1 AS n")
        proxy.once(lambda method, path, _: method == "PUT" and "_delta_log" in path, lambda: lake.run("DROP TABLE t") and None)
        done = tidewater("run", "SELECT 2 AS n", "--output", "s3://lake/night/t", *lake.flags)
        expect("has been dropped" in (found := lake.rows("SELECT n FROM t")), f"the export gave {said(done)}, and the table {found}")


@case
def a_dropped_delta_table_to_which_another_engine_adds_rows_is_in_use_again(folder):
    """Rows that another engine adds to a dropped table are not hidden, and emptying that table does not drop it."""
    from deltalake import write_deltalake

    lake = Lake(folder / "lake")
    lake.run("CREATE TABLE t AS SELECT 1 AS n; DROP TABLE t")
    write_deltalake(folder / "lake/t", pa.table({"n": [2]}), mode="append")
    expect((found := lake.rows("SELECT n FROM t")) == ["2"], f"the table gave {found}")
    expect((found := lake.rows("TRUNCATE t; SELECT n FROM t")) == [], f"the emptied table gave {found}")


@case
def a_dropped_delta_table_stays_dropped_after_sparks_vacuum(folder):
    """Another engine's maintenance, which changes no row, does not bring a dropped table back.

    Bug: 2099
    """
    (folder / "lake").mkdir()
    lake, found = Lake(folder / "lake"), {}
    with spark_session(folder) as spark:
        for name, statement in (("control", "DESCRIBE HISTORY"), ("t", "VACUUM")):
            lake.run(f"CREATE TABLE {name} AS SELECT 1 AS n; DROP TABLE {name}")
            spark(f"{statement} delta.`{folder}/lake/{name}`")
            created = lake.run(f"CREATE TABLE IF NOT EXISTS {name} AS SELECT 5 AS n")
            found[name] = lake.rows(f"SELECT n FROM {name}")
    assert found["control"] == ["5"], found
    expect(found["t"] == ["5"], f"CREATE TABLE IF NOT EXISTS gave {said(created)}, and the table has the rows {found['t']}")


@case
def vacuum_does_not_fail_an_export_that_reads_its_table(folder):
    """A VACUUM, which changes no row, lets an export append to the Delta table that it reads.

    Bug: 2097
    """
    with s3(folder) as proxy:
        lake, outcomes = Lake("s3://lake/night"), {}
        for name, rival in (("control", "INSERT INTO control VALUES (7)"), ("t", "VACUUM t")):
            lake.run(f"CREATE TABLE {name} {KEEPS_NOTHING} AS SELECT 1 AS n; INSERT OVERWRITE {name} SELECT 2")
            time.sleep(1.5)
            proxy.once(lambda method, path, _: method == "PUT" and "_delta_log" in path, lambda sql=rival: lake.run(sql) and None)
            outcomes[name] = tidewater("run", f"SELECT n + 1 AS n FROM lake.default.{name}", "--output", f"s3://lake/night/{name}", *lake.flags)
        ok(outcomes["control"])
        expect(outcomes["t"].returncode == 0, f"beside VACUUM, the export gave {said(outcomes['t'])}")


@case
def a_retry_without_a_cluster_leaves_the_successor_of_an_iceberg_table_alone(folder):
    """A request changes the tables of one name at most once, whoever has dropped the first, and wherever the next one is.

    Bug: 1901
    """
    with rest_catalog(folder) as (url, catalog):
        lake = Lake(url, "db")
        drops = {
            "dropped": lambda name: lake.run(f"DROP TABLE {name}"),
            "removed": lambda name: (lake.run(f"DROP TABLE {name}"), shutil.rmtree(folder / "warehouse/db" / name)),
            "renamed": lambda name: lake.run(f"ALTER TABLE {name} RENAME TO old"),
            "by_another": lambda name: catalog.drop_table(f"db.{name}"),
        }
        for name, drop in drops.items():
            requests = [(sql, "--request-id", sql) for sql in (f"DELETE FROM lake.db.{name}", f"ALTER TABLE lake.db.{name} DROP COLUMN note")]
            create = f"CREATE TABLE {name} {f'LOCATION {str(folder / name)!r}' * (name == 'renamed')} AS SELECT 2 AS n, 'new' AS note"
            lake.run(f"CREATE TABLE {name} AS SELECT 1 AS n, 'old' AS note")
            for request in requests:
                lake.run(*request)
            drop(name)
            lake.run(create)
            if name != "renamed":
                lake.run(f"INSERT INTO lake.db.{name} SELECT 3, 'second'", "--request-id", name)
                drop(name)
                lake.run(create)
            retries = [said(lake.attempt(*request)) for request in requests]
            found = lake.rows(f"SELECT * FROM {name}")
            expect(found == ["2,new"] and all("had a predecessor" in it for it in retries), f"{name}: the retries gave {retries}, and the table {found}")
            lake.run(f"DELETE FROM lake.db.{name}", "--request-id", f"new {name}")
            assert lake.rows(f"SELECT * FROM {name}") == []


@case
def a_drop_of_an_iceberg_table_that_was_just_renamed_does_not_report_success(folder):
    """Of a DROP and a RENAME of one table, at most one succeeds. With IF EXISTS, a DROP succeeds and says that it is not sure.

    Bug: 2047
    """
    with services.rest_catalog(folder) as proxy:
        lake = Lake(proxy.url, "db")
        for name, words, code in ("t", "", 4), ("u", "IF EXISTS", 0):
            lake.run(f"CREATE TABLE {name} AS SELECT 1 AS n")
            proxy.once(lambda method, *_: method == "DELETE", lambda name=name: lake.run(f"ALTER TABLE {name} RENAME TO {name}2") and None)
            drop = lake.attempt(f"DROP TABLE {words} {name}")
            assert lake.rows(f"SELECT n FROM {name}2") == ["1"]
            expect(drop.returncode == code and "may have dropped or renamed" in " ".join(drop.stderr.split()), f"the DROP gave {said(drop)}")


@case
def an_overwrite_of_an_iceberg_table_starts_again_after_an_append(folder):
    """Beside an append, every change of an Iceberg table's rows restarts, since such a table is serializable by default.

    Bug: 2054
    """
    with Catalog(folder) as catalog:
        lake = Lake(catalog.url, "db")
        for sql, rows in ("TRUNCATE t", []), ("INSERT OVERWRITE t SELECT 3", ["3"]):
            lake.run("CREATE OR REPLACE TABLE t AS SELECT 1 AS n")
            catalog.meanwhile = lambda: lake.run("INSERT INTO t VALUES (2)")
            expect((found := lake.rows(f"{sql}; SELECT n FROM t")) == rows, f"{sql} has committed after the INSERT, and left {found}")


@case
def a_change_follows_its_name_to_another_location(folder):
    """An insert goes to the table that has its name when it commits, and a statement cannot move the table that it reads.

    Bug: 2050
    """
    with s3(folder) as proxy, database(folder) as db:
        db.run("CREATE TABLE t USING delta LOCATION 's3://lake/old' AS SELECT 1 AS n; CREATE VIEW v AS SELECT * FROM t")
        move = "CREATE OR REPLACE TABLE t USING delta LOCATION 's3://lake/new' AS SELECT "
        for source in ("t", "v"):
            expect("cannot give it another LOCATION" in said(done := db.attempt(f"{move} * FROM {source}")), said(done))
        proxy.once(lambda method, *_: method in ("PUT", "POST"), lambda: db.run(f"{move} 5 AS n") and None)
        db.run("INSERT INTO t VALUES (2)")
        expect((rows := db.rows("SELECT n FROM t")) == ["2", "5"], f"the insert ended after the move, and the table has {rows}")


@case
def only_the_table_that_a_statement_describes_is_adopted(folder):
    """CREATE TABLE gives a name to the Delta table at its LOCATION only if that agrees with every clause.

    Bug: 2085
    """
    with database(folder) as db:
        def create(name, columns, clauses=""):
            return db.attempt(f"CREATE TABLE {name} ({columns}) USING delta LOCATION '{folder}/t' {clauses}")

        columns, clauses = "n BIGINT COMMENT 'count', s STRUCT<a INT>, day VARCHAR(3)", "PARTITIONED BY (day) COMMENT 'scans' TBLPROPERTIES ('a' = 'b')"
        ok(create("t", columns, clauses))
        for number, agreeing in enumerate([(columns, clauses), ("N BIGINT, s STRUCT<a INT>, day STRING",)]):
            expect((done := create(f"same{number}", *agreeing)).returncode == 0, said(done))
        others = [(columns.replace(*it),) for it in [("BIGINT", "INT"), ("a INT", "b INT"), ("(3)", "(4)"), ("count", "sum")]]
        others += [("day STRING, n BIGINT, s STRUCT<a INT>",), (columns, "PARTITIONED BY (n)"), (columns, "COMMENT 'x'")]
        for other in [*others, (columns, "TBLPROPERTIES ('delta.appendOnly' = 'true')")]:
            expect((done := create("other", *other)).returncode == 2 and "is at that LOCATION" in done.stderr, f"{other} gave {said(done)}")


@case
def replacing_an_iceberg_table_does_not_change_the_values_of_its_branches(folder):
    """A column whose new type would misread the old files gets a new id, and a replacement does not ignore its LOCATION."""
    with rest_catalog(folder) as (url, catalog):
        lake = Lake(url, "db")
        for name, clause in ("t", ""), ("parted", "PARTITIONED BY (price)"):
            lake.run(f"CREATE TABLE {name} {clause} AS SELECT CAST(1.55 AS DECIMAL(9, 2)) AS price, CAST(1 AS INT) AS n")
            catalog.load_table(f"db.{name}").manage_snapshots().create_branch(snapshot_of(catalog, name), "audit").commit()
        replace = "CREATE OR REPLACE TABLE {} AS SELECT CAST(2 AS DECIMAL(9, 0)) AS price, CAST(2 AS BIGINT) AS n"
        lake.run(replace.format("t"))
        ids = [field.field_id for field in catalog.load_table("db.t").schema().fields]
        expect(ids == [3, 2], f"the columns have the ids {ids}")
        expect("would misread" in said(done := lake.attempt(replace.format("parted"))), said(done))
        expect("cannot move it" in said(done := lake.attempt(replace.format(f"t LOCATION '{folder}/other'"))), said(done))
        lake.run(replace.format(f"t LOCATION '{folder_of(catalog, 't')}/'"))


@case
def restore_gives_an_empty_iceberg_table_its_partitioning_and_order_back(folder):
    """A snapshot without files has a partitioning too, and so has one from before another engine has changed that.

    Bug: 2086
    """
    with rest_catalog(folder) as (url, catalog), spark_session(folder, url) as spark:
        lake = Lake(url, "db")
        lake.run("CREATE TABLE t (n INT) PARTITIONED BY (day INT)")
        spark("ALTER TABLE rest.db.t WRITE ORDERED BY n")
        lake.run("COMMENT ON TABLE t IS 'sorted'")
        good = catalog.load_table("db.t")
        for mistake in lambda: lake.run("CREATE OR REPLACE TABLE t (n INT, day INT)"), lambda: spark("ALTER TABLE rest.db.t DROP PARTITION FIELD day"):
            mistake()
            lake.run(f"RESTORE t TO VERSION AS OF {good.current_snapshot().snapshot_id}")
            table = catalog.load_table("db.t")
            expect((table.spec(), table.sort_order()) == (good.spec(), good.sort_order()), f"it has {table.spec()} and {table.sort_order()}")


@case
def restore_keeps_a_delta_tables_protection_from_vacuum(folder):
    """A Delta table with `gc.enabled=false` is still protected after a RESTORE.

    Bug: 2082
    """
    lake = Lake(folder)
    lake.run(f"CREATE TABLE t {KEEPS_NOTHING} AS SELECT 1 AS n; INSERT OVERWRITE t SELECT 2")
    lake.run("ALTER TABLE t SET TBLPROPERTIES ('gc.enabled' = 'false'); INSERT INTO t VALUES (3)")
    assert lake.attempt("VACUUM t").returncode != 0
    lake.attempt("RESTORE t TO VERSION AS OF 1")
    time.sleep(0.1)
    vacuumed = lake.attempt("VACUUM t")
    found = lake.rows("SELECT n FROM t VERSION AS OF 0")
    expect(found == ["1"], f"VACUUM gave {said(vacuumed)}, and version 0 then gave {found}")


@case
def a_new_delta_table_does_not_take_the_retention_of_a_dropped_one(folder):
    """A table that is created without properties keeps its history for seven days, whatever a dropped table of that name did.

    Bug: 2083
    """
    lake = Lake(folder)
    lake.run(f"CREATE TABLE t AS SELECT 1 AS n; ALTER TABLE t SET {KEEPS_NOTHING}; DROP TABLE t; VACUUM t")
    found = {}
    for name in ("fresh", "t"):
        lake.run(f"CREATE TABLE {name} AS SELECT 5 AS n")
        version = lake.rows(f"DESCRIBE HISTORY {name} LIMIT 1")[0].split(",")[0]
        lake.run(f"INSERT OVERWRITE {name} SELECT 6")
        time.sleep(0.1)
        lake.run(f"VACUUM {name}")
        found[name] = lake.rows(f"SELECT n FROM {name} VERSION AS OF {version}")
    assert found["fresh"] == ["5"], found
    expect(found["t"] == ["5"], f"the new table's first version gave {found['t']}, and its properties are {lake.rows('SHOW TBLPROPERTIES t')}")


@case
def a_recreated_delta_table_takes_another_engines_numbered_batches_again(folder):
    """After DROP TABLE and CREATE TABLE, a loader that starts again at its first batch fills the new table.

    Bug: 2084
    """
    def load(name):
        spark("SET spark.databricks.delta.write.txnAppId = loader")
        spark("SET spark.databricks.delta.write.txnVersion = 1")
        spark(f"INSERT INTO delta.`{folder}/lake/{name}` VALUES (1), (2)")

    (folder / "lake").mkdir()
    lake = Lake(folder / "lake")
    with spark_session(folder) as spark:
        lake.run("CREATE TABLE t (n BIGINT)")
        load("t")
        assert lake.rows("SELECT n FROM t") == ["1", "2"]
        lake.run("DROP TABLE t")
        if lake.attempt("CREATE TABLE t (n BIGINT)").returncode == 0:
            load("t")
            expect((found := lake.rows("SELECT n FROM t")) == ["1", "2"], f"Spark's load succeeded, and the new table has the rows {found}")


@case
def adopting_a_delta_table_does_not_ignore_the_statements_retention(folder):
    """A CREATE TABLE that succeeds gives its table the retention that it states.

    Bug: 2085
    """
    from deltalake import write_deltalake

    def old_table(name):
        for n in (1, 2):
            write_deltalake(folder / name, pa.table({"n": [n]}), mode="overwrite")
        commit = folder / name / "_delta_log/00000000000000000001.json"
        actions = [json.loads(line) for line in commit.read_text().splitlines()]
        for action in actions:
            if "remove" in action:
                action["remove"]["deletionTimestamp"] -= 10 * 86400 * 1000
        commit.write_text("\n".join(map(json.dumps, actions)))
        age(folder / name)
        return f"CREATE TABLE {name} (n BIGINT) USING delta LOCATION '{folder / name}'"

    year = f"TBLPROPERTIES ('{RETENTION}' = 'interval 365 days')"
    with local_cluster(folder, workers=2) as cluster:
        ok(tidewater("run", f"{old_table('altered')}; ALTER TABLE altered SET {year}; VACUUM altered", *cluster))
        ok(tidewater("run", "SELECT n + 1 FROM altered VERSION AS OF 0", *cluster))
        created = tidewater("run", f"{old_table('t')} {year}", *cluster)
        if created.returncode == 0:
            ok(tidewater("run", "VACUUM t", *cluster))
            read = tidewater("run", "SELECT n + 1 FROM t VERSION AS OF 0", *cluster)
            expect(read.returncode == 0, f"CREATE gave {said(created)}, and after VACUUM the version of ten days ago gave {said(read)}")


@case
def restore_gives_an_iceberg_table_its_partitioning_back(folder):
    """After RESTORE has undone a replacement, the nightly overwrite of one partition leaves the others.

    Bug: 2086
    """
    with rest_catalog(folder) as (url, catalog), spark_session(folder, url, **{"spark.sql.sources.partitionOverwriteMode": "dynamic"}) as spark:
        lake, found = Lake(url, "db"), {}
        mistakes = {"truncated": "TRUNCATE truncated", "replaced": "CREATE OR REPLACE TABLE replaced AS SELECT 0 AS n, 0 AS day"}
        for name, mistake in mistakes.items():
            lake.run(f"CREATE TABLE {name} PARTITIONED BY (day) AS SELECT * FROM (VALUES (10, 1), (20, 2)) v(n, day)")
            good = snapshot_of(catalog, name)
            lake.run(mistake)
            if lake.attempt(f"RESTORE {name} TO VERSION AS OF {good}").returncode != 0:
                return
            spark(f"INSERT OVERWRITE rest.db.{name} VALUES (21, 2)")
            found[name] = lake.rows(f"SELECT n, day FROM {name}")
        assert found["truncated"] == ["10,1", "21,2"], found
        expect(found["replaced"] == ["10,1", "21,2"], f"after the overwrite of day 2, the restored table has only {found['replaced']}")


@case
def dropping_a_clustering_column_leaves_a_table_that_spark_can_keep(folder):
    """Tidewater does not drop a column that a Delta table is clustered by.

    Bug: 2091
    """
    (folder / "lake").mkdir()
    lake, table = Lake(folder / "lake"), f"delta.`{folder}/lake/t`"
    with spark_session(folder) as spark:
        spark(f"CREATE TABLE {table} (a INT, b INT, c INT) USING delta CLUSTER BY (a) TBLPROPERTIES ('delta.columnMapping.mode' = 'name')")
        spark(f"INSERT INTO {table} VALUES (1, 2, 3)")
        lake.attempt("ALTER TABLE t DROP COLUMN b")
        spark(f"DESCRIBE DETAIL {table}")
        dropped = lake.attempt("ALTER TABLE t DROP COLUMN a")
        answers = [spark(sql, may_fail=True) for sql in (f"OPTIMIZE {table}", f"DESCRIBE DETAIL {table}", f"ALTER TABLE {table} CLUSTER BY NONE")]
        expect(not any(isinstance(it, str) for it in answers), f"DROP COLUMN gave {said(dropped)}, and Spark then gave {answers}")


@case
def restore_gives_row_ids_to_the_files_of_a_table_with_row_tracking(folder):
    """Spark can update a Delta table with row tracking that Tidewater has restored.

    Bug: 2092
    """
    (folder / "lake").mkdir()
    lake, answers = Lake(folder / "lake"), {}
    with spark_session(folder) as spark:
        for name, is_tracked in (("control", "false"), ("t", "true")):
            table = f"delta.`{folder}/lake/{name}`"
            spark(f"CREATE TABLE {table} USING delta AS SELECT 1 AS a, 2 AS b")
            spark(f"DELETE FROM {table}")
            spark(f"ALTER TABLE {table} SET TBLPROPERTIES ('delta.enableRowTracking' = '{is_tracked}')")
            restored = lake.attempt(f"RESTORE {name} TO VERSION AS OF 0")
            answers[name] = spark(f"UPDATE {table} SET b = 3", may_fail=True)
    assert answers["control"] == [[1]], answers
    expect(not isinstance(answers["t"], str), f"RESTORE gave {said(restored)}, and Spark's UPDATE {answers['t']}")


@case
def an_iceberg_tables_name_mapping_cannot_be_unset(folder):
    """UNSET TBLPROPERTIES refuses the properties that SET refuses.

    Bug: 2093
    """
    with rest_catalog(folder) as (url, catalog):
        lake = Lake(url, "db")
        catalog.create_table("db.t", pa.schema([("n", pa.int64())])).add_files([str(parquet(folder / "imported.parquet", n=[1, 2]))])
        assert lake.rows("SELECT n FROM t") == ["1", "2"]
        unset = lake.attempt("ALTER TABLE t UNSET TBLPROPERTIES ('schema.name-mapping.default')")
        found = lake.rows("SELECT n FROM t")
        expect(found == ["1", "2"], f"UNSET gave {said(unset)}, and the table then gave {found}")


@case
def an_iceberg_table_with_a_relative_location_can_be_read_from_any_folder(folder):
    """A relative LOCATION is resolved once, or refused.

    Bug: 2094
    """
    here, there = folder / "here", folder / "there"
    here.mkdir(), there.mkdir()
    with rest_catalog(folder) as (url, _):
        lake = Lake(url, "db")
        lake.run(f"CREATE TABLE absolute LOCATION '{here}/absolute' AS SELECT 1 AS n", cwd=here)
        assert lake.rows("SELECT n FROM absolute", cwd=there) == ["1"]
        if lake.attempt("CREATE TABLE t LOCATION 'scans' AS SELECT 1 AS n", cwd=here).returncode == 0:
            expect((found := lake.rows("SELECT n FROM t", cwd=there)) == ["1"], f"from another working folder the table gave {found}")


@case
def an_iceberg_restore_is_one_line_of_the_history(folder):
    """DESCRIBE HISTORY shows a RESTORE as one commit, with the version that it undid just before it.

    Bug: 2095
    """
    with rest_catalog(folder) as (url, catalog):
        lake = Lake(url, "db")
        lake.run("CREATE TABLE t AS SELECT 1 AS n")
        first = snapshot_of(catalog, "t")
        lake.run("INSERT INTO t VALUES (2)")
        second = snapshot_of(catalog, "t")

        def history():
            return [(int(it["version"]), it["operation"]) for it in csv.DictReader(io.StringIO(lake.run("DESCRIBE HISTORY t").stdout))]

        assert [version for version, _ in history()] == [second, first]
        lake.run(f"RESTORE t TO VERSION AS OF {first}")
        expect([version for version, _ in history()[1:]] == [second, first], f"after {first}, {second} and one RESTORE, the history is {history()}")


@case
def an_iceberg_table_can_be_partitioned_by_a_column_that_it_once_lost(folder):
    """CREATE OR REPLACE can give a table the definition that it had two replacements ago.

    Bug: 2096
    """
    define = "CREATE OR REPLACE TABLE t PARTITIONED BY (day) AS SELECT 1 AS n, DATE '2027-01-01' AS day"
    with rest_catalog(folder) as (url, _):
        lake = Lake(url, "db")
        lake.run(f"{define}; {define}")
        if lake.attempt("CREATE OR REPLACE TABLE t AS SELECT 1 AS n").returncode == 0:
            expect((done := lake.attempt(define)).returncode == 0, f"the table's first definition gave {said(done)}")


@case
def a_retention_that_tidewater_sets_leaves_the_table_readable_in_spark(folder):
    """A Delta retention that Spark cannot parse is refused.

    Bug: 2098
    """
    (folder / "lake").mkdir()
    lake, answers = Lake(folder / "lake"), {}
    with spark_session(folder) as spark:
        for days in (36500, 9999999999):
            lake.run(f"CREATE TABLE t{days} AS SELECT 1 AS n")
            lake.attempt(f"ALTER TABLE t{days} SET TBLPROPERTIES ('{RETENTION}' = 'interval {days} days')")
            answers[days] = spark(f"SELECT n FROM delta.`{folder}/lake/t{days}`", may_fail=True)
    assert answers[36500] == [[1]], answers
    expect(answers[9999999999] == [[1]], f"Spark's read {answers[9999999999]}")


@case
def replacing_an_iceberg_table_keeps_the_properties_of_its_columns(folder):
    """CREATE OR REPLACE keeps a property about a column that the new table has too.

    Bug: 2100
    """
    properties = {"owner.team": "night", "write.metadata.metrics.column.customer": "none", "private.column.names": "customer"}
    with rest_catalog(folder) as (url, catalog):
        lake, listed = Lake(url, "db"), ", ".join(f"'{key}' = '{value}'" for key, value in properties.items())
        lake.run(f"CREATE TABLE t TBLPROPERTIES ({listed}) AS SELECT 'ann' AS customer; CREATE OR REPLACE TABLE t AS SELECT 'bob' AS customer")
        lost = sorted(properties.keys() - catalog.load_table("db.t").properties.keys())
        assert "owner.team" not in lost
        expect(not lost, f"the replacement removed {lost}")


@case
def the_first_times_in_a_table_of_an_old_spark_need_a_stated_spelling(folder):
    """An empty table shows no local times, but its log names the Spark that will write them.

    Bug: 1332
    """
    lake, row = Lake(folder / "lake"), "VALUES (1, TIMESTAMPTZ '2027-01-01 06:00:00Z')"
    for name, release in ("old", "3.2.1"), ("new", "3.3.0"):
        lake.run(f"CREATE TABLE {name} (n INT) PARTITIONED BY (at TIMESTAMPTZ)")
        commit = folder / f"lake/{name}/_delta_log/{0:020}.json"
        commit.write_text(re.sub('Tidewater/[^"]*', f"Apache-Spark/3.5.1 Delta-Lake/{release}", commit.read_text()))
    lake.run(f"INSERT INTO new {row}")
    expect("partition_times" in said(done := lake.attempt(f"INSERT INTO old {row}")), said(done))
    lake.run(f"INSERT INTO t {row}; INSERT INTO old {row}", "--table", f"t={folder}/lake/old#partition_times=utc")


@case
def a_retry_leaves_the_successor_of_a_table_that_prunes_its_metadata_alone(folder):
    """After another engine's DROP, a retry is refused while the old table's last metadata file is in the new table's folder.

    Bug: 2752
    """
    with rest_catalog(folder) as (url, catalog):
        lake, found = Lake(url, "db"), {}
        for first, second in ("false", "false"), ("true", "false"), ("false", "true"):
            name = f"t_{first}_{second}"
            request = (f"DELETE FROM lake.db.{name} WHERE n = 1", "--request-id", name)
            lake.run(f"CREATE TABLE {name} TBLPROPERTIES ({pruning(first)}) AS SELECT 0 AS n;" + f"INSERT INTO {name} VALUES (1);" * 3)
            lake.run(*request)
            catalog.drop_table(f"db.{name}")
            lake.run(f"CREATE TABLE {name} TBLPROPERTIES ({pruning(second)}) AS SELECT 0 AS n;" + f"INSERT INTO {name} VALUES (1);" * 8)
            lake.attempt(*request)
            [found[name]] = lake.rows(f"SELECT count(*) FROM {name}")
        expect(set(found.values()) == {"9"}, f"each new table had 9 rows, and after the retry they have {found}")


@case
def a_retried_creation_that_had_found_its_table_does_not_bring_it_back(folder):
    """A `CREATE TABLE IF NOT EXISTS` that has succeeded with nothing to do does nothing in a retry, also without a cluster.

    Bug: 2755
    """
    with rest_catalog(folder) as (url, _):
        for lake in Lake(folder / "lake", "db"), Lake(url, "db"):
            request = ("CREATE TABLE IF NOT EXISTS lake.db.t AS SELECT 5 AS n", "--request-id", "night")
            lake.run("CREATE TABLE t AS SELECT 1 AS n")
            lake.run(*request)
            lake.run(*request)
            lake.run("DROP TABLE t")
            done = lake.attempt(*request)
            expect(done.returncode == 0 and lake.rows("SHOW TABLES") == [], f"the retry gave {said(done)}")
            assert lake.run(*request[:2], "next") and lake.rows("SELECT n FROM t") == ["5"]


@case
def truncate_does_not_drop_a_table_that_was_in_use_again(folder):
    """A table that another engine has filled again after a DROP stays when it is emptied, also after the log has been cleaned.

    Bug: 2759
    """
    from deltalake import DeltaTable, write_deltalake

    lake = Lake(folder)
    for name in "kept", "cleaned":
        lake.run(f"CREATE TABLE {name} TBLPROPERTIES ('delta.logRetentionDuration' = 'interval 1 seconds') AS SELECT 1 AS n; DROP TABLE {name}")
        write_deltalake(folder / name, pa.table({"n": [2]}), mode="overwrite")
        time.sleep(2)
        (table := DeltaTable(folder / name)).alter.set_table_properties({"delta.checkpointInterval": "10"})
        table.create_checkpoint()
        if name == "cleaned":
            table.cleanup_metadata()
        done = lake.attempt(f"TRUNCATE {name}; INSERT INTO {name} VALUES (3)")
        expect(done.returncode == 0, f"TRUNCATE and INSERT of `{name}` gave {said(done)}")


@case
def restore_undoes_an_iceberg_replacement_that_retypes_and_partitions_a_column(folder):
    """RESTORE undoes a CREATE OR REPLACE that has given a column another type and has partitioned by it.

    Bug: 2763
    """
    with rest_catalog(folder) as (url, catalog):
        lake = Lake(url, "db")
        for name, clause in ("plain", ""), ("parted", "PARTITIONED BY (day)"):
            lake.run(f"CREATE TABLE {name} AS SELECT '2027-01-01' AS day, 1 AS n")
            first = snapshot_of(catalog, name)
            lake.run(f"CREATE OR REPLACE TABLE {name} {clause} AS SELECT DATE '2027-01-02' AS day, 2 AS n")
            done = lake.attempt(f"RESTORE {name} VERSION AS OF {first}")
            expect(lake.rows(f"SELECT * FROM {name}") == ["2027-01-01,1"], f"the RESTORE of `{name}` gave {said(done)}")


@case
def a_retry_without_a_cluster_leaves_the_successor_of_a_table_that_another_engine_dropped_alone(folder):
    """A request changes the tables of one name at most once.

    Bug: 1901
    """
    with rest_catalog(folder) as (url, catalog):
        lake, request = Lake(url, "db"), ("DELETE FROM lake.db.t", "--request-id", "night")
        lake.run("CREATE TABLE t AS SELECT 1 AS n")
        lake.run(*request)
        catalog.drop_table("db.t")
        lake.run(f"CREATE TABLE t LOCATION '{folder}/elsewhere' AS SELECT 2 AS n")
        retry = lake.attempt(*request)
        expect((found := lake.rows("SELECT n FROM t")) == ["2"], f"the retry gave {said(retry)}, and the new table has {found}")
        creation = f"CREATE TABLE lake.db.made LOCATION '{folder}/made' AS SELECT 1 AS n", "--request-id", "creation"
        lake.run(*creation)
        lake.run(*creation)
        catalog.drop_table("db.made")
        shutil.rmtree(folder / "made")
        retry = lake.attempt(*creation)
        expect(not catalog.table_exists("db.made"), f"the retry of a creation gave {said(retry)}")


@case
def a_table_with_a_change_feed_gains_no_column_that_the_feed_reserves(folder):
    """No engine could read it afterwards. A table without a feed may have such a column.

    Bug: 3804
    """
    from deltalake import write_deltalake

    lake = Lake(folder)
    write_deltalake(folder / "t", pa.table({"n": [1]}), configuration={"delta.enableChangeDataFeed": "true"})
    for name in "_change_type", "_Commit_Version", "_commit_timestamp":
        for done in lake.attempt(f"ALTER TABLE t ADD COLUMN {name} INT"), tidewater("run", f"SELECT 2 AS n, 2 AS {name}", "--output", folder / "t", "--add-columns"):
            expect(done.returncode == 2 and lake.rows("SELECT * FROM t") == ["1"], f"adding {name} gave {said(done)}")
    assert lake.rows("CREATE TABLE u AS SELECT 1 AS n; ALTER TABLE u ADD COLUMN _change_type INT; SELECT * FROM u") == ["1,"]


if __name__ == "__main__":
    main()
