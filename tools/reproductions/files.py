"""Inferred types of CSV and JSON, and nested Parquet."""

import datetime
import json
import random

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from fixtures import changing, filling, services
from fixtures.changing import database, said
from fixtures.reading import REFUSED, lines, parquet, records, text, value
from fixtures.retrying import BY_DAY, OSLO, PLAIN_BY_DAY, last_line, rows, run
from fixtures.services import SLOW, SLOW_ROWS, answer, beside_slow_job, slow_input
from harness import case, expect, local_cluster, main, ok, racy_bug, sh, tidewater


@case
def long_ids_in_json_strings_match_only_themselves(folder):
    """A DELETE by a JSON list of tracking numbers, which are strings of 22 digits, removes only the listed parcels.

    Bug: 761
    """
    def left_after_deleting_one(prefix, cluster):
        ids = [f"{prefix}94001118992233445566{n:02}" for n in range(50)]
        ok(tidewater("table", "put", "parcels", parquet(folder / f"{prefix}all.parquet", id=ids), *cluster))
        gone = lines(folder / f"{prefix}gone.json", [{"id": ids[7]}])
        done = tidewater("run", "DELETE FROM parcels WHERE id IN (SELECT id FROM gone)", "--table", f"gone={gone}", *cluster)
        return done.returncode, value("SELECT count(*) FROM parcels", *cluster)

    with local_cluster(folder) as cluster:
        assert left_after_deleting_one("X", cluster) == (0, 49)
        code, left = left_after_deleting_one("", cluster)
    expect((code, left) in [(0, 49), (1, 50), (2, 50)], f"expected 49 of 50 parcels to be left, got {left} with exit code {code}")


@case
def an_empty_csv_file_does_not_round_the_rows_beside_it(folder):
    """On a day when a partner's CSV file has only its header, a UNION ALL with it stores the other source's numbers unchanged.

    Bug: 762
    """
    ours = ["9400111899223197428490", "9400111899223197428491"]
    values = ", ".join(f"('{number}')" for number in ours)
    ok(run(folder, f"SELECT CAST(t AS DECIMAL(22, 0)) AS tracking FROM (VALUES {values}) AS v(t)", "--output", "ours"))

    def loaded(name, lines):
        (folder / "partner.csv").write_text("tracking,depot\n" + lines)
        table = "--table", f"scans={name}#format=delta"
        ok(run(folder, "CREATE TABLE scans (tracking DECIMAL(22, 0))", *table))
        done = run(folder, "INSERT INTO scans SELECT tracking FROM 'ours' UNION ALL SELECT tracking FROM 'partner.csv'", *table)
        return done.returncode, rows(folder, "SELECT * FROM scans", *table)

    assert loaded("control", "9400111899223197428492,Oslo\n") == (0, [*ours, "9400111899223197428492"])
    found = loaded("scans", "")
    expect(found in [(0, ours), (2, [])], f"expected exit 0 and {ours}, and got {found}")


@case
def a_late_json_key_in_a_subquery_is_not_the_outer_tables_column(folder):
    """`DELETE … WHERE customer IN (SELECT customer FROM events …)` does not empty the table if only a late event has that key.

    Bug: 763
    """
    with local_cluster(folder) as cluster:

        def after_erasure(line):
            events = [f'{{"type":"scan","id":{n}}}\n' for n in range(2_000_000)]
            events.insert(line, '{"type":"erase","customer":2}\n')
            (folder / "events.jsonl").write_text("".join(events))
            ok(run(folder, "SELECT * FROM (VALUES (1), (2), (3)) AS v(customer)", "--save", "scans", *cluster))
            done = run(folder, "DELETE FROM scans WHERE customer IN (SELECT customer FROM 'events.jsonl' WHERE type = 'erase')", *cluster)
            return done.returncode, rows(folder, "SELECT * FROM scans", *cluster)

        assert after_erasure(0) == (0, ["1", "3"])
        code, left = after_erasure(1_234_567)
        expect(left == (["1", "2", "3"] if code else ["1", "3"]), f"expected the customers 1 and 3 or a failure, and got exit {code} and {left}")


@case
def a_text_function_elsewhere_does_not_change_a_sum(folder):
    """The sum of a CSV column does not change when the query uses `replace` on another table's column of that name.

    Bug: 764
    """
    sales = text(folder / "sales.csv", "id;amount;kg\n1;1.200;2,5\n2;950;1,25\n3;2.000;3\n")
    fees = text(folder / "fees.csv", "id,amount,fee\n1,$5,$5\n2,$6,$6\n3,$7,$7\n")
    sql = "SELECT sum(CAST(s.amount AS DOUBLE)), sum(CAST(replace(f.{}, '$', '') AS INT)) FROM s JOIN f USING (id)"
    assert value(sql.format("fee"), s=sales, f=fees) == 4150
    got = value(sql.format("amount"), s=sales, f=fees)
    expect(got in (4150, REFUSED), f"expected a sum of 4150, got {got}")


