# A Delta timestamp partition with no offset was shifted by the time zone

Bug 83 of the audit of `bdc434ae`.

**How it showed.** With `--time-zone`, every row was shifted by the zone's offset, which moved late hours into the next day.

**Cause.** Such a value is in the zone of the session that wrote it, but was taken as UTC.

**Fix.** A query that uses the column is refused unless the statement's zone is UTC. Taking the statement's zone instead would be a guess,
and would shift the rows of a writer that ran in UTC.

**Test.** `a_delta_partition_time_with_no_offset_is_read_only_in_utc` in `crates/programs/cli/tests/storage/lake.rs`.

**Cost.** Those queries are refused even if the writer did run in UTC, as `deltalake` does.
