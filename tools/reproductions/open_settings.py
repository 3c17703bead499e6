"""Open bugs of the settings of a spill store."""

import os
import subprocess

from harness import expect, main, ok, open_bug, options, tidewater
from loopback import Fleet


def message(done):
    return (done.stderr.strip().splitlines() or [""])[-1][:250]


def subfolder(folder, name):
    (folder / name).mkdir()
    return folder / name


@open_bug
def a_job_for_the_spill_store_is_not_refused_for_lack_of_disk(folder):
    """A job whose shuffle can go to the spill store is accepted, however small the disks are beside it.

    Bug: 2210
    Class: REFUSAL
    Promise: 32.1, 32.3
    Trigger: the workers have a spill store, and the shuffle is over 64 times their free disk and memory together. That takes workers
        with next to no disk, which the store is meant for.
    Symptom: the job is refused with exit code 3, "this needs about … of disk", although it needs no passes and no disk for its runs.
        A job of a tenth of the size, which is also many times the disks, is accepted. Neither job is run to its end here.
    Cause: `min_disk` in crates/query/planner/src/lib.rs demands the disk for one of 32 passes, and does not look at
        `ClusterModel::spill_store`.
    Fix: ask for no disk for the runs when most workers have a usable store.
    """
    ok(tidewater("scans", "write", folder / "one", "--rows", 1_000_000, "--rows-per-file", 1_000_000))
    (source,) = (folder / "one").glob("*.parquet")
    sql = "SELECT depot, count(DISTINCT shipment_id) AS n, count(DISTINCT scanned_at) AS m FROM scans GROUP BY depot"
    with Fleet(options.binary, folder, ["--memory=128MiB", "--cores=1", "--network-rate=10MiB", f"--spill-store={subfolder(folder, 'store')}"], "36m") as fleet:
        fleet.wait_until_up()

        def submit(files):
            table = subfolder(folder, f"links{files}")
            for n in range(files):
                os.link(source, table / f"{n}.parquet")
            words = "run", sql, f"--table=scans={table}", "--save=totals", "--detach", "--time-limit=30s"
            done = subprocess.run(fleet.command(*words), stdin=subprocess.DEVNULL, capture_output=True, text=True)
            if done.returncode == 0:
                fleet.call("job", "cancel", done.stdout.strip())
            return done

        ok(submit(300))
        done = submit(3000)
        expect(done.returncode == 0, f"exit code {done.returncode}: {message(done)}")


if __name__ == "__main__":
    main()
