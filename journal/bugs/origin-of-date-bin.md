# `date_bin` read a time without a zone in UTC

Bug 191, found while checking the fix of [bug 156](local-time-parameter.md).

**How it showed.** In Europe/Oslo, `date_bin(INTERVAL 1 DAY, at, ?)` with an instant `at` and the origin 12:00 gave bins that start at 14:00.
For a parameter this came with the fix of bug 156. An origin that was a string, a DATE or a TIMESTAMP_NTZ had always done so. With an
instant as the origin and a TIMESTAMP_NTZ as the value, a bin could start after its value.

**Cause.** The arguments were cast as DataFusion's signature asks, which gives the zone UTC to one that has none.

**Fix.** If one of the two times is an instant, the other is read in the session's zone, as in a comparison.

**Months.** DataFusion counts them in UTC, where midnight of 1 March in Oslo is on 28 February, so monthly bins began on the 29th. An instant as the origin had
always done so, and the fix spread it to the other kinds. With an origin, bins of months are now found in local time. Other strides remain
fixed lengths of time, as with an origin in DuckDB's `time_bucket`. A boundary in the hour that the clocks skip or repeat then gave a bin
that began after its value, so the nearest boundary is now compared with the value as an instant.

**Test.** `crates/programs/cli/tests/slt/dates.slt`.

**Cost.** Outside UTC, bins of months with an origin are computed up to three times for each row.
