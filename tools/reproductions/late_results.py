"""Results that reach their output after other writers have been there."""

import fcntl
import json
import os
import shutil
import subprocess
import time
import uuid

import deltalake
from fixtures.retrying import BY_DAY, PLAIN_BY_DAY, killed_at, last_line, rows, run
from fixtures.services import SLOW, slow_input
from harness import case, expect, local_cluster, main, ok, options, released, tidewater, wait

FORMATS = "parquet", "delta"
DELTA = "--output-format", "delta"
# The tasks of a job write so many rows straight to its output.
LARGE = "SELECT 1 AS day, '{}' AS v, pad FROM 'many'"


def day_one(value):
    return f"SELECT 1 AS day, '{value}' AS v"


def values(folder, output):
    return rows(folder, f"SELECT DISTINCT v FROM '{output}'")


def undelivered(folder, cluster, sql, *flags):
    """Kills the client of an export while it stages the rows of its job, and returns the job's id."""
    request = f"--request-id={uuid.uuid4()}"
    assert killed_at(folder, "fsync", 1, sql, *flags, request, *cluster)
    return json.loads(ok(tidewater("job", "show", request, "--json", *cluster)).stdout)["id"]


def state_of(job, cluster):
    return json.loads(ok(tidewater("job", "show", job, "--json", *cluster)).stdout)["job_state"]


def deliver(folder, cluster, job, *flags):
    return tidewater("job", "wait", job, *flags, *cluster, cwd=folder)


@case
def a_large_replacement_follows_a_small_one(folder):
    """A job whose tasks write its output replaces the partition of an earlier request.

    Bug: 930
    """
    ok(run(folder, "SELECT md5(CAST(i AS VARCHAR)) AS pad FROM generate_series(1, 2000000) AS g(i)", "--output", "many"))
    with local_cluster(folder, workers=1) as cluster:
        for kind in FORMATS:
            flags = "--output", kind, "--output-format", kind, *BY_DAY, *cluster
            ok(run(folder, f"{LARGE.format('small')} LIMIT 1", *flags, "--request-id", kind))
            done = run(folder, LARGE.format("large"), *flags)
            expect((done.returncode, values(folder, kind)) == (0, ["large"]), f"{kind}: {last_line(done)}")


@case
def a_tiny_save_replaces_its_partition(folder):
    """A statement that runs in the client, and that both saves and exports, is not taken for a late one.

    Bug: 931
    """
    with local_cluster(folder) as cluster:
        flags = "--output", "out", *PLAIN_BY_DAY, *cluster
        ok(run(folder, day_one("old"), *flags, "--request-id", "old"))
        done = run(folder, day_one("new"), *flags, "--save", "t")
        expect((done.returncode, values(folder, "out")) == (0, ["new"]), last_line(done))


@case
def a_late_result_is_not_dropped_for_a_rewrite_of_older_rows(folder):
    """A delivery does not exit with 0 and leave out its rows, if the later replacement was computed from the table.

    Bug: 932
    """
    with local_cluster(folder) as cluster:
        flags = "--output", "out", *DELTA, *BY_DAY
        ok(run(folder, day_one("old"), *flags))
        job = undelivered(folder, cluster, day_one("new"), *flags)
        ok(run(folder, "SELECT day, upper(v) AS v FROM 'out'", *flags, *cluster, "--request-id", "upper"))
        found = deliver(folder, cluster, job, *flags).returncode, values(folder, "out")
        expect(found == (1, ["OLD"]), f"expected a refusal, and got {found}")


@case
def a_late_result_does_not_undo_a_later_delete(folder):
    """A partition that was deleted after a job began is not filled by that job. One that was deleted before it is.

    Bug: 933
    """
    with local_cluster(folder) as cluster:
        def after(name, before, later):
            flags = "--output", name, *DELTA, *BY_DAY
            ok(run(folder, "SELECT * FROM (VALUES (1, 'a'), (2, 'b'), (3, 'c')) AS t(day, v)", *flags))
            ok(run(folder, f"DELETE FROM t WHERE day = {before}", "--table", f"t={name}"))
            job = undelivered(folder, cluster, day_one("late"), *flags)
            ok(run(folder, f"DELETE FROM t WHERE day = {later}", "--table", f"t={name}"))
            return deliver(folder, cluster, job, *flags).returncode, values(folder, name)

        assert after("control", 1, 2) == (0, ["c", "late"])
        found = after("out", 2, 1)
        expect(found == (1, ["c"]), f"expected a refusal, and got {found}")


