# Late deliveries as a compare-and-swap

A retry or `job wait` must not put old rows over newer ones. Three rounds had judged that by [labels and file times](late-retries.md), and each left holes: a
deleted partition has no time, an exchanged mount changes none, and `chmod` looks like a move. The question was wrong. Nobody needs to know how old the rows are,
only whether they are the ones that the request saw.

## The baseline

Before its first job, a request that replaces partitions notes its output's state. A late delivery compares the partitions that it would replace, under the
folder's lock or within the Delta commit.

**A plain folder** has 8 bytes for each partition, since it is not yet known which the result will have.

| What identifies a file | Outcome |
|---|---|
| Name and size | Misses a correction of the same size that is copied over the file |
| Also the change time | Catches everything, and is refused after `chmod -R` |
| All of its bytes | Exact, but reads the whole table before every job |
| **Name, size, inode and birth time, and the bytes up to 64 KiB or else the modification time** | Chosen. Times are only compared for equality. `touch` of a large file causes a refusal, and writing it in place with the same size and time is missed |

| Where the state is kept | Outcome |
|---|---|
| One digest in the request's record | Any other partition would conflict |
| A sketch that decodes the difference | 1 KiB decodes about 20 changed partitions, which a backfill exceeds |
| A file beside the output | A failed job would leave it behind |
| **With the job's result, and a shorter copy in the record** | Chosen. The first serves jobs without a request id, and clusters that are not finalized. The second serves a request that dies before its last job, or passes to another job |

Beyond its bound, the state drops bits of the partitions' keys and adds their digests, which can only cause refusals.

**A Delta table** has its id, its version and a digest of that version's commit. The digest is needed because deleting the last commits frees their numbers. Comparing
live files would be simpler, but a RESTORE brings back exactly the files that the request saw, so the commits in between are read.

**Without a baseline,** as for a detached job, nothing is replaced. We considered keeping the labels for this case, since they order one cluster's jobs without a clock. But a label moves
with its folder, so it proves the age of the rows and not that of the rollback which put them there. Refusing every existing output would have stopped detached backfills of new days.
So a partition may be added if the output never had it. Delta's log shows that. A plain folder keeps a Bloom filter in an attribute, which does not learn of a partition that another
program adds and deletes between two exports.

## The ticket

A compare-and-swap alone publishes twice: if the request publishes and the operator removes that, the output is again what the request first saw, and the receipt has gone with it. So the cluster
records which staged files may be published, and the publishing rename uses them up.

| How a retry finishes | Outcome |
|---|---|
| Publish the earlier attempt's files | It needs their list, layout and checksums on disk, and a replacement's preparation that can be resumed at any step |
| **Revoke those files with one rename, stage the job's stored result again, and move the ticket** | Chosen. Finding them proves that nothing was published, and the rest is the ordinary path. It writes the rows twice, and needs the result, which the cluster keeps for a retry anyway |

An exchange leaves the old folder under the staged one's name, so the ticket has the inode. A Delta commit uses nothing up, but its transaction id keeps two attempts from both committing to one log,
so there it suffices that the table still has the earlier attempt's folder. In S3 that is `_STARTED`. A Delta commit is made twice only if its client dies before its receipt, and
that very commit is then deleted from the log by hand.

Wrong guesses:

- That the permit is best asked for under the lock, after all checks. `job cancel` is documented to come too late once a client waits for the lock. So the intent record is now written into the very folder that the ticket names.
- That a revoked folder cannot be published. Creating a receipt in it makes a new folder of that name, so the inode is checked again just before the rename.
- That a folder without rows which has an intent record was emptied by hand. It may be a first replacement that was killed before its first swap. Refills had hidden that, since the retry simply wrote again.

## What it costs

- An emptied output needs new request ids. The order of refills, which took a receipt's number, a mark in each partition and a search of Delta's log, is gone with them.
- A late delivery no longer keeps a later job's partitions and writes the others. It writes all or nothing, so of two killed requests for one partition only the first to be retried succeeds.
- A detached job replaces no partition of a table that it has not read.
- A replacement on a standing cluster lists its output before the job, and reads its small files. With a request id it makes one more entry in the log.
- Publishing takes one more rename and two more syncs.
