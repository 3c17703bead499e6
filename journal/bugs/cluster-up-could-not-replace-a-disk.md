# `cluster up` could not be told that a folder is lost

Bug 1005, found by an independent model tester of the fixes for old disks.

**How it showed.** After `chmod -R` and the loss of one folder, every start exited with 4.

**Cause.** A new change time makes a folder look restored, so the fix of bug 800 waited, and only `node` had the option that ends
the wait.

**Fix.** `cluster up` has `--replace-lost-disk`, and its error names that option with the risk.

**Test.** The cases of this number in `tools/reproductions/vouching.py`.

**Cost.** The operator must give the option. The tester's case expected a start without it, but `chmod` cannot be told from a
restore in place.
