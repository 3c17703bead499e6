"""Retries and `job wait`, which publish a request once, and only if its partitions are as it first saw them."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess

from fixtures.changing import parquet, said
from fixtures.retrying import BY_DAY, PLAIN_BY_DAY, killed_at, rows, run
from fixtures.services import s3
from harness import case, expect, local_cluster, main, ok, options, released, tidewater, wait
from output import stopped_at

FORMATS = "parquet", "delta"
STEPS = "mkdir", "fsync", "rename", "renameat", "renameat2", "linkat", "flock", "unlinkat"


class Output:
    """A table of days with two folders above it, and requests that replace its days."""

    def __init__(self, folder, cluster, kind, name):
        self.folder, self.cluster, self.kind, self.name = folder, cluster, kind, f"{kind}-{name}"
        self.path = folder / self.name / "above/out"

    def request(self, value, *days):
        sql = " UNION ALL ".join(f"SELECT {day} AS day, '{value}' AS v" for day in days or [1])
        return sql, "--output", self.path, "--output-format", self.kind, *BY_DAY, *self.cluster, f"--request-id={self.name}-{value}"

    def attempt(self, value, *days):
        return run(self.folder, *self.request(value, *days))

    def write(self, value, *days):
        ok(self.attempt(value, *days))

    def begin(self, value, *days):
        """Kills a request's client while it stages the rows of its job."""
        assert killed_at(self.folder, "fsync", 1, *self.request(value, *days))

    def rows(self):
        return rows(self.folder, f"SELECT day, v FROM '{self.path}'")

    def commits(self):
        return sorted(self.path.glob("_delta_log/*.json"))


def copy_back(path, kept):
    shutil.rmtree(path)
    shutil.copytree(kept, path)


@case
def a_late_delivery_undoes_no_rollback(folder):
    """However a table was rolled back after the request began, and whatever has happened to its folders since.

    Bug: 1900
    """
    def moved_back(out, kept):
        out.path.rename(out.path.with_name("bad"))
        kept.rename(out.path)
        for place in out.path, out.path.parent:
            (place / "_entry").mkdir()

    def mounted(out, kept):
        subprocess.run(["mount", "--bind", kept.parent, out.path.parent], check=True)
        mounts.callback(subprocess.run, ["umount", out.path.parent], check=True)

    def linked(out, kept):
        shutil.rmtree(out.path)
        out.path.symlink_to(kept)

    def overwritten_in_place(out, kept):
        file = next(out.path.glob("day=1/*.parquet"))
        before = file.stat()
        file.write_bytes(next(kept.glob("day=1/*.parquet")).read_bytes())
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
        assert file.stat().st_size == before.st_size

    def log_cut(out, _):
        out.commits()[-1].unlink()

    def log_cut_and_continued(out, _):
        out.commits()[-1].unlink()
        out.write("other", 3)

    def restored(out, _):
        ok(run(folder, "RESTORE t VERSION AS OF 0", f"--table=t={out.path}"))

    common = moved_back, mounted, linked, lambda out, kept: copy_back(out.path, kept)
    rollbacks = {
        "parquet": [*common, overwritten_in_place, lambda out, kept: copy_back(out.path / "day=1", kept / "day=1")],
        "delta": [*common, log_cut, log_cut_and_continued, restored],
    }
    with local_cluster(folder, workers=1) as cluster, contextlib.ExitStack() as mounts:
        for kind in FORMATS:
            for number, roll_back in enumerate(rollbacks[kind]):
                out = Output(folder, cluster, kind, number)
                out.write("yes")
                kept = shutil.copytree(out.path, folder / out.name / "kept/out")
                out.write("bad")
                out.begin("late")
                roll_back(out, kept)
                done = tidewater("job", "wait", f"--request-id={out.name}-late", "--output", out.path, *BY_DAY, *cluster) if number % 2 else out.attempt("late")
                expect(done.returncode == 1 and "may be newer" in done.stderr and out.rows()[0] == "1,yes", f"{out.name}: {out.rows()}, {said(done)}")


