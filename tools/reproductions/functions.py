"""Scalar functions, against their reference engines."""

import json
from datetime import datetime

import pyarrow as pa
from fixtures.computing import REFUSED, in_duckdb, rows, table
from harness import expect, main, open_bug


@open_bug
def weekly_bins_start_where_those_of_time_bucket_do(folder):
    """`date_bin(INTERVAL 7 DAYS, t)` starts its bins on Mondays, as DuckDB's `time_bucket` does.

    Bug: 664
    Class: WRONG
    Promise: 13.2. reference/functions.md says that `date_bin` means `time_bucket`.
    Takes: plain use: any width that does not divide a day or a year, without an origin. Weeks start on Thursdays.
    Cause: confirmed. `date_bin` in crates/query/sql/src/functions/times.rs leaves the origin to DataFusion, which takes
        1970-01-01. DuckDB takes 2000-01-03, or 2000-01-01 for months. DuckDB also ignores the day of an origin of months.
    Fix: supply DuckDB's origins, and compare widths that do not divide a day in the tests.
    """
    sales = table(folder, "sales", sold=[datetime(2024, 1, day, 12) for day in range(1, 15)])
    sql = "SELECT CAST(CAST({}(INTERVAL 7 DAYS, sold{}) AS DATE) AS STRING) AS week, count(*) FROM sales GROUP BY 1 ORDER BY 1"
    wanted = in_duckdb(sql.format("time_bucket", ""))
    assert rows(sql.format("date_bin", ", TIMESTAMP '2000-01-03 00:00:00'"), sales) == wanted
    got = rows(sql.format("date_bin", ""), sales)
    expect(got in (wanted, REFUSED), f"expected {wanted}, and got {got}")


@open_bug
def the_sessions_zone_does_not_move_the_bins_of_local_times(folder):
    """Hourly bins of timestamps without a zone are the same in every session's zone.

    Bug: 665
    Class: WRONG
    Promise: 13.12 (the zone "applies only to instants") and 13.2 (`date_bin` is DuckDB's)
    Takes: plain use with `--time-zone`. The hour that the session's clocks skip is merged with the next one, and on every
        day the result is an instant, whose `epoch` and whose value in Parquet have moved by the zone's offset.
    Cause: confirmed. `date_bin` in crates/query/sql/src/functions/times.rs ends in `Call::by_kernel`, which casts every
        timestamp that a kernel gives to an instant. That is right only for Spark's functions. The manual does not say so,
        although journal/bugs/bins-of-local-times.md notes it.
    Fix: let each function of DuckDB's keep the kind of its argument, as `giving_local_time` does.
    """
    logs = table(folder, "logs", seen=[datetime(2024, 3, 10, hour, 30) for hour in (1, 2, 3)])
    sql = "SELECT hour(bin), count(*) FROM (SELECT {}(INTERVAL 1 HOUR, seen) AS bin FROM logs) GROUP BY bin ORDER BY 1"
    wanted = in_duckdb(sql.format("time_bucket"), "America/New_York")
    assert rows(sql.format("date_bin"), logs) == wanted
    got = rows(sql.format("date_bin"), logs, "--time-zone", "America/New_York")
    expect(got == wanted, f"expected {wanted}, and got {got}")


@open_bug
def a_series_takes_24_hours_for_a_day_of_the_calendar(folder):
    """`sequence(t, t + INTERVAL 48 HOURS, INTERVAL 24 HOURS)` has three noons across a change of the clocks, as in Spark.

    Bug: 666
    Class: WRONG
    Promise: 13.2, and "every 24 hours of an interval are a calendar day" in reference/sql.md
    Takes: plain use with `--time-zone`. The values after the change are an hour late, and the last is missing.
    Cause: confirmed. `Series::new` in crates/query/sql/src/functions/series.rs takes the step's fields as they are written,
        and `value` adds them without the rules of `time_arithmetic`.
    Fix: pass the step through `with_balanced_days`, or compute each value with `operators::binary`.
    """
    sql = ("SELECT transform(sequence(t, t + INTERVAL 48 HOURS, INTERVAL {}), x -> hour(x)) "
           "FROM (SELECT TIMESTAMP '2024-03-30 12:00:00' AS t)")
    wanted = [([12, 12, 12],)]
    assert rows(sql.format("1 DAY"), "--time-zone", "Europe/Oslo") == wanted
    got = rows(sql.format("24 HOURS"), "--time-zone", "Europe/Oslo")
    expect(got in (wanted, REFUSED), f"expected {wanted}, and got {got}")