@case
def every_text_function_sees_a_field_as_it_is_written(folder):
    """A query that treats `31.01.2027` as text gets that text or a refusal, whichever function it uses.

    Bug: 765
    """
    t = text(folder / "t.csv", "id;day\n1;31.01.2027\n2;01.02.2027\n3;15.12.2026\n")
    def count(condition):
        return value(f"SELECT count(*) FROM t WHERE {condition}", t=t)
    assert count("split_part(day, '.', 3) = '2027'") in (2, REFUSED)
    assert count("ends_with(day, '2027')") in (2, REFUSED)
    got = {it: count(it) for it in ["substring_index(day, '.', -1) = '2027'", "endswith(day, '2027')"]}
    expect(all(it in (2, REFUSED) for it in got.values()), f"expected 2 rows for each condition, got {got}")


@case
def versions_and_shelf_codes_are_not_dates(folder):
    """The version `6.1.7601` and the shelf `14-03-0045` do not become days of the years 7601 and 45.

    Bug: 766
    """
    def read(version, shelf):
        rows = [{"version": "6.1.7601", "shelf": "14-03-0045"}, {"version": version, "shelf": shelf}]
        t = text(folder / f"{version}.csv", "n,version,shelf\n" + "".join("1,{version},{shelf}\n".format(**it) for it in rows))
        return rows, records("SELECT version, shelf FROM t ORDER BY version", t=t)

    wanted, got = read("7.0.1904", "02-41-0120")
    assert got in (wanted, REFUSED), got
    wanted, got = read("6.3.9600", "02-11-0120")
    expect(got in (wanted, REFUSED), f"expected {wanted}, got {got}")


@case
def a_stated_type_does_not_guess_the_decimal_mark(folder):
    """`1.200` beside `950` between semicolons stays ambiguous when `types` says only that the column is a DECIMAL.

    Bug: 767
    """
    t = text(folder / "t.csv", "depot;price\nOslo;950\nBergen;1.200\nAlta;2.500\n")
    assert value("SELECT sum(price) FROM t", t=t) in (4650, REFUSED)
    assert value("SELECT sum(price) FROM t", t=f"{t}#types=price:DECIMAL(12,2)&decimal=,") == 4650
    got = value("SELECT sum(price) FROM t", t=f"{t}#types=price:DECIMAL(12,2)")
    expect(got in (4650, REFUSED), f"expected 4650 or a refusal, got {got}")


@case
def try_cast_of_a_doubtful_column_keeps_the_stated_notation(folder):
    """With `decimal=,&thousands=.`, TRY_CAST reads `1.200` as 1200, also if another row has `#REF!`.

    Bug: 768
    """
    rows = "id;kg;day\n1;1.200;24.03.2027\n2;2.300,5;25.03.2027\n3;950;26.03.2027\n"
    sql = "SELECT sum(TRY_CAST(kg AS DOUBLE)), count(TRY_CAST(day AS DATE)) FROM t"
    def total(name, content):
        return filling.answer(sql, f"{filling.text(folder / name, content)}#decimal=,&thousands=.&date_format=%d.%m.%Y")
    assert total("clean.csv", rows) == ["4450.5,3"]
    found = total("mixed.csv", rows + "4;#REF!;#REF!\n")
    expect(found in (["4450.5,3"], None), f"expected the sum 4450.5 and 3 dates, or a refusal, and got {found}")


@case
def a_json_field_has_one_type_however_it_is_reached(folder):
    """`max(parcel.grams)` of BigQuery's quoted integers is the same from the file, a subquery and a stored copy.

    Bug: 769
    """
    def maxima(spell, cluster):
        t = lines(folder / f"{spell.__name__}.json", [{"parcel": {"grams": spell(grams)}} for grams in (9, 100)])
        tidewater("table", "put", f"of_{spell.__name__}", t, *cluster)
        sources = ["t", "(SELECT * FROM t)", f"of_{spell.__name__}"]
        return [value(f"SELECT max(parcel.grams) FROM {source}", *cluster, t=t) for source in sources]

    with local_cluster(folder) as cluster:
        assert maxima(int, cluster) == [100] * 3
        got = maxima(str, cluster)
    expect(all(it in (100, REFUSED) for it in got), f"expected 100 from the file, a subquery and `table put`, got {got}")


@case
def late_numbers_in_a_json_array_are_not_text(folder):
    """Numbers in an array that is empty throughout the sample are numbers, or fail the job, as those of a column do.

    Bug: 770
    """
    plain, charged = [{"note": "x" * 200, "fees": []}] * 50_000, [{"note": "", "fees": [9, 100]}]
    sql = "SELECT max(fee) FROM t, UNNEST(fees) AS u(fee)"
    assert value(sql, t=lines(folder / "early.json", charged + plain)) == 100
    got = value(sql, t=lines(folder / "late.json", plain + charged))
    expect(got in (100, REFUSED), f"expected a maximum of 100, got {got!r}")


@case
def a_doubt_after_the_sample_is_not_ignored(folder):
    """The word NULL is not a NULL in one column and a depot in the next, although it first comes after the sample.

    Bug: 771
    """
    known, unknown = "Oslo,1.5\nBergen,2.25\n" * 25_000, "NULL,NULL\n" * 5
    sql = "SELECT count(DISTINCT depot), count(kg) FROM t"
    assert value(sql, t=text(folder / "early.csv", "depot,kg\n" + unknown + known)) in (2, REFUSED)
    got = value(sql, t=text(folder / "late.csv", "depot,kg\n" + known + unknown))
    expect(got in (2, REFUSED), f"expected 2 depots, or the refusal that the same rows get at the top, got {got}")


