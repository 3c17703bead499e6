# The outcome of a lake commit, and what it checks

**Problem.** Testers lost or doubled rows in eight ways (bugs 691 to 696, 699 and 702). There were two commit loops with different rules, which both took
a missing id for proof that a commit had failed. A table was known by the text of its path, and reads were taken from plans that never ran.

## Outcomes

One loop, in `crates/data/lake/src/commit.rs`, serves changes and exports in both formats. It returns `Applied`, `NotApplied` or `Unknown`, and only
`NotApplied` can become the conflict on which a statement starts again.

| Proof that a sent commit failed | Verdict |
|---|---|
| The table lacks its id | Wrong. Delta expires ids, and Iceberg expires snapshots |
| The reply was a conflict | Wrong. S3's client, or a proxy, may have sent it twice |
| Keep every id in an Iceberg property | Does nothing for Delta, and ids of single runs would push out those of requests |
| Another commit has the version or the sequence number that it was sent for | Chosen. Only one commit can take that position |

A position that is still free proves failure only if no request can be in flight: after a local put, or a catalog's 409. With that proof a rejected
commit's files can be removed, which they were not after a lost race.

## Reads

The commit looks at every version after the one that the planner read. It used to start from the one that the writer had opened, and a rollback
between the two would have hidden a stale read.

The first idea was to open one table for each UUID. That is wrong, since `#version=3` and a `cp -r` have the UUID too. So the UUID only decides
which names are checked, and each is opened through its own path. A commit between the opening of two names would let
`DELETE FROM t WHERE id NOT IN (SELECT id FROM same)` delete new rows. So a name must have the target's version, or one version both before and after
the target is opened.

The writer is in the client and the reader in the planner process, so a table is still loaded twice. The commit compares their UUIDs.

## Row counts

Before a DELETE, UPDATE, MERGE or OPTIMIZE commits, its written rows must equal the live rows of the removed files, less those deleted, plus those
inserted. The footers give those rows, at one read for each removed file. A MERGE tallies updates and deletions together, so it gets only a range.
Files with equality deletes cannot be counted so. A cluster table is not checked, since its commit is the end of its job, whose plan would need the count.
