# `recover` vouched for an old backup

Bug 805, found by an independent model tester of the known issues.

**How it showed.** A survivor that had missed a save, together with a backup of a lost member, gave exit 0 and the old table.

**Cause.** Every intact log counted as current.

**Fix.** A worker records its log's inode and birth time in a file name beside it. A log that does not match is a copy until its
worker has caught up, and counts only with `--trust-copies`.

**Test.** `recover_does_not_vouch_for_an_old_backup` in `tools/reproductions/old_disks.py`.

**Cost.** Folders that were moved to another disk, or whose owner was changed, need the option. A volume's snapshot and a backup
from 0.3.0 are not noticed.

**Rejected.** Tolerating any one old log would make exit 0 impossible after the loss of one machine of two or three, which is
promised.

## A backup that was restored in place

**How it showed.** `rsync --inplace` keeps the log's inode, and skips the unchanged file whose change time was recorded too. `recover` exited
with 0 and the old table. That change time also made a copy of every folder after `chown -R` ([bug 1010](recover-after-chown.md)).

**Fix.** The marker now names its own inode and birth time, and the log's last record. The worker renames it after each write. A restore must
create the backup's marker anew, which gives it another birth time. If it leaves the later marker, that names a record which the log lacks.

**Test.** `recover_does_not_vouch_for_a_backup_restored_in_place_without_a_reboot` in `tools/reproductions/vouching.py`, and
`a_log_that_is_restored_to_any_earlier_write_is_a_copy` in `crates/control/data-folder/src/log_file.rs`, which restores in four ways.

**Cost.** One rename for each write to the log, with no further fsync. A copy of a running worker's folder may find that the marker has vanished.

**Rejected.** A log whose change time is later than its modification time has been restored, but also only given to another owner, and a plain `cp`
leaves the two equal. The log's length in place of its last record misses a restore across a compaction.

**A backup from 0.3.0** has no marker. It now counts as a copy if any log shows that its worker has run a later release, which would have left one.

**What remains** is [bug 1158](recover-vouches-for-a-snapshot.md).
