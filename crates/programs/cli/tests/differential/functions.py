"""Runs every aggregate function over groups and over windows, and every window function.

It runs in a scratch folder, beside a cluster. The values are not sorted, and include NULLs, ties and floats that are not
finite. The workers' aggregates, which `run.py` checks, are the reference for the client's: a window's frames are listed by a
join and then aggregated. DuckDB is the reference for the functions that exist only over windows.
"""

import json
import math
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import duckdb
import harness

TABLE = """SELECT id, id // 8 AS part, CASE WHEN id % 5 <> 2 AND id < 56 THEN (id * 37 + 5) % 11 - 4 END::INT AS i,
    (i * 1.25)::DECIMAL(9, 2) AS d, ((id * 13 + 3) % 7 + 0.99)::DOUBLE AS f, 'v' || i AS s, i > -2 AS b,
    DATE '2027-01-01' + i AS day, day + INTERVAL 5 HOUR AS ts, CASE WHEN part % 2 = 0 THEN 4.99 ELSE f END AS flat,
    CASE WHEN id IN (0, 12, 41) THEN 'NaN' WHEN id IN (17, 25) OR part = 6 THEN 'Infinity'
         WHEN id = 26 OR part = 4 THEN '-Infinity' WHEN id = 59 THEN 1e20::DOUBLE ELSE f END AS odd
    FROM range(64) t(id)"""
NUMBERS = ["i", "d", "f", "flat", "odd"]
VALUES = [*NUMBERS, "s", "b", "day", "ts"]
AGGREGATES = {
    **{name: VALUES for name in ["min", "max", "any_value", "count"]},
    **{name: [*NUMBERS, "b"] for name in ["sum", "avg", "var_samp", "var_pop", "stddev_samp", "stddev_pop"]},
    **{name: ["i, f", "f, flat", "d, odd"] for name in ["covar_samp", "covar_pop", "corr"]},
    **{name: ["b"] for name in ["bool_and", "bool_or", "count_if"]},
    "approx_count_distinct": ["i", "s", "odd"],
    "median": NUMBERS,
    "percentile": ["i, 0.95", "f, 0.123456789"],
}
TAKE_DISTINCT = ["min", "max", "count", "sum", "avg", "median"]
# The first and the last row of each frame, relative to the current one. None is unbounded.
FRAMES = [(None, None), (None, 0), (0, None), (-1, 0), (-2, 1), (2, 3)]
WINDOW_FUNCTIONS = [
    *[f"{name}() OVER (PARTITION BY part ORDER BY i)" for name in ["rank", "dense_rank", "percent_rank", "cume_dist"]],
    *[f"{call} OVER (PARTITION BY part ORDER BY f DESC, id)" for call in ["row_number()", "ntile(3)"]],
    *[
        f"{call}{nulls}) OVER (PARTITION BY part ORDER BY f, id{frame})"
        for nulls in ["", " IGNORE NULLS"]
        for calls, frames in [
            (["lag(i", "lead(s", "lag(i, 2, 99", "lead(i, 2, 99", "lag(i, -1"], [""]),
            (["first_value(i", "last_value(s", "nth_value(i, 2"], ["", " ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING"]),
        ]
        for call in calls
        for frame in frames
    ],
]


def run(sql):
    """Returns the rows, or else the error message."""
    command = [harness.BINARY, "run", sql, "--table=t=t.parquet", "--format=json"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=harness.HANG_TIMEOUT_S)
    return [list(row.values()) for row in json.loads(done.stdout)] if done.returncode == 0 else done.stderr


def is_same(ours, theirs):
    if isinstance(ours, float) and isinstance(theirs, float):
        return math.isclose(ours, theirs, rel_tol=1e-12, abs_tol=1e-12)
    return ours == theirs


def differences(sql, calls, expected):
    found = run(sql)
    if isinstance(found, str) or isinstance(expected, str) or len(found) != len(expected):
        return [f"{sql}\n  gave {found!s:.300}\n  and not {expected!s:.300}"]
    return [
        f"{call} in ...{sql[-90:]}\n  gave {ours}\n  and not {theirs}"
        for call, ours, theirs in zip(calls, zip(*found), zip(*expected))
        if not all(map(is_same, ours, theirs))
    ]


def bound(offset, side):
    if offset is None:
        return f"UNBOUNDED {side}"
    return f"{abs(offset)} {'PRECEDING' if offset < 0 else 'FOLLOWING'}"


def check_groups(calls):
    """Above a LIMIT, an aggregation reads an exchange of rows instead of a scan."""
    wrong = []
    for clauses in ["GROUP BY part ORDER BY part", "WHERE part = 1", "WHERE part = 4", "WHERE id < 0"]:
        select = f"SELECT {', '.join(calls)} FROM"
        wrong += differences(f"{select} (SELECT * FROM t LIMIT 100) {clauses}", calls, run(f"{select} t {clauses}"))
    return wrong


def check_frames(calls):
    wrong = []
    for first, last in FRAMES:
        offsets = f"{-100 if first is None else first} AND {100 if last is None else last}"
        join = f"(SELECT id AS here, part FROM t) c LEFT JOIN t ON c.part = t.part AND id - here BETWEEN {offsets}"
        expected = run(f"SELECT {', '.join(calls)} FROM {join} GROUP BY here ORDER BY here")
        window = f"PARTITION BY part ORDER BY id ROWS BETWEEN {bound(first, 'PRECEDING')} AND {bound(last, 'FOLLOWING')}"
        select = ", ".join(f"{call} OVER w" for call in calls)
        wrong += differences(f"SELECT {select} FROM t WINDOW w AS ({window}) ORDER BY id", calls, expected)
    return wrong


def check_aggregate(name):
    arguments = AGGREGATES[name]
    calls = [f"{name}({argument})" for argument in arguments] + [f"{name}({arguments[0]}) FILTER (WHERE id % 3 > 0)"]
    if name in TAKE_DISTINCT:
        calls += [f"{name}(DISTINCT {argument})" for argument in arguments]
    return check_groups(calls) + check_frames(calls)


def main():
    database = duckdb.connect()
    database.execute(f"CREATE TABLE t AS {TABLE}; COPY t TO 't.parquet'")
    with ThreadPoolExecutor(2) as pool:
        wrong = sum(pool.map(check_aggregate, AGGREGATES), [])
    for call in WINDOW_FUNCTIONS:
        sql = f"SELECT {call} FROM t ORDER BY id"
        wrong += differences(sql, [call], database.sql(sql).fetchall())
    sys.exit("\n".join(wrong) or None)


main()
