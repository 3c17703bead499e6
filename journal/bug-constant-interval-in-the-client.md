# The client cannot return a constant interval

Bug 312, found by comparing statements with Spark and DuckDB.

**How it showed.** `SELECT INTERVAL 1 DAY`, and a union of such constants, is refused if the client returns or aggregates it.

**Cause.** A constant becomes a column in the client, whose type does not show that it has no months.

**It is open.** No fix has been tried. Converting each constant to a duration, as a union on the workers does, would change the type of a date plus that column.
The message now says what to write.

**Test.** `a_constant_interval_of_days_can_be_returned_by_the_client` in `tools/reproductions/sql.py` is expected to fail.

**Cost.** None, as nothing has changed.