@open_bug
def from_unixtime_does_not_ignore_its_zone(folder):
    """`hour(from_unixtime(0, 'Asia/Tokyo'))` is 9, or the call is refused.

    Bug: 667
    Class: WRONG
    Promise: 13.2. Spark fails, and Tidewater's own message says that "the second argument of from_unixtime is a time zone".
    Takes: plain use. The zone has no effect at all.
    Cause: confirmed. `converted` in crates/query/sql/src/functions/times.rs casts DataFusion's result, which has the zone
        only in its type, to the session's zone.
    Fix: refuse a second argument, and name `from_utc_timestamp`.
    """
    assert rows("SELECT hour(from_utc_timestamp(from_unixtime(0), 'Asia/Tokyo'))") == [(9,)]
    got = rows("SELECT hour(from_unixtime(0, 'Asia/Tokyo'))")
    expect(got in ([(9,)], REFUSED), f"expected [(9,)], and got {got}")


@open_bug
def json_with_a_nan_keeps_its_other_fields(folder):
    """`get_json_object` and `from_json` read the fields of `{"id": 2, "score": NaN}`, which Python's `json.dumps` writes.

    Bug: 668
    Class: WRONG
    Promise: 13.2. Spark and DuckDB both read it, and reference/nested.md lists only single quotes as a difference.
    Takes: plain use. Every field of such a document is NULL without a word, `json_valid` is false, and `->>` fails.
        Spark's `get_json_object` also reads a string with a raw tab or line end in it, which is NULL here.
    Cause: confirmed. `Path::find` and `parse` in crates/data/expr/src/kernels/json.rs check the text with serde_json,
        which is stricter than either reference.
    Fix: one scanner of JSON with each reference's leniencies.
    """
    def read(score):
        events = table(folder, "events", doc=[json.dumps({"id": 1, "score": 0.5}), json.dumps({"id": 2, "score": score})])
        return rows("SELECT get_json_object(doc, '$.id'), from_json(doc, 'id INT, score DOUBLE').id FROM events ORDER BY doc", events)

    wanted = [("1", 1), ("2", 2)]
    assert read(1.5) == wanted
    got = read(float("nan"))
    expect(got == wanted, f"expected {wanted}, and got {got}")


@open_bug
def from_json_converts_values_as_spark_does(folder):
    """`from_json('{"seen": 1700000000}', 'seen TIMESTAMP')` reads seconds, and one object is read as an array of one.

    Bug: 669
    Class: WRONG
    Promise: 13.2
    Takes: plain use. Both are NULL here. Spark also reads "1,234.50" as a decimal, and gives NULL for a whole array or map
        with one element that does not fit, where Tidewater keeps the others.
    Cause: confirmed. `fits` in `from_json` of crates/data/expr/src/kernels/json.rs, and `JsonReader::lists`, have rules
        of their own in place of those of Spark's JacksonParser.
    Fix: follow its table of tokens and types, and compare every pair of them with Spark in the tests.
    """
    def read(time, stops):
        events = table(folder, "events", doc=[json.dumps({"seen": time})], stops=[json.dumps(stops)])
        return rows("SELECT CAST(from_json(doc, 'seen TIMESTAMP').seen AS STRING) AS seen, "
                    "from_json(stops, 'ARRAY<STRUCT<city: STRING>>') AS stops FROM events", events)

    wanted = [("2023-11-14 22:13:20", [{"city": "Oslo"}])]
    assert read("2023-11-14T22:13:20Z", [{"city": "Oslo"}]) == wanted
    got = read(1700000000, {"city": "Oslo"})
    expect(got == wanted, f"expected {wanted}, and got {got}")


