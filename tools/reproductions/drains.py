"""A drain must end, and must lose no replica."""

import shutil
import threading
import time

from harness import Cluster, case, expect, main, ok, sh, wait
from steps import eventually, flip_a_bit, holders, last_line, numbers, replicas, rows, tables, wait_until_down


def drain_during_a_read_error(folder, is_sole_holder):
    """Drains the holder of the only intact replica while it cannot read it, and takes its disk away once it has left."""
    size = 5 if is_sole_holder else 4
    with Cluster(folder, size) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "t", numbers(folder / "t.csv", 1000), "--replicas", 2))
        [(file, (leaver, other))] = holders(cluster, range(size)).items()
        workers = wait(cluster.status, "the status")
        path = replicas(cluster, leaver)[file]
        path.rename(folder / "away")
        replicas(cluster, other)[file].unlink()
        def read():
            return cluster.call("run", "SELECT * FROM t", "--format", "csv", timeout=60)
        assert read().returncode != 0
        if is_sole_holder:
            cluster.kill(other)
            # It could not be removed while down. Once restarted, it knows that its replica is gone, and so may be drained.
            cluster.start(other)
            cluster.ready()
            ok(cluster.call("cluster", "drain", workers[other]["id"]))
            wait(lambda: cluster.processes[other].poll() is not None, "the other holder to leave")
        ok(cluster.call("cluster", "drain", workers[leaver]["id"]))
        def has_left():
            return cluster.processes[leaver].poll() is not None
        eventually(has_left, 3)
        (folder / "away").rename(path)
        wait(has_left, "the drain to end")
        done = read()
        expect(done.returncode == 0 and len(done.stdout.split()) == 1001, f"the drain ended, and the table is lost: {last_line(done)}")


def no_descriptors(folder):
    """Returns an environment in which opening a table file fails with EMFILE, while the file `short` exists."""
    (folder / "short.c").write_text("""
        #include <errno.h>
        #include <string.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int open64(const char *path, int flags, int mode) {
            if (strstr(path, "/files/") && access(FLAG, F_OK) == 0) return errno = EMFILE, -1;
            return syscall(SYS_openat, -100, path, flags, mode);
        }
        int open(const char *path, int flags, int mode) { return open64(path, flags, mode); }""")
    sh(f"cc -shared -fPIC -DFLAG='\"{folder}/short\"' -o {folder}/short.so {folder}/short.c")
    return {"LD_PRELOAD": str(folder / "short.so")}


def drain_to_a_corrupt_replica(folder, lacks_descriptors):
    with Cluster(folder, 4) as cluster:
        cluster.start()
        cluster.ready()
        source = numbers(folder / "t.csv", 20_000)
        ok(cluster.call("table", "put", "t", source, "--replicas", 2))
        workers = wait(cluster.status, "the status")
        [(file, (third, drained))] = holders(cluster, range(4)).items()
        # One of the other two shares a holder's failure domain, so that the drain has only one possible target.
        target, twin = sorted(set(range(4)) - {third, drained})
        cluster.kill(twin)
        cluster.domains[twin] = cluster.domains[third]
        cluster.start(twin)
        wait(lambda: cluster.status().get(twin, {}).get("failure_domain") == cluster.domains[third], "the new failure domain")
        cluster.ready()
        # The target has a replica for which it is not listed, as if it had been given up.
        cluster.kill(target)
        shutil.copy(replicas(cluster, drained)[file], cluster.data(target) / "files")
        wait(lambda: cluster.status().get(target, {}).get("state") == "down", "the target's death")
        ok(cluster.call("cluster", "drain", workers[drained]["id"]))
        # A restart puts off the scrub by 20 s.
        cluster.kill(drained, third)
        for n in target, third:
            flip_a_bit(replicas(cluster, n)[file], 0.75)
        if lacks_descriptors:
            (folder / "short").touch()
            cluster.start(drained, third)
            cluster.start(target, env=no_descriptors(folder))
            wait(lambda: "could not fetch a replica" in (folder / f"n{target}.log").read_text(), "a failed fetch")
            expect(not eventually(lambda: cluster.processes[drained].poll() is not None, 8), "the drain ended after a failed fetch")
            (folder / "short").unlink()
        else:
            cluster.start(target, drained, third)
        wait(lambda: cluster.processes[drained].poll() is not None, "the drain")
        expect_the_table_to_survive_the_drain(cluster, source)


def expect_the_table_to_survive_the_drain(cluster, source):
    def read():
        return cluster.call("run", "SELECT * FROM t", "--format", "csv", timeout=60)
    expect(eventually(lambda: sorted(read().stdout.split()) == sorted(source.read_text().split()), 30),
           "the table cannot be read after the drain")


