# `date_bin` put a summer Monday in the week before

Bug 251, which the fix of [bug 191](origin-of-date-bin.md) left.

**How it showed.** In America/New_York, `date_bin(INTERVAL 7 DAY, day, TIMESTAMP '2024-01-01 00:00:00')` gave 24 June at 01:00 for the DATE 2024-07-01.
A TIMESTAMP_NTZ did the same. DuckDB's `time_bucket` gives 1 July, and so did an origin that was a DATE or a string.

**Cause.** Outside UTC that literal is an instant. So the value became one too, and bins of 168 hours drifted against the local clock.

**Fix.** If the value has no zone, the origin is read as a local time. A TIMESTAMPTZ has the same type as that literal, so it is read so too,
whereas DuckDB then uses fixed lengths.

**What is unchanged.** Instants have bins of fixed length, and without an origin their months are those of UTC. DuckDB agrees in both.
Outside UTC the result is an instant, so a bin that starts in the hour that the clocks skip is shown an hour later, as with an origin without a zone.

**Test.** `crates/programs/cli/tests/slt/dates.slt`.

**Cost.** None.
