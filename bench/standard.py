"""Runs the h2o group-by queries and those of ClickBench, checks each answer against DuckDB's, and times both.

    python bench/standard.py target/release/tidewater
    python bench/standard.py target/release/tidewater --clickbench ClickBench/duckdb/queries.sql [--hits hits.parquet]

ClickBench's licence is not ours, so its queries come from a checkout of https://github.com/ClickHouse/ClickBench.
Without `--hits`, they run on generated rows that have only the columns which they use. Times on those rows cannot be
compared with published ones. The exit code is 1 if a query failed or gave another answer.
"""

import argparse
import os
import re
import shutil
import sys
import tempfile
import time
from pathlib import Path

import duckdb

from machine import LocalCluster

H2O = [
    "SELECT id1, sum(v1) AS v1 FROM x GROUP BY id1",
    "SELECT id1, id2, sum(v1) AS v1 FROM x GROUP BY id1, id2",
    "SELECT id3, sum(v1) AS v1, avg(v3) AS v3 FROM x GROUP BY id3",
    "SELECT id4, avg(v1) AS v1, avg(v2) AS v2, avg(v3) AS v3 FROM x GROUP BY id4",
    "SELECT id6, sum(v1) AS v1, sum(v2) AS v2, sum(v3) AS v3 FROM x GROUP BY id6",
    "SELECT id4, id5, median(v3) AS median_v3, stddev(v3) AS sd_v3 FROM x GROUP BY id4, id5",
    "SELECT id3, max(v1) - min(v2) AS range_v1_v2 FROM x GROUP BY id3",
    "SELECT id6, v3 FROM x WHERE v3 IS NOT NULL QUALIFY row_number() OVER (PARTITION BY id6 ORDER BY v3 DESC) <= 2",
    "SELECT id2, id4, pow(corr(v1, v2), 2) AS r2 FROM x GROUP BY id2, id4",
    "SELECT id1, id2, id3, id4, id5, id6, sum(v3) AS v3, count(*) AS n FROM x GROUP BY id1, id2, id3, id4, id5, id6",
]
# DuckDB rounds a sum of floats at each step, and Tidewater only once.
FLOAT_TOLERANCE = 1e-9


def below(limit, salt):
    """DuckDB combines two hashes weakly, so without the outer hash the columns would be correlated."""
    return f"(hash(hash(i, '{salt}')) % {limit})::BIGINT"


def skewed(limit, salt):
    """Returns SQL for a log-uniform number from 1 to `limit`."""
    return f"pow({limit}, {below(10**6, salt)} / 1e6)::BIGINT"


def one_in(count, salt, rare, common):
    return f"CASE WHEN {below(count, salt)} = 0 THEN {rare} ELSE {common} END"


