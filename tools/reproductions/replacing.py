"""Exports that replace or repeat what a folder or a table has."""

import json
import os
import shutil
import subprocess
import sys

from fixtures import operating
from fixtures.operating import REPLACE, s3_server
from fixtures.retrying import BY_DAY, OSLO, PLAIN_BY_DAY, SLOW, kill_while_it_runs, last_line, rows, run
from fixtures.services import ONE_WORKER, REFUSED, TOTALS, answer, days, old_release, parquet, s3
from harness import case, expect, local_cluster, main, ok, options, tidewater, wait


@case
def a_replacement_that_exits_with_0_has_written_its_rows(folder):
    """`--replace-partitions` into a folder without partitions does not exit with 0 after a disk error has made it drop its rows.

    Bug: 687
    """
    (folder / "fault.c").write_text("""
        #include <errno.h>
        #include <stdlib.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int fsync(int fd) {
            static int failures;
            if (access(getenv("RECORD"), F_OK) == 0 && failures++ == 0) return errno = EIO, -1;
            return syscall(SYS_fsync, fd);
        }""")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / "fault.so", folder / "fault.c"], check=True)
    with local_cluster(folder) as cluster:

        def second_day(name, first_condition):
            output = "--output", folder / name, *REPLACE, "day", *cluster
            ok(tidewater("run", f"SELECT 1 AS day, 10 AS n WHERE {first_condition}", *output))
            fault = {**os.environ, "LD_PRELOAD": f"{folder}/fault.so", "RECORD": f"{folder / name}/.tidewater-replacing"}
            code = tidewater("run", "SELECT 2 AS day, 20 AS n", *output, env=fault).returncode
            return code, len(list((folder / name).glob("day=2/*.parquet")))

        code, files = second_day("filled", "true")
        assert code in (1, 4) or (code, files) == (0, 1)
        code, files = second_day("empty", "false")
        expect(code in (1, 4) or (code, files) == (0, 1), f"expected a failure or a file for day 2, and got exit code {code} and {files} files")


@case
def a_replacement_outside_utc_replaces_the_partition_of_its_own_hour(folder):
    """In Oslo, the corrected rows of 10:00 replace a plain folder's partition of 10:00, and not that of 09:00.

    Bug: 688
    """
    def after_correction(output, time):
        export = "SELECT at AS hour, n FROM 'in.csv'", *OSLO, "--output", output, "--partition-by", "hour", "--replace-partitions", "--output-format=parquet"
        (folder / "in.csv").write_text("at,n\n2027-03-01 09:00:00,900\n2027-03-01 10:00:00,1000\n")
        ok(run(folder, *export))
        (folder / "in.csv").write_text(f"at,n\n{time},1001\n")
        return run(folder, *export).returncode, rows(folder, f"SELECT hour(hour), n FROM '{output}'", *OSLO)

    right = 0, ["10,1001", "9,900"]
    assert after_correction("control", "2027-03-01 10:00:00") == right
    found = after_correction("out", "2027-03-01 10:00:00+01:00")
    expect(found in [right, (2, ["10,1000", "9,900"])], f"expected {right} or a refusal, and got {found}")


@case
def the_retry_of_a_killed_export_spares_a_later_requests_partitions(folder):
    """A repeated request never overwrites a later request's partitions, also if its first client was killed before it published.

    Bug: 689
    """
    (folder / "one.csv").write_text("n\n1\n")
    night = f"SELECT DATE '2027-03-01' AS day, 'old' AS totals WHERE {SLOW}"
    with local_cluster(folder) as cluster:

        def after_retry(name, format, is_killed):
            flags = "--output", name, "--output-format", format, *BY_DAY
            if is_killed:
                kill_while_it_runs(folder, cluster, name, night, *flags)
            else:
                ok(run(folder, night, *cluster, *flags, "--request-id", name))
            ok(run(folder, "SELECT DATE '2027-03-01' AS day, 'corrected' AS totals", *cluster, *flags, "--request-id", f"{name}-2"))
            code = run(folder, night, *cluster, *flags, "--request-id", name).returncode
            return code, rows(folder, f"SELECT totals FROM '{name}'")

        assert after_retry("control", "parquet", False) == (0, ["corrected"])
        found = {format: after_retry(format, format, True) for format in ["parquet", "delta"]}
        expect(all(kept == ["corrected"] for _, kept in found.values()), f"expected the corrected rows, and got the exit codes and rows {found}")