@case
def a_field_of_a_late_array_is_not_null(folder):
    """`sum(parcel.kg)` does not leave out a late row in which `parcel` is an array of objects, as XML converters write it.

    Bug: 772
    """
    usual = [{"note": "x" * 200, "parcel": {"kg": 1}}] * 45_000
    t = lines(folder / "objects.json", [*usual, {"parcel": {"kg": 200}}, {"parcel": {"kg": 300}}])
    assert value("SELECT sum(parcel.kg) FROM t", t=t) == 45_500
    t = lines(folder / "array.json", [*usual, {"parcel": [{"kg": 200}, {"kg": 300}]}])
    got = value("SELECT sum(parcel.kg) FROM t", t=t)
    expect(got in (45_500, REFUSED), f"expected 45500 or a failure, got {got}")


@case
def a_star_of_a_struct_omits_no_late_field(folder):
    """`SELECT event.*` fails, as `SELECT *` does, if a field first appears after the sample.

    Bug: 773
    """
    usual = [{"event": {"id": 1, "note": "x" * 200}}] * 45_000
    t = lines(folder / "t.json", [*usual, {"event": {"id": 2, "damage": "crushed"}}])
    control = records("SELECT * FROM t WHERE event.id = 2", t=t)
    assert control == REFUSED or "crushed" in str(control)
    got = records("SELECT event.* FROM t WHERE event.id = 2", t=t)
    expect(got == REFUSED or "crushed" in str(got), f"expected the field damage or a failure, got {got}")


@case
def pivot_does_not_ignore_a_key_after_the_sample(folder):
    """PIVOT groups by a JSON key that first comes after the sample, or fails, as it does over `SELECT *` of the same file.

    Bug: 773
    """
    early = json.dumps({"depot": "Oslo", "via": "air", "kg": 1}) + "\n"
    late = json.dumps({"depot": "Oslo", "via": "air", "kg": 1000, "unit": "lb"}) + "\n"

    def pivoted(text, source):
        (folder / "loads.jsonl").write_text(text)
        done = tidewater("run", f"SELECT air FROM {source} PIVOT (max(kg) FOR via IN ('air')) ORDER BY 1", "--format", "csv",
                         f"--table=loads={folder / 'loads.jsonl'}")
        return REFUSED if done.returncode in (1, 2) else ok(done).stdout.split()[1:]

    right = (["1", "1000"], REFUSED)
    assert pivoted(late + early * 500_000, "loads") == right[0]
    assert pivoted(early * 500_000 + late, "(SELECT * FROM loads)") in right
    got = pivoted(early * 500_000 + late, "loads")
    expect(got in right, f"expected {right[0]} or a failure, got {got}")


@case
def a_late_key_with_a_dot_is_not_dropped(folder):
    """`SELECT *` keeps or refuses a key `"log.level"` that comes after a sample in which `log` is an object.

    Bug: 774
    """
    usual = [{"id": 1, "note": "x" * 200, "log": {"level": "info"}}] * 45_000
    def read(key):
        return records("SELECT * FROM t WHERE id = 2", t=lines(folder / f"{key}.json", [*usual, {"id": 2, key: "fatal"}]))
    control = read("level")
    assert control == REFUSED or "fatal" in str(control)
    got = read("log.level")
    expect(got == REFUSED or "fatal" in str(got), f"expected the value 'fatal' or a refusal, got {got}")


@case
def a_star_omits_no_json_key_that_is_spelled_like_a_field(folder):
    """`SELECT *` keeps or refuses the key `"log.Level"` beside an object `log` with the field `level`.

    Bug: 775
    """
    def star(name, key):
        return filling.answer("SELECT * FROM t", filling.text(folder / name, json.dumps({"log": {"level": "inner"}, key: "outer"}) + "\n"))
    def is_right(found):
        return found is None or ("inner" in found[0] and "outer" in found[0])
    assert is_right(star("same.json", "log.level")) and is_right(star("other.json", "log.Name"))
    found = star("case.json", "log.Level")
    expect(is_right(found), f"expected both values or a refusal, and got {found}")


@case
def a_repeated_key_of_a_json_map_has_its_last_value(folder):
    """A key that a JSON object has twice has its last value, also if the object is read as a map.

    Bug: 776
    """
    path = filling.text(folder / "t.json", '{"m": {"k": "first", "k": "last"}}\n')
    assert filling.answer("SELECT m.k FROM t", path) == ["last"]
    found = filling.answer("SELECT m['k'], cardinality(m) FROM t", f"{path}#types=m:MAP<STRING,STRING>")
    expect(found in (["last,1"], None), f"expected 'last' in a map of one entry, or a refusal, and got {found}")


@case
def the_stated_null_is_null_in_an_aligned_column(folder):
    """With `null=-999`, a field ` -999` is NULL whatever else its batch holds.

    Bug: 777
    """
    rows = "depot,celsius\nOslo,   10\nAlta, -999\nBergen,   20\n"
    def coldest(name, content):
        return value("SELECT min(celsius) FROM t", t=f"{text(folder / name, content)}#null=-999")
    assert coldest("with_a_blank.csv", rows + "Voss,     \n") == 10
    got = coldest("t.csv", rows)
    expect(got in (10, REFUSED), f"expected a minimum of 10, as with one more blank row, got {got}")


