"""Scalar functions, against their reference engines."""

from datetime import datetime

from fixtures.computing import REFUSED, in_duckdb, rows, table
from harness import case, expect, main, open_bug


@case
def an_arrow_keeps_the_microseconds_of_a_json_files_time(folder):
    """`payload ->> 'seen'` tells apart two times of a JSON lines file that differ in their microseconds, as in DuckDB.

    Bug: 671
    """
    (path := folder / "events.jsonl").write_text("".join(f'{{"payload": {{"seen": "2024-01-01T10:00:00.123{n}Z"}}}}\n' for n in (456, 999)))
    sql = f"SELECT count(DISTINCT payload{{}}) FROM '{path}'"
    wanted = in_duckdb(sql.format(" ->> 'seen'"))
    assert rows(sql.format(".seen")) == wanted == [(2,)]
    got = rows(sql.format(" ->> 'seen'"))
    expect(got in (wanted, REFUSED), f"expected {wanted}, and got {got}")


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