def h2o_rows(rows):
    groups = max(rows // 100, 1)
    return f"""SELECT printf('id%03d', {below(100, 1)}) AS id1, printf('id%03d', {below(100, 2)}) AS id2,
        printf('id%010d', {below(groups, 3)}) AS id3, {below(100, 4)}::INT AS id4, {below(100, 5)}::INT AS id5,
        {below(groups, 6)}::INT AS id6, 1 + {below(5, 7)}::INT AS v1, 1 + {below(15, 8)}::INT AS v2,
        {below(10**8, 9)} / 1e6 AS v3 FROM range({rows}) t(i)"""


def hits_rows(rows):
    """The constants are those that ClickBench's queries filter by, so that no answer is empty."""

    def url(salt):
        sites = ["www.shop.example", "news.example", "www.google.example", "google-fans.example", "пример.example"]
        address = f"'http://' || {sites}[{skewed(5, salt)}] || '/' || {skewed(rows, salt + ' page')}"
        return one_in(20, salt + " empty", "''", address)

    def wide(number):
        return f"(hash({number}) >> 1)::BIGINT"

    seen = f"TIMESTAMP '2013-07-01' + to_seconds(i * 31 * 86400 // {rows})"
    columns = {
        "WatchID": wide("i"),
        "UserID": one_in(10_000, "user", 435090932899640449, wide(skewed(rows // 5, "users"))),
        "CounterID": f"{one_in(3, 'counter', 62, skewed(5000, 'counters'))}::INT",
        "EventTime": seen,
        "EventDate": f"({seen})::DATE",
        "ClientIP": f"({wide(skewed(rows // 10, 'ip'))} % 2000000000)::INT",
        "RegionID": f"{skewed(5000, 'region')}::INT",
        "URL": url("url"),
        "Referer": url("referer"),
        "URLHash": one_in(2, "url hash", 2868770270353813622, wide(skewed(rows, "urls"))),
        "RefererHash": one_in(2, "referer hash", 3594120000172545465, wide(skewed(rows, "referers"))),
        "Title": one_in(30, "title", "'Google '", "'Страница '") + f" || {skewed(rows // 10, 'titles')}",
        "SearchPhrase": one_in(7, "phrase", f"'запрос ' || {skewed(rows // 10, 'phrases')}", "''"),
        "MobilePhoneModel": one_in(20, "phone", f"'model ' || {skewed(150, 'models')}", "''"),
        "TraficSourceID": f"({below(9, 'source')} - 1)::SMALLINT",
    }
    for name, limit in [("ResolutionWidth", 2000), ("WindowClientWidth", 2000), ("WindowClientHeight", 1200)]:
        columns[name] = f"{skewed(limit, name)}::SMALLINT"
    for name, share, limit in [("AdvEngineID", 100, 20), ("SearchEngineID", 7, 90), ("MobilePhone", 20, 40)]:
        columns[name] = f"{one_in(share, name, skewed(limit, name + 's'), 0)}::SMALLINT"
    for name in ["IsRefresh", "IsLink", "IsDownload", "DontCountHits"]:
        columns[name] = f"{one_in(10, name, 1, 0)}::SMALLINT"
    return f"SELECT {', '.join(f'{value} AS {name}' for name, value in columns.items())} FROM range({rows}) t(i)"


def without_ties(sql, columns):
    """Tidewater orders the rows that tie under LIMIT by their columns. This makes DuckDB keep the same rows."""
    if not (parts := re.fullmatch(r"(.*)( LIMIT \d+(?: OFFSET \d+)?)", sql, re.DOTALL)):
        return sql
    positions = ", ".join(str(position + 1) for position in range(columns))
    return parts[1] + (", " if "ORDER BY" in parts[1] else " ORDER BY ") + positions + parts[2]


def is_same(database, ours, theirs):
    """Compares two relations as multisets of rows, with their columns matched by position."""
    kinds = [kind for _, kind, *_ in database.execute(f"DESCRIBE FROM {theirs}").fetchall()]
    names = [f"c{position}" for position in range(len(kinds))]
    floats = [name for name, kind in zip(names, kinds) if kind in ("FLOAT", "DOUBLE")]
    order = ", ".join([name for name in names if name not in floats] + floats)
    numbered = "(SELECT *, row_number() OVER (ORDER BY {}) AS n FROM {} AS t({}))"
    left, right = (numbered.format(order, relation, ", ".join(names)) for relation in (ours, theirs))
    close = {name: f" OR abs(a.{name} - b.{name}) <= {FLOAT_TOLERANCE} * abs(b.{name}) + 1e-15" for name in floats}
    equal = " AND ".join(f"(a.{name} IS NOT DISTINCT FROM b.{name}{close.get(name, '')})" for name in names)
    differing = f"SELECT count(*) FROM {left} a FULL JOIN {right} b USING (n) WHERE (a.n = b.n AND {equal}) IS NOT TRUE"
    return database.execute(differing).fetchall() == [(0,)]


def run_query(options, cluster, folder, database, sql, table):
    """The engines take turns, and both write Parquet. Returns the best time of each, and a verdict on the answer."""
    output = folder / "output"
    ours, theirs = [], []
    for _ in range(options.repeats):
        shutil.rmtree(output, ignore_errors=True)
        started = time.monotonic()
        database.execute(f"COPY ({sql}) TO '{folder}/duckdb.parquet'").fetchall()
        theirs.append(time.monotonic() - started)
        started = time.monotonic()
        done = cluster.attempt("run", sql, "--table", table, "--output", output)
        ours.append(time.monotonic() - started)
    if done.returncode != 0:
        verdict = done.stderr.strip().splitlines()[-1][:150]
    else:
        expected = f"({without_ties(sql, len(database.sql(sql).columns))})"
        verdict = "same" if is_same(database, f"'{output}/*.parquet'", expected) else "DIFFERENT"
    return min(ours), min(theirs), verdict


def run_suite(options, cluster, folder, suite, table, make_rows, queries):
    """Prints a row of a Markdown table for each query, and returns how many went wrong."""
    chosen = {f"{suite} {number}": sql for number, sql in enumerate(queries, 1)}
    chosen = {name: sql for name, sql in chosen.items() if re.fullmatch(options.only, name)}
    if not chosen:
        return 0
    path = (table == "hits" and options.hits or (options.folder or folder) / f"{table}-{options.rows}.parquet").resolve()
    if not path.exists():
        duckdb.connect().execute(f"COPY ({make_rows(options.rows)}) TO '{path}' (USE_TMP_FILE true)").fetchall()
    database = duckdb.connect(config={"threads": options.cores, "temp_directory": str(folder / "duckdb")})
    database.execute(f"CREATE VIEW {table} AS FROM '{path}'")
    wrong = 0
    for name, sql in chosen.items():
        ours_s, theirs_s, verdict = run_query(options, cluster, folder, database, sql, f"{table}={path}")
        wrong += verdict != "same"
        print(f"| {name} | {ours_s:.2f} | {theirs_s:.2f} | {ours_s / theirs_s:.2f} | {verdict} |", flush=True)
    return wrong


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--clickbench", type=Path, metavar="FILE", help="its queries for DuckDB, one to a line")
    parser.add_argument("--hits", type=lambda path: Path(path).resolve(strict=True), metavar="FILE", help="its data as Parquet, with dates and times typed")
    parser.add_argument("--rows", type=int, default=10_000_000, help="generated rows (%(default)s)")
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)), help="for each engine (%(default)s)")
    parser.add_argument("--workers", type=int, default=1, help="they share the cores (%(default)s)")
    parser.add_argument("--memory", default="16GiB", help="the cap of each worker (%(default)s)")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each query (%(default)s)")
    parser.add_argument("--only", default=".*", metavar="REGEX", help="the queries to run, such as 'h2o [68]'")
    parser.add_argument("--folder", type=Path, help="for the cluster, and to keep the generated rows in")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.folder) as name:
        folder = Path(name)
        suites = [("h2o", "x", h2o_rows, H2O)]
        if options.clickbench:
            queries = [line.strip().rstrip(";") for line in options.clickbench.read_text().splitlines() if line.strip()]
            suites.append(("ClickBench", "hits", hits_rows, queries))
        cores = max(options.cores // options.workers, 1)
        size = ["--workers", options.workers, "--memory", options.memory, "--cores", cores]
        with LocalCluster(options.binary, folder / "cluster", *size) as cluster:
            print("| Query | Tidewater, s | DuckDB, s | Ratio | Answer |\n|---|---|---|---|---|")
            return any([run_suite(options, cluster, folder, *suite) for suite in suites])


if __name__ == "__main__":
    sys.exit(main())
