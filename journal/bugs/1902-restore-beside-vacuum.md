# Another engine's RESTORE lost files to VACUUM

Bugs 1902 and 1929, found by the model that wrote VACUUM, and by an independent model's check of the promises.

**How it showed.** In S3, VACUUM deleted the files of a version that had just been restored. On a disk they were only set aside, but after a kill the table stayed unreadable until the next VACUUM.

**Cause.** S3 has no rename, and we had taken a copy for too costly. No reader knew of the files that were set aside.

**Fix.** [S3 follows the same steps, with a copy](../vacuum-by-proof.md#a-restore-by-another-engine). A VACUUM leaves its tag in the table's folder, and a reader that finds one puts back the files that have been added since.

**Test.** `a_rivals_restore_in_s3_keeps_its_files` and `a_table_is_readable_after_a_rivals_restore_and_a_killed_vacuum` in `tools/reproductions/vacuum.py`. The rival is `deltalake`.

**Cost.** One copy and one more deletion for each expired Delta file in S3, and one listing for each read of a Delta table. After such a kill, other engines miss the files until Tidewater reads or vacuums the table.

**Why that stays.** A deletion and a commit are two requests. Another engine can check the files and commit its RESTORE just before the deletion arrives, and VACUUM can die just after it. No earlier commit of VACUUM's stops
a RESTORE that begins later, unless it makes the old version unloadable or the table unwritable. The first breaks the log's retention, and the second would outlast a kill too, for every writer and without any RESTORE.
