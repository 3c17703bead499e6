"""What a table keeps through a copy, an export and a backup."""

import os

import pyarrow as pa
import pyarrow.parquet as pq
from harness import case, expect, local_cluster, main, ok, tidewater

TOKYO = ("--time-zone", "Asia/Tokyo")


def rows(sql, *words):
    return sorted(ok(tidewater("run", sql, "--format", "csv", *words)).stdout.splitlines()[1:])


@case
def a_restore_from_a_dated_folder_has_the_tables_columns(folder):
    """`table put` of what `table get` wrote to `backups/day=2027-01-09/t` gives the table's own columns.

    Bug: 946
    """
    with local_cluster(folder) as cluster:
        ok(tidewater("run", "CREATE TABLE t AS SELECT 5 AS n", *cluster))

        def restored(path):
            ok(tidewater("table", "get", "t", folder / path, *cluster))
            ok(tidewater("table", "put", "restored", folder / path, *cluster))
            return rows("SELECT * FROM restored", *cluster)

        assert restored("backups/2027-01-09/t") == ["5"]
        expect((found := restored("backups/day=2027-01-09/t")) == ["5"], f"the restored row is {found}")


@case
def a_declared_timestamp_is_an_instant_in_an_output(folder):
    """`--output` of a column that is declared as TIMESTAMP writes instants, as CREATE TABLE AS does for a Delta table.

    Bug: 947
    """
    with local_cluster(folder) as cluster:
        ok(tidewater("run", "CREATE TABLE scans (seen TIMESTAMP); INSERT INTO scans VALUES ('2027-01-01 19:00:00+09:00')", *cluster))
        ok(tidewater("run", "CREATE TABLE d AS SELECT * FROM scans", "--table", f"d={folder}/created#format=delta", *cluster))
        ok(tidewater("run", "SELECT * FROM scans", "--output", folder / "exported", "--output-format", "delta", *cluster))
        table, created, exported = (rows(f"SELECT hour(seen) FROM {it}", *TOKYO, *cluster) for it in ("scans", f"'{folder}/created'", f"'{folder}/exported'"))
        assert table == created
        expect(exported == table, f"in Tokyo the table has the hour {table}, and its export {exported}")


@case
def to_timestamp_of_a_declared_timestamp_stays_an_instant(folder):
    """A table's column that is computed as `to_timestamp(seen)` from a declared TIMESTAMP has instants, as docs/guide/tables.md says.

    Bug: 947
    """
    with local_cluster(folder) as cluster:
        ok(tidewater("run", """CREATE TABLE scans (seen TIMESTAMP); INSERT INTO scans VALUES ('2027-01-01 19:00:00+09:00');
            CREATE TABLE copy AS SELECT CAST(seen AS TIMESTAMP) AS a, to_timestamp(seen) AS b FROM scans""", *cluster))
        by_cast, by_call = rows("SELECT hour(a), hour(b) FROM copy", *TOKYO, *cluster)[0].split(",")
        expect(by_cast == by_call, f"in Tokyo the cast has the hour {by_cast}, and to_timestamp {by_call}")


@case
def a_field_is_not_read_from_a_column_that_is_named_like_it(folder):
    """Without quotes, `address.geo.zip` is the struct's field, as in DuckDB, although a column is named `"address.geo.zip"`.

    Bug: 948
    """
    with local_cluster(folder) as cluster:

        def left_by_a_delete(name, column):
            query = f"""SELECT id, {{'geo': {{'zip': id}}}} AS address, 3 - id AS "{column}" FROM (VALUES (1), (2)) v(id)"""
            if tidewater("run", query, "--save", name, "--request-id", name, *cluster).returncode:
                return None
            if tidewater("run", f"DELETE FROM {name} WHERE address.geo.zip = 1", *cluster).returncode:
                return None
            return rows(f"SELECT id FROM {name}", *cluster)

        assert left_by_a_delete("plain", "other") == ["2"]
        expect((left := left_by_a_delete("dotted", "address.geo.zip")) in (None, ["2"]), f"the DELETE of row 1 has left the rows {left}")


@case
def a_long_value_can_be_put(folder):
    """`table put` stores a value of 8 MiB, as a job can, and `table get` returns it.

    Bug: 911
    """
    written = pa.table({"note": [os.urandom(4 << 20).hex()]})
    pq.write_table(written, folder / "long.parquet")
    with local_cluster(folder) as cluster:
        done = tidewater("table", "put", "t", folder / "long.parquet", *cluster)
        expect(done.returncode == 0, done.stderr)
        ok(tidewater("table", "get", "t", folder / "copy", *cluster))
        expect(pq.read_table(folder / "copy") == written, "the value has changed")


@case
def a_view_reads_the_same_file_from_every_folder(folder):
    """A view's relative path is that of its creator, and the name of a column that reads a view has only the view's text.

    Bug: 949
    """
    for name in "creator", "reader":
        (folder / name).mkdir()
        pq.write_table(pa.table({"owner": [name]}), folder / name / "t.parquet")
    with local_cluster(folder) as cluster:
        ok(tidewater("run", "CREATE VIEW v AS SELECT * FROM 't.parquet' WHERE length('t.parquet') = 9; CREATE VIEW one AS SELECT 1 AS n", *cluster, cwd=folder / "creator"))
        found = ok(tidewater("run", "SELECT owner, (SELECT n FROM one) FROM v", "--format", "csv", *cluster, cwd=folder / "reader")).stdout
        expect(found.splitlines() == ["owner,(SELECT n FROM (SELECT 1 AS n) AS one)", "creator,1"], found)


@case
def an_output_takes_no_options_of_an_input(folder):
    """`--output 'x#format=delta'` is refused, and writes no plain Parquet to a folder of that name.

    Bug: 950
    """
    done = tidewater("run", "SELECT 1 AS n", "--output", path := folder / "x#format=delta")
    expect(done.returncode == 2 and not path.exists(), f"exit {done.returncode}: {done.stderr}")


@case
def a_table_that_was_saved_with_dotted_names_can_be_restored(folder):
    """If a save succeeds, `table put` takes what `table get` or `recover` writes of it.

    Bug: 952
    """
    columns = ["{'b': {'c': 1}} AS a", """{'b': {'c': 1}} AS a, 2 AS "a.b.c" """, """{'b': 1} AS a, 2 AS "A.b" """, "{'a.b': 5, 'a': {'b': 6}} AS s"]
    with local_cluster(folder) as cluster:

        def is_stranded(n):
            if tidewater("run", f"SELECT {columns[n]}", "--save", "t", "--request-id", n, *cluster).returncode:
                return False
            ok(tidewater("table", "get", "t", folder / str(n), *cluster))
            return tidewater("table", "put", "restored", folder / str(n), *cluster).returncode != 0

        assert not is_stranded(0)
        stranded = [columns[n] for n in (1, 2, 3) if is_stranded(n)]
        expect(not stranded, f"saved and exported, but refused by table put: {stranded}")


if __name__ == "__main__":
    main()