@case
def a_late_retry_spares_newer_partitions_of_an_output_that_was_removed(folder):
    """A repeated request does not overwrite a later request's partition, although the output was removed between the two.

    Bug: 690
    """
    with local_cluster(folder, workers=1) as cluster:
        def retry(kind, removes):
            out = folder / f"{kind}-{removes}"
            write = ("run", TOTALS, "--output", out, "--output-format", kind, "--partition-by", "day", "--replace-partitions", *cluster)
            first = (*write, *days(folder / f"{out.name}.csv", (1, 100)), "--request-id", f"first-{out.name}")
            ok(tidewater(*first))
            if removes:
                shutil.rmtree(out)
            ok(tidewater(*write, *days(folder / "second.csv", (1, 7)), "--request-id", f"second-{out.name}"))
            return tidewater(*first).returncode, answer(TOTALS, out, cluster)

        assert retry("parquet", False)[1] == retry("delta", False)[1] == ["1,7"]
        found = {kind: retry(kind, True) for kind in ("parquet", "delta")}
        expect(all(it[1] == ["1,7"] for it in found.values()), f"day 1 was corrected to 7. The retry's exit code and the rows after it: {found}")


@case
def the_advice_on_other_partitions_does_not_erase_the_other_days(folder):
    """Whoever asks to replace one day of a Delta table, and does what the refusal says, keeps the other days.

    Bug: 697
    """
    def days_left(name, *partitions):
        ok(run(folder, "SELECT * FROM (VALUES (1, 10), (2, 20), (3, 30)) AS v(day, n)", "--output", name, "--output-format", "delta", *partitions))
        done = run(folder, "SELECT 3 AS day, 31 AS n", "--output", name, *BY_DAY)
        if last_line(done).endswith("so leave out --partition-by"):
            run(folder, "SELECT 3 AS day, 31 AS n", "--output", name, "--replace-partitions")
        return rows(folder, f"SELECT day FROM '{name}'"), last_line(done)

    assert days_left("control", "--partition-by", "day")[0] == ["1", "2", "3"]
    days, advice = days_left("totals")
    expect(days == ["1", "2", "3"], f"expected the days 1 to 3, and got {days} after following: {advice}")


@case
def job_wait_does_not_append_what_its_statement_was_to_replace(folder):
    """The manual's retry, `job wait ID --output TABLE`, does not count a day twice after a killed `--replace-partitions`.

    Bug: 700
    """
    (folder / "one.csv").write_text("n\n1\n")
    with local_cluster(folder) as cluster:

        def after_retry(name, *more):
            flags = "--output", name, "--output-format", "delta", *BY_DAY
            ok(run(folder, "SELECT DATE '2027-03-01' AS day, 100 AS scans", *flags))
            job = kill_while_it_runs(folder, cluster, name, f"SELECT DATE '2027-03-01' AS day, 101 AS scans WHERE {SLOW}", *flags)
            code = tidewater("job", "wait", job, "--output", name, *more, *cluster, cwd=folder).returncode
            return code, rows(folder, f"SELECT scans FROM '{name}'")

        assert after_retry("control", "--replace-partitions") == (0, ["101"])
        found = after_retry("totals")
        expect(found in [(0, ["101"]), (2, ["100"])], f"expected exit 0 and ['101'], or a refusal, and got {found}")


