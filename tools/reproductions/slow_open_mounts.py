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


@open_bug
def a_write_to_a_lake_table_on_a_hung_mount_ends_at_its_planning_timeout(folder):
    """Planning ends within `--planning-timeout` for every statement on a lake table whose mount hangs, as it does for a SELECT.

    Bug: 2603
    Class: HANG
    Promise: 4.10, 4.3
    Trigger: The mount of a Delta table or of an attached folder hangs before the statement begins.
    Symptom: A SELECT exits with 3 at the timeout. INSERT, DELETE, CREATE, DROP, VACUUM, DESCRIBE HISTORY, EXPLAIN DELETE, SHOW TABLES IN and any query of `information_schema` never end, whatever `--planning-timeout` and `--time-limit` say. Nor does `--output` to such a mount, and `--report` there even ignores two Ctrl-Cs. In the gateway each holds one of `--max-queries` until its client gives up, so that many keep everyone else's queries waiting.
    Cause: The client itself opens the table, outside the planner process and its timeout: `open_lake_table` in crates/programs/client/src/output/lake.rs, `lake_action`, and `namespaces` and `tables_in` in names/attached.rs, call `run_blocking` with no limit.
    Fix: Put binding as a whole, and the opening of an output, under the planning timeout, as `unplanned_inputs` does for its own calls.
    """
    with Cluster(folder, 3) as cluster, Mounts() as mounts:
        server = mounts.mount(folder / "real", folder / "lake")
        cluster.start()
        cluster.ready()
        def run(sql, *flags):
            return cluster.call("run", sql, f"--catalog=lake={folder / 'lake'}", *flags, timeout=40)
        ok(run("CREATE SCHEMA IF NOT EXISTS lake.ns; CREATE TABLE lake.ns.t AS SELECT 1 AS n"))
        statements = ["INSERT INTO lake.ns.t VALUES (2)", "DELETE FROM lake.ns.t WHERE n = 2", "SELECT * FROM information_schema.tables"]
        [ok(run(sql)) for sql in statements]
        server.send_signal(signal.SIGSTOP)
        limits = "--planning-timeout=3s", "--time-limit=5s"
        assert run("SELECT * FROM lake.ns.t", *limits).returncode == 3, "the control"
        hung = [sql for sql in statements if run(sql, *limits).returncode is None]
        expect(not hung, f"with a planning timeout of 3 s, these had not ended after 40 s: {hung}")


@open_bug
def a_crowd_of_small_inserts_waits_while_one_disk_hangs(folder):
    """Concurrent inserts all succeed, since callers wait under overload, also if over 256 of them are tiny.

    Bug: 2604
    Class: REFUSAL
    Promise: 14.3, 22.2, 4.1
    Trigger: 300 clients each run `INSERT … VALUES` while one member's disk hangs, so each upload lasts until that member is declared dead.
    Symptom: Those beyond 256 exit with 3 and "256 uploads are under way: try again later". No page of the manual has this limit.
    Cause: `Jobs::begin_upload` in crates/control/control/src/catalog/jobs.rs refuses beyond `MAX_OPEN_UPLOADS` without `Cause::QueueFull`, and `OpenUpload::begin` in crates/programs/client/src/open_upload.rs does not try again. `table put`, and a job with a stored list of files, go the same way.
    Fix: Give the refusal that cause, and let `OpenUpload::begin` wait as `submit_when_there_is_room` does.
    """
    with Cluster(folder, 3) as cluster, Mounts() as mounts:
        servers = [mounts.mount(folder / f"real{n}", folder / f"disk{n}") for n in range(3)]
        cluster.data = lambda n: folder / f"disk{n}/data"
        cluster.start()
        cluster.ready()
        ok(cluster.call("run", "CREATE TABLE t (n INT)"))

        def failures(clients):
            cluster.ready()
            (server := servers[(cluster.leader() + 1) % 3]).send_signal(signal.SIGSTOP)
            def words(n):
                return [options.binary, "run", f"INSERT INTO t VALUES ({n})", "--cluster", ",".join(cluster.addresses)]
            crowd = [subprocess.Popen(words(n), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) for n in range(clients)]
            errors = [error for client in crowd for error in [client.communicate()[1]] if client.returncode != 0]
            server.send_signal(signal.SIGCONT)
            return errors

        assert not (control := failures(200)), control[0]
        errors = failures(300)
        expect(not errors, f"{len(errors)} of 300 inserts failed: {errors[:1]}")


@open_bug
def a_change_ends_although_a_restarted_rival_is_stuck_on_its_own_mount(folder):
    """One client whose mount hangs does not keep every other client from changing a lake table.

    Bug: 2605
    Class: HANG
    Promise: 4.3, 4.10, B8
    Trigger: An UPDATE of a Delta table has lost a race, and has run the first job of its second try. The mount then hangs on that client's machine only, and the client stays alive.
    Symptom: Every later DELETE, UPDATE and MERGE of that table, from healthy machines, waits for as long as that mount hangs. They print nothing, and ignore `--time-limit` and `--planning-timeout`. The cluster and the table are healthy, and an INSERT succeeds.
    Cause: `give_way_in_lake` in crates/programs/client/src/statement/changes.rs polls without a limit while an older statement `has_lost_race`. That statement's lease is renewed in the background, whether or not it makes progress. The rival is past planning, so a fix of 2603 leaves this.
    Fix: Give way only while the rival has an open job or has had one lately, or for a bounded time, and say whom the change waits for.
    """
    def later_change(name, restarts):
        (home := folder / name).mkdir()
        with Cluster(home, 3) as cluster, Mounts() as mounts:
            server = mounts.mount(lake := home / "lake", home / "view")
            cluster.start()
            cluster.ready()
            def run(sql, *flags):
                return cluster.call("run", sql, f"--catalog=lake={lake}", *flags, timeout=75)
            ok(run("CREATE SCHEMA IF NOT EXISTS lake.ns; CREATE TABLE lake.ns.t AS SELECT 1 AS k, 0 AS n"))
            # Only this client sees the lake through the mount.
            own_mount = ["unshare", "-m", "sh", "-c", f'mount --bind {home}/view {lake} && exec "$@"', "-"]
            words = [options.binary, "run", "UPDATE lake.ns.t SET n = n + 1 WHERE k = 1", f"--catalog=lake={lake}", "--cluster", ",".join(cluster.addresses)]
            rival = subprocess.Popen([*own_mount, *words], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
            mounts.callback(rival.kill)
            assert rival.stderr.readline().startswith("Job"), "its first job"
            server.send_signal(signal.SIGSTOP)
            if restarts:
                ok(run("UPDATE lake.ns.t SET n = n + 10 WHERE k = 1"))
                server.send_signal(signal.SIGCONT)
                assert any("starts again" in line for line in rival.stderr), "its restart"
                assert rival.stderr.readline().startswith("Job"), "the first job of its second try"
                server.send_signal(signal.SIGSTOP)
            time.sleep(5)
            assert rival.poll() is None, "the rival is stuck"
            ok(run("INSERT INTO lake.ns.t VALUES (2, 0)"))
            return run("DELETE FROM lake.ns.t WHERE k = 2", "--time-limit=10s", "--planning-timeout=10s")

    ok(later_change("control", False))
    done = later_change("restarted", True)
    expect(done.returncode is not None, f"a DELETE with limits of 10 s had not ended after 75 s, and had printed {done.stderr!r}")


if __name__ == "__main__":
    main()
