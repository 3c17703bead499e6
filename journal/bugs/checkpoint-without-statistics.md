# A checkpoint dropped all statistics

Bug 1120, found by an independent model tester, as a lead.

**How it showed.** In a table that only turns `delta.checkpoint.writeStatsAsJson` off, no file had bounds after Tidewater's checkpoint.

**Cause.** The kernel's default for `writeStatsAsStruct` is off, and Spark's is on.

**Fix.** That setting gets Spark's default if the other is off.

**Test.** `a_checkpoint_keeps_parsed_statistics` in `tools/reproductions/lakes.py`.

**Cost.** None.
