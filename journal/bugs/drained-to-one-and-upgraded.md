# A local cluster of 0.2.1 that was drained to one worker did not start

Bug 1006, found by an independent model tester of the fixes for old disks.

**How it showed.** Every `cluster up` of the new release exited with 4.

**Cause.** The fix of bug 806 counted drained workers when it asked whether the cluster has only one.

**Fix.** It counts the members that have not left.

**Test.** The cases of this number in `tools/reproductions/vouching.py`.

**Cost.** None.
