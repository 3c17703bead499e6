"""Values that are longer than a reader's usual memory."""

import os

import pyarrow as pa
import pyarrow.parquet as pq
from harness import case, expect, local_cluster, main, ok, open_bug, tidewater
from steps import last_line, machines, start


def long_string(folder, mib):
    pq.write_table(pa.table({"id": [1, 2], "s": [os.urandom(mib << 19).hex(), "x"]}), path := folder / f"{mib}.parquet")
    return path


@case
def a_table_with_a_long_value_can_be_backed_up(folder):
    """`table get` copies a table with a string of 9 MiB beside a VARCHAR(n), which its workers of 4 GiB read without trouble.

    Bug: 1301
    """
    (inputs := folder / "in").mkdir()
    path = long_string(inputs, 9)
    with machines(folder, 3, memory="4GiB", security=("--open", "--allow-path", inputs)) as cluster:
        start(cluster)
        cluster.ready()

        def get(name, declared):
            ok(cluster.call("run", f"CREATE TABLE {name} (id BIGINT, s STRING, c {declared}); INSERT INTO {name} SELECT *, 'a' FROM '{path}'"))
            ok(cluster.call("run", f"SELECT * FROM {name}", "--format", "csv"))
            return cluster.call("table", "get", name, folder / name)

        ok(get("plain", "STRING"))
        done = [get("varying", "VARCHAR(5)"), get("padded", "CHAR(5)")]
        expect(not any(it.returncode for it in done), f"exit codes {[it.returncode for it in done]}: {last_line(done[0])}")


@case
def a_long_array_beside_a_timestamp_can_be_exported(folder):
    """`--output` writes an array of a million numbers beside a declared TIMESTAMP, as 0.3.0 does.

    Bug: 1301
    """
    pq.write_table(pa.table({"id": range(0, 7_919_000_000, 7919)}), path := folder / "ids.parquet")
    with local_cluster(folder, memory="4GiB") as cluster:
        sql = f"CREATE TABLE t (ids ARRAY<BIGINT>, ts TIMESTAMP); INSERT INTO t SELECT array_agg(id), '2027-01-01' FROM '{path}'"
        ok(tidewater("run", sql, *cluster))
        ok(tidewater("run", "SELECT ids FROM t", "--output", folder / "control", *cluster))
        done = tidewater("run", "SELECT * FROM t", "--output", folder / "out", *cluster)
        expect(done.returncode == 0, last_line(done))


@case
def a_saved_long_value_is_readable_or_refused(folder):
    """Workers of 256 MiB either refuse to insert a string of 9 MiB, or can read it afterwards.

    Bug: 1302
    """
    path = long_string(folder, 9)
    with local_cluster(folder, memory="256MiB") as cluster:
        ok(tidewater("run", f"SELECT * FROM '{long_string(folder, 5)}'", "--save", "control", *cluster))
        ok(tidewater("run", "SELECT length(s) FROM control", *cluster))
        if tidewater("run", f"SELECT * FROM '{path}'", "--save", "t", *cluster).returncode == 0:
            done = tidewater("run", "SELECT length(s) FROM t", *cluster)
            expect(done.returncode == 0, f"saved with exit 0, and then: {last_line(done)}")


@case
def a_scan_that_makes_room_for_a_long_value_keeps_its_rows(folder):
    """The rows around a value of 12 MiB are each read once, although their row group is opened again with less read-ahead.

    Bug: 1302
    """
    values = [os.urandom(12 << 19).hex() if n == 20_001 else f"v{n}" for n in range(30_000)]
    pq.write_table(pa.table({"id": range(30_000), "s": values, "l": [[n] for n in range(30_000)]}), path := folder / "t.parquet")
    with local_cluster(folder, memory="256MiB", workers=1) as cluster:
        ok(tidewater("run", f"SELECT * FROM '{path}'", "--save", "t", *cluster))
        done = tidewater("run", "SELECT count(*), sum(get(l, 0)), sum(id * length(s)) FROM t", "--format", "csv", *cluster)
    wanted = f"30000,{sum(range(30_000))},{sum(n * len(value) for n, value in enumerate(values))}"
    expect(done.stdout.splitlines()[1:] == [wanted], f"expected {wanted}, got {done.stdout} {last_line(done)}")


@open_bug
def a_saved_value_beyond_a_scans_memory_is_readable_or_refused(folder):
    """Workers of 256 MiB either refuse to save a string of 16 MiB, or can read it afterwards.

    Bug: 1302
    Class: REFUSAL
    Cause: the input's value is in a dictionary, which can get memory beyond the scan's own. The saved one is in a plain page.
    """
    with local_cluster(folder, memory="256MiB", workers=1) as cluster:
        if tidewater("run", f"SELECT * FROM '{long_string(folder, 16)}'", "--save", "t", *cluster).returncode == 0:
            done = tidewater("run", "SELECT length(s) FROM t", *cluster)
            expect(done.returncode == 0, f"saved with exit 0, and then: {last_line(done)}")


if __name__ == "__main__":
    main()