@case
def delivery_slots_are_not_times_with_offsets(folder):
    """The slots `2027-01-31 16:00-20:00` and `2027-01-31 17:00-19:00` stay two groups.

    Bug: 778
    """
    def slots(name, to):
        t = text(folder / name, f"id,slot\n1,2027-01-31 16:00{to}20:00\n2,2027-01-31 17:00{to}19:00\n")
        return value("SELECT count(DISTINCT slot) FROM t", t=t)

    assert slots("words.csv", " to ") == 2
    got = slots("hyphens.csv", "-")
    expect(got in (2, REFUSED), f"expected 2 slots, got {got}")


@case
def a_repeated_local_time_is_the_same_instant_in_a_file_and_in_sql(folder):
    """On the night when the clocks go back, a CSV file's `2027-10-31 02:30:00` equals the same text in a query.

    Bug: 779
    """
    def matches(time):
        (folder / "scans.csv").write_text(f"id,at\n1,{time}\n2,2027-10-31T12:00:00Z\n")
        done = run(folder, f"SELECT id FROM 'scans.csv' WHERE at = TIMESTAMP '{time}'", *OSLO, "--format", "csv")
        return done.returncode, done.stdout.split()[1:]

    assert matches("2027-10-30 02:30:00") == (0, ["1"])
    code, found = matches("2027-10-31 02:30:00")
    expect(code in (1, 2) or found == ["1"], f"expected the row 1 or a refusal, and got exit {code} and {found}")


@case
def a_decimal_comma_is_not_taken_for_the_delimiter(folder):
    """Rows such as `1,5;2,5` without a header are not split at their commas, least of all with `decimal=,`.

    Bug: 780
    """
    t = f"{text(folder / 't.csv', '1,5;2,5' + chr(10) + '10,25;3,75' + chr(10))}#header=false&decimal=,"
    assert value("SELECT sum(column0) FROM t", t=f"{t}&delimiter=;") == 11.75
    got = value("SELECT sum(column0) FROM t", t=t)
    expect(got in (11.75, REFUSED), f"expected 11.75 or a refusal, got {got}")


@case
def one_very_long_row_does_not_make_numbers_text(folder):
    """Numbers stay numbers, or the statement fails, if the first row is too long for the client but not for a worker.

    Bug: 781
    """
    def heaviest(mib):
        t = text(folder / f"{mib}.csv", f"photo,kg\n{'x' * (mib << 20)},9\ny,100\n")
        return value("SELECT max(kg) FROM t", "--workers", 1, "--cores", 1, "--memory", "1GiB", t=t)

    assert heaviest(4) == 100
    got = heaviest(16)
    expect(got in (100, REFUSED), f"expected a maximum of 100, got {got!r}")


@case
def a_total_in_the_first_row_is_not_data(folder):
    """A row `Total` directly below the header, where many dashboards export it, needs `totals` as it does at the end.

    Bug: 782
    """
    def total(name, rows):
        return value("SELECT sum(n) FROM t", t=text(folder / name, "depot,n\n" + rows))
    assert total("none.csv", "Oslo,10\nBergen,20\n") == 30
    assert total("last.csv", "Oslo,10\nBergen,20\nTotal,30\n") in (30, REFUSED)
    got = total("first.csv", "Total,30\nOslo,10\nBergen,20\n")
    expect(got in (30, REFUSED), f"expected 30 or a refusal, got {got}")


@case
def a_subtotal_in_the_middle_of_a_file_is_not_data(folder):
    """A row labelled `total`, which holds the sum of the rows above it, needs the option `totals` also if rows follow it.

    Bug: 782
    """
    text = "city,n\nOslo,10\nOslo,25\nBergen,7\n{},42\nBergen,4\n"
    (path := folder / "t.csv").write_text(text.format("Total"))
    assert answer("SELECT sum(n) FROM t", path) in (["46"], REFUSED)
    path.write_text(text.format("total"))
    found = answer("SELECT sum(n) FROM t", path)
    expect(found in (["46"], REFUSED), f"expected the sum 46 or a refusal, got {found}")


@case
def a_total_that_is_labelled_in_the_second_column_is_not_data(folder):
    """A last row that is labelled `Total` after pandas' index is skipped by `totals=skip`, and is not silently added without it.

    Bug: 782
    """
    def total(name, content, more):
        return filling.answer("SELECT sum(n) FROM t", f"{filling.text(folder / name, content)}{more}")
    plain, indexed = "depot,n\nOslo,1\nAlta,2\nTotal,3\n", ",depot,n\n0,Oslo,1\n1,Alta,2\n2,Total,3\n"
    assert [total("plain.csv", plain, more) for more in ("", "#totals=skip")] == [None, ["3"]]
    found = [total("indexed.csv", indexed, more) for more in ("", "#totals=skip")]
    expect(all(it in (["3"], None) for it in found), f"expected 3 or a refusal, and got {found[0]}, and {found[1]} with totals=skip")


