"""What a statement may assume about the types and the columns that a sample gives a table."""

import json
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
from harness import case, expect, local_cluster, main, ok, open_bug, tidewater

REFUSED = "refused"


def text(folder, name, content, options=""):
    (folder / name).write_text(content)
    return f"--table={name.split('.')[0]}={folder / name}{options}"


def table(folder, name, /, **columns):
    pq.write_table(pa.table(columns), folder / f"{name}.parquet")
    return f"--table={name}={folder / name}.parquet"


def rows(sql, *more):
    """The CSV lines of the last statement, REFUSED for exit 2, or the message of a job that failed."""
    done = tidewater("run", sql, "--format", "csv", *more)
    if done.returncode in (1, 2):
        return REFUSED if done.returncode == 2 else done.stderr[done.stderr.find("error"):].strip()[:200]
    return ok(done).stdout.splitlines()[1:]


def refusal(sql, *more):
    """The message of a statement that exits with 2, or else its exit code."""
    done = tidewater("run", sql, "--format", "csv", *more)
    return done.stderr if done.returncode == 2 else f"exit {done.returncode}"


@case
def to_date_keeps_its_pattern_when_the_column_is_also_returned(folder):
    """`to_date(day, 'MM.dd.yyyy')` of a CSV file's 01.02.2027 is 2 January, or is refused, also beside `*`.

    Bug: 916
    """
    t = text(folder, "t.csv", "n,day\n1,01.02.2027\n2,03.04.2027\n")
    january = "FROM t WHERE to_date(day, 'MM.dd.yyyy') < DATE '2027-02-01'"
    assert rows(f"SELECT n {january}", t) == ["1"]
    kept, got = rows(f"SELECT * {january}", t), rows("SELECT to_date(day, 'MM.dd.yyyy'), * FROM t WHERE n = 1", t)
    expect((kept == REFUSED or len(kept) == 1) and (got == REFUSED or got[0].startswith("2027-01-02")),
           f"January has one row, and the filter kept {kept}; its date is 2027-01-02, and the row was {got}")


@case
def dates_of_unlikely_years_do_not_sort_as_text(folder):
    """The latest of 31/01/2567 and 01/02/2568 (Thai years), or of dates before 1800, is right or is refused.

    Bug: 919
    """
    def latest(year):
        return rows("SELECT n FROM t ORDER BY day DESC LIMIT 1", text(folder, "t.csv", f"n,day\n1,31/01/{year}\n2,01/02/{year + 1}\n"))

    assert latest(2024) == ["2"]
    got = [latest(2567), latest(1750)]
    expect(all(it in (["2"], REFUSED) for it in got), f"the latest row is 2 in both files, got {got}")


@case
def a_late_row_with_both_cases_of_a_key_does_not_give_one_for_the_other(folder):
    """`sum("t")` never adds the values of the key `T`, if a row has both, although that row is outside the sample.

    Bug: 920
    """
    events = [{"t": 0}, {"T": 0}] * 750 + [{"t": 1, "T": 100}] + [{"t": 0}] * 1500
    t = text(folder, "e.json", "".join(json.dumps(it) + "\n" for it in events))
    sql = 'SELECT sum("t"), sum("T") FROM e'
    assert rows(sql, t + "#sample_rows=all") == ["1,100"]
    got = rows(sql, t + "#sample_rows=100")
    expect(got == ["1,100"] or isinstance(got, str), f"expected 1,100 or a failure, got {got}")


@case
def a_star_beside_a_parsed_column_is_not_refused(folder):
    """`SELECT *, strptime(day, …)` and `SELECT * … WHERE TRY_CAST(kg AS INT) IS NULL` work on a CSV file, as in 0.3.0.

    Bug: 922
    """
    days, bad = text(folder, "days.csv", "n,day\n1,31.01.2027\n"), text(folder, "bad.csv", "n,kg\n1,9\n2,25\n3,#REF!\n")
    queries = "SELECT {}, strptime(day, '%d.%m.%Y') FROM days", "SELECT {} FROM bad WHERE TRY_CAST(kg AS INT) IS NULL"
    assert all(len(rows(sql.format("n"), days, bad)) == 1 for sql in queries)
    got = [rows(sql.format("*"), days, bad) for sql in queries]
    expect(REFUSED not in got, f"expected a row from each, got {got}")


@case
def long_ids_match_only_themselves_after_an_aggregate_or_a_window(folder):
    """`DELETE … WHERE id IN (SELECT max(id) FROM gone GROUP BY customer)` removes only the listed parcel.

    Bug: 924
    """
    with local_cluster(folder, workers=1) as cluster:
        def left(prefix):
            ids = [f"{prefix}94001118992233445566{n:02}" for n in range(50)]
            ok(tidewater("run", "CREATE OR REPLACE TABLE parcels AS SELECT * FROM p", table(folder, "p", id=ids), *cluster))
            gone = text(folder, "gone.json", json.dumps({"customer": "a", "id": ids[7]}) + "\n")
            done = tidewater("run", "DELETE FROM parcels WHERE id IN (SELECT max(id) FROM gone GROUP BY customer)", gone, *cluster)
            return done.returncode, int(rows("SELECT count(*) FROM parcels", *cluster)[0])

        assert left("X") == (0, 49)
        got = left("")
    expect(got in [(0, 49), (1, 50), (2, 50)], f"expected 49 of 50 parcels to be left, got {got[1]} with exit {got[0]}")


@case
def a_late_json_object_in_a_subquery_is_not_the_outer_table(folder):
    """`DELETE FROM parcel WHERE id IN (SELECT parcel.id FROM events)` does not empty the table if only a late event has `parcel`.

    Bug: 926
    """
    events = text(folder, "events.json", "".join(json.dumps({"n": n} | ({"parcel": {"id": 2}} if n == 1500 else {})) + "\n" for n in range(3000)))
    with local_cluster(folder, workers=1) as cluster:
        def left(sample):
            ok(tidewater("run", "CREATE OR REPLACE TABLE parcel AS SELECT * FROM (VALUES (1), (2), (3)) v(id)", *cluster))
            done = tidewater("run", "DELETE FROM parcel WHERE id IN (SELECT parcel.id FROM events)", f"{events}#sample_rows={sample}", *cluster)
            return done.returncode, int(rows("SELECT count(*) FROM parcel", *cluster)[0])

        assert left("all") == (0, 2)
        got = left(100)
    expect(got in [(0, 2), (1, 3), (2, 3)], f"expected 2 of 3 rows to be left, got {got[1]} with exit {got[0]}")


@case
def an_empty_csv_file_does_not_round_the_rows_beside_its_refunds(folder):
    """`SELECT amount FROM sales UNION ALL SELECT -amount FROM refunds` keeps its digits on a day without refunds.

    Bug: 928
    """
    wanted = ["1234567890123456.78"]
    sales = table(folder, "sales", amount=pa.array([Decimal(wanted[0])], pa.decimal128(20, 2)))
    refunds = text(folder, "refunds.csv", "id,amount\n")

    def united(item, options=""):
        groups = "GROUP BY id" if "max" in item else ""
        return rows(f"SELECT amount FROM sales UNION ALL SELECT {item} FROM refunds {groups}", sales, refunds + options)

    items = "-amount", "abs(amount)", "round(amount, 2)", "max(amount)"
    assert all(united(it, "#types=amount:BIGINT") == wanted for it in items)
    got = {it: united(it) for it in items}
    expect(all(it in (wanted, REFUSED) for it in got.values()), f"expected {wanted}, got {got}")