@case
def table_get_to_s3_does_not_pass_off_the_rows_from_before_a_delete(folder):
    """`table get` to S3 exits with 0 only if the folder then has the table's present rows.

    Bug: 703
    """
    with s3_server(folder) as env, local_cluster(folder, env=env) as cluster:

        def second_copy(name, day):
            ok(tidewater("run", f"CREATE TABLE {name} AS SELECT 1 AS day; INSERT INTO {name} VALUES (2); INSERT INTO {name} VALUES (3)", *cluster))
            ok(tidewater("table", "get", name, f"s3://lake/{name}", *cluster, env=env))
            ok(tidewater("run", f"DELETE FROM {name} WHERE day = {day}", *cluster))
            done = tidewater("table", "get", name, f"s3://lake/{name}", *cluster, env=env)
            return done, operating.rows(f"SELECT day FROM 's3://lake/{name}'", *cluster, env=env)

        done, found = second_copy("newest", 3)
        assert done.returncode == 2 or found == ["1", "2"]
        done, found = second_copy("oldest", 1)
        expect(done.returncode == 2 or found == ["2", "3"],
               f"expected a refusal or the days 2 and 3. It exited with {done.returncode} ({done.stderr.strip()}), and the folder has {found}")


@case
def a_list_of_files_does_not_read_a_half_replaced_folder(folder):
    """A half-replaced folder is refused also if its files are named one by one, as the Spark plug-in names them.

    Bug: 705
    """
    out = folder / "out"
    write = ("run", TOTALS, "--output", out, "--partition-by", "day", "--replace-partitions", "--output-format=parquet", *ONE_WORKER)

    def total():
        (folder / "list.json").write_text(json.dumps({"files": [{"path": str(path)} for path in out.glob("day=*/*.parquet")]}))
        return answer("SELECT sum(n) FROM t", f"@{folder}/list.json")

    ok(tidewater(*write, *days(folder / "old.csv", (1, 100), (2, 200))))
    assert total() == ["300"]
    kill = ["strace", "-f", "-o", "/dev/null", "-P", out / "day=2", "-e", "inject=renameat2:error=EIO:signal=KILL", options.binary]
    subprocess.run(list(map(str, [*kill, *write, *days(folder / "new.csv", (1, 1), (2, 2))])), capture_output=True, timeout=120)
    assert answer("SELECT sum(n) FROM t", out) in (REFUSED, ["300"], ["3"])
    found = total()
    expect(found in (REFUSED, ["300"], ["3"]), f"expected the old sum 300, the new sum 3 or a refusal, got {found}")


@case
def another_engine_that_pauses_does_not_miss_a_replaced_partition(folder):
    """No plain folder is created unasked. Of the advised table, a reader that stalls in a listing gets the old rows or the new.

    Bug: 706
    """
    out, trace = folder / "out", folder / "trace"
    write = ("run", TOTALS, "--output", out, "--partition-by", "day", "--replace-partitions", *ONE_WORKER)

    def total(meanwhile, seconds):
        trace.unlink(missing_ok=True)
        program = f"import deltalake, os; print(sum(deltalake.DeltaTable('{out}').to_pyarrow_table()['n'].to_pylist()), flush=True); os._exit(0)"
        words = ["strace", "-f", "-o", trace, "-P", out / "_delta_log", "-e", "trace=getdents64", "-e", f"inject=getdents64:delay_enter={seconds}s:when=1",
                 sys.executable, "-B", "-c", program]
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as reader:
            wait(lambda: trace.exists() and "getdents64" in trace.read_text(), "the reader to open the log")
            meanwhile()
            return (reader.communicate(timeout=120)[0].split() or [REFUSED])[-1]

    old = days(folder / "old.csv", (1, 100), (2, 200))
    done = tidewater(*write, *old)
    expect(done.returncode == 2 and "--output-format delta" in done.stderr and not out.exists(), f"exit {done.returncode}: {done.stderr}")
    ok(tidewater(*write, *old, "--output-format", "delta"))
    assert (found := total(lambda: None, 1)) == "300", found
    found = total(lambda: ok(tidewater(*write, *days(folder / "new.csv", (1, 7)))), 8)
    expect(found in ("300", "207"), f"the sum was 300 before and is 207 after, and the reader got {found}")