@case
def a_first_row_with_a_word_for_a_number_is_not_dropped_as_a_header(folder):
    """A file without a header keeps its first row, or is refused, if that row's other fields occur again as values.

    Bug: 783
    """
    (path := folder / "t.csv").write_text("Oslo,4\nBergen,5\nOslo,6\nBergen,7\n")
    assert answer("SELECT count(*) FROM t", path) in (["4"], REFUSED)
    path.write_text("Oslo,unknown\nBergen,5\nOslo,6\nBergen,7\n")
    found = answer("SELECT count(*) FROM t", path)
    expect(found in (["4"], REFUSED), f"expected 4 rows or a refusal, got {found}")


@case
def two_version_numbers_are_not_one_number(folder):
    """A CSV column that has both 1.1 and 1.10 keeps them apart, or is refused.

    Bug: 784
    """
    (path := folder / "t.csv").write_text("version,n\n1.1,1\n1.9,1\n1.11,1\n")
    assert answer("SELECT count(DISTINCT version) FROM t", path) == ["3"]
    path.write_text("version,n\n1.1,1\n1.9,1\n1.10,1\n")
    found = answer("SELECT count(DISTINCT version) FROM t", path)
    expect(found in (["3"], REFUSED), f"expected 3 versions or a refusal, got {found}")


@case
def nested_durations_of_two_units_are_comparable(folder):
    """Ninety seconds in an array are the same in a file of milliseconds and in one of microseconds.

    Bug: 785
    """
    wait = datetime.timedelta(seconds=90)
    for unit in ("ms", "us"):
        kind = pa.duration(unit)
        parquet(folder / f"t/{unit}.parquet", wait=pa.array([wait], kind), waits=pa.array([[wait]], pa.list_(kind)))
    assert value("SELECT count(DISTINCT wait) FROM t", t=folder / "t") == 1
    got = value("SELECT count(DISTINCT w) FROM t, UNNEST(waits) AS u(w)", t=folder / "t")
    expect(got in (1, REFUSED), f"expected 1 distinct duration, got {got}")


@case
def a_collation_inside_an_array_is_not_ignored(folder):
    """Strings that Spark compares without case are refused, or compared so, inside an array or a map too.

    Bug: 786
    """
    def field(name, kind, key):
        return {"name": name, "type": kind, "nullable": True, "metadata": {"__COLLATIONS": {key: "spark.UTF8_LCASE"}}}

    cities = ["Oslo", "OSLO", "Bergen"]
    array = {"type": "array", "elementType": "string", "containsNull": True}
    schema = {"type": "struct", "fields": [field("city", "string", "city"), field("stops", array, "stops.element")]}
    table = pa.table({"city": cities, "stops": [[city] for city in cities]})
    t = folder / "t.parquet"
    pq.write_table(table.replace_schema_metadata({"org.apache.spark.sql.parquet.row.metadata": json.dumps(schema)}), t)
    assert value("SELECT count(*) FROM t", t=t) == 3
    assert value("SELECT count(DISTINCT city) FROM t", t=t) in (2, REFUSED)
    got = value("SELECT count(DISTINCT stop) FROM t, UNNEST(stops) AS u(stop)", t=t)
    expect(got in (2, REFUSED), f"expected 2 cities or a refusal, got {got}")


@case
def a_collation_in_a_file_outside_the_sample_is_not_ignored(folder):
    """Strings that Spark compares without case are refused, or compared so, although their file is not sampled.

    Bug: 787
    """
    def write(n, city, **metadata):
        services.parquet(folder / f"t/{n:02}.parquet", [{"name": "city", "type": "string", "nullable": True, "metadata": metadata}], city=city)

    for n in range(20):
        write(n, ["Bergen"])
    write(7, ["Oslo", "OSLO"], __COLLATIONS={"city": "spark.UTF8_LCASE"})
    assert answer("SELECT count(DISTINCT city) FROM t", f"{folder}/t") in (["2"], REFUSED)
    found = answer("SELECT count(DISTINCT city) FROM t", f"{folder}/t#schema_files=2")
    expect(found in (["2"], REFUSED), f"expected 2 cities or a refusal, got {found}")


@case
def lists_in_sparks_legacy_format_are_read_as_written(folder):
    """`collect_list` of arrays or of maps, which Spark wrote with `writeLegacyFormat`, is read as Spark and DuckDB read it.

    Bug: 788
    """
    from pyspark.sql import SparkSession

    builder = SparkSession.builder.master("local[1]").config("spark.ui.enabled", "false").config("spark.log.level", "OFF")
    builder = builder.config("spark.driver.host", "127.0.0.1").config("spark.ui.showConsoleProgress", "false")
    spark = builder.config("spark.local.dir", str(folder)).config("spark.sql.warehouse.dir", str(folder / "w")).getOrCreate()
    try:
        for legacy in ("false", "true"):
            spark.conf.set("spark.sql.parquet.writeLegacyFormat", legacy)
            for name, element in [("arrays", "array(id, NULL)"), ("maps", "map('k', id)")]:
                spark.sql(f"SELECT collect_list({element}) AS x FROM range(2)").write.parquet(str(folder / name / legacy))
    finally:
        spark.stop()

    def counts(legacy):
        elements = "SELECT count(e) FROM t, UNNEST(x) AS u(a), UNNEST(a) AS v(e)"
        return [value(elements, t=folder / "arrays" / legacy), value("SELECT count(*) FROM t", t=folder / "maps" / legacy)]

    assert counts("false") == [2, 1]
    got = counts("true")
    expect(got in ([2, 1], [REFUSED, 1]), f"expected 2 elements that are not NULL, and 1 row of maps, got {got}")


