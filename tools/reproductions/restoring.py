"""Loading recovered tables, and clients that are paused."""

import signal
import subprocess
import time

from harness import case, expect, local_cluster, main, ok, options, tidewater, wait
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


if __name__ == "__main__":
    main()
