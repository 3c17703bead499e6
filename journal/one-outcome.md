# One outcome for each request id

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

## Designed, and not built

- **A touched input (797).** The job with a request id would pass that id to a successor, as after a lost race, and accepting it would create the claim. A separate
  `Begin` would let a client that is killed during planning block corrected SQL. The catch is that an output's receipts name the job, so a successor must write under the
  first id, or a retry on another cluster would append twice.
- **How a request writes (1513).** An output's digests must differ for an append and a replacement, and both must differ from those of 0.3.1, which stay accepted.
  `job wait` without the flag must accept either.
- **The bound request** in place of the XORed fingerprints. Old ids can be compared only by computing the old digests, so that code can be set apart, but not deleted.
- **The simulator** does not run this protocol yet. `scenarios/claims.rs` tests it on the real control plane, and `twins.py` on real processes.

## Two holes that a model tester found

- **An export that began before `cluster finalize`** had decided at its start that there was no claim to pass, and published after `job cancel`. It now reads the cluster's version just before it publishes.
  That left a client that is paused between the reading and its commit. So finalizing also marks every export that the cluster knows as begun, and none of those ids can be closed.
  The first test of this passed without the fix, because its client was paused before an earlier check that refuses closed ids.
- **A later attempt could close the id of a published export,** since the catalog forgot an attempt once it had succeeded. The tester's lead needs a result that has expired, after ten minutes, and an output that its reader has moved.
  The catalog now keeps the entry of an attempt that has published, among the last 8,192, and no id with such an entry can be closed. A scenario tests that rule.
  A first case on real processes, with a dropped record and wrong keys, passed without the fix too, and was not kept.

That rule broke the fix of bug 1516, which CI showed: `nightly.sh` took a new try after exit code 1, and a published try whose result is gone now exits with 4. The script now takes a new try for that cause too, which is safe because each try replaces the day.
