# A column had its table's case

Bug 2157. It was found by an independent model tester of the Spark dialect.

**How it showed.** `SELECT DEPOT` gave the column `depot`, and Spark gives `DEPOT`. A folder that was written had that name too.

**Cause.** The binder names a column as its table does.

**Fix.** In the Spark dialect, it takes the query's spelling.

**Test.** `a_column_is_named_as_the_query_spells_it` in `tools/reproductions/spark_answers.py`.

**Cost.** None.
