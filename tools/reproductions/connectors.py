"""The shell, dbt, Python and Flight SQL."""

import concurrent.futures
import decimal
import os
import re
import shlex
import signal
import subprocess
import sys
import time

import duckdb
from fixtures import connecting, services
from fixtures.connecting import SLOW_COUNT, SLOW_TABLES, dbt, in_both_dialects, jobs, package_variables, pause_during_the_first_job, rows, terminal
from fixtures.retrying import run
from fixtures.services import TOKEN, gateway, parquet
from harness import case, expect, local_cluster, main, ok, open_bug, options, tidewater, wait

ALLOW_TIMES = "&tidewater-allow-times=true"


def run_jdbc(program, connection, parameters=""):
    url = f"jdbc:arrow-flight-sql://{connection.address}?useEncryption=false&tidewater-autocommit=true{parameters}"
    words = ["java", "--add-opens=java.base/java.nio=ALL-UNNAMED", "-XX:TieredStopAtLevel=1", f"-Djava.io.tmpdir={program.parent}",
             "-cp", max(options.project.glob("target/tools/jdbc/*.jar")), program, url, TOKEN]
    return subprocess.run(words, capture_output=True, text=True, check=True, timeout=120).stdout.split()


@case
def the_shell_keeps_the_lines_that_are_typed_while_a_statement_runs(folder):
    """A DELETE that is typed while the previous statement still runs must keep its WHERE line.

    Bug: 851
    """
    with local_cluster(folder, memory="256MiB") as cluster:
        rows(cluster, SLOW_TABLES)

        def rows_left(types_ahead):
            rows(cluster, "CREATE OR REPLACE TABLE scans AS SELECT x FROM generate_series(1, 10) g(x)")
            with terminal(folder, *cluster) as shell:
                shell.send(SLOW_COUNT + ";\r")
                shell.expect("Job [0-9a-f]+")
                if not types_ahead:
                    shell.expect("tidewater> ")
                shell.send("DELETE FROM scans\r")
                shell.send("WHERE x = 1")
                shell.expect("-> ")
                shell.send(";\r")
                shell.expect("tidewater> ")
            return rows(cluster, "SELECT count(*) FROM scans")

        assert rows_left(types_ahead=False) == ["9"]
        left = rows_left(types_ahead=True)
        expect(left in (["9"], ["10"]), f"`DELETE FROM scans / WHERE x = 1;` must leave 9 of 10 rows (or not run), and left {left}")


@in_both_dialects
@case
def a_dbt_model_that_fails_keeps_its_old_table(folder):
    """A dbt run that fails must leave the model's existing table, also if the model's materialization has changed.

    Bug: 852
    """
    incremental = "{{ config(materialized='incremental') }}\n"
    with local_cluster(folder) as cluster:
        for day in (1, 2):
            rows(cluster, f"CREATE OR REPLACE TABLE today AS SELECT {day} AS day")
            ok(dbt(folder, cluster, {"models/history.sql": incremental + "select day from today"}, "run"))
        assert dbt(folder, cluster, {"models/history.sql": incremental + "select dya from today"}, "run").returncode == 1
        assert rows(cluster, "SELECT * FROM history ORDER BY 1") == ["1", "2"]
        assert dbt(folder, cluster, {"models/history.sql": "select dya from today"}, "run").returncode != 0
        done = tidewater("run", *cluster, "--format", "csv", "SELECT * FROM history ORDER BY 1")
        expect(done.stdout.split()[1:] == ["1", "2"], f"after the failed run, expected the days 1 and 2, and got {done.stdout + done.stderr!r}")


@in_both_dialects
@case
def a_dbt_seed_that_fails_leaves_no_part_of_its_rows(folder):
    """A seed must be replaced as a whole, so one that fails must keep its old rows.

    Bug: 853
    """
    seed = "depot,docks\n" + "".join(f"D{n},{n}\n" for n in range(1000))
    with local_cluster(folder) as cluster:
        for text in (seed, seed.replace("D700,700", "D700,7")):
            ok(dbt(folder, cluster, {"seeds/depots.csv": text}, "seed"))
            assert rows(cluster, "SELECT count(*) FROM depots") == ["1000"]
        done = dbt(folder, cluster, {"seeds/depots.csv": seed.replace("D700,700", "D700,seven")}, "seed")
        left = rows(cluster, "SELECT count(*) FROM depots")
        expect(left == ["1000"], f"dbt exited with {done.returncode}: expected the 1000 old or the 1000 new rows, and found {left}")


@in_both_dialects
@case
def a_dbt_seed_that_is_edited_keeps_its_digits(folder):
    """After `dbt seed` succeeds, the table must have the numbers that the file has.

    Bug: 860
    """
    with local_cluster(folder) as cluster:

        def load(text):
            if dbt(folder, cluster, {"seeds/rates.csv": "route,rate\n" + text}, "seed").returncode == 0:
                return [float(rate) for rate in rows(cluster, "SELECT rate FROM rates ORDER BY route")]

        assert load("a,1.5\nb,0.5\n") == [1.5, 0.5] and load("a,1.2\nb,0.4\n") == [1.2, 0.4]
        found = load("a,1.25\nb,0.04\n")
        expect(found in ([1.25, 0.04], None), f"expected the rates [1.25, 0.04] or a refusal, and dbt succeeded with {found}")


@in_both_dialects
@case
def dbt_applies_or_refuses_a_models_predicates(folder):
    """`predicates`, which is dbt's other name for `incremental_predicates`, must be applied or refused.

    Bug: 861
    """
    model = "{{ config(materialized='incremental', unique_key='id', %s=['DBT_INTERNAL_DEST.day > 5']) }} select * from today"
    with local_cluster(folder) as cluster:

        def build(option):
            rows(cluster, "CREATE OR REPLACE TABLE history AS SELECT 1 AS id, 1 AS day; CREATE OR REPLACE TABLE today AS SELECT 1 AS id, 9 AS day")
            done = dbt(folder, cluster, {"models/history.sql": model % option}, "run")
            return done.returncode == 0, rows(cluster, "SELECT day FROM history ORDER BY 1")

        right = [(False, ["1"]), (True, ["1", "9"])]
        assert build("incremental_predicates") in right
        found = build("predicates")
        expect(found in right, f"expected a refusal, or the days 1 and 9, and got (succeeded, days) = {found}")


@in_both_dialects
@case
def a_dbt_seed_keeps_its_local_times_in_any_zone(folder):
    """A seed's time without a zone, in a column without a zone, must be stored as it is written.

    Bug: 862
    """
    seed = {"seeds/departures.csv": "id,utc_time\n1,2027-03-28 02:30:00\n2,2027-03-28 03:30:00\n"}
    with local_cluster(folder) as cluster:

        def hours(zone):
            ok(dbt(folder, cluster, seed, "seed", "--full-refresh", profile=f", time_zone: {zone}"))
            return rows(cluster, f"SET TIME ZONE '{zone}'; SELECT hour(utc_time) FROM departures ORDER BY id")

        assert hours("UTC") == ["2", "3"]
        found = hours("Europe/Oslo")
        expect(found == ["2", "3"], f"the file has the hours 2 and 3, and the table has {found}")


@in_both_dialects
@case
def dbts_datediff_counts_the_boundaries_that_are_crossed(folder):
    """`dbt.datediff` must give what it gives on dbt's other adapters, or be refused.

    Bug: 863
    """
    model = """select {{ dbt.datediff("timestamp '2027-01-31 %s'", "timestamp '2027-02-01 09:00:00'", 'day') }} as days"""
    with local_cluster(folder) as cluster:

        def days(start):
            if dbt(folder, cluster, {"models/transit.sql": model % start}, "run").returncode == 0:
                return rows(cluster, "SELECT * FROM transit")

        ok(dbt(folder, cluster, {"models/transit.sql": "select 1 as days"}, "run"))
        assert days("08:00:00") in (["1"], None)
        found = days("17:00:00")
        expect(found in (["1"], None), f"from 31 January 17:00 to 1 February 09:00, expected 1 day, and got {found}")


@case
def to_pandas_keeps_nested_integers_beside_a_null(folder):
    """`to_pandas` must not round the integers of a struct, an array or a map because one of them is NULL.

    Bug: 864
    """
    script = """if True:
        import sys, tidewater_engine as tw
        sql = f"SELECT named_struct('id', id) AS s, [id] AS a FROM (VALUES (1, 9007199254740993), (2, {sys.argv[1]})) v(n, id) ORDER BY n"
        frame = tw.sql(sql, progress=False).to_pandas()
        print(int(frame.s[0]["id"]), int(frame.a[0][0]))"""

    def first_row(other):
        words = [sys.executable, "-B", "-c", script, other]
        return ok(subprocess.run(words, env=package_variables(folder), capture_output=True, text=True, timeout=120)).stdout.split()

    expected = ["9007199254740993"] * 2
    assert first_row("5") == expected
    found = first_row("NULL")
    expect(found == expected, f"expected the id {expected[0]} in the struct and in the array, and got {found}")