@case
def a_late_job_of_the_last_release_spares_newer_rows(folder):
    """A job that a client of 0.3.0 submitted fills a new output, and replaces no rows.

    Bug: 934
    """
    jobs = {}
    with local_cluster(folder, binary=released("0.3.0")) as cluster:
        for name in "control", "out":
            jobs[name] = subprocess.check_output([released("0.3.0"), "run", day_one("late"), "--detach", *cluster], text=True).strip()
            ok(tidewater("job", "wait", jobs[name], *cluster, binary=released("0.3.0")))
    with local_cluster(folder) as cluster:
        ok(tidewater("cluster", "finalize", *cluster))

        def after(name, is_corrected):
            flags = "--output", name, *PLAIN_BY_DAY
            if is_corrected:
                ok(run(folder, day_one("corrected"), *flags))
            return deliver(folder, cluster, jobs[name], *flags).returncode, values(folder, name)

        assert after("control", False) == (0, ["late"])
        found = after("out", True)
        expect(found == (1, ["corrected"]), f"expected a refusal, and got {found}")


@case
def no_order_of_old_requests_refills_an_emptied_output(folder):
    """So an older request cannot pass a later one there, on a cluster that knows both, or one, or without any.

    Bug: 935, 1110, 1115, 1116, 1500
    """
    with local_cluster(folder, workers=1) as cluster:
        for kind in FORMATS:
            def request(name, *place, kind=kind):
                flags = "--output", kind, "--output-format", kind, *BY_DAY, "--request-id", f"{kind}-{name}"
                return run(folder, day_one(name), *flags, *place)

            ok(request("night"))
            ok(request("correction", *cluster))
            for child in (folder / kind).glob("[!.]*"):
                shutil.rmtree(child)
            for wanted in [], ["new"]:
                codes = {request(name, *place).returncode for place in (cluster, ()) for name in ("night", "correction", "night")}
                found = codes, values(folder, kind) if list((folder / kind).rglob("*.parquet")) else []
                expect(found == ({4}, wanted), f"{kind}: expected refusals, and got {found}")
                ok(request("new", *cluster))


@case
def an_export_through_a_link_that_moves_stays_in_one_table(folder):
    """The files of a Delta export are in the table that lists them, although the link in its path was changed meanwhile.

    Bug: 936
    """
    for name in "blue", "green":
        ok(run(folder, day_one(name), "--output", name, *DELTA))
    (folder / "current").symlink_to("blue")
    script = f"SELECT i FROM generate_series(1, 100000) AS g(i); {day_one('new')}"
    with subprocess.Popen([options.binary, "run", script, "--output", "current", "--events"], cwd=folder, stdout=subprocess.PIPE) as client:
        # The first statement's rows fill the pipe, so the second waits.
        assert client.stdout.read(1)
        (folder / "current").unlink()
        (folder / "current").symlink_to("green")
        client.stdout.read()
    assert client.returncode == 0
    done = run(folder, "SELECT string_agg(v, ' ' ORDER BY v) FROM 'blue'")
    expect("blue new" in done.stdout and values(folder, "green") == ["green"], last_line(done))


@case
def a_script_exports_to_a_table_that_it_has_changed(folder):
    """A script's own DELETE is no conflict for its last statement, which appends or replaces what the script has read.

    Bug: 938
    """
    for name, mode in ("append", ()), ("replace", ("--replace-partitions",)):
        ok(run(folder, day_one("old"), "--output", name, *DELTA, "--partition-by", "day"))
        script = "CREATE TEMPORARY TABLE kept AS SELECT * FROM t; DELETE FROM t WHERE day = 1; SELECT day, upper(v) AS v FROM kept"
        with local_cluster(folder / name.upper(), workers=1) as cluster:
            done = run(folder, script, "--table", f"t={name}", "--output", name, *mode, *cluster)
        expect((done.returncode, values(folder, name)) == (0, ["OLD"]), f"{name}: {last_line(done)}")


@case
def a_late_result_does_not_undo_a_later_restore(folder):
    """A job that is delivered late does not replace a partition that a RESTORE has written since.

    Bug: 1088
    """
    restores = {
        "theirs": lambda: deltalake.DeltaTable(folder / "theirs").restore(0),
        "ours": lambda: ok(run(folder, "RESTORE t VERSION AS OF 0", "--table", "t=ours")),
    }
    with local_cluster(folder, workers=1) as cluster:
        for output, restore in restores.items():
            flags = "--output", output, *DELTA, *BY_DAY
            for value in "good", "bad":
                ok(run(folder, day_one(value), *flags))
            job = undelivered(folder, cluster, day_one("late"), *flags)
            restore()
            found = deliver(folder, cluster, job, *flags).returncode, values(folder, output)
            expect(found == (1, ["good"]), f"{output}: expected a refusal, and got {found}")


