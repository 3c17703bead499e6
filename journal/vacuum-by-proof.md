# VACUUM deletes only by proof

**Problem.** [The first VACUUM](vacuum.md) deleted every old file that it could not show to be needed, as Spark's does. Testers lost data to that in four ways: files that were there before the table, files that
were moved in, the files of another entry of the table, and those of a slow write. Each suggested fix was one more exception. So the burden is now reversed: a file stays unless it is shown to be this table's.

The options below were reasoned about. Only the chosen ones were built.

## Whose file is it?

| Evidence for an unlisted file | Outcome |
|---|---|
| It is older than three days, and younger than the table | A move or `rsync -a` keeps any time |
| Its status change time | S3 has none, and a backup tool that touches files would stop every clean-up |
| It is in a folder named `tidewater-…` | So are the files of a dropped or renamed table in the same place, and those that a user moves in from another |
| A record of each write, before it begins | One more durable write for each statement, and one more thing to clean up |
| **Its name has a hash of the table's id** | Chosen. It costs no request, and moves with the table |

We first appended twelve digits to the folder's name. The S3 server of our tests then failed a partitioned insert, since it takes only keys of about 131 bytes. The name now has its old length, in base 36:
56 random bits and 25 of the hash. A manifest has the hash in the last group of its UUID.

A creation chooses the table's id before it names its files. What a failed one leaves has another id, so it is reported and stays.

## Two entries of one table

`register_table` gives a table a second entry with the same UUID and folder. Its commits show only as metadata files outside our log, and so do commits that lost a race.

| Option | Outcome |
|---|---|
| Refuse if there is any such file | One lost race would end all clean-up |
| Keep whatever any such file names | Each lost race would keep a whole version for ever, so nothing would be erased on a busy table |
| Ask the catalog for other entries | They may be in another catalog. [It was added for the namespace](bugs/2750-second-entries-and-pruned-metadata.md) |
| **Keep it if the line has two commits, or a data file that exists and that we never named** | Chosen. A loser commits its files again, or removes them |

If a file was built on our current version, VACUUM commits nothing. Its own expiry would make that file look like a loser on the next night.

This misses a second entry outside the namespace that has no commit of its own, or only one without new files, once ours has moved on. Nothing in the folder tells that from a lost race.

## A RESTORE by another engine

| Option | Outcome |
|---|---|
| Delete the expired commits first, so that no engine can load those versions | It needs no copies, and would also stop Spark under `ignoreMissingFiles`. But it breaks `delta.logRetentionDuration`, the history, and any stream that is a week behind |
| Undo delete markers | Only in versioned buckets |
| **Copy the file aside, as a rename does on a disk** | Chosen. The copy is the store's work, and lives for seconds |

A copy is not atomic, and a deletion that has timed out may still arrive. So in S3 a file that is put back keeps its copy until it expires again.

For readers after a kill, we wanted a sign that costs no request. The log has VACUUM START, but a checkpoint hides it, and its transaction takes a second replay. A listing of one small folder is cheaper.
The tag there names a version, so the reader looks only for files that were added since.
