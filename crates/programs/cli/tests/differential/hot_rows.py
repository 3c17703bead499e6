"""Joins whose hot keys are on the build side or on both, and dense_rank over hot partitions, compared with DuckDB."""

import json
import sys
import tempfile
from pathlib import Path
from random import Random

from operators import Fixture

ROWS = 40_000


def text(parts):
    return " || ".join(f"md5((i + {part * ROWS})::VARCHAR)" for part in range(parts))


def write_tables(fixture):
    """`a` is narrower, so it is built. Most of it has the key 7, which `b` has twice, or 8, which `b` lacks.

    With `k2`, `a` and `b` have the same hot key.
    """
    key = "CASE WHEN hash(i) % 10 < 7 THEN 7 WHEN hash(i) % 10 = 7 THEN 8 WHEN i % 50 > 0 THEN 9 + i // 2 END"
    for name, columns in {
        "a": f"{key} AS k, k AS k2, i % 5 AS v, {text(8)} AS s",
        "b": f"if(i < 2, 7, 9 + i * 3) AS k, if(i % 9 > 0, 7, k) AS k2, nullif(i % 7, 1) AS v, {text(10)} AS s",
    }.items():
        fixture.database.execute(f"CREATE OR REPLACE TABLE {name} AS SELECT i::INT AS id, {columns} FROM range({ROWS}) r(i)")
        fixture.database.execute(f"COPY {name} TO '{fixture.folder / name}.parquet' (ROW_GROUP_SIZE 4096)")


def joins():
    on = "a.k = b.k AND a.v < length(b.s) - length(a.s) - 61 + b.id"
    for left, kind, right in ["a INNER b".split(), "a LEFT b".split(), "b LEFT a".split(), "a FULL b".split()]:
        yield f"SELECT a.id, b.id AS other FROM {left} {kind} JOIN {right} ON {on}"
    for left, right in ["ab", "ba"]:
        for test in ["EXISTS", f"{left}.v IN"]:
            yield f"SELECT id, {test} (SELECT {right}.v FROM {right} WHERE {on}) AS m FROM {left}"
        for test in ["EXISTS", "NOT EXISTS"]:
            yield f"SELECT id FROM {left} WHERE {test} (SELECT 1 FROM {right} WHERE {on})"
        yield f"SELECT id, left(s, 256) IN (SELECT left({right}.s, 256) FROM {right} WHERE a.k2 = b.k2) AS m FROM {left}"
    yield f"SELECT id, (SELECT b.id FROM b WHERE {on} AND b.id > 0) AS other FROM a"


def main(binary, scratch):
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        fixture, random = Fixture(binary, Path(folder), 0), Random(0)
        try:
            for window in ["ORDER BY k DESC NULLS FIRST, g", "PARTITION BY g > 0 ORDER BY v / 4 * (g - 1) NULLS LAST"]:
                sql = f"SELECT id, dense_rank() OVER w AS d, sum(v) OVER w AS s FROM a WINDOW w AS ({window})"
                assert not (mismatch := fixture.mismatch(sql, ["--task-memory=6MiB"], random)), f"{sql}: {mismatch}"
                stages = json.loads((fixture.folder / "report.json").read_text())["stages"]
                assert stages[-1]["name"] == "window 2" and stages[-1]["tasks"] > 1, sql
            write_tables(fixture)
            fixture.tally.clear()
            for sql in joins():
                flags = ["--task-memory=8MiB"]
                assert not (mismatch := fixture.mismatch(sql, flags, random)), f"{sql}: {mismatch}"
                if "INNER" in sql:
                    files = f"parquet_file_metadata('{fixture.folder}/output/*.parquet')"
                    [(share,)] = fixture.database.sql(f"SELECT max(num_rows) / sum(num_rows) FROM {files}").fetchall()
                    assert share < 0.5, f"one task wrote {share:.0%} of the rows"
            assert fixture.tally["split a task"] >= 8, fixture.tally
        finally:
            fixture.down()


if __name__ == "__main__":
    main(*sys.argv[1:3])
