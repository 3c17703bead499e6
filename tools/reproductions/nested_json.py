"""Arrays and objects of JSON that are stored in a table's nested columns."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
from fixtures.services import said
from harness import case, expect, main, ok, tidewater

ONE_WORKER = "--workers", 1, "--cores", 1, "--memory", "256MiB"
MERGE = "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"


def rows(sql, *flags):
    return sorted(ok(tidewater("run", sql, "--format", "csv", *flags)).stdout.splitlines()[1:])


def landed(folder, name, kind, lines, shown="v", sql=MERGE):
    """Lands JSON lines in a new Delta table whose column `v` has this type. Gives the statement's outcome and the stored values."""
    (source := folder / f"{name}.jsonl").write_text("".join(json.dumps({"id": n, "v": v}) + "\n" for n, v in enumerate(lines)))
    table = "--table", f"t={folder}/{name}#format=delta", *ONE_WORKER
    ok(tidewater("run", f"CREATE TABLE t (id BIGINT, v {kind})", *table))
    return tidewater("run", sql, "--table", f"s={source}", *table), rows(f"SELECT {shown} FROM t", *table)


@case
def empty_arrays_fit_a_column_of_any_arrays(folder):
    """A file whose arrays are all empty can be merged into a column of arrays of structs.

    Bug: 2456
    """
    kind, shown = "ARRAY<STRUCT<code: STRING>>", "cardinality(v)"
    for name, lines, wanted in [("some", [[], [{"code": "x"}]], ["0", "1"]), ("nulls", [None], [""])]:
        done, stored = landed(folder, name, kind, lines, shown)
        assert done.returncode == 0 and len(stored) == len(wanted), said(done)
    done, stored = landed(folder, "none", kind, [[], []], shown)
    expect(stored == ["0", "0"], f"expected two empty arrays, and got {said(done)}")


@case
def json_objects_are_merged_whatever_the_order_of_their_keys(folder):
    """JSON objects reach a struct with the same fields by name. If they do not, the remedy that the refusal names works.

    Bug: 2457
    """
    kind, shown = "STRUCT<lat: DOUBLE, lon: DOUBLE>", "coalesce(v.lat, 0), v.lon"
    whole, partial, wanted = {"lat": 59.9, "lon": 10.7}, {"lon": 5.3}, ["0.0,5.3", "59.9,10.7"]
    done, stored = landed(folder, "usual", kind, [whole, partial], shown)
    assert stored == wanted, (said(done), stored)
    done, stored = landed(folder, "other", kind, [partial, whole], shown)
    expect(stored == wanted, f"expected both rows, and got {said(done)}")
    deep = [{"z": [{"lon": 5.3, "lat": 1.5}, None], "a": 1}, {"z": None}, None]
    done, stored = landed(folder, "deep", f"STRUCT<a: INT, z: ARRAY<{kind}>>", deep, "id, v IS NULL, v.a, get(v.z, 0).lat, get(v.z, 1) IS NULL")
    expect(stored == ["0,false,1,1.5,true", "1,false,,,true", "2,true,,,true"], f"{said(done)}, and the table has {stored}")
    done, stored = landed(folder, "text", "STRUCT<n: DOUBLE, code: STRING>", [{"code": "x", "n": 2.5}], "v.code")
    expect(stored == ["x"], said(done))
    done, stored = landed(folder, "number", "STRUCT<n: STRING, code: DOUBLE>", [{"code": 1, "n": 2.5}], "v.n")
    expect(not stored and "types=" in done.stderr, f"a number was printed into a field of text: {said(done)}")
    for name, lines, sql in ("lacking", [partial], MERGE), ("placed", [partial, whole], "INSERT INTO t SELECT * FROM s"):
        done, stored = landed(folder, name, kind, lines, shown, sql)
        expect(not stored and "types=" in done.stderr, said(done))
        ok(tidewater("run", sql, "--table", f"s={folder}/{name}.jsonl#types=v:STRUCT<lat:DOUBLE,lon:DOUBLE>", "--table", f"t={folder}/{name}", *ONE_WORKER))


