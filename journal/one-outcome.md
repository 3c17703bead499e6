# One outcome for each request id

The queues described here have since become [one record for each id](one-record.md).

## The problem

Exit code 1 tells a script to use a new request id. If an attempt with the old id then publishes, the rows count twice. Release 0.3.1 had three
holes of that kind, all found by testers with paused clients:

| Bug | The attempt that published | Why nothing stopped it |
|---|---|---|
| 1340 | A twin that first reached the next leader | A failure revoked the attempts that were *launched* before it, and two leaders' clocks cannot be compared |
| 1425, 1501 | A paused exporter, after a retry's export had failed | Exports asked nobody before they published |
| 1501 | The same, after `job cancel` | The job had succeeded, so there was nothing to cancel |

Bug 1345 was the same design seen from the other side: a retry that waited under `flock` looked older than the failure, and was refused.

The cause is that exit code 1 meant two things, "repeat the command" and "use a new id". So the cluster had to tell a retry from a twin, and they differ only in
when their processes began.

## Options

1. **A clock that passes between leaders.** It fixes 1340 alone, and keeps 1345. Not built.
2. **Every failure exits with 4.** It is safe and needs no state, but a script could never take a new id, and `job cancel` would promise nothing. It is what a
   cluster does until its upgrade is finalized, and what a command without a cluster does.
3. **Every failure closes the id.** One expired key at the end of an export would throw away a night's job.
4. **Close the id, or exit with 4.** Chosen. The log orders `Export`, `Commit` and the final job against `Close` and `Cancel`, so no clock is needed.
5. **A claim for each pair of id and output.** A failed export could then be rescued to another output. Rejected: two spellings of one output would be two claims.

## What decides between 1 and 4

Safety does not depend on this choice, only the cost of a failure does. Before the last job, bad data and cancellations close the id, and faults and refusals
leave it open. After it, the id closes only for a cause that is marked `Undeliverable` or `ResultGone`.

- **Wrong guess: the failure's kind is enough.** The first version closed on `Data` and `Invalid` after the job too. But S3's `ExpiredToken` is `Data`, and a wrong
  `--partition-by` in `job wait` is `Invalid`. Three existing tests lost a finished job that way. Hence the list of causes, where an omission costs only a 4.
- **Exit code 3 became 4** for a write with a request id. It leaves the id open, and launch times had been all that kept a twin from publishing after it.
- **Exit code 2 stays.** A command with bad SQL or a missing input must not spend the id. It exits with 4 if another attempt has begun. One that the cluster has
  not yet heard of is judged on its own when it comes, like the corrected command.
- **A failed copy to another output closes nothing,** and a successful one settles nothing (bug 1502).

## What else had to change

- An earlier job's failure no longer marks its statement as failed, since `job wait` would say so before the id was closed.
- An attempt that dies after its `Export` step stays listed, because it may only be paused. Later failures of that request exit with 4, and a retry can still succeed.
- An exporter ends its entry with the record of its outcome. A step of its own would have left a moment in which `job cancel` could call a published request failed.
- `night.sh` had fixed ids, so one failure would have ended a night for good. It notes closed ids in the lake, and not in the cluster: a new cluster would not know
  that the first id was closed, and would run it after the second had committed.

## Cost

An export on a standing cluster takes one more log entry and two reads of the leader, and now needs a majority at its commit. The catalog keeps 8 bytes for each of the
last 8,192 closed ids. The client lost its reading of `/proc/self/stat`, its two probes of the leader's clock, and its search through the list of other attempts.

## Limits

A closed id is known only to its cluster, and a client of 0.3.1 exports without asking. A `run` without a request id that fails with 1 closes nothing, so that
`job wait --output` can still rescue its result.

## How a request writes

A retry that added `--replace-partitions` found its receipt, exited with 0 and replaced nothing (1513). One that dropped the flag could append a day that was to be replaced.

| Option | Verdict |
|---|---|
| Put the flag among the planner's options | No: a retry may copy its result to any other output, in any way |
| Keep 0.3.1's second digest, and tag the first | No: a Delta table keeps 31 bits of each, and a tag that cannot be mistaken for an old digest would take half |
| Hash the digests again, and keep the mode in fixed bits | Chosen. One bit is the flag, and 16 are the partition columns, so `job wait` can leave either out, and the refusal can name the difference |

The cluster records the flag with a digest of the output's path, so it also refuses a retry whose output has no receipt yet. It leaves out `--partition-by`, which a retry may correct until something is written.
A job without a request id had the same hole in `job wait`, so its append to a Delta table now records the version 1.
The first version also took a rerun into an emptied folder for another request if it added the flag, which it must once other reruns have filled the folder. An existing test showed that. Rows that are gone bind no mode.
A record of 0.3.1 has no mode, and still counts for any retry. The cost is that 0.3.1 takes a new record for another request's. It refuses, and writes nothing.