@open_bug
def equal_json_values_are_extracted_as_equal_text(folder):
    """The prices 1.5 and 1.50, or a list with "é" written with and without an escape, are one group when extracted.

    Bug: 670
    Class: WRONG
    Promise: 13.2. Spark's `get_json_object` and DuckDB's `->>` and `->` all give '1.5' and '["é"]' for both.
    Takes: plain use. Python escapes letters outside ASCII by default, so `doc ->> 'tags' LIKE '%é%'` misses its rows too.
    Cause: confirmed. `content` and `compact` in crates/data/expr/src/kernels/json.rs return the text as it is written,
        without its spaces. Both references parse the value and write it again.
    Fix: write strings within objects and arrays, and numbers with a fraction or an exponent, as the reference does.
    """
    sql = ("SELECT count(DISTINCT doc ->> 'price') AS prices, count(DISTINCT doc ->> 'tags') AS lists, "
           "count(*) FILTER (WHERE (doc ->> 'tags') LIKE '%café%') AS cafes FROM events")
    plain = '{"price": 1.5, "tags": ["café"]}'
    assert rows(sql, table(folder, "events", doc=[plain, plain])) == in_duckdb(sql)
    got = rows(sql, table(folder, "events", doc=[plain, r'{"price": 1.50, "tags": ["caf\u00e9"]}']))
    expect(got == in_duckdb(sql), f"expected {in_duckdb(sql)}, and got {got}")


@open_bug
def an_arrow_keeps_the_microseconds_of_a_json_files_time(folder):
    """`payload ->> 'seen'` tells apart two times of a JSON lines file that differ in their microseconds, as in DuckDB.

    Bug: 671
    Class: WRONG
    Promise: 13.2 (`json_extract_string` is DuckDB's) and 1.1
    Takes: plain use, on any struct column. The text is cut to milliseconds. `payload.seen` is right.
    Cause: confirmed. `text` in crates/query/sql/src/functions/json.rs first writes a nested value with Spark's `to_json`,
        which has three places of a second, and leaves out fields that are NULL.
    Fix: read a constant path of a nested value as its fields, or write the value without loss.
    """
    (path := folder / "events.jsonl").write_text("".join(f'{{"payload": {{"seen": "2024-01-01T10:00:00.123{n}Z"}}}}\n' for n in (456, 999)))
    sql = f"SELECT count(DISTINCT payload{{}}) FROM '{path}'"
    wanted = in_duckdb(sql.format(" ->> 'seen'"))
    assert rows(sql.format(".seen")) == wanted == [(2,)]
    got = rows(sql.format(" ->> 'seen'"))
    expect(got in (wanted, REFUSED), f"expected {wanted}, and got {got}")


@open_bug
def a_cast_of_extracted_json_reads_the_value(folder):
    """`TRY_CAST(doc -> 'day' AS DATE)` gives the date in `{"day": "2024-01-31"}`, as in DuckDB.

    Bug: 672
    Class: WRONG
    Promise: 13.2 (`json_extract` is DuckDB's)
    Takes: plain use. It is NULL for every JSON string, and `CAST(doc -> 'n' AS INT)` fails the job on a JSON null.
    Cause: confirmed. `extract` in crates/query/sql/src/functions/json.rs types the result of `json_extract` as a plain
        string, so a cast sees its quotes and the word null. In DuckDB it is of type JSON.
    Fix: give it a nominal type JSON whose casts read the content, or refuse those casts and name `->>`.
    """
    events = table(folder, "events", doc=['{"day": "2024-01-31", "n": "7"}'])
    sql = "SELECT day(TRY_CAST((doc {0} 'day') AS DATE)) AS d, TRY_CAST((doc {0} 'n') AS INT) AS n FROM events"
    wanted = in_duckdb(sql.format("->"))
    assert rows(sql.format("->>"), events) == wanted
    got = rows(sql.format("->"), events)
    expect(got in (wanted, REFUSED), f"expected {wanted}, and got {got}")


@open_bug
def rounding_a_double_adds_no_digits(folder):
    """`round(283067.9, 10)` and `round(4413506022.8, 6)` of doubles are those same values, as in Spark.

    Bug: 673
    Class: WRONG
    Promise: 13.2
    Takes: plain use, where the whole digits and the places come to 15 or 16. They give 283067.9000000001 and
        4413506022.800001, so rounding adds the noise that it is used to remove.
    Cause: confirmed. `round_half_up` in crates/data/expr/src/kernels/numbers.rs compares the value with a midpoint that has
        itself been rounded to a double, and may then equal the value.
    Fix: round the printed digits once the scaled value is large, as `float_to_decimal` does.
    """
    totals = table(folder, "totals", a=[283067.9], b=[4413506022.8])
    wanted = [(283067.9, 4413506022.8)]
    assert rows("SELECT round(a, 2), round(b, 2) FROM totals", totals) == wanted
    got = rows("SELECT round(a, 10), round(b, 6) FROM totals", totals)
    expect(got == wanted, f"expected {wanted}, and got {got}")


