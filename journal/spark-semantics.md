# Following Spark's arithmetic, casts, coercions and comparisons

**The problem.** [The earlier rule](scalar-semantics.md) took Spark's answer for some operators and DuckDB's for others. Each
was right by itself, but their combinations matched neither engine. Decimals divided as doubles (DuckDB) and casts truncated
(Spark), so `CAST(0.29 / 0.01 AS INT)` was 28, where both give 29. An audit also found that `to_timestamp(ms / 1000.0)` was a
microsecond early in a third of rows, that `kg > 1.5` dropped `'1.54'`, and that `substr(s, 1, length(s) / 2)` was refused. The
tests had missed all of these, because they checked a list of single operators, each against the engine that it followed.

The new rule is that these four kinds of expression give Spark 4.1's value in ANSI mode, and that what had an answer keeps one.

## Where the rules live

| Option | Outcome |
|---|---|
| Use `datafusion-spark` 56.0.0 | Rejected after reading its source; it was not built. It is a library of functions, and has no coercion rules, no `+`, `-`, `*` or `/`, and no comparisons. Its `spark_cast` converts only integers and floats to timestamps. Six of its files look at the ANSI setting. Its `abs`, `round`, `ceil`, `floor`, `negative`, `mod`, shifts and `substring` overlap with about 100 lines of ours, and it would add hashes, URLs and JSON to the build. It is the place to look when more of Spark's *functions* are wanted |
| Keep correcting DataFusion's coercion before and after it runs | Rejected by reasoning. That was the old design. It has no place for a second type (below), and DataFusion's rules would still decide every pair that nobody had thought of |
| **Type each expression ourselves, from the leaves up** | Chosen. `plan/rules.rs` has one table for the common type, one for decimal results and one for functions' parameters. DataFusion is asked only about types that Spark lacks, and `datafusion-optimizer` is no longer a dependency |

The casts that differ from Arrow's are chosen when an expression is compiled, so implicit casts get them too. That replaced
three kernels that patched Arrow's text before or after a cast.

## Two types for each expression

Spark's values depend on Spark's types, and some of ours must stay wider. A sum of integers is a DECIMAL(38, 0) here. By Spark's
rule for decimals, `sum(a) / sum(b)` would then have six places, where Spark itself gives a double, and `sum(price) / count(*)`
would have six where Spark has 18. In the same way, making `1` an INT would have made `sum(small * 1000000)` overflow, which is
answered today. So an expression has a *nominal* type, which is Spark's and decides the value, and a *held* type, which only adds
room. The same pair lets the difference of two dates be a duration in a result, and still be summed or compared with a number.

## The test

`crates/query/sql/tests/spark` builds random expressions in three rounds, each from the results of the one before, over 25 columns and
about 50 constants. A failure in one row would fail a whole Spark query, so each expression is wrapped in Catalyst's `TryEval`
around a struct, which tells a failure from a NULL row by row. The rows are a local relation, so Spark runs no job for them. Our side
plans and evaluates in the test's own process.

The first seed had 57 differences in 804 expressions. What the test taught:

- Spark rounds `-x` and `abs(x)` of a decimal to 34 digits, wraps `div` of decimals, and says that a NULL TINYINT is not
  `>= 9223372036854775808`. We do not copy these, and [the manual](../docs/reference/spark-differences.md) lists them.
- Spark casts a long decimal to INT through a double, so eighteen nines after the point round up. We copy that above 18 digits,
  where Spark always does it.
- Rust prints a float's shortest digits with ties going up, and Java with ties going to even: `-1344908.25` as a FLOAT. `ryu` agrees with Java.
- Java 17 sometimes prints more digits than needed, and Java 19 does not. We follow the newer one, and the test skips such rows.

**Wrong guesses.** A timestamp was thought to become a decimal through a double, and does so exactly. The first table of common
types cast a string to the type of NULL, which the old test against DuckDB found before this one did.

The last 60 seeds had 49,740 expressions over 48 rows each. Six differed: two were refused and are now answered, and four were listed differences that the
test did not yet recognise.

Reading found what the test could not, since it puts parentheses around everything: the parser binds `||` as tightly as `*`. With strings now cast
to numbers, `'1' || 2 * 3` would have been 36 where Spark gives `'16'`, so chains of operators are grouped again by Spark's precedence.

**What had an answer.** 2,125 operators, casts and calls over 17 kinds of operand were planned by the old program and the new. The 19 that only
the old one accepts make no sense, such as `to_date` of a Boolean and `length` of an interval. That compared planning only, not values.

## The cost

Nanoseconds of an executor's processor time for each of 8 million rows, with reading them. Each range is of three alternating runs, on a machine with a load
average of several hundred. The new program also has other changes, which the first line shows.

| `count` of | Before | After |
|---|---|---|
| A bare column | 8–9 | 6–7 |
| `p * (1 - q) * (1 + q)`, of decimals | 36–40 | 39–41 |
| `p / 3` | 26–27 (one reading was lost) | 43–46 |
| `CAST(t AS DATE)` | 22–25 | 25–31 |
| `p * x`, with a double | 30–32 | 21–22 |
| `round(p, 1)` | 45–46 | 22–29 |
| `d + n` | 96–101 | 13–14 |
| `CAST(t AS STRING)` | 249–273 | 205–255 |

Dividing decimals exactly costs a 128-bit division in place of a double's.

## AND and OR

DataFusion skips the right side of AND only for some batches, so `n <> 0 AND m % n = 0` could fail where Spark gives false. Filtering
rows for every right side would copy the batch each time. Instead both sides see all rows until that fails once, and from then on that
operator filters. This was chosen by reasoning, and the other way was not timed.
