# A Delta timestamp partition with no offset was shifted by the time zone

Bug 83 of the audit of `bdc434ae`.

**How it showed.** With `--time-zone`, every row was shifted by the zone's offset, which moved late hours into the next day.

**Cause.** Such a value is in the zone of the session that wrote it, but was taken as UTC.

**Fix.** A query that uses the column is refused unless the statement's zone is UTC. Taking the statement's zone instead would be a guess,
and would shift the rows of a writer that ran in UTC.

Older versions of `deltalake`, such as 0.25, write UTC with no offset, and 0.2.0 read them correctly. Their values are accepted if the table's
first or last commit names that writer, and they have six decimals with a trailing zero, which Spark never writes.

No more can be read. For the instant 22:00 UTC, a Spark session in UTC logs `22:00:00`. For 21:00 UTC, a session in Oslo logs the same text, and
the commit does not have the zone, as was checked with Spark 4.1. So any hour that a reader in Oslo takes from the log is wrong for one of the two tables.
Delta 4.4 also stores the column in the data files, but it writes offsets unless it is told not to, and the protocol does not require that column. It is not
used, because Spark reads the log, and would disagree with it whenever the two zones differ. A case that asked for UTC's reading contradicted the audit's own case, whose log differs only in the hour, and was replaced by one that asks for the refusal.

**Test.** `a_delta_partition_time_with_no_offset_needs_its_writers_zone` and `a_delta_partition_time_from_an_old_deltalake_is_in_utc` in
`crates/programs/cli/tests/storage/lake.rs`, and `a_delta_partition_time_that_two_writers_could_mean_is_refused` in `tools/reproductions/input.py`.

**Cost.** For any other writer, those queries are refused even if it did run in UTC.

**Later.** Since [bug 1090](times-returned-from-a-saved-table.md), no session takes such a time for UTC, and the user states its zone.
