"""Statements of the Spark dialect that write to a plain folder. They are published like any export."""

import contextlib
import fcntl
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pyarrow.parquet as pq
from fixtures.changing import Database, parquet, said
from fixtures.racing import started
from fixtures.retrying import PLAIN_BY_DAY
from fixtures.services import s3
from harness import case, expect, local_cluster, main, ok, options, tidewater, wait
from output import export_later, killed_at_swap, stopped_at

SPARK = "--dialect", "spark"
DYNAMIC = "SET spark.sql.sources.partitionOverwriteMode=dynamic; "


@contextlib.contextmanager
def spark(folder, **more):
    with local_cluster(folder, workers=1, **more) as flags:
        yield Database(folder, [*flags, *SPARK])


def create(db, name, location=None):
    """Declares a table of days, and gives its folder."""
    location = location or db.folder / name
    db.run(f"CREATE TABLE {name} (n BIGINT, day INT) USING parquet PARTITIONED BY (day) LOCATION '{location}'")
    return db.folder / name


def days_on_disk(table):
    """Reads the files without Tidewater, whose readers would finish a replacement."""
    return sorted((file.parent.name, n) for file in table.glob("day=*/*.parquet") for n in pq.ParquetFile(file).read()["n"].to_pylist())


def jobs(db):
    return json.loads(ok(tidewater("job", "list", "--all", "--json", *db.flags[:2])).stdout)


