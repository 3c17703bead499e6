# A retry without a cluster undoes a correction after empty folders are deleted

Bug 3901, **open.** An independent model found it admitted in the manual, and it was then reproduced.

**How it shows.** Two requests without `--cluster` replace the same partition of a plain folder. `find out -type d -empty -delete` runs. A repeat of the first exits with 0, and has replaced the second's rows.
With `--cluster` it exits with 4 and writes nothing.

**Cause.** Receipts are empty folders. Without them and without a cluster, nothing tells the repeat from a first attempt, which must replace the partition.

**What was tried.** A receipt survives that command only if it holds something. Each of these was put into one, and the folder was read:

| The receipt holds | DuckDB, of `out/**` or `out/*/*` | Polars | pyarrow and Tidewater |
|---|---|---|---|
| Nothing | Reads it | Reads it | Read it |
| A hidden empty file | **Fails** | Reads it | Read it |
| A dangling link, or one to itself | Reads it | **Fails** | Read it |
| A named pipe | Reads it | Reads it | Read it |

The first two would break every such reader of every output, to guard against a clean-up that the manual forbids. A named pipe was not built into the product:
a program that opens every entry hangs on it, some file systems cannot make one, and `rsync -r` skips it.

**No check of what is stored can tell.** We compared the folder after the two requests and the clean-up with one that a single export without an id had made of the second's rows. The paths, the bytes
and the extended attributes were the same: a file's name has no job in it, and the tally of past partitions counts additions, and no replacements. A first request must replace that second folder's partition.
So a refusal would also hit the first replacement with an id in every exported folder.

**The fix needs a new format.** An extended attribute of the folder would count its receipts, and be raised before each is made. A request without a cluster that finds fewer would be refused any partition that the folder has had.
It was not built, since 0.4.1 starts no further change of formats.

**Test.** `a_retry_without_a_cluster_spares_a_correction_after_empty_folders_are_deleted` in `tools/reproductions/retry_limits.py` is expected to fail.
