"""The folders that the Spark dialect has declared as tables, before and after an upgrade."""

from fixtures.dialects import answer, control, spark
from fixtures.services import parquet
from harness import case, expect, local_cluster, main, ok, open_bug, released, tidewater


def lay_out(folder):
    """Returns the definitions of three tables, and what Spark 4.1 gives for a query of each."""
    parquet(folder / "a/f.parquet", n=[1])
    parquet(folder / "a/backup/f.parquet", n=[1])
    parquet(folder / "h/p=2024-01-01 10%3A00%3A00/f.parquet", n=[1])
    (folder / "c").mkdir()
    (folder / "c/f.csv").write_text("a\n\nb\n")
    tables = f"""CREATE TABLE IF NOT EXISTS a (n BIGINT) USING parquet LOCATION '{folder}/a';
        CREATE TABLE IF NOT EXISTS h (n BIGINT, p TIMESTAMP) USING parquet PARTITIONED BY (p) LOCATION '{folder}/h';
        CREATE TABLE IF NOT EXISTS c (s STRING) USING csv LOCATION '{folder}/c'"""
    return tables, {"SELECT sum(n) FROM a": [[1]], "SELECT count(*) FROM c": [[2]],
                    "SET TIME ZONE 'America/Los_Angeles'; SELECT string(p) FROM h": [["2024-01-01 10:00:00"]]}


@case
def a_folders_table_that_0_4_0_declared_follows_spark(folder):
    """A folder's table that 0.4.0 declared is read by Spark's rules after the upgrade, or is refused."""
    tables, wanted = lay_out(folder)
    with local_cluster(folder, workers=1, binary=released("0.4.0")) as cluster:
        ok(spark(cluster, tables, binary=released("0.4.0")))
    with local_cluster(folder, workers=1) as cluster:
        ok(tidewater("cluster", "finalize", *cluster))
        ok(spark(cluster, tables))
        found = {query: answer(cluster, query) for query in wanted}
        ok(spark(cluster, "DROP TABLE a; DROP TABLE h; DROP TABLE c;" + tables))
        control({query: answer(cluster, query) for query in wanted}, wanted)
        wrong = {query: it for query, it in found.items() if it not in (None, wanted[query])}
        expect(not wrong, f"it gave {wrong}")


@open_bug
def a_table_declared_before_finalize_survives_a_rollback(folder):
    """A folder's table that a new client declares before `finalize` can be read by 0.4.0, also after a rollback."""
    old = released("0.4.0")
    parquet(folder / "a/f.parquet", n=[1])
    declare = f"CREATE TABLE NAME (n BIGINT) USING parquet LOCATION '{folder}/a'"
    with local_cluster(folder, workers=1, binary=old) as cluster:
        ok(spark(cluster, declare.replace("NAME", "before"), binary=old))
    with local_cluster(folder, workers=1) as cluster:
        ok(spark(cluster, declare.replace("NAME", "during")))
    with local_cluster(folder, workers=1, binary=old) as cluster:
        control(answer(cluster, "SELECT n FROM before", binary=old), [[1]])
        done = spark(cluster, "SELECT n FROM during", binary=old)
        expect(done.returncode == 0, done.stderr[:200])


@case
def a_new_csv_table_follows_spark_before_finalize(folder):
    """With a new client and new workers, a CSV table is refused before `finalize`, and skips blank lines after it."""
    tables, _ = lay_out(folder)
    with local_cluster(folder, workers=1, binary=released("0.4.0")):
        pass
    with local_cluster(folder, workers=1) as cluster:
        done = spark(cluster, tables + "; SELECT count(*) FROM c")
        ok(tidewater("cluster", "finalize", *cluster))
        control(answer(cluster, tables + "; SELECT count(*) FROM c"), [[2]])
        expect(done.returncode == 3 and "finalize" in done.stderr, f"exit code {done.returncode}: {done.stdout}")


