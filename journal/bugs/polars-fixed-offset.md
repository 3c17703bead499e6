# `to_polars()` failed in the zone +05:30

Bug 1363, found by an independent model tester of the clients, as a lead.

**How it showed.** Polars raised "unable to parse time zone".

**Cause.** It has only the zones of the time zone database, whose fixed offsets are the whole hours from -12 to +14.

**Fix.** Timestamps with any other offset are handed over in UTC, at any depth. The instants are the same.

**What was rejected.** A region that has the offset today, such as Asia/Kolkata, had others in the past.

**Test.** `test_polars_gets_the_instants_of_any_zone` in `python/tests/test_queries.py`.

**Cost.** None.
