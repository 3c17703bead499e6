# No work runs in a format older than 13

## The problem

Bugs 1246 and 1368 were wrong answers, and 1106 a broken promise, with one cause. A plan of format 12 has no room for what the
sample of a text file showed, so the scan cannot check it. A cluster stayed in format 12 until `cluster finalize`, and nothing made an operator run that.
Each fix of 0.3.1 also needed a second path for such clusters, in the client and in the workers.

## Options

| Option | Why not, or why |
|---|---|
| Bind the statement again for an old cluster, with a guard of `regexp_like` | It doubles the time of the scan, mends only 1368, and adds a third path. Not built |
| Refuse only the statements whose plans lose something | Every later field would need the same care. Not built |
| Raise `OLDEST` to 13, and nothing else | A worker would *encode* in 13 while the catalog *applied* the rules of 12, until some change of the membership happened to raise the version. A leader would serve in between |
| Raise `OLDEST`, and migrate with one entry before there is a leader | Chosen |

## The design

- **The migration is a finalization that nobody has to ask for.** A Raft leader whose membership has an older version proposes the entry that `cluster finalize` would.
  It does not wait for members that are down, since the cluster must open with a majority. It proposes at once: waiting for its next tick failed two tests in which a sole member must commit within 100 ms.
- **The gate is in consensus.** Until a worker has applied that entry, it reports no leader. So the leader's role does not exist, and no session opens.
  The first idea was to lengthen the new leader's sync. That leaves out crash reports, which are proposed during a sync, and new workers that follow a leader of 0.3.1 in format 12.
- **A worker stores its log in the old version until then,** and takes no snapshot. Otherwise one worker that was upgraded too early would write a record of
  format 13 when it starts, and 0.3.0 could never open its folder again, although the cluster had refused the new release.
- **A job that is open at the migration fails,** as those of 0.2 did. Its plan has already lost its checks.
- **The client refuses too,** because workers of 0.3.1 speak 13 while their cluster is still in 12. Only `cluster status`, `remove` and `finalize` go on.

The migration goes to 13 and not to 14, so that it is also safe beside workers of 0.3.1.

## What it costs

An upgrade from 0.3.0 needs a stop, or 0.3.1 in between. The migration itself is two log entries, once.

## What must stay

Whatever decides the effect of an old log entry stays, since a folder is replayed from its last snapshot. So do the golden files of version 12:
`encode_oldest` still labels a plan with the oldest version that holds it, and fingerprints hash those bytes.

## What was deleted

- Request ids without claims, and the round trip in which each client first asked for the cluster's version.
- The client's own resolving of names, its check of a new schema, and opening a table by name in place of by state.
- Tables that dropped the lengths of `CHAR(n)` and `VARCHAR(n)`, and plans without the digests of their files.
- The calls by which one worker had another verify a replica. All such requests go through the leader.
- The leader's search for heirs of a purged version, and its checks of whether a holder or a new leader knows format 13.

A wrong guess: that only stored failures still carry their cause in their words. A worker's export outcome was sent in the oldest version that could hold it,
and a cause is optional, so it went out in version 10 without one. An error now takes the oldest version that decodes to the same value.

## The same for format 13

[Four more bugs](bugs/1908-clients-of-0.3.1-on-newer-workers.md) needed a client or a worker of 0.3.1, so `OLDEST` rose to 14, by the same migration. That deleted the client's failures that could not close
an id, its revocations, the leader's clock in claims, the planner's knowledge of the cluster's version, and the checks before a spill store or a pass was used. The catalog keeps
what old entries do, and the old fingerprints stay for stored requests and receipts.
