# The deletion of a throttled key was not repeated

Bug 2416, found by an independent model tester of object stores.

**How it showed.** VACUUM exited with 4 at once when one key of a reply had SlowDown.

**Cause.** The library repeats only whole requests that fail.

**Fix.** Such a reply now fails as a whole: see [bug 2413](2413-a-refused-deletion-was-an-outage.md).

**Test.** `vacuum_repeats_a_deletion_that_one_key_has_failed` in `tools/reproductions/s3_protocol.py`.

**Cost.** The keys that were deleted are sent again with the failed one.
