"""Loading recovered tables, and clients that are paused."""

import signal
import subprocess
import time

from harness import LocalCluster, case, expect, local_cluster, main, ok, options, released, sh, tidewater, wait
from steps import last_line, machines, rows, start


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
        ok(tidewater("recover", "--not-rolled-back", "--data", *(folder / "cluster/workers").iterdir(), "--output", folder / "out"))
        found = [restored(cluster, path)[1] for path in (folder / "out/tables").iterdir()]
        expect(sorted(found) == sorted(names), f"the loaded tables are {found}")


@case
def a_restore_gains_no_column_however_its_path_is_written(folder):
    """`table put` from below a dated folder adds no column, although the path has options or `..`.

    Bug: 1154
    """
    with local_cluster(folder) as cluster:
        ok(tidewater("run", "CREATE TABLE t AS SELECT 5 AS n", *cluster))
        ok(tidewater("recover", "--not-rolled-back", "--data", *(folder / "cluster/workers").iterdir(), "--output", out := folder / "day=2027-01-09"))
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
    # Workers of 0.3.1 talk to its clients, which declare types, and to those of 0.3.0.
    with LocalCluster(released("0.3.1"), folder / "cluster", "--workers", 3, "--cores", 1, "--memory", "64MiB"):
        cluster = "--cluster", folder / "cluster"
        ok(tidewater("run", "CREATE TABLE sums AS SELECT sum(1) AS x; CREATE TABLE codes (x CHAR(4)); INSERT INTO codes VALUES ('a')", *cluster,
                     binary=released("0.3.1")))
        older = ("CREATE TABLE times (x TIMESTAMP); INSERT INTO times VALUES ('2027-01-01 20:00:00'); "
                 "INSERT INTO sums VALUES (7); INSERT INTO codes VALUES ('b')")
        ok(subprocess.run([released("0.3.0"), "run", older, *cluster], capture_output=True, text=True, timeout=120))
    with LocalCluster(options.binary, folder / "cluster", "--workers", 3, "--cores", 1, "--memory", "64MiB"):
        ok(tidewater("recover", "--not-rolled-back", "--data", *(folder / "cluster/workers").iterdir(), "--output", out := folder / "day=2027-01-09"))
        for name, test in tests.items():
            ok(tidewater("table", "get", name, folder / name, *cluster))
            for path in folder / name, out / "tables" / name:
                assert restored(cluster, path)[0] == "x"
                done = tidewater("run", f"SELECT count(*) FROM restored WHERE {test}", "--time-zone", "Asia/Tokyo", "--format", "csv", *cluster)
                expect(ok(done).stdout.split()[1:] == ["1"], f"no row of {path} has {test}")


@case
def recover_does_not_vouch_by_failure_domains_that_have_since_changed(folder):
    """`recover` from one log of three does not exit with 0 and an old table, although another worker has changed its domain.

    Bug: 1159
    """
    def recovered(folder, domains):
        folder.mkdir()
        with machines(folder, 3, domains=domains) as cluster:
            start(cluster)
            cluster.ready()
            for _ in range(3):
                ok(cluster.call("run", "SELECT 'old' AS v", "--save", "t"))
            cluster.kill(2, 1)
            cluster.domains[1] = "c"
            start(cluster, 1)
            wait(lambda: [cluster.status().get(n, {}).get("state") for n in range(3)] == ["up", "up", "down"], "two workers")
            code = cluster.call("run", "SELECT 'new' AS v", "--save", "t").returncode
        done = tidewater("recover", "--not-rolled-back", "--data", cluster.data(2), "--output", folder / "out")
        return code, done.returncode, tidewater("run", f"SELECT v FROM '{folder}/out/tables/t'", "--format", "csv").stdout.split()[1:]

    assert recovered(folder / "apart", ["a", "d", "b"]) == (0, 1, [])
    found = recovered(folder / "together", ["a", "a", "b"])
    expect(found == (4, 0, ["old"]), f"the exit codes of the save of 'new' and of `recover`, and the table, are {found}")


@case
def a_backup_in_a_folder_named_by_its_day_has_the_tables_columns(folder):
    """`table put` of what `table get` wrote to backups/t/day=2027-01-09 adds no column.

    Bug: 1160
    """
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()
        ok(cluster.call("run", "CREATE TABLE t AS SELECT 1 AS k"))
        found = []
        for path in folder / "day=2027-01-09/t", folder / "t/day=2027-01-09":
            ok(cluster.call("table", "get", "t", path))
            ok(cluster.call("table", "put", "r", path))
            found += rows(cluster, "SELECT * FROM r")
        assert found[0] == "1", found
        expect(found[1] == "1", f"the row was 1, and is now {found[1]}")

        def restored(path):
            ok(cluster.call("table", "put", "r", path))
            return rows(cluster, "SELECT * FROM r")

        expect(restored((folder / "day=2027-01-09/t").rename(folder / "day=2027-01-09/run=2")) == ["1"], "a renamed backup has changed")
        expect(restored(folder / "t/day=2027-01-09/*.parquet") == ["1"], "a glob of the backup's files has gained a column")
        ok(cluster.call("run", "CREATE TABLE days AS SELECT 1 AS k, 5 AS day; INSERT INTO days VALUES (2, NULL)"))
        ok(cluster.call("table", "get", "days", folder / "days/day=monday"))
        expect(sorted(restored(folder / "days/day=monday")) == ["1,5", "2,"], "the table's own column of that name has changed")
        ok(cluster.call("run", "SELECT * FROM days", "--output", folder / "export", "--partition-by", "day"))
        expect(restored(folder / "export/day=5") == ["1,5"], "one partition of an export has lost its column")
        expect(restored(folder / "t") == ["1,2027-01-09"], "a folder of dated backups has lost its column")


@case
def recover_does_not_take_a_full_disk_for_a_bad_argument(folder):
    """`recover` does not exit with 2 because its output's disk has no inodes left.

    Bug: 1303
    """
    with local_cluster(folder, workers=1) as cluster:
        ok(tidewater("run", "SELECT 1 AS n", "--save", "t", *cluster))
    words = "recover", "--not-rolled-back", "--data", folder / "cluster/workers/1", "--output"
    ok(tidewater(*words, folder / "control"))
    sh(f"mkdir {folder}/disk && mount -t tmpfs -o nr_inodes=2 tmpfs {folder}/disk")
    done = tidewater(*words, folder / "disk/out")
    sh(f"umount {folder}/disk")
    expect(done.returncode in (1, 3), f"exit {done.returncode}: {last_line(done)}")


@case
def a_recursive_glob_of_one_backup_adds_no_column(folder):
    """`day=1/**/*.parquet` restores what `day=1/*.parquet` does.

    Bug: 1424
    """
    with local_cluster(folder, workers=1) as cluster:
        ok(tidewater("run", "CREATE TABLE t AS SELECT 7 AS k", *cluster))
        ok(tidewater("table", "get", "t", folder / "day=1", *cluster))
        found = [restored(cluster, folder / "day=1" / pattern) for pattern in ("*.parquet", "**/*.parquet")]
        expect(found == [["k", "7"]] * 2, f"the rows are {found}")


if __name__ == "__main__":
    main()
