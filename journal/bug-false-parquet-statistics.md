# Damaged statistics in a Parquet footer lose rows through pruning

Found while checking the fixes for 0.2.1.

**How it showed.** With one flipped bit in a row group's maximum, a filter missed rows of that row group, and the job succeeded.

**Cause.** A footer has no checksum, and the row group that would show the damage is not read.

**Fix.** None, so this is open as bug 166. Bounds that contradict each other or their type, and those of unlisted writers, already prune nothing. A
check of the rows against their bounds sees only the row groups that are kept. Nothing short of reading every row group can find a plausible false
bound, and that is the end of pruning. See [how far a file is trusted](trusting-parquet-files.md).

**Test.** `a_damaged_bound_in_a_parquet_footer_loses_no_rows` in `tools/reproductions/input.py`, which is expected to fail.

**Cost.** None.
