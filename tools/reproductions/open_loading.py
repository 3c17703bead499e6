"""Open bugs of nested JSON."""

import json

from harness import expect, main, ok, open_bug, tidewater

ONE_WORKER = "--workers", 1, "--cores", 1, "--memory", "256MiB"
MERGE = "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"


def rows(sql, *flags, **more):
    return sorted(ok(tidewater("run", sql, "--format", "csv", *flags, **more)).stdout.splitlines()[1:])


def said(done):
    errors = [line for line in done.stderr.splitlines() if not line.startswith(("Job ", "Committed ", "warning"))]
    return f"exit {done.returncode} ({' '.join(errors)[-240:]})"


def landed(folder, name, kind, lines, shown="v", sql=MERGE):
    """Lands JSON lines in a new Delta table whose column `v` has this type. Gives the statement's outcome and the stored values."""
    (source := folder / f"{name}.jsonl").write_text("".join(json.dumps({"id": n, "v": v}) + "\n" for n, v in enumerate(lines)))
    table = "--table", f"t={folder}/{name}#format=delta", *ONE_WORKER
    ok(tidewater("run", f"CREATE TABLE t (id BIGINT, v {kind})", *table))
    return tidewater("run", sql, "--table", f"s={source}", *table), rows(f"SELECT {shown} FROM t", *table)


@open_bug
def empty_arrays_fit_a_column_of_any_arrays(folder):
    """A file whose arrays are all empty can be merged into a column of arrays of structs.

    Bug: 2456
    Class: REFUSAL
    Promise: guide/output.md, "A column without values fits any destination"
    Trigger: Plain use. On one night, no scan has an event, so each JSON line has `[]`. A Parquet file from pandas does the same.
    Symptom: Expected an empty array. The statement exits with 2: "ARRAY<STRING> cannot be cast to ARRAY<STRUCT<…>>". For JSON, `--output`
        and a field after UNNEST are refused too, so night.sh fails if every batch is empty.
    Cause: An element without values is given the type STRING, or INT in Parquet, before `lower_cast` in crates/query/sql/src/insert.rs sees
        it. Only a whole column without values adapts to its use. This is inferred.
    Fix: Let every part without values adapt, as a whole column does.
    """
    kind, shown = "ARRAY<STRUCT<code: STRING>>", "cardinality(v)"
    for name, lines, wanted in [("some", [[], [{"code": "x"}]], ["0", "1"]), ("nulls", [None], [""])]:
        done, stored = landed(folder, name, kind, lines, shown)
        assert done.returncode == 0 and len(stored) == len(wanted), said(done)
    done, stored = landed(folder, "none", kind, [[], []], shown)
    expect(stored == ["0", "0"], f"expected two empty arrays, and got {said(done)}")


@open_bug
def json_objects_are_merged_whatever_the_order_of_their_keys(folder):
    """JSON objects reach a struct with the same fields by name, or the remedy that the refusal names works.

    Bug: 2457
    Class: REFUSAL
    Promise: 13.35
    Trigger: Plain use. The first line of one night's file lacks a key of a nested object, or has its keys in another order.
    Symptom: MERGE and INSERT BY NAME exit with 2, where Spark's match by name. The message says "to match them by position, CAST the value".
        That would exchange latitude and longitude, and the CAST is refused too, although the manual says that a cast matches by position.
    Cause: `lower_cast` in crates/query/sql/src/insert.rs refuses fields in another order. A JSON struct has the order in which the sample met its keys.
    Fix: Match the fields by name if they have the same names, and otherwise name the option `types` in the message.
    """
    kind, shown = "STRUCT<lat: DOUBLE, lon: DOUBLE>", "coalesce(v.lat, 0), v.lon"
    whole, partial, wanted = {"lat": 59.9, "lon": 10.7}, {"lon": 5.3}, ["0.0,5.3", "59.9,10.7"]
    done, stored = landed(folder, "usual", kind, [whole, partial], shown)
    assert stored == wanted, (said(done), stored)
    done, stored = landed(folder, "other", kind, [partial, whole], shown)
    advised, _ = landed(folder, "advised", kind, [partial, whole], shown, f"INSERT INTO t SELECT id, CAST(v AS {kind}) FROM s")
    expect(stored == wanted or done.returncode == 2 and "CAST the value" not in done.stderr,
           f"expected both rows, and got {said(done)}. The advised cast gave {said(advised)}")


if __name__ == "__main__":
    main()