def expect_the_last_folder_to_join_another_cluster(cluster):
    last = len(cluster.addresses) - 1
    kept = len(replicas(cluster, last))
    cluster.kill(*range(last + 1))
    for n in range(last):
        shutil.rmtree(cluster.data(n))
    address = cluster.addresses.pop()
    cluster.start()
    cluster.found(*range(last))
    cluster.ready()
    cluster.addresses.append(address)
    cluster.start(last)
    expect(eventually(lambda: last in cluster.status(), 20), f"the folder has kept {kept} replicas, and joins no other cluster")


@case
def a_drain_waits_for_a_sole_replica_whose_read_error_passes(folder):
    """The only holder of a file does not leave while it cannot read it.

    See journal/bugs/drain-during-a-read-error.md.
    """
    drain_during_a_read_error(folder, is_sole_holder=True)


@case
def a_drain_waits_for_the_last_intact_replica_whose_read_error_passes(folder):
    """A holder does not leave while it cannot read its replica, if the other holders have lost theirs.

    See journal/bugs/drain-during-a-read-error.md.
    """
    drain_during_a_read_error(folder, is_sole_holder=False)


@case
def a_drain_does_not_trust_an_old_replica_on_its_target(folder):
    """A drained worker does not give up the last intact replica because the move's target has a corrupt one.

    See journal/bugs/move-trusted-an-old-replica.md.
    """
    drain_to_a_corrupt_replica(folder, lacks_descriptors=False)


@case
def a_drain_does_not_trust_an_old_replica_that_its_target_cannot_open(folder):
    """See journal/bugs/failed-fetch-was-reported.md."""
    drain_to_a_corrupt_replica(folder, lacks_descriptors=True)


@case
def a_drained_folder_that_had_a_surplus_replica_joins_another_cluster(folder):
    """A drained worker's folder can join a cluster again, as docs/operations/deploying.md says.

    A replica that is left ties the folder to its cluster, so the drain must wait until the worker has read its surplus
    replicas from their holders, and deleted them.
    """
    with Cluster(folder, 4) as cluster:
        cluster.start()
        cluster.ready()
        drained = wait(cluster.status, "the status")[3]["id"]
        cluster.kill(0)
        wait_until_down(cluster, 0)
        ok(cluster.call("table", "put", "t", numbers(folder / "t.csv", 1_000_000)))
        cluster.start(0)
        cluster.ready()
        cluster.kill(3)
        wait_until_down(cluster, 3)
        wait(lambda: replicas(cluster, 0).keys() == replicas(cluster, 3).keys() and tables(cluster)["t"]["copies"] == 3, "the repair")
        # Reading the table from its holders now takes over a minute.
        for n in range(3):
            cluster.inside(n, "tc qdisc add dev eth0 root tbf rate 1mbit burst 32k latency 200ms")
        cluster.start(3)
        cluster.ready()
        time.sleep(3)
        ok(cluster.call("cluster", "drain", drained))
        wait(lambda: cluster.processes[3].poll() is not None, "the drain", 300)
        for n in range(3):
            cluster.inside(n, "tc qdisc del dev eth0 root")
        expect_the_last_folder_to_join_another_cluster(cluster)


@case
def a_drain_waits_for_a_worker_that_is_down_with_the_last_intact_replica(folder):
    """Once a drained worker has left `cluster status`, no table needs its disk, even if it was down during its drain.

    See journal/bugs/drained-folder-keeps-replicas.md.
    """
    with Cluster(folder, 4) as cluster:
        cluster.start()
        cluster.ready()
        source = numbers(folder / "t.csv", 20_000)
        ok(cluster.call("table", "put", "t", source))
        [(file, (away, *_))] = holders(cluster, range(4)).items()
        drained = wait(cluster.status, "the status")[away]["id"]
        others = [n for n in range(4) if n != away]
        cluster.kill(away)
        wait(lambda: len(holders(cluster, others)[file]) == 3 and tables(cluster)["t"]["copies"] == 3, "repair")
        cluster.kill(*others)
        for n in others:
            flip_a_bit(replicas(cluster, n)[file], 0.75)
        cluster.start(*others)
        cluster.ready()
        ok(cluster.call("cluster", "drain", drained))
        if not eventually(lambda: (status := cluster.status()) and away not in status, 20):
            cluster.start(away)
            wait(lambda: cluster.processes[away].poll() is not None, "the drain")
        expect_the_table_to_survive_the_drain(cluster, source)


