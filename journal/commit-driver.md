# One outcome for each write

**The problem.** A review found that about twelve decisions matched the words of messages, that the command and the gateway
each had a loop over a statement's steps, and that only some destinations recorded a request's id. Bugs 712, 723, 727, 902
and 914 came from that. The options below were judged by reading. None of the rejected ones was built or timed.

## Causes

`Failure` has a `Cause` beside its kind. The kind gives the exit code, and the cause says what a program may do next.

| Option | Why not |
|---|---|
| More variants of `FailureKind` | The kinds are in users' JSON and in the catalog's outcomes, and a client of 0.3.0 could not decode a new one |
| No cause on a cluster of format 12 | Concurrent changes would stop restarting for as long as an upgrade is not finalized |

So the words are still read in one place, where a value of an older format is decoded. They are anchored at the start of
the message, and the kind must fit. The scheduler still reads messages to tell a lack of memory or a full disk. That
decides only where a task is retried.

**A wrong guess.** `#[serde(from)]` seemed the short way. A second `From` for `Failure` broke the inference of `?` in other crates.

## The driver

`CheckedQuery::run` is the only loop. A `Frontend` runs the jobs, cancels and delivers. The shell runs the command, and so
shares it. A statement restarts only if its error is a plain failure and its `PublicationRecord` has nothing sent. The
gateway had no such record, and now has one for each statement.

## Claims

Before its first job, an attempt claims its request id in the catalog, with digests of its SQL, destination and paths. The job
that has the id replaces the claim by the whole fingerprint. For a lake table the claim stays, and the table compares the input.

| Option | Why not |
|---|---|
| Compare the input in the claim too | A MERGE whose client was killed before its commit could not be retried once its source had grown |
| Let any failure spend the id | In 0.3.0 a MERGE that meets duplicate keys can be retried after the source is repaired |
| Let the latest attempt take the claim over | Two healthy attempts would stop each other |
| An empty job as the claim | `job wait` would confirm a change that has not committed |

An attempt that is about to report a failure gives the claim up, which revokes the attempts that have begun. The catalog
refuses their last job. It cannot refuse a lake commit, so an attempt says first that it is about to commit, and from then on
another's failure is an unknown outcome. If such an attempt is killed, retries that fail exit with 4 until one succeeds.

A request with nothing to do, as CREATE TABLE IF NOT EXISTS may be, does get an empty job. That works in format 12 too.

## Row counts

A change to a cluster table commits without its client, so its last job carries the range of rows that the earlier jobs
counted, and the leader fails the job outside it. The test is `a_swap_whose_rows_do_not_add_up_changes_nothing`.

**Cost.** One log entry for each change with a request id, two for a lake table's, and up to 8,192 claims of about 100 bytes in
the catalog. Claims and row counts are of format 13, so they begin when the upgrade is finalized. Nothing was timed.
