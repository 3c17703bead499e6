# A statement that changed nothing ended an alert

Bug 1032, found by an independent model tester of the clients.

**How it showed.** A DELETE without matches, an idle OPTIMIZE or a superseded retry ended the alert of another request's failed write.

**Cause.** The fix of bug 870 covered only receipts and existing tables.

**Fix.** A lake change without files or columns, and a superseded export, now end only the alert of their own request.

**Test.** `a_statement_that_writes_nothing_does_not_end_an_alert` in `tools/reproductions/monitoring.py`.

**Cost.** An export that is only partly superseded leaves the alert too. So does a repeat without a request id that finds nothing to change.