@case
def the_shell_runs_its_standard_input_unchanged(folder):
    """A script on the shell's standard input must store the strings that it has, as it does with `run -f -`.

    Bug: 865
    """
    with local_cluster(folder) as cluster:

        def stored(*command):
            script = b"CREATE OR REPLACE TABLE t AS SELECT 'a\r\nb' AS address;\n"
            if subprocess.run([options.binary, *command, *cluster], input=script, capture_output=True, timeout=120).returncode == 0:
                return rows(cluster, "SELECT hex(address) FROM t")

        assert stored("run", "-f", "-") == ["610D0A62"]
        found = stored("shell")
        expect(found in (["610D0A62"], None), f"expected the bytes 610D0A62, and the table has {found}")


@case
def python_calls_an_unknown_write_retryable_only_with_a_request_id(folder):
    """A program that repeats a write whenever its error is `retryable` must not apply it twice.

    Bug: 866
    """
    script = """if True:
        import sys, tidewater_engine as tw
        try:
            tw.Connection(sys.argv[1], leader_timeout="2s").sql(sys.argv[2], progress=False)
            print("succeeded")
        except tw.Error as error:
            print(type(error).__name__, error.retryable)"""
    with local_cluster(folder, memory="256MiB") as cluster:

        def insert():
            words = [sys.executable, "-B", "-c", script, str(cluster[1]), f"INSERT INTO t {SLOW_COUNT}"]
            return ok(subprocess.run(words, env=package_variables(folder), capture_output=True, text=True, timeout=120)).stdout.split()

        rows(cluster, SLOW_TABLES)
        assert insert() == ["succeeded"] and rows(cluster, "SELECT * FROM t") == ["9"]
        rows(cluster, "DELETE FROM t")
        with pause_during_the_first_job(cluster):
            outcome = insert()
        assert outcome[0] == "OutcomeUnknownError", f"the pause missed the job: {outcome}"
        if outcome[1] == "True":
            insert()
        expect(outcome[1] == "False", f"without a request id, expected retryable False, and got {outcome}. After the retry, "
                                      f"the table has {rows(cluster, 'SELECT * FROM t')} for one INSERT of one row")


@case
def the_shell_exits_with_4_if_a_write_may_have_been_made(folder):
    """A shell whose only statement has changed a table must not exit with 1, 2 or 3.

    Bug: 867
    """
    with local_cluster(folder, memory="256MiB") as cluster:

        def insert(*command):
            words = [options.binary, *command, *cluster, "--leader-timeout", "2s"]
            rows(cluster, "DELETE FROM t")
            with pause_during_the_first_job(cluster):
                done = subprocess.run(words, input=f"INSERT INTO t {SLOW_COUNT};\n", capture_output=True, text=True, timeout=120)
            return done.returncode, rows(cluster, "SELECT * FROM t")

        rows(cluster, SLOW_TABLES)
        assert (control := insert("run", "-f", "-")) == (4, ["9"]), control
        code, found = insert("shell")
        expect(code in (0, 4) or not found, f"the row {found} was inserted, so expected exit code 4 as from `run`, and got {code}")


@case
def python_does_not_call_an_export_of_a_bad_value_retryable(folder):
    """A value that does not fit its Delta column raises DataError, and not the retryable FaultError of failed machines.

    Bug: 868
    """
    script = """if True:
        import sys, tidewater_engine as tw
        try:
            tw.sql(sys.argv[1], output="totals", progress=False)
        except tw.Error as error:
            print(type(error).__name__, error.retryable)"""
    (folder / "bin").mkdir()
    (folder / "bin/tidewater").symlink_to(options.binary)
    variables = os.environ | {"PATH": f"{folder / 'bin'}:{os.environ['PATH']}", "PYTHONPATH": str(options.project / "python")}
    (folder / "day.csv").write_text("kg\n1\n2\n")
    ok(run(folder, "SELECT 0 AS kg", "--output", "totals", "--output-format", "delta"))

    def raised(sql):
        return ok(subprocess.run([sys.executable, "-B", "-c", script, sql], cwd=folder, env=variables, capture_output=True, text=True)).stdout.split()

    assert (found := raised("SELECT 1.5 AS kg")) == ["DataError", "False"], found
    found = raised("SELECT avg(kg) AS kg FROM 'day.csv'")
    expect(found == ["DataError", "False"], f"expected a DataError that is not retryable, and got {found}")


@case
def jdbc_is_told_how_many_rows_an_insert_added(folder):
    """`Statement.executeUpdate` returns the number of rows of an INSERT, or is refused and adds none.

    Bug: 869
    """
    (folder / "Count.java").write_text("""
        public class Count {
            public static void main(String[] words) throws Exception {
                try (var statement = java.sql.DriverManager.getConnection(words[0], "user", words[1]).createStatement()) {
                    System.out.println(statement.executeUpdate("INSERT INTO t VALUES (1), (2)"));
                } catch (java.sql.SQLException error) {
                    System.out.println(error.toString().contains("tidewater-ignore-counts") ? "refused" : error);
                }
                System.exit(0);
            }
        }""")
    with local_cluster(folder) as cluster, gateway(folder, *cluster) as connection:
        ok(tidewater("run", "CREATE TABLE t (k BIGINT)", *cluster))
        found = run_jdbc(folder / "Count.java", connection)
        found += rows(cluster, "SELECT count(*) FROM t")
        expect(found in (["2", "2"], ["refused", "0"]), f"the outcome and the table's count are {found}")


@case
def a_query_that_ends_soon_after_the_gateways_sigterm_delivers_its_rows(folder):
    """A query that ends within the 10 s that a stopping gateway gives it must succeed.

    Bug: 877
    """
    sql = SLOW_COUNT.replace("n a", "(SELECT x FROM n WHERE x < 10000) a")
    with local_cluster(folder, memory="256MiB") as cluster, connecting.gateway(folder, cluster) as query:
        rows(cluster, SLOW_TABLES)
        assert query(sql) == [(9,)]
        wait(lambda: all(job["state"] != "running" for job in jobs(cluster)), "the first query to end")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            running = pool.submit(query, sql)
            wait(lambda: any(job["state"] == "running" for job in jobs(cluster)), "the job")
            query.server.terminate()
            stopped, found = time.monotonic(), running.result()
        assert (seconds := time.monotonic() - stopped) < 9, "the query took too long"
        expect(found == [(9,)], f"the query ended {seconds:.1f} s after SIGTERM: expected [(9,)], and got: {found}")


@case
def a_closed_cursor_frees_its_place_in_the_gateway(folder):
    """A cursor that is closed unread stops counting towards --max-queries.

    Bug: 878
    """
    parquet(folder / "t.parquet", k=list(range(2_000_000)))
    with local_cluster(folder) as cluster, gateway(folder, *cluster, "--table", f"t={folder}/t.parquet", "--max-queries", 2) as connection:
        def longest_wait(use):
            waits = [0]
            while len(waits) < 12 and waits[-1] < 30:
                began = time.monotonic()
                with connection.cursor() as cursor:
                    cursor.execute("SELECT k, count(*) AS n FROM t GROUP BY k")
                    waits.append(time.monotonic() - began)
                    use(cursor)
            return max(waits)

        usual = longest_wait(lambda cursor: cursor.fetch_arrow_table())
        assert usual < 30
        found = longest_wait(lambda cursor: None)
        expect(found < 30, f"with every earlier cursor closed, expected a query to take about {usual:.0f} s, and it took {found:.0f} s")


@case
def flight_returns_the_uuids_of_a_small_table(folder):
    """The gateway must return a small table's UUID column, as release 0.2.1 does.

    Bug: 879
    """

    duckdb.sql(f"COPY (SELECT 7 AS n, '00000000-0000-0000-0000-000000000001'::UUID AS id) TO '{folder}/t.parquet'")
    with local_cluster(folder) as cluster, connecting.gateway(folder, cluster, "--table", f"t={folder}/t.parquet") as query:
        assert query("SELECT n FROM t") == [(7,)]
        expected, found = query("SELECT DISTINCT n, id FROM t"), query("SELECT n, id FROM t")
        assert isinstance(expected, list) and len(expected) == 1, expected
        expect(found == expected, f"expected {expected}, and got: {found}")


