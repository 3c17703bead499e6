"""Open bugs of plans that refuse valid queries."""


import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
from harness import expect, local_cluster, main, ok, open_bug, tidewater


def run(sql, *flags):
    return tidewater("run", sql, "--time-limit", "100s", *flags)


def rows(sql, *flags):
    return sorted(ok(run(sql, "--format", "csv", *flags)).stdout.splitlines()[1:])


def message(done):
    return (done.stderr.strip().splitlines() or [""])[-1][:220]


@open_bug
def a_cte_that_is_used_twice_does_not_fail_for_rows_that_no_reader_casts(folder):
    """A CTE's cast must not fail for a row that is read only where the cast is not needed, however many filters the CTE has.

    Bug: 2291
    Class: REFUSAL
    Promise: 13.7, 13.8
    Trigger: plain use. A CTE joins two tables, has three equalities as its filters and a cast or a division, and is used twice.
    Symptom: one reader takes the numbers of the rows with kind = 'number', and the other only the ids of the rest. The job
        fails with "Cannot cast string 'abc'". It succeeds with one filter, and in 0.3.1 with all three.
    Cause: `is_selective_join` in crates/query/sql/src/optimize/estimate.rs accepts a projection that can fail. The CTE is
        then shared, and computes every column that any reader needs for every row that any reader keeps.
    Fix: share only the part of a CTE below its first expression that can fail.
    """
    pq.write_table(pa.table({"id": [1, 2], "kind": ["number", "text"], "text": ["5", "abc"], "a": [1, 1], "b": [1, 1], "c": [1, 1]}), folder / "events.parquet")
    pq.write_table(pa.table({"id": [1, 2]}), folder / "depots.parquet")
    flags = ("--table", f"events={folder}/events.parquet", "--table", f"depots={folder}/depots.parquet", "--cores", 1, "--memory", "128MiB")
    sql = ("WITH chosen AS (SELECT id, kind, CAST(text AS INT) AS n FROM events JOIN depots USING (id) WHERE {}) "
           "SELECT n FROM chosen WHERE kind = 'number' UNION ALL SELECT id FROM chosen WHERE kind = 'text'")
    assert rows(sql.format("a = 1"), *flags) == ["2", "5"]
    done = run(sql.format("a = 1 AND b = 1 AND c = 1"), "--format", "csv", *flags)
    expect(sorted(done.stdout.split()[1:]) == ["2", "5"], f"with three filters it exited with {done.returncode}: {message(done)}")


@open_bug
def two_subqueries_read_no_column_of_a_partition_that_neither_needs(folder):
    """Two aggregations that each succeed must succeed together, although a column is malformed where neither reads it.

    Bug: 2292
    Class: REFUSAL
    Promise: B1
    Trigger: two subqueries aggregate a CSV table of over a million rows. One day has a malformed value in a column that
        only the subquery of another day reads.
    Symptom: the count of day 1 and the sum of day 2 succeed alone, and together in 0.3.1. Together they now fail for a
        value of day 1 in the summed column.
    Cause: `Sibling::of` in crates/query/sql/src/optimize/siblings.rs checks that no expression can fail, but a scan can fail
        too. The merged scan reads all the siblings' columns from all their files.
    Fix: merge the scans of a table whose values can be refused only if the siblings read the same files or the same columns.
    """
    for day in 1, 2:
        (folder / f"t/day={day}").mkdir(parents=True)
        lines = (f"{n},{'unknown' if (day, n) == (1, 650_000) else 1}\n" for n in range(900_000))
        (folder / f"t/day={day}/scans.csv").write_text("id,grams\n" + "".join(lines))
    flags = ("--table", f"t={folder}/t", "--cores", 1, "--memory", "256MiB")
    parts = "SELECT count(*) FROM t WHERE day = 1", "SELECT sum(grams) FROM t WHERE day = 2"
    assert [rows(part, *flags) for part in parts] == [["900000"], ["900000"]]
    done = run("SELECT ({}) AS a, ({}) AS b".format(*parts), "--format", "csv", *flags)
    expect(done.stdout.split()[1:] == ["900000,900000"], f"together they exited with {done.returncode}: {message(done)}")


@open_bug
def an_export_to_many_partitions_takes_a_long_row(folder):
    """A row that can be exported to 8 partitions must also be exported to 300, since the query has no sort.

    Bug: 2293
    Class: REFUSAL
    Promise: B7, 13.31
    Trigger: plain use with rare data. An export of over 64 MiB to many partitions has one long value that the sample
        misses. On workers of 64 MiB that is 3 MB.
    Symptom: `SELECT *` with --partition-by fails with "a row is too large for the memory cap, which allows 2.6 MiB of strings
        in a row that is joined or sorted". It succeeds with 8 partitions, and in 0.3.1 with 300.
    Cause: `sort_by_partition` in crates/query/planner/src/cut/partitions.rs adds a sort if the sample has no long row.
        The sort is only meant to give fewer files, but nothing falls back when it meets such a row.
    Fix: let rows that are too long for the added sort pass it by, or run the job again without the sort.
    """
    count = 1_200_000
    notes = [f"{n * 2654435761:064x}" for n in range(count)]
    notes[459_555] = "x" * 3_000_000
    table = pa.table({"id": range(count), "depot": [n * 7919 % 300 for n in range(count)], "note": notes})
    pq.write_table(table, folder / "t.parquet", row_group_size=20_000)
    with local_cluster(folder) as cluster:
        few, many = (run(f"SELECT id, depot % {n} AS part, note FROM t", "--table", f"t={folder}/t.parquet", "--output", folder / f"out{n}",
                         "--partition-by", "part", *cluster) for n in (8, 300))
    ok(few)
    expect(many.returncode == 0 and ds.dataset(folder / "out300").count_rows() == count, f"it exited with {many.returncode}: {message(many)}")


@open_bug
def a_query_with_a_column_called_insert_can_be_grouped_by_name(folder):
    """`GROUP BY name` must not be taken for INSERT's BY NAME in a query that has a column called `insert`.

    Bug: 2298
    Class: REFUSAL
    Promise: B1
    Trigger: rare names. The unquoted word `insert` comes before `BY name`, with no SELECT or FROM between them.
    Symptom: `… WHERE c.insert > 0 GROUP BY name` is refused as a syntax error. It runs in 0.3.1, and with another name for
        either column.
    Cause: `list_by_name` in crates/query/sql/src/change/syntax.rs looks for the word INSERT anywhere in any statement.
    Fix: respell only a statement that begins with INSERT, after any EXPLAIN.
    """
    sql = 'SELECT name, count(*) FROM (VALUES (\'a\', 1)) AS c(name, "{0}") WHERE c.{0} > 0 GROUP BY name'
    assert rows(sql.format("inserted")) == ["a,1"]
    done = run(sql.format("insert"), "--format", "csv")
    expect(done.stdout.split()[1:] == ["a,1"], f"it exited with {done.returncode}: {message(done)}")


if __name__ == "__main__":
    main()