@case
def try_cast_reads_a_stated_notation_in_a_column_of_mostly_words(folder):
    """With `decimal=,&thousands=.`, TRY_CAST reads `1.200` as 1200 or is refused, also if most rows have words.

    Bug: 929
    """
    def total(more):
        return rows("SELECT sum(TRY_CAST(kg AS DOUBLE)) FROM t", text(folder, "t.csv", "n;kg\n1;1.200\n2;950\n" + more, "#decimal=,&thousands=."))

    assert total("") == ["2150.0"]
    got = total("3;offen\n4;offen\n5;storniert\n")
    expect(got in (["2150.0"], REFUSED), f"expected 2150, got {got}")


@case
def long_ids_match_only_themselves_after_they_are_stored(folder):
    """A DELETE by ids of 22 digits, which a table has as numbers, removes no other row of a table that has them as text.

    Bug: 924
    """
    ids = [f"94001118992233445566{n:02}" for n in range(50)]
    with local_cluster(folder, workers=1) as cluster:
        ok(tidewater("run", "CREATE TABLE parcels AS SELECT * FROM p; CREATE TABLE gone AS SELECT * FROM g",
                     table(folder, "p", id=ids), text(folder, "g.csv", f"id\n{ids[7]}\n"), *cluster))
        failed = tidewater("run", "DELETE FROM parcels WHERE id IN (SELECT id FROM gone)", *cluster)
        left = rows("SELECT count(*) FROM parcels", *cluster)
        expect(left == (["50"] if failed.returncode else ["49"]), f"exit {failed.returncode} left {left} of 50 parcels")
        assert [rows(f"SELECT count(*) FROM gone WHERE id = '{it}'", *cluster) for it in ids[7:9]] == [["1"], ["0"]]
        ok(tidewater("run", "DELETE FROM parcels WHERE id IN (SELECT CAST(id AS VARCHAR) FROM gone)", *cluster))
        assert rows("SELECT count(*) FROM parcels", *cluster) == ["49"]


@case
def a_column_of_an_unsampled_parquet_file_is_not_the_outer_tables(folder):
    """A subquery does not take a name from the enclosing query if a Parquet file outside the sample of footers has it.

    Bug: 763
    """
    (folder / "events").mkdir()
    for name in "abc":
        table(folder / "events", name, n=[1])
    outer, events = table(folder, "parcel", id=[1, 2, 3]), f"--table=events={folder / 'events'}#schema_files="
    for name, column in ("id", {"id": [2]}), ("parcel.id", {"parcel": [{"id": 2}]}):
        sql = f"SELECT count(*) FROM parcel WHERE id IN (SELECT {name} FROM events)"
        table(folder / "events", "b", n=[1], other=[1])
        assert rows(sql, outer, events + "2") == ["3"]
        table(folder / "events", "b", n=[1], **column)
        assert rows(sql, outer, events + "all") == ["1"]
        got = rows(sql, outer, events + "2")
        expect(got in (["1"], REFUSED), f"expected 1 parcel or a refusal for {name}, got {got}")


@case
def a_stated_type_of_a_parquet_field_holds_for_its_struct(folder):
    """With `types=s.x:DOUBLE`, the field is a DOUBLE through `SELECT *` too.

    Bug: 955
    """
    t = table(folder, "t", s=[{"x": 1}]) + "#types=s.x:DOUBLE"
    got = [rows(f"SELECT s.x FROM {source}", t) for source in ("t", "(SELECT * FROM t)")]
    expect(got == [["1.0"]] * 2, f"expected 1.0 twice, got {got}")


@case
def margins_and_underlines_are_not_rows(folder):
    """The row `All` of pandas' margins is not added to a sum, and sqlcmd's dashes below a header are not counted.

    Bug: 956
    """
    margins, dashes = "depot,n\nAlta,1\nOslo,2\nAll,3\n", "depot,n\n-----,-\nAlta,1\nOslo,2\n"
    got = rows("SELECT sum(n) FROM t", text(folder, "t.csv", margins)), rows("SELECT count(depot) FROM t", text(folder, "t.csv", dashes))
    expect(got[0] in (["3"], REFUSED) or "totals=" in got[0], f"expected the sum 3 or a refusal, got {got[0]}")
    expect(got[1] in (["2"], REFUSED), f"expected 2 rows or a refusal, got {got[1]}")
    assert rows("SELECT sum(n) FROM t WHERE depot <> 'All'", text(folder, "t.csv", margins, "#totals=keep")) == ["3"]
    assert rows("SELECT sum(n) FROM t", text(folder, "t.csv", dashes, "#skip=2&columns=depot,n")) == ["3"]


@case
def a_doubtful_value_after_the_sample_fails_as_it_does_in_it(folder):
    """The last row of a large file is not read in a way that its first rows would not have been.

    Bug: 957
    """
    for usual, late, options, sql, advice, count in [
        ("950", "1.200", "#types=v:DOUBLE", "min(v)", "decimal=", 1_500_000),
        ("2027-01-31 16:00:00+01:00", "2027-01-31 16:00-20:00", "", "max(v)", "period", 400_000),
        ("2027-01-31", "6.1.7601", "", "max(v)", "unlikely year", 700_000),
        ("2027-01-31", "28.02.2027", "", "max(left(v, 2))", "as text", 700_000),
        ("1.1", "1.10", "", "count(DISTINCT v)", "types=", 60_000),
        ("1.1", "1.10", "", "count(DISTINCT v)", "versions", 1_500_000),
        ("pending", "9\n1;100", "", "min(v)", "null=pending", 60_000),
    ]:
        plain, doubtful = (
            tidewater("run", f"SELECT {sql} FROM t", "--workers", 1, text(folder, "t.csv", "n;v\n" + f"1;{usual}\n" * count + f"1;{last}\n", options))
            for last in (usual, late))
        ok(plain)
        expect(doubtful.returncode in (1, 2) and advice in doubtful.stderr, f"with {late} after {usual}: {doubtful}")


@case
def a_late_version_in_a_large_file_is_not_another(folder):
    """The version 1.10 is kept apart from 1.1, or refused, although both first come after the sample of a file of over 8 MiB.

    Bug: 957
    """
    t = text(folder, "t.csv", "n,v\n" + "1,0.9\n" * 1_500_000 + "1,1.1\n1,1.10\n")
    got = rows("SELECT count(DISTINCT v) FROM t", t, "--workers", 1)
    expect("may hold versions" in got, f"expected a failure at 1.10, got {got}")
    prices = text(folder, "t.csv", "n,v\n" + "1,0.90\n" * 1_500_000 + "1,1.25\n1,1.10\n")
    assert rows("SELECT count(DISTINCT v) FROM t", prices, "--workers", 1) == ["3"]


