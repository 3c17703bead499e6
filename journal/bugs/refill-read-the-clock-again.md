# A late refill wrote the partition of another day

Bug 1115, found by an independent model tester of the fixes to request ids.

**How it showed.** After `rm -r out/*` and 10 minutes, a repeated request had a new `now()`.

**Cause.** The client computed the rows again, and nothing had kept the time.

**Fix.** The cluster keeps the statement's `now()` with the job's outcome, and the refill is planned with it. See [the journal](../attempts-and-refills.md).

**Test.** `a_late_refill_keeps_the_time_of_its_request` in `tools/reproductions/timed.py`. Since 0.4.1 the refill is [refused](../replaced-tests.md#all-changes-from-040-to-041).

**Cost.** 8 bytes for each remembered job. It needs format 13. A request that no cluster remembers still runs anew, with the present time.
