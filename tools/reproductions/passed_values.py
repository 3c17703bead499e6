"""Values that pass through nested JSON, exports and clusters of mixed releases."""

import json
import subprocess

from harness import LocalCluster, case, expect, local_cluster, main, ok, open_bug, options, released, tidewater


def run(sql, *words, binary=None):
    where = words if "--cluster" in words else (*words, "--workers", 1, "--cores", 1, "--memory", "256MiB")
    shown = () if "--output" in words else ("--format", "csv")
    command = [binary or options.binary, "run", sql, "--time-limit", "60s", *shown, *where]
    return subprocess.run(list(map(str, command)), stdin=subprocess.DEVNULL, capture_output=True, text=True)


def rows(done):
    return sorted(ok(done).stdout.splitlines()[1:])


def table(folder, name, **row):
    (folder / f"{name}.json").write_text(json.dumps(row) + "\n")
    return "--table", f"{name}={folder / name}.json"


def old_cluster(folder):
    return LocalCluster(released("0.4.0"), folder / "old", "--workers", 1, "--cores", 1, "--memory", "256MiB")


@case
def a_merge_keeps_the_stored_strings_of_an_array_of_structs(folder):
    """Appending JSON's [{"z":"8"}] to a stored [{"z":"007"}] must not change '007'.

    Bug: 1100
    """
    with local_cluster(folder, workers=1) as cluster:
        def merged(added):
            source = table(folder, "s", k=1, o=[{"z": added}])
            ok(run("CREATE OR REPLACE TABLE t AS SELECT 1 AS k, array(named_struct('z', '007')) AS o", *cluster))
            run("MERGE INTO t USING s ON s.k = t.k WHEN MATCHED THEN UPDATE SET o = concat(t.o, s.o)", *source, *cluster)
            return rows(run("SELECT o[0].z FROM t", *cluster))

        assert merged("x") == ["007"]
        expect((found := merged("8")) == ["007"], f"the stored '007' became {found}")


@case
def arrays_of_structs_with_different_strings_differ(folder):
    """[{"z":"7"}] is not [{"z":"007"}].

    Bug: 1100
    """
    def joined(value):
        return run("SELECT count(*) FROM a JOIN b ON a.o = b.o", *table(folder, "a", o=[{"z": value}]), *table(folder, "b", o=[{"z": "007"}]))

    assert rows(joined("07")) == ["0"]
    expect((done := joined("7")).returncode or rows(done) == ["0"], "they are joined")


@case
def an_array_of_structs_is_printed_with_its_strings(folder):
    """A cast to STRING, or an INSERT into such a column, must keep "13.2.2020" and "NA", whether or not a field is named too.

    Bug: 1100
    """
    for sql in "SELECT CAST(o AS STRING) FROM t", "SELECT CAST(o AS STRING), o[0].n FROM t":
        for values in ["NA", "EU"], ["13.2.2020"], ["NA", "101"]:
            done = ok(run(sql, *table(folder, "t", o=[{"n": 1, "z": it} for it in values])))
            expect(values[0] in done.stdout, f"{values} became {rows(done)} in {sql}")


@case
def a_constant_code_survives_beside_quoted_numbers(folder):
    """'007' must stay '007' in a concat or a UNION with JSON strings.

    Bug: 1101
    """
    queries = ["SELECT concat(ids, array('007')) FROM t", "SELECT ids FROM t UNION ALL SELECT array('007')", "SELECT id FROM t UNION ALL SELECT '007'"]

    def lost(value):
        done = [run(sql, *table(folder, "t", id=value, ids=[value])) for sql in queries]
        return [rows(it) for it in done if not it.returncode and "007" not in str(rows(it))]

    assert not lost("x")
    expect(not (found := lost("123")), f"they give {found}")


@case
def a_char_is_found_in_its_export(folder):
    """WHERE c = 'a' must find the 'a' of a CHAR(3) in a Delta --output and in a partition column.

    Bug: 1102
    """
    with local_cluster(folder, workers=1) as cluster:
        ok(run("CREATE TABLE t (k INT, c CHAR(3))", *cluster))
        ok(run("INSERT INTO t VALUES (1, 'a')", *cluster))

        def found(name, *how):
            ok(run("SELECT * FROM t", "--output", folder / name, *how, *cluster))
            return rows(run(f"SELECT k FROM '{folder / name}' WHERE c = 'a'", *cluster))

        assert found("plain") == ["1"]
        both = found("delta", "--output-format", "delta"), found("parts", "--partition-by", "c")
        expect(both == (["1"], ["1"]), f"Delta gives {both[0]}, and partitions give {both[1]}")