@case
def text_functions_see_standard_values_as_they_are_written(folder):
    """LIKE, `split_part` and `length` get the file's `1.10`, `TRUE` and `2027-01-31T10:00:00`, or are refused.

    Bug: 958
    """
    t = text(folder, "t.csv", "v,iso,plain,b\n1.10,2027-01-31T10:00:00,2027-01-31 10:00:00,TRUE\n")
    for sql, wanted in [
        ("SELECT split_part(v, '.', 2), length(v), iso LIKE '%T10%', b LIKE 'T%' FROM t", ["10,4,true,true"]),
        ("SELECT hour(strptime(iso, '%Y-%m-%dT%H:%M:%S')) FROM t", ["10"]),
        ("SELECT hour(iso) FROM t WHERE iso LIKE '%T10%'", ["10"]),
        ("SELECT max(iso) LIKE '%T10%' FROM t", REFUSED),
        ("SELECT substring_index(iso, 'T', 1), substr(to_date(iso), 1, 7) FROM t", ["2027-01-31,2027-01"]),
        ("SELECT hour(plain), CAST(v AS VARCHAR) FROM t WHERE plain LIKE '% 10%'", ["10,1.1"]),
    ]:
        got = rows(sql, t)
        expect(got == wanted, f"{sql} gave {got}, and should give {wanted}")


@case
def long_ids_inside_arrays_match_only_themselves(folder):
    """An array or a struct of 22-digit numbers does not equal one that has a neighbouring id as text.

    Bug: 959
    """
    t = table(folder, "t", id=[Decimal(9400111899223344556607)], s=["9400111899223344556608"], small=pa.array([7], pa.decimal128(22)))
    assert rows("SELECT [small] = ['7'] FROM t", t) == ["true"]
    for test in "[id] = [s]", "{'a': 1, 'b': id} = {'a': 1, 'b': s}":
        got = rows(f"SELECT {test} AS same FROM t", t)
        expect(got == ["false"] or "different ids" in got, f"{test} gave {got}")


@case
def a_filter_may_leave_out_the_null_marker(folder):
    """`kg <> 'NA'` works on a CSV column of numbers with `NA`, which stays a column of numbers.

    Bug: 892
    """
    t = text(folder, "t.csv", "depot,kg\na,9.5\nb,NA\nc,100\nd,1\n")
    for test in "kg <> 'NA' AND kg > 1.5", "kg > 1.5 AND 'NA' != kg", "kg NOT IN ('NA', 1)", "nullif(kg, 'NA') > 1.5":
        got = rows(f"SELECT depot FROM t WHERE {test} ORDER BY kg", t)
        expect(got == ["a", "c"], f"{test} gave {got}")
    expect("IS NULL" in tidewater("run", "SELECT * FROM t WHERE kg = 'NA'", t).stderr, "the refusal gives no advice")


def expect_rows(table, *cases):
    for sql, wanted in cases:
        got = rows(sql, table, "--workers", 1)
        expect(got == wanted, f"{sql} gave {got}, and should give {wanted}")


@case
def a_doubtful_field_is_refused_however_it_is_reached(folder):
    """Quoted prices in an array's objects, or in a field that is named like `element`, are never compared as text.

    Bug: 961
    """
    lines = [{"page": {"element_kg": kg, "element": {"kg": kg}}, "items": [{"sku": "a", "price": kg}]} for kg in ("9.5", "100.5")]
    expect_rows(
        text(folder, "t.json", "\n".join(map(json.dumps, lines))),
        *((f"SELECT max({value}) FROM t", REFUSED)
          for value in ("page.element_kg", "items[0]['price']", "array_max(transform(items, it -> it['price']))")),
        ("SELECT page.element_kg FROM t", REFUSED),
        ("SELECT page.element FROM t", REFUSED),
        ("SELECT max(p) FROM t LATERAL VIEW inline(items) u AS s, p", REFUSED),
        ("SELECT sum(CAST(i.price AS DECIMAL(9, 1))), max(i.sku) FROM t LATERAL VIEW explode(items) u AS i", ["110.0,a"]),
        ("SELECT max(array_max(transform(items, it -> it.price::DOUBLE))) FROM t", ["100.5"]))


@case
def an_empty_column_changes_no_other_expression(folder):
    """The number type that spares a union from rounding does not change `coalesce` of the same empty column.

    Bug: 962
    """
    union = "FROM t UNION ALL SELECT 1234567890123456.78, NULL ORDER BY 1 NULLS FIRST"
    expect_rows(text(folder, "t.csv", "n,e\n1,\n"),
                (f"SELECT -e, coalesce(e, 7) / 3 {union}", [",2.3333333333333335", "1234567890123456.78,"]),
                (f"SELECT -e, coalesce(e, '007') {union}", REFUSED))


@case
def ordinary_prices_and_gaps_are_not_refused(folder):
    """Prices such as 12.5 and 12.50 are numbers, and a word in an array's or an object's place fails no query.

    Bug: 963
    """
    expect_rows(text(folder, "t.csv", "n,p\n1,12.5\n2,12.50\n"), ("SELECT count(p), max(p::DECIMAL(4, 2)) FROM t WHERE p > 3", ["2,12.50"]),
                ("SELECT * FROM t ORDER BY p, n", ["1,12.5", "2,12.5"]), ("SELECT max(p) FROM t", ["12.5"]))
    expect_rows(text(folder, "t.csv", "n,p\n1,12.5\n2,12.50\n3,3.00\n"), ("SELECT max(p) FROM t", ["12.5"]))
    for gap in ["", "N/A"]:
        gaps = [{"tags": [1], "o": {"to": {"n": 2}}, "m": {"a": 1}}, {"tags": gap, "o": {"to": gap}, "m": "{x} hi"}]
        expect_rows(text(folder, "t.json", "\n".join(map(json.dumps, gaps)), f"#null={gap}"),
                    ("SELECT count(tags), count(o.to), count(o), sum(m.a) FROM t", ["1,1,2,1"]))
        expect_rows(text(folder, "t.json", "\n".join(map(json.dumps, gaps))), ("SELECT sum(m.a) FROM t", ["1"]))
    two_gaps = text(folder, "t.json", '{"tags": [1]}\n{"tags": ""}\n{"tags": "N/A"}', "#null=N/A")
    expect_rows(two_gaps, ("SELECT count(tags) FROM t", REFUSED))
    expect_rows(text(folder, "t.json", '{"m": {"NA": 1, "NO": "NA"}}', "#null=NA&types=m:MAP<STRING,INT>"), ("SELECT m['NA'], m['NO'] FROM t", ["1,"]))