@case
def ctrl_c_stops_the_shells_later_statements(folder):
    """After Ctrl-C, the shell does not go on to a DROP TABLE that comes 30 statements later.

    Bug: 900
    """
    (script := folder / "script.sql").write_text("INSERT INTO log VALUES (1);\n" * 30 + "DROP TABLE scans;\n")
    with local_cluster(folder) as cluster:
        rows(cluster, "CREATE TABLE log (n BIGINT)")

        def interrupted(*words):
            rows(cluster, "CREATE OR REPLACE TABLE scans AS SELECT 1 AS id")
            with script.open() as text:
                child = subprocess.Popen([options.binary, *words, *map(str, cluster)], stdin=text, stderr=-1, text=True, process_group=0,
                                         preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
            assert child.stderr.readline()
            os.killpg(child.pid, signal.SIGINT)
            child.communicate(timeout=60)
            return child.returncode, "scans" in rows(cluster, "SHOW TABLES")

        assert all(code != 0 and is_kept for code, is_kept in (interrupted("run", "-f", "-") for _ in range(10)))
        codes = [code for code, is_kept in (interrupted("shell") for _ in range(10)) if not is_kept]
        expect(not codes, f"`run -f -` always stops. In {len(codes)} of 10 tries the shell went on, dropped the table, and exited with {set(codes)}")


@in_both_dialects
@case
def a_new_dbt_seed_keeps_its_digits(folder):
    """The first `dbt seed` of a file stores its numbers, or fails, although the column has both large and small ones.

    Bug: 901
    """
    seeds = {"control": ["1234567.5", "0.000012345678901"], "mixed": ["1234567890123.5", "1.2345678901234e-09"], "tiny": ["0.5", "3.2e-30"]}
    with local_cluster(folder) as cluster:
        files = {f"seeds/{name}.csv": "id,x\n" + "".join(f"{n},{x}\n" for n, x in enumerate(values)) for name, values in seeds.items()}
        done = dbt(folder, cluster, files, "seed")

        def changed(name):
            stored = rows(cluster, f"SELECT x FROM {name} ORDER BY id")
            return [pair for pair in zip(seeds[name], stored, strict=True) if decimal.Decimal(pair[0]) != decimal.Decimal(pair[1])]

        assert not changed("control")
        wrong = [] if done.returncode else changed("mixed") + changed("tiny")
        expect(not wrong, f"dbt succeeded, and these numbers of the files were stored as others: {wrong}")


@case
def python_does_not_call_a_statement_retryable_that_has_saved_its_table(folder):
    """A program that repeats a query whenever its error is `retryable` does not apply it twice if only its export has failed.

    Bug: 903
    """
    program = """if True:
        import subprocess, sys, tidewater_engine as tw
        for _ in range(2):
            try:
                tw.connect(sys.argv[1]).sql("SELECT n + 1 AS n, s FROM t", save="t", output=sys.argv[2])
                break
            except tw.Error as error:
                print(type(error).__name__, error.retryable, error)
                if not error.retryable:
                    break
                subprocess.run(["mount", "-o", "remount,size=32m", sys.argv[3]], check=True)
    """
    with services.tmpfs(small := folder / "small", "64k"):
        with local_cluster(folder) as cluster:
            def increment(output):
                rows(cluster, "CREATE OR REPLACE TABLE t AS SELECT 0 AS n, md5(CAST(x AS STRING)) AS s FROM generate_series(1, 50000) g(x)")
                done = ok(subprocess.run([sys.executable, "-c", program, *map(str, [cluster[1], output, small])],
                                         env=package_variables(folder), capture_output=True, text=True, timeout=120))
                return done.stdout.strip(), rows(cluster, "SELECT max(n) FROM t")

            assert increment(folder / "out") == ("", ["1"])
            error, found = increment(small / "out")
            assert error
            expect(found != ["2"], f"one increment of 0 left {found}, after {error}")


@in_both_dialects
@case
def a_dbt_seed_runs_a_hook_outside_the_transaction(folder):
    """A seed's `after_commit` hook runs, as a model's does.

    Bug: 904
    """
    with local_cluster(folder) as cluster:
        def seed(transaction):
            config = f"seeds:\n- name: s\n  config: {{post_hook: {{sql: SELECT 1, transaction: {transaction}}}}}\n"
            return dbt(folder, cluster, {"seeds/s.csv": "a\n1\n", "seeds/s.yml": config}, "seed")

        ok(seed("true"))
        done = seed("false")
        expect(done.returncode == 0, f"dbt exited with {done.returncode}: {re.findall('not supported.*', done.stdout)[:1]}")


@case
def the_shell_keeps_a_long_paste_and_drops_pending_lines_at_ctrl_c(folder):
    """Text that is pasted during a statement arrives whole, and Ctrl-C drops the lines that wait behind the statement.

    Bug: 851, 900
    """
    text = "a\tb" + "c" * 6000
    with local_cluster(folder, memory="256MiB") as cluster, terminal(folder, *cluster) as shell:
        rows(cluster, SLOW_TABLES)
        shell.send(f"{SLOW_COUNT};\rDROP TABLE t;\r")
        shell.expect("Job [0-9a-f]+")
        shell.sendintr()
        shell.expect("tidewater> ")
        shell.send(SLOW_COUNT + ";\r")
        shell.expect("Job [0-9a-f]+")
        assert shell.before.rfind("\x1b[?2004h") > shell.before.rfind("\x1b[?2004l"), "a terminal would not mark the paste"
        shell.send(f"\x1b[200~CREATE TABLE pasted AS SELECT '{text}' AS s;\x1b[201~\rexit\r")
        shell.read()
        expect(sorted(rows(cluster, "SHOW TABLES")) == ["n", "pasted", "t"], "the DROP ran, or the CREATE did not")
        expect(rows(cluster, f"SELECT s = '{text}' FROM pasted") == ["true"], "the pasted text was changed")


@in_both_dialects
@case
def a_dbt_model_changes_between_a_table_and_a_view(folder):
    """A change of materialization leaves just the new relation, or just the old one if the new one cannot be read.

    Bug: 852
    """
    with local_cluster(folder) as cluster:
        for kind, sql, code, left in [("view", "select 1 as n", 0, "1"), ("table", "select cast('x' as int) as n", 1, "1"),
                                      ("table", "select 2 as n", 0, "2"), ("view", "select n from {{ this }}", 1, "2"),
                                      ("view", "select 3 as n", 0, "3"), ("incremental", "select 4 as n", 0, "4")]:
            done = dbt(folder, cluster, {"models/m.sql": f"{{{{ config(materialized='{kind}', schema='s') }}}} {sql}"}, "run")
            found = done.returncode, rows(cluster, "SELECT n FROM public_s.m"), rows(cluster, "SELECT table_name FROM information_schema.tables")
            expect(found == (code, [left], ["m"]), f"the {kind} `{sql}` gave {found}: {done.stdout}")


@in_both_dialects
@case
def a_dbt_seed_is_stored_exactly_or_not_at_all(folder):
    """A seed keeps values of every type, and one that cannot be stored leaves the old rows.

    Bug: 853, 862, 901
    """
    header = "whole,long,huge,flag,day,instant,note,nothing\n"
    row = "1.0,1234567890123456789012345678901.2345,1e300,true,2027-01-02,2027-01-02T03:00:00+02:00,it's 100%s; \\n,\n"
    check = """SELECT count(*) FROM s WHERE whole = 1 AND CAST("long" AS STRING) = '1234567890123456789012345678901.2345' AND huge = 1e300
        AND flag AND day = DATE '2027-01-02' AND hour(instant) = 1 AND note = 'it''s 100%s; ' || chr(92) || 'n' AND "nothing" IS NULL"""
    with local_cluster(folder) as cluster:
        ok(dbt(folder, cluster, {"seeds/s.csv": header + row * 1200, "seeds/empty.csv": "a,b\n"}, "seed"))
        typed = {"seeds/s.csv": "a\n" + "1\n" * 700 + "one\n", "seeds/s.yml": "seeds:\n- name: s\n  config: {column_types: {a: int}}\n"}
        for files in ({"seeds/s.csv": "a\n" + "1234567890" * 4}, typed):
            expect(dbt(folder, cluster, files, "seed", "--full-refresh").returncode == 1, "a seed that does not fit was accepted")
            found = rows(cluster, check), sorted(rows(cluster, "SHOW TABLES"))
            expect(found == (["1200"], ["empty", "s"]), f"expected the first seed's rows and no other table, and found {found}")


@case
def ctrl_c_drops_a_paste_of_any_size(folder):
    """Ctrl-C behind a long paste cancels the statement and drops the paste. What is typed right after it runs whole.

    Bug: 985
    """
    paste = "DROP TABLE t;\r" + "-- a line of a long script\r" * 300 + "DROP TABLE t;\r"
    with local_cluster(folder, memory="256MiB") as cluster:
        rows(cluster, SLOW_TABLES.replace("30000", "100000"))
        for kind, text in [("xterm", f"\x1b[200~{paste}\x1b[201~\r"), ("xterm", paste), ("xterm", f"\x1b[200~{paste}"), ("dumb", paste)]:
            with terminal(folder, *cluster, kind=kind) as shell:
                shell.send(f"INSERT INTO t {SLOW_COUNT};\r")
                wait(lambda: any(job["state"] == "running" for job in jobs(cluster)), "the job")
                shell.send(text + "\x03INSERT INTO t\rVALUES (1);\rexit\r")
                shell.read()
            done = tidewater("run", *cluster, "--format", "csv", "SELECT * FROM t; DELETE FROM t")
            expect(done.stdout.split() == ["pairs", "1"], f"on {kind}, expected only the last INSERT's row, and got {done.stdout + done.stderr!r}")


@case
def the_shell_applies_corrections_that_are_typed_ahead(folder):
    """Backspace, Ctrl-U and Ctrl-C work on every kind of terminal, and a line that the terminal has cut does not run.

    Bug: 986, 1020
    """
    with local_cluster(folder, memory="256MiB") as cluster:
        rows(cluster, SLOW_TABLES)
        for kind in ("dumb", "emacs", "xterm"):
            rows(cluster, "CREATE OR REPLACE TABLE scans AS SELECT x FROM generate_series(1, 5) g(x)")
            with terminal(folder, *cluster, kind=kind) as shell:
                shell.send("DELETE FROM scans\r")
                shell.expect("-> ")
                shell.send("\x03;\r" + SLOW_COUNT + ";\r")
                wait(lambda: any(job["state"] == "running" for job in jobs(cluster)), "the job")
                shell.send("DELETE FROM scans --\x7f\x7fWHERE x = 1\r;\rDELETE FROM scans --\b\bWHERE x = 2\r;\r")
                shell.send("DELETE FROM scans;\x15SELECT 'the' || 'end';\r")
                shell.expect("(?s)theend.*tidewater> ")
                shell.send("DELETE FROM scans" + " " * 5000 + "WHERE x = 9\r;\rSELECT 'the' || 'end';\r")
                shell.expect(["theend", "has cut a line"])
                shell.send("\x03exit\r")
                shell.read()
            left = rows(cluster, "SELECT x FROM scans ORDER BY x")
            expect(left == ["3", "4", "5"], f"on {kind}, expected the rows 3 to 5, and found {left}")


@case
def to_pandas_leaves_the_result_usable_with_any_option(folder):
    """`to_pandas(self_destruct=True)` returns the rows, and does not end the program.

    Bug: 987
    """
    script = """if True:
        import tidewater_engine as tw
        result = tw.sql("SELECT id, [id] AS a FROM (VALUES (9007199254740993), (NULL)) v(id) ORDER BY id NULLS LAST", progress=False)
        for options in ({"self_destruct": True}, {"self_destruct": True, "split_blocks": True}, {}):
            frame = result.to_pandas(**options)
            print(frame.id[0], frame.a[0][0], len(result))"""
    done = subprocess.run([sys.executable, "-B", "-c", script], env=package_variables(folder), capture_output=True, text=True, timeout=120)
    expect(done.stdout == "9007199254740993 9007199254740993 2\n" * 3, f"Python exited with {done.returncode}: {done.stdout + done.stderr}")


@in_both_dialects
@case
def dbts_datediff_counts_weeks_under_any_spelling(folder):
    """From a Sunday to the next day, `dbt.datediff` counts one week, however the unit is spelled.

    Bug: 988
    """
    calls = (f"""{{{{ dbt.datediff("date '2027-01-03'", "date '2027-01-04'", "{unit}") }}}} as c{n}"""
             for n, unit in enumerate(["week", "weeks", "WEEKS", "'weeks'"]))
    with local_cluster(folder) as cluster:
        ok(dbt(folder, cluster, {"models/m.sql": "select " + ", ".join(calls)}, "run"))
        expect((found := rows(cluster, "SELECT * FROM m")) == ["1,1,1,1"], f"expected one week each time, and got {found}")


@in_both_dialects
@case
def a_dbt_seed_replaces_the_rows_of_a_remembered_delta_table(folder):
    """A seed is written to the Delta table that has its name, unless that table's types would round it.

    Bug: 989
    """
    with local_cluster(folder) as cluster:
        ok(run(folder, "CREATE TABLE t (rate DECIMAL(5, 1), id INT)", "--table", "t=lake#format=delta", *cluster))
        rows(cluster, f"CREATE TABLE rates LOCATION '{folder}/lake'")
        for row, code, left in [("1,0.5", 0, "1,0.5"), ("2,1.5", 0, "2,1.5"), ("3,1.25", 1, "2,1.5"), ("x,1", 1, "2,1.5")]:
            done = dbt(folder, cluster, {"seeds/rates.csv": f"id,rate\n{row}\n"}, "seed")
            found = done.returncode, rows(cluster, f"SELECT id, rate FROM '{folder}/lake'")
            expect(found == (code, [left]), f"the seed {row} gave {found}: {done.stdout}")


@in_both_dialects
@case
def a_dbt_seed_may_have_long_rows_and_a_dot_in_its_alias(folder):
    """A seed loads although 500 of its rows are longer than a statement may be, or its alias has a dot.

    Bug: 989, 990
    """
    files = {"seeds/notes.csv": "note\n" + ("é" * 1000 + "\n") * 600 + "é" * 100_000, "seeds/s.csv": "a\n1\n",
             "seeds/s.yml": "seeds:\n- name: s\n  config: {alias: rates.v2}\n"}
    with local_cluster(folder, memory="256MiB") as cluster:
        done = dbt(folder, cluster, files, "seed")
        expect(done.returncode == 0, f"dbt failed: {done.stdout[-600:]}")
        found = rows(cluster, 'SELECT count(*), sum(length(note)), (SELECT a FROM "rates.v2") FROM notes')
        expect(found == ["601,700000,1"], f"the seeds were stored as {found}")


@case
def jdbc_is_told_a_decimals_precision_and_scale(folder):
    """JDBC's metadata of a table, a prepared statement and a result all have a decimal's precision and scale.

    Bug: 893
    """
    (folder / "Sizes.java").write_text("""
        public class Sizes {
            public static void main(String[] words) throws Exception {
                var connection = java.sql.DriverManager.getConnection(words[0], "user", words[1]);
                var columns = connection.getMetaData().getColumns(null, null, "t", null);
                columns.next();
                System.out.println(columns.getInt("COLUMN_SIZE") + "," + columns.getInt("DECIMAL_DIGITS"));
                var statement = connection.prepareStatement("SELECT price FROM t");
                for (var it : java.util.List.of(statement.getMetaData(), statement.executeQuery().getMetaData()))
                    System.out.println(it.getPrecision(1) + "," + it.getScale(1));
                System.exit(0);
            }
        }""")
    with local_cluster(folder) as cluster, gateway(folder, *cluster) as connection:
        rows(cluster, "CREATE TABLE t (price DECIMAL(9, 2))")
        found = run_jdbc(folder / "Sizes.java", connection)
        expect(found == ["9,2"] * 3, f"expected 9,2 each time, and got {found}")


@in_both_dialects
@case
def dbts_cross_database_macros_work(folder):
    """dbt's own macros give what they give on other adapters, and a model's name may change its case.

    Bug: 1022, 1023
    """
    model = """select cast('16777217' as {{ dbt.type_float() }}) = 16777217 as a, {{ dbt.date(2027, 1, 2) }} as b,
        {{ dbt.listagg('s', "'-'", 'order by s desc', 2) }} as c, size({{ dbt.array_concat('array(1)', 'array(2)') }}) as d,
        {{ adapter.get_columns_in_relation(this.incorporate(path={'identifier': 'absent'})) | length if execute }} as e
        from {{ ref('letters') }} as own_alias"""
    files = {"models/m.sql": model, "models/letters.sql": "select * from (values ('x'), ('y'), ('z')) v(s)"}
    with local_cluster(folder) as cluster:
        rows(cluster, 'CREATE VIEW "M" AS SELECT 1 AS n')
        for flags in (["--empty"], []):
            done = dbt(folder, cluster, files, "run", *flags)
            expect(done.returncode == 0, f"dbt failed: {done.stdout[-600:]}")
        expect((found := rows(cluster, "SELECT * FROM m")) == ["true,2027-01-02,z-y,2,0"], f"the macros gave {found}")


@in_both_dialects
@case
def dbt_restores_the_backup_of_a_killed_run(folder):
    """An incremental model keeps its history although a killed run has left it under the backup's name.

    Bug: 1026
    """
    files = {"models/m.sql": "{{ config(materialized='incremental') }} select 2 as day"}
    with local_cluster(folder) as cluster:
        rows(cluster, "CREATE TABLE m__dbt_backup AS SELECT 1 AS day")
        assert any(dbt(folder, cluster, files, "run").returncode == 0 for _ in range(2))
        expect((found := rows(cluster, "SELECT day FROM m ORDER BY 1")) == ["1", "2"], f"expected the days 1 and 2, and found {found}")


@open_bug
def a_killed_dbt_run_leaves_a_model_under_its_name(folder):
    """A model that changes from a table to a view can be read, old or new, whenever dbt is killed.

    Bug: 1026
    Class: PROMISE
    Promise: 19.1
    Takes: a kill in the few milliseconds between two renames. No rows are lost, and the next run restores the name.
    Cause: `swap_relation` (dbt-adapter/dbt/adapters/tidewater/adapter.py) needs two statements, since none replaces a table by a view.
    Fix: a statement that moves two names in one entry of the log, which would be a new feature.
    """
    package_variables(folder)
    (wrapper := folder / "bin/tidewater").unlink()
    wrapper.write_text(f"""#!{sys.executable}
import os, subprocess, sys
words = ["{options.binary}", *sys.argv[1:]]
[script] = [open(word.removeprefix("--file=")).read() for word in words if word.startswith("--file=")]
if "RENAME TO" not in script:
    os.execv(words[0], words)
# A kill after the script's first statement has the same effect.
subprocess.run([words[0], "run", "--cluster={folder}/cluster", script.partition(";")[0]], check=True)
os.kill(os.getppid(), 9)
""")
    wrapper.chmod(0o700)
    with local_cluster(folder) as cluster:
        rows(cluster, "CREATE TABLE m AS SELECT 1 AS n")
        dbt(folder, cluster, {"models/m.sql": "select 2 as n"}, "run")
        expect("m" in (found := rows(cluster, "SHOW TABLES")), f"the cluster has only {found}")


@case
def ctrl_c_works_after_ctrl_d_on_a_dumb_terminal(folder):
    """Ctrl-C cancels the statement and drops those that wait, although Ctrl-D was typed ahead.

    Bug: 1028
    """
    found = {}
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        rows(cluster, SLOW_TABLES.replace("30000", "50000"))
        for name, key in ("control", ""), ("ctrl_d", "\x04"):
            rows(cluster, "DELETE FROM t; CREATE OR REPLACE TABLE keep AS SELECT 1 AS x")
            with terminal(folder, *cluster, kind="dumb") as shell:
                shell.send(f"INSERT INTO t {SLOW_COUNT};\r")
                wait(lambda: any(job["state"] == "running" for job in jobs(cluster)), "the job")
                shell.send("DELETE FROM keep;\r" + key)
                shell.expect_exact("DELETE FROM keep;")
                assert any(job["state"] == "running" for job in jobs(cluster))
                shell.send("\x03")
                shell.expect("tidewater> ")
                shell.send("exit\r")
                shell.read()
            found[name] = rows(cluster, "SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM keep)")
    assert found["control"] == ["0,1"], found
    expect(found["ctrl_d"] == ["0,1"], f"expected no INSERT and no DELETE, and the counts are {found}")


def seed_into_lake(folder, cluster, name, column_type, value, declared=None):
    ok(run(folder, f"CREATE TABLE t (id INT, v {column_type})", "--table", f"t={name}#format=delta", *cluster))
    rows(cluster, f"CREATE TABLE {name} LOCATION '{folder}/{name}'")
    files = {f"seeds/{name}.csv": f"id,v\n1,{value}\n"}
    if declared:
        files[f"seeds/{name}.yml"] = f"seeds:\n- name: {name}\n  config: {{column_types: {{v: '{declared}'}}}}\n"
    return dbt(folder, cluster, files, "seed", "-s", name).returncode, rows(cluster, f"SELECT v FROM {name}")


@in_both_dialects
@case
def a_seed_with_column_types_is_not_rounded_by_a_lake_table(folder):
    """A seed fails if its lake table would round a value, with `column_types` too.

    Bug: 1030
    """
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        for name, *seed, expected in [
            ("a", "DECIMAL(5, 1)", "1.25", "DECIMAL(5, 2)", (1, [])),
            ("b", "DECIMAL(5, 1)", "1.20", "DECIMAL(5, 2)", (0, ["1.2"])),
            ("c", "DATE", "2027-01-01 10:00:00", "TIMESTAMP", (1, [])),
            ("d", "TIMESTAMP_NTZ", "2027-01-01 10:00:00+02:00", "TIMESTAMPTZ", (1, [])),
        ]:
            expect((found := seed_into_lake(folder, cluster, name, *seed)) == expected, f"expected {expected} for {seed}, and got {found}")


@in_both_dialects
@case
def a_seed_keeps_its_text_in_a_string_column_of_a_lake_table(folder):
    """A postcode that is seeded into a STRING column keeps its zeros.

    Bug: 1031
    """
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        control = seed_into_lake(folder, cluster, "a", "STRING", "02134", "STRING")
        found = seed_into_lake(folder, cluster, "b", "STRING", "02134")
    assert control == (0, ["02134"]), control
    expect(found in (control, (1, [])), f"expected 02134 or a refusal, and got {found}")


@in_both_dialects
@case
def dbts_macros_handle_nulls_bad_values_and_floats(folder):
    """`listagg` skips NULLs before its limit, `safe_cast` gives NULL for a bad value, and the type 'float' has 64 bits.

    Bug: 1033
    """
    sql = """SELECT {{ dbt.listagg('v', "'-'", 'order by n', 2) }} AS a, {{ dbt.listagg('nullif(v, v)', "'-'", 'order by n', 2) }} IS NULL AS b,
        {{ dbt.safe_cast('min(v)', 'INT') }} IS NULL AS c, CAST(16777217 AS {{ api.Column.translate_type('float') }})::BIGINT AS d,
        CAST(16777217 AS {{ dbt.type_float() }})::BIGINT AS e FROM (VALUES (1, NULL), (2, 'x'), (3, 'y'), (4, 'z')) t(n, v)"""
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        done = dbt(folder, cluster, {"models/m.sql": sql}, "run")
        expect(done.returncode == 0, done.stdout[-500:])
        expect((found := rows(cluster, "SELECT * FROM m")) == ["x-y,true,true,16777217,16777217"], f"the model has {found}")


@case
def jdbc_gives_right_times_in_the_ways_that_the_guide_names(folder):
    """The driver's `getTimestamp` is right only if both zones are UTC. The classes of `java.time` are right in any.

    Bug: 1283
    """
    (program := folder / "Times.java").write_text("""import java.time.*;
        public class Times { public static void main(String[] words) throws Exception {
            java.util.TimeZone.setDefault(java.util.TimeZone.getTimeZone("JVM_ZONE"));
            try (var connection = java.sql.DriverManager.getConnection(words[0], "user", words[1]);
                 var statement = connection.createStatement();
                 var row = statement.executeQuery("SELECT TIMESTAMPTZ '2024-01-01 10:00:00Z', "
                     + "CAST('2024-01-01 10:00:00' AS TIMESTAMP_NTZ), CAST(TIME '10:00:00' AS STRING), TIME '10:00:00'")) {
                row.next();
                System.out.println(row.getObject(1, OffsetDateTime.class).toInstant() + " " + row.getObject(2, LocalDateTime.class)
                    + " " + row.getString(3) + " " + row.getTimestamp(1).toInstant() + " " + row.getTime(4));
            }
        } }""")
    source, right = program.read_text(), ["2024-01-01T10:00:00Z", "2024-01-01T10:00", "10:00:00", "2024-01-01T10:00:00Z", "10:00:00"]
    with local_cluster(folder, workers=1) as cluster:
        for jvm_zone, gateway_zone, count in [("UTC", "UTC", 5), ("America/Chicago", "Asia/Tokyo", 3)]:
            program.write_text(source.replace("JVM_ZONE", jvm_zone))
            with gateway(folder, *cluster, "--time-zone", gateway_zone) as connection:
                found = run_jdbc(program, connection, ALLOW_TIMES)
            expect(found[:count] == right[:count], f"a JVM in {jvm_zone} got {found}")


@in_both_dialects
@case
def a_seed_drops_no_character_to_make_a_number(folder):
    """A seed fails if dbt takes `1,5` for 15, and keeps that text with `column_types`.

    Bug: 1280
    """
    texts = ["1,5", "1,500", "1.234,5", "50%", "$5", "2024_01", "--5"]
    files = {f"seeds/s{n}.csv": f'v\n1\n"{text}"\n' for n, text in enumerate(texts)}
    files |= {"seeds/plain.csv": "v\n 1.50 \n+2\n1e2\nnull\n", "seeds/declared.csv": 'v\n"1,5"\n',
              "seeds/types.yml": "seeds:\n- name: declared\n  config: {column_types: {v: string}}\n"}
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        done = dbt(folder, cluster, files, "seed")
        expect(not (read := [text for text in texts if f"does not hold {text}." not in done.stdout]), f"these became numbers: {read}")
        assert rows(cluster, "SELECT sum(v), count(*) FROM plain") == ["103.5,4"]
        assert rows(cluster, "SELECT v FROM declared") == ['"1,5"']
        expect((found := seed_into_lake(folder, cluster, "lake", "DOUBLE", '"1,5"')) == (1, []), f"a lake table got {found}")


@in_both_dialects
@case
def a_seed_keeps_the_line_ends_in_its_text(folder):
    """A quoted carriage return is stored, whatever ends the file's rows.

    Bug: 1282
    """
    lines = ["\ufeffid,v", '1,"a\r\nb\rc"', "2", "3,null", ""]
    files = {f"seeds/s{n}.csv": end.join(lines) for n, end in enumerate(["\n", "\r\n", "\r"])}
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        ok(dbt(folder, cluster, files, "seed"))
        for n in range(len(files)):
            found = rows(cluster, f"SELECT id, upper(hex(v)) FROM s{n} ORDER BY id")
            expect(found == ["1,610D0A620D63", "2,", "3,"], f"s{n} has {found}")


@case
def an_incremental_model_is_not_rounded_to_the_types_of_its_first_run(folder):
    """A column that began as NULL is an INT. A later 1.5 is refused, and a full refresh stores it.

    Bug: 1281
    """
    refused = [("NULL", "1.5"), ("NULL", "'007'"), ("NULL", "true"), ("0", "1.5::DOUBLE"), ("1.5", "1.25"), ("[]", "[1.5]"),
               ("{'a': NULL}", "{'A': 1.5}"), ("map('a', 1)", "map('a', 1.5)"), ("1::FLOAT", "0.1::DOUBLE"),
               ("DATE '2027-01-01'", "TIMESTAMP '2027-01-01 10:00:00'")]
    accepted = [("NULL", "2::BIGINT"), ("1.25", "1.5"), ("DATE '2027-01-01'", "NULL"), ("[1.5]", "[]"), ("1::DOUBLE", "1.5"),
                ("'a'", "1.5"), ("{'a': 1, 'b': 1.5}", "{'a': 2, 'b': 2}")]
    files = {f"models/m{n}.sql": "{{ config(materialized='incremental', unique_key=" + ("'id'" if n % 2 else "none") + ") }} SELECT "
             "{% if is_incremental() %} 2 AS id, " + later + " AS V {% else %} 1 AS id, " + first + " AS v {% endif %} -- the end"
             for n, (first, later) in enumerate(refused + accepted)}
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        ok(dbt(folder, cluster, files, "run"))
        done = dbt(folder, cluster, {}, "run")
        for n, values in enumerate(refused + accepted):
            count = rows(cluster, f"SELECT count(*) FROM m{n}")
            expect(count == ["1" if values in refused else "2"], f"the model of {values} has {count} rows: {done.stdout[-500:]}")
        assert done.stdout.count("--full-refresh") >= len(refused), done.stdout
        ok(dbt(folder, cluster, {"models/m0.sql": files["models/m0.sql"].replace("NULL", "1.5")}, "run", "-s", "m0", "--full-refresh"))
        assert rows(cluster, "SELECT v FROM m0") == ["1.5"]


@in_both_dialects
@case
def a_seed_does_not_lose_nanoseconds(folder):
    """A seed fails if the inferred type would cut its times.

    Bug: 1034
    """
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        ok(dbt(folder, cluster, {"seeds/s.csv": "v\n2027-01-01T10:00:00.123456000Z\n"}, "seed"))
        done = dbt(folder, cluster, {"seeds/s.csv": "v\n2027-01-01T10:00:00.123456789Z\n"}, "seed")
    expect(done.returncode == 1 and "does not hold" in done.stdout, f"expected a refusal, and got {done.stdout[-300:]}")


@case
def a_terminated_shell_gives_ctrl_c_back_to_its_terminal(folder):
    """After SIGTERM, the shell's terminal has its interrupt key again.

    Bug: 1035
    """
    import termios

    with local_cluster(folder, workers=1, memory="256MiB") as cluster, terminal(folder, *cluster) as shell:
        shell.kill(signal.SIGTERM)
        shell.read()
        key = termios.tcgetattr(shell.child_fd)[-1][termios.VINTR]
    expect(key == b"\x03", f"expected Ctrl-C as the interrupt key, and got {key}")


@case
def a_suspended_shell_ends_when_its_job_is_killed(folder):
    """After Ctrl-Z, `kill %1` ends the shell, although it handles SIGTERM.

    Bug: 1035
    """
    import pexpect

    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        environment = os.environ | {"PS1": "bash: ", "HOME": str(folder), "TERM": "xterm"}
        with pexpect.spawn("bash", ["--norc", "-b"], env=environment, encoding="utf-8", timeout=60) as bash:
            bash.sendline(shlex.join(map(str, [options.binary, "shell", *cluster])))
            bash.expect_exact("tidewater> ")
            bash.sendcontrol("z")
            bash.expect_exact("Stopped")
            bash.sendline("kill %1")
            expect(bash.expect_exact(["Terminated", pexpect.TIMEOUT]) == 0, "the shell is still there")


@in_both_dialects
@case
def a_dbt_hook_that_sets_the_zone_is_applied_or_refused(folder):
    """`pre_hook="SET TIME ZONE 'Asia/Tokyo'"` is applied to its model or refused, as `sql_header` and the gateway refuse it.

    Bug: 1270
    """
    model = "SELECT CAST(TIMESTAMPTZ '2027-01-01 20:00:00Z' AS DATE) AS day"
    with local_cluster(folder) as cluster:
        assert rows(cluster, f"SET TIME ZONE 'Asia/Tokyo'; {model}") == ["2027-01-02"]
        done = dbt(folder, cluster, {"models/m.sql": "{{ config(materialized='table', pre_hook=\"SET TIME ZONE 'Asia/Tokyo'\") }}" + model}, "run")
        stored = done.returncode or rows(cluster, "SELECT * FROM m")
        expect(done.returncode or stored == ["2027-01-02"], f"dbt succeeded, and stored {stored} in place of 2027-01-02")


@case
def a_large_ingestion_is_unimplemented_too(folder):
    """`adbc_ingest` of a table of over 1 MiB gets UNIMPLEMENTED and the advice, as a small one does.

    Bug: 1272
    """
    import pyarrow as pa

    with local_cluster(folder) as cluster, connecting.gateway(folder, cluster) as query:
        def ingest(count):
            try:
                query.connection.cursor().adbc_ingest("t", pa.table({"a": range(count)}))
            except Exception as error:
                return str(error)

        assert "Unimplemented" in ingest(10)
        expect("Unimplemented" in (said := ingest(200_000)), said)


@case
def a_jdbc_batch_that_replaces_a_table_from_itself_is_refused(folder):
    """A batch of three such replacements does not run once, and a single one still runs.

    Bug: 1271
    """
    (folder / "Batch.java").write_text("""
        public class Batch {
            public static void main(String[] words) throws Exception {
                var connection = java.sql.DriverManager.getConnection(words[0], "user", words[1]);
                for (var source : new String[] {"K", "v"}) {
                    var sql = "CREATE OR REPLACE TABLE k AS SELECT a + 1 AS a FROM " + source;
                    connection.createStatement().executeUpdate(sql);
                    try (var statement = connection.prepareStatement(sql)) {
                        for (int i = 0; i < 3; i++) statement.addBatch();
                        statement.executeBatch();
                    } catch (Exception error) {
                        System.out.println(error.toString().contains("how many times"));
                    }
                }
                System.exit(0);
            }
        }""")
    with local_cluster(folder) as cluster, gateway(folder, *cluster) as connection:
        ok(tidewater("run", "CREATE TABLE k AS SELECT 0 AS a; CREATE VIEW v AS SELECT a FROM k", *cluster))
        refusals, found = run_jdbc(folder / "Batch.java", connection, "&tidewater-ignore-counts=true"), rows(cluster, "SELECT a FROM k")
        expect((refusals, found) == (["true"] * 2, ["2"]), f"the refusals are {refusals}, and the table has {found}")


@case
def the_shell_runs_nothing_of_a_refused_transaction(folder):
    """A DELETE between BEGIN and ROLLBACK deletes nothing, although the lines arrive one by one.

    Bug: 1273
    """
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        for kind in "dumb", "xterm":
            rows(cluster, "CREATE OR REPLACE TABLE keep AS SELECT 1 AS x")
            with terminal(folder, *cluster, kind=kind) as shell:
                for start in "BEGIN;", "BEGIN;\rROLLBACK TO SAVEPOINT a;", "BEGIN;\rCOMMIT; BEGIN;", "SELECT nothing; start transaction;":
                    shell.send(start + "\rDELETE FROM keep;\rROLLBACK;\r")
                shell.send("INSERT INTO keep VALUES (2);\rSELECT 111 * 111;\r")
                shell.expect("12321")
            expect((found := rows(cluster, "SELECT x FROM keep ORDER BY x")) == ["1", "2"], f"on {kind}, the table has {found}")


@case
def a_programs_script_may_end_only_in_the_zone_that_it_began_with(folder):
    """A last SET TIME ZONE is refused unless the next script will have that zone.

    Bug: 1277
    """
    scripts = {"SET TIME ZONE 'utc'": 0, "SET TIME ZONE 'Asia/Tokyo'; SELECT 1; SET TIME ZONE 'UTC'": 0, "SELECT 1; SET TIME ZONE 'Asia/Tokyo'": 2}
    found = {script: tidewater("run", script, "--events").returncode for script in scripts}
    expect(found == scripts, f"the exit codes are {found}")


@case
def jdbc_is_refused_times_that_its_driver_would_shift(folder):
    """With the default URL, a time that the driver would shift is refused. Dates, and times cast to strings, are right.

    Bug: 1283
    """
    local = "CAST('2024-01-01 10:00:00' AS TIMESTAMP_NTZ)"
    refused = [local, "TIME '10:00:00'", f"[{local}]", f"map('k', {{'t': {local}}})"]
    refused += [value.replace(local, "TIMESTAMPTZ '2024-01-01 10:00:00Z'") for value in refused if local in value]
    right = {"DATE '2024-01-01'": "2024-01-01", "CAST(TIME '10:00:00' AS STRING)": "10:00:00"}
    (program := folder / "Time.java").write_text("""
        public class Time { public static void main(String[] words) throws Exception {
            java.util.TimeZone.setDefault(java.util.TimeZone.getTimeZone("America/Chicago"));
            var connection = java.sql.DriverManager.getConnection(words[0], "user", words[1]);
            for (var value : new String[] {VALUES})
                try (var row = connection.createStatement().executeQuery("SELECT 1, " + value)) {
                    row.next();
                    System.out.println(row.getObject(2));
                } catch (java.sql.SQLException error) {
                    System.out.println(error.toString().contains("tidewater-allow-times=true") ? "refused" : error);
                }
            System.exit(0);
        } }""".replace("VALUES", ", ".join(f'"{value}"' for value in [*refused, *right])))
    with local_cluster(folder, workers=1) as cluster:
        for zone in "UTC", "America/Chicago":
            with gateway(folder, *cluster, "--time-zone", zone) as connection:
                found = run_jdbc(program, connection)
            expect(found == ["refused"] * len(refused) + [*right.values()], f"with a gateway in {zone}, it got {found}")


@case
def an_increment_is_not_rounded_from_an_integer_or_a_string(folder):
    """An incremental model's later values are stored if they fit exactly, and are otherwise refused.

    Bug: 1286, 1370
    """
    day, time = "DATE '2027-01-01'", "TIMESTAMP '2027-01-01 10:00:00'"
    refused = [("1::DOUBLE", "9007199254740993"), ("1::FLOAT", "16777217"), ("1::FLOAT", "1234567.89"), ("1::DOUBLE", "'007'"),
               ("1::FLOAT", "30000000000"), ("1::FLOAT", "30000000000.00"), ("1::DOUBLE", "1799999999123000000"),
               ("1::DOUBLE", "9223372036854775807"),
               (day, "'2027-01-01 10:00:00'"), (time, "'2027-01-01 10:00:00.123456001'"), ("true", "2"),
               (time, "'2027-01-01 10:00:00.123456789'::TIMESTAMP_NTZ(9)"),
               ("[{'a b': 1::FLOAT, 'c': [1::FLOAT]}]", "[{'a b': 1, 'c': [NULL, 16777217]}]"), ("map('a', 1::FLOAT)", "map('a', 16777217)")]
    accepted = [("1::DOUBLE", "9007199254740992"), ("1::FLOAT", "NULL"), ("1::FLOAT", "0.1::DECIMAL(38, 10)"), ("true", "0"),
                (day, "'2027-01-02'"), (day, "'2027-01-02T00:00:00Z'"), (time, "'2027-01-01 10:00:00.123456000'"),
                ("1::FLOAT", "1073741824"), ("1::DOUBLE", "5::DECIMAL(38, 0)"),
                ("[1::FLOAT]", "[]"), ("[1::FLOAT]", "NULL"), ("{'a': 1::FLOAT}", "{'a': NULL}"), ("map('a', 1::FLOAT)", "map('a', 2)")]
    files = {f"models/m{n}.sql": "{{ config(materialized='incremental', unique_key=" + ("'id'" if n % 2 else "none") + ") }} SELECT "
             "{% if is_incremental() %} 2 AS id, " + later + " AS v {% else %} 1 AS id, " + first + " AS v {% endif %}"
             for n, (first, later) in enumerate(refused + accepted)}
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        ok(dbt(folder, cluster, files, "run"))
        done = dbt(folder, cluster, {}, "run")
        for n, values in enumerate(refused + accepted):
            found = rows(cluster, f"SELECT count(*) FROM m{n}"), f'"m{n}" has the type' in done.stdout
            expect(found == ((["1"], True) if values in refused else (["2"], False)), f"{values} gave {found}: {done.stdout[-3000:]}")
        rows(cluster, "CREATE TABLE big AS SELECT * FROM (VALUES (3, 3), (4, 16777217)) AS t(id, v)")
        dropping = "{{ config(materialized='incremental') }} SELECT big.* FROM big JOIN m0 ON big.id = m0.id + 2"
        ok(dbt(folder, cluster, {"models/m1.sql": dropping}, "run", "-s", "m1"))
        assert rows(cluster, "SELECT id FROM m1 ORDER BY id") == ["1", "3"]


@in_both_dialects
@case
def a_blank_line_in_a_seed_is_no_row(folder):
    """A seed skips blank lines, unless it has only one column. A line of empty fields is a row.

    Bug: 1362, 1371
    """
    files = {"seeds/two.csv": 'id,s\n\n1,"a\n\nb"\n \r\n,\n2,c\n\n', "seeds/one.csv": "id\n1\n\n2\n"}
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        done = ok(dbt(folder, cluster, files, "seed"))
        expect((found := rows(cluster, "SELECT id, length(s) FROM two ORDER BY id")) == ["1,4", "2,1", ","], f"the seed has {found}")
        assert rows(cluster, "SELECT count(*), count(id) FROM one") == ["3,2"]
        assert done.stdout.count("INSERT 3") == 2, done.stdout
        done = dbt(folder, cluster, {"seeds/two.csv": "\nid,s\n1,x\n"}, "seed")
        expect(done.returncode == 1 and "first line is blank" in done.stdout, done.stdout[-500:])


@case
def dbt_finds_the_columns_of_whatever_a_model_can_read(folder):
    """`get_columns_in_relation` serves a quoted identifier and the catalog's own tables, and is empty only for a missing table.

    Bug: 1364
    """
    sources = """sources:
    - {name: public, quoting: {identifier: false}, tables: [{name: a, identifier: '"Order Lines"'}, {name: b, identifier: '"No Lines"'}]}
    - {name: information_schema, tables: [{name: schemata}]}
    - {name: absent, tables: [{name: c}]}"""
    names = [("public", "a"), ("public", "b"), ("information_schema", "schemata"), ("absent", "c")]
    items = (f"{{{{ adapter.get_columns_in_relation(source{name}) | length }}}} > 0 AS {name[1]}" for name in names)
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        rows(cluster, 'CREATE TABLE "Order Lines" AS SELECT 1 AS n')
        done = dbt(folder, cluster, {"models/s.yml": sources, "models/m.sql": "SELECT " + ", ".join(items)}, "run")
        expect(done.returncode == 0, done.stdout[-500:])
        expect((found := rows(cluster, "SELECT * FROM m")) == ["true,false,true,false"], f"the model has {found}")


@in_both_dialects
@case
def a_day_with_an_empty_column_can_be_added_by_dbt(folder):
    """An incremental model takes a CSV file in which a column of integers has no values.

    Bug: 1365
    """
    (folder / "day.csv").write_text("id,delay\n1,5\n")
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        rows(cluster, f"CREATE TABLE today LOCATION '{folder}/day.csv'")
        ok(dbt(folder, cluster, {"models/m.sql": "{{ config(materialized='incremental') }} SELECT * FROM today"}, "run"))
        (folder / "day.csv").write_text("id,delay\n2,\n")
        done = dbt(folder, cluster, {}, "run")
        expect(rows(cluster, "SELECT * FROM m ORDER BY id") == ["1,5", "2,"], done.stdout[-500:])


@case
def the_shell_goes_on_after_any_end_of_a_refused_transaction(folder):
    """`AND NO CHAIN` ends it, and the words of a comment do not matter. `AND CHAIN` begins another, and `start_date` none.

    Bug: 1361
    """
    ends = ["COMMIT AND NO CHAIN;", "ROLLBACK /* back to the start */;", "rollback -- to be safe\r;", "COMMIT AND /* no */ CHAIN;"]
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        rows(cluster, "CREATE TABLE t (x INT)")
        with terminal(folder, *cluster, kind="dumb") as shell:
            for n, end in enumerate(ends):
                shell.send(f"BEGIN;\r{end}\rINSERT INTO t VALUES ({n});\rROLLBACK;\r")
            shell.send("start_date FROM t;\rINSERT INTO t VALUES (9);\rROLLBACK;\rSELECT upper('the end');\r")
            shell.expect("THE END")
        expect((found := rows(cluster, "SELECT x FROM t ORDER BY x")) == ["0", "1", "2", "9"], f"the table has {found}")


@in_both_dialects
@case
def a_whole_decimal_beyond_bigint_fits_a_double(folder):
    """An increment of 10^20, which a DOUBLE holds exactly, is stored.

    Bug: 1373
    """
    model = "{{ config(materialized='incremental') }} SELECT {% if is_incremental() %} 100000000000000000000::DECIMAL(38, 0) {% else %} 1::DOUBLE {% endif %} AS v"
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        ok(dbt(folder, cluster, {"models/m.sql": model}, "run"))
        done = dbt(folder, cluster, {}, "run")
        expect(done.returncode == 0, done.stdout[-1200:])


@case
def jdbc_tells_the_two_halves_of_a_repeated_hour_apart(folder):
    """`getObject(column, OffsetDateTime.class)` is right after the clocks go back, also beside nested instants.

    Bug: 1503
    """
    instants = ["2024-11-03T06:30:00Z", "2024-11-03T07:30:00Z"]
    values = ", ".join(f"(TIMESTAMPTZ '{instant}')" for instant in instants)
    (program := folder / "Hour.java").write_text("""
        public class Hour { public static void main(String[] words) throws Exception {
            java.util.TimeZone.setDefault(java.util.TimeZone.getTimeZone("UTC"));
            try (var connection = java.sql.DriverManager.getConnection(words[0], "user", words[1]);
                 var statement = connection.createStatement();
                 var row = statement.executeQuery("SELECT t, [t], named_struct('t', t), map('k', t) FROM (VALUES ROWS) v(t) ORDER BY t")) {
                while (row.next())
                    System.out.println(row.getObject(1, java.time.OffsetDateTime.class).toInstant() + "=" + row.getTimestamp(1).toInstant());
            }
        } }""".replace("ROWS", values))
    with local_cluster(folder, workers=1) as cluster, gateway(folder, *cluster, "--time-zone", "America/Chicago") as connection:
        found = run_jdbc(program, connection, ALLOW_TIMES)
        expect(found == [f"{instant}={instant}" for instant in instants], f"it got {found}")


@case
def a_gateway_joins_two_of_its_tables(folder):
    """`serve --table a=… --table b=…` joins its tables without `--allow-path`.

    Bug: 1520
    """
    for name in "ab":
        parquet(folder / f"{name}.parquet", k=[1, 2, 3])
    (folder / "c.csv").write_text("k\n1\n2\n3\n")
    tables = [f"--table={name[0]}={folder / name}" for name in ("a.parquet", "b.parquet", "c.csv")]
    with local_cluster(folder) as cluster, gateway(folder, *cluster, *tables) as connection:
        for source in ("a JOIN b USING (k)", "c JOIN b USING (k) JOIN a USING (k)", "(SELECT k FROM a UNION SELECT k FROM c)"):
            found = services.fetch(connection, f"SELECT count(k) FROM {source}")
            expect(found == [(3,)], f"{source} gave {found}")


@in_both_dialects
@case
def dbt_refuses_a_setting_that_it_would_ignore(folder):
    """A model or a seed with another adapter's setting fails, and makes no table.

    Bug: 1525
    """
    names = ["file_format", "location_root", "partition_by", "tblproperties"]
    files = {f"models/m_{name}.sql": f"{{{{ config(materialized='{kind}', {name}='x') }}}} SELECT 1 AS x"
             for name, kind in zip(names, ["table", "incremental", "table", "view"], strict=True)}
    files |= {"seeds/s.csv": "a\n1\n", "seeds/s.yml": "seeds:\n- name: s\n  config: {buckets: 2}\n",
              "models/plain.sql": "{{ config(materialized='table', meta={'owner': 'me'}, tags=['a'], pre_hook='SELECT 1') }} SELECT 1 AS x"}
    with local_cluster(folder, workers=1) as cluster:
        said = dbt(folder, cluster, files, "build").stdout
        expect(all(f"does not support {name}" in said for name in [*names, "buckets"]), said[-2000:])
        expect((found := rows(cluster, "SHOW TABLES")) == ["plain"], f"the tables are {found}")


@in_both_dialects
@case
def dbt_builds_into_an_attached_catalog(folder):
    """Seeds, tables, incremental models and snapshots are in the lake, with their comments, and follow a second night's rows and columns."""
    def model(settings):
        return f"{{{{ config({settings}) }}}} SELECT * FROM {{{{ ref('staged') }}}}"

    documents = "config: {persist_docs: {relation: true, columns: true}}\n  description: All scans\n  columns: [{name: id, description: \"It's the key\"}]"
    files = {
        "seeds/scans.csv": "id,day,n\n1,1,10\n2,1,20\n3,2,30\n",
        "models/staged.sql": "SELECT * FROM {{ ref('scans') }}",
        "models/whole.sql": model("materialized='table', partition_by=['day'], file_format='delta', tblproperties={'team': 'night'}"),
        "models/whole.yml": f"models:\n- name: whole\n  {documents}\n",
        "models/days.sql": model("materialized='incremental', incremental_strategy='insert_overwrite', partition_by='day', on_schema_change='append_new_columns'"),
        "models/keyed.sql": model("materialized='incremental', unique_key='id', on_schema_change='sync_all_columns'"),
        "snapshots/past.sql": "{% snapshot past %}" + model("unique_key='id', strategy='check', check_cols=['day'], hard_deletes='invalidate'") + "{% endsnapshot %}",
    }
    with local_cluster(folder, workers=1) as cluster:
        for more in {}, {"seeds/scans.csv": "id,day,note\n2,2,a\n4,2,b\n"}:
            done = dbt(folder, cluster, files | more, "build", profile=f", database: lake, catalogs: {{lake: '{folder}/lake'}}")
            expect(done.returncode == 0, done.stdout[-3000:])
        for sql, wanted in {
            "SELECT * FROM whole ORDER BY id": ["2,2,a", "4,2,b"],
            "SELECT * FROM days ORDER BY id, day": ["1,1,10,", "2,1,20,", "2,2,,a", "4,2,,b"],
            "SELECT * FROM keyed ORDER BY id": ["1,1,", "2,2,a", "3,2,", "4,2,b"],
            "SELECT id, day, dbt_valid_to IS NULL FROM past ORDER BY 1, 2": ["1,1,false", "2,1,false", "2,2,true", "3,2,false", "4,2,true"],
            "SHOW TBLPROPERTIES whole": ["comment,All scans", "team,night"],
            "DESCRIBE EXTENDED whole": ["id,BIGINT,It's the key", "day,BIGINT,", "note,STRING,"],
            "SHOW TABLES IN tidewater.public": ["staged"],
        }.items():
            found = rows([*cluster, "--catalog", f"lake={folder}/lake"], f"USE lake.public; {sql}")
            expect(found == wanted, f"{sql} gives {found}")


@in_both_dialects
@case
def dbt_utils_deduplicate_keeps_rows_that_have_a_null(folder):
    """The adapter's macro replaces the package's default, with no `dispatch` in the project. The package here is a stand-in.

    Bug: 1526
    """
    files = {"packages.yml": "packages:\n- local: utils\n", "utils/dbt_project.yml": "name: dbt_utils\n",
             "utils/macros/deduplicate.sql": """
                {% macro deduplicate(relation, partition_by, order_by) %}
                  {{ return(adapter.dispatch('deduplicate', 'dbt_utils')(relation, partition_by, order_by)) }}
                {% endmacro %}
                {% macro default__deduplicate(relation, partition_by, order_by) %} SELECT * FROM {{ relation }} LIMIT 0 {% endmacro %}""",
             "models/latest.sql": "{{ dbt_utils.deduplicate('scans', 'id', 'day DESC') }}"}
    with local_cluster(folder, workers=1) as cluster:
        rows(cluster, "CREATE TABLE scans AS SELECT * FROM (VALUES (1, 1, 5), (1, 2, NULL), (NULL, 3, 7)) v(id, day, kg)")
        ok(dbt(folder, cluster, files, "deps"))
        ok(dbt(folder, cluster, {}, "run"))
        expect((found := rows(cluster, "SELECT * FROM latest ORDER BY day")) == ["1,2,", ",3,7"], f"it has {found}")


if __name__ == "__main__":
    main()