@case
def a_job_does_not_mix_two_versions_of_a_file_that_cp_p_overwrites(folder):
    """A job reads one version of a file that is overwritten in place with the same size and time, and another mode.

    Bug: 789
    """
    with local_cluster(folder, workers=1) as cluster:
        def total(name, mode):
            path, new = slow_input(folder / f"{name}.csv", 1), slow_input(folder / "new.csv", 2)
            new.chmod(mode)
            done = beside_slow_job(cluster, path, lambda: sh(f"cp -p {new} {path}"))
            return done.stdout.split()[-1] if done.returncode == 0 else REFUSED

        wanted = (str(SLOW_ROWS), str(2 * SLOW_ROWS), REFUSED)
        assert total("same-mode", 0o644) in wanted
        found = total("other-mode", 0o664)
        expect(found in wanted, f"expected one of {wanted}, got {found} with exit 0")


@case
def a_file_that_databricks_has_removed_is_not_read(folder):
    """A file that a `_committed_` marker lists as removed is skipped, although its folder has no file from Databricks.

    Bug: 790
    """
    def total(name, added):
        services.parquet(folder / name / "day=1/part-0.parquet", n=[1])
        services.parquet(folder / name / "day=2/part-0.parquet", n=[100])
        for file in added:
            services.parquet(folder / name / "day=2" / file, n=[0])
        (folder / name / "day=2/_started_7").touch()
        (folder / name / "day=2/_committed_7").write_text(json.dumps({"added": added, "removed": ["part-0.parquet"]}))
        return answer("SELECT sum(n) FROM t", folder / name)

    assert total("replaced", ["part-00000-tid-7-a-1-c000.parquet"]) == ["1"]
    found = total("emptied", [])
    expect(found in (["1"], REFUSED), f"expected the sum 1 or a refusal, got {found}")


@case
def a_uuid_inside_a_struct_is_written_as_a_uuid(folder):
    """An export of `SELECT *` keeps the Parquet type of a struct's field, as it keeps that of a column.

    Bug: 791
    """

    duckdb.sql(f"COPY (SELECT uuid() AS id, {{'id': uuid()}} AS sender) TO '{folder}/t.parquet'")
    ok(tidewater("run", "SELECT * FROM t", "--table", f"t={folder}/t.parquet", "--output", folder / "out", "--workers", 1))
    column, field = duckdb.sql(f"SELECT typeof(id), typeof(sender.id) FROM '{folder}/out/*.parquet'").fetchall()[0]
    assert column == "UUID"
    expect(field == "UUID", f"expected the field to be a UUID, got {field}")


@case
def what_table_get_writes_is_one_dataset_to_arrow(folder):
    """pyarrow, and so pandas, can read the folder of a table that was put from a file with a category, and then grew.

    Bug: 792
    """
    def rows_read_back(name, depots, cluster):
        ok(tidewater("table", "put", name, parquet(folder / f"{name}.parquet", depot=depots), *cluster))
        ok(tidewater("run", f"INSERT INTO {name} SELECT 'depot ' || n FROM range(300) AS r(n)", *cluster))
        ok(tidewater("table", "get", name, folder / name, *cluster))
        try:
            return len(pq.read_table(folder / name))
        except pa.ArrowException as error:
            return str(error)

    with local_cluster(folder) as cluster:
        assert rows_read_back("plain", pa.array(["Oslo"]), cluster) == 301
        got = rows_read_back("category", pa.array(["Oslo"], pa.dictionary(pa.int8(), pa.string())), cluster)
    expect(got == 301, f"expected 301 rows, got: {got}")


@case
def a_parquet_column_of_only_nulls_is_not_exported_as_an_integer(folder):
    """A night on which pandas wrote only None in a column does not keep the next night's text out of the folder.

    Bug: 793
    """
    import pyarrow.parquet

    def nights(name, *notes):
        for day, note in enumerate(notes):
            pyarrow.parquet.write_table(pyarrow.table({"day": [day], "id": [1], "note": [note]}), folder / "day.parquet")
            yield run(folder, "SELECT * FROM 'day.parquet'", "--output", name, *PLAIN_BY_DAY)

    assert [done.returncode for done in nights("control", "wet", "dented")] == [0, 0]
    first, second = nights("out", None, "dented")
    expect(first.returncode == 2 or second.returncode == 0, f"expected exit 0, and got exit {second.returncode}: {last_line(second)}")


@case
def a_table_with_only_empty_lists_can_be_changed(folder):
    """An UPDATE works on a table from `table put` in which a column has only empty lists, as pandas and pyarrow write them.

    Bug: 794
    """
    with database(folder) as db:
        def update(tags):
            changing.parquet(folder / "t.parquet", id=[1], tags=[tags])
            ok(tidewater("table", "put", "t", folder / "t.parquet", *db.flags))
            return db.attempt("UPDATE t SET id = 2")

        ok(update(["a"]))
        done = update([])
        expect(db.rows("SELECT id FROM t") == ["2"], f"expected the id 2; got {said(done)}")


