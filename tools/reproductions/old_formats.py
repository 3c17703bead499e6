"""Clusters whose format is older than 13. This release refuses to work in them, and migrates their folders after a stop."""

import json
import signal

from harness import Cluster, case, expect, local_cluster, main, ok, options, released, tidewater, wait

LATE_VERSION = "SELECT count(DISTINCT v) FROM '{}/t.csv'"


def write_late_version(folder):
    """The file has three values, of which a plan of format 12 counts two."""
    (folder / "t.csv").write_text("n,v\n" + "1,0.9\n" * 1_500_000 + "1,1.1\n1,1.10\n")


def count_late_version(folder, *cluster):
    return tidewater("run", LATE_VERSION.format(folder), "--format", "csv", "--leader-timeout", "5s", *cluster)


def start_0_3_0(cluster):
    cluster.binary = cluster.client = released("0.3.0")
    cluster.start()
    cluster.ready()
    ok(cluster.call("run", "CREATE TABLE t AS SELECT 7 AS n"))


def restart(cluster, n, binary):
    cluster.signal(signal.SIGTERM, n)
    cluster.processes[n].wait()
    cluster.start(n, binary=binary)


def has_its_table(cluster):
    return ok(cluster.call("run", "SELECT n FROM t", "--format", "csv")).stdout.split() == ["n", "7"]


def format_version(cluster):
    return json.loads(ok(cluster.call("cluster", "status", "--json")).stdout)["format_version"]


@case
def a_client_does_no_work_in_format_12(folder):
    """Workers of 0.3.0, and those of 0.3.1 before `cluster finalize`, get no work from this client.

    Bug: 1368
    """
    write_late_version(folder)
    with local_cluster(folder, workers=1, memory="256MiB", binary=released("0.3.0")) as cluster:
        done = count_late_version(folder, *cluster)
        expect(done.returncode and "of the protocol" in done.stderr, f"0.3.0 gave {done.stdout}{done.stderr}")
    with local_cluster(folder, workers=1, memory="256MiB", binary=released("0.3.1")) as cluster:
        lake = "run", "CREATE TABLE d AS SELECT 1 AS n", "--table", f"d={folder}/d#format=delta", "--request-id", "lake"
        for words in ("run", LATE_VERSION.format(folder)), ("run", "CREATE SCHEMA s"), ("table", "put", "t", folder / "t.csv"), lake:
            done = tidewater(*words, *cluster)
            codes = (3, 4) if words == lake else (3,)
            expect(done.returncode in codes and "cluster finalize" in done.stderr, f"{words} gave {done.stdout}{done.stderr}")
        expect(not (folder / "d/_delta_log").exists(), "the Delta table was created")
        ok(tidewater("cluster", "status", *cluster))
        ok(tidewater("cluster", "finalize", *cluster))
        done = count_late_version(folder, *cluster)
        expect("1.10" in done.stderr or done.stdout.split()[1:] == ["3"], f"format 13 gave {done.stdout}{done.stderr}")


@case
def a_migrated_cluster_sees_a_late_version_without_finalize(folder):
    """The folders of 0.3.0 work in format 13 from their first request on.

    Bug: 1368
    """
    write_late_version(folder)
    with Cluster(folder, 3, memory="256MiB") as cluster:
        start_0_3_0(cluster)
        cluster.kill(0, 1, 2)
        cluster.client = None
        cluster.start(0, 1, binary=options.binary)
        done = cluster.call("run", LATE_VERSION.format(folder), "--format", "csv")
        expect("1.10" in done.stderr or done.stdout.split()[1:] == ["3"], f"it gave {done.stdout}{done.stderr}")
        expect(format_version(cluster) == 13 and has_its_table(cluster), "it was not migrated whole")


@case
def a_worker_that_is_upgraded_too_early_can_go_back(folder):
    """A rolling upgrade from format 12 does not begin, and leaves the worker's folder to its old release.

    Bug: 1246
    """
    with Cluster(folder, 3) as cluster:
        start_0_3_0(cluster)
        restart(cluster, 0, options.binary)
        wait(lambda: "of the protocol" in (folder / "n0.log").read_text(), "the worker to name the mismatch")
        restart(cluster, 0, released("0.3.0"))
        cluster.ready()

        for n in range(3):
            restart(cluster, n, released("0.3.1"))
            cluster.ready()
        restart(cluster, 0, options.binary)
        code = cluster.processes[0].wait(60)
        expect(code and "cluster finalize" in (folder / "n0.log").read_text(), f"the worker exited with {code}")
        cluster.start(0, binary=released("0.3.1"))
        cluster.ready()
        expect(format_version(cluster) == 12 and has_its_table(cluster), "the refusal changed the cluster")


@case
def a_finalized_0_3_1_rolls_forward_and_back(folder):
    """Each mix of 0.3.1 and this release saves and reads tables for the clients of both, until `cluster finalize`.

    Bug: 1106
    """
    old, new = released("0.3.1"), options.binary
    with Cluster(folder, 3) as cluster:
        cluster.binary = old
        cluster.start()
        cluster.ready()
        ok(cluster.call("run", "CREATE TABLE t (n INT)", binary=old))
        steps = [(n, binary) for binary in (new, old, new) for n in range(3)]
        for step, (n, binary) in enumerate(steps):
            restart(cluster, n, binary)
            cluster.ready()
            for client, name in (old, "old"), (new, "new"):
                ok(cluster.call("run", "INSERT INTO t SELECT 1", "--request-id", f"{name}-{step}", binary=client))
        expect(format_version(cluster) == 13, "the version was raised without `cluster finalize`")
        ok(cluster.call("cluster", "finalize"))
        for client in old, new:
            found = ok(cluster.call("run", "SELECT sum(n) FROM t", "--format", "csv", binary=client)).stdout.split()[1:]
            expect(found == [str(2 * len(steps))], f"after {2 * len(steps)} inserts, the table has {found}")


if __name__ == "__main__":
    main()
