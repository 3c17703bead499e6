# A cursor that was closed unread made the gateway refuse queries for 60 s

Bug 451.

**How it showed.** With `--max-queries 2`, two cursors executed a `SELECT` and were closed before any fetch. The next query was refused as busy.

**Cause.** The driver never sends the ticket, and tells the gateway nothing about it, so the result kept its permit until the ticket expired.
Closing the statement or the connection cannot end the ticket, since another connection may fetch it.

**Fix.** A query that has waited its 10 s, and would be refused, ends the oldest result that has gone unfetched for all of that time. It then waits
up to 10 s more for a permit. The result's own task releases the permit, after its planner process has been closed, so the bound on memory holds.
[A write keeps no result](bug-write-ticket.md).

**Test.** `a_waiting_query_takes_the_place_of_the_oldest_unfetched_result` in `crates/programs/cli/tests/flight/main.rs`, and
`flight_cursor_that_is_closed_unread_frees_its_place` in `tools/reproductions/clients.py`.

**Still open.** A query is refused if the results that hold the permits became ready during its wait, since their clients may be about to fetch them.
`flight_cursors_that_are_closed_unread_together_are_not_refused` is expected to fail.

**Cost.** The query still waits 10 s, since only time tells an abandoned ticket from a live one. On a full gateway, a client that takes over 10 s to
begin its download, as one that hands partitions to other machines may, can get `NOT_FOUND` and must run its query again. It used to have 60 s.
