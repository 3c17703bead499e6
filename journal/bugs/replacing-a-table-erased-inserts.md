# Replacing a table with rows computed from it erased the inserts that were confirmed meanwhile

Bug 1 of the audit of `bdc434ae`.

**How it showed.** `CREATE OR REPLACE TABLE t AS SELECT * FROM t` and a concurrent `INSERT INTO t` both exited with 0, and the inserted rows were
gone. So did any statement or `--save` that replaced a table which it read.

**Cause.** The save had the mode `Replace`, which the catalog accepts whatever has happened to the table.

**Fix.** If any table that a statement opened has the name of its destination, the save has the new mode `ReplaceUnchanged`, with the version and the
number of files that were read. The catalog checks both when it accepts the job, and in the entry that publishes. All of a statement's tables are
opened in one place, so this covers subqueries, other spellings, several jobs and statements that end in the client.

At first that left gaps before `cluster finalize` and for clients of 0.2.0, through which a loop of compactions still erased inserts. Now:

- Before finalization, a client sends the mode to any leader of this release. The leader waits until it has applied every entry that it proposed for
  that table, checks the condition, and logs a plain replacement. It ends a job in the same way. If a snapshot of version 10 has lost the state that
  the job read, the job's plan gives the number of files, or else the job fails. The version that it read is the last of those that it pins,
  after a gap. Every snapshot keeps that, so the job also notices a drop or a replacement, before and after finalization.
- A leader of 0.2.0 checks nothing, and a check in the client lost 15 of 44 inserts in a race. So a client sends that leader an insert into a version
  that never exists. The leader refuses it, unless its predecessor accepted an earlier try, which a refusal by the client itself would have denied.
- Such a leader may also take over a job, as in a rollback. It gives tasks only to workers of its own build. So the job's physical plan is logged as one
  of version 11, which those workers refuse, and the job fails.
- A client of 0.2.0 keeps its table open until the save, on the same connections. The leader gives such a save the condition itself.

**Test.** `a_table_is_not_replaced_by_what_was_computed_before_an_insert` and the eight tests after it
in `crates/control/control/tests/scenarios/tables.rs`, and `compacting_a_table_keeps_a_confirmed_insert` in `tools/reproductions/saved.py`.
The client has `a_leader_of_version_10_is_never_asked_to_replace_a_table_that_was_read` in `crates/programs/client/src/leader.rs`.

**Cost.** Format version 11. Such a statement now fails if the table changes while it runs, so a table is compacted only in a pause of its inserts.
It is refused with exit code 3 while a worker of 0.2.0 leads. What remains needs a client of 0.2.0:

- Nothing protects what it submits to a leader of 0.2.0.
- A client of 0.2.0 is protected only against inserts, and only if the leader can match its save with its reader. A new leader cannot know what the reader
  saw, and misses the inserts from before it first hears from it. A gateway of 0.2.0 shares its connections between statements, so it can be refused a
  replacement that did not read the table, while another statement has had that table open since before an insert.