@case
def a_late_delivery_to_s3_undoes_no_rollback(folder):
    """Copied objects and an unreadable commit hide no change.

    Bug: 1900, 2055
    """
    with s3(folder) as proxy, local_cluster(folder, workers=1, env=dict(os.environ)) as cluster:
        def refuse(is_refused):
            class Refusing(healthy):
                def forward(self):
                    self.send_error(403) if is_refused(self.command, self.path) else super().forward()

                do_GET = do_POST = do_PUT = forward

            proxy.server.RequestHandlerClass = Refusing

        healthy = proxy.server.RequestHandlerClass
        for name, wanted in ("control", "1,late"), ("copied", "1,good"), ("unreadable", "1,good"):
            out, on_disk = Output(folder, cluster, "delta", name), folder / f"s3/lake/{name}"
            out.path = f"s3://lake/{name}"
            table = f"--table=t={out.path}#format=delta"
            ok(run(folder, "CREATE TABLE t PARTITIONED BY (day) TBLPROPERTIES ('delta.checkpointInterval' = '1') AS SELECT 1 AS day, 'good' AS v", table))
            kept = shutil.copytree(on_disk, folder / name)
            out.write("bad")
            refuse(lambda method, _: method == "PUT")
            assert out.attempt("late").returncode == 4
            refuse(lambda *_: False)
            if name == "copied":
                copy_back(on_disk, kept)
            elif name == "unreadable":
                ok(run(folder, "RESTORE t TO VERSION AS OF 0; COMMENT ON TABLE t IS 'restored'; COMMENT ON TABLE t IS 'checked'", table))
                refuse(lambda _, path: f"/_delta_log/{2:020}.json" in path)
            done = out.attempt("late")
            refuse(lambda *_: False)
            expect(out.rows() == [wanted] and (done.returncode == 0) == (name == "control"), f"{name}: {out.rows()}, {said(done)}")


@case
def a_late_delivery_minds_only_its_own_partitions(folder):
    """Rights, owners, file times, neighbours and other partitions are no conflict.

    Bug: 1930
    """
    with local_cluster(folder, workers=1) as cluster:
        for kind in FORMATS:
            out = Output(folder, cluster, kind, "t")
            out.write("old", 1, 2)
            out.begin("late", 1, 3)
            out.write("other", 2, 4)
            ok(run(folder, "SELECT 1 AS n", "--output", out.path.with_name("neighbour")))
            out.path.parent.rename(folder / "aside")
            (folder / "aside").rename(out.path.parent)
            for path in folder / out.name, *(folder / out.name).rglob("*"):
                path.chmod(path.stat().st_mode | 0o020)
                os.chown(path, -1, 1234)
                os.utime(path, (4e9, 4e9))
            done = out.attempt("late", 1, 3)
            expect((done.returncode, out.rows()) == (0, ["1,late", "2,other", "3,late", "4,other"]), f"{kind}: {out.rows()}, {said(done)}")


@case
def a_late_delivery_with_one_changed_partition_writes_none(folder):
    """It spares a later request's rows and an append, also in a partition that did not exist when it began."""
    with local_cluster(folder, workers=1) as cluster:
        for kind in FORMATS:
            for day in 2, 3:
                out = Output(folder, cluster, kind, day)
                out.write("old", 1, 2)
                out.begin("late", 1, 2, 3)
                if (kind, day) == ("delta", 2):
                    ok(run(folder, "SELECT 2 AS day, 'added' AS v", "--output", out.path))
                else:
                    out.write("later", day)
                before, done = out.rows(), out.attempt("late", 1, 2, 3)
                expect((done.returncode, out.rows()) == (1, before), f"{out.name}: {out.rows()}, {said(done)}")


@case
def a_late_delivery_does_not_refill_a_partition_that_was_deleted(folder):
    """That holds whether the request named its output at once or only later.

    Bug: 2052
    """
    with local_cluster(folder, workers=1) as cluster:
        for kind in FORMATS:
            for is_named in True, False:
                out = Output(folder, cluster, kind, is_named)
                out.write("old", 1, 2)
                if is_named:
                    out.begin("late")
                else:
                    ok(run(folder, out.request("late")[0], *out.request("late")[-3:], "--detach"))
                if kind == "delta":
                    ok(run(folder, "DELETE FROM t WHERE day = 1", f"--table=t={out.path}"))
                else:
                    shutil.rmtree(out.path / "day=1")
                done = out.attempt("late")
                expect((done.returncode, out.rows()) == (1, ["2,old"]), f"{out.name}: {out.rows()}, {said(done)}")


