# The Spark dialect refused `grouping_id()` in ORDER BY, and with keys by position

Noted by an independent model tester of names.

**How it showed.** `GROUP BY CUBE(k, b) ORDER BY grouping_id()` was refused, and so was `grouping_id()` beside `CUBE(2, 1)`.

**Cause.** The call got the keys as its arguments only in the select list and in HAVING, and a position was passed as a number.

**Fix.** ORDER BY gets them too, and a position stands for its item. A position after a star is still refused.

**Test.** Two statements in `crates/programs/cli/tests/storage/spark_dialect.py`, which Spark answers too.

**Cost.** None.
