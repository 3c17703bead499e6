"""What `recover` vouches for and writes, and what `table put` makes of its files."""

import json
import os
import shutil
import struct
import time

import pyarrow as pa
import pyarrow.parquet as pq
from harness import case, expect, local_cluster, main, ok, sh, tidewater
from steps import machines, start, wait_until_down


def run(cluster, sql, *flags, **more):
    return tidewater("run", sql, *flags, *cluster, **more)


def rows(cluster, sql, *flags, **more):
    return sorted(ok(run(cluster, sql, "--format", "csv", *flags, **more)).stdout.splitlines()[1:])


def subfolder(folder, name):
    (folder / name).mkdir()
    return folder / name


def recover(old, output):
    ok(tidewater("recover", "--data", *sorted((old / "cluster/workers").iterdir()), "--output", output, "--not-rolled-back"))


def lower_the_footers_maximum(path, value):
    """Clears one bit of the maximum in the footer's statistics, and leaves the pages alone."""
    data = path.read_bytes()
    at = len(data) - 8 - struct.unpack("<I", data[-8:-4])[0]
    assert struct.pack("<q", value) in data[at:]
    path.write_bytes(data[:at] + data[at:].replace(struct.pack("<q", value), struct.pack("<q", value & ~(1 << 19))))


@case
def a_table_that_was_put_does_not_believe_a_false_footer(folder):
    """A table that `table put` has loaded answers as its file does, although the file's footer has a false statistic.

    Bug: 2660
    """
    count = "SELECT count(*) FROM {} WHERE k > 500000"
    pq.write_table(pa.table({"k": [*range(1000, 2000), 777777]}), foreign := folder / "foreign.parquet", use_dictionary=False)
    wrong = []
    with local_cluster(folder, memory="128MiB") as cluster:
        ok(run(cluster, f"CREATE TABLE t AS SELECT * FROM '{foreign}'"))
        ok(tidewater("table", "get", "t", folder / "backup", *cluster))
        [part] = (folder / "backup").glob("*.parquet")
        for path in foreign, folder / "backup":
            ok(tidewater("table", "put", "t", path, *cluster))
            assert rows(cluster, count.format("t")) == ["1"], "the control"
        for file in foreign, part:
            lower_the_footers_maximum(file, 777777)
        for path in folder / "backup", foreign, f"{foreign}#statistics=ignore":
            assert rows(cluster, count.format("x"), "--table", f"x={path}") == ["1"], "the file itself"
            if tidewater("table", "put", "t", path, *cluster).returncode == 0:
                found = rows(cluster, count.format("t"))
                ok(run(cluster, "DELETE FROM t WHERE k > 500000"))
                if (seen := (found, rows(cluster, "SELECT max(k) FROM t"))) != (["1"], ["1999"]):
                    wrong.append((os.path.basename(path), *seen))
    expect(not wrong, f"(source, rows above 500000, maximum after their DELETE) is {wrong}, and should be 1 and 1999")


@case
def a_file_with_true_statistics_is_stored_as_it_is(folder):
    """Checking the statistics does not make `table put` rewrite a sound file, whatever its types."""
    count = 3000
    numbers = [None if n % 7 == 0 or n >= 2000 else n for n in range(count)]
    columns = {"n": numbers, "x": [n / 3 + 1 for n in range(count)], "s": [f"depot {n % 40}" for n in range(count)], "one": [True] * count,
               "day": pa.array(range(count), pa.date32()), "at": pa.array(range(count), pa.timestamp("us", "UTC")),
               "price": pa.array(range(count), pa.int16()).cast(pa.decimal128(9, 2)), "place": [{"k": n} for n in numbers]}
    pq.write_table(pa.table(columns), path := folder / "t.parquet", row_group_size=1000)
    with local_cluster(folder, memory="128MiB") as cluster:
        stored = json.loads(ok(tidewater("table", "put", "t", path, "--json", *cluster)).stdout)["bytes"]
    expect(stored == path.stat().st_size, f"a file of {path.stat().st_size} bytes was stored in {stored}")


