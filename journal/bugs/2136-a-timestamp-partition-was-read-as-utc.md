# A TIMESTAMP partition was read as UTC

Bug 2136. It was found by an independent model tester of the Spark dialect.

**How it showed.** Outside UTC, the rows of such a partition had other times than Spark had written.

**Cause.** Spark names the folder by the local time of its session.

**Fix.** With `rules=spark`, the name is a time in the session's zone. See [Spark's rules](../sparks-rules.md).

**Test.** `a_timestamp_partition_is_in_the_sessions_zone` and `a_timestamp_partition_is_read_as_it_was_written` in
`tools/reproductions/spark_answers.py`.

**Cost.** None.