@case
def an_output_that_is_named_later_only_gains_partitions(folder):
    """The result of a detached job creates an output, or adds a partition that it never had. It replaces none."""
    with local_cluster(folder, workers=1) as cluster:
        for kind in FORMATS:
            out = Output(folder, cluster, kind, "t")
            for value, day, code in ("first", 1, 0), ("second", 2, 0), ("third", 1, 1):
                sql, *flags = out.request(value, day)
                ok(run(folder, sql, *flags[-3:], "--detach"))
                done = tidewater("job", "wait", *flags)
                expect(done.returncode == code, f"{kind}, {value}: {said(done)}")
            expect(out.rows() == ["1,first", "2,second"], f"{kind}: {out.rows()}")


@case
def a_request_that_was_killed_before_its_last_job_spares_a_correction(folder):
    """What the request first saw is recorded before its first job."""
    with local_cluster(folder, workers=1) as cluster:
        for kind in FORMATS:
            for day, wanted in (1, (1, ["1,fix"])), (2, (0, ["1,late", "2,fix"])):
                out = Output(folder, cluster, kind, day)
                out.write("old")
                sql, *flags = out.request("late")
                slow = f"{sql} LIMIT (SELECT count(DISTINCT md5(CAST(i AS VARCHAR))) FROM generate_series(1, 3000000) AS g(i))"

                def states():
                    return {job["job_state"] for job in json.loads(ok(tidewater("job", "list", "--json", *cluster)).stdout)}

                with subprocess.Popen(list(map(str, [options.binary, "run", slow, *flags])), stderr=subprocess.DEVNULL) as client:
                    wait(lambda: "running" in states(), "the first job")
                    client.kill()
                out.write("fix", day)
                done = run(folder, slow, *flags)
                assert "accepted before" not in done.stderr, "the client was killed too late"
                expect((done.returncode, out.rows()) == wanted, f"{out.name}: {out.rows()}, {said(done)}")


def kill_at_every_step(folder, kind, prepare, days=(1, 2), mode=BY_DAY):
    """Kills a request before each of its changes to a folder, and its first retry at the same step. Yields the output and the request."""
    with local_cluster(folder, workers=1) as cluster:
        kills = 0
        for call in STEPS:
            for step in range(1, 100):
                prepare(out := Output(folder, cluster, kind, f"{call}-{step}"))
                request = [word for word in out.request("new", *days) if word not in BY_DAY or word in mode]
                if not killed_at(folder, call, step, *request):
                    break
                kills += 1
                if step % 2:
                    killed_at(folder, call, step, *request)
                yield out, request
        assert kills >= 10, kills


def kill_after_publishing(folder, kind):
    """Each thread counts its own calls, so `kill_at_every_step` may never get this far."""
    (folder := folder / "published").mkdir()
    with local_cluster(folder, workers=1) as cluster:
        out = Output(folder, cluster, kind, "published")
        synced = out.path / "_delta_log" if kind == "delta" else out.path.parent

        def stops():
            return re.findall(r"^(\d+) +--- SIGSTOP \{(?s:.*?)^\1 +--- stopped by SIGSTOP", (folder / "trace").read_text(), re.M)

        with stopped_at(folder / "trace", synced, "fsync", "run", *out.request("new", 1, 2), nth="1+"):
            for seen in itertools.count():
                pid = int(wait(lambda seen=seen: stops()[seen:], "the client to stop")[0])
                if out.commits() or list(out.path.glob("day=*")):
                    os.kill(pid, signal.SIGKILL)
                    break
                os.kill(pid, signal.SIGCONT)
        yield out, out.request("new", 1, 2)


def expect_one_write_after_every_kill(folder, kind, prepare, wanted, **more):
    for out, request in kill_at_every_step(folder, kind, prepare, **more):
        done = run(folder, *request)
        expect((done.returncode, out.rows()) == (0, wanted), f"{out.name}: {said(done)}")


@case
def a_new_folder_is_written_once_after_a_kill_at_any_step(folder):
    """The retry confirms the write or finishes it."""
    expect_one_write_after_every_kill(folder, "parquet", lambda _: None, ["1,new", "2,new"], mode=BY_DAY[:2])