@case
def strings_in_arrays_are_not_silently_changed(folder):
    """Quoted ids and local dates in arrays are neither matched with other strings, nor printed as other text.

    Bug: 964
    """
    row = {"id": "123", "ids": ["123", "45"], "stops": [{"n": 1, "zip": "123", "day": "31.01.2027"}], "codes": ["101", "NA"]}
    expect_rows(
        text(folder, "t.json", json.dumps(row)),
        ("SELECT array_contains(ids, '123'), concat(stops[0].n, '00') FROM t", ["true,100"]),
        ("SELECT length(max(to_json(ids))) FROM t", ["12"]),
        ("SELECT array_contains(ids, '0123'), exists(ids, x -> x = '0123') FROM t", ["false,false"]),
        ("SELECT array_join(array_union(ids, ['007']), ' '), array_join(CAST(codes AS ARRAY<STRING>), ' ') FROM t", ["123 45 007,101 NA"]),
        ("SELECT CAST(stops AS ARRAY<STRUCT<n INT, zip STRING, day STRING>>)[0].day FROM t", ["31.01.2027"]),
        ("SELECT to_date(stops[0].day, 'dd.MM.yyyy'), element_at(codes, 2) FROM t", ["2027-01-31,NA"]),
        *((f"SELECT {value} FROM t", REFUSED) for value in ("max(id) = '0123'", "array_max(ids)", "max(stops[0].day)")),
        ("SELECT count(*) FROM t LATERAL VIEW explode(ids) e AS x WHERE x = '0123'", ["0"]),
        ("SELECT count(*) FROM (SELECT explode(stops) s FROM t) WHERE s.zip = '0123'", ["0"]))
    t = f"--table=t={folder}/t.json"
    expect("is not a time like" in rows("SELECT to_date(stops[0].day, 'MM.dd.yyyy') AS d FROM t", t), "the pattern was ignored")
    expect_rows(t + "#types=ids.element:BIGINT,stops.element.day:DATE", ("SELECT array_max(ids), stops[0].day FROM t", ["123,2027-01-31"]))


@case
def skipping_totals_keeps_a_numbered_row_of_pandas(folder):
    """With `totals=skip`, the row `1,Total,30` of a fuel station is not dropped.

    Bug: 965
    """
    got = rows("SELECT sum(l) FROM t", text(folder, "t.csv", ",station,l\n0,Shell,40\n1,Total,30\n2,Esso,20\nTotal,,90\n", "#totals=skip"))
    expect(got in (["90"], REFUSED) or "totals=keep" in got, f"expected 90 or a refusal, got {got}")


@case
def the_search_after_the_sample_neither_stops_early_nor_fails(folder):
    """Late arrays are typed from more than their first value, and a half-written file that is pruned fails no subquery.

    Bug: 966
    """
    early = (json.dumps({"id": 0, "pad": "x" * 100, "v": None}) + "\n") * 120_000
    expect_rows(text(folder, "t.json", early + '{"v": [1]}\n{"v": [2.5]}'), ("SELECT max(array_max(v)) FROM t", ["2.5"]))
    for day, content in (1, '{"id": 1}'), (2, early + '{"id":'):
        (folder / f"u/day={day}").mkdir(parents=True)
        (folder / f"u/day={day}/a.json").write_text(content.replace(', "v": null', ""))
    expect_rows(f"--table=u={folder}/u", ("SELECT id FROM (VALUES (1)) x(id) WHERE EXISTS (SELECT 1 FROM u WHERE u.id = x.id AND day = 1)", ["1"]))


@case
def a_star_of_a_sampled_parquet_struct_keeps_its_fields(folder):
    """`s.*` pads a CHAR field as `s.code` does, and fails at a field that only an unsampled file has.

    Bug: 968
    """
    inner = {"type": "struct", "fields": [{"name": "code", "type": "string", "metadata": {}}]}
    spark = {"fields": [{"name": "s", "type": inner, "metadata": {"__CHAR_VARCHAR_TYPE_STRING": "struct<code:char(3)>"}}]}
    (folder / "t").mkdir()
    for name in "abc":
        plain = pa.table({"s": [{"code": "a"}]})
        pq.write_table(plain.replace_schema_metadata({"org.apache.spark.sql.parquet.row.metadata": json.dumps(spark)}), folder / f"t/{name}.parquet")
    t = f"--table=t={folder}/t#schema_files=2"
    expect_rows(t, ("SELECT max(length(s.code)) FROM t", ["3"]), ("SELECT max(length(code)) FROM (SELECT s.* FROM t)", ["3"]))
    pq.write_table(pa.table({"s": [{"code": "a", "late": 1}]}), folder / "t/b.parquet")
    expect("schema_files=all" in tidewater("run", "SELECT s.* FROM t", t, "--workers", 1).stderr, "the late field is left out")


@case
def a_doubt_about_one_field_spares_the_others(folder):
    """A field that `s.*` passes on, and that nothing then uses, fails no statement.

    Bug: 967
    """
    t = text(folder, "t.json", '{"s": {"n": 1, "price": "1.50"}}')
    assert rows("SELECT sum(s.n) FROM t", t, "--workers", 1) == ["1"]
    expect_rows(t, ("SELECT sum(n) FROM (SELECT s.* FROM t)", ["1"]))


@case
def a_column_keeps_its_type_beside_a_function_of_its_text(folder):
    """`day` is a DATE whether or not the statement also cuts it, and the cut sees the file's text through joins, unions and a MERGE.

    Bug: 1240
    """
    t = text(folder, "t.csv", "n;day\n1;31.01.2027\n2;01.02.2027\n3;NA\n")
    ranked = "SELECT * FROM t QUALIFY row_number() OVER (PARTITION BY n ORDER BY day) = 1"
    expect_rows(
        t,
        ("SELECT day, split_part(day, '.', 1) FROM t ORDER BY n", ["2027-01-31,31", "2027-02-01,01", ","]),
        ("SELECT unix_timestamp(day, 'MM.dd.yyyy') FROM t WHERE n = 2", ["1798848000"]),
        ("SELECT max(split_part(day, '.', 1)), max(day) FROM (SELECT * FROM t UNION ALL SELECT * FROM t)", ["31,2027-02-01"]),
        (f"WITH u AS ({ranked}) SELECT split_part(a.day, '.', 1), replace(b.day, '.2027', '') FROM u a JOIN u b ON a.n = 2 * b.n", ["01,31.01"]))
    with local_cluster(folder, workers=1) as cluster:
        ok(tidewater("run", "CREATE TABLE m (n INT, day DATE, part STRING)", *cluster))
        ok(tidewater("run", f"MERGE INTO m USING ({ranked}) s ON s.n = m.n WHEN NOT MATCHED THEN INSERT VALUES (s.n, s.day, replace(s.day, '.2027', ''))", t, *cluster))
        got = rows("SELECT * FROM m WHERE n = 1", *cluster)
    expect(got == ["1,2027-01-31,31.01"], f"the MERGE stored {got}")


@case
def no_constant_code_is_taken_for_a_quoted_id(folder):
    """The JSON string "45" never meets '045' as a number, wherever that constant stands.

    Bug: 1101
    """
    expect_rows(
        text(folder, "t.json", '{"id": "45", "n": 1}'),
        ("SELECT id, lpad(id, 4, '00'), id LIKE '045' FROM t WHERE n = '01' AND id = '45'", ["45,0045,false"]),
        *((sql, REFUSED) for sql in (
            "SELECT id FROM t EXCEPT SELECT '045'", "SELECT n FROM t WHERE id = (SELECT '045')",
            "SELECT id FROM t UNION ALL SELECT lpad('45', 3, '0')", "SELECT lag(id, 1, '045') OVER (ORDER BY n) FROM t")))


