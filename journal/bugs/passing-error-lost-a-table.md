# A passing read error kept a file from being copied, and a drain then lost it

Bug 220, found while checking the fixes for 0.2.1.

**How it showed.** The only replica of a file could not be read for a moment. Queries went on to read it, but workers that joined got no copy.
A drain of its holder then ended at once, and the table could no longer be read.

**Cause.** One error marks a replica as damaged, and only a fetch from another holder or a restart removed the mark. With no other holder up, the
worker reported the file as missing for ever. The leader copies no such file, and a drain does not wait for one.

**Fix.** Every 5 s a worker reads its damaged replicas again, at the rate of the scrub. One whose pages all pass their checksums counts as intact.
The control plane ignores that news for a file that it is deleting.

**Test.** `a_replica_whose_error_has_passed_is_intact_again_and_a_corrupt_one_is_not` in `crates/data/storage/tests/replicas.rs`.

**Cost.** A corrupt replica that cannot be replaced is read again and again, up to its first bad page. A drain during the error is [another bug](drain-during-a-read-error.md).
