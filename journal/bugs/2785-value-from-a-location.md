# A declared column took its value from the table's LOCATION

Bug 2785. It was found by an independent model tester of the Spark dialect, during the work on 0.4.1.

**How it showed.** With the LOCATION `…/x=7`, a column `x` that the files lack was 7, and not NULL.

**Cause.** A folder in the given path is a default for such a column, and Spark's rules did not turn that off.

**Fix.** They do.

**Test.** `a_declared_column_takes_no_value_from_its_location` in `spark_answers.py`.

**Cost.** None.
