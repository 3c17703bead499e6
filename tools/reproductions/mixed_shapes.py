"""Columns that are objects or arrays in some rows or files, and something else in others."""

import json

from fixtures.services import ONE_WORKER, gateway, parquet, said
from harness import case, expect, local_cluster, main, ok, tidewater


def lines(folder, values, option=""):
    (path := folder / "t.json").write_text("".join(json.dumps({"id": n, "v": v}) + "\n" for n, v in enumerate(values)))
    return f"{path}{option}"


def run(sql, table, *flags):
    return tidewater("run", sql, "--table", f"t={table}", *ONE_WORKER, *(flags or ("--format", "json")))


def expect_rows(sql, table, wanted):
    found = json.loads(ok(run(sql, table)).stdout)
    expect(found == wanted, f"{sql} on {table} gave {str(found)[:300]}")


def expect_columns(table, wanted):
    header = ok(run("SELECT * FROM t", table, "--format", "csv")).stdout.partition("\n")[0]
    expect(header == wanted, f"{table} has the columns {header[:80]}")


@case
def a_string_beside_arrays_or_objects_is_not_null(folder):
    """A string that would mean NULL in CSV stays text, unless the option `null` names it.

    Bug: 4033
    """
    for word, other in [("NA", ["US", "EU"]), ("None", {"code": 5}), ("", [1])]:
        expect_rows("SELECT v FROM t WHERE id = 1", lines(folder, [other, word]), [{"v": word}])
        expect_rows("SELECT v FROM t WHERE v IS NOT NULL", lines(folder, [other, word], f"#null={word}"), [{"v": other}])
    expect_rows("SELECT get(v, 0) AS first FROM t", lines(folder, [["NA", ["US"]]]), [{"first": "NA"}])


@case
def a_late_string_beside_arrays_is_refused(folder):
    """After the sample, or against a stated type, such a string fails the job, and the error names the option.

    Bug: 4033, 4164
    """
    for values, option in [([["x" * 60]] * 150_000 + ["NA"], ""), ([["x"], "NA"], "#types=v:ARRAY<STRING>")]:
        done = run("SELECT count(v) FROM t", lines(folder, values, option))
        expect(done.returncode == 1 and "null=NA" in done.stderr, said(done))
    for word in ["null", '["y"]']:
        done = run("SELECT count(v) FROM t", lines(folder, [["x" * 60]] * 150_000 + [word]))
        expect(done.returncode == 1 and "types=v:VARCHAR" in done.stderr, said(done))


@case
def objects_that_are_read_as_text_add_no_columns(folder):
    """The keys of such objects can be named, but are no columns of the table.

    Bug: 4034
    """
    mixed = ["timeout", {"code": 5, "to": {"city": "Oslo"}}]
    for values, option in [
        (mixed, ""),
        ([{"when": "01/02/2027"}], "#types=v:VARCHAR"),
        ([{f"k{n}": 1} for n in range(300)], ""),
        ([{"a": 1}, {"A": 2}], ""),
    ]:
        expect_columns(lines(folder, values, option), "id,v")
    table = lines(folder, mixed)
    named = 'SELECT v.code, t.v.to.city, "v.code" + 1 AS next FROM t WHERE id = 1'
    found = ok(run(named, table, "--format", "csv")).stdout.splitlines()[1:]
    expect(found == ["5,Oslo,6"], f"the keys gave {found}")
    ok(run("SELECT *, v.code AS code FROM t", table, "--output", folder / "out"))
    expect_columns(folder / "out", "id,v,code")


@case
def a_key_beside_a_string_is_found_inside_a_struct_too(folder):
    """Behind a subquery's `*`, which has only the text, the error says how to read the key.

    Bug: 4160, 4161, 4203
    """
    for option in ["", "#types=v.to.a:INT"]:
        expect_rows("SELECT sum(v.to.a) AS a FROM t", lines(folder, [{"to": {"a": 1}}, {"to": "N/A"}], option), [{"a": 1}])
    table = lines(folder, [{"a": 1}, "timeout"])
    done = run("SELECT v.a FROM (SELECT * FROM t)", table)
    expect(done.returncode == 2 and "->> 'a'" in done.stderr, said(done))
    expect_rows("SELECT v ->> 'a' AS a FROM (SELECT * FROM t) WHERE id = 0", f"{table}#types=v:VARCHAR", [{"a": "1"}])


@case
def a_key_does_not_hide_a_column_of_its_name(folder):
    """Such a column is joined on only by name, and stays in `*`, as does a key that `types` names.

    Bug: 4162, 4163
    """
    table, codes = lines(folder, ["timeout", {"code": 5}]), '(SELECT 6 AS "v.code", 7 AS k)'
    for left, right in [("t", codes), (codes, "t")]:
        expect_rows(f"SELECT count(*) AS n FROM {left} NATURAL JOIN {right}", table, [{"n": 2}])
    joined = json.loads(ok(run(f'SELECT * FROM t FULL JOIN {codes} USING ("v.code") WHERE k = 7', table)).stdout)
    expect(joined[0].get("v.code") == 6, f"USING gave {joined}")
    expect_columns(f"{table}#types=v.code:INT", "id,v,v.code")


@case
def a_struct_in_two_spellings_adds_no_column(folder):
    """Nor does one that a partition folder overrides. The table's export can be read, and takes more partitions.

    Bug: 4035
    """
    parquet(folder / "t/day=1/1.parquet", id=[1], address=[{"city": "Oslo"}])
    parquet(folder / "t/day=2/2.parquet", id=[2], Address=[{"city": "Rome", "zip": "00100"}])
    expect_columns(folder / "t", "id,address,day")
    expect_rows("SELECT address.zip AS zip FROM t WHERE id = 2", folder / "t", [{"zip": "00100"}])
    ok(run("SELECT * FROM t", folder / "t", "--output", folder / "out"))
    expect_columns(folder / "out", "id,address,day")
    ok(run("SELECT id, address, 3 AS day FROM t", folder / "out", "--output", folder / "t", "--partition-by", "day", "--replace-partitions"))
    expect_rows("SELECT count(address.zip) AS n FROM t", folder / "t", [{"n": 2}])

    parquet(folder / "overridden/s=1/1.parquet", id=[1], s=[{"a": 1}])
    expect_columns(folder / "overridden", "id,s")


@case
def flight_lists_no_field_as_a_column(folder):
    """Its catalog has the columns of `SELECT *`.

    Bug: 4165
    """
    table = "--table", f"t={parquet(folder / 't.parquet', id=[1], s=[{'a': 1}])}"
    with local_cluster(folder, workers=1) as cluster, gateway(folder, *cluster, *table) as connection:
        names = connection.adbc_get_table_schema("t").names
    expect(names == ["id", "s"], f"GetTables gives {names}")


if __name__ == "__main__":
    main()