@case
def a_last_row_named_all_or_total_is_data_unless_it_adds_up(folder):
    """The category `All` and the brand `Total` need no option in the last row, and a real total there still does.

    Bug: 1241
    """
    def total(content, options=""):
        return rows("SELECT sum(n) FROM t", text(folder, "t.csv", content, options), "--workers", 1, "--split-size", "1MiB")

    stations, many = "city;brand;n\nOslo;Shell;1.000,5\nAlta;Esso;20\n", "city;brand;n\n" + "Oslo;Shell;2\n" * 700_000
    for content, options, wanted in [
        ("group,n\nMen,10\nWomen,20\nAll,5\n", "", "35"),
        ("group,n\nAll,10\nMen,20\nAll,15\n", "", "45"),
        ("group,n\nMen,10\nAll,5\nTotal,15\n", "#totals=skip", "15"),
        ("id,brand,n\n1,Shell,10\n2,Esso,20\n3,Total,5\n", "", "35"),
        (stations + "Molde;Total;30\n", "", "1050.5"),
        (many + "Molde;Total;30\n", "", "1400030"),
    ]:
        expect((got := total(content, options)) == [wanted], f"expected {wanted} for {content[-40:]!r}, got {got}")
    small = "group,n\nMen,10\nWomen,20\nAll,15\n", "group,n\nB,0.1\nA,0.2\nAll,0.3\n", "year,depot,n\n2027,Alta,1\n2027,Total,1\n"
    for content in *small, stations + "Both;Total;1.021\n", many + "Oslo;Total;1400000\n":
        expect(isinstance(got := total(content), str), f"expected a refusal for {content[-40:]!r}, got {got}")


@case
def points_beside_dotted_dates_between_tabs_are_doubtful(folder):
    """In German Excel's Unicode text, 478.400 beside 31.01.2027 is not taken for 478.4.

    Bug: 1242
    """
    def people(day, options=""):
        return rows("SELECT people FROM t", text(folder, "t.tsv", f"day\tpeople\n{day}\t478.400\n", options))

    assert people("2027-01-31") == ["478.4"] and people("31.01.2027", "#decimal=,") == ["478400"]
    expect((got := people("31.01.2027")) == REFUSED, f"expected a refusal, got {got}")


@case
def an_aggregate_does_not_order_an_arrays_quoted_numbers_as_text(folder):
    """Each way in which an aggregate orders "9" and "10" is refused, and one that only collects them is not.

    Bug: 1243
    """
    calls = ("string_agg(e, '/' ORDER BY e)", "first(id ORDER BY e)", "arg_min(id, e)", "arg_max(id, (id, e))",
             "percentile_disc(0.5) WITHIN GROUP (ORDER BY e)", "max_by(e, struct(-id AS a, e AS b))")
    t = text(folder, "t.json", '{"id": 1, "q": ["9", "10"]}')
    for sql in (f"SELECT {call} FROM t, UNNEST(q) AS u(e)" for call in calls):
        expect("order them as text" in tidewater("run", sql, t, "--workers", 1).stderr, f"{sql} is not refused")
    expect_rows(t, ("SELECT size(collect_list(e)), first(id), last(e) IS NULL FROM t, UNNEST(q) AS u(e)", ["2,1,false"]))


@case
def versions_are_not_merged_within_an_array_or_json(folder):
    """Neither `array_distinct` nor `to_json` makes one version of 1.1 and 1.10.

    Bug: 1244
    """
    t = text(folder, "t.csv", "id,v\n1,1.1\n2,1.10\n")
    for value in "size(array_distinct(array_agg(v)))", "to_json(struct(v))":
        expect("types=v:VARCHAR" in tidewater("run", f"SELECT {value} FROM t", t, "--workers", 1).stderr, f"{value} is not refused")


@case
def a_cast_does_not_misread_an_arrays_local_numbers(folder):
    """In a JSON array, "1.200" beside "1.234,5" does not become 1.2, nor "31.01.2027" NULL.

    Bug: 1245
    """
    expect_rows(
        text(folder, "t.json", '{"eu": ["1.200", "1.234,5"], "days": ["31.01.2027"]}'),
        ("SELECT TRY_CAST(e AS DOUBLE) FROM t, UNNEST(eu) AS u(e)", REFUSED),
        ("SELECT TRY_CAST(days[0] AS DATE) FROM t", REFUSED),
        ("SELECT sum(translate(e, ',.', '.')::DOUBLE) FROM t, UNNEST(eu) AS u(e)", ["2434.5"]))


@case
def a_search_of_a_time_with_two_possible_texts_is_refused(folder):
    """One hour is not two groups if some rows have a T, and '2027-02%' does not silently miss the DATE 01.02.2027.

    Bug: 1246
    """
    expect_rows(text(folder, "t.csv", "ts,day\n2027-01-15 06:00:00,01.02.2027\n2027-01-15T06:00:00,31.01.2027\n"),
                ("SELECT count(DISTINCT ts), max(day) FROM t", ["1,2027-02-01"]),
                ("SELECT count(DISTINCT substr(ts, 1, 13)) FROM t", REFUSED),
                ("SELECT count(*) FROM t WHERE day LIKE '2027-02%'", REFUSED))


@case
def a_fields_text_is_trimmed_as_its_value_is(folder):
    """A function of text sees no tab around a typed field, and gives NULL where the value is NULL.

    Bug: 1247
    """
    expect_rows(text(folder, "t.csv", "id,ts\n1,\t2027-01-15 06:00\n2,\tNA\n3,\t\n"),
                ("SELECT count(ts), count(left(ts, 4)), count(*) FILTER (WHERE ts LIKE '2027%') FROM t", ["1,1,1"]))


@case
def a_ledgers_total_is_seen_in_any_number_of_slices(folder):
    """A last row with the sum of a large file is refused, although the last slice alone adds up to more.

    Bug: 1248
    """
    lines = "2027,debit,-10\n" * 400_000 + "2027,credit,10\n" * 400_000
    for total in 77, 0:
        t = text(folder, "t.csv", f"year,name,v\n2027,opening,{total}\n{lines}2027,Total,{total}\n")
        got = refusal("SELECT sum(v) FROM t", t, "--workers", 1, "--split-size", "1MiB")
        expect("may be the total" in got, f"expected a failure at the total {total}, got {got}")


