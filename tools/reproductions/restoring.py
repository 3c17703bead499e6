"""Loading recovered tables, and clients that are paused."""

import signal
import subprocess
import time

from harness import LocalCluster, case, expect, local_cluster, main, ok, options, released, tidewater, wait
from steps import machines, start


def restored(cluster, path):
    done = tidewater("table", "put", "restored", path, *cluster)
    expect(done.returncode == 0, f"`table put` failed: {done.stderr}")
    return ok(tidewater("run", "SELECT * FROM restored", "--format", "csv", *cluster)).stdout.split()


@case
def a_tables_name_does_not_make_its_recovery_unreadable(folder):
    """Every recovered table can be loaded, although some are named like the folders of a table format.

    Bug: 1153
    """
    names = ["t", "_delta_log", "_spark_metadata", "base_0000005", "delete_delta_0000001_0000001"]
    with local_cluster(folder) as cluster:
        ok(tidewater("run", ";".join(f"CREATE TABLE {name} AS SELECT '{name}' AS n" for name in names), *cluster))
        ok(tidewater("recover", "--data", *(folder / "cluster/workers").iterdir(), "--output", folder / "out"))
        found = [restored(cluster, path)[1] for path in (folder / "out/tables").iterdir()]
        expect(sorted(found) == sorted(names), f"the loaded tables are {found}")


@case
def a_restore_gains_no_column_however_its_path_is_written(folder):
    """`table put` from below a dated folder adds no column, although the path has options or `..`.

    Bug: 1154
    """
    with local_cluster(folder) as cluster:
        ok(tidewater("run", "CREATE TABLE t AS SELECT 5 AS n", *cluster))
        ok(tidewater("recover", "--data", *(folder / "cluster/workers").iterdir(), "--output", out := folder / "day=2027-01-09"))
        for path in "tables/t", "tables/t#types=n:BIGINT", "files/../tables/t":
            expect((found := restored(cluster, f"{out}/{path}")) == ["n", "5"], f"{path} gave {found}")


@case
def a_paused_client_does_not_blame_the_cluster(folder):
    """A client that was stopped for longer than its leader timeout, while it awaited a reply, still gets its answer.

    Bug: 1155
    """
    with machines(folder, 1) as cluster:
        start(cluster)
        cluster.ready()
        cluster.processes[0].send_signal(signal.SIGSTOP)
        words = [options.binary, "table", "list", "--cluster", cluster.addresses[0], "--leader-timeout", "20s"]
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as client:
            try:
                wait(lambda: f"pid={client.pid}," in subprocess.check_output(["ss", "-tnp"], text=True), "the client to connect")
                client.send_signal(signal.SIGSTOP)
                cluster.processes[0].send_signal(signal.SIGCONT)
                time.sleep(21)
            finally:
                client.send_signal(signal.SIGCONT)
            error = client.communicate()[1]
        expect(client.returncode == 0, f"the cluster was healthy, and the client said {error!r}")


@case
def a_backup_keeps_the_types_that_older_files_do_not_declare(folder):
    """A TIMESTAMP, a sum and a CHAR survive `table get` and `recover`, although a client of 0.3.0 wrote some or all of their files.

    Bug: 1217
    """
    tests = {"times": "CAST(x AS DATE) = DATE '2027-01-02'", "sums": "x < 1.4", "codes": "x = 'a '"}
    with LocalCluster(released("0.3.0"), folder / "cluster", "--workers", 3, "--cores", 1, "--memory", "64MiB") as old:
        cluster = "--cluster", folder / "cluster"
        ok(tidewater("run", "CREATE TABLE sums AS SELECT sum(1) AS x; CREATE TABLE codes (x CHAR(4)); INSERT INTO codes VALUES ('a')", *cluster))
        old.call("run", "CREATE TABLE times (x TIMESTAMP); INSERT INTO times VALUES ('2027-01-01 20:00:00'); "
                        "INSERT INTO sums VALUES (7); INSERT INTO codes VALUES ('b')")
        ok(tidewater("recover", "--data", *(folder / "cluster/workers").iterdir(), "--output", out := folder / "day=2027-01-09"))
        for name, test in tests.items():
            ok(tidewater("table", "get", name, folder / name, *cluster))
            for path in folder / name, out / "tables" / name:
                assert restored(cluster, path)[0] == "x"
                done = tidewater("run", f"SELECT count(*) FROM restored WHERE {test}", "--time-zone", "Asia/Tokyo", "--format", "csv", *cluster)
                expect(ok(done).stdout.split()[1:] == ["1"], f"no row of {path} has {test}")


if __name__ == "__main__":
    main()
