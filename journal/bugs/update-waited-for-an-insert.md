# After a conflict, an UPDATE waited for every INSERT into its table

Bug 730, found by an independent model tester of recorded histories.

**How it showed.** Quick UPDATEs that had met each other then waited for an INSERT of low priority, for as long as that ran.

**Cause.** The loser of a conflict waits for its rivals, and took every open job that named the table for one.

**Fix.** The list of jobs says which only append, and those are not waited for.

**Test.** `a_quick_update_does_not_wait_for_a_long_insert` in `tools/reproductions/outcomes.py`.

**Cost.** A field of format 13. Under a leader of 0.3.0 the UPDATE waits as before.

**Tried.** A refusal that names the one job in the way was rejected by reading. A leader of 0.3.0 names none, so a change would use up its restarts beside a long rival.
