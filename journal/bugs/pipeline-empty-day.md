# The example pipeline kept the totals of a day whose scans had all been withdrawn

Bug 52 of the audit of `bdc434ae`.

**How it showed.** The script exited with 0, the day kept its old totals, and the example's own check failed however often it was run.

**Cause.** `--replace-partitions` replaces only the partitions that the result has rows for, and the query gave none for such a day.

**Fix.** The totals are joined to the list of days, so a day with no scans gets a row for the area `all` with zero scans.

**Test.** The last step of `the_pipeline_gives_duckdbs_totals_and_reruns_one_day_after_late_data` in
`crates/programs/cli/tests/deploy/pipeline.rs`.

**Cost.** A range whose first day is after its last is refused.
