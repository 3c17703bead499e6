# Collecting again did not make merged outputs current

Bug 1009, found by an independent model tester of the fixes for old disks.

**How it showed.** Once one survivor had run between two collections, no repeat of the manual's loop gave exit code 0.

**Cause.** The fix of bug 804 recorded no new sighting of a log that was current in its own output.

**Fix.** Every collection records one.

**Test.** The cases of this number in `tools/reproductions/vouching.py`.

**Cost.** One empty file for each log and run.
