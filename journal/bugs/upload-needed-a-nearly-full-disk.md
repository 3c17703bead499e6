# An upload failed for one nearly full disk of three

Bug 828, found by an independent model tester of membership.

**How it showed.** `table put` failed with 18 MiB free on one worker, and succeeded with 15 MiB.

**Cause.** The leader offers any worker with room for one byte, and the client needed every holder in all 12 tries.

**Fix.** After three failures of a worker, the upload goes without it if two other holders remain. Repair adds the missing
replica.

**Test.** The case of this number in `tools/reproductions/leaving.py`.

**Cost.** Such an upload takes 3 s longer.