@case
def the_day_can_be_cut_from_the_latest_iso_timestamp(folder):
    """`left(max(ts), 10)` gives the day, as in 0.3.0, unless the file and the session may disagree about it.

    Bug: 1249
    """
    cuts = ["SELECT left(max(ts), 10) FROM t", "SELECT substring(ts FROM 1 FOR 10) FROM t GROUP BY ts",
            "SELECT substr(l[0], 1, 7) || substr(min(ts) OVER (), 8, 3) FROM t",
            "SELECT left(coalesce(lag(ts) OVER (ORDER BY ts), ts), 10) FROM (SELECT DISTINCT * FROM t)"]
    for offset, zone, is_answered in [("Z", "UTC", True), ("+00:00", "UTC", True), ("", "Asia/Tokyo", True),
                                      ("-02:00", "UTC", False), ("Z", "Asia/Tokyo", False)]:
        time = f"2027-01-31T23:30:00{offset}"
        t = text(folder, "t.json", json.dumps({"ts": time, "l": [time]}))
        for sql in cuts:
            got = rows(sql, t, "--time-zone", zone)
            expect(got == (["2027-01-31"] if is_answered else REFUSED), f"{sql} of {time} in {zone} gave {got}")
    expect_rows(text(folder, "t.csv", "ts,local\n2027-01-31T23:30:00,31.01.2027 23:30\n"),
                ("SELECT left(max(ts), 11) FROM t", REFUSED), ("SELECT substr(max(ts), 2, 10) FROM t", REFUSED),
                ("SELECT left(max(ts), -3) FROM t", REFUSED), ("SELECT left(max(local), 10) FROM t", REFUSED))


@case
def iso_times_beside_a_null_marker_can_be_printed(folder):
    """`left(max(ts), 10)` and a cast to STRING work on ISO times of which one is NA.

    Bug: 1372
    """
    expect_rows(text(folder, "t.csv", "n,ts\n1,2027-01-31T23:00:00Z\n2,NA\n"),
                ("SELECT left(max(ts), 10) FROM t", ["2027-01-31"]), ("SELECT max(CAST(ts AS STRING)) FROM t", ["2027-01-31 23:00:00"]))


@case
def a_time_of_another_form_after_the_sample_fails_only_what_would_see_it(folder):
    """A late space in place of `T` does not split an hour into two groups, and a late offset does not move a day.

    Bug: 1246, 1249
    """
    t = text(folder, "t.csv", "n,ts\n" + "1,2027-01-31T23:00:00Z\n" * 500_000 + "1,2027-01-31 23:30:00-02:00\n")
    expect("separates its date" in (got := rows("SELECT count(DISTINCT substr(ts, 1, 13)) FROM t", t, "--workers", 1)), f"got {got}")
    expect("not in UTC" in (got := rows("SELECT left(max(ts), 10) FROM t", t, "--workers", 1)), f"got {got}")
    assert rows("SELECT max(left(ts, 10)), count(DISTINCT ts) FROM t", t, "--workers", 1) == ["2027-01-31,2"]


@case
def a_late_version_is_seen_in_any_number_of_columns(folder):
    """The version 1.10 is refused after a sample with 1.1, although 39 other such columns come first.

    Bug: 957
    """
    names = [f"v{n}" for n in range(40)]
    t = text(folder, "t.csv", ",".join(names) + "\n" + ("1.1," * 39 + "1.1\n") * 100_000 + "1.1," * 39 + "1.10\n")
    for sql in "SELECT DISTINCT * FROM t", f"SELECT {', '.join(f'max({name})' for name in names)} FROM t":
        expect("last zeros" in (got := rows(sql, t, "--workers", 1)), f"expected a failure at 1.10, got {got}")


@case
def a_zero_beside_the_brand_total_is_no_total(folder):
    """A last row of the brand Total is data, although its change of 0.00 is the sum of +0.01 and -0.01.

    Bug: 1285
    """
    (folder / "t.csv").write_text("st,brand,price,chg\n11,Shell,1.70,0.01\n12,Esso,1.72,-0.01\n13,Total,1.71,0.00\n")
    done = tidewater("run", f"SELECT count(*) FROM '{folder}/t.csv'", "--format", "csv", "--workers", 1)
    expect(done.stdout.split()[1:] == ["3"], f"exit {done.returncode}: {done.stderr[-300:]}")


@case
def a_rounded_total_is_not_a_row(folder):
    """A total is refused although its rows were rounded, and a brand among many small numbers is still data.

    Bug: 1321
    """
    def count(numbers, footer="", run=rows):
        *above, last = numbers
        lines = "".join(f"x,d,{it}\n" for it in above)
        return run("SELECT count(n) FROM t", text(folder, "t.csv", f"area,depot,n\n{lines}x,Total,{last}\n{footer}"), "--workers", 1)

    for numbers in [33, 33, 33, 100], [1, 1, 1, 4], [0.1, 0.1, 0.1, 0.4], [-2, -2, -5], [1.2, 1.3, 1.1, 4]:
        expect("may be the total" in (got := count(numbers, run=refusal)), f"expected a refusal of {numbers}, got {got}")
    expect("may be the total" in (got := count([33, 33, 33, 100], "x,Mean,33\n", refusal)), f"expected a refusal above a footer, got {got}")
    for numbers in [0, 1] * 20, [10, 20, 33], [0.1, 0.2, 0], [0, 0, 0], [1, 2]:
        expect((got := count(numbers)) == [str(len(numbers))], f"expected each of {numbers}, got {got}")


@case
def the_margin_of_an_unsorted_pivot_table_is_not_a_row(folder):
    """A last row `All` that may be a mean is refused in any order of the others, with any decimals, and under a LIMIT.

    Bug: 1322
    """
    many = "b,10\na,20\n" * 30_000
    for lines in "Women,10\nMen,20\nAll,15\n", "Men,10.25\nWomen,20.0\nAll,15.125\n", many + "All,15\n":
        for sql in "SELECT count(n) FROM t", "SELECT n FROM t WHERE who = 'All' LIMIT 1":
            got = rows(sql, text(folder, "t.csv", "who,n\n" + lines, "#sample_rows=2"), "--workers", 1)
            expect(got == REFUSED or "may be the total" in got, f"expected a refusal of {lines[-30:]!r}, got {got}")
        expect_rows(f"--table=t={folder}/t.csv#totals=keep", ("SELECT count(n) FROM t", [str(lines.count("\n"))]))


@case
def a_quoted_nan_leaves_an_array_of_numbers(folder):
    """`[1.5, "NaN"]`, as Spark writes doubles, holds doubles. Other strings in an array stay text.

    Bug: 1323
    """
    row = {"kg": [1.5, "NaN", 10, "-Infinity"], "stops": [{"kg": "Infinity"}, {"kg": 2}], "names": ["Nan"], "codes": ["1", "NaN"]}
    expect_rows(text(folder, "t.json", json.dumps(row)),
                ("SELECT get(kg, 0) + get(kg, 2), isnan(get(kg, 1)), array_min(kg) < 0, stops[0].kg > get(stops, 1).kg FROM t", ["11.5,true,true,true"]),
                ("SELECT names[0], array_contains(codes, '01') FROM t", ["Nan,false"]))


