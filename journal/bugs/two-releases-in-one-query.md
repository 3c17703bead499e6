# A client and workers of two releases gave an answer that neither gives

Bug 1909. It lasted from the upgrade of the workers to that of the clients, or the other way round.

**How it showed.** `WHERE (doc ->> 'n') = ('{"n": 1234567890123456.78}' ->> 'n')` finds that document's row in 0.3.1 and in 0.4.0. With the client of either and the workers
of the other it finds none, also after `cluster finalize`.

**Cause.** The client computes a query's constants, and the workers its rows. A plan names a function, and not the release whose meaning it has. The fix of bug 1523 changed
what `->>` and `get_json_object` return for a number that a double would round. [Reading the workers' changes](../release-0.4.md#answers-that-neither-release-gives) found no other such function.

**Fix.** [Release 0.3.1 is no longer spoken to](1908-clients-of-0.3.1-on-newer-workers.md). If only the new client left
such constants to the workers, old clients would still be wrong. A later change to a function's meaning should give it a new name in the plan.

**Test.** `a_long_json_number_equals_itself_on_old_workers` in `tools/reproductions/passed_values.py`, now on workers of 0.4.0.
