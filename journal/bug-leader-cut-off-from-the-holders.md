# A job fails while the leader alone is cut off from a file's holders

Bug 231, which is open. It was found by [the history checker](promise-checks.md) with seed 270908. 0.2.0 has it too.

**How it showed.** The leader of 15 workers lost its links to six of them for a minute. Every worker ran, and the other 14 reached each other. Six jobs failed, each after
22 to 28 s: "no replica of file … could be read". Nothing was lost, and no answer was wrong. That breaks promises 4.1 and 1.8.

**Cause.** The leader still had a majority, so it stayed, and declared the six dead. Every worker then fails its calls to them without sending them.
[Bug 174](bug-read-skipped-a-living-holder.md) changed that only for clients. A leader [gives way](bug-leader-behind-a-bad-link.md) if deaths are refuted or most workers are late, and a clean cut causes neither.
With three replicas it takes seven workers, because the leader needs a majority without the holders.

**Fix.** None has been tried. Tasks could ask holders that are shown as down, as a client does. Or a leader could give way when other workers hear those that it does not.
The query succeeds once that leader is killed, stopped or restarted.

**Test.** `a_job_reads_from_holders_that_only_the_leader_cannot_reach` in `tools/reproductions/history_cases.py`. It is listed as racy, because any change of leader ends the bug.
