# PIVOT's values and empty matches differed from Spark

Bug 1914. It was found by the check of the promises of 0.4.

**How it showed.** `PIVOT … FOR i IN (7.5)` did not match 7. A regular expression's empty match splits an emoji in Spark, and did not here.

**Cause.** Spark casts each value to the column's type. Java matches between the two halves of such a character.

**Fix.** PIVOT casts its values. An empty match in a text with such a character is an error. The same check also saw eight expressions with
another type, but did not record them, so those were not examined.

**Test.** The comparison with Spark in `crates/programs/cli/tests/storage/spark_dialect.py`.

**Cost.** None.
