# A silence of 18 s lost the runs in a spill store

Bug 2003, found by an independent model tester of the shuffle.

**How it showed.** The workers gave the store up 12 s after it was back.

**Cause.** The first failure took 15 s to show, and the one check that followed hung for another 15.

**Fix.** Checks time out after 3 s while jobs wait, and only one that began after the deadline gives the store up.

**Test.** `tasks_wait_out_a_silent_store_that_is_back_after_18_seconds` in `tools/reproductions/full_stores.py`.

**Cost.** A store that is gone is given up a few seconds later.
