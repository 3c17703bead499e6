# A cursor that is closed unread counts as a query for 60 s

Bug 451.

**How it showed.** With `--max-queries 2`, two cursors executed a `SELECT` and were closed before any fetch. The next query was refused as busy.

**Cause.** The driver never sends the ticket, and tells the gateway nothing about it, so the result keeps its permit until the ticket expires.

**Fix.** None that is safe. Closing the statement or the connection cannot end the ticket, since another connection may fetch it. An unfetched result can hold
a planner process, so releasing its permit would break the gateway's bound on memory. [Writes are fixed](write-ticket.md).

**Test.** `flight_cursor_that_is_closed_unread_frees_its_place` in `tools/reproductions/clients.py` is expected to fail.

**Cost.** None, as nothing has changed.

**A fix that was undone.** A query that had waited its 10 s ended the oldest result that had gone unfetched for that long, and took its place. That
kept the bound on memory. But a live client that took over 10 s to begin its download then lost the result of a job that may have run for hours,
which is worse than a refusal that can be retried.

**Fixed in 0.3.0,** by [reading small results ahead and letting callers wait](../gateway-writes-and-waiting.md).