@case
def a_table_that_was_put_with_only_empty_lists_can_be_changed(folder):
    """A row can be deleted from a table whose file, as pandas and Polars write it, has a column of only empty lists.

    Bug: 794
    """
    def delete(name, tags, cluster):
        ok(tidewater("table", "put", name, parquet(folder / f"{name}.parquet", id=[1, 2], tags=tags), *cluster))
        return tidewater("run", f"DELETE FROM {name} WHERE id = 1", *cluster)

    with local_cluster(folder) as cluster:
        ok(delete("tagged", [[], ["fragile"]], cluster))
        done = delete("untagged", [[], []], cluster)
    expect(done.returncode == 0, f"expected exit code 0, got {done.returncode}: {done.stderr.strip()[-200:]}")


@case
def a_json_object_can_be_read_as_a_map(folder):
    """With the manual's `types=attributes:MAP<STRING,STRING>`, the map is one column, and any strings in it can be read.

    Bug: 795
    """
    def table(name, attributes):
        return f"{lines(folder / name, [{'id': 1, 'attributes': attributes}])}#types=attributes:MAP<STRING,STRING>"

    words, mixed = table("words.json", {"service": "air"}), table("mixed.json", {"service": "air", "kg": "1.5"})
    assert value("SELECT attributes['service'] FROM t", t=words) == "air"
    got = [value("SELECT attributes['service'] FROM t", t=mixed), records("SELECT * FROM t", t=words)]
    wanted = ["air", [{"id": 1, "attributes": {"service": "air"}}]]
    expect(got == wanted, f"expected {wanted}, got {got}")


@case
def a_wide_struct_can_be_put(folder):
    """`table put` stores 200 integers as the fields of one struct, as it stores them as columns.

    Bug: 796
    """
    draw = random.Random(1)
    numbers = pa.array([draw.getrandbits(60) for _ in range(12_000)])
    columns = {f"f{n}": numbers for n in range(200)}
    flat = parquet(folder / "flat.parquet", **columns)
    nested = parquet(folder / "nested.parquet", s=pa.table(columns).to_struct_array())
    with local_cluster(folder, memory="1GiB") as cluster:
        ok(tidewater("table", "put", "flat", flat, *cluster))
        done = tidewater("table", "put", "nested", nested, *cluster)
    expect(done.returncode == 0, f"expected exit code 0, got {done.returncode}: {done.stderr.strip()[-190:]}")


@case
def a_chmod_that_changes_nothing_does_not_spend_a_request_id(folder):
    """A request whose input gets a `chmod` to the mode that it has succeeds, at the latest when it is repeated.

    Bug: 797
    """
    with local_cluster(folder, workers=1) as cluster:
        def total(name, mode):
            path = slow_input(folder / f"{name}.csv", 1)
            beside_slow_job(cluster, path, lambda: path.chmod(mode), "--request-id", name)
            done = tidewater("run", SLOW, "--table", f"t={path}", "--split-size", "1MiB", "--format", "csv", *cluster, "--request-id", name)
            return done.stdout.split()[-1] if done.returncode == 0 else services.said(done)

        assert total("other", 0o664) == str(SLOW_ROWS)
        found = total("same", 0o644)
        expect(found == str(SLOW_ROWS), f"expected the retry to give {SLOW_ROWS}, got {found}")


@case
def a_chmod_of_a_large_input_does_not_spend_a_request_id(folder):
    """A statement with a request id succeeds beside `chmod`, although it has too many files for digests.

    Bug: 797
    """
    (folder / "t").mkdir()
    path = slow_input(folder / "t/slow.csv", 1)
    header = path.read_text().partition("\n")[0]
    for number in range(10_000):
        (folder / f"t/a{number}.csv").write_text(header + "\n")
    with local_cluster(folder, workers=1) as cluster:
        output = "--output", folder / "out", "--output-format", "delta"
        done = beside_slow_job(cluster, folder / "t", lambda: path.chmod(0o664), "--request-id", "night", *output)
        expect(done.returncode == 0, f"expected exit 0, got {services.said(done)}")
        assert "starts again" in done.stderr and done.stdout.split()[-1] == str(SLOW_ROWS), done

        # The output knows the request by its first id, whichever command or cluster comes to it.
        retry = "run", services.SLOW, "--table", f"t={folder / 't'}", "--split-size", "1MiB"
        for words in [(*retry, *cluster), ("job", "wait", *cluster), retry]:
            ok(tidewater(*words, "--request-id", "night", *output))
            assert len(list((folder / "out/_delta_log").glob("*.json"))) == 1, words
        other = tidewater("run", "SELECT 1 AS n", "--request-id", "night", *cluster)
        assert other.returncode == 2 and "different SQL" in other.stderr, other


