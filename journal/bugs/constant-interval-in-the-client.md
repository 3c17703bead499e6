# The client could not return a constant interval

Bug 312, found by comparing statements with Spark and DuckDB.

**How it showed.** `SELECT INTERVAL 1 DAY`, and a union of such constants, was refused if the client returned it. In UTC, it was also ordered and grouped wrongly:
a day was more than 30 hours to `max`, and differed from 24 hours to DISTINCT.

**Cause.** A constant becomes a column in the client, whose type does not show that it has no months. Arrow compares intervals field by field.

**Fix.** Each value in the client's plan says whether it is an interval without months. Such a value becomes a duration where it is returned, aggregated, used as a key, or given to an
operation that takes no interval. Elsewhere it stays an interval, which keeps days apart from elapsed time.

**Test.** `dates.slt`, and `a_constant_interval_of_days_can_be_returned_by_the_client` in `tools/reproductions/sql.py`.

**Cost.** If a column of both days and elapsed time is grouped or aggregated in the client, and is then added to an instant, it now fails in the rows where [it does on the workers](days-beside-elapsed-time.md).
