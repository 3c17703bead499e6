# A job fails while the leader alone is cut off from a file's holders

Bug 231, found by [the history checker](../promise-checks.md) with seed 270908. 0.2.0 has it too.

**How it showed.** The leader of 15 workers lost its links to six of them for a minute. Every worker ran, and the other 14 reached each other. Six jobs failed, each after
22 to 28 s: "no replica of file … could be read". Nothing was lost, and no answer was wrong. That breaks promises 4.1 and 1.8.

**Cause.** The leader still had a majority, so it stayed, and declared the six dead. Every worker then failed its calls to them without sending them.
[Bug 174](read-skipped-a-living-holder.md) changed that only for clients. A leader [gives way](leader-behind-a-bad-link.md) if deaths are refuted or most workers are late, and a clean cut causes neither.
With three replicas it takes seven workers, because the leader needs a majority without the holders.

**Fix.** When no live holder serves a range of a stored file, a task asks the file's holders that are shown as down, as a client does. They have 2 s to answer an empty read,
and the range is read only from one that has. Such a file never changes and has checksums, so any replica will do. A task on the leader still fails, and is retried elsewhere.

Unlike a client, a task asks only the file's listed holders, so other workers that are down cost nothing. A worker's tasks share their connections to these holders, because
two new ones for each range could use up its ports. They are dropped every 10 s. Shuffle runs, uploads, repair, liveness and consensus are unchanged.

**Test.** `a_job_reads_from_holders_that_only_the_leader_cannot_reach` in `tools/reproductions/replicas.py`, and
`a_task_reads_from_the_holders_that_are_marked_dead_and_from_no_other_such_worker` in `crates/data/storage/tests/replicas.rs`.

**Cost.** A job whose file nobody can serve still fails after 24 tries. But if a holder hangs or drops packets, each try takes 2.3 s longer, and has its slot meanwhile:
a job of one task failed after 75 s, and not 21 s, and one of 104 tasks on four workers after 127 to 148 s, and not 38 s. Beside twelve such jobs, a query of 0.3 s took up to 4 s.
A holder that refuses connections adds no wait. One that hangs just after it has answered costs the usual timeout of a transfer.
A cancelled task frees its slot at once, as before, while its read ends on another thread. During the cut, a job pays for the tries on the leader: one of 354 MiB on seven workers took 4 s, and not 1 s.
