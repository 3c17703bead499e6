# Two calls of `max_by` picked from two rows

Bug 2133. It was found by an independent model tester of the Spark dialect.

**How it showed.** With equal keys, `max_by(a, k)` and `max_by(b, k)` gave a pair that no row has. So did `any_value`.

**Cause.** Each call broke its ties by its own value.

**Fix.** They become ordered aggregates, which already share their ties. See [Spark's rules](../sparks-rules.md).

**Test.** `two_calls_of_max_by_pick_the_same_row` in `tools/reproductions/spark_answers.py`.

**Cost.** Their states hold sort keys.
