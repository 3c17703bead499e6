"""Generated SQL, with hundreds of terms or subqueries."""


import duckdb
from fixtures.services import said
from harness import case, expect, local_cluster, main, ok, tidewater


def thousand_rows(folder):
    duckdb.sql(f"COPY (SELECT i AS id, i % 7 AS k, i % 100 AS v FROM range(1000) t(i)) TO '{folder}/t.parquet'")
    return "--table", f"t={folder}/t.parquet"


def run_file(folder, sql, *flags, timeout=240):
    (path := folder / "statement.sql").write_text(sql)
    return tidewater("run", "--file", path, "--format", "csv", *flags, timeout=timeout)


@case
def a_flat_chain_of_five_hundred_conditions_runs(folder):
    """A WHERE with 500 alternatives runs, since the manual allows 40,000 operators and 256 KiB of text.

    Bug: 2340
    """
    table = thousand_rows(folder)
    with local_cluster(folder, memory="256MiB") as cluster:

        def count(terms):
            chain = " OR ".join(f"(id = {n} AND k = {n % 7})" for n in range(terms))
            return run_file(folder, f"SELECT count(*) AS n FROM t WHERE {chain}", *table, *cluster)

        assert ok(count(300)).stdout.split() == ["n", "300"]
        done = count(500)
        expect(done.stdout.split() == ["n", "500"], f"expected 500, got {said(done)}")
        for dialect in "tidewater", "spark":
            for sql, wanted in [
                ("SELECT count(*) FROM t WHERE " + " AND ".join(f"id <> {n} AND 1 / (id - {n}) <> 0" for n in range(900)), "100"),
                ("SELECT count(*) FROM t WHERE " + " OR ".join(f"id = {n} OR 1 / (id - {n}) = 0" for n in range(900)), "900"),
                ("SELECT sum(" + " + ".join(f"if(id = {n}, 0.5, 0)" for n in range(700)) + ") FROM t", "350.0"),
                ("SELECT max(length(" + " || ".join(["k"] * 700) + ")) FROM t", "700"),
            ]:
                done = run_file(folder, sql, "--dialect", dialect, *table, *cluster)
                expect(done.stdout.splitlines()[1:] == [wanted], f"{sql[:80]} in {dialect}: {said(done)}")


@case
def five_hundred_scalar_subqueries_are_planned(folder):
    """A SELECT of 550 scalar subqueries over one small file is accepted, since the manual allows about 2,000 subqueries.

    Bug: 2341
    """
    table = thousand_rows(folder)
    with local_cluster(folder, memory="256MiB") as cluster:

        def submit(count):
            sql = "SELECT " + ", ".join(f"(SELECT sum(v) FROM t WHERE id > {n}) AS c{n}" for n in range(count))
            (path := folder / "statement.sql").write_text(sql)
            return tidewater("run", "--file", path, *table, "--save", f"checks{count}", "--detach", *cluster, timeout=240)

        ok(submit(100))
        done = submit(550)
        expect(done.returncode == 0, f"expected the job to be accepted, got {said(done)}")


@case
def hundreds_of_subqueries_have_their_own_values(folder):
    """Each of 550 subqueries gives its own value, whether it is constant or correlated, and so do the marks of IN.

    Bug: 2341
    """
    table = thousand_rows(folder)
    values = ["(SELECT max(v) FROM t WHERE {} AND id < {})", "(SELECT min(v || 'x') FROM t WHERE {} AND id > {})",
              "(SELECT count(*) > 30 FROM t WHERE {} AND id < {})", "(SELECT CAST(sum(v) AS DECIMAL(9, 1)) FROM t WHERE {} AND id < {})"]

    def selected(condition):
        return f"SELECT id, {', '.join(f'{values[n % 4].format(condition, n)} AS c{n}' for n in range(550))} FROM t AS o WHERE id IN (3, 5)"

    marks = "SELECT count(*) FROM t WHERE " + " OR ".join(f"id IN (SELECT id + 1 FROM t WHERE id = {n})" for n in range(550))
    reference = duckdb.connect()
    reference.sql(f"CREATE TABLE t AS FROM '{folder}/t.parquet'")

    def wanted(id, k):
        found = (reference.sql("SELECT " + values[n % 4].format(f"k = {k}", n)).fetchall()[0][0] for n in range(550))
        return ",".join("" if it is None else str(it).lower() for it in (id, *found))

    with local_cluster(folder, workers=2, memory="512MiB") as cluster:
        for sql, rows in (selected("k = 3"), [wanted(3, 3), wanted(5, 3)]), (selected("k = o.k"), [wanted(3, 3), wanted(5, 5)]), (marks, ["550"]):
            done = run_file(folder, sql, *table, *cluster, timeout=900)
            expect(sorted(done.stdout.split()[1:]) == rows, f"{sql[:80]}: {said(done)}")


@case
def sql_beyond_a_limit_is_refused_with_that_limit(folder):
    """The refusal is short, and names the limit, in either dialect.

    Bug: 2344
    """
    table = thousand_rows(folder)
    for dialect in "tidewater", "spark":
        for sql, limit in [("SELECT a" + "[1]" * 20_000, "400 deep"), ("SELECT " + " + ".join(["v"] * 5000) + " FROM t", "400 deep"),
                           ("SELECT 1 FROM t WHERE " + " OR ".join(["v + k = id - v"] * 8000), "50000 operators")]:
            done = run_file(folder, sql, "--dialect", dialect, *table, "--workers", 1, "--cores", 1)
            expect(done.returncode == 2 and limit in done.stderr and len(done.stderr) < 2000, f"{sql[:40]} in {dialect}: {said(done)}")


if __name__ == "__main__":
    main()
