# A stopping gateway failed queries that ended in time

Bug 877, found by an independent model tester of release 0.3.0.

**How it showed.** A query that ended soon after SIGTERM got UNAVAILABLE.

**Cause.** The gateway sent GOAWAY at once, and the rows need a second call.

**Fix.** It closes its port and refuses new statements, but keeps its connections until 2 s after the last query has ended.

**Test.** `a_query_that_ends_soon_after_the_gateways_sigterm_delivers_its_rows` in `tools/reproductions/connectors.py`.

**Cost.** An unfetched result delays the stop by up to the 10 s.
