# Late retries of writes

The catalog kept the last 8,192 request ids. A retry after that looked like a new request, so an INSERT ran twice. Reads with request ids were enough to push it out.

A request id is any text, and carries no time. So bounded memory cannot tell every old id from every new one, and the choice is only which mistake to make.
These options were reasoned about, and the last was built.

| Option | Why not, or what it costs |
|---|---|
| A second queue of 8,192 for writes | About 1 MiB more in every worker, and write 8,193 brings the fault back |
| Refuse an id that sorts before the greatest forgotten one | Exact for dates, but it soon refuses nearly every UUID |
| Keep the ids with their table | They grow without bound, and a compaction or a drop would have to carry them over |
| Keep 1,024 older writes whole, and a Bloom filter of the rest | **Chosen.** It never repeats a write, and rarely refuses a new id |

Only successful saves leave the first queue for the second, so reads can never push out a write. A failed save published nothing, and may run again.
Outcomes that 0.2 recorded do not say whether they saved, so they count as writes.

The filter sets 10 bits for each id. It is allocated when first needed, and takes an eighth of the catalog's budget, up to 4 MiB. By the usual formula:

| Smallest worker | Filter | Saves until 1 new id in 10,000 is refused | Until 1 in 100 |
|---|---|---|---|
| 64 MiB | 341 KiB | 140,000 | 280,000 |
| 768 MiB or more | 4 MiB | 1.7 million | 3.4 million |

A unit test checks the first rate. The filter never empties, so a cluster that saves with a request id every minute reaches 1 in 100 after six years.
Before then, the ids should move out of the catalog into a stored file.

The labels and file times in the rest of this entry have since been replaced by [a compare-and-swap](late-deliveries.md).

**A label is tied to its files (bug 1500).** A correction that was exported elsewhere and moved into a partition took on that partition's older label, so a
late retry erased it. A second attribute now holds a digest of the files' names and sizes. Inside the label, it would keep 0.3.1 from parsing that. If the digest
is missing or differs, both the label and the files' times must allow the replacement. Ignoring such a label would forget that a later job came.

That first fix still lost two corrections: a file that was made *before* the job and moved in after it, and one with the old file's name and size. The wrong
guess was that a modification time says when a file came. `mv`, `cp -p` and `rsync -a` keep it. Now:

- Without a current label, a file counts from its change time or its partition folder's, which no tool can keep.
- The digest also covers the files' modification times and the partition's place, so a labelled folder from another output does not vouch for itself.
  Change times are left out of it, or `chmod` and `cp -al` would void every label.
- The record of a refill vouches only for files that came before it.
- A folder between the table and the partition may have been moved in too. Its change time alone would refuse 29 of a backfill's 30 days in one month. Comparing that
  with its modification time finds a move only until the next partition is written. So a replacement first records, on each such folder, its place and since when it has been there.
- We first left out the table's own folder, and let a label vouch for a partition that was moved away and back, since those rows are older than the job's.
  A model tester showed that both undo an operator's rollback. The table's folder now counts too, and a label counts only until its folder next changes.

The cost is a refusal, if `chmod` touches an unlabelled partition, or another engine writes beside it in a table of several levels, between a job and its late delivery.

## A whole table that is put back

A rollback could still be undone: by swapping a Delta table's folder, switching a link, or moving a folder away and back. The rows, their labels and the
log all move with the table, so only the path shows it. The reproduction has 13 such rollbacks, and a late delivery undid every one.

| Option | Outcome |
|---|---|
| Record the table's inode with the job | Exact for a retry. But it changes what the cluster stores, and a detached job has no output yet |
| Refuse if any folder on the path has changed since the job | It refuses nearly everything, since the delivery itself stages its files beside the table |
| Refuse if a folder and its holder have both changed | Sound, since a move changes both. Used for the table's own folder if that has no record. Above it, any two new neighbours would refuse |
| **Take a change time that differs from the modification time for a move, no later than the holder's last change** | Chosen for every folder up to the mount point. A link counts from its change time, and a copy from its birth time |

A new entry makes the two times equal again. So an export, or a statement that writes files, first records the move in the attribute that the table's folders already had.
It writes to no folder above the table unless that shows a move. Links are ignored if the job's own output resolved to the same path, as in a new container.

Wrong guesses: that a Delta table needs no record until it is next checked (a test with new neighbours was refused), and that any move after the job should refuse
(an earlier request may publish the table after it). So rows are suspect only if the path changed after both the job and their own writing.

**The cost** is a refusal after `chmod` or `chown` of such a folder, if its holder has changed too. A Delta table without a record, as on NFS without attributes, is refused if both
it and its holder have gained an entry.

**What remains.** If anything else adds or removes an entry directly in the folder that was put back, before any export comes, the trace is gone. That folder then has exactly the times of one that
never moved, so only the first option, or the third for every folder, could tell. A mount that is exchanged, a Delta log whose last commits are deleted, and a copy within S3 are not noticed either.
