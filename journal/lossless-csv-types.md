# Inferring CSV types without changing values

**Problem.** Jobs exited with 0 after changing their input. Tracking numbers of 23 digits became doubles and merged into
one group, `007` after the sampled rows became 7, and nanoseconds were cut off. Inference had its own rules, the scan used
Arrow's lenient parsers, and neither checked that a value survived. Reading those parsers found more: `2027-01-1x` was a
date, a leap second merged with the next second, and a timestamp in the year 9999 made its column text.

**Options.**

1. Copy DuckDB. On 44 hostile columns, DuckDB 2.0.1 kept long integers, `007` and `+47`. But it read `-007` as -7, `NO` as
   false, `1e400` as infinity and `9007199254740993` beside `0.5` as 9007199254740992, and it cut off nanoseconds. It is not
   a safe reference for inference, so the test tells it each column's type.
2. Read every column as text, or read all rows before choosing types. The first breaks `sum(fare)`, and the second reads
   all input twice. Neither was built.
3. Give each type one parser that fails unless the value is preserved, and use it for both inference and the scan.

**Chosen.** The third. Decimals and nanoseconds are new candidate types, so most affected columns still get a useful type.
A later value that does not fit fails the job.

**The rule for doubles.** No double equals 0.1, so "preserved" means that printing the double gives all the text's
significant digits back. Accepting only the shortest form would never merge two different numerals, but it would refuse the
output of `%.17g` and NumPy, so a correctly rounded form of any length is accepted too. The cost is that `0.1` and
`0.10000000000000001` are equal, as in every other engine. Java 17 prints a few doubles with a wrong last digit. Three
columns of a million ordinary values all passed. A column of random bit patterns failed at `-2.3177751362436413E25`, with
the usual message.

**Booleans** are now only `true` and `false`, as in Spark. A column of the country code `NO` or the letter `F` had become false.

**Cost.** Worker CPU seconds for 4 million rows of six columns (258 MiB), as the median of three runs on a loaded machine.
They include the new check of quotes.

| Query reads | Before | After |
|---|---|---|
| No column | 0.66 | 0.76 |
| Integers | 0.84 | 0.92 |
| Prices with two decimals | 0.81 | 1.05 |
| Doubles of 16 or 17 digits | 0.89 | 1.21 |
| Timestamps | 0.98 | 1.24 |

The first version printed long doubles with the standard library, and took 2.09 s. Trying `ryu` first removed most of that.