@case
def a_late_result_spares_older_rows_that_were_moved_in(folder):
    """A correction that was made before the job, and put in place after it, is not replaced, however it was put there.

    Bug: 1500
    """
    def file_in(partition):
        return next(partition.glob("*.parquet"))

    def move_folder(new, old):
        shutil.rmtree(old)
        new.rename(old)

    moves = {
        "control": lambda new, old: None,
        "tiny": lambda new, old: None,
        "file": lambda new, old: file_in(new).rename(file_in(old)),
        "copy": lambda new, old: shutil.copy2(file_in(new), file_in(old)),
        "partition": move_folder,
        "month": lambda new, old: move_folder(new.parent, old.parent),
        "table": lambda new, old: move_folder(new.parents[1], old.parents[1]),
    }
    with local_cluster(folder, workers=1) as cluster:
        for name, move in moves.items():
            flags = "--output-format", "parquet", "--partition-by=month", "--partition-by=day", "--replace-partitions"
            for value, output in ("old", name), ("fix", f"{name}-fix"):
                place = () if name == "tiny" else (*cluster, "--request-id", output)
                ok(run(folder, f"{day_one(value)}, 1 AS month", "--output", output, *flags, *place))
            job = undelivered(folder, cluster, f"{day_one('late')}, 1 AS month", "--output", name, *flags)
            move(folder / f"{name}-fix/month=1/day=1", folder / f"{name}/month=1/day=1")
            ok(run(folder, "SELECT 2 AS day, 'fix' AS v, 1 AS month", "--output", name, *flags))
            found = deliver(folder, cluster, job, "--output", name, *flags).returncode, sorted(values(folder, name))
            expect(found == ((0, ["fix", "late"]) if name in ("control", "tiny") else (1, ["fix"])), f"{name}: got {found}")


@case
def a_late_result_does_not_undo_a_rollback(folder):
    """A partition that was set aside, and put back after a job began, is not replaced by that job."""
    with local_cluster(folder, workers=1) as cluster:
        flags = "--output", "out", *PLAIN_BY_DAY
        ok(run(folder, day_one("good"), *flags, *cluster, "--request-id=good"))
        (folder / "out/day=1").rename(folder / "kept")
        ok(run(folder, day_one("bad"), *flags, *cluster, "--request-id=bad"))
        job = undelivered(folder, cluster, day_one("late"), *flags)
        time.sleep(0.5)
        shutil.rmtree(folder / "out/day=1")
        (folder / "kept").rename(folder / "out/day=1")
        found = deliver(folder, cluster, job, *flags).returncode, values(folder, "out")
    expect(found == (1, ["good"]), f"expected a refusal, and got {found}")


@case
def a_late_result_does_not_undo_a_rollback_of_a_whole_table(folder):
    """A table that came to its path after a job began is not replaced by that job, however it came and whatever was exported since."""
    def swap(path, kept):
        path.rename(path.with_name("_bad"))
        kept.rename(path)

    def copy_back(path, kept):
        shutil.rmtree(path)
        shutil.copytree(kept, path, copy_function=shutil.copy)

    def switch(link, kept):
        link.unlink()
        link.symlink_to(kept)

    rollbacks = [(kind, moved, swap) for kind in FORMATS for moved in ("a/b/out", "a/b", "a")]
    rollbacks += [(kind, moved, switch) for kind in FORMATS for moved in ("a/b/out", "a")]
    rollbacks += [("parquet", "a/b/out/month=1", swap), ("delta", "a/b/out", copy_back), ("delta", "a/b/out/_delta_log", copy_back)]
    wrong = []
    with local_cluster(folder, workers=1) as cluster:
        for number, (kind, moved, roll_back) in enumerate(rollbacks):
            path, kept, output = folder / f"{number}/{moved}", folder / f"{number}-kept", f"{number}/a/b/out"
            flags = "--output", output, "--output-format", kind, "--partition-by=month", *BY_DAY
            ok(run(folder, f"{day_one('good')}, 1 AS month", *flags, *cluster, f"--request-id=good-{number}"))
            path.rename(kept)
            if roll_back is switch:
                path.with_name("_bad").mkdir()
                path.symlink_to("_bad")
            bad = f"{day_one('bad')}, 1 AS month", *flags, *cluster, f"--request-id=bad-{number}"
            ok(run(folder, *bad))
            # The first delivery must not hide the rollback from the second.
            jobs = [undelivered(folder, cluster, f"{day_one('late')}, 1 AS month", *flags) for _ in range(2)]
            roll_back(path, kept)
            ok(run(folder, "SELECT 2 AS day, 'good' AS v, 1 AS month", *flags))
            attempts = [deliver(folder, cluster, job, *flags) for job in jobs]
            run(folder, *bad)
            found = ["may be newer" in it.stderr and it.returncode for it in attempts], values(folder, output)
            if found != ([1, 1], ["good"]):
                wrong.append(f"{kind}, {roll_back.__name__} of {moved}: {found}")
    expect(not wrong, f"expected refusals, and got {wrong}")


