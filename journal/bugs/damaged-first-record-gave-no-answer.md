# A log that was damaged in its first record stopped a cluster after a power cut

Bug 1004, found by an independent model tester of the fixes for old disks.

**How it showed.** All three workers ran, and two waited for the third.

**Cause.** Since the fix of bug 800, a worker without a log answered no recovery query, in case its volume was only unmounted.

**Fix.** A worker whose folder holds the quarantined log answers, as one with a cut log does.

**Test.** The cases of this number in `tools/reproductions/vouching.py`.

**Cost.** None.
