# Recovering from the loss of a majority

**Problem.** With two workers, or three labelled `a`, `a` and `b`, "saved in 2 copies" did not survive the loss of one
machine. The files did, but the log had no majority, and no command could read them. Worse, the two `a` workers commit by
themselves, so `b` could hold every file of a confirmed table and no entry that names it. With the log writes of `b`
delayed by 0.5 s, `a_save_is_not_confirmed_while_its_log_entry_is_on_one_machine` recovered the previous version from it.

## Getting the entry to a second machine

Only the last option was built.

| Option | Verdict |
|---|---|
| Require two labels for every commit, with the group commit of `raft-rs` | While `b` is down nothing could be committed, although a majority is up |
| Write a manifest beside the files before the commit | Recovery could not tell a committed table from one whose job was cancelled |
| Have the leader hide a job's success until the entry is on two labels | A new leader cannot know which old saves were confirmed, so `job show` would hang while `b` is down |
| **The client asks for a confirmation after the save** | Chosen. Only the commands that say "saved" wait, and they can end with an honest exit code 4 |

The first guess was that it is enough for `b` to hold the publishing entry. But a worker stores the commit index only with
its next write, so even with two workers the survivor could not tell that entry from one that was never committed. The
leader therefore appends an empty barrier entry after the commit, and waits for that. Any disk that has the barrier also
has the commit index.

Where no label has half of the voters, the cluster outlives any one machine, and at first the leader appended the barrier
but answered at once. That was wrong. If every worker then stopped and the leader's disk was lost, no survivor recorded the
commit, so recovery exported the previous version and said that it had every confirmed save. Now every confirmation waits
for the barrier, which costs one more round of fsyncs. Treating an entry that two labels hold as committed was only
reasoned about: Raft can still overwrite such an entry.

The price: while `b` is down, repeating `job wait` for a save that was confirmed long ago also ends with exit code 4.

## Exporting, and not rebuilding in place

Forcing a survivor to form a new cluster would change the only copy of the data, and two sides that were merely
partitioned could both do it. An export only reads, and `table put` makes a new cluster from it.

To work across machines, an export could have had each survivor serve its files, but that needs ports and credentials in
the middle of an emergency. Instead the output holds logs and files under names that depend only on their contents, and
tables are assembled from whatever is there. Outputs can then be merged with `rsync`, in any order.

Entries beyond the highest commit index may or may not have been committed. Taking them, as an election would, could
replace a confirmed version with one whose job was reported as failed. They are exported apart, under `unconfirmed/`.

A lone worker's log has no second copy, and one flipped bit in its first record would lose every table's name. Recovery
tries each bit of a bad record until the 64-bit checksum matches. That is quadratic, so it is limited to 256 KiB.

**That repair was later removed.** No log on a real disk was ever seen with one flipped bit, and we had no measurement of how
often that happens. Disks check each sector themselves, so we expect them to lose a whole sector, which the search could not
repair. A lone worker whose first record is damaged now gets its files back without their table names, as it always did
after any larger damage.
