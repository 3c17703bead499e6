# Outside UTC, replacing a Delta partition whose time had no offset doubled it

Bug 160, found while checking the fixes for 0.2.1.

**How it showed.** A table's log had the partition `2027-01-15 00:00:00`, as Spark may write for its own midnight. A statement in Oslo replaced that day, and exited
with 0. The table then had the old partition and `2027-01-14T23:00:00Z`. With hourly partitions, another hour would have been removed.

**Cause.** The commit took a value without an offset for UTC, although [a reader may not](delta-partition-time-without-offset.md). For a result with local times, that
went unnoticed while [they were taken for UTC too](delta-local-times-as-utc.md).

**Fix.** Outside UTC, a commit is refused if such a value is within 18 hours of one that it replaces. Older partitions do not matter, and neither do appends.

**Test.** `outside_utc_a_delta_partition_whose_zone_is_unknown_is_neither_replaced_nor_doubled` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** The refusal comes after the job has run, and also if the table's writer did run in UTC. Outside UTC, the log is scanned once more for each partition column of instants.

**Later.** Since [bug 1090](times-returned-from-a-saved-table.md), no session takes such a time for UTC, and the user states its zone.
