# A bad name in SHOW ended the gateway

Bug 2243. It was found by an independent model tester of the connectors.

**How it showed.** A user who could only read sent a SHOW with a bad name, and the gateway aborted with every other user's queries.

**Cause.** The client split the name again, and took it for unreachable that the second part is an attached catalog. The program's panic
hook aborts, which is right for a worker or a command.

**Fix.** The name is checked where it is resolved: see [one resolution](../one-resolution.md). Apart from that, the gateway now catches a
panic around each Flight call and each statement, and reports an internal error. A panic of the task that polls the cluster still aborts,
since the page would go stale.

**Test.** `a_read_only_user_cannot_end_the_gateway` in `tools/reproductions/sessions.py`. The catching has only a unit test,
`a_panic_is_an_internal_error`, as no statement is known to panic now.

**Cost.** A lock that a panic has poisoned could fail later calls too.

The first version of the catching held the statement's future by value, in two more frames of about 200 KB each. An unoptimized gateway then
overflowed its stack in four tests. That future is now boxed. A stack overflow still aborts the process.