@case
def a_view_of_a_path_that_0_4_0_made_follows_spark(folder):
    """A view of parquet.`path` that 0.4.0 made leaves out a subfolder after the upgrade, as Spark does, or is refused."""
    lay_out(folder)
    view = f"CREATE VIEW NAME AS SELECT * FROM parquet.`{folder}/a`"
    with local_cluster(folder, workers=1, binary=released("0.4.0")) as cluster:
        ok(spark(cluster, view.replace("NAME", "old"), binary=released("0.4.0")))
    with local_cluster(folder, workers=1) as cluster:
        ok(tidewater("cluster", "finalize", *cluster))
        control(answer(cluster, view.replace("NAME", "new") + "; SELECT sum(n) FROM new"), [[1]])
        expect((found := answer(cluster, "SELECT sum(n) FROM old")) in (None, [[1]]), f"it gave {found}")


@case
def old_views_and_tables_that_both_dialects_read_alike_keep_working(folder):
    """They need not be made again. And 0.4.0 can read a new view of a timestamp, whose type it does not check."""
    old = released("0.4.0")
    parquet(folder / "p/day=1/f.parquet", n=[1])
    parquet(folder / "padded/month=01/f.parquet", n=[1])
    ok(tidewater("run", "SELECT 1 AS n", "--output", folder / "d", "--output-format", "delta"))
    with local_cluster(folder, workers=1, binary=old) as cluster:
        ok(spark(cluster, f"""CREATE VIEW of_parquet AS SELECT * FROM parquet.`{folder}/p`; CREATE VIEW of_delta AS SELECT * FROM delta.`{folder}/d`;
            CREATE VIEW padded AS SELECT * FROM parquet.`{folder}/padded`; CREATE TABLE scans USING parquet AS SELECT TIMESTAMP '2027-01-01' AS t;
            CREATE TABLE declared (n BIGINT, day INT) USING parquet PARTITIONED BY (day) LOCATION '{folder}/p'""", binary=old))
    with local_cluster(folder, workers=1) as cluster:
        for name in "of_parquet", "of_delta", "declared", "padded":
            expect((found := answer(cluster, f"SELECT sum(n) FROM {name}")) == [[1]], f"{name} gave {found}")
        expect((found := answer(cluster, "SELECT month FROM padded")) in (None, [[1]]), f"the month is {found}, and Spark gives 1")
        for month, total in ("1", [[1]]), ("'1'", [[1]]), ("2", [[None]]):
            found = answer(cluster, f"SELECT sum(n) FROM padded WHERE month = {month}")
            expect(found in (None, total), f"for the month {month}, it gave {found}")
        ok(spark(cluster, "CREATE VIEW times AS SELECT t FROM scans"))
        control(answer(cluster, "SELECT count(t) FROM times", binary=old), [[1]])


@case
def a_folders_table_without_columns_that_0_4_0_declared_follows_spark(folder):
    """It is remembered as a bare path, just as a table of the default dialect is.

    Bug: 2781
    """
    lay_out(folder)
    with local_cluster(folder, workers=1, binary=released("0.4.0")) as cluster:
        ok(spark(cluster, f"CREATE TABLE t USING parquet LOCATION '{folder}/a'", binary=released("0.4.0")))
    with local_cluster(folder, workers=1) as cluster:
        expect((found := answer(cluster, "SELECT sum(n) FROM t")) in (None, [[1]]), f"it gave {found}")


@case
def a_new_table_of_a_bare_path_is_read_alike_in_both_dialects(folder):
    """It keeps the default dialect's rules. If its folders become ambiguous later, making it again settles that.

    Bug: 2781
    """
    lay_out(folder)
    parquet(folder / "padded/month=01/f.parquet", n=[1])
    parquet(folder / "later/f.parquet", n=[1])
    with local_cluster(folder, workers=1) as cluster:
        for name in "a", "padded", "later":
            ok(tidewater("run", f"CREATE TABLE {name} LOCATION '{folder}/{name}'", *cluster))
        found = [answer(cluster, sql) for sql in ("SELECT sum(n) FROM a", "SELECT month FROM padded", "SELECT sum(n) FROM later")]
        expect(found == [[[2]], [["01"]], [[1]]], f"it gave {found}")
        parquet(folder / "later/backup/f.parquet", n=[1])
        assert answer(cluster, "SELECT sum(n) FROM later") is None
        ok(tidewater("run", f"DROP TABLE later; CREATE TABLE later LOCATION '{folder}/later'", *cluster))
        expect((found := answer(cluster, "SELECT sum(n) FROM later")) == [[2]], f"made again, it gave {found}")


