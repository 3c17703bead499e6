# Format version 12: old data, but no old programs

## The problem

Release 0.2.1 could run beside 0.2.0. That took a leader that guessed what an old client had read, a second way to enforce a conditional save, and checks of the
cluster version in 17 files. Release 0.3 changes the plan, the handshake and how a cluster is founded, so running beside 0.2 would have needed a converter for each.
Stored data must still open. Raising `OLDEST` alone made a worker refuse a log of version 10.

## Options

| Option | Why not, or why |
|---|---|
| Keep the cluster at its old version until `cluster finalize` | Every new feature needs a check, and a fallback or a refusal. A query of local files would not run at all until then |
| Rewrite each data folder at its first start | Workers hold different prefixes of the log, and an entry that is not yet committed must keep its meaning. A crash in the rewrite needs a protocol too |
| **Replay the old log, and continue it in version 12** | Each record and entry already names its version. Old and new workers cannot talk, so a mixed cluster is merely partitioned |

The price is that there is no rolling back from 0.3 to 0.2, except from copies of the folders.

## Old plans

The first guess was that an old plan need not be decoded, since its job will never run again. That is wrong for replay. Whether `Accept` succeeded depended on the size of the plan
*after* the catalog had listed its tables' files there. A replay that accepted what the old release had refused would take a later try of the same id for a duplicate, and
publish its result with the first try's condition. So `old_plan.rs` keeps the old layout up to the inputs, in about 50 lines, and produces the same bytes.

## What went

`old_clients.rs`, `save_condition.rs`, the client's stand-in for a conditional save, and the rewrite of plans for old workers. The tests of those went too. Tests that ran once
for each cluster version now run once. Three tests that covered only the stand-in now state the condition, as a client does. The simulator's clients had relied on the leader
to infer it. They state it now, so such a save can be refused when it is submitted. The checker allows that under the same test as a failure at its end: a rival change must exist.

The test of stored data uses what the two releases themselves wrote: three workers' folders with an open job, and plain, partitioned and Delta outputs.
