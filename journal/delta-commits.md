# Committing to a Delta table, once

**The problem.** A rerun of some days must replace them all at once, in S3 too, and a scheduler must be able to repeat the command
after any failure. A folder can offer neither. A repeated append would count a day twice.

| Question | Options | Choice |
|---|---|---|
| Who builds the commit | Our own JSON; `deltalake`; `delta_kernel` | The kernel, which reading needs anyway. Our own JSON would be short, but would ignore the writer features that a table demands. `deltalake` brings a second Arrow |
| Where the files go | The table's own `day=…` folders; a new folder for each export | A new folder. The export is then the ordinary one, with its staging and its fencing, and a failed one is removed without listing the table |
| How a retry is recognized | The cluster's memory of the request id; a `txn` action in the table | The `txn` action. It commits together with the files, and a new cluster can read it |
| What a conflict means | Fail, as Spark does if its partitions were touched; build the commit again | Build it again. What is written does not depend on the table's rows, so committing later is a valid serial order |

A `txn` action has an id and one number. The id names the job. The number holds 31 bits of each of the request's two digests, so that
a request id which is reused for other SQL or input is refused, instead of being skipped as a retry.

**A lost response looks like a conflict.** The S3 client repeats the put, and the store refuses it because of the first one. The writer
then finds its own transaction id in the new snapshot, and cannot tell whether its own files or those of a concurrent retry were
committed. So it removes its files only if it has sent no put at all. Otherwise they stay, at worst for `VACUUM`.

**What failed.** The test of eight writers that create one table at once found a race on its first run. The kernel checks that the table
does not exist while it builds a create, and reports a table that has just appeared as an error, not as a conflict.

**Left out.** The log gets no minimum and maximum for each file, so other engines prune these files only by partition, and by their Parquet
statistics once opened.

**Checked** in CI by reading the tables with `deltalake` and with Tidewater. Once, by hand, Spark 4.1 in the time zone of Oslo read the right rows
after partitions by timestamp and by string were replaced, both in a table that Tidewater had created and in one of Spark's with deletion vectors.

## Checkpoints

At first none were written. A statement replays the log about five times, so its cost grew with every commit. These are single runs on a busy machine, for a local table of 1,000 commits.
In S3 each file that is opened would be a request.

| Statement | Files of the log opened | With a checkpoint | Seconds | With a checkpoint |
|---|---|---|---|---|
| `SELECT` of one row | 5,005 | 41 | 2.8 | 0.24 |
| `INSERT` | 5,011 | 28 | 2.2 | 0.21 |
| `DELETE` | 6,020 | 87 | 3.5 | 0.50 |

The machine was less busy for the second column of seconds, so trust the counts.

A commit now writes one once 100 have passed without, and ignores a failure. The kernel's one call for this needs a multi-threaded executor and may use a multipart upload, which `--allow-path` does not permit,
so we encode its rows and put the file. The snapshot is read again first. The commit's own has a protocol without the unused features, and a checkpoint of that would have changed the table's protocol for good.
Spark 4.1 read our classic and V2 checkpoints once the commits before them had been deleted.
The kernel refuses the true protocol of such a table, as for writer versions 3 to 6, so those tables get their checkpoints only from the engine that made them.
