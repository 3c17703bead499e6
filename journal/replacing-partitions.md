# Replacing partitions through one intent record

## The problem

Release 0.2.1 let a statement replace partitions of the plain folder that it read. To make that safe it compared change times, moved late files back,
undid swaps, and kept a killed client's result for its retry. `client/src/output` grew to 4,454 lines, and `replace_under` interleaved four recovery
protocols. These faults remained, and each was reproduced with real processes:

- Another program's change between the last check and the swap was lost (bug 245).
- A killed rewrite could stay half done (342), and its staging folder could never be removed (377). Repeating it without a request id added 2 to one day and 1 to the other.
- After a kill between two swaps, Tidewater read a total of 45 where the old and the new were both 30. With no kill, 1 of 111 concurrent reads saw part of an export.
- A forgotten alias dropped a column from one day, and the sum became 10 instead of 30.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Keep patching the rewrite | A file system has no conditional swap, so bug 245 cannot be closed |
| Replace one partition for each command | It is atomic, but reruns of several days are the main use |
| Link all files into a new root, and exchange the root | It is atomic for a reader that lists in an instant, but costs a link for each file of the table, and loses what others write to any partition |
| Stage inside the table, so that the record holds its own files | DuckDB's `**` and Polars read hidden files, and would count the rows twice |
| Refuse the rewrite, and roll every other replacement forward from one record | Chosen |

Once the result never depends on the folder, the staged files are never the only copy of any rows, and repeating a command is always right.
That is what lets the undo, the late files and the change times go.

## Decisions within it

**The record states contents, not steps.** An exchange made twice undoes itself, so recovery must know which side has the new files. Inode numbers
do not survive a copy, and a mark in each partition would need its own clean-up. The record instead names each new file with its checksum, and recovery swaps a
staged partition only if it holds exactly those. The same test refuses a staged file that is damaged or gone.

**Lost staged files leave the folder refused.** A replacement that has all the missing partitions takes the record's place in one exchange, and inherits its receipt.
Letting any export clear the record would make the half-replaced days readable the next night.

**Without undo, a swap must not fail for a lasting reason.** Rights, sticky bits, mount points and overlay layers can each stop one. Rather than copy those rules,
the client renames each old partition onto its staged replacement. That must fail, as the target has files, but the kernel reports every other obstacle first.
It was seen to catch a bind mount and a lower layer of an overlay. It runs after the job, because only the result says which partitions are replaced.

**Readers validate, and take no lock.** A shared lock would let a paused reader stop the nightly export. Each replacement adds a receipt before it removes its record,
so a listing is whole if the receipts are the same before and after it, and there is no record. The record has a fixed name, because a listing of a
large folder can miss both a name that is removed and one that is added meanwhile, and a lookup cannot.

**A store without `ListMultipartUploads` is still accepted.** A client that is denied the call is refused, which closes bug 140 wherever there is a permission to grant.
But `s3s-fs` answers 501, and refusing that would leave the users of such stores with no plain export. It is now an assumption of the promises.

## Results

`client/src/output` has about 3,900 lines, with a new check of columns among them. The estimate of 1,500 fewer lines was wrong: the receipts of late retries and emptied folders,
which are documented promises, and the S3 protocol are most of what remains.

The best of seven runs on 2,000 partitions in tmpfs, on an overloaded machine. The new build had debug assertions and little optimization, so the differences overstate the cost.

| | 0.2.1 | New |
|---|---|---|
| Replace all partitions | 0.86 s | 1.11 s |
| List the folder and read its footers | 0.19 s | 0.35 s |

A folder without receipts, as any other program's is, is listed only once.

## What went wrong

The first recovery counted all entries of a staged partition, so the hidden mark of a rerun made it look damaged. The record of an empty result named no staging folder,
and could not be read back. A sweep of kills and I/O errors over every `fsync` and `renameat2` passed with both, because it had neither kind of job. Rereading found them.

**What counts as reading the folder.** We first compared only the resolved folders of the input's files with the output. That missed a link to one file of the output, and a partition that is a link, which resolves to
a place outside it. Now the folder of every link on the way to a file counts, and that of its target. This costs one `lstat` for each listed file, which we have not timed. Reading the target of a linked partition by its own path
is allowed, because a replacement leaves that target alone. So is reading a hidden folder in the root, such as `_incoming`, but not one inside a partition, which is swapped away with it.