@case
def a_ledgers_total_is_seen_beside_a_year(folder):
    """A ledger's total of 0.00 is refused although a later column has a year or a closing balance.

    Bug: 1326
    """
    ledger = "day,account,amount,other\nmon,rent,-500.00,%s\ntue,sale,800.00,%s\nwed,fee,-300.00,%s\nweek,Total,0.00,%s\n"
    for others in (2027, 2027, 2027, 2027), (500, 1300, 1000, 1000), (2027, 2027, 2027, ""):
        got = refusal("SELECT count(amount) FROM t", text(folder, "t.csv", ledger % others), "--workers", 1)
        expect("may be the total" in got, f"expected a refusal beside {others}, got {got}")


@case
def a_name_in_an_array_is_not_read_as_nan(folder):
    """The strings "Nan" and "INF" keep their text beside a number in an array.

    Bug: 1327
    """
    for name in "Nan", "INF", "infinity":
        expect_rows(text(folder, "t.json", json.dumps({"v": [name, 34]})), ("SELECT get(v, 0) FROM t", [name]))


@case
def a_long_number_beside_nan_in_an_array_is_read(folder):
    """An array stays text if it has "NaN" and a number that a double does not hold.

    Bug: 1328
    """
    for number in "9007199254740993", "0.12345678901234567890123", "12345678901234567890.123":
        expect_rows(text(folder, "t.json", '{"v": [%s, "NaN"]}' % number), ("SELECT get(v, 0), get(v, 1) FROM t", [f"{number},NaN"]))


@case
def a_brand_far_from_the_sum_is_no_total(folder):
    """The brand Total is data if its 2 stands below 1,000 rows that add up to 100 or 20, or its 8 below 4, 4 and 2.

    Bug: 1330
    """
    def sparse(step):
        return "".join(f"{1000 + n},{['Shell', 'Total', 'Esso'][n % 3]},{int(n % step == 0)}\n" for n in range(1000)) + "2000,Total,2\n"

    for lines in sparse(10), sparse(50), "11,Shell,4\n12,Esso,4\n13,BP,2\n14,Total,8\n15,Aral,6\n16,Total,4\n17,Jet,4\n":
        expect_rows(text(folder, "t.csv", "id,brand,n\n" + lines), ("SELECT count(n) FROM t", [str(lines.count("\n"))]))


@case
def a_second_separator_of_times_after_the_sample_fails_a_search(folder):
    """A late `T` or space fails a function of text as an early one does, and no other use of the column.

    Bug: 1246
    """
    for first, last in "T ", " T":
        times = [f"2027-01-15{it}06:00:00" for it in first * 300 + last]
        for name, lines in ("t.csv", ["ts", *times]), ("t.json", [json.dumps({"ts": it}) for it in times]):
            t = text(folder, name, "\n".join(lines), "#sample_rows=300")
            expect_rows(t, ("SELECT count(DISTINCT ts), count(DISTINCT left(CAST(ts AS STRING), 13)) FROM t", ["1,1"]))
            got = rows("SELECT count(DISTINCT substr(ts, 1, 13)) FROM t", t, "--workers", 1)
            expect(isinstance(got, str), f"expected a failure at {last!r} in {name}, got {got}")


@open_bug
def a_header_above_numbers_is_one_although_a_value_equals_a_name(folder):
    """`word,n` above numbers is a header, as in 0.3.0, although one word is `word`.

    Bug: 1324
    Class: REFUSAL
    Takes: a statement that names no column, and only one column of numbers.
    Cause: the fix of bug 783, whose file without a header has the same form.
    Fix: none is known but `header`. See journal/bugs/header-whose-name-is-a-value.md.
    """
    t = text(folder, "t.csv", "word,n\nthe,10\nword,3\nsea,2\n")
    assert rows("SELECT count(n) FROM t", t) == rows("SELECT count(*) FROM t", t + "#header=true") == ["3"]
    expect_rows(t, ("SELECT count(*) FROM t", ["3"]))


@case
def a_small_file_with_a_total_exits_with_2(folder):
    """A row that may be a total makes a file ambiguous, which has exit code 2.

    Bug: 1392
    """
    expect((found := rows("SELECT sum(n) FROM t", text(folder, "t.csv", "city,n\nOslo,1\nBergen,2\nTotal,3\n"))) == REFUSED, found)


@case
def an_ambiguous_row_after_the_sample_exits_with_2(folder):
    """The exit code says what is wrong with a row, and not where it is. Only a damaged row has 1.

    Bug: 1392
    """
    start = "city,n\n" + "Oslo,100000000\n" * 700_000
    for row, wanted in [("Total,70000000000000", 2), (",", 2), ("Oslo,1,2", 1)]:
        done = tidewater("run", "SELECT sum(n) FROM t", text(folder, "t.csv", f"{start}{row}\nAlta,1\n"))
        expect(done.returncode == wanted, f"{row}: exit {done.returncode}, {done.stderr[-200:]}")


@case
def a_shorter_price_after_the_sample_is_a_key(folder):
    """Prices in their shortest form can be grouped, and a second spelling of one is still refused.

    Bug: 1556
    """
    def prices(sampled, late):
        content = "shipment,price\n" + f"100000000,4.95\n100000001,{sampled}\n" * 350_000 + "".join(f"7,{it}\n" for it in late)
        return rows("SELECT count(DISTINCT price) FROM t", text(folder, "t.csv", content))

    for sampled, late in [("9.99", ["12.5"]), ("9.90", ["12.50"])]:
        expect((found := prices(sampled, late)) == ["3"], found)
    for sampled in "9.99", "9.90":
        expect(isinstance(found := prices(sampled, ["12.5", "12.50"]), str), found)


@case
def codes_among_numbers_are_keys_but_have_no_order(folder):
    """The routes 1, 31 and 12X can be grouped and matched. Sorting or adding them is refused, and so are keys beside a marker of NULL.

    Bug: 1557
    """
    t = text(folder, "t.csv", "route,n\n1,1\n31,2\n20,3\n12X,4\n12X,5\n1,6\n")
    for sql, wanted in [
        ("SELECT route, sum(n) FROM t GROUP BY route ORDER BY 2", ["31,2", "20,3", "1,7", "12X,9"]),
        ("SELECT count(DISTINCT route) FROM t", ["4"]),
        ("SELECT sum(n) FROM t WHERE route = '12X'", ["9"]),
        ("SELECT route FROM t GROUP BY route ORDER BY route", REFUSED),
        ("SELECT max(route), count(DISTINCT route) FROM t", REFUSED),
        ("SELECT DISTINCT route FROM t WHERE route > '2'", REFUSED),
        ("SELECT sum(route) FROM t WHERE route <> '12X'", REFUSED),
    ]:
        expect((found := rows(sql, t)) == wanted, f"{sql}: {found}")
    for other in "NA", "12kg":
        mixed = text(folder, "t.csv", f"route,n\n1,1\n31,2\n20,3\n12X,4\n{other},5\n")
        expect((found := rows("SELECT count(DISTINCT route) FROM t", mixed)) == REFUSED, f"{other}: {found}")


