# A timestamp parameter without a zone became an instant

Bug 156, found while checking the fix of [bug 89](nanosecond-parameter.md).

**How it showed.** Through a gateway with `--time-zone Europe/Oslo`, inserting 02:30 of 2024-03-31 into a TIMESTAMP_NTZ column stored 03:30,
and `seen = ?` matched the rows of both times.

**Cause.** The value was cast to TIMESTAMP, which is an instant in the session's zone. That zone's clocks skip the hour.

**Fix.** It is cast to TIMESTAMP_NTZ, the type that a column of the same Arrow type has. Beside an instant it is still read in the session's zone.

**Test.** `flight_parameter_without_a_zone_stays_a_local_time` in `tools/reproductions/clients.py`. `nanoseconds_are_kept_or_refused` expects the new name.

**Cost.** Like such a column, the parameter cannot be cast directly to a number or formatted with an offset. Outside UTC, `epoch`,
`unix_timestamp` and `AT TIME ZONE` give other values for it than in 0.2.0. `CAST(? AS TIMESTAMP)` gives the old ones.