@case
def an_emptied_folder_is_filled_once_after_a_kill_at_any_step(folder):
    """A replacement that has made no swap yet is not taken for one whose partitions were deleted."""
    def emptied(out):
        out.write("old")
        shutil.rmtree(out.path / "day=1")

    for name, mode in ("exchanged", BY_DAY[:2]), ("replaced", BY_DAY):
        (folder / name).mkdir()
        expect_one_write_after_every_kill(folder / name, "parquet", emptied, ["1,new", "2,new"], mode=mode)


@case
def partitions_are_replaced_once_after_a_kill_at_any_step(folder):
    """The retry confirms the write or finishes it."""
    expect_one_write_after_every_kill(folder, "parquet", lambda out: out.write("old", 1, 3), ["1,new", "2,new", "3,old"])


@case
def a_delta_table_is_written_once_after_a_kill_at_any_step(folder):
    """The retry confirms the commit or makes it."""
    for name, mode, wanted in ("appended", BY_DAY[:2], ["1,new", "1,old", "2,new"]), ("replaced", BY_DAY, ["1,new", "2,new"]):
        (folder / name).mkdir()
        expect_one_write_after_every_kill(folder / name, "delta", lambda out: out.write("old"), wanted, mode=mode)


@case
def no_retry_publishes_again_what_was_removed_after_a_kill_at_any_step(folder):
    """If the killed attempt has published, removing the output restores just what the request first saw. Only its ticket tells."""
    for kind in FORMATS:
        (folder / kind).mkdir()
        outcomes = set()
        for out, request in itertools.chain(kill_at_every_step(folder / kind, kind, lambda _: None), kill_after_publishing(folder / kind, kind)):
            is_published = bool(out.commits() or list(out.path.glob("day=*")))
            if is_published:
                shutil.rmtree(out.path)
            done = run(folder, *request)
            outcomes.add(is_published)
            found = done.returncode, bool(out.commits() or list(out.path.glob("day=*")))
            expect(found == ((4, False) if is_published else (0, True)), f"{out.name}: {said(done)}")
        assert outcomes == {True, False}


@case
def an_attempt_that_stalls_before_it_publishes_is_overtaken(folder):
    """Its retry publishes. When it goes on, it confirms that write, and does not undo a later one."""
    with local_cluster(folder, workers=1) as cluster:
        for name in "new", "old":
            out = Output(folder, cluster, "parquet", name)
            out.path.parent.mkdir(parents=True)
            if name == "old":
                out.write("old")
            with stopped_at(folder / "trace", out.path.parent, "fsync", "run", *out.request("first")) as stalled:
                assert list(out.path.parent.glob(".tidewater-staged-*/ready")), "the client has not staged its files"
                out.write("first")
                out.write("later")
            expect((stalled.returncode, out.rows()) == (0, ["1,later"]), f"{name}: exit {stalled.returncode}, and {out.rows()}")


@case
def an_output_that_was_emptied_or_removed_needs_a_new_request_id(folder):
    """The old id is refused with exit code 4, since it has published. Another output may still get a copy."""
    with s3(folder), local_cluster(folder, workers=1, env=dict(os.environ)) as cluster:
        for kind, place, pattern in [(kind, place, pattern) for kind in FORMATS for place in ("local", "s3") for pattern in ("out", "out/[!.]*")]:
            name = f"{kind}-{place}-{len(pattern)}"
            root = folder / ("s3/lake" if place == "s3" else "") / name
            flags = "--output-format", kind, "--partition-by=day", *cluster

            def export(output, request, name=name, flags=flags, url="s3://lake" if place == "s3" else folder):
                return run(folder, "SELECT 1 AS day, 2 AS n", f"--output={url}/{name}/{output}", f"--request-id={name}-{request}", *flags)

            ok(export("out", "old"))
            for path in list(root.glob(pattern)):
                shutil.rmtree(path) if path.is_dir() else path.unlink()
            done = export("out", "old")
            expect(done.returncode == 4 and "new request id" in done.stderr and not list(root.rglob("*.parquet")), f"{name}: {said(done)}")
            ok(export("copy", "old"))
            ok(export("out", "new"))