@case
def times_stay_behind_their_guard(folder):
    """What is computed from a time does not fail for the `infinity` of a row that an earlier condition drops.

    Bug: 1512
    """
    rates = table(folder, "rates", id=[1, 2], t=pa.array([0, 2**63 - 1], pa.timestamp("us")), d=pa.array([0, 2**31 - 1], pa.date32()))
    ended = table(folder, "ended", id=[1, 3])
    for condition in ["t + INTERVAL 1 DAY > '1960-01-01'", "year(t) = 1970", "year(d) = 1970", "d <= t", "hour(timezone('Europe/Oslo', t)) < 24"]:
        for guard in "WHERE id IN (SELECT id FROM ended) AND", "JOIN ended USING (id) WHERE":
            expect((found := rows(f"SELECT id FROM rates {guard} {condition}", rates, ended)) == ["1"], f"{guard} {condition}: {found}")


@case
def a_column_may_be_named_index_or_key(folder):
    """Exports of pandas have such columns.

    Bug: 1524
    """
    columns = "index INT, key VARCHAR(10), fulltext STRING, spatial DECIMAL(9, 2)"
    sql = f"CREATE TABLE t ({columns}); INSERT INTO t VALUES (1, 'a', 'b', 2); SELECT index, key, fulltext, spatial FROM t"
    with local_cluster(folder, workers=1) as cluster:
        found = [rows(statement, *cluster) for statement in sql.split("; ")]
    expect(found[-1] == ["1,a,b,2.00"], found)


@case
def a_total_of_rows_that_round_one_way_is_no_row(folder):
    """`north,Total,100.0` below thirty shares of 3.3 is left out or refused, as are totals of halves and of a long tail.

    Bug: 1333
    """
    tail = [1 / k**1.3 for k in range(1, 201)]
    wrong = {}
    for name, values, total in [
        ("control", ["2.5"] * 40, "100.0"),
        ("thirtieths", ["3.3"] * 30, "100.0"),
        ("months", [8] * 12, 100),
        ("half hours", [8, 7, 8, 6] * 15, 420),  # 7.5, 7, 8 and 5.5
        ("long tail", [round(100 * v / sum(tail)) for v in tail], 100),
    ]:
        (folder / "t.csv").write_text("team,name,n\n" + "".join(f"north,item{k},{v}\n" for k, v in enumerate(values)) + f"north,Total,{total}\n")
        done = tidewater("run", f"SELECT count(*), sum(n) FROM '{folder}/t.csv'", "--format", "csv", "--workers", 1)
        if done.returncode == 0 and not (row := done.stdout.split()[-1]).startswith(f"{len(values)},"):
            wrong[name] = row
    expect(not wrong, f"exit 0, and the total counts as a row: {wrong}")


@case
def a_sum_of_some_earlier_rows_is_no_row(folder):
    """A last row that sums only some of the rows above it needs `totals`.

    Bug: 3334
    """
    for lines in "North,5\nNorth,7\nSouth,90\nNorth Sum,12", "A,50\nB,7\nC,2\nRemaining Sum,9":
        found = rows("SELECT sum(n) FROM t", text(folder, "t.csv", f"depot,n\n{lines}\n"))
        expect(found == REFUSED, f"{lines!r}: {found}")


@open_bug
def a_dish_that_ends_with_sum_is_data(folder):
    """`Dim Sum,9` is no sum of 12 and 4.

    Bug: 2530
    Class: REFUSAL
    Cause: a subtotal of rows that the file does not show has the same form.
    Fix: none is known but `totals`. See journal/bugs/2530-dim-sum-was-a-total.md.
    """
    found = rows("SELECT sum(n) FROM t", text(folder, "t.csv", "dish,n\nSoup,12\nRice,4\nDim Sum,9\n"))
    expect(found == ["25"], found)


@case
def postcodes_with_letters_are_keys(folder):
    """90210, 10001 and `K1A 0B1` are three keys, and no refusal advises taking one for NULL.

    Bug: 2531
    """
    t = text(folder, "t.csv", "id,code\n1,90210\n2,10001\n3,K1A 0B1\n")
    expect((found := rows("SELECT count(DISTINCT code) FROM t", t)) == ["3"], found)
    for code in "K1A 0B1", "k1a 0b1":
        done = tidewater("run", "SELECT max(code) FROM t", text(folder, "t.csv", f"id,code\n1,90210\n2,10001\n3,{code}\n"))
        expect(done.returncode == 2 and "null=" not in done.stderr, done.stderr[-300:])


@case
def a_repeated_separator_line_is_no_row_and_names_that_look_alike_are_refused(folder):
    """Excel's exports can be joined with `cat`. A column whose name has an invisible difference is not NULL in the other files.

    Bug: 3236
    """
    expect((found := rows("SELECT count(name) FROM t", text(folder, "t.csv", "\ufeffsep=;\nname;n\nA;1\n" * 2))) == ["2"], found)
    for at, other in enumerate(["\ufeff\ufeffd\u00e9pot", "d\u00e9pot\u00a0", "de\u0301pot"]):
        (files := folder / str(at)).mkdir()
        for number, name in enumerate(["d\u00e9pot", other]):
            (files / f"{number}.csv").write_text(f"{name},n\nA,1\n")
        expect((found := rows('SELECT count("d\u00e9pot") FROM t', f"--table=t={files}")) == REFUSED, f"{other!r}: {found}")
        assert rows("SELECT sum(n) FROM t", f"--table=t={files}") == ["2"]


@case
def a_row_that_looks_like_a_separator_line_is_kept_or_refused(folder):
    """`sep=,` is data in a file that has no such line, or if it has quotes. Below such a line, two columns cannot tell.

    Bug: 3360
    """
    for first, row, wanted in [("", "sep=,", ["3"]), ("", '"sep=",""', ["3"]), ("sep=,\n", '"sep=",', ["3"]), ("sep=,\n", "sep=,", REFUSED)]:
        found = rows("SELECT count(token) FROM t", text(folder, "t.csv", f"{first}token,note\nalpha,1a\n{row}\nbeta,2b\n") + "#header=true")
        expect(found == wanted, f"{row} after {first!r}: {found}")
    for line in "sep=;", "SEP=;":
        expect((found := rows("SELECT count(name) FROM t", text(folder, "t.csv", f"{line}\nname;n;m\nA;1;2\n" * 2))) == ["2"], found)
    expect((found := rows("SELECT count(*) FROM t", text(folder, "t.csv", "sep=;\nA;1\n" * 2) + "#header=false")) == REFUSED, found)


@case
def a_separator_line_that_only_a_later_file_has_is_no_row(folder):
    """Above a copy of the header, `sep=;` is refused, also after the sample. As the last line, it is a row.

    Bug: 4104
    """
    for options in "", "#sample_rows=2":
        done = tidewater("run", "SELECT count(*) FROM t", text(folder, "t.csv", "name;n\n" + "A;1\n" * 9 + "sep=;\nname;n\nB;2\n", options))
        expect(done.returncode in (1, 2) and "sep= line" in done.stderr, done.stdout + done.stderr)
    expect((found := rows("SELECT count(*) FROM t", text(folder, "t.csv", "name;n\nA;1\nsep=;\n"))) == ["2"], found)


if __name__ == "__main__":
    main()