@contextlib.contextmanager
def before_its_swap(db, table, sql, *flags):
    """Runs a statement until it waits for the table's lock. It ends with the block."""
    lock = os.open(table, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    with started(db.flags, sql, *flags) as client:
        try:
            wait(lambda: f"-> FLOCK  ADVISORY  WRITE {client.pid} " in Path("/proc/locks").read_text() or client.poll() is not None, "the lock")
            expect(client.poll() is None, "the statement has not waited for the folder's lock")
            yield client
        finally:
            os.close(lock)
        client.error = client.communicate()[1]


def interrupt_a_night(db, table):
    db.run(f"INSERT OVERWRITE {table.name} VALUES (1, 1), (1, 2)")
    killed_at_swap(db.folder, table / "day=2", "run", f"{DYNAMIC}INSERT OVERWRITE {table.name} VALUES (2, 1), (2, 2), (2, 3)", *db.flags)
    assert days_on_disk(table) == [("day=1", 2), ("day=2", 1)], "the client did not end between its swaps"


@case
def ctrl_c_while_an_overwrite_publishes_does_not_exit_with_1(folder):
    """Exit code 1 means that nothing was published.

    Bug: 2045
    """
    with spark(folder) as db:
        table = create(db, "t")
        db.run("INSERT OVERWRITE t VALUES (0, 1)")
        for n, sql in enumerate(["INSERT OVERWRITE t VALUES ({}, 1)", "INSERT OVERWRITE t PARTITION (day = 1) VALUES ({})",
                                 DYNAMIC + "INSERT OVERWRITE t VALUES ({}, 1)"], 1):
            with before_its_swap(db, table, sql.format(n)) as client:
                client.send_signal(signal.SIGINT)
            found = client.returncode, days_on_disk(table)
            expect(found == (0, [("day=1", n)]), f"{sql}: {found}, after {client.error}")


@case
def an_overwrite_that_is_refused_at_its_swap_is_one_failure_of_its_folder(folder):
    """It is not shown as succeeded, and it raises the alert for its destination.

    Bug: 2046, 2207
    """
    with spark(folder) as db:
        parquet(folder / "t/a.parquet", n=[1])
        parquet(folder / "numbers.parquet", i=range(300_000))
        failing = {
            "t": f"SELECT count(DISTINCT i) AS n FROM parquet.`{folder}/numbers.parquet`",
            "u": f"SELECT CAST(concat('x', i) AS INT) AS n FROM parquet.`{folder}/numbers.parquet`",
        }
        sql = {name: f"INSERT OVERWRITE DIRECTORY '{folder / name}' USING parquet {query}" for name, query in failing.items()}
        with before_its_swap(db, folder / "t", sql["t"]) as client:
            (folder / "t/notes").mkdir()
        assert client.returncode in (1, 2) and db.attempt(sql["u"]).returncode == 1, client.error
        assert sorted(os.listdir(folder / "t")) == ["a.parquet", "notes"]
        found = sorted((job["output"], job["state"]) for job in jobs(db))
        expect(found == [(str(folder / name), "failed") for name in "tu"], f"the list has {found}")
        expect(not list(folder.glob(".tidewater-*")), "a staging folder was left")


@case
def a_write_to_a_plain_folder_reports_its_job(folder):
    """`--report` has the rows of a script's last statement.

    Bug: 2637
    """
    with spark(folder) as db:
        create(db, "t")
        db.run("SELECT 1; INSERT OVERWRITE t SELECT id, 1 FROM range(3)", "--report=report.json")
    report = json.loads((folder / "report.json").read_text())
    expect((report["state"], report["output"]["rows"]) == ("succeeded", 3), f"the report is {report}")


@case
def a_retry_brings_nothing_back_into_an_overwritten_folder(folder):
    """The receipts outlast an overwrite, so a repeated request writes nothing.

    Bug: 2049
    """
    with spark(folder) as db:
        table = create(db, "t")
        requests = [("run", f"SELECT CAST(7 AS BIGINT) AS n, {day} AS day", "--output", table, *PLAIN_BY_DAY, f"--request-id={day}") for day in (1, 2)]
        for request in requests:
            ok(tidewater(*request, *db.flags[:2]))
        for _ in range(2):
            db.run("INSERT OVERWRITE t SELECT * FROM t WHERE day <> 1")
        for place in db.flags[:2], ():
            codes = [tidewater(*request, *place).returncode for request in requests]
            expect((codes, days_on_disk(table)) == ([0, 0], [("day=2", 7)]), f"the retries gave {codes}, and left {days_on_disk(table)}")


@case
def an_overwrite_waits_for_a_replacement_that_is_between_its_swaps(folder):
    """The folder ends with the rows of one statement.

    Bug: 2056
    """
    with spark(folder) as db, contextlib.ExitStack() as outlasting:
        table = create(db, "t")
        db.run("INSERT OVERWRITE t VALUES (0, 1), (0, 2)")
        with stopped_at(folder / "trace", table / "day=1", "renameat2", "run", DYNAMIC + "INSERT OVERWRITE t VALUES (1, 1), (1, 2)", *db.flags):
            whole = outlasting.enter_context(started(db.flags, "INSERT OVERWRITE t VALUES (2, 1), (2, 2)"))
            wait(lambda: f"WRITE {whole.pid} " in Path("/proc/locks").read_text() or whole.poll() is not None, "the overwrite")
        expect((whole.wait(), days_on_disk(table)) == (0, [("day=1", 2), ("day=2", 2)]), f"the folder has {days_on_disk(table)}")


@case
def an_overwrite_that_reads_its_folder_fails_if_that_has_changed(folder):
    """A file that arrives meanwhile is kept. One in another partition is no conflict.

    Bug: 2144
    """
    partition = "INSERT OVERWRITE {0} PARTITION (day = 1) SELECT DISTINCT n FROM {0} WHERE day = 1"
    statements = [(partition, 1, False), (partition, 2, True), ("INSERT OVERWRITE {0} SELECT DISTINCT * FROM {0}", 2, False),
                  ("INSERT OVERWRITE DIRECTORY '{1}/day=1' USING parquet SELECT DISTINCT n FROM {0}", 1, False)]
    with spark(folder) as db:
        for number, (sql, day, succeeds) in enumerate(statements):
            table = create(db, f"t{number}")
            parquet(table / "day=1/a.parquet", n=[1, 1])
            with before_its_swap(db, table, sql.format(table.name, table)) as client:
                parquet(table / f"day={day}/b.parquet", n=[2])
            wanted = (0 if succeeds else 1), [("day=1", 1)] * (1 if succeeds else 2) + [(f"day={day}", 2)]
            expect((client.returncode, days_on_disk(table)) == wanted, f"{sql}: {days_on_disk(table)}, after {client.error}")


@case
def a_file_that_arrives_just_before_the_exchange_is_kept(folder):
    """Other programs take no lock, so the exchange is undone if the old folder turns out to have changed.

    Bug: 2144
    """
    with spark(folder) as db:
        table = create(db, "t")
        parquet(table / "day=1/a.parquet", n=[1, 1])
        with stopped_at(folder / "trace", table, "renameat2", "run", "INSERT OVERWRITE t SELECT DISTINCT * FROM t", *db.flags) as client:
            parquet(next(folder.glob(".tidewater-staged-*/*/day=1/a.parquet")).with_name("b.parquet"), n=[2])
        found = client.returncode, days_on_disk(table)
        expect(found == (1, [("day=1", 1), ("day=1", 1), ("day=1", 2)]), f"got {found}")


@case
def a_partition_in_s3_is_found_by_its_value(folder):
    """No write adds `day=1` beside `day=01`.

    Bug: 2145
    """
    with s3(folder), spark(folder, env=dict(os.environ)) as db:
        parquet(folder / "s3/lake/t/day=01/a.parquet", n=[5])
        create(db, "t", "s3a://lake/t")
        for verb in "OVERWRITE", "INTO":
            done = db.attempt(f"INSERT {verb} t PARTITION (day = 1) VALUES (7)")
            expect(done.returncode == 2 and "day=01" in done.stderr and db.rows("SELECT n FROM t") == ["5"], said(done))
        db.run("INSERT OVERWRITE t PARTITION (day = 2) VALUES (7)")
        assert db.rows("SELECT * FROM t") == ["5,1", "7,2"]


@case
def a_folder_with_another_table_at_any_depth_is_not_overwritten(folder):
    """Only partitions and their files may be deleted.

    Bug: 2146
    """
    for number, below in enumerate(["env=prod/orders", "env=prod", "a=1/b=2/c=3/orders"]):
        table = folder / str(number) / below
        ok(tidewater("run", "SELECT 1 AS n", "--output", table, "--output-format=delta"))
        done = tidewater("run", f"INSERT OVERWRITE DIRECTORY '{folder / str(number)}' USING parquet SELECT 5 AS n", *SPARK)
        expect(done.returncode == 2 and (table / "_delta_log").exists(), f"{below}: {said(done)}")


@case
def a_write_to_a_partition_is_not_undone_by_a_killed_replacement(folder):
    """By whatever path a partition is written, the table's interrupted replacement is finished first.

    Bug: 2147
    """
    with spark(folder) as db:
        corrections = [
            lambda table: db.attempt(f"INSERT OVERWRITE {table.name} PARTITION (day = 2) VALUES (9)"),
            lambda table: db.attempt(f"INSERT OVERWRITE DIRECTORY '{table}/day=2' USING parquet SELECT 9L AS n"),
            lambda table: db.attempt(f"INSERT INTO {table.name} PARTITION (day = 3) VALUES (9)"),
            lambda table: tidewater("run", "SELECT CAST(9 AS BIGINT) AS n", "--output", table / "day=3"),
            lambda table: db.attempt(f"INSERT OVERWRITE {table.name} VALUES (9, 2)"),
        ]
        for number, (correct, code) in enumerate(zip(corrections, [0, 0, 2, 2, 0], strict=True)):
            interrupt_a_night(db, table := create(db, f"t{number}"))
            done = correct(table)
            db.run(f"{DYNAMIC}INSERT OVERWRITE {table.name} VALUES (4, 4)")
            found = [n for _, n in days_on_disk(table)]
            expect(done.returncode == code and (9 in found) == (code == 0) and 1 not in found, f"{number}: {said(done)}, and then {found}")


@case
def a_query_sees_all_of_an_interrupted_overwrite_or_none(folder):
    """It finishes the replacement. Another user's query reads the folder only if that needs no swap.

    Bug: 2148
    """
    with spark(folder) as db:
        interrupt_a_night(db, create(db, "t"))
        done = db.attempt("SELECT n, count(*) FROM t GROUP BY n", "--format=csv")
        expect(done.stdout.split()[1:] == ["2,3"], said(done))
        for number, (swaps, wanted) in enumerate([(0, ["1", "1"]), (1, None), (2, ["2", "2"])]):
            table = create(db, f"theirs{number}")
            db.run(f"INSERT OVERWRITE {table.name} VALUES (1, 1), (1, 2)")
            killed_at_swap(folder, table / "day=1", "run", f"{DYNAMIC}INSERT OVERWRITE {table.name} VALUES (2, 1), (2, 2)", *db.flags)
            for new in sorted(folder.glob(f".tidewater-staged-*/replacing/{table.name}/day=*"))[:swaps]:
                shutil.rmtree(table / new.name)
                new.rename(table / new.name)
            os.chown(table / ".tidewater-replacing", 1234, 1234)
            before, done = days_on_disk(table), db.attempt(f"SELECT n FROM {table.name}", "--format=csv")
            found = None if "half replaced" in done.stderr else done.stdout.split()[1:]
            expect(found == wanted and days_on_disk(table) == before, f"after {swaps} swaps: {found}, {said(done)}")


@case
def a_query_does_not_undo_a_correction_by_hand(folder):
    """It finishes no replacement whose partitions another program has changed since. Nor does the clean-up of another export."""
    with spark(folder) as db:
        for day in 1, 2, 3:
            interrupt_a_night(db, table := create(db, f"t{day}"))
            shutil.rmtree(table / f"day={day}", ignore_errors=True)
            parquet(table / f"day={day}/fix.parquet", n=[9])
            before, done = days_on_disk(table), db.attempt(f"SELECT * FROM {table.name}")
            export_later(folder)
            # After the first correction, none of the replacement is left.
            expect(("half replaced" in done.stderr) == (day > 1) and days_on_disk(table) == before, f"day {day}: {days_on_disk(table)}, {said(done)}")


@case
def no_write_finishes_a_replacement_over_a_correction_by_hand(folder):
    """Neither its retry nor a write to another partition does, with or without a cluster. A new request may replace them all.

    Bug: 2720
    """
    corrections = {
        "rewritten": lambda day: (shutil.rmtree(day), parquet(day / "fix.parquet", n=[9])),
        "added": lambda day: parquet(day / "fix.parquet", n=[9]),
        "deleted": shutil.rmtree,
    }

    def days(n, *numbers):
        return " UNION ALL ".join(f"SELECT {day} AS day, {n}::BIGINT AS n" for day in numbers)

    with local_cluster(folder, workers=1) as cluster:
        for name, correct in corrections.items():
            for swaps, where in (0, cluster), (1, cluster), (1, ()):
                out = folder / f"{name}-{swaps}-{len(where)}"
                flags = "--output", out, *PLAIN_BY_DAY, *where
                night = "run", days(2, 1, 2, 3), *flags, "--request-id", out.name
                ok(tidewater("run", days(1, 1, 2, 3), *flags))
                killed_at_swap(folder, out / f"day={swaps + 1}", *night)
                correct(out / "day=3")
                before = days_on_disk(out)
                for words, code in (night, 4), (("run", days(4, 4), *flags), 2), (night, 4):
                    done = tidewater(*words)
                    export_later(folder)
                    is_refused = done.returncode == code and "has been changed since" in " ".join(done.stderr.split())
                    expect(is_refused and days_on_disk(out) == before, f"{out.name}: {days_on_disk(out)}, {said(done)}")
                if swaps:
                    ok(tidewater("run", days(5, 1, 2, 3), *flags, "--request-id", f"{out.name}-again"))
                    before = [(f"day={day}", 5) for day in (1, 2, 3)]
                else:
                    shutil.rmtree(out / ".tidewater-replacing")
                done = tidewater(*night)
                expect(days_on_disk(out) == before, f"{out.name}, in the end: {days_on_disk(out)}, {said(done)}")


@case
def a_folder_with_a_relative_link_is_rewritten_from_itself(folder):
    """The link leads nowhere once the old folder has been moved aside, which is no change by another writer.

    Bug: 2723
    """
    parquet(folder / "cold/day=1/a.parquet", n=[1])
    parquet(folder / "cold/b.parquet", n=[1])
    parquet(folder / "t/day=2/a.parquet", n=[2])
    (folder / "t/day=1").symlink_to("../cold/day=1")
    (folder / "t/day=2/b.parquet").symlink_to("../../cold/b.parquet")
    with spark(folder) as db:
        create(db, "t")
        done = db.attempt("INSERT OVERWRITE t SELECT n + 10, day FROM t")
    found = [n for name in ("t", "cold") for _, n in days_on_disk(folder / name)]
    expect(done.returncode == 0 and found == [11, 11, 12, 1], f"{found}, {said(done)}")


@case
def an_overwrite_replaces_only_a_link(folder):
    """The files that a linked partition, table or directory leads to stay.

    Bug: 2149
    """
    parquet(folder / "real/day=1/a.parquet", n=[5])
    (folder / "trial").mkdir()
    for link, target in ("trial/day=1", "../real/day=1"), ("whole", "real"), ("latest", "real/day=1"):
        (folder / link).symlink_to(target)
    with spark(folder) as db:
        create(db, "trial")
        create(db, "whole")
        db.run("INSERT OVERWRITE trial PARTITION (day = 1) SELECT n + 1 FROM trial")
        db.run("INSERT OVERWRITE whole VALUES (7, 1)")
        db.run(f"INSERT OVERWRITE DIRECTORY '{folder}/latest/' USING csv SELECT 8")
    found = [n for name in ("real", "trial", "whole") for _, n in days_on_disk(folder / name)], next(folder.glob("latest/*.csv")).read_text()
    expect(found == ([5, 6, 7], "8\n"), f"got {found}")


@case
def an_overwritten_folder_keeps_its_group(folder):
    """Its readers are not shut out, whatever the format of its files.

    Bug: 2155
    """
    for kind in "parquet", "csv":
        parquet(folder / kind / "old.parquet", n=[1])
        os.chown(folder / kind, -1, 1234)
        (folder / kind).chmod(0o2750)
        ok(tidewater("run", f"INSERT OVERWRITE DIRECTORY '{folder / kind}' USING {kind} SELECT 1 AS n", *SPARK))
        found = (folder / kind).stat().st_mode & 0o7777, {path.stat().st_gid for path in (folder / kind, *(folder / kind).glob("part-*"))}
        expect(found == (0o2750, {1234}), f"{kind}: got {found}")


@case
def an_overwrite_that_is_interrupted_at_any_step_leaves_the_old_files_or_the_new(folder):
    """A whole folder is exchanged in one step, also as text, and the exit code tells which files it has."""
    for kind in "parquet", "csv":
        def overwrite(n, *prefix, kind=kind):
            words = *prefix, options.binary, "run", f"INSERT OVERWRITE DIRECTORY '{folder / kind}' USING {kind} SELECT {n} AS n", *SPARK
            return subprocess.run(list(map(str, words)), capture_output=True).returncode

        for call, fault in ("fsync", "signal=KILL"), ("renameat2", "signal=KILL"), ("fsync", "error=EIO"), ("renameat2", "error=EIO"):
            for step in range(1, 100):
                assert overwrite(1) == 0
                [old] = (folder / kind).glob("part-*")
                code = overwrite(2, "strace", "-f", "-b", "execve", "-o", "/dev/null", "-e", f"inject={call}:{fault}:when={step}+")
                [found] = (folder / kind).glob("part-*")
                expect((found == old) == (code != 0) or code in (4, -9), f"{fault} at {call} {step}: exit code {code}")
                expect(found == old or kind == "parquet" or found.read_text() == "2\n", f"{fault} at {call} {step}: the text is cut short")
                if code == 0:
                    break


@case
def overwrites_leave_only_one_receipt_beside_those_of_requests(folder):
    """Each overwrite copies the folder's receipts."""
    with spark(folder) as db:
        table = create(db, "t")
        request = "run", "SELECT 7::BIGINT AS n, 7 AS day", "--output", table, *PLAIN_BY_DAY, "--request-id", "night"
        ok(tidewater(*request))
        receipts = []
        for n in range(3):
            db.run(f"INSERT OVERWRITE t VALUES ({n}, 1)")
            receipts.append(sorted(path.name for path in table.glob(".tidewater-*")))
        expect(all(len(it) == 2 and receipts.count(it) == 1 for it in receipts), f"the receipts were {receipts}")
        ok(tidewater(*request))
        assert days_on_disk(table) == [("day=1", 2)]


@case
def an_overwrite_of_a_partition_says_that_its_table_was_overwritten_meanwhile(folder):
    """Its staged rows go with the old folder. It publishes nothing, and names the cause.

    Bug: 3803
    """
    with spark(folder) as db:
        table = create(db, "t")
        db.run("INSERT OVERWRITE t VALUES (1, 1)")
        words = "run", "INSERT OVERWRITE t PARTITION (day = 1) VALUES (2)", "--report", folder / "report.json", *db.flags
        with stopped_at(folder / "trace", None, "fsync", *words) as client:
            assert list(table.glob(".tidewater-staged-*"))
            db.run("INSERT OVERWRITE t VALUES (3, 1)")
        assert (client.returncode, days_on_disk(table)) == (1, [("day=1", 3)])
        report = (folder / "report.json").read_text()
        expect(f"another writer has overwritten or removed {table}" in report, report)


if __name__ == "__main__":
    main()
