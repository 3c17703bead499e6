# Spark's dynamic overwrite kept Tidewater's rows of a TIMESTAMP partition

Bug 742, found by an independent model tester of lake tables.

**How it showed.** The partition had both the old rows and the new.

**Cause.** Delta 4.0 compares the values as text, and ours had fewer decimals.

**Fix.** An instant has six decimals, and a local time no trailing zeros.

**Test.** `spark_replaces_a_timestamp_partition_of_tidewater` in `tools/reproductions/lakes.py`.

**Cost.** None.
