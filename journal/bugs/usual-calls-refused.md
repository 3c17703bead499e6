# Usual calls of listed functions were refused

Bug 686, found by an independent model tester of values and functions.

**How it showed.** `s RLIKE p`, `date_trunc('MM', t)`, `replace` of two arguments, `locate` of three, `yearofweek`, `floor(x, -2)`, `factorial(21)` and `map()` failed.

**Cause.** They had DataFusion's signatures and units.

**Fix.** Each is lowered as in Spark.

**Test.** `listed_functions_take_the_calls_that_spark_takes` in `tools/reproductions`.

**Cost.** The other signatures in Spark's manual have not all been tried.
