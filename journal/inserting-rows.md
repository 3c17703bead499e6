# INSERT INTO: adding files to a table's version

**The problem.** A cluster table could only be replaced. A team that adds one day each night had to rewrite all earlier days,
or keep a table for each. The catalog assumed that a version never gains files, and that a file belongs to one version:
repair, replica moves and garbage collection all address a file as a version and a position.

None of the options was measured. They were compared by reading what each would have to change.

| Option | Outcome |
|---|---|
| Rewrite the table, as `CREATE OR REPLACE ... UNION ALL` would | Rejected. The cost grows with the table, and of two concurrent inserts one is lost |
| A new version that lists the old files too | Rejected. A file would have two lists of holders, which repair would let drift apart |
| A new version that takes the files over, and leaves the old one as a view of its first part | Sound, but leases, pinned jobs and moves under way must all follow the renaming |
| **Add the files to the end of the current version** | Chosen. Every position stays valid, so repair, moves and leases did not change |

A save now has a mode: replace, create, or append to a given version. The catalog checks it in the log entry that
commits the save, because a check by the leader could be overtaken by another entry. If the check fails, that same entry
ends the job as failed, and its files are collected as those of any failed job.

**What it costs.** A version no longer identifies a table's rows.

- A reader is safe, because it gets its list of files when it opens the table. But the leader used to list a job's
  input files itself, when it accepted the job. Two jobs of one statement could then have seen different rows. So the client
  now sends the list whenever a statement has more than one job, or reads tables itself.
- The fingerprint of a request has the version of its input table. So a request id that is used again after an insert
  into its input returns the first job, where after a replacement it is refused. That is a known gap.

**Three outputs from one scan.** A job with three destinations would have needed three sets of result files in the
scheduler and in the commit. The rollup's result is small beside its input, so a script saves it once and then divides it,
and `--partition-by` gives three folders. The price is that the three tables do not appear in one commit.