@case
def both_releases_of_the_client_agree_on_a_char(folder):
    """A 0.4.0 client must delete the 'a' that a new client inserted, before finalize or after a rollback.

    Bug: 1103
    """
    with old_cluster(folder):
        cluster = "--cluster", folder / "old"

        def left(declared):
            ok(run(f"CREATE OR REPLACE TABLE t (k INT, c {declared})", *cluster))
            ok(run("INSERT INTO t VALUES (1, 'a')", *cluster))
            ok(run("INSERT INTO t VALUES (2, 'a')", *cluster, binary=released("0.4.0")))
            ok(run("DELETE FROM t WHERE c = 'a'", *cluster, binary=released("0.4.0")))
            return rows(run("SELECT k FROM t WHERE c = 'a'", *cluster))

        assert not left("STRING")
        expect(not (found := left("CHAR(3)")), f"the DELETE exited with 0 and left {found}")


@case
def old_workers_break_a_tie_by_a_parsed_column(folder):
    """With a new client, 0.4.0's workers must pick the row that either release picks by itself.

    Bug: 1104
    """
    (folder / "t.csv").write_text("d,g,x\n13.01.2027,1,b\n14.01.2027,1,a\n" + "15.01.2027,2,z\n" * 200_000)
    sql = f"SELECT x, y FROM (SELECT x, to_date(d, 'dd.MM.yyyy') AS y, row_number() OVER (ORDER BY g) AS r FROM '{folder}/t.csv') WHERE r = 1"
    with old_cluster(folder):
        cluster = "--cluster", folder / "old"
        assert rows(run(sql)) == rows(run(sql, *cluster, binary=released("0.4.0"))) == ["b,2027-01-13"]
        expect((done := run(sql, *cluster)).returncode or rows(done) == ["b,2027-01-13"], f"they pick {done.stdout.split()[1:]}")


@case
def greatest_does_not_round_long_ids(folder):
    """greatest of a long id and a string column must keep the id or fail, as coalesce does.

    Bug: 1105
    """
    ids = "(VALUES (12345678901234567890, '7'), (12345678901234567891, '7')) AS t(id, s)"
    assert rows(run(f"SELECT count(DISTINCT greatest(id, 7)) FROM {ids}")) == ["2"]
    expect((done := run(f"SELECT count(DISTINCT greatest(id, s)) FROM {ids}")).returncode or rows(done) == ["2"], "two ids became one")


@case
def a_new_client_compares_a_decimal_with_text_on_old_workers(folder):
    """What ran before must run with a new client on 0.4.0's workers.

    Bug: 1106
    """
    (folder / "t.csv").write_text("k\n1\n2\n")
    queries = ["SELECT k FROM t WHERE CAST(k AS DECIMAL(18,0)) = CAST(k AS STRING)",
               "SELECT k FROM t WHERE array(CAST(k AS DECIMAL(18,0))) = array(CAST(k AS STRING))",
               "SELECT k FROM t WHERE array(CAST(CAST(k AS STRING) AS BINARY)) = array(CAST(k AS STRING))",
               "SELECT (SELECT count(*) FROM t WHERE k < a.r[0]) AS n FROM (SELECT array(k * 1e0) AS r FROM t) AS a"]
    with old_cluster(folder):
        cluster = "--cluster", folder / "old"
        ok(run(f"CREATE TABLE t AS SELECT * FROM '{folder}/t.csv'", *cluster, binary=released("0.4.0")))
        assert all(rows(run(sql, *cluster, binary=released("0.4.0"))) for sql in queries)
        failed = [done.stderr.splitlines()[0] for sql in queries if (done := run(sql, *cluster)).returncode]
        expect(not failed, str(failed))


@case
def a_new_client_reads_the_strings_of_an_array_on_old_workers(folder):
    """["1/31/2027"] and ["101", "NA"] are the same text for a new client on 0.4.0's workers as for 0.4.0's client.

    Bug: 1106
    """
    with old_cluster(folder):
        words = "SELECT max(size(l)), max(array_join(concat(l, c), ' ')) FROM t", *table(folder, "t", l=["1/31/2027"], c=["101", "NA"])
        done = run(*words, "--cluster", folder / "old")
        expect(not done.returncode and rows(done) == ["1,1/31/2027 101 NA"], done.stderr[:200] + done.stdout)
        ordered = run("SELECT max(l) FROM t", *words[1:], "--cluster", folder / "old")
        expect(ordered.returncode == 2 and "order them as text" in ordered.stderr, f"max(l) gave {ordered.stdout}{ordered.stderr[:200]}")


