"""Open bugs of mounts and disks that hang."""

import contextlib
import os
import signal
import subprocess
import time

from harness import Cluster, expect, main, ok, open_bug, options, tidewater, wait


class Mounts(contextlib.ExitStack):
    """Shows a folder at another path, through a FUSE server that can be stopped, as one of NFS can."""

    def mount(self, source, path):
        source.mkdir(parents=True, exist_ok=True)
        path.mkdir(parents=True, exist_ok=True)
        server = subprocess.Popen(["bindfs", "-f", "-o", "attr_timeout=0,entry_timeout=0", source, path], stderr=subprocess.DEVNULL)
        self.callback(lambda: (server.kill(), server.wait(), subprocess.run(["umount", "-lcq", path])))
        wait(lambda: os.path.ismount(path), "bindfs")
        return server


def last_line(done):
    return f"exit {done.returncode}: {(done.stderr.strip().splitlines() or [''])[-1][:250]}"


@open_bug
def members_restart_while_the_spill_folder_hangs(folder):
    """A member that restarts while the spill folder hangs rejoins, as it does beside a store in S3 that does not answer.

    Bug: 2601
    Class: HANG
    Promise: 4.6, 4.2, 32.11, B8
    Trigger: The mount of `--spill-store` hangs, as NFS does when its server has gone, and members restart meanwhile. Here two of three do.
    Symptom: Each logs that the store "is not used until it can", and then blocks for as long as the mount hangs. It answers nobody, so the cluster has no majority and no table can be read, although no job needs the store.
    Cause: `spill_store::deny` in crates/programs/worker/src/spill_store.rs calls `AllowedPaths::deny`, whose `resolve` canonicalizes the folder on the control thread, with no timeout.
    Fix: Resolve the store's real path in the background, as for an allowed folder. Until then it is still denied by its names.
    """
    def after_restart(name, hangs):
        (home := folder / name).mkdir()
        with Cluster(home, 3, f"--spill-store={home / 'store'}", memory="128MiB") as cluster, Mounts() as mounts:
            server = mounts.mount(home / "real", home / "store")
            cluster.start()
            cluster.ready()
            ok(cluster.call("run", "CREATE TABLE t AS SELECT 1 AS n"))
            cluster.kill(1, 2)
            if hangs:
                server.send_signal(signal.SIGSTOP)
            cluster.start(1, 2)
            return cluster.call("run", "SELECT n FROM t", "--leader-timeout=75s")

    ok(after_restart("healthy", False))
    done = after_restart("hung", True)
    expect(done.returncode == 0, f"75 s after the restart, a read gave {last_line(done)}")


@open_bug
def jobs_get_slots_beside_an_export_whose_folder_hangs(folder):
    """An export whose folder hangs does not keep the slots from jobs that never touch that folder.

    Bug: 2602
    Class: HANG
    Promise: 4.18, 4.6, 4.24
    Trigger: The shared mount of an output hangs while the workers write the parts of an export, as for `table get`. The client stays alive.
    Symptom: The export's tasks hold every slot for as long as the mount hangs. Any other job, even of high priority, gets none and fails at its bound. All workers show `up`, `job list` shows nothing else that runs, and the error blames a map task. The last tasks of a job that write to the same hung folder are preempted, as they should be.
    Cause: `ExportService::run` in crates/programs/worker/src/export.rs gives a task no time limit, and the leader does not know of it, so it cannot be preempted. `run_batch` in crates/programs/client/src/output/dispatch.rs cancels a straggler only once another attempt has succeeded.
    Fix: End an export's task that makes no progress, or when an attempt has waited a few seconds for its slot. The client then tries again.
    """
    ok(tidewater("scans", "write", folder / "scans", "--rows=5000000", "--rows-per-file=500000"))
    with Cluster(folder, 3) as cluster, Mounts() as mounts:
        server = mounts.mount(real := folder / "real", folder / "out")
        cluster.start()
        cluster.ready()
        ok(cluster.call("run", "SELECT * FROM scans", f"--table=scans={folder / 'scans'}", "--save=s"))
        def other():
            return cluster.call("run", "SELECT count(DISTINCT shipment_id) FROM s", "--priority=high", "--time-limit=90s")
        server.send_signal(signal.SIGSTOP)
        ok(other())  # The control: the mount hangs, and there is no export.
        server.send_signal(signal.SIGCONT)
        words = [options.binary, "table", "get", "s", folder / "out/backup", "--cluster", ",".join(cluster.addresses)]
        export = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while not any(name.startswith("attempt-") for _, _, names in os.walk(real) for name in names):
            assert export.poll() is None, "the export has ended"
        server.send_signal(signal.SIGSTOP)
        time.sleep(3)
        done = other()
        server.send_signal(signal.SIGCONT)
        export.wait()
        expect(done.returncode == 0, f"a query of a cluster table gave {last_line(done)}")


if __name__ == "__main__":
    main()
