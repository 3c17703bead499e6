# What an operator or a function means

*Arithmetic, casts, coercions and comparisons have since been moved to Spark's rules: see [spark-semantics.md](spark-semantics.md).
What follows still holds for functions.*

**The problem.** Scalar expressions were DataFusion's, unchanged, but our users come from Spark and DuckDB.
`date_format(d, 'yyyy-MM-dd')` returned the pattern itself, so all days became one group, and `count(a) / count(*)` was 0.
The differential test had missed both, because it generated only SQL that the two engines were known to read alike.

## Finding the others

About 700 expressions, covering every function and operator, were run in all three engines. These also gave exit code 0 and an
answer that neither of the others gives:

| Expression | It gave | They give |
|---|---|---|
| `2.00 / 3.00` | 0.666666 | 0.666667, or a double |
| `ended - began > INTERVAL 1 DAY`, for four days | false | true |
| `INTERVAL 1 DAY > INTERVAL 25 HOUR` | true | false |
| `date + INTERVAL 1 HOUR` | the same date | a timestamp |
| `extract(hour FROM ended - began)` | 97 | 1 |
| `substr('hello', -3)` | `hello` | `llo` |
| `CAST(timestamp AS STRING)` | a `T` between date and time | a space |
| `CAST('2024-03-05T23:02:03-05:00' AS DATE)` | March 6 | March 5 |
| `TRY_CAST('2024-3-5 1:02:03' AS TIMESTAMP)` | NULL | the timestamp |
| `CAST(1709600523 AS TIMESTAMP)` | a time in 1970 | 2024, or an error |
| `date > 20240101` | false for any real date | an error |
| `trunc(9007199254740993)` | ...992 | ...993 |
| `round(1e300, 20)` | infinity | 1e300 |
| `year(t)` in the year 290000 | NULL | 290000. It now fails the job |
| `to_timestamp('2024-03-05 13', '%F %H')` | midnight | 13:00. It is now refused |
| `sqrt` of a FLOAT | 7 digits | 16 digits |
| `position('l', 'hello')` | 0 | 3 |
| `\w` against `é` | a match | none |
| A replacement of `$1x` | nothing | the group and `x`, or the text itself |

## The options

| Option | Outcome |
|---|---|
| Document the differences | Rejected. Integer division was documented, and still gave wrong reports |
| Follow one engine throughout | Rejected. Users of the other would get wrong answers silently, from `log`, `dow`, `^` or `regexp_replace` |
| A setting that picks the dialect | Not built. Whoever has not heard of the setting is no safer |
| **Match where they agree, and refuse where they disagree and each meaning has another spelling** | Chosen |

Refusing every disagreement would refuse `concat`, `ORDER BY` and `CAST(x AS INT)`. Those follow one engine, and
[the manual](../docs/reference/spark-differences.md) lists them.

The corrections are made while types are coerced, in `plan/dialect.rs`. Most rewrite a call into other DataFusion calls, or
translate a constant pattern once in the client, so they cost nothing for each row. Fourteen small kernels do the rest.

Decimals divide to a DOUBLE, as in DuckDB. Spark's decimal result is more exact for large values, but keeps as few as six
places, and every sum of integers here is a DECIMAL(38, 0), so `sum(a) / sum(b)` would have had only those six.

**A wrong guess.** `^` looked like a plain mistake, to be made a power. But Spark also reads it as XOR, so it is refused.