@case
def a_new_client_reads_nested_local_dates_on_old_workers(folder):
    """JSON that both releases read must be read by a new client on 0.4.0's workers.

    Bug: 1106
    """
    with old_cluster(folder):
        def read(day, binary=None):
            return run("SELECT max(s) FROM t", *table(folder, "t", s={"day": day}), "--cluster", folder / "old", binary=binary)

        assert rows(read("2027-01-31")) and rows(read("1/31/2027", released("0.4.0")))
        (folder / "s.json").write_text('{"s": {"day": "1/31/2027"}, "kg": [1.5, "NaN"]}')
        stated = f"SELECT max(s).day, max(array_min(kg)) FROM '{folder}/s.json#types=s.day:VARCHAR'"
        assert rows(run(stated, "--cluster", folder / "old")) == ["1/31/2027,1.5"]
        expect(not (done := read("1/31/2027")).returncode, done.stderr[:200])


@case
def a_sum_in_a_delta_output_does_not_round_its_neighbours(folder):
    """An exported sum of 3.00 is not 3.001, in Delta as in Parquet.

    Bug: 1107
    """
    def compared(name, *how):
        ok(run("SELECT sum(x) AS d FROM (VALUES (1.00), (2.00)) AS t(x)", "--output", folder / name, *how))
        return rows(run(f"SELECT d = 3.001 FROM '{folder / name}'"))

    assert compared("plain") == ["false"]
    expect(compared("delta", "--output-format", "delta") == ["false"], "3.00 = 3.001")


@case
def a_time_in_an_array_is_cut_as_it_is_written(folder):
    """substr must see the file's text or be refused, in an array as in a column.

    Bug: 1108
    """
    t = table(folder, "t", t="2027-01-31T09:30:00+02:00", l=["2027-01-31T09:30:00+02:00"])
    assert rows(run("SELECT substr(t, 12, 2) FROM t", *t)) == ["09"]
    expect((done := run("SELECT substr(l[0], 12, 2) AS h FROM t", *t)).returncode or rows(done) == ["09"], f"it gives {done.stdout.split()[1:]}")


@case
def old_workers_keep_a_late_version_apart(folder):
    """With a new client, 0.4.0's workers must keep 1.10 apart from 1.1 after the sample, or fail.

    Bug: 1368
    """
    (folder / "t.csv").write_text("n,v\n" + "1,0.9\n" * 1_500_000 + "1,1.1\n1,1.10\n")
    with old_cluster(folder):
        def count(options):
            return run("SELECT count(DISTINCT v) FROM t", "--table", f"t={folder}/t.csv{options}", "--cluster", folder / "old")

        assert rows(count("#types=v:VARCHAR")) == ["3"]
        expect((done := count("")).returncode or rows(done) == ["3"], f"it counts {done.stdout.split()[1:]}")


@case
def old_workers_write_delta_folders_that_deltalake_can_change(folder):
    """With a new client, 0.4.0's workers must write a partition from which `deltalake` can delete.

    Bug: 980
    """
    from deltalake import DeltaTable

    with old_cluster(folder):
        def after_delete(city):
            sql = f"SELECT a.id * 1000 + b.id AS id, md5(a.id || ' ' || b.id) AS noise, '{city}' AS city FROM n AS a, n AS b"
            table = folder / str(len(city))
            output = "--output", table, "--output-format", "delta", "--partition-by", "city"
            ok(run(sql, "--table", f"n={folder}/n.csv", *output, "--cluster", folder / "old"))
            DeltaTable(table).delete("id = 1")
            return rows(run(f"SELECT id FROM '{table}' WHERE id IN (1, 2)"))

        # The client would write a small result itself.
        (folder / "n.csv").write_text("\n".join(map(str, ["id", *range(1000)])))
        assert after_delete("Oslo") == ["2"]
        expect((found := after_delete("Tromsø")) == ["2"], f"the table has {found}")


@case
def a_delta_partition_is_replaced_by_its_padded_char(folder):
    """A CHAR's 'a  ' replaces the partition that its table's earlier export called 'a'.

    Bug: 1274
    """
    with local_cluster(folder, workers=1) as cluster:
        for declared in "STRING", "CHAR(3)", "CHAR(3)":
            ok(run(f"CREATE OR REPLACE TABLE t (c {declared}, v INT); INSERT INTO t VALUES ('a', 1), ('bbb', 2)", *cluster))
            ok(run("SELECT * FROM t", "--output", folder / "out", "--output-format", "delta", "--partition-by", "c", "--replace-partitions", *cluster))
            expect((found := rows(run(f"SELECT v FROM '{folder}/out' ORDER BY v"))) == ["1", "2"], f"after {declared}, it has {found}")


