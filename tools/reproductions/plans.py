"""Plans that must not fail a valid query."""


import duckdb
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
from fixtures.services import fetch, gateway
from harness import case, expect, local_cluster, main, ok, tidewater


def run(sql, *flags):
    return tidewater("run", sql, "--time-limit", "100s", *flags)


def rows(sql, *flags):
    return sorted(ok(run(sql, "--format", "csv", *flags)).stdout.splitlines()[1:])


def message(done):
    return (done.stderr.strip().splitlines() or [""])[-1][:220]


@case
def a_cte_that_is_used_twice_does_not_fail_for_rows_that_no_reader_casts(folder):
    """A CTE's cast must not fail for a row that is read only where the cast is not needed, however many filters the CTE has.

    Bug: 2291
    """
    pq.write_table(pa.table({"id": [1, 2], "kind": ["number", "text"], "text": ["5", "abc"], "a": [1, 1], "b": [1, 1], "c": [1, 1]}), folder / "events.parquet")
    pq.write_table(pa.table({"id": [1, 2]}), folder / "depots.parquet")
    flags = ("--table", f"events={folder}/events.parquet", "--table", f"depots={folder}/depots.parquet", "--cores", 1, "--memory", "128MiB")
    sql = ("WITH chosen AS (SELECT id, kind, CAST(text AS INT) AS n FROM events JOIN depots USING (id) WHERE {}) "
           "SELECT n FROM chosen WHERE kind = 'number' UNION ALL SELECT id FROM chosen WHERE kind = 'text'")
    assert rows(sql.format("a = 1"), *flags) == ["2", "5"]
    done = run(sql.format("a = 1 AND b = 1 AND c = 1"), "--format", "csv", *flags)
    expect(sorted(done.stdout.split()[1:]) == ["2", "5"], f"with three filters it exited with {done.returncode}: {message(done)}")
    for cte in ("SELECT * FROM (SELECT *, CAST(text AS INT) AS n FROM events) JOIN depots USING (id) WHERE a = 1 AND b = 1 AND c = 1",
                "SELECT id, kind, CAST(max(text) AS INT) AS n FROM events GROUP BY id, kind",
                "SELECT id, kind, CAST(text AS INT) AS n FROM events QUALIFY row_number() OVER (PARTITION BY id ORDER BY a) = 1"):
        done = run(f"WITH chosen AS ({cte}) {sql[sql.index('SELECT n FROM'):]}", "--format", "csv", *flags)
        expect(sorted(done.stdout.split()[1:]) == ["2", "5"], f"{cte}: {message(done)}")


@case
def two_subqueries_read_no_column_of_a_partition_that_neither_needs(folder):
    """Two aggregations that each succeed must succeed together, although a column is malformed where neither reads it.

    Bug: 2292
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
    cte = "WITH c AS (SELECT t.* FROM t JOIN t AS u USING (id, day) WHERE u.id = 1 AND u.id + 0 = 1 AND t.id = 1) "
    done = run(cte + " UNION ALL ".join(parts).replace("FROM t", "FROM c"), "--format", "csv", *flags)
    expect(done.stdout.split()[1:] == ["1", "1"], f"as readers of a CTE they exited with {done.returncode}: {message(done)}")


@case
def an_export_to_many_partitions_takes_a_long_row(folder):
    """A row that can be exported to 8 partitions must also be exported to 300, since the query has no sort.

    Bug: 2293
    """
    count = 1_200_000
    notes = [f"{n * 2654435761:064x}" for n in range(count)]
    notes[459_555] = "x" * 3_000_000
    table = pa.table({"id": range(count), "depot": [n * 7919 % 300 for n in range(count)], "note": notes})
    pq.write_table(table, folder / "t.parquet", row_group_size=20_000)
    with local_cluster(folder) as cluster:
        few, many = (run(f"SELECT id, depot % {n} AS part, note FROM t", "--table", f"t={folder}/t.parquet", "--output", folder / f"out{n}",
                         "--partition-by", "part", *cluster) for n in (8, 300))
        words = "SELECT id, depot AS part, note FROM t", "--table", f"t={folder}/t.parquet", "--output", folder / "once", "--partition-by", "part"
        for _ in range(2):
            done = run(*words, "--output-format", "delta", "--request-id", "night", *cluster)
            expect(done.returncode == 0, f"with a request id, it exited with {done.returncode}: {message(done)}")
        expect(rows(f"SELECT count(*) FROM '{folder}/once'", *cluster) == [str(count)], "its retry wrote again")
        done = run(f"INSERT INTO once {words[0]}", *words[1:3], "--table", f"once={folder}/once", "--request-id", "insert", *cluster)
        expect(done.returncode == 0, f"an INSERT exited with {done.returncode}: {message(done)}")
        job = ok(run(*words[:3], "--detach", *cluster)).stdout.strip()
        done = tidewater("job", "wait", job, "--output", folder / "detached", "--partition-by", "part", *cluster)
        expect(done.returncode == 0 and ds.dataset(folder / "detached").count_rows() == count, f"detached, it gave {message(done)}")
    ok(few)
    expect(many.returncode == 0 and ds.dataset(folder / "out300").count_rows() == count, f"it exited with {many.returncode}: {message(many)}")


@case
def a_query_with_a_column_called_insert_can_be_grouped_by_name(folder):
    """`GROUP BY name` must not be taken for INSERT's BY NAME in a query that has a column called `insert`.

    Bug: 2298
    """
    sql = 'SELECT name, count(*) FROM (VALUES (\'a\', 1)) AS c(name, "{0}") WHERE c.{0} > 0 GROUP BY name'
    assert rows(sql.format("inserted")) == ["a,1"]
    done = run(sql.format("insert"), "--format", "csv")
    expect(done.stdout.split()[1:] == ["a,1"], f"it exited with {done.returncode}: {message(done)}")


@case
def the_gateway_plans_a_distinct_count_by_computed_strings_of_a_large_table(folder):
    """The size of a table does not decide whether its rollup fits the gateway's planning memory.

    Bug: 2006
    """
    def write(name, rows):
        duckdb.sql(f"""COPY (
            SELECT (hash(i // 4) >> 20)::BIGINT AS shipment, (hash(i + 3) % 1000)::INT AS grams,
                   'Distribution centre ' || (hash(i + 1) % 30) || ', Unit 14, Riverside Industrial Estate, Northampton' AS depot,
                   'Customer account ' || (hash(i + 2) % 90) || ' Holdings Limited' AS customer
            FROM range({rows}) r(i)) TO '{folder / name}.parquet'""")
        return f"--table={name}={folder / name}.parquet"

    tables = write("small", 1_000_000), write("large", 16_000_000)
    sql = "SELECT depot || ' / ' || customer AS account, upper(depot) AS place, sum(grams), count(DISTINCT shipment) FROM {} GROUP BY ALL"
    with local_cluster(folder, workers=1, memory="1GiB") as cluster, gateway(folder, *cluster, *tables) as connection:
        assert len(fetch(connection, sql.format("small"))) == 2700, "the control"
        got = fetch(connection, sql.format("large"))
    expect(isinstance(got, list) and len(got) == 2700, f"expected 2700 rows, and got: {str(got)[:300]}")


if __name__ == "__main__":
    main()
