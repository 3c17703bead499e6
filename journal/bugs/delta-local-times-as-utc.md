# Local times were written to a Delta table as if they were in UTC

Bug 158, found while checking the fixes for 0.2.1.

**How it showed.** With `--time-zone America/Los_Angeles`, a result's midnight without a zone went into a Delta table's TIMESTAMP column as 16:00 of the day
before, with exit code 0. A cast in the query gave midnight. An instant could not be written to a TIMESTAMP_NTZ column at all: "a value would be rounded".

**Cause.** The export converted the types without knowing the session's zone.

**Fix.** The client names the zone in the metadata of such a column, and the task converts as a cast does. Outside UTC, the text of a job starts with
`SET TIME ZONE`, from which `job wait --output` learns the zone.

**Test.** `a_delta_tables_timestamps_are_converted_in_the_sessions_zone` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** Workers of 0.2.0 get no such tasks. `job wait` refuses to turn local times into instants once the cluster has forgotten the job's text, and
[for a job that a client of 0.2.0 submitted](job-of-an-old-client-taken-for-utc.md).