@case
def a_downloaded_char_has_one_spelling(folder):
    """Another reader finds one value in the files of a table that was saved and then inserted into.

    Bug: 1275
    """
    import pyarrow.parquet as pq

    with local_cluster(folder, workers=1) as cluster:
        ok(run("CREATE TABLE a (c CHAR(3)); INSERT INTO a VALUES ('a'); CREATE TABLE b AS SELECT * FROM a; INSERT INTO b SELECT * FROM a", *cluster))
        ok(run("INSERT INTO b SELECT max(trim(c)) FROM a GROUP BY c", "--request-id", "job", *cluster))
        ok(tidewater("table", "get", "b", folder / "got", *cluster))
    expect((found := set(pq.read_table(folder / "got")["c"].to_pylist())) == {"a  "}, f"the files have {found}")


@case
def a_delete_works_although_an_older_client_stored_a_long_varchar(folder):
    """A table in which 0.3.0 stored more than its VARCHAR(3) can be changed after the upgrade.

    Bug: 1276
    """
    with local_cluster(folder, binary=released("0.3.0")) as cluster:
        ok(run("CREATE TABLE t (k INT, c VARCHAR(3))", *cluster, binary=released("0.3.1")))
        ok(run("INSERT INTO t VALUES (1, 'abcdef'), (2, 'b')", *cluster, binary=released("0.3.0")))
    with local_cluster(folder) as cluster:
        expect(not (done := run("DELETE FROM t WHERE k = 2", *cluster)).returncode, done.stderr)
        assert rows(run("SELECT c FROM t", *cluster)) == ["abcdef"]


def load_after_0_3_0(folder, kind, options=""):
    """Exports a day of JSON with 0.3.0, and then again with this build."""
    (folder / "t.json").write_text('{"day": 1, "addr": {"zip": "10001"}}')
    to = "--output", folder / kind, "--output-format", kind, "--partition-by", "day", "--replace-partitions"
    ok(run(f"SELECT * FROM '{folder}/t.json'", *to, binary=released("0.3.0")))
    return run(f"SELECT * FROM '{folder}/t.json{options}'", *to)


@case
def a_load_of_json_that_0_3_0_began_goes_on_with_types(folder):
    """An output that has text for a struct's quoted number names the option with which it takes the same JSON again.

    Bug: 1325
    """
    for kind in "delta", "parquet":
        done = load_after_0_3_0(folder, kind)
        expect(not done.returncode or "the option types" in done.stderr, done.stderr[-300:])
        ok(load_after_0_3_0(folder, kind, "#types=addr.zip:VARCHAR"))
        assert rows(run(f"SELECT addr.zip FROM '{folder / kind}'")) == ["10001"]


@open_bug
def a_load_of_json_that_0_3_0_began_goes_on_unchanged(folder):
    """SELECT * of the same JSON can be written to the Delta table that 0.3.0 made of it.

    Bug: 1325
    Class: REFUSAL
    Cause: since the fix of bug 769, a quoted number is a BIGINT in a struct that is read whole too.
    Fix: none is known but `types`. See journal/bugs/json-load-refused-by-an-older-output.md.
    """
    expect(not (done := load_after_0_3_0(folder, "delta")).returncode, done.stderr[-300:])


@case
def a_late_separator_of_times_is_seen_before_finalize(folder):
    """One hour is not two groups on a cluster of 0.4.0 either, if a space first comes after a sample with `T`.

    Bug: 1246
    """
    (folder / "t.csv").write_text("ts\n" + "2027-01-15T06:00:00\n" * 500_000 + "2027-01-15 06:00:00\n")
    with old_cluster(folder):
        done = run(f"SELECT count(DISTINCT substr(ts, 1, 13)) FROM '{folder}/t.csv'", "--cluster", folder / "old")
    expect(done.returncode or rows(done) == ["1"], done.stdout)


@case
def a_long_json_number_equals_itself_on_old_workers(folder):
    """A number that `->>` takes from a row equals the same one from a constant, as it does in either release alone.

    Bug: 1909
    """
    document = '{"n": 1234567890123456.78}'
    words = f"SELECT count(*) FROM t WHERE (doc ->> 'n') = ('{document}' ->> 'n')", *table(folder, "t", doc=document)
    with old_cluster(folder):
        cluster = "--cluster", folder / "old"

        def count(binary=None):
            job = ok(tidewater("run", *words, "--detach", *cluster, binary=binary)).stdout.strip()
            return rows(tidewater("job", "wait", job, "--format", "csv", *cluster, binary=binary))

        assert rows(run(*words)) == count(released("0.4.0")) == ["1"]
        expect((found := count()) == ["1"], f"it counts {found}")


if __name__ == "__main__":
    main()
