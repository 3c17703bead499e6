# A view's types followed its table

Bug 2143. It was found by an independent model tester of the Spark dialect.

**How it showed.** After its table had been made again with other types, a lasting view gave those. Spark gives the view's own.

**Cause.** The view stored its columns' names, but not their types.

**Fix.** Its text casts each column. See [Spark's rules](../sparks-rules.md).

**Test.** `a_view_keeps_the_types_of_its_columns` in `tools/reproductions/spark_answers.py`. `a_view_keeps_the_type_of_a_timestamp` is the
expected failure of the rest.

**Cost.** Columns of timestamps and structs still follow their table, and so do the views that 0.4.0 made.
