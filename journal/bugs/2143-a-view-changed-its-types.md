# A view's types followed its table

Bug 2143. It was found by an independent model tester of the Spark dialect.

**How it showed.** After its table had been made again with other types, a lasting view gave those. Spark gives the view's own.

**Cause.** The view stored its columns' names, but not their types.

**Fix.** Its text casts each column of a plain type. See [Spark's rules](../sparks-rules.md). A timestamp, a struct or a CHAR cannot be cast without tying the view to its zone, reading the whole
struct, or losing the padding. For those, the text has a comment with a condition on each type, which a reader puts in force. Planning reduces it to TRUE, or refuses the statement.
It is a comment so that 0.4.0 still reads the view. A `CASE WHEN false THEN CAST(NULL AS …)` was considered, and has the same two faults as the cast.

**Test.** `a_view_keeps_the_types_of_its_columns` and `a_view_keeps_the_type_of_a_timestamp` in `tools/reproductions/spark_answers.py`.

**Cost.** Where Spark would cast such a column, the view must be made again.

**What stays.** The views that 0.4.0 made have recorded no types, so nothing can say what they were. Neither is a change noticed between TIMESTAMP and TIMESTAMP_NTZ within a struct or an array, which are stored alike in UTC,
or in a column whose name has `/*` or `*/`.