@open_bug
def truncating_a_float_does_not_make_it_greater(folder):
    """`trunc(x, 6)` of the FLOAT 835.5 is 835.5, as in DuckDB.

    Bug: 674
    Class: WRONG
    Promise: 13.2
    Takes: plain use. It gives 835.50006. About a tenth of random FLOATs differ from DuckDB at one or two places too.
    Cause: suspected. `round_float` in crates/query/sql/src/functions/numbers.rs lets DataFusion scale a FLOAT in single
        precision, where DuckDB uses a double.
    Fix: truncate it as a double, and cast the result back, as `round` does.
    """
    parcels = table(folder, "parcels", kg=pa.array([835.5], pa.float32()))
    assert rows("SELECT trunc(CAST(kg AS DOUBLE), 6) FROM parcels", parcels) == [(835.5,)]
    got = rows(sql := "SELECT trunc(kg, 6) FROM parcels", parcels)
    expect(got == in_duckdb(sql), f"expected {in_duckdb(sql)}, and got {got}")


@open_bug
def concat_skips_an_array_that_is_null(folder):
    """`concat(tags, more_tags)` keeps the first array if the second is NULL, as in DuckDB, and as it does for strings.

    Bug: 675
    Class: WRONG
    Promise: 13.2 (`concat` is DuckDB's)
    Takes: plain use. It gives NULL. Likewise `contains([1, NULL], 2)`, which only DuckDB takes, is NULL in place of false.
    Cause: confirmed. In crates/query/sql/src/functions/registry.rs, `or_of_arrays` sends both to the lowerings of Spark's
        `||` and `array_contains`.
    Fix: lower the calls with arrays by the rules of the function's own reference.
    """
    sql = "SELECT concat(tags, more_tags) FROM posts"
    texts = pa.list_(pa.string())
    assert rows(sql, table(folder, "posts", tags=[["a"]], more_tags=pa.array([[]], texts))) == in_duckdb(sql)
    got = rows(sql, table(folder, "posts", tags=[["a"]], more_tags=pa.array([None], texts)))
    expect(got in (in_duckdb(sql), REFUSED), f"expected {in_duckdb(sql)}, and got {got}")


@open_bug
def initcap_ends_a_greek_word_with_a_final_sigma(folder):
    """`initcap('ΝΙΚΟΣ ΠΑΠΠΑΣ')` is 'Νικος Παππας', as in Spark.

    Bug: 676
    Class: WRONG
    Promise: 13.2
    Takes: plain use. It gives 'Νικοσ Παππασ', so one name in two cases is two groups.
    Cause: confirmed. `initcap` in crates/data/expr/src/kernels/text.rs maps each character alone, and takes upper case
        for title case.
    Fix: lower the whole string first, as `lower` does, and then map each first letter to title case.
    """
    people = table(folder, "people", name=["ΝΙΚΟΣ ΠΑΠΠΑΣ"])
    wanted = [("Νικος Παππας",)]
    assert rows("SELECT initcap(lower(name)) FROM people", people) == wanted
    got = rows("SELECT initcap(name) FROM people", people)
    expect(got == wanted, f"expected {wanted}, and got {got}")


@open_bug
def a_lambda_may_read_an_array_of_some_hundred_elements(folder):
    """`transform(a, (x, i) -> x * get(b, i))` and `arrays_overlap(a, b)` work for two arrays of 768 doubles.

    Bug: 683
    Class: REFUSAL
    Promise: 13.2 and 13.17. The row has 12 KiB and the result 6 KiB, far below the limit of 1 MiB.
    Takes: plain use, with any amount of memory, from about 360 elements. `filter(a, x -> x > array_min(a))` fails too.
    Cause: confirmed. `transform` in crates/query/sql/src/functions/lambdas.rs captures whole columns, and
        `for_each_element` in crates/data/expr/src/lambda.rs copies them for each element, which takes the square of the size.
    Fix: compute the parts of a body that read no variable once for each row, and evaluate a long list in slices.
    """
    def computed(length):
        vectors = table(folder, "vectors", a=[[float(n) for n in range(length)]], b=[[2.0] * length])
        return [rows(f"SELECT {value} FROM vectors", vectors)
                for value in ("array_max(transform(a, (x, i) -> x * get(b, i)))", "arrays_overlap(a, b)")]

    assert computed(100) == [[(198.0,)], [(True,)]]
    got = computed(768)
    expect(got == [[(1534.0,)], [(True,)]], f"expected 1534.0 and true, and got {got}")