@case
def parts_without_values_fit_every_use(folder):
    """Empty arrays of JSON or of Parquet can be merged, exported to a table, unnested and united with arrays of structs.

    Bug: 2456
    """
    empty = {"id": 7, "v": [], "w": {"n": 1, "later": None}}
    (folder / "s.jsonl").write_text(json.dumps(empty) + "\n")
    pq.write_table(pa.Table.from_pylist([empty]), folder / "s.parquet")
    full = "SELECT 1L AS id, array(named_struct('code', 'x')) AS v, named_struct('n', 1L, 'later', named_struct('a', 1L)) AS w"
    for name in "jsonl", "parquet":
        source = "--table", f"s={folder}/s.{name}", *ONE_WORKER
        table = "--table", f"t={folder}/{name}#format=delta"
        ok(tidewater("run", f"CREATE TABLE t AS {full}", *table, *ONE_WORKER))
        for words in [(MERGE, *table), (MERGE.replace("USING s", "USING (SELECT * FROM s WHERE id > 0) AS s"), *table),
                      ("INSERT INTO t SELECT * FROM (SELECT * FROM s)", *table),
                      ("SELECT * FROM s", "--output", folder / name, "--output-format", "delta"),
                      ("SELECT e.code FROM s, unnest(v) AS u(e)",), (f"SELECT * FROM s UNION ALL {full}",)]:
            done = tidewater("run", *words, *source)
            expect(done.returncode == 0, f"{words[0]} of {name}: {said(done)}")
        found = rows("SELECT id, cardinality(v), w.later.a FROM t", *table, *ONE_WORKER)
        expect(found == ["1,1,1", *["7,0,"] * 3], found)


@case
def a_part_keeps_its_values_beside_one_that_has_none(folder):
    """A value that the sample misses, or an empty string, is still read when another part takes the type of a struct.

    Bug: 3333
    """
    row = '{"parcels":[],"y":null,"errors":[]}\n'
    (folder / "late.json").write_text(row * 170_003 + row.replace('"errors":[]', '"errors":["lost"]') + row * 200_000)
    (folder / "blank.json").write_text('{"parcels":[],"y":null,"t":"","s":{"note":"","items":[]}}\n')
    for file, value, wanted in ("late", "get(errors, 0)", "lost"), ("blank", "s.note", ""), ("blank", "t", ""):
        for column, other in ("parcels", "array(named_struct('a', 1))"), ("y", "named_struct('a', 1)"):
            sql = f"SELECT max({value}) || '!' FROM j WHERE (SELECT count(*) FROM (SELECT {column} FROM j UNION ALL SELECT {other})) > 0"
            done = tidewater("run", sql, "--table", f"j={folder}/{file}.json", "--format", "csv", *ONE_WORKER)
            expect(done.stdout.splitlines()[1:] == [wanted + "!"], f"{sql}: {said(done)}")
    done, stored = landed(folder, "note", "STRUCT<note: STRING, items: ARRAY<STRUCT<a: INT>>>", [{"note": "", "items": []}], "length(v.note)")
    expect(stored == ["0"], said(done))


@case
def empty_strings_are_kept_under_another_name(folder):
    """A column of empty strings that is reached by its position is still read when another takes the type of a struct.

    Bug: 3361
    """
    (folder / "j.json").write_text('{"y":null,"t":""}\n')
    for source in "j AS x(v, u)", "(WITH x(v, u) AS (SELECT * FROM j) SELECT * FROM x)", "(SELECT NULL AS v, NULL AS u UNION ALL SELECT * FROM j)":
        sql = f"SELECT (SELECT max(u) FROM {source}) || '!', count(y) FROM (SELECT y FROM j UNION ALL SELECT named_struct('a', 1))"
        expect((found := rows(sql, "--table", f"j={folder}/j.json", *ONE_WORKER)) == ["!,1"], f"{source}: {found}")


@case
def a_column_that_one_scan_takes_for_a_number_keeps_its_text_in_another(folder):
    """The plan takes `max` of a column without a type for NULL. That is refused if files which no scan reads have text there.

    Bug: 3361
    """
    for day, text in enumerate([None, ""]):
        (folder / f"j/day={day}").mkdir(parents=True)
        (folder / f"j/day={day}/0.json").write_text(json.dumps({"id": 1, "t": text, "y": None}) + "\n")
    for number in "coalesce({}, 1) FROM j LIMIT 0", "max(coalesce({}, 1)) FROM j WHERE day = 0":
        for column, code in ("t", 2), ("y", 0):
            sql = f"SELECT (SELECT max({column}) FROM j), (SELECT {number.format(column)})"
            done = tidewater("run", sql, "--table", f"j={folder}/j", *ONE_WORKER)
            expect(done.returncode == code and ("types=t:" in done.stderr) == bool(code), f"{sql}: {said(done)}")


if __name__ == "__main__":
    main()
