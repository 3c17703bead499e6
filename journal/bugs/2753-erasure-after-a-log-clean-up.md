# VACUUM could not erase rows once the Delta log had been cleaned

Bug 2753, found by an independent model tester of the fixes. [Deleting only by proof](../vacuum-by-proof.md) caused it.

**How it showed.** Another engine wrote a checkpoint and cleaned the log. VACUUM then reported the file of a deleted row as not known to be the table's, although Tidewater's own CREATE TABLE had written it.

**Cause.** The proof was in the commit that removed the file, or in the latest checkpoint, which leaves out expired tombstones. A creation's files were named before the table had an id.

**Fix.** A creation chooses the id first. VACUUM also reads the oldest checkpoint, which has every tombstone that any later one has and whose commit is gone.

**What stays.** Another engine's file is reported and kept if no VACUUM runs for the log's whole retention after it has expired. Nothing then shows whose it is.

**Test.** The two cases of this bug in `tools/reproductions/vacuum.py`.

**Cost.** One more listing of the log and one more checkpoint, for a table that lacks commit 0.