@case
def a_stalled_export_adds_no_rows_in_a_store_that_cannot_list_uploads(folder):
    """Tidewater reads only the confirmed export's rows from a folder in S3 to which a stalled client has added a file.

    Bug: 707
    """
    with s3(folder) as store:
        def export(name, *words):
            return tidewater("run", *words, *days(folder / "t.csv", (1, 100)), "--output", f"s3://lake/{name}", "--partition-by", "day", *ONE_WORKER)

        def write_again(name):
            shutil.rmtree(folder / "s3/lake" / name)
            later.append(tidewater("run", "SELECT 1 AS day, 7 AS n WHERE false", "--output", f"s3://lake/{name}", "--partition-by", "day", *ONE_WORKER))

        later = []
        if export("in-turn", TOTALS).returncode == 2:
            return
        write_again("in-turn")
        assert later[0].returncode == 0 and answer("SELECT n FROM t", "s3://lake/in-turn") in ([], REFUSED)
        store.once(lambda method, path, _: method == "POST" and "uploadId" in path, lambda: write_again("stalled"))
        slow = export("stalled", TOTALS)
        found = answer("SELECT n FROM t", "s3://lake/stalled")
        expect(later[1].returncode != 0 or found in ([], REFUSED),
               f"the confirmed export has no rows, and the stalled one exited with {slow.returncode}, but a query gives {found}")


@case
def a_char_partition_of_the_previous_release_is_replaced(folder):
    """The same --replace-partitions command, before and after the upgrade, leaves each row once.

    Bug: 708
    """
    fields = [{"name": "code", "type": "string", "nullable": True, "metadata": {"__CHAR_VARCHAR_TYPE_STRING": "char(4)"}},
              {"name": "n", "type": "long", "nullable": True, "metadata": {}}]
    source = parquet(folder / "t.parquet", fields, code=["ab"], n=[5])

    def total(out, first):
        write = ("run", "SELECT code, sum(n) AS n FROM t GROUP BY code", "--table", f"t={source}", "--output", out, "--partition-by", "code",
                 "--replace-partitions", *ONE_WORKER)
        ok(first(*write))
        tidewater(*write)
        return answer("SELECT sum(n) FROM t", out), sorted(path.name for path in out.glob("code=*"))

    assert total(folder / "new", lambda *words: tidewater(*words, "--output-format=parquet"))[0] == ["5"]
    found, names = total(folder / "upgraded", old_release)
    expect(found == ["5"], f"expected the sum 5, got {found} from {names}")


@case
def a_partition_in_text_is_not_added_beside_its_own_value(folder):
    """Text that a reader would take for the value of another folder is refused, until its own folder exists.

    Bug: 937, 1087
    """
    for name, value, text in [
        ("hours", "1", "01"),
        ("flags", "true", "TRUE"),
        ("times", "TIMESTAMPTZ '2027-01-01 10:00:00Z'", "2027-01-01 10:00:00"),
        ("zones", "TIMESTAMPTZ '2027-01-01 10:00:00-06:00'", "2027-01-01 10:00:00"),
    ]:
        ok(run(folder, f"SELECT {value} AS day, 1 AS n", "--output", name, *PLAIN_BY_DAY))
        found = run(folder, f"SELECT '{text}' AS day, 2 AS n", "--output", name, *PLAIN_BY_DAY).returncode, rows(folder, f"SELECT n FROM '{name}'")
        expect(found == (2, ["1"]), f"expected a refusal of '{text}' beside {value}, and got {found}")
    (folder / "hours/day=01").mkdir()
    ok(run(folder, "SELECT '01' AS day, 2 AS n", "--output", "hours", *PLAIN_BY_DAY))
    assert rows(folder, "SELECT day, n FROM 'hours'") == ["01,2", "1,1"]
    for code in "000", "abc", "0e1":
        done = run(folder, f"SELECT '{code}' AS day, 1 AS n", "--output", "codes", *PLAIN_BY_DAY)
        expect(done.returncode == 0, last_line(done))


