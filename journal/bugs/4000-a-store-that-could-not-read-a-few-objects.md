# A spill store that could not read a few objects was never given up

Bug 4000, found by an independent model tester of clients' records. It is the reading twin of [2001](2001-a-store-that-took-only-small-objects.md), and 0.4.0 has it too.

**How it showed.** Every read of one object in twenty failed, as when one of a store's servers is dead. A job that takes under 12 s without the store failed at a limit of 240 s, and took 780 s under a longer one.

**Cause.** Any read as large as the failed one ended the outage, so other readers kept restarting its 30 s. The reader's own limit is 120 s, but its attempt timed out first, and the retry waited for the same object again.

**Fix.** The worker remembers since when each read, by its object and offset, has been failing. One that fails for 30 s has the store given up, as if all had. Writers already had such a bound of their own.

Calling only that run lost was considered and not built. A reader finds such objects one after another, so each would cost 30 s.

**Cost.** One bad object has all of that worker's runs in the store recomputed, if they are needed during its rest. Each worker still takes its own 30 s to find out, and tries the store again afterwards.
In single runs on a busy machine, the job took 54 s with one bad object in 10, 65 and 93 s with one in 20, and 164 s with one in 40.

**What is left.** A second independent model tester reset 30 to 80% of all reads at random, and the store was rightly kept. At 90% the job crawls, since a read seldom fails for a whole 30 s. It took 401 s before this fix,
and passed limits of 200 and 420 s after it. Those are too few runs to show a difference.

**Test.** `a_store_is_given_up_for_one_read_that_keeps_failing_and_not_for_many_that_fail_once` in `crates/data/spill-store/src/health.rs`, and `tools/reproductions/slow_stores.py`.