@case
def a_new_table_of_the_default_dialect_keeps_its_rules(folder):
    """A table whose options are those that 0.4.0 wrote for Spark has the same rows in both dialects, if it is new."""
    lay_out(folder)
    with local_cluster(folder, workers=1) as cluster:
        ok(tidewater("run", f"CREATE TABLE t LOCATION '{folder}/a#format=parquet&schema=n:BIGINT'", *cluster))
        expect((found := answer(cluster, "SELECT sum(n) FROM t")) == [[2]], f"it gave {found}")


@case
def a_table_of_the_default_dialect_of_0_4_0_keeps_its_rules(folder):
    """Its options happen to be those that 0.4.0 wrote for Spark.

    Bug: 2841
    """
    lay_out(folder)
    with local_cluster(folder, workers=1, binary=released("0.4.0")) as cluster:
        ok(tidewater("run", f"CREATE TABLE t LOCATION '{folder}/a#format=parquet&schema=n:BIGINT'", *cluster, binary=released("0.4.0")))
    with local_cluster(folder, workers=1) as cluster:
        ok(tidewater("cluster", "finalize", *cluster))
        expect((found := answer(cluster, "SELECT sum(n) FROM t")) in (None, [[2]]), f"it gave {found}")


@case
def sparks_json_functions_wait_for_new_workers_under_their_request_id(folder):
    """Workers of 0.4.0 lack them, so the job is refused. It runs once the workers are new, without `cluster finalize`.

    Bug: 3262
    """
    (folder / "t").mkdir()
    parquet(folder / "t/f.parquet", doc=['{"a": "x"}'])
    words = "run", "SELECT max(get_json_object(doc, '$.a')) AS a FROM t", "--dialect", "spark", f"--table=t={folder}/t", "--save", "a", "--request-id", "night"
    with local_cluster(folder, workers=1, binary=released("0.4.0")) as cluster:
        done = tidewater(*words, *cluster)
        expect(done.returncode and "upgrade the workers" in done.stderr, f"exit {done.returncode}: {done.stderr[-200:]}")
    with local_cluster(folder, workers=1) as cluster:
        done = tidewater(*words, *cluster)
        expect(done.returncode == 0 and answer(cluster, "SELECT a FROM a") == [["x"]], f"on new workers: {done.stderr[-200:]}")


@case
def a_recovered_folders_table_has_the_rules_that_it_had(folder):
    """Whichever release and dialect has declared it, `definitions.sql` changes none of its answers in either dialect.

    Bug: 4060
    """
    tables, wanted = lay_out(folder)
    parquet(folder / "padded/month=01/f.parquet", n=[1])
    bare = f"CREATE TABLE bare USING parquet LOCATION '{folder}/a'; CREATE TABLE padded USING parquet LOCATION '{folder}/padded'"
    queries = [*wanted, "SELECT month FROM padded", *(f"SELECT sum(n) FROM {it}" for it in ("bare", "new_bare", "new_listed"))]

    def answers(cluster):
        plain = [tidewater("run", query.replace("string(p)", "p"), "--format", "csv", *cluster).stdout for query in queries]
        return [answer(cluster, query) for query in queries], plain

    with local_cluster(folder, workers=1, binary=released("0.4.0")) as cluster:
        ok(spark(cluster, f"{tables}; {bare}", binary=released("0.4.0")))
    with local_cluster(folder, workers=1) as cluster:
        ok(tidewater("cluster", "finalize", *cluster))
        ok(tidewater("run", f"CREATE TABLE new_bare LOCATION '{folder}/a'; CREATE TABLE new_listed LOCATION '{folder}/a#format=parquet&schema=n:BIGINT'", *cluster))
        before = answers(cluster)
    assert before[0][:2] == [None, [[2]]] and before[0][-3:] == [None, [[2]], [[2]]], before
    ok(tidewater("recover", "--data", *(folder / "cluster/workers").iterdir(), "--output", folder / "rescued", "--not-rolled-back"))
    (fresh := folder / "fresh").mkdir()
    with local_cluster(fresh, workers=1) as cluster:
        ok(tidewater("run", "-f", folder / "rescued/definitions.sql", *cluster))
        expect((after := answers(cluster)) == before, f"it gave {before}, and after the recovery {after}")


if __name__ == "__main__":
    main()