@case
def a_new_partition_has_the_decimals_of_the_others(folder):
    """A folder stays readable after a result with another decimal scale has added partitions to it.

    Bug: 1124
    """
    for value in "CAST(1.5 AS DECIMAL(5, 1))", "CAST(2.5 AS DECIMAL(5, 3))", "30":
        ok(tidewater("run", f"SELECT {value} AS p, 1 AS n", "--output", folder / "out", "--partition-by", "p", "--replace-partitions", "--output-format=parquet"))
    done = tidewater("run", f"SELECT p FROM '{folder}/out' ORDER BY p", "--format", "csv")
    expect(done.stdout.split() == ["p", "1.5", "2.5", "30.0"], done.stdout + done.stderr)


@case
def text_replaces_the_partition_of_a_char(folder):
    """A folder's partitions of a CHAR(3) are replaced by text that has no padding.

    Bug: 1131
    """
    with local_cluster(folder, workers=1) as cluster:
        ok(tidewater("run", "CREATE TABLE t (n BIGINT, c CHAR(3)); INSERT INTO t VALUES (1, 'a'), (1, 'b')", *cluster))
        for query in "SELECT * FROM t", "SELECT 2 AS n, 'a' AS c", "SELECT 3 AS n, 'c' AS c":
            ok(tidewater("run", query, "--output", folder / "out", "--partition-by", "c", "--replace-partitions", "--output-format=parquet", *cluster))
    done = tidewater("run", f"SELECT n FROM '{folder}/out' ORDER BY c", "--format", "csv")
    expect(done.stdout.split() == ["n", "2", "1", "3"], done.stdout + done.stderr)


def lines_of(sql, *flags):
    return ok(tidewater("run", sql, "--format", "csv", *flags)).stdout.splitlines()[1:]


@case
def a_null_partition_stays_null_beside_decimals(folder):
    """A NULL that --replace-partitions adds to a folder of decimals is read back as NULL.

    Bug: 1135
    """
    for value in "1.50", "NULL":
        ok(tidewater("run", f"SELECT 1 AS a, CAST({value} AS DECIMAL(3, 2)) AS p", "--output", folder / "out", "--partition-by", "p", "--replace-partitions", "--output-format=parquet"))
    found = lines_of("SELECT count(p) AS n, max(p) AS m FROM t", "--table", f"t={folder}/out")
    expect(found == ["1,1.50"], f"count(p) and max(p): {found}")


@case
def one_char_partition_does_not_pad_the_strings_of_others(folder):
    """A STRING that was exported as a partition is read back unchanged, although another day's column was a CHAR.

    Bug: 1136
    """
    to = "--output", folder / "out", "--partition-by", "d", "--partition-by", "p", "--replace-partitions", "--output-format=parquet"
    with local_cluster(folder, workers=1) as cluster:
        first = "CREATE TABLE k (a INT, d INT, p CHAR(3)); INSERT INTO k VALUES (1, 1, 'abc'); SELECT * FROM k"
        ok(tidewater("run", first, *to, *cluster))
        ok(tidewater("run", "SELECT 2 AS a, 2 AS d, 'x' AS p", *to, *cluster))
    found = [lines_of(f"SELECT p || '|' AS p FROM t WHERE {it}", "--table", f"t={folder}/out") for it in ("d = 2", "a = 2", "p LIKE '%x'")]
    expect(found == [["x|"]] * 3, f"three filters for one row find {found}")


@case
def a_sealed_folder_with_emptied_files_is_not_confirmed(folder):
    """`job wait --output` exits with 0 only if the folder has the job's rows.

    Bug: 1137
    """
    with local_cluster(folder) as cluster:
        job = ok(tidewater("run", "SELECT * FROM generate_series(1, 300000)", "--detach", *cluster)).stdout.strip()
        deliver = "job", "wait", job, "--output", folder / "out", *cluster
        ok(tidewater(*deliver))
        for file in folder.glob("out/*.parquet"):
            file.write_bytes(b"")
        done = tidewater(*deliver)
        expect(done.returncode or all(it.stat().st_size for it in folder.glob("out/*.parquet")), f"exit 0 with empty files: {done.stderr[:170]}")