@case
def a_recovered_table_that_is_loaded_by_a_glob_keeps_its_request_ids_and_columns(folder):
    """`table put` of `rescued/tables/t/*.parquet` loads the request ids, and adds no column.

    Bug: 2661
    """
    old, output = subfolder(folder, "old"), folder / "day=2027-01-09"
    requests = ("INSERT INTO t VALUES (1), (2)", "--request-id", "a"), ("DELETE FROM t WHERE k = 2", "--request-id", "b")
    with local_cluster(old, memory="128MiB") as cluster:
        ok(run(cluster, "CREATE TABLE t (k INT); CREATE TABLE u AS SELECT 5 AS k"))
        for request in *requests, ("INSERT INTO t VALUES (2)",):
            ok(run(cluster, *request))
    recover(old, output)
    found = []
    for n, suffix in enumerate(["", "/*.parquet"]):
        with local_cluster(subfolder(folder, f"new{n}"), memory="128MiB") as cluster:
            for name in "tu":
                ok(tidewater("table", "put", name, f"tables/{name}{suffix}" if name == "t" else f"{output}/tables/{name}{suffix}", *cluster, cwd=output))
            if rows(cluster, "SELECT * FROM t") != ["1", "2"]:
                shutil.copytree(output, folder / "plain")
                ok(tidewater("table", "put", "t", f"{folder}/plain/tables/t{suffix}", *cluster))
            found.append(([run(cluster, *request).returncode for request in requests], rows(cluster, "SELECT * FROM t"), rows(cluster, "SELECT * FROM u")))
    assert found[0] == ([2, 2], ["1", "2"], ["5"]), found
    expect(found[1] == found[0], f"(the retries' exit codes, t, u) is {found[1]} with a glob, and {found[0]} with the folder")


@case
def recover_does_not_vouch_for_the_log_of_a_removed_failure_domain(folder):
    """`recover` exits with 0 only if it has every confirmed save, also from the folder of a member that was removed.

    Bug: 2662
    """
    found = []
    for is_relabelled in True, False:
        own = subfolder(folder, str(is_relabelled))
        with machines(own, 4, domains=list("aaab"), memory="128MiB") as cluster:
            start(cluster)
            cluster.ready()
            ok(cluster.call("run", "CREATE TABLE totals AS SELECT 1 AS k; CREATE TABLE next AS SELECT 2 AS k"))
            removed = cluster.status()[3]["id"]
            cluster.kill(3)
            wait_until_down(cluster, 3)
            if cluster.call("cluster", "remove", removed).returncode != 0:
                continue
            for n in range(3 * is_relabelled):
                cluster.kill(n)
                cluster.domains[n] = f"a{n}"
                start(cluster, n)
                cluster.ready()
                time.sleep(1)
            sql = "CREATE OR REPLACE TABLE totals AS SELECT 2 AS k" if is_relabelled else "DROP TABLE totals; ALTER TABLE next RENAME TO totals"
            if cluster.call("run", sql).returncode != 0:
                continue
        for survivor in 0, 3:
            done = tidewater("recover", "--data", *map(cluster.data, range(3) if survivor == 0 else [3]), "--output", own / f"r{survivor}", "--not-rolled-back")
            if done.returncode == 0 and (seen := rows((), f"SELECT k FROM '{own}/r{survivor}/tables/totals'")) != ["2"]:
                found.append((sql, survivor, seen))
    expect(not found, f"recover exited with 0 and an old table: {found}")


@case
def recover_refuses_a_full_folder_however_its_path_is_written(folder):
    """`recover` overwrites no file of a folder that is not its own, also if the path has `..` after a folder that does not exist.

    Bug: 2663
    """
    with local_cluster(folder, memory="128MiB") as cluster:
        ok(run(cluster, "CREATE TABLE t AS SELECT 1 AS k"))
    (own := subfolder(folder, "mine") / "definitions.sql").write_text("mine")
    command = "recover", "--data", *(folder / "cluster/workers").iterdir(), "--output"
    assert tidewater(*command, folder / "mine").returncode == 2
    done = tidewater(*command, folder / "new/../mine")
    expect(own.read_text() == "mine", f"recover exited with {done.returncode}, and overwrote definitions.sql")


@case
def recover_does_not_prefer_an_earlier_runs_log_to_the_present_ones(folder):
    """`recover` of all of a cluster's intact folders gives its last confirmed save, whatever an earlier run left in the output.

    Bug: 2668
    """
    workers = folder / "cluster/workers"
    with local_cluster(folder, memory="128MiB") as cluster:
        ok(run(cluster, "CREATE TABLE t AS SELECT 'backup' AS k"))
    sh(f"cp -a {workers} {folder}/backup")
    with local_cluster(folder, memory="128MiB") as cluster:
        ok(run(cluster, "CREATE OR REPLACE TABLE t AS SELECT 'abandoned' AS k;" * 30))
    recover(folder, folder / "rescued")
    sh(f"rm -r {workers} && cp -a {folder}/backup {workers}")
    with local_cluster(folder, memory="128MiB"):
        time.sleep(0.5)
    with local_cluster(folder, memory="128MiB") as cluster:
        ok(run(cluster, "CREATE OR REPLACE TABLE t AS SELECT 'confirmed' AS k"))
    found = []
    for output in folder / "new", folder / "rescued":
        done = tidewater("recover", "--data", *workers.iterdir(), "--output", output)
        found.append(done.returncode or rows((), f"SELECT k FROM '{output}/tables/t'"))
    assert found[0] == ["confirmed"], found
    expect(found[1] == 4, f"beside the logs of an abandoned history, recover gave {found[1]} without the operator's word")
    recover(folder, folder / "rescued")
    got = rows((), f"SELECT k FROM '{folder}/rescued/tables/t'")
    expect(got == ["confirmed"], f"recover exited with 0, and has the version {got}")