@case
def a_late_result_reaches_a_table_whose_surroundings_have_changed(folder):
    """New neighbours, other partitions, and a move or a switch before the job are no rollback."""
    with local_cluster(folder, workers=1) as cluster:
        for kind in FORMATS:
            def flags(output, kind=kind):
                return "--output", f"{kind}/link/b/{output}", "--output-format", kind, *BY_DAY

            top = folder / kind
            (top / "first/b").mkdir(parents=True)
            (top / "link").symlink_to("first")
            ok(run(folder, day_one("old"), *flags("out"), *cluster, f"--request-id={kind}"))
            (top / "first").rename(top / "a")
            (top / "link").unlink()
            (top / "link").symlink_to("a")
            job = undelivered(folder, cluster, day_one("late"), *flags("out"))
            for place in top, top / "a", top / "a/b", top / "a/b/out":
                (place / "_new").mkdir()
            ok(run(folder, "SELECT 2 AS day, 'other' AS v", *flags("out")))
            ok(deliver(folder, cluster, job, *flags("new")))
            ok(deliver(folder, cluster, job, *flags("out")))
            found = values(folder, f"{kind}/a/b/out"), values(folder, f"{kind}/a/b/new")
            expect(found == (["late", "other"], ["late"]), f"{kind}: got {found}")


@case
def a_retry_goes_through_a_link_that_was_made_again(folder):
    """A new link to the same table, as a new container makes, is no rollback."""
    ok(run(folder, day_one("old"), "--output", "out", *PLAIN_BY_DAY))
    (folder / "link").symlink_to("out")
    with local_cluster(folder, workers=1) as cluster:
        request = day_one("new"), "--output", "link", *PLAIN_BY_DAY, *cluster, "--request-id=new"
        # The first attempt cannot publish while the table is locked.
        lock = os.open(folder / "out", os.O_RDONLY)
        fcntl.flock(lock, fcntl.LOCK_EX)
        with subprocess.Popen([options.binary, "run", *request], cwd=folder, stderr=subprocess.DEVNULL) as client:
            wait(lambda: '"succeeded"' in tidewater("job", "show", "--request-id=new", "--json", *cluster).stdout, "the job to end", 120)
            client.kill()
        os.close(lock)
        (folder / "link").unlink()
        (folder / "link").symlink_to("out")
        done = run(folder, *request)
    expect((done.returncode, values(folder, "out")) == (0, ["new"]), last_line(done))


@case
def a_request_that_starts_again_spares_a_later_requests_partition(folder):
    """The retry of a request whose job failed for a touched input keeps its place before the requests that came meanwhile."""
    (folder / "t").mkdir()
    path = slow_input(folder / "t/slow.csv", 1)
    for number in range(10_000):
        (folder / f"t/a{number}.csv").write_text("k,n\n")
    with local_cluster(folder, workers=1) as cluster:
        def states():
            return {job["job_state"] for job in json.loads(ok(tidewater("job", "list", "--json", *cluster)).stdout)}

        flags = "--output", "out", *PLAIN_BY_DAY, *cluster
        night = f"{day_one('night')} FROM ({SLOW}) WHERE n > 0", "--table=t=t", "--split-size=1MiB", *flags, "--request-id=night"
        with subprocess.Popen([options.binary, "run", *night], cwd=folder, stderr=subprocess.DEVNULL) as client:
            wait(lambda: "running" in states(), "the job to run", 300)
            client.kill()
        path.chmod(0o664)
        wait(lambda: "running" not in states(), "the job to end", 300)
        assert states() == {"failed"}
        ok(run(folder, day_one("correction"), *flags, "--request-id=correction"))
        done = run(folder, *night)
        expect(values(folder, "out") == ["correction"], f"the retry erased the correction: {last_line(done)}")
        assert "may be newer" in done.stderr, done.stderr


if __name__ == "__main__":
    main()