## The bound request

Each release had XORed or added what it learnt to compare into a field that older ones ignored: views into the options, declared columns into a count of files, a lake table's columns into the files' digests, inserts into a receipt's low bits.
`BoundRequest` has a field and a rule for each, and outputs record a plain hash of it. Receipts thereby also cover a lake table's columns.

- **A list with an entry for each table** would name the table that has changed. It was not built: the catalog keeps 9,216 requests, a statement may read hundreds of tables, and a receipt has room for two digests anyway.
- **Wrong guess: the old digests need only be read.** A cluster that is not finalized drops the bound form, and `job wait` has only what the cluster has kept. So such a request still records the old digests, with its mode.
- Both forms are sent and kept, so that a client of 0.3.1 can retry. The old ones are in `fingerprint/old.rs` of `control` and of `client`, and in `output/old_digests.rs`.
- A change to a lake table keeps its digest. It is already one hash of each part, and a new layout would only have made 0.3.1 refuse its retries.

## A touched input

`chmod` beside a large job failed it, and so spent its request id (797). The id now passes to a successor, as after a lost race. Accepting the job creates the claim, since a separate `Begin` would let a client that is killed
during planning block corrected SQL. Only a job with local files that have no digests asks for this.

- A successor writes under the request's first id, or a retry on another cluster would append twice. The catalog keeps that id with the successor, which can outlast the first job's record.
- A restarted export is forgotten like any export. Counted among the saves, as restarted changes are, it would have missed the filter that keeps a late repeat from replacing newer partitions.
- `job cancel` could meet a job that had just failed and passed its id on, and call the request failed. It now follows the successor.
- Accepting the same id a second time would have needed no successor, but workers name their runs by the job's id.

## Under the simulator

`tools/sim/src/requests.rs` runs overlapping attempts at exports and lake commits, which pause, die or fail between any two steps, beside cancellations, touched inputs and every fault of the cluster. No request may be both published and reported as failed.
In 1,500 seeds, with 14,035 publications, 42,685 reported failures and 5,225 restarts, none was. CI runs 150 seeds, in about 20 processor seconds. Seed 0 catches both planted bugs: publishing without the claim, and reporting a failure without closing the id.
The control plane is real, and the client's steps are a model of `failure.rs`, so `twins.py` still tests that file.

## Two holes that a model tester found

- **An export that began before `cluster finalize`** had decided at its start that there was no claim to pass, and published after `job cancel`. It now reads the cluster's version just before it publishes.
  That left a client that is paused between the reading and its commit. So finalizing also marks every export that the cluster knows as begun, and none of those ids can be closed.
  The first test of this passed without the fix, because its client was paused before an earlier check that refuses closed ids.
- **A later attempt could close the id of a published export,** since the catalog forgot an attempt once it had succeeded. The tester's lead needs a result that has expired, after ten minutes, and an output that its reader has moved.
  The catalog now keeps the entry of an attempt that has published, among the last 8,192, and no id with such an entry can be closed. A scenario tests that rule.
  A first case on real processes, with a dropped record and wrong keys, passed without the fix too, and was not kept.

That rule broke the fix of bug 1516, which CI showed: `nightly.sh` took a new try after exit code 1, and a published try whose result is gone now exits with 4. The script now takes a new try for that cause too, which is safe because each try replaces the day.

**A successor took a new place in the order of requests.** A model tester found this loss before any release had it. If the first client had died, the retry submitted the successor
as its own job, compared nothing, and replaced the partition of a request that had come meanwhile. The wrong guess was that a job's submitter always overlaps everything written since its request began.
A successor that another client submits now has the first job's time and no rank, so it is delivered as a late result, and refuses newer rows.

## The exact rules

The manual of 0.4.0 leaves out these details.

An export can never be made, and so closes its id, if its result has expired, a value does not fit, or the output's rows may be newer. One Bloom
filter keeps the old ids of saves, and grows while half of the catalog's memory is free. A second keeps those of exports, so that a late repeat
replaces no newer partition.

## An Iceberg table that was dropped and made again

Its ids went with it, so the retry of a DELETE that had succeeded emptied the new table. The cluster's claim still says that the id has committed. So a statement that changes rows is
refused if the claim says so and the table does not. It exits with 2, like the retry of a forgotten save. Exiting with 0 would hide an id that was used again for another table. Delta is left alone: its DROP keeps the log, and removing
its folder is the documented way to start afresh. A cluster that has forgotten the id cannot tell.
