# `date_bin` read a time without a zone in UTC

Bug 191, found while checking the fix of [bug 156](bug-local-time-parameter.md).

**How it showed.** In Europe/Oslo, `date_bin(INTERVAL 1 DAY, at, ?)` with an instant `at` and the origin 12:00 gave bins that start at 14:00.
For a parameter this came with the fix of bug 156. An origin that was a string, a DATE or a TIMESTAMP_NTZ had always done so. With an
instant as the origin and a TIMESTAMP_NTZ as the value, a bin could start after its value.

**Cause.** The arguments were cast as DataFusion's signature asks, which gives the zone UTC to one that has none.

**Fix.** If one of the two times is an instant, the other is read in the session's zone, as in a comparison.

**Test.** `crates/programs/cli/tests/slt/dates.slt`.

**Cost.** None.
