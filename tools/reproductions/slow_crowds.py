"""Clients that wait for others whose disks or mounts hang."""

import signal
import subprocess
import time

from fixtures.mounting import Mounts
from harness import Cluster, case, expect, main, ok, options


@case
def a_crowd_of_small_inserts_waits_while_one_disk_hangs(folder):
    """Concurrent inserts all succeed, since callers wait under overload, also if over 256 of them are tiny.

    Bug: 2604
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


@case
def a_change_ends_although_a_restarted_rival_is_stuck_on_its_own_mount(folder):
    """One client whose mount hangs does not keep every other client from changing a lake table.

    Bug: 2605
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