@case
def a_char_partition_is_found_beside_one_of_text(folder):
    """A comparison finds the padded partitions of a folder in which plain text has replaced another.

    Bug: 1102
    """
    with local_cluster(folder, workers=1) as cluster:
        ok(tidewater("run", "CREATE TABLE t (n BIGINT, c CHAR(3)); INSERT INTO t VALUES (1, 'a'), (1, 'b')", *cluster))
        for query in "SELECT * FROM t", "SELECT 2 AS n, 'a' AS c", "SELECT 3 AS n, 'c' AS c":
            ok(tidewater("run", query, "--output", folder / "out", "--partition-by", "c", "--replace-partitions", "--output-format=parquet", *cluster))
    done = tidewater("run", f"SELECT n FROM '{folder}/out' WHERE c IN ('a', 'b', 'c') ORDER BY c", "--format", "csv")
    expect(done.stdout.split() == ["n", "2", "1", "3"], done.stdout + done.stderr)


@case
def padded_partitions_beside_shorter_text_are_refused(folder):
    """A partition column that is partly a padded CHAR and partly text needs `types`, unless the text has the CHAR's length.

    Bug: 1102
    """
    with local_cluster(folder, workers=1) as cluster:
        ok(tidewater("run", "CREATE TABLE t (n BIGINT, c CHAR(3)); INSERT INTO t VALUES (1, 'a')", *cluster))
        for value in "x", "xyz":
            for query in f"SELECT 2 AS n, '{value}' AS c", "SELECT * FROM t":
                ok(tidewater("run", query, "--output", folder / value, "--partition-by", "c", "--replace-partitions", "--output-format=parquet", *cluster))
    done = tidewater("run", f"SELECT n FROM '{folder}/x' WHERE c = 'a'")
    expect(done.returncode == 2 and "types=c:VARCHAR" in done.stderr, done.stdout + done.stderr)
    assert lines_of(f"SELECT n FROM '{folder}/x#types=c:VARCHAR' WHERE rtrim(c) = 'a'") == ["1"]
    assert lines_of(f"SELECT n FROM '{folder}/x' ORDER BY n") == ["1", "2"]
    assert lines_of(f"SELECT n FROM '{folder}/xyz' WHERE c IN ('a', 'xyz') ORDER BY n") == ["1", "2"]


@case
def an_export_of_a_widened_char_leaves_its_folder_readable(folder):
    """A CHAR of another length is refused for a partition column whose names have no padding, and the folder is still read.

    Bug: 1331
    """
    with local_cluster(folder, workers=1) as cluster:
        for n, (length, value) in enumerate([(3, "abc"), (5, "b"), (2, "b"), (3, "b")]):
            ok(tidewater("run", f"CREATE TABLE t{n} (n INT, c CHAR({length})); INSERT INTO t{n} VALUES ({n}, '{value}')", *cluster))
            done = tidewater("run", f"SELECT * FROM t{n}", "--output", folder / "out", "--partition-by", "c", "--replace-partitions", "--output-format=parquet", *cluster)
            expect(ok(done) if length == 3 else done.returncode == 2 and "CHAR(3)" in done.stderr, f"exit {done.returncode}: {done.stderr}")
    assert lines_of(f"SELECT n FROM '{folder}/out' WHERE c IN ('abc', 'b') ORDER BY n") == ["0", "3"]


@case
def a_stored_char_stays_one_when_a_partition_is_replaced(folder):
    """`c = 'a'` still finds a folder's CHAR(3) after later exports, and text that is too long for it changes nothing.

    Bug: 1320
    """
    with local_cluster(folder, workers=1) as cluster:
        to = "--output", folder / "out", "--partition-by", "d", "--replace-partitions", "--output-format=parquet", *cluster
        ok(tidewater("run", "CREATE TABLE t (d INT, c CHAR(3)); INSERT INTO t VALUES (1, 'a'), (2, 'a')", *cluster))
        for query in "SELECT * FROM t", "SELECT * FROM t WHERE d = 2", "SELECT 2 AS d, 'a' AS c", "SELECT 2 AS d, 'long' AS c":
            done = tidewater("run", query, *to)
            found = lines_of(f"SELECT d FROM '{folder}/out' WHERE c = 'a' ORDER BY d")
            expect(found == ["1", "2"], f"after {query}, the filter finds {found}")
            assert "too long" in done.stderr if "long" in query else ok(done)


