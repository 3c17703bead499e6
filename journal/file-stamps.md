# Telling a local file from its replacement

**The problem.** A plan identified a local file by its path, size and modification time. `cp -p`, `rsync -a` and reproducible builds keep all three, so a job could
mix two versions of a file. [Release 0.2.1](bugs/file-replaced-with-the-same-time.md) hashed 64 KiB of up to 1,024 files. That missed the middle of a file, every other
file, and a write while a task had the file open. Its entry proved that no check is exact, but assumed that `chmod` must never disturb a job. It only must not cost the answer.

**The choice.** Each listed file carries a stamp: its inode, its change time, the time of the listing, and a hash of the client's kernel, mount namespace and root.

| The reader | Accepts |
|---|---|
| Has the client's mounts | Only the same inode and change time. No clock is compared |
| Has other mounts | That, or a file whose change time is the same or older than the listing, if no link in its path is new and no folder in it looks renamed |
| Has the file open | Only the change time that it saw when it opened it, checked after each read by the `fstat` that was already there |

If only the change time differs, the statement is planned again, by the mechanism that restarts it after a lost intermediate result. A replaced file fails the job, as one
with a new size always has.

**Our wrong guess: that a restart is enough.** A statement with a request id, or a detached one, cannot be planned again, and nightly jobs are of that kind. A backup by `cp -al` failed them for good,
which 0.2.1 did not. So release 0.3.0 also accepted a new change time on the same inode if the mode, the owner or the number of links was new too.

**Our second wrong guess: that this was narrow enough.** `cp -p` over a file of another mode [changes the bytes and the mode at once](bugs/cp-p-with-another-mode.md), and `stat` cannot tell that from `chmod`.
Now only the bytes excuse a change time. For a statement that may be unable to restart, the client hashes up to 1 GiB of input, and a worker compares a touched file with that digest.
[A larger job of that kind fails](bugs/touched-input-spent-a-request-id.md).

**Options that were reasoned about and dropped.**

- *The inode and the change time everywhere.* Every cluster whose machines each have a copy would fail.
- *Only "the change time is older than the listing".* Switching a link `current`, or renaming a folder, brings in an old file. File times also come from a clock that lags by
  up to a tick, so a write just after the listing would pass. Hence the exact rule where the mounts are the same, and the check of the path elsewhere.
- *Taking the same inode number for the same file.* Machines made from one image give their copies the same numbers, with different change times.
- *The time at which a worker first hears of the job, by its own clock.* It needs no synchronized clocks, but a worker that restarts or joins would accept whatever was
  replaced before then, and so would every worker while a job waits in the queue.

**What is left.** On another machine, a replacement within the clocks' difference of the listing passes, [unless the reader had begun the job](#a-client-whose-clock-is-ahead).
A statement with a request id is not planned again, because the id keeps its job's outcome. The files of lake tables have no stamp, since their formats never rewrite one.

**Measured.** Two workers read 8 million rows in 20 files. Before a new mode was accepted, `chmod -R` during the job cost one restart, and the answer was right. With the workers in a mount namespace in which a
`cp -a` copy covered the input, the job succeeded. It failed when those copies were replaced during it by files of the same size and time.

**Cost.** A stamp has 40 bytes in memory. Its two shared fields pack to nothing, and it comes first in an entry because a list stores each entry as its differences from the last, by
position. We estimate 11 more bytes for each file of a list. The client no longer reads 64 MiB of a table, nor a task 64 KiB of a file. A request's fingerprint leaves the stamp out, so the markers
of 0.2.1's exports still match. An object in an explicit list had no version at all if the list gave its size. The client now looks up its ETag, with one page of a listing for up to 1,000 objects.

## A client whose clock is ahead

This is the rest of bug 165. A worker on another machine accepts a copy that is older than the listing, so a client whose clock is an hour ahead let a replacement pass for an hour.

**The fix.** A process cannot hear of a listing before it has happened. So if the listing's time is still in its future, it remembers the time at which it first heard of it, and uses that. We had dropped this rule above, as a
replacement for the client's time. Beside that time it can only be stricter, and needs no message. The test is `a_process_reads_one_version_of_a_copy_although_the_clients_clock_is_ahead` in `file_stamp.rs`.
It calls the check itself: no cluster with differing clocks was run.

**What stays, and why.** A copy can still be replaced after the listing and before an executor's first task, if both fall within the clocks' difference. Take two histories: in one the copy was made just before the listing, and in the other it was
replaced just after, and the clock is that much further behind. The executor sees the same stamp, the same `stat` and the same time in both. The first must be accepted, since copying input and then running a job is ordinary use. Only
the bytes differ, and comparing those means that the client reads the whole input first. Stamps in the tasks' reports, which had been suggested, would add only the case of two executors on one machine. That was not built.

## The exact rules

The manual of 0.4.0 leaves out these details.

A change of only `ctime` restarts a statement. If a job has a request id or is detached, and reads at most 1 GiB in 10,000 local files, the client
hashes them first, and a file with the same bytes counts as unchanged. A larger job restarts under the same request id, but fails if it is detached.
