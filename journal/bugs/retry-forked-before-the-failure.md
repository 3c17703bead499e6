# A retry whose process was forked before the failure is refused once

Bug 1345, found by an independent model tester of the fixes to commits. The fix of [bug 1287](twin-commits-after-exit-1.md) caused it. **It was closed by [one outcome for each request id](../one-outcome.md).** The rest of this page describes 0.3.1.

**How it shows.** `flock --no-fork lock tidewater run …` waits while an attempt with the same id fails, and then exits with 1 and changes nothing. Its own retry succeeds.

**Cause.** A process's age counts from its fork, and the kernel keeps no time of an `exec`.

**Why it is left.** Counting from the start of `main` would let a twin commit that is paused before then, which is how bug 1287 first showed. A refusal is the safer mistake.

**Test.** `a_retry_that_waited_in_its_own_process_is_no_twin` in `tools/reproductions/twins.py`, which is expected to fail.
