"""Clusters whose format is older than 14. This release refuses to work in them, and migrates their folders after a stop."""

import json
import signal

from harness import Cluster, case, expect, local_cluster, main, ok, options, released, tidewater, wait

LATE_VERSION = "SELECT count(DISTINCT v) FROM '{}/t.csv'"


def write_late_version(folder):
    """The file has three values, of which a plan of format 12 counts two."""
    (folder / "t.csv").write_text("n,v\n" + "1,0.9\n" * 1_500_000 + "1,1.1\n1,1.10\n")


def count_late_version(folder, *cluster):
    return tidewater("run", LATE_VERSION.format(folder), "--format", "csv", "--leader-timeout", "5s", *cluster)


def start_release(cluster, release):
    cluster.binary = cluster.client = released(release)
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
def a_client_does_no_work_in_format_13(folder):
    """Workers of 0.3.1, and those of 0.4.0 before `cluster finalize`, get no work from this client.

    Bug: 1368, 1909, 2205
    """
    write_late_version(folder)
    for older in "0.3.0", "0.3.1":
        with local_cluster(folder, workers=1, memory="256MiB", binary=released(older)) as cluster:
            done = count_late_version(folder, *cluster)
            expect(done.returncode == 2 and "of the protocol" in done.stderr, f"{older} gave {done.stdout}{done.stderr}")
    with local_cluster(folder, workers=1, memory="256MiB", binary=released("0.4.0")) as cluster:
        assert json.loads(ok(tidewater("cluster", "status", "--json", *cluster)).stdout)["format_version"] == 13
        lake = "run", "CREATE TABLE d AS SELECT 1 AS n", "--table", f"d={folder}/d#format=delta", "--request-id", "lake"
        for words in ("run", LATE_VERSION.format(folder)), ("run", "CREATE SCHEMA s"), ("table", "put", "t", folder / "t.csv"), lake:
            done = tidewater(*words, *cluster)
            codes = (3, 4) if words == lake else (3,)
            expect(done.returncode in codes and "cluster finalize" in done.stderr, f"{words} gave {done.stdout}{done.stderr}")
        expect(not (folder / "d/_delta_log").exists(), "the Delta table was created")
        ok(tidewater("cluster", "finalize", *cluster))
        done = count_late_version(folder, *cluster)
        expect("1.10" in done.stderr or done.stdout.split()[1:] == ["3"], f"format 14 gave {done.stdout}{done.stderr}")


@case
def a_client_of_0_3_1_is_refused(folder):
    """It would export under a closed request id, and compute constants as no worker does.

    Bug: 1908, 1909, 1910, 1932
    """
    old = released("0.3.1")
    with local_cluster(folder, binary=old) as cluster:
        ok(tidewater("run", "CREATE TABLE t AS SELECT 7 AS n", *cluster, binary=old))
    with local_cluster(folder) as cluster:
        for _ in "before finalizing", "after it":
            for flags in (), ("--output", folder / "out", "--request-id", "night"):
                done = tidewater("run", "SELECT n FROM t", *flags, *cluster, binary=old)
                expect(done.returncode and "of the protocol" in done.stderr, f"it gave {done.stdout}{done.stderr}")
            ok(tidewater("cluster", "finalize", *cluster))
        expect(not (folder / "out").exists(), "it has exported")


@case
def a_migrated_cluster_sees_a_late_version_without_finalize(folder):
    """The folders of 0.3.0 work in format 14 from their first request on.

    Bug: 1368
    """
    write_late_version(folder)
    with Cluster(folder, 3, memory="256MiB") as cluster:
        start_release(cluster, "0.3.0")
        cluster.kill(0, 1, 2)
        cluster.client = None
        cluster.start(0, 1, binary=options.binary)
        done = cluster.call("run", LATE_VERSION.format(folder), "--format", "csv")
        expect("1.10" in done.stderr or done.stdout.split()[1:] == ["3"], f"it gave {done.stdout}{done.stderr}")
        expect(format_version(cluster) == 14 and has_its_table(cluster), "it was not migrated whole")


@case
def a_worker_that_is_upgraded_too_early_can_go_back(folder):
    """A rolling upgrade from format 13 does not begin, and leaves the worker's folder to its old release.

    Bug: 1246
    """
    with Cluster(folder, 3) as cluster:
        start_release(cluster, "0.3.1")
        restart(cluster, 0, options.binary)
        wait(lambda: "of the protocol" in (folder / "n0.log").read_text(), "the worker to name the mismatch")
        restart(cluster, 0, released("0.3.1"))
        cluster.ready()

        for n in range(3):
            restart(cluster, n, released("0.4.0"))
            cluster.ready()
        restart(cluster, 0, options.binary)
        code = cluster.processes[0].wait(60)
        expect(code and "cluster finalize" in (folder / "n0.log").read_text(), f"the worker exited with {code}")
        cluster.start(0, binary=released("0.4.0"))
        cluster.ready()
        expect(format_version(cluster) == 13 and has_its_table(cluster), "the refusal changed the cluster")


