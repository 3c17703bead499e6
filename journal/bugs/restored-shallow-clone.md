# A Delta table that was restored from its shallow clone was refused

Bug 1083, found by an independent model tester of connectors.

**How it showed.** It could not be read. The check for respelled paths caused it, and no release had it.

**Cause.** A removal by a relative path counted against an addition by an absolute one. No engine pairs those.

**Fix.** Only absolute removals count.

**What failed.** Ordering the actions. A checkpoint keeps no order.

**Test.** `a_delta_table_that_was_restored_from_its_shallow_clone_is_read` in `tools/reproductions/lakes.py`.

**Cost.** None.
