# A blank line of a CSV table was a row

Bug 2140. It was found by an independent model tester of the Spark dialect.

**How it showed.** A blank line gave a row, or was taken for the header, so that the header became a row.

**Cause.** The scan followed Tidewater's rules, and Spark drops such lines first.

**Fix.** With `rules=spark` the scan does too, except in Hive's delimited files. See [Spark's rules](../sparks-rules.md).

**Test.** `a_blank_line_of_a_csv_table_is_skipped` in `tools/reproductions/spark_answers.py`.

**Cost.** None.