@case
def a_drain_keeps_the_last_intact_replica_until_the_others_are_repaired(folder):
    """A drain does not trust the replicas that stay, unless their holders have just read them.

    See journal/bugs/drain-that-moves-nothing.md.
    """
    with Cluster(folder, 4) as cluster:
        cluster.start()
        cluster.ready()
        source = numbers(folder / "t.csv", 20_000)
        ok(cluster.call("table", "put", "t", source))
        [(file, (drained, *damaged))] = holders(cluster, range(4)).items()
        intact = replicas(cluster, drained)[file].read_bytes()
        workers = wait(cluster.status, "the status")
        # A restart puts off the scrub by 20 s.
        cluster.kill(*range(4))
        for n in damaged:
            flip_a_bit(replicas(cluster, n)[file], 0.75)
        cluster.start()
        cluster.ready()
        ok(cluster.call("cluster", "drain", workers[drained]["id"]))
        wait(lambda: cluster.processes[drained].poll() is not None, "the drain")
        expect(all(replicas(cluster, n)[file].read_bytes() == intact for n in range(4) if n != drained), "a replica is still corrupt")
        expect_the_table_to_survive_the_drain(cluster, source)


@case
def a_drained_folder_whose_replicas_had_nowhere_to_go_joins_another_cluster(folder):
    """A drain is refused while every other failure domain has the file. With a replacement, it leaves an empty folder.

    See journal/one-rule-for-replicas.md.
    """
    with Cluster(folder, 4, domains=["a", "b", "b", "c"]) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "t", numbers(folder / "t.csv", 1000)))
        drained = wait(cluster.status, "the status")[3]["id"]
        refused = cluster.call("cluster", "drain", drained)
        expect(refused.returncode == 3 and "--failure-domain" in refused.stderr, f"the drain exits with {refused.returncode}")
        cluster.kill(2)
        cluster.domains[2] = "d"
        cluster.start(2)
        wait(lambda: cluster.call("cluster", "drain", drained).returncode == 0, "the drain to be accepted")
        wait(lambda: cluster.processes[3].poll() is not None, "the drain")
        expect_the_last_folder_to_join_another_cluster(cluster)


@case
def a_drain_ends_while_jobs_run(folder):
    """Promise 4.21. A steady flow of new results must not keep the draining worker's folder from becoming empty.

    See journal/bugs/drain-under-steady-load.md.
    """
    query, table = "SELECT count(*) AS n FROM input", f"input={numbers(folder / 't.csv', 1000)}"
    must_end, failures = threading.Event(), []

    def repeat(sql):
        while not must_end.wait(0.1):
            if (done := cluster.call("run", sql, "--table", table)).returncode != 0:
                failures.append(done.stderr[-300:])

    with Cluster(folder, 4) as cluster:
        cluster.start()
        cluster.ready()
        rows(cluster, f"CREATE TABLE t AS {query}", "--table", table)
        clients = [threading.Thread(target=repeat, args=[sql]) for sql in [query, f"INSERT INTO t {query}"] * 3]
        for client in clients:
            client.start()
        try:
            follower = (cluster.leader() + 1) % 4
            ok(cluster.call("cluster", "drain", wait(cluster.status, "the status")[follower]["id"]))
            has_left = eventually(lambda: cluster.processes[follower].poll() is not None, 45)
        finally:
            must_end.set()
            for client in clients:
                client.join()
        expect(has_left, "the worker was still draining after 45 s")
        expect(not failures, f"jobs failed: {failures[:3]}")


@case
def a_drain_waits_for_a_holder_that_is_replacing_its_corrupt_replica(folder):
    """A holder that stays has a corrupt replica, and its fetch outlasts the drain's move.

    See journal/bugs/drain-during-a-fetch.md.
    """
    with Cluster(folder, 4) as cluster:
        cluster.start()
        cluster.ready()
        source = numbers(folder / "t.csv", 20_000)
        ok(cluster.call("table", "put", "t", source, "--replicas", 2))
        [(file, (drained, stays))] = holders(cluster, range(4)).items()
        # Only small packets reach it, so it stays up and its fetch stalls.
        cluster.inside(stays, 'nft "add table t; add chain t c { type filter hook input priority 0; }; add rule t c meta length gt 1200 drop"')
        flip_a_bit(replicas(cluster, stays)[file], 0.75)
        ok(cluster.call("cluster", "drain", wait(cluster.status, "the status")[drained]["id"]))
        wait(lambda: "is damaged" in (folder / f"n{stays}.log").read_text(), "the damage to be found")
        expect(not eventually(lambda: file not in replicas(cluster, drained), 5), "the drain gave up its replica during the fetch")
        cluster.heal()
        wait(lambda: cluster.processes[drained].poll() is not None, "the drain")
        expect_the_table_to_survive_the_drain(cluster, source)


if __name__ == "__main__":
    main()