@case
def a_refusal_for_the_state_of_an_output_leaves_the_request_id_open(folder):
    """The same request publishes once the obstacle has gone, so the refusal must not exit with 2.

    Bug: 1919
    """
    with s3(folder), local_cluster(folder, workers=1, env=dict(os.environ)) as cluster:
        for kind in FORMATS:
            for output, obstacle in (f"s3://lake/{kind}", f"s3/lake/{kind}/notes"), (kind, f"{kind}/notes"), (f"{kind}-file/out", f"{kind}-file"):
                (folder / obstacle).parent.mkdir(exist_ok=True)
                (folder / obstacle).write_text("in the way")
                request = "SELECT 1 AS n", "--output", output, "--output-format", kind, f"--request-id={output}", *cluster
                refused = run(folder, *request)
                (folder / obstacle).unlink()
                expect((refused.returncode, run(folder, *request).returncode) == (4, 0), f"{output}: {said(refused)}")


@case
def both_releases_write_safely_until_the_cluster_is_finalized(folder):
    """Each confirms the other's receipts and spares its corrections. After that, an older id is confirmed by its receipt or refused."""
    old = released("0.4.0")

    @contextlib.contextmanager
    def client(binary):
        own, options.binary = options.binary, binary
        yield
        options.binary = own

    with local_cluster(folder, workers=1, binary=old):
        pass
    with local_cluster(folder, workers=1) as cluster:
        outputs = [Output(folder, cluster, kind, "t") for kind in FORMATS]
        for out in outputs:
            for number, (first, second) in enumerate([(old, options.binary), (options.binary, old)]):
                with client(first):
                    out.write(f"done{number}")
                    out.begin(f"late{number}")
                with client(second):
                    out.write(f"fix{number}")
                for binary in first, second:
                    with client(binary):
                        out.write(f"done{number}")
                        out.attempt(f"late{number}")
                    expect(out.rows() == [f"1,fix{number}"], f"{out.name}, {binary}: {out.rows()}")
            out.begin("retried")
            out.write("retried")
            out.begin("spanning", 2)
            with client(old):
                out.begin("older")
        ok(tidewater("cluster", "finalize", *cluster))
        for out in outputs:
            codes = [out.attempt(*request).returncode for request in [("done0",), ("older",), ("spanning", 2)]]
            expect((codes, out.rows()) == ([0, 1, 0], ["1,retried", "2,spanning"]), f"{out.name}: {codes}, and {out.rows()}")


@case
def a_late_delivery_does_not_refill_a_partition_that_has_come_and_gone(folder):
    """The request first saw no such day. Another day that has come and gone makes no difference.

    Bug: 2726
    """
    with local_cluster(folder, workers=1) as cluster:
        for kind in FORMATS:
            for day, wanted in (2, (1, ["1,old"])), (3, (0, ["1,old", "2,late"])):
                out = Output(folder, cluster, kind, day)
                out.write("old", 1)
                out.begin("late", 2)
                out.write("fix", day)
                if kind == "delta":
                    ok(run(folder, f"DELETE FROM t WHERE day = {day}", f"--table=t={out.path}"))
                else:
                    shutil.rmtree(out.path / f"day={day}")
                done = out.attempt("late", 2)
                expect((done.returncode, out.rows()) == wanted, f"{out.name}: {out.rows()}, {said(done)}")


@case
def a_replacement_finishes_an_interrupted_one_of_a_folder_inside_its_table(folder):
    """It corrects the day that had been swapped, or the one that had not.

    Bug: 2725
    """
    def days(value, *numbers):
        return " UNION ALL ".join(f"SELECT {day} AS day, '{value}' AS v" for day in numbers)

    for day, wanted in (1, ["1,fix", "2,night"]), (2, ["1,night", "2,fix"]):
        out = folder / str(day)
        whole = "--output", out, "--partition-by", "month", *PLAIN_BY_DAY
        ok(run(folder, f"SELECT *, 1 AS month FROM ({days('old', 1, 2)})", *whole))
        assert killed_at(folder, "renameat2", 1, days("night", 1, 2), "--output", out / "month=1", *PLAIN_BY_DAY, path=out / "month=1/day=2")
        ok(run(folder, f"SELECT *, 1 AS month FROM ({days('fix', day)})", *whole))
        done = run(folder, f"SELECT day, v FROM '{out}' ORDER BY day", "--format=csv")
        expect(done.stdout.split()[1:] == wanted, f"{done.stdout}, {said(done)}")


