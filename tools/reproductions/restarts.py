"""Following and cancelling a change that starts again under another job id."""

import os
import signal

from fixtures.changing import SLOW, database, said
from fixtures.racing import running_jobs
from fixtures.restarting import FILL, NIGHT, doomed_update
from harness import case, expect, main, ok, tidewater, wait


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


if __name__ == "__main__":
    main()
