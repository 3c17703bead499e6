# Long ids were rounded after `max`, a window or CREATE TABLE AS

Bug 924, found by an independent model tester of the SQL fixes.

**How it showed.** `DELETE … WHERE id IN (SELECT max(id) FROM gone GROUP BY customer)` removed all 50 parcels for one id of 22 digits.

**Cause.** The guard of bug 761 followed a column through a list of operators, and ended at a stored table. Spark's rule compares a decimal with a string as doubles.

**Fix.** The comparison itself is now safe, whatever the table: a string that is compared with a whole decimal fails the job from 2^53 on, as does such a decimal in a union with strings. (Checking the decimal everywhere refused sums and comparisons that were right.) Arithmetic is as in Spark, and a constant string of digits is compared exactly. For text files, [a value is followed by its type](../uses-of-text-columns.md), so most such statements are refused before they run.

**Test.** `long_ids_match_only_themselves_after_an_aggregate_or_a_window` in `tools/reproductions/sampled_types.py`. The next case there stores the ids first. `crates/programs/cli/tests/input/doubts.rs` has variations.

**Cost.** A few queries fail that Spark answers with rounded numbers. Workers of 0.3.0 lack the checking function, so such a comparison fails on them during a rolling upgrade.

**What was rejected.** Reading long quoted digits as text only moves the loss to a table that has the ids as decimals. Casting the string to the decimal, as DuckDB does, makes `2 = '1.5'` true.