@case
def a_commit_whose_table_is_moved_just_after_it_is_not_called_unmade(folder):
    """Nor does a retry publish it again, in a new table.

    Bug: 2727
    """
    with local_cluster(folder, workers=1) as cluster:
        for name, request in ("plain", ()), ("named", ("--request-id", "night")):
            out = folder / name
            flags = "--output", out, "--output-format", "delta"
            ok(run(folder, "SELECT 0 AS n", *flags))
            words, commit = ("run", "SELECT 1 AS n", *flags, *cluster, *request), out / f"_delta_log/{1:020}.json"
            with stopped_at(folder / f"{name}-trace", commit, "linkat", *words) as client:
                wait(commit.exists, "the commit")
                out.rename(folder / f"{name}-archived")
            if request:
                tidewater(*words)
            left = [it for it in out.rglob("*") if not (request and it == commit.parent)]
            expect(client.returncode in (0, 4) and not left, f"{name}: exit code {client.returncode}, {left}")


@case
def a_replacement_whose_table_is_missing_for_now_exits_with_4(folder):
    """It has no --output-format, and so may not create the table. Exit code 2 would say that the request never publishes.

    Bug: 2728
    """
    with local_cluster(folder, workers=1) as cluster:
        sql, out = "SELECT 1 AS day, 'x' AS v", folder / "out"
        night = sql, "--output", out, *BY_DAY, *cluster, "--request-id", "night"
        done = run(folder, *night)
        expect(done.returncode == 4, said(done))
        ok(run(folder, sql, "--output", out, *PLAIN_BY_DAY))
        failing = "strace", "-f", "-b", "execve", "-o", "/dev/null", "-e", "inject=renameat2:error=EIO"
        done = subprocess.run(list(map(str, [*failing, options.binary, "run", *night])), capture_output=True, text=True)
        expect(done.returncode == 4, said(done))
        ok(run(folder, *night))


@case
def a_request_publishes_once_to_a_second_output(folder):
    """A retry with another --output does not fill that again after it was removed. The request's own output can still be written.

    Bug: 2724
    """
    with local_cluster(folder, workers=1) as cluster:
        for kind in FORMATS:
            request = "SELECT 1 AS n", *cluster, "--request-id", kind, "--output-format", kind, "--output"
            first, second, third = (folder / f"{kind}-{number}" for number in range(3))
            assert killed_at(folder, "fsync", 1, *request, first)
            for _ in range(2):
                ok(run(folder, *request, second))
            shutil.rmtree(second)
            done = run(folder, *request, second)
            expect(done.returncode == 4 and not list(second.rglob("*.parquet")), f"{kind}: {said(done)}")
            for out in third, first:
                ok(run(folder, *request, out))
                assert rows(folder, f"SELECT n FROM '{out}'") == ["1"]


@case
def a_retry_writes_its_day_although_other_days_have_come(folder):
    """Each day has 300 partitions, so some of them share their bits in the set of past partitions.

    Bug: 2840
    """
    def days(first, end):
        return f"SELECT d.range AS day, p.range AS depot, 1 AS n FROM range({first}, {end}) d, range(300) p"

    with local_cluster(folder, workers=1, memory="128MiB") as cluster:
        flags = "--output", folder / "out", *PLAIN_BY_DAY, "--partition-by=depot", *cluster
        ok(run(folder, days(0, 4), *flags))
        assert killed_at(folder, "fsync", 1, days(4, 5), *flags, "--request-id=night")
        ok(run(folder, days(5, 6), *flags))
        done = run(folder, days(4, 5), *flags, "--request-id=night")
        expect(done.returncode == 0 and len(list(folder.glob("out/day=4/depot=*"))) == 300, said(done))


@case
def job_wait_does_not_write_a_removed_copy_again(folder):
    """A request publishes only once to a second output, whether `run` or `job wait` writes it or repeats it.

    Bug: 2843
    """
    with local_cluster(folder, workers=1) as cluster:
        ways = {"run": ("run", "SELECT 1 AS n"), "wait": ("job", "wait")}
        ok(tidewater(*ways["run"], "--request-id=night", "--output", folder / "own", *cluster))
        for first in ways:
            for second in ways:
                flags = "--request-id=night", "--output", (out := folder / f"{first}-{second}"), *cluster
                ok(tidewater(*ways[first], *flags))
                shutil.rmtree(out)
                done = tidewater(*ways[second], *flags)
                expect(done.returncode == 4 and not out.exists(), f"{out.name}: {said(done)}")


