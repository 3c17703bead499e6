# Faults in the new VACUUM, DROP and REPLACE

Bugs 2758, 2759 and 2761 to 2763, found by an independent model tester of the fixes. Each came with [this change](../vacuum-by-proof.md) or those beside it.

| How it showed | Cause | Fix |
|---|---|---|
| A user's copy of a write's folder, elsewhere in the table, was deleted | The hashed name counted at any depth, and with any suffix | It counts only as it is, and where Tidewater writes it |
| With two VACUUMs and a RESTORE in S3, a restored file was gone | A copy that got 404 counted as made, and the original was deleted after the other VACUUM had put it back | Only a file whose copy was confirmed is deleted |
| After a failure in S3, the repetition kept the expired files | Putting a file back renews its time, and a young file may have an expired one's name | An expired file that has a copy of its size set aside is judged by the log alone |
| TRUNCATE dropped a table that another engine had filled after a DROP | The commits that added its files had been cleaned away | A later removal shows use too |
| RESTORE could not undo a replacement that retyped a column and partitioned by it | The column got a new id, which the old schema's column of that name clashes with | It keeps its id unless the table has a branch |

**Test.** The cases of these bugs in `tools/reproductions/vacuum.py` and `lake_definitions.py`.

**Cost.** None. Beside a branch, such a replacement still cannot be undone by RESTORE.
