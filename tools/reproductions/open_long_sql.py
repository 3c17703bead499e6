"""Open bugs of generated SQL."""


import duckdb
from fixtures.services import said
from harness import expect, local_cluster, main, ok, open_bug, tidewater


def thousand_rows(folder):
    duckdb.sql(f"COPY (SELECT i AS id, i % 7 AS k, i % 100 AS v FROM range(1000) t(i)) TO '{folder}/t.parquet'")
    return "--table", f"t={folder}/t.parquet"


def run_file(folder, sql, *flags, timeout=240):
    (path := folder / "statement.sql").write_text(sql)
    return tidewater("run", "--file", path, "--format", "csv", *flags, timeout=timeout)


@open_bug
def a_flat_chain_of_five_hundred_conditions_runs(folder):
    """A WHERE with 500 alternatives runs, since the manual allows 40,000 operators and 256 KiB of text.

    Bug: 2340
    Class: REFUSAL
    Promise: 13.16, 13.31
    Trigger: 400 or more terms that OR, AND, + or || join, without any nesting. Programs that generate filters write these.
    Symptom: expected 500, as Spark and DuckDB give. Got exit 2 and "an expression is nested more than 400 deep", on workers of any
        size and in both dialects. The manual states no such limit.
    Cause: `count_nodes` in crates/query/sql/src/parse.rs measures the parser's tree, in which a flat chain leans to the left.
    Fix: balance chains of AND and OR before the depth is measured, and state the limit for the other operators.
    """
    table = thousand_rows(folder)
    with local_cluster(folder, memory="256MiB") as cluster:

        def count(terms):
            chain = " OR ".join(f"(id = {n} AND k = {n % 7})" for n in range(terms))
            return run_file(folder, f"SELECT count(*) AS n FROM t WHERE {chain}", *table, *cluster)

        assert ok(count(300)).stdout.split() == ["n", "300"]
        done = count(500)
        expect(done.stdout.split() == ["n", "500"], f"expected 500, got {said(done)}")


@open_bug
def five_hundred_scalar_subqueries_are_planned(folder):
    """A SELECT of 550 scalar subqueries over one small file is accepted, since the manual allows about 2,000 subqueries.

    Bug: 2341
    Class: REFUSAL
    Promise: 13.31
    Trigger: over 340 scalar subqueries in one SELECT on workers of 64 MiB, or about 500 on workers of any size, as in a generated
        report of data checks.
    Symptom: expected one row. Got exit 3 and "the list of files takes 4.9 MiB ... use fewer, larger files", although the table is
        one file of 6 KiB. The plan grows with the square of the subqueries: 2.7 MiB for 400, and 15.9 MiB for 1,000.
    Cause: each subquery becomes a join that repeats the columns of all the earlier ones in the plan. This is inferred from the sizes.
    Fix: let a join name only the columns that it adds, or gather all scalar subqueries in one broadcast. Blame files only if they
        are what is large.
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


if __name__ == "__main__":
    main()
