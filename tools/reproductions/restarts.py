"""Requests that start again under another job id."""

import os
import signal
import subprocess

from fixtures.changing import SLOW, database, said
from fixtures.connecting import jobs, package_variables, rows
from fixtures.racing import running_jobs, started
from fixtures.restarting import FILL, NIGHT, doomed_update
from harness import case, expect, local_cluster, main, ok, options, tidewater, wait


@case
def job_wait_follows_a_healthy_change_to_its_successor(folder):
    """`job wait --request-id`, begun during a change's last job, exits with 0 when that change restarts and commits.

    Bug: 1111
    """
    with database(folder) as db:
        def waited(request, rival):
            with doomed_update(db, "--request-id", request, rival=rival) as (client, _):
                done = tidewater("job", "wait", "--request-id", request, *db.flags)
                assert client.wait() == 0 and db.rows("SELECT n FROM t") == ["2"]
                return done

        ok(waited("control", "SELECT 1"))
        done = waited("night", FILL)
        expect(done.returncode == 0, f"the UPDATE exited with 0, and `job wait` with {said(done)}")


@case
def job_wait_knows_a_change_that_was_cancelled_between_its_jobs(folder):
    """`job wait` for an accepted job that lost its race, and whose request was then cancelled, exits with 1.

    Bug: 1112
    """
    with database(folder) as db, doomed_update(db, *NIGHT) as (client, job):
        os.killpg(client.pid, signal.SIGKILL)
        wait(lambda: job not in running_jobs(db.flags), "the job's end")
        ok(tidewater("job", "cancel", *NIGHT, *db.flags))
        waits = [tidewater("job", "wait", *name, *db.flags) for name in ([job], NIGHT)]
        expect(all(done.returncode == 1 for done in waits), f"expected exit 1, and got {[said(done) for done in waits]}")


@case
def job_wait_knows_a_change_that_was_cancelled_after_its_restart(folder):
    """`job wait` exits with 1 once a client has given up a change that was cancelled in an early job of its second try.

    Bug: 1112
    """
    with database(folder) as db, doomed_update(db, *NIGHT, condition=f"{SLOW} > n") as (client, job):
        wait(lambda: set(running_jobs(db.flags)) - {job}, "the second try")
        ok(tidewater("job", "cancel", *NIGHT, *db.flags))
        codes = [client.wait(), *(tidewater("job", "wait", *name, *db.flags).returncode for name in ([job], NIGHT))]
        expect(codes == [1, 1, 1] and db.rows("SELECT n FROM t") == ["1"], f"the client and `job wait` exited with {codes}")


@case
def a_killed_night_can_be_rerun_after_a_late_file(folder):
    """nightly.sh, killed while its job runs, succeeds when it is run again after a late file has arrived.

    Bug: 1129
    """
    import duckdb

    (folder / "r.sql").write_text("SELECT count(*) AS n FROM scans a, scans b WHERE a.i - b.i = 0 OR a.i * b.i = -9")
    (folder / "totals").mkdir()
    with local_cluster(folder, memory="128MiB") as cluster:
        env = package_variables(folder) | {"TIDEWATER_CLUSTER": str(cluster[1]), "ROLLUP_SQL": f"{folder}/r.sql",
                                           "ROLLUP_SCANS": str(folder), "ROLLUP_TOTALS": f"{folder}/totals"}

        def night(day, is_killed, has_late_file):
            (scans := folder / f"day={day}").mkdir()
            duckdb.sql(f"COPY (FROM range(20000) t(i)) TO '{scans}/a.parquet'")
            words, table = [options.project / "examples/nightly.sh", day], "totals_" + day.replace("-", "_")
            with subprocess.Popen(words, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, process_group=0) as script:
                if is_killed:
                    wait(lambda: any(job["job_state"] == "running" for job in jobs(cluster)), "the job")
                    os.killpg(script.pid, signal.SIGKILL)
            wait(lambda: tidewater("run", f"SELECT n FROM {table}", *cluster).returncode == 0, "the save")
            if has_late_file:
                duckdb.sql(f"COPY (FROM range(20000, 20005) t(i)) TO '{scans}/late.parquet'")
            runs = [subprocess.run(words, env=env, capture_output=True, text=True) for _ in range(2)]
            return [run.returncode for run in runs], rows(cluster, f"SELECT n FROM {table}"), (folder / f"totals/day={day}").exists(), runs[-1].stderr[-300:]

        found = night("2027-01-03", True, True)
        expect(found[0][-1] == 0 and found[1:3] == (["20005"], True), f"exit codes, saved count (20005 is right), export, message: {found}")


@case
def job_wait_does_not_advise_itself(folder):
    """After the client of a save with an export was killed, `job wait` confirms the save, and doubts only the export.

    Bug: 1132
    """
    with database(folder) as db:
        db.run("CREATE TABLE big AS SELECT generate_series AS k FROM generate_series(1, 9000000)")
        with started(db.flags, f"SELECT {SLOW} AS n", "--save", "t", "--output", folder / "out"):
            [job] = wait(lambda: running_jobs(db.flags), "the job")
        done = tidewater("job", "wait", job, *db.flags)
        expect(done.returncode == 4 and "may not have been delivered" in done.stderr and "confirms it" not in done.stderr, said(done))


if __name__ == "__main__":
    main()
