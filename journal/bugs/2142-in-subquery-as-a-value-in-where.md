# `IN (subquery)` as a value in WHERE differed from Spark

Bug 2142. It was found by an independent model tester of the Spark dialect.

**How it showed.** Inside `coalesce` or `IS NULL`, it was NULL where Spark has false.

**Cause.** It was refused as a value only in the select list.

**Fix.** It is accepted only where false and NULL are treated alike.

**Test.** `an_in_subquery_that_is_a_value_in_where_has_sparks_value` in `tools/reproductions/spark_answers.py`.

**Cost.** Such a filter is refused.