@case
def a_deleted_partition_is_not_refilled_among_many_new_ones(folder):
    """The other partitions cover the bits of some deleted ones in the set of past partitions.

    Bug: 2872
    """
    days = range(1, 25)
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        flags = "--output", (out := folder / "out"), *PLAIN_BY_DAY, *cluster
        ok(run(folder, "SELECT 0 AS day, 'first' AS v", *flags))
        requests = {day: (f"SELECT {day} AS day, 'stale' AS v", *flags, f"--request-id=night-{day}") for day in days}
        assert all(killed_at(folder, "fsync", 1, *request) for request in requests.values())
        ok(tidewater("run", f"SELECT range AS day, 'new' AS v FROM range(1, {days.stop + 4000})", *flags, timeout=600))
        for day in days:
            shutil.rmtree(out / f"day={day}")
        for day, request in requests.items():
            done = run(folder, *request)
            expect(done.returncode == 1 and not (out / f"day={day}").exists(), f"day {day}: {said(done)}")


@case
def a_first_commit_whose_table_is_moved_just_after_it_is_not_called_unmade(folder):
    """It has no UUID that the client could miss.

    Bug: 2727
    """
    out = folder / "out"
    commit = out / f"_delta_log/{0:020}.json"
    words = "run", "SELECT 1 AS n", "--output", out, "--output-format", "delta"
    with stopped_at(folder / "trace", commit, "linkat", *words) as client:
        wait(commit.exists, "the commit")
        out.rename(folder / "archived")
    expect(client.returncode in (0, 4), f"the exit code was {client.returncode}")


@case
def a_retry_without_a_cluster_spares_the_correction_of_a_swapped_partition(folder):
    """The first attempt was killed between its swaps. A new request may then replace the partition.

    Bug: 2720
    """
    def days(value):
        return f"SELECT range AS day, '{value}' AS v FROM range(3)"

    for name, first_day, is_rewritten in ("rewritten", 0, True), ("deleted", 0, False), ("new", 2, False):
        flags = "--output", (out := folder / name), *PLAIN_BY_DAY
        ok(run(folder, f"{days('old')} WHERE range >= {first_day}", *flags))
        night = days("night"), *flags, "--request-id", "night"
        assert killed_at(folder, "renameat2", 1, *night, path=out / "day=2")
        shutil.rmtree(out / "day=1")
        fixes = [out / "day=1/fix.parquet"] * is_rewritten
        for fix in fixes:
            parquet(fix, v=["fix"])
        done = run(folder, *night)
        expect(done.returncode == 4 and list(out.glob("day=1/*")) == fixes, f"{name}: {said(done)}")
        ok(run(folder, days("again"), *flags, "--request-id", "again"))
        assert rows(folder, f"SELECT v FROM '{out}'") == ["again"] * 3


@case
def a_copy_is_written_once_wherever_its_client_dies(folder):
    """The retry writes a second output unless the killed client has, even if that has been removed since.

    Bug: 2724
    """
    with local_cluster(folder, workers=1) as cluster:
        request = "SELECT 1 AS n", *cluster, "--request-id", "night"
        ok(run(folder, *request, "--output", folder / "first"))
        for kind in FORMATS:
            for call in "fsync", "rename", "linkat":
                for nth in itertools.count(1):
                    copy = folder / f"{kind}-{call}-{nth}/copy"
                    words = *request, "--output-format", kind, "--output", copy
                    if not killed_at(folder, call, nth, *words):
                        break
                    if any(copy.glob("*.parquet" if kind == "parquet" else "_delta_log/*.json")):
                        shutil.rmtree(copy)
                        done = run(folder, *words)
                        expect(done.returncode == 4 and not any(copy.rglob("*.parquet")), f"{copy}: {said(done)}")
                    else:
                        done = run(folder, *words)
                        expect(done.returncode == 0 and rows(folder, f"SELECT n FROM '{copy}'") == ["1"], f"{copy}: {said(done)}")