@racy_bug
def a_chmod_of_a_large_input_does_not_fail_a_detached_job(folder):
    """A detached job succeeds beside `chmod`, although it has too many files for digests.

    Bug: 797
    Cause: Without a digest, `chmod` looks like `cp -p`, and only a client can plan the job again.
    Fix: None is safe. See journal/bugs/touched-input-spent-a-request-id.md.
    """
    (folder / "t").mkdir()
    path = slow_input(folder / "t/slow.csv", 1)
    header = path.read_text().partition("\n")[0]
    for number in range(10_000):
        (folder / f"t/a{number}.csv").write_text(header + "\n")
    with local_cluster(folder, workers=1) as cluster:
        job = ok(tidewater("run", services.SLOW, "--table", f"t={folder / 't'}", "--split-size", "1MiB", "--save", "s", "--detach", *cluster))
        path.chmod(0o664)
        expect((done := tidewater("job", "wait", job.stdout.strip(), *cluster)).returncode == 0, services.said(done))


@case
def the_parts_of_nested_columns_keep_their_parquet_types(folder):
    """An export, a saved table and its backup keep the types inside arrays and maps, and an INSERT is checked against them.

    Bug: 791
    """
    def column(values):
        return pa.ListArray.from_arrays([0, 1], values)

    source = parquet(folder / "t.parquet", n=[1], doc=column(pa.array(["{}"], pa.json_())), wait=column(pa.array([90], pa.duration("ms"))),
                     half=column(pa.array([1.5], pa.float32()).cast(pa.float16())), at=column(pa.array([5], pa.time32("ms"))),
                     ids=pa.MapArray.from_arrays([0, 1], ["a"], pa.array([bytes(16)], pa.uuid())))

    def types(path):
        return [getattr(kind, "item_type", None) or kind.value_type for kind in pq.read_table(path).schema.types[1:]]

    with local_cluster(folder) as cluster:
        ok(tidewater("run", f"SELECT * FROM '{source}'", "--output", folder / "out", *cluster))
        ok(tidewater("run", f"SELECT * FROM '{source}'", "--save", "t", "--request-id", "a", *cluster))
        ok(tidewater("run", "INSERT INTO t SELECT * FROM t", *cluster))
        ok(tidewater("run", "UPDATE t SET n = 2", *cluster))
        ok(tidewater("table", "get", "t", folder / "backup", *cluster))
        for copy in "out", "backup":
            expect(types(folder / copy) == types(source), f"{copy} has {types(folder / copy)}")
            assert value("SELECT max(array_max(wait)) FROM t", t=folder / copy) == 90
        for name, bad in ("doc", "'{'"), ("half", "1.0001"), ("at", "TIME '10:00:00.0001'"):
            done = tidewater("run", f'INSERT INTO t ("{name}") VALUES ([{bad}])', *cluster)
            expect("rounded" in done.stderr or "valid JSON" in done.stderr, f"{bad} in {name}: {done}")


@case
def a_nested_duration_survives_a_small_save_and_a_restore(folder):
    """A duration in a struct or an array is still one after a small CREATE TABLE AS, and after `table get` and `table put`.

    Bug: 960
    """
    nights = "DATE '2027-01-03' - DATE '2027-01-01'"
    with local_cluster(folder) as cluster:
        ok(tidewater("run", f"CREATE TABLE small AS SELECT struct({nights} AS nights) AS stay, [{nights}] AS stays", *cluster))
        ok(tidewater("run", "INSERT INTO small SELECT * FROM small", "--request-id", "a", *cluster))
        ok(tidewater("table", "get", "small", folder / "backup", *cluster))
        ok(tidewater("table", "put", "restored", folder / "backup", *cluster))
        for name in "small", "restored":
            got = services.rows(f"SELECT DISTINCT stay.nights, array_max(stays) FROM {name}", *cluster)
            expect(got == ["PT172800S,PT172800S"], f"{name} has {got}")


@case
def a_column_without_values_fits_any_destination(folder):
    """Nights with and without values go to one folder in any order, and to a Delta table. A saved table of one takes inserts.

    Bug: 793
    """
    empty, full = {"note": [None], "tags": [[]], "to": [None]}, {"note": ["wet"], "tags": [["a"]], "to": [{"day": datetime.date.min}]}
    with local_cluster(folder) as cluster:
        def write(day, columns, *flags):
            done = tidewater("run", f"SELECT * FROM '{parquet(folder / 'day.parquet', day=[day], id=[1], **columns)}'", *flags, *cluster)
            expect(done.returncode == 0, f"day {day} with {flags}: {done.stderr}")

        for name in "tiny", "job":
            for day, columns in enumerate([empty, empty, full, empty]):
                write(day, columns, "--output", folder / name, *PLAIN_BY_DAY, *(["--request-id", day] if name == "job" else []))
            got = records("SELECT count(*) AS n, max(note) AS note, max(array_max(tags)) AS tag FROM t", t=folder / name)
            expect(got == [{"n": 4, "note": "wet", "tag": "a"}], f"the folder has {got}")
        for day, columns in enumerate([full, empty]):
            write(day, columns, "--output", folder / "delta", "--output-format", "delta", *BY_DAY)
        write(0, empty, "--save", "t", "--request-id", "save")
        ok(tidewater("run", "INSERT INTO t (note, tags) VALUES (5, [6])", *cluster))
        ok(tidewater("run", "INSERT INTO t SELECT * FROM t", "--request-id", "insert", *cluster))
        assert value("SELECT sum(note) FROM t", *cluster) == 10


if __name__ == "__main__":
    main()
