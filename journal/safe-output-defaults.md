# Four outputs that are refused unless the user chooses them

**Problem.** Four known bugs lost rows or gave wrong answers under default settings, and each had been answered with a note in the manual.
Three have no fix that suits everybody, as their own entries show. So the default is now a refusal, which names the safe way and the explicit one.

| Bug | What happened | What is refused | The explicit way |
|---|---|---|---|
| 1521 | `--replace-partitions` erased a Delta table without partitions | That flag for such a table, new or old | `INSERT OVERWRITE` |
| [706](bugs/other-reader-misses-a-swapped-partition.md) | Another engine missed a swapped partition | Creating an output with that flag and no format | `--output-format parquet` |
| [140](bugs/slow-export-to-a-removed-folder.md) | A killed client's upload completed in the next job's folder | A plain export to a store that does not list a probe upload | `TIDEWATER_S3_ALLOW_UNLISTED_UPLOADS=true` |
| [1332](bugs/1332-inserted-rows-survive-a-legacy-overwrite.md) | An old Spark's overwrite kept inserted rows | A new partition time beside times without an offset | `partition_times=local` or `utc` |

The options below were reasoned about. Only the chosen ones were built.

## Tables without partitions

Creating such a table with the flag loses nothing, but the same command would be refused on the second night, so it is refused on the first.
The check is in the layout, not where the output is opened, because an earlier statement of a script may create the table. A request that has committed already still exits with 0.

## New outputs

Creating a Delta table by default would break, without a word, a reader that globs `day=*`: it would find nothing. A refusal costs one flag.
An empty folder counts as new. One that has only receipts of plain exports counts as existing, so `rm -r out/*` and a refill work as before.
An emptied Delta table counts as new, since the same command would otherwise turn it into a plain folder.
`job wait` needs no new stored field: a statement that recorded a replacement, and no Delta table, had either stated plain files or found them.

## Stores that list no uploads

Refusing status 501 would miss a store that answers with an empty list, as one does that takes the prefix for a whole key. So the client starts an upload in the folder,
looks for it in the same listing that would find an orphan, and aborts it. That is two more requests for each check of a plain output, and none for a Delta table.

Recording every upload's id outside the folder would need no listing. But it needs rights outside the output, and whoever removes the parent removes the record too.

The switch is a variable, because it describes the store, as the `AWS_…` variables do, and so serves `run`, `job wait`, `table get` and Python alike.
It gains plain exports on such stores. Tests on `s3s-fs` set it. The benchmarks' server and that of `output.py` list uploads, so they run with the default.

## Partition times

Taking `writer_zone` as the choice of local times would have passed the old cases of both 1089 and 1332, whose readers are in the writer's zone.
But a reader in another zone, which gets inserted instants right today, would then move them. So the spelling is an option of its own.

A file that is only rewritten keeps its spelling and needs no option, and nor does an overwrite that leaves no local time. `--output` takes no options, so it is refused.
That replaces the narrower rule that refused a replacement within 18 hours of a local time. The check reads the table's list of files once more,
and only for a commit that adds a time to a table that is partitioned by instants.

**What stays.** A table with no local times, such as an empty or a converted one, does not show that an old Spark will write to it.