def writes(folder, name):
    """Adds one row each to a cluster table, to a Delta table by a statement, and to a Delta table by an export."""
    for n, words in enumerate([["INSERT INTO t SELECT 1"], ["INSERT INTO d SELECT 1", "--table", f"d={folder}/d"], ["SELECT 1 AS n", "--output", folder / "e"]]):
        yield "run", *words, "--request-id", f"{name}-{n}"


def create_lake_tables(cluster, folder):
    for name in "de":
        ok(cluster.call("run", f"CREATE TABLE {name} (n BIGINT)", "--table", f"{name}={folder}/{name}#format=delta"))


def counts(cluster, folder, client):
    sql = f"SELECT (SELECT count(*) FROM t WHERE n = 1), (SELECT count(*) FROM '{folder}/d'), (SELECT count(*) FROM '{folder}/e')"
    return [int(it) for it in ok(cluster.call("run", sql, "--format", "csv", binary=client)).stdout.splitlines()[-1].split(",")]


@case
def a_finalized_0_4_0_rolls_forward_and_back(folder):
    """Each mix of 0.4.0 and this release writes and reads for the clients of both, and no retry writes again, even after `cluster finalize`.

    Bug: 1106
    """
    old, new = released("0.4.0"), options.binary
    with Cluster(folder, 3) as cluster:
        start_release(cluster, "0.4.0")
        create_lake_tables(cluster, folder)
        steps = [(n, binary) for binary in (new, old, new) for n in range(3)]
        requests = []
        for step, (n, binary) in enumerate(steps):
            restart(cluster, n, binary)
            cluster.ready()
            for client, name in (old, "old"), (new, "new"):
                for words in writes(folder, f"{name}-{step}"):
                    ok(cluster.call(*words, binary=client))
                    requests.append(words)
        expect(format_version(cluster) == 14, "the version was raised without `cluster finalize`")
        ok(cluster.call("cluster", "finalize", binary=new))
        for words in requests:
            ok(cluster.call(*words, binary=new))
        for client in old, new:
            found = counts(cluster, folder, client)
            expect(found == [2 * len(steps)] * 3, f"after {2 * len(steps)} writes to each, the tables have {found} rows")


@case
def a_client_of_0_4_0_only_reads_and_saves_after_finalize(folder):
    """Its exports and lake commits would bypass the request's record. They are refused, and leave their ids to a newer client."""
    old = released("0.4.0")
    with Cluster(folder, 3) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("run", "CREATE TABLE t (n INT)"))
        create_lake_tables(cluster, folder)
        save, *refused = writes(folder, "night")
        ok(cluster.call(*save, binary=old))
        job = ok(cluster.call("run", "SELECT 1 AS n", "--detach", binary=old)).stdout.strip()
        altering = "run", "ALTER TABLE d ADD COLUMN note STRING", "--table", f"d={folder}/d", "--request-id", "alter"
        for words in *refused, refused[0][:-2], altering, ("job", "wait", job, "--output", folder / "e"):
            done = cluster.call(*words, binary=old)
            expect(done.returncode in (3, 4) and "upgrade the client" in done.stderr, f"{words} gave {done.returncode}: {done.stderr}")
        expect(counts(cluster, folder, old) == [1, 0, 0], "a refused write was made")
        for words in refused:
            ok(cluster.call(*words))
        expect(counts(cluster, folder, old) == [1, 1, 1], "the newer client has not made the writes")


@case
def a_spark_table_of_text_is_not_read_by_other_rules_before_finalize(folder):
    """Format 14 cannot say that a scan follows Spark, so its job is refused. A table of Parquet is read.

    Bug: 2730
    """
    (folder / "j").mkdir()
    (folder / "j/a.json").write_text('{"n":1}\n' * 600_000 + '{"N":5}\n')
    with local_cluster(folder, workers=1, memory="256MiB", binary=released("0.4.0")):
        pass
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        flags = "--dialect", "spark", "--format", "csv", *cluster
        ok(tidewater("run", f"CREATE TABLE t (n INT) USING json LOCATION '{folder}/j'", *flags))
        ok(tidewater("run", "SELECT 1 AS n, 1 AS day", "--output", folder / "p", "--partition-by", "day"))
        ok(tidewater("run", f"SELECT n FROM parquet.`{folder}/p`", "--save", "copied", "--dialect", "spark", *cluster))
        done = tidewater("run", "SELECT sum(n) FROM t", *flags)
        expect(done.returncode != 0 and "finalize" in done.stderr, f"{done.stdout}, {done.stderr}")
        ok(tidewater("cluster", "finalize", *cluster))
        assert ok(tidewater("run", "SELECT sum(n) FROM t", *flags)).stdout.split()[1:] == ["600000"]


if __name__ == "__main__":
    main()
