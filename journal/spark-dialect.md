# The Spark dialect

**The problem.** Teams have folders of Spark SQL, and the same text often has another meaning here: a string in double quotes, a
backslash, the place of NULL in an order, `concat` with NULL, an array's first index. So running such a file must give Spark's
answer or an error, and the default dialect must not change.

## Where the dialect is kept

| Option | Outcome |
|---|---|
| A field of the statement, like the time zone | Rejected by reasoning. A view made in one dialect can be read in the other, and every message and fingerprint would need the field |
| Translate the syntax tree into default SQL, as the plug-in does with plans | Rejected by reasoning. The parser does not print every tree faithfully, and implicit casts cannot be written out before the types are known |
| A mark on each operator | Rejected by reasoning. It doubles the depth of expressions, which is limited |
| **Respell the tokens, and mark the statement and each view's query** | Chosen. The binder reads one value. Request ids, prepared statements and reports have the dialect because they have the text |

Functions are allowed by a list, and a test fails if one on the list is never compared with Spark. So a function that the default dialect
gains is refused until somebody has compared it.

## Hive's tables

Making each `STORED AS PARQUET` table a Delta table would have given atomic writes for nothing. But it would look empty, with no
error, as soon as another job wrote plain files to its location. So such a table is a remembered path whose options hold the declared
columns. An overwrite exchanges two folders, and what cannot be done in one step is refused.

## What the comparisons found

Each of these had been written from Spark's manual or from memory, and was wrong:

- With ANSI mode off, a small decimal becomes the text `1E-7`. `to_json` does the same, and is refused beyond 6 places.
- `unix_timestamp` has a default pattern, and does not cast.
- `PIVOT` gives NULL for the count of an empty cell, `percentile_disc` gives a DOUBLE, and `posexplode` an INT.
- `try_divide` types a literal by its digits. The default dialect keeps its wider scale.
- With ANSI mode off, a string is compared with a decimal as a DOUBLE, unless the decimal has no places. Only the sixth seed met this.
- `datafusion-spark`'s `xxhash64` hashes other bytes of a decimal with over 18 digits. That is refused.
- Inside an expression of `ORDER BY`, an alias wins over a column. And `(a, b) IN ((1, 2))` compares structs, so it is never NULL.
- As a value, `x IN (subquery)` is false where it should be NULL. A date plus a `CASE` of months is a date. Both are refused.
- With ANSI mode off, a timestamp with a zone such as `PST` became NULL here. It is an error.
- Spark's `asinh` is inexact, so it was dropped from the list.

Neither the random expressions nor the public SQL showed the differences in clauses. About 110 queries that were written to probe
them did, so more probing would probably find more.

CI runs two seeds. Over 24 seeds, 26 of 12,530 expressions still differ: 11 fail only here, 4 fail only in Spark, 8 have another type, and 3
have another value (the sign of zero, and Spark's rounding to 34 digits).

One difference was Spark's: after a row fails, `str_to_map` keeps that row's keys. The writer of CSV matched at the first try.

## What a second reader found

| Difference | Choice |
|---|---|
| A dynamic overwrite with only values in `PARTITION` deleted the partitions of unnamed columns | Refused, except for plain folders. Making it a dynamic overwrite would be right for Delta, but for no rows Spark's result depends on the format, and a cluster's table does not know its partition columns. For the same reason such a table takes `USING delta` with at most one |
| A date plus a duration, from `CASE` or a column | Refused, unless it is a product or a difference of timestamps, which always has seconds in Spark. Listing the ways to choose a value would have missed some |
| Timestamps were subtracted as instants | They are subtracted as local times, and the result has days of the calendar |
| Signed parts of an interval, `INTERVAL 0 HOURS`, `ORDER BY 2L`, percentiles of strings, `grouping_id()` in a subquery | Equal to Spark |
| NULL from `try_cast` of what only Spark reads, and from JSON in single quotes | An error in that row |
| A view's time zone | Refused for a temporary view. A lasting one would need a plan with two zones. See below |
| `-2.5F * -3000000000L` as a string | Taken for a rounding of the integer. It is Java 17's longer text for the same float |

## What a later tester found, and the last known differences

| Difference | Options | Choice |
|---|---|---|
| A lasting view's time zone | A mark on each operation would miss unions and joins. Refusing every view of another zone refuses too much | The view's text records its zone. In another, it is planned in both, without the columns that it only passes on, and refused if the plans differ |
| `-x`, `abs` and a cast to TIMESTAMP of a long decimal | We guessed that Spark's rounding depends on where the value came from. For 25 forms it did not | Rounded half to even to 34 digits. A negative literal is not rounded |
| The sign of a zero | Of about 75 expressions, 22 differed | `sign`, `greatest`, `least`, `array_max`, `array_min` and `atan2` match. An aggregate that picks a value, and a map's key, still give 0 for -0: their encoding has one zero, and an error would stop jobs over two equal values |
| `t.*` after USING | | Spark's order: keys that `*` hides, other keys, the rest. `*` with USING after a comma is refused |
| With ANSI mode off, a plain folder stored NULL for a value that did not fit | Marking the outer query as ANSI would refuse the inner one's unions | Only the cast is made in ANSI mode. A folder still does not enforce a `VARCHAR`'s length |
| A table without a LOCATION forgot its partition columns | | A property for each. An empty string becomes NULL there, and ADD COLUMNS is refused where Spark would not append |
| A view's `*` followed its tables | | The columns are written into its text, which counts toward the 256 KiB of an expanded query |

The same tester found three faults of both dialects. COMMENT ON outside UTC changed a TIMESTAMP's type, so it is now planned in UTC. `TRUNCATE … PARTITION (a = a)` deleted every row. And an overwrite
missed the Delta partition of a value that is padded or cut when written. Only its keys are fitted, since fitting every row would refuse to copy what another engine has accepted.

## Public SQL

Both were run with ANSI mode off, on generated rows, beside Spark 4.1. Only variables, names and locations were supplied.

| Wikimedia's `analytics-refinery` at `866dbf86`, which steered the work | Files |
|---|---|
| Table scripts that run | 93 of 154. Of the others, 58 are Avro |
| Jobs that need a JVM, or that could not be run in Spark for want of a schema or of inputs | 22 and 35, of 194 |
| Jobs that give Spark's rows | 130 of the other 137. Of these, 41 ran only as a query because their destination has no script, and 17 gave no rows |
| Jobs that give other rows | 3. All take `lag`, `first` or `row_number` over ties |
| Jobs that are refused | 4 |

NHS Digital's `mental-health-monthly-statistics` at `4e8e867` was kept aside until then. Spark parses 4,650 of its distinct statements, and
`tidewater check` accepted 4,127. Nearly all the others made global temporary views, which were then added. Of 200 queries drawn at
random, Spark could run 158 on the declared tables. All of those gave the same rows, once the clock was left out, and 15 gave none.

## Not done

- Avro, which is nearly all of the table scripts that are refused.
- Wrapping on overflow with ANSI mode off. It is an error, so no answer differs.
- `INSERT INTO` a plain folder that has files, and overwrites in S3. Neither can be one step without a log.
- `approx_count_distinct`, whose estimate would not be Spark's, and `spark.sql.mapKeyDedupPolicy=LAST_WIN`.
