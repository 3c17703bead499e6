"""Scalar functions, against their reference engines."""

from datetime import datetime

from fixtures.computing import REFUSED, in_duckdb, rows, table
from harness import case, expect, main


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


@case
def a_lambda_may_read_an_array_of_some_hundred_elements(folder):
    """`transform(a, (x, i) -> x * get(b, i))` and `arrays_overlap(a, b)` work for two arrays of 768 doubles.

    Bug: 683
    """
    def computed(length):
        vectors = table(folder, "vectors", a=[[float(n) for n in range(length)]], b=[[2.0] * length])
        return [rows(f"SELECT {value} FROM vectors", vectors)
                for value in ("array_max(transform(a, (x, i) -> x * get(b, i)))", "arrays_overlap(a, b)")]

    assert computed(100) == [[(198.0,)], [(True,)]]
    got = computed(768)
    expect(got == [[(1534.0,)], [(True,)]], f"expected 1534.0 and true, and got {got}")


@case
def try_divide_fails_nowhere_that_a_division_succeeds(folder):
    """`try_divide(price, rate)` is 2 for 3e0 and the text '1.5', as `price / rate` is, and NULL if a decimal overflows.

    Bug: 684
    """
    prices = table(folder, "prices", price=[3.0], rate=["1.5"])
    assert rows("SELECT price / rate FROM prices", prices) == [(2.0,)]
    got = [rows("SELECT try_divide(price, rate) FROM prices", prices), rows("SELECT try_divide(CAST('9e37' AS DECIMAL(38, 0)), 0.001)")]
    expect(got == [[(2.0,)], [(None,)]], f"expected 2.0 and NULL, and got {got}")


@case
def the_average_of_elapsed_times_is_computed(folder):
    """`sum`, `avg` and `median` take the difference of two timestamps, as in both Spark and DuckDB.

    Bug: 685
    """
    trips = table(folder, "trips", began=[datetime(2024, 1, 1)] * 2, ended=[datetime(2024, 1, 1, 1), datetime(2024, 1, 1, 3)])
    assert rows("SELECT epoch(max(ended - began)) FROM trips", trips) == [(10800,)]
    got = [rows(f"SELECT epoch({name}(ended - began)) FROM trips", trips) for name in ("sum", "avg", "median")]
    expect(got == [[(14400,)], [(7200,)], [(7200,)]], f"expected 14400, 7200 and 7200 seconds, and got {got}")


@case
def listed_functions_take_the_calls_that_spark_takes(folder):
    """Usual calls of listed functions and operators, such as `s RLIKE p` and `date_trunc('MM', t)`, give Spark's answers.

    Bug: 686
    """
    assert rows("SELECT rlike('abc', '^a'), day(date_trunc('month', DATE '2024-03-31')), replace('a-b', '-', '')") == [(True, 1, "ab")]
    calls = {"'abc' RLIKE '^a'": True, "day(date_trunc('MM', DATE '2024-03-31'))": 1, "replace('a-b', '-')": "ab",
             "locate('l', 'hello', 4)": 4, "extract(yearofweek FROM DATE '2024-12-31')": 2025, "floor(1234.5, -2)": 1200,
             "factorial(21)": None, "size(map())": 0}
    wrong = {call: got for call, value in calls.items() if (got := rows(f"SELECT {call} AS value")) != [(value,)]}
    expect(not wrong, f"expected {calls}, and got {wrong}")


if __name__ == "__main__":
    main()