@case
def padded_text_leaves_a_folder_of_chars_readable(folder):
    """After the refusal of a CHAR(5) for a CHAR(3) partition, the same export with a cast to STRING does not spoil the folder.

    Bug: 1334
    """
    flags = "--output", folder / "out", "--partition-by", "c", "--replace-partitions", "--output-format=parquet"
    with local_cluster(folder, workers=1) as cluster:
        ok(tidewater("run", "CREATE TABLE a (n INT, c CHAR(3)); INSERT INTO a VALUES (1, 'abc'); CREATE TABLE b (n INT, c CHAR(5)); INSERT INTO b VALUES (2, 'b')", *cluster))
        ok(tidewater("run", "SELECT * FROM a", *flags, *cluster))
        assert lines_of(f"SELECT * FROM '{folder}/out'") == ["1,abc"]
        export = tidewater("run", "SELECT n, CAST(c AS STRING) AS c FROM b", *flags, *cluster)
        done = tidewater("run", f"SELECT * FROM '{folder}/out'", *cluster)
        expect(done.returncode == 0, f"the export exited with {export.returncode}, and then: {done.stderr[-250:]}")
        assert export.returncode == 2 and "rtrim" in export.stderr, export.stderr
        ok(tidewater("run", "SELECT n, rtrim(c) AS c FROM b", *flags, *cluster))
        assert sorted(lines_of(f"SELECT * FROM '{folder}/out'")) == ["1,abc", "2,b"]


@case
def an_empty_text_column_takes_the_type_of_an_existing_output(folder):
    """A CSV or JSON column without values is exported to a column of any type, by a job too, and is text in a new output.

    Bug: 1514
    """
    (folder / "full.csv").write_text("day,fee,due\n1,9.5,2027-01-01\n")
    (folder / "empty.csv").write_text("day,fee,due\n2,,\n")
    (folder / "empty.json").write_text('{"day": 3, "fee": null, "due": null}')
    (folder / "text.csv").write_text("day,fee,due\n4,free,\n")
    with local_cluster(folder, workers=1) as cluster:
        for kind in "delta", "parquet":
            to = "--output", kind, "--output-format", kind, *BY_DAY
            ok(run(folder, "SELECT * FROM 'full.csv'", *to))
            job = ok(run(folder, "SELECT DISTINCT day, fee, due FROM 'empty.json'", "--detach", *cluster)).stdout.strip()
            for done in run(folder, "SELECT * FROM 'empty.csv'", *to), tidewater("job", "wait", job, *to, *cluster, cwd=folder):
                expect(done.returncode == 0, f"{kind}: {last_line(done)}")
            for sql in "SELECT * FROM 'text.csv'", "SELECT day, coalesce(fee, 'free') AS fee, due FROM 'empty.csv'":
                assert run(folder, sql, *to).returncode == 2, sql
            assert rows(folder, f"SELECT day, fee * 2, year(due) FROM '{kind}'") == ["1,19.0,2027", "2,,", "3,,"]
            new = "--output", f"new-{kind}", "--output-format", kind, *BY_DAY
            for name in "empty.csv", "text.csv":
                ok(run(folder, f"SELECT * FROM '{name}'", *new))


@case
def a_tiny_query_prints_the_rows_that_it_exports(folder):
    """`--output` with `--format` needs no job, and both get the same rows.

    Bug: 1515
    """
    (folder / "day.csv").write_text("id\n1\n2\n")
    done = run(folder, "SELECT id, now() AS seen FROM 'day.csv'", "--output", "out", "--format", "csv")
    expect(done.returncode == 0, last_line(done))
    assert sorted(done.stdout.splitlines()[1:]) == rows(folder, "SELECT * FROM 'out'") and done.stdout.count("\n") == 3, done.stdout


if __name__ == "__main__":
    main()
