# Managing lake tables in SQL

**Problem.** In a trial of eight nightly loads, a team still needed Spark to replace, drop or roll back a table, and had to register each catalog
table by hand.

## Names

| Option | Outcome |
|---|---|
| A third part in every name, key and catalog entry | Not built. It changes stored formats, for tables that the cluster never stores |
| Register each table as a remembered path | It is what users complained of |
| **`lake.ns.t` is the name `ns.t` in the schema `lake`, and resolves to a path in the client** | Chosen. Everything after resolution already handles paths, and nested namespaces need nothing more |

`VERSION AS OF` becomes the last part of a name before parsing, and then an option of the path. The parser's own support for versions was not turned on,
because it also takes the alias `at` for a clause. USE edits each statement's text, so that a view stores full names.

## One commit loop

CREATE OR REPLACE, ALTER and RESTORE are swaps whose definition is computed again on whichever version they are sent for. So they get the loop's
outcomes and request ids. In Iceberg each adds a snapshot, even to set a comment, because a sequence number is how a lost reply is settled.

Delta's kernel cannot replace metadata. It is shown a snapshot that has the new definition, and the committer adds the action.

A replacement that has any input with its table's UUID commits only on the version that it opened. Passing over appends, as other changes do, would
keep files that have the old columns.

## Overwriting the partitions of a result

| Option | Outcome |
|---|---|
| Remove, at the commit, the files of the partitions that were written | Not built. It is one job, but a cluster table has no partitions, so it would be a second mechanism |
| Fetch the distinct values, and overwrite with a constant condition | Not built. A backfill has more values than an expression may |
| **A semi-join with the result's distinct values** | Chosen. It is the existing steps of a change, for all three kinds of table |

The price is that the search may open every file's footer, and that two such statements on different partitions run one after the other. On a lake table the clause must
name exactly its partition columns. Otherwise `PARTITION (day)` on a table of days and hours would erase hours that Spark keeps.

## Dropping a Delta table from a folder

Nothing but the log says that the table exists, and no data file may go.

| Option | Outcome |
|---|---|
| Rename or delete the log | Not atomic in S3, and a concurrent commit would leave half a log |
| **A commit that removes all files, with a property that names its own version** | Chosen. RESTORE undoes it, and any other engine's later commit makes the table visible again |

A `--table` is still not dropped. For a remembered path DROP only forgets the name, and the same words should not empty a table because of a flag.

## Ids in Iceberg's REPLACE

The first version kept a column's id by its name, as the Java library does. Replacing a table that was partitioned by `day(ts)` with one whose `ts` is text then left Apache's test
catalog not answering. We take the cause to be that it binds the old spec to the new type. Such a column now gets a new id, and every spec is checked against the new schema before the commit.

## Iceberg's RESTORE

The first design was a new snapshot on top of the bad one, with the old manifests. But the Java library's incremental expiry deletes the files that an
expired ancestor lists as deleted, which would then be live. A plain rollback is safe, but takes no sequence number. So the new snapshot's parent is the
old one: a rollback and an empty append, in one commit. A replacement has no parent, as in Spark, so that a concurrent Spark job cannot validate across it.

## A catalog's errors

A 429 is not a possible commit, and is sent again. Other failed commits are retried for 45 s, where three tries took about 1 s (1564). A lasting 4xx exits with 2,
and names the request (1560). Manifests are named as the Java library names them, which SeaweedFS insists on (1528).

A bucket's region is learnt from the header of S3's refusal, and the request is signed again (1561). Asking each bucket first would cost every process a request, also
in its own region. The change of Amazon's host name has only a unit test.

## Altering a cluster table

A swap keeps its table's schema, and exports, recovery and late inserts all assume that each file has the table's columns. A version with new columns and old files
would change all three, and the log's format. So ADD COLUMN, comments and properties replace the table by a query of itself. That costs a rewrite, even for a comment.

## Grants

A name is judged by its text before any lookup, at each level of a view's expansion. Views that run with their owner's rights were not built, since the cluster does not record
who made one. Filtering the page was not built either: a job records no list of the tables that it reads, and its errors and hottest keys quote data. A limited user gets no page.

## dbt

An attached catalog has no views. Building view models as tables would make them stale without a word, so the adapter gives them the cluster's database. dbt's own snapshot goes through a
temporary table, and ours is one MERGE of the same query.

## Not built

Vended credentials must reach the workers, and be renewed during a job, without entering the Raft log. That needs a new message and credentials for each
prefix in the S3 client.
