# VACUUM

[A later design](vacuum-by-proof.md) has replaced the rules for unlisted files, for S3 and for lost tags.

**Problem.** After a DELETE, an erased customer was still in 28 of 37 Delta files and 30 of 41 Iceberg files. This is the first statement that destroys files that others may need.

**The order** is: list, read the metadata, give up the old versions in a commit, and delete. Only listed files are deleted, and the metadata is read again before each
1,000. A needed file is known by a 128-bit hash of its path, and the listing is in a temporary file.

| Danger | Options | Choice |
|---|---|---|
| The metadata spells a live file's path otherwise than the listing | Match by the file's name alone: Spark repeats names across partitions, so erased files would stay. Resolve links: S3 has aliases that cannot be resolved | Refuse a table with a needed file that is not plainly in its folder, or with a link |
| Our RESTORE adds a file back just before it is deleted | Look again before deleting: a window remains. A table property: it fails Spark's concurrent writes | Delta: a `txn` action records the oldest restorable version, and the log orders the two. Iceberg: RESTORE moves the branch through the old snapshot, which the catalog refuses once that has expired |
| Spark's RESTORE does | We first thought that nothing could fence it, and only looked again before each batch | [Set the files aside, and commit again](#a-restore-by-another-engine) |
| A tag is made on a snapshot as it expires | The protocol cannot assert that there is no new tag | Assert every known reference. Afterwards, look at the metadata before the expiry, and delete nothing if a tag was lost |
| A catalog gives a new table the folder of a renamed one | Spark's `remove_orphan_files` deletes the other's files | If the folder has metadata with another UUID, only files that this table once named are deleted |
| A snapshot is old, but was current a second ago | Iceberg expires it by its own age, under its readers | It is kept for the retention after it was last current, as in Delta |
| A kill after the expiry leaves files that look like orphans | They would wait for three days | The earlier metadata files still name those snapshots. Manifests are deleted after their data files |
| RETAIN is longer than the checkpoint's tombstones last | Spark goes by tombstones alone | Every commit that the log still has is read too |

**Memory.** On a local Delta table of a million empty files in 20 JSON commits, deleting half took 860 MiB and 55 processor seconds. After a checkpoint, a run over the remaining half took
335 MiB. Each is one run of a lightly optimised build, with 64 commits read at once, which is now 16. So memory still grows with the log, far beyond the 35 bytes a file of our own table. We did not profile it.

Delta's log and Iceberg's metadata files are left, since retries look for their commits there. The cost is that statistics may keep single values of erased rows.

## The exact rules

The manual of 0.4.0 leaves out these details.

VACUUM reports each reason for which it keeps an old file:

- A tag or a branch needs it. VACUUM removes neither.
- No version names it, and it is under three days old, so it may belong to an open commit. A write must not take longer than that.
- It is hidden, as the files of an export that was never published are.
- No version names it, and another Iceberg table has or had the same folder.
- Its rows are only marked as deleted, by another engine. Run OPTIMIZE first.

## A RESTORE by another engine

Spark (`RestoreTableCommand`) and `deltalake` (`restore.rs`) both read a version, check that the files to add exist, and then commit only the next version. Neither retries after a conflict. So
any commit fences a RESTORE that has begun, and a missing file fences one that has not. We read that in their sources. The tests imitate it, and run neither engine.

| Option | Outcome |
|---|---|
| Look at the log more often | The RESTORE may commit at any time after the last look |
| Commit, and then delete | A RESTORE can begin and commit between the two |
| Delete, and then commit | A RESTORE can commit between the two. One that is slower now fails. **Chosen for S3** |
| **Set aside, commit, read the log, and then delete or put back** | **Chosen for local folders** |

The last is safe. A RESTORE that read the log before the commit either precedes it, so that its files are put back, or fails. One that read it later checks after the files were set aside, and fails.
Each VACUUM deletes only what has its own tag, so a second VACUUM cannot void that order. Readers of a restored version may miss files until they are put back. After a kill, the next VACUUM does that.

**In S3 the race stays, for as long as the deletions take.** A deletion there cannot depend on another object, so whichever of the deletion and the commit comes second leaves a gap. Only a copy makes
it reversible. That would write every expired byte again, and fails for archived objects and for those over 5 GB. We did not build it. VACUUM instead fails if it finds that it has deleted a restored file. The version before
that RESTORE is whole, and within the retention.

Spark does not check the files of deletion vectors, or any file under `ignoreMissingFiles`. Such a RESTORE breaks the table however long after any VACUUM it comes.