@open_bug
def try_divide_fails_nowhere_that_a_division_succeeds(folder):
    """`try_divide(price, rate)` is 2 for 3e0 and the text '1.5', as `price / rate` is, and NULL if a decimal overflows.

    Bug: 684
    Class: REFUSAL (the job fails)
    Promise: 13.2
    Takes: plain use: a divisor that is text with a fraction, such as one from `->>`.
    Cause: confirmed. Its definition in crates/query/sql/src/functions/registry.rs is `$1 / nullif($2, 0)`, which casts the
        text to BIGINT to compare it, and catches no overflow.
    Fix: lower it as a division whose kernel gives NULL on failure.
    """
    prices = table(folder, "prices", price=[3.0], rate=["1.5"])
    assert rows("SELECT price / rate FROM prices", prices) == [(2.0,)]
    got = [rows("SELECT try_divide(price, rate) FROM prices", prices), rows("SELECT try_divide(CAST('9e37' AS DECIMAL(38, 0)), 0.001)")]
    expect(got == [[(2.0,)], [(None,)]], f"expected 2.0 and NULL, and got {got}")


@open_bug
def the_average_of_elapsed_times_is_computed(folder):
    """`sum`, `avg` and `median` take the difference of two timestamps, as in both Spark and DuckDB.

    Bug: 685
    Class: REFUSAL
    Promise: 13.11. The list of refusals has "`sum` or `avg` of strings", and nothing about these.
    Takes: plain use.
    Cause: confirmed. `types::arguments_of` in crates/data/expr/src/types.rs, and `percentile` in
        crates/query/sql/src/translate/aggregates.rs, take only numbers.
    Fix: aggregate a duration's microseconds, and make a duration of the result.
    """
    trips = table(folder, "trips", began=[datetime(2024, 1, 1)] * 2, ended=[datetime(2024, 1, 1, 1), datetime(2024, 1, 1, 3)])
    assert rows("SELECT epoch(max(ended - began)) FROM trips", trips) == [(10800,)]
    got = [rows(f"SELECT epoch({name}(ended - began)) FROM trips", trips) for name in ("sum", "avg", "median")]
    expect(got == [[(14400,)], [(7200,)], [(7200,)]], f"expected 14400, 7200 and 7200 seconds, and got {got}")


@open_bug
def listed_functions_take_the_calls_that_spark_takes(folder):
    """Usual calls of listed functions and operators, such as `s RLIKE p` and `date_trunc('MM', t)`, give Spark's answers.

    Bug: 686
    Class: REFUSAL
    Promise: 13.2. None of these is among the exceptions or the refusals of the manual.
    Takes: plain use.
    Cause: confirmed. The lowerings in crates/query/sql/src/functions/registry.rs have DataFusion's signatures and units,
        and the tests try only one form of each function.
    Fix: test each signature in Spark's manual for the listed functions, and lower it or list it as refused.
    """
    assert rows("SELECT rlike('abc', '^a'), day(date_trunc('month', DATE '2024-03-31')), replace('a-b', '-', '')") == [(True, 1, "ab")]
    calls = {"'abc' RLIKE '^a'": True, "day(date_trunc('MM', DATE '2024-03-31'))": 1, "replace('a-b', '-')": "ab",
             "locate('l', 'hello', 4)": 4, "extract(yearofweek FROM DATE '2024-12-31')": 2025, "floor(1234.5, -2)": 1200,
             "factorial(21)": None, "size(map())": 0}
    wrong = {call: got for call, value in calls.items() if (got := rows(f"SELECT {call} AS value")) != [(value,)]}
    expect(not wrong, f"expected {calls}, and got {wrong}")


if __name__ == "__main__":
    main()