@case
def a_late_delivery_does_not_refill_a_partition_that_has_gone_a_second_time(folder):
    """The folder has had the partition before the request began. If it has not come again, the request may fill it.

    Bug: 2726
    """
    with local_cluster(folder, workers=1) as cluster:
        for comes_again in True, False:
            out = Output(folder, cluster, "parquet", comes_again)
            out.write("old", 0, 1, 2)
            shutil.rmtree(out.path / "day=2")
            out.begin("night", 2)
            out.write("other", 2 if comes_again else 3)
            shutil.rmtree(out.path / ("day=2" if comes_again else "day=0"))
            done = out.attempt("night", 2)
            expect(("2,night" in out.rows()) == (done.returncode == 0) != comes_again, f"{out.name}: {said(done)}")


@case
def a_retry_whose_staged_files_are_gone_spares_a_correction_beside_its_own_file(folder):
    """It has to write all its partitions again, so one that it has swapped must be unchanged.

    Bug: 3164
    """
    for name in "added", "in-place":
        flags = "--output", (out := folder / name / "t"), *PLAIN_BY_DAY
        ok(run(folder, "SELECT range AS day, 'old' AS v FROM range(3)", *flags))
        night = "SELECT range AS day, 'night' AS v FROM range(3)", *flags, "--request-id", "night"
        assert killed_at(folder, "renameat2", 1, *night, path=out / "day=2")
        for staging in out.parent.glob(".tidewater-staged-*"):
            shutil.rmtree(staging)
        parquet(fix := out / "day=1/fix.parquet" if name == "added" else next(out.glob("day=1/*.parquet")), v=["fix"])
        corrected, done = fix.read_bytes(), run(folder, *night)
        expect(done.returncode == 4 and fix.exists() and fix.read_bytes() == corrected, f"{name}: {said(done)}")


@case
def a_replacement_that_0_4_0_left_half_done_is_not_continued_over_a_correction(folder):
    """Its record does not say what the partitions held. A new request for all of them takes its place.

    Bug: 4063
    """
    flags = "--output", (out := folder / "t"), *PLAIN_BY_DAY, "--workers", 1
    ok(run(folder, "SELECT range AS day, 'old' AS v FROM range(3)", *flags))
    night = "SELECT range AS day, 'night' AS v FROM range(3)", *flags, "--request-id"
    new, options.binary = options.binary, released("0.4.0")
    try:
        assert killed_at(folder, "renameat2", 1, *night, "night", path=out / "day=2")
    finally:
        options.binary = new
    parquet(fix := out / "day=2/fix.parquet", v=["fix"])
    for request in (*night, "night"), ("SELECT 7 AS day, 'next' AS v", *flags, "--request-id", "next"):
        done = run(folder, *request)
        expect(done.returncode == 4 and fix.exists() and "0.4.0" in done.stderr, said(done))
    ok(run(folder, *night, "again"))
    assert rows(folder, f"SELECT day, v FROM '{out}'") == ["0,night", "1,night", "2,night"]


@case
def an_old_replacement_without_a_receipt_is_not_called_failed(folder):
    """Release 0.2.0 left no receipt, and 0.2.1 stands in for it. Exit code 1 would say that the request has published nothing.

    Bug: 4062
    """
    (folder / "in.csv").write_text("day,v\n1,5\n")
    request = "run", "SELECT day, sum(v) AS v FROM t GROUP BY day", "--table", f"t={folder}/in.csv", "--output", folder / "out"
    request += "--partition-by", "day", "--replace-partitions", "--request-id", "night"
    with local_cluster(folder, binary=released("0.2.1")) as cluster:
        ok(tidewater(*request, *cluster, binary=released("0.2.1")))
    for receipt in (folder / "out").glob(".tidewater-written-by-*"):
        receipt.rmdir()
    with local_cluster(folder) as cluster:
        ok(tidewater("cluster", "finalize", *cluster))
        codes = tidewater(*request, *cluster).returncode, tidewater("job", "wait", "--request-id", "night", *cluster).returncode
        expect(codes[0] == 4 and codes[1] in (0, 4), f"its retry and `job wait` exited with {codes}")


if __name__ == "__main__":
    main()