@case
def no_export_or_failed_request_runs_again_after_a_recovery(folder):
    """A retry on the new cluster does not undo a correction, nor deliver a removed output again, nor publish under a closed id.

    Bug: 3260
    """
    def export(cluster, kind, value):
        flags = "--output", folder / kind, "--output-format", kind, "--partition-by", "day", "--replace-partitions"
        return run(cluster, f"SELECT '{value}' AS v, 1 AS day", *flags, "--request-id", f"{kind}-{value}")

    kinds, old = ("parquet", "delta"), subfolder(folder, "old")
    delivery = "SELECT 1 AS n", "--output", folder / "delivered", "--request-id", "delivery"
    failure = "SELECT 1 // (k - 1) AS n FROM t", "--output", folder / "failed", "--request-id", "failure"
    with local_cluster(old, memory="128MiB") as cluster:
        ok(run(cluster, "CREATE TABLE t AS SELECT 1 AS k"))
        assert run(cluster, *failure).returncode == 1
        ok(run(cluster, *delivery))
        shutil.rmtree(folder / "delivered")
        for kind in kinds:
            ok(export(cluster, kind, "bad"))
            shutil.rmtree(folder / kind)
            ok(export(cluster, kind, "fixed"))
    recover(old, folder / "rescued")
    with local_cluster(subfolder(folder, "new"), memory="128MiB") as cluster:
        ok(tidewater("table", "put", "t", folder / "rescued/tables/t", *cluster))
        ok(run(cluster, "UPDATE t SET k = 2"))
        for kind in kinds:
            found = [export(cluster, kind, value).returncode for value in ("bad", "fixed")], rows(cluster, f"SELECT v FROM '{folder / kind}'")
            expect(found == ([2, 0], ["fixed"]), f"the retries' exit codes and the rows of the {kind} output are {found}")
            ok(export(cluster, kind, "next"))
        for request in delivery, failure:
            expect((done := run(cluster, *request)).returncode == 2 and not request[2].exists(), f"{request} gave {done.returncode}: {done.stderr}")


@case
def a_recovery_names_its_tables_and_orders_its_definitions_for_loading(folder):
    """A table "a.b" stays in the default schema, and a remembered folder that is gone stops no definition that does not need it.

    Bug: 3800, 3801
    """
    (path := folder / "gone.csv").write_text("n\n1\n")
    with local_cluster(old := subfolder(folder, "old"), memory="128MiB") as cluster:
        ok(run(cluster, f"""CREATE TABLE "a.b" AS SELECT 1 AS n; CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 2 AS n; CREATE TABLE b LOCATION '{path}';
                            CREATE VIEW c AS SELECT * FROM b; CREATE VIEW d AS SELECT * FROM '{path}'; CREATE MACRO m(x) AS x + 1;
                            CREATE VIEW z AS SELECT m(n) AS n FROM s.t"""))
    path.unlink()
    data = sorted((old / "cluster/workers").iterdir())
    report = json.loads(ok(tidewater("recover", "--data", *data, "--output", folder / "rescued", "--not-rolled-back", "--json")).stdout)
    with local_cluster(subfolder(folder, "new"), memory="128MiB") as cluster:
        for table in report["tables"]:
            ok(tidewater("table", "put", table.get("put_as", table["name"]), table["path"], *cluster))
        assert "gone.csv" in tidewater("run", "-f", folder / "rescued/definitions.sql", *cluster).stderr
        expect((found := rows(cluster, "SHOW SCHEMAS")) == ["public", "s"], f"the new cluster has the schemas {found}")
        expect((found := rows(cluster, "SHOW TABLES")) == ["a.b", "s.t", "z"], f"the new cluster has {found}")


@case
def a_recovery_defines_a_table_before_a_view_of_its_earlier_version(folder):
    """The view comes first by name.

    Bug: 3263
    """
    with local_cluster(old := subfolder(folder, "old"), memory="128MiB") as cluster:
        ok(run(cluster, "SELECT 1 AS n", "--output", folder / "t", "--output-format", "delta"))
        ok(run(cluster, f"CREATE TABLE t LOCATION '{folder}/t'; CREATE VIEW a AS SELECT * FROM t VERSION AS OF 0"))
    ok(tidewater("recover", "--data", *(old / "cluster/workers").iterdir(), "--output", folder / "rescued", "--not-rolled-back"))
    with local_cluster(subfolder(folder, "new"), memory="128MiB") as cluster:
        done = tidewater("run", "-f", folder / "rescued/definitions.sql", *cluster)
        expect(done.returncode == 0, done.stderr)


if __name__ == "__main__":
    main()
