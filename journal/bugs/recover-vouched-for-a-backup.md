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
