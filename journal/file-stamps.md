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
which 0.2.1 did not. So every row of the table now also accepts a new change time on the same inode if the mode, the owner or the number of links is new too. Three rules keep that narrow:

- The creation time must be the same, where the file system has one. ext4 gives a deleted file's inode number to the next file, which may have another mode.
- An open file is compared with its last check, so a link excuses one step of the change time, and no later write.
- The owner counts only with the client's mounts. Under a mapping of user ids it would always differ, and excuse every write.

This lets through a write in place that keeps the size and puts the modification time back, if the file's mode, owner or links change as well between two checks. `cp -p` over an existing file of another mode does both at once.
A mount that shows another mode than the client's hides such a write until the file is open. `rsync -a` without `--inplace`, and `mv`, make a new inode and are caught.
In the other direction, a change that leaves no trace still fails a job with a request id: `chmod` to the same mode, a new extended attribute, or one link added and another removed. So does any change to a worker's own copy.
`stat` cannot tell those from a write. The exact alternatives are to hash every byte in the client, which reads the input twice, or to let the cluster list the files and plan again under the same id, which it cannot do without the client. We built neither.

**Options that were reasoned about and dropped.**

- *The inode and the change time everywhere.* Every cluster whose machines each have a copy would fail.
- *Only "the change time is older than the listing".* Switching a link `current`, or renaming a folder, brings in an old file. File times also come from a clock that lags by
  up to a tick, so a write just after the listing would pass. Hence the exact rule where the mounts are the same, and the check of the path elsewhere.
- *Taking the same inode number for the same file.* Machines made from one image give their copies the same numbers, with different change times.
- *The time at which a worker first hears of the job, by its own clock.* It needs no synchronized clocks, but a worker that restarts or joins would accept whatever was
  replaced before then, and so would every worker while a job waits in the queue.

**What is left.** On another machine, a replacement within the clocks' difference of the listing passes. So does an old folder that is renamed into place there and then gets a new entry.
A statement with a request id is not planned again, because the id keeps its job's outcome. The files of lake tables have no stamp, since their formats never rewrite one.

**Measured.** Two workers read 8 million rows in 20 files. Before a new mode was accepted, `chmod -R` during the job cost one restart, and the answer was right. With the workers in a mount namespace in which a
`cp -a` copy covered the input, the job succeeded. It failed when those copies were replaced during it by files of the same size and time.

**Cost.** A stamp has 32 bytes in memory. Its two shared fields pack to nothing, and it comes first in an entry because a list stores each entry as its differences from the last, by
position. We estimate 11 more bytes for each file of a list. The client no longer reads 64 MiB of a table, nor a task 64 KiB of a file. A request's fingerprint leaves the stamp out, so the markers
of 0.2.1's exports still match. An object in an explicit list had no version at all if the list gave its size. The client now looks up its ETag, with one page of a listing for up to 1,000 objects.
