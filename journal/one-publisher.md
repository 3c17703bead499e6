# One publisher for plain folders

The Spark dialect's writes exported their rows to a hidden folder, and then swapped that into place with code of their own. That second swap had no lock,
no receipts and no check of its input, and came after the cluster had been told of a success. Testers found twelve bugs in it, and four lost rows.

An overwrite is now a third mode of the export that `--output` uses. The exchange that filled an emptied folder already took the lock, carried the
receipts over, and undid itself if another program had written meanwhile. An overwrite is that exchange with another condition on the old folder.

## A partition that is named by its value

| Option | Outcome |
|---|---|
| Publish it as a replacement of partitions, through the intent record | The record names files, so it cannot say that a partition becomes empty, or that a whole subtree goes. It also stages beside the table, which needs rights to the table's parent, and fails for a table that is a mount point or on NFS |
| **Treat the partition's folder as the output, and lock the tables above it** | Chosen. It is still one exchange. It also covers `INSERT OVERWRITE DIRECTORY 't/day=1'` and `--output t/day=1`, which name a partition without saying so |

The tables above an output are the parents of the `name=value` folders at the end of its path. A write that only creates a folder takes their locks only
if they have an intent record. Its rename fails if the folder has rows, so any replacement that starts later simply comes after it.

## Readers of an interrupted replacement

| Option | Outcome |
|---|---|
| Refuse the folder until a writer comes | This was the bug |
| Read the new files from the staging folder | That folder is closed to readers on purpose, and may lie outside the workers' allowed paths |
| Undo the swaps | Once the record exists, a retry or another writer may already have gone on from it |
| **Finish the replacement** | Chosen, for a record of the reader's own user. The code is the writer's, which the planner process hands to the listing |

Our first version let a query finish any such record. That made a reader a cause of loss: an operator who had corrected an unswapped partition by hand
would have lost the correction to the next query. So the record has a digest of the old files, and a query or a clean-up goes on only if those are untouched.
We wrongly thought that a writer could go on regardless, since it had been asked to write. [It cannot](bugs/2720-replacement-finished-over-a-correction.md).

## What was left

A script may copy a folder to a table in one statement, and overwrite the folder from that table in the next. Only a statement's own input is compared, so
a file that arrives between the two is lost, as it is in Spark. That is how Spark jobs get around its refusal to overwrite an input, so it is not refused.

An overwrite now keeps the old files for 250 ms, as a replacement of partitions does, for readers that have just opened the folder. That is [most of its cost](cost-of-writes.md).
