# Replacing a table with rows computed from it erased the inserts that were confirmed meanwhile

Bug 1 of the audit of `bdc434ae`.

**How it showed.** `CREATE OR REPLACE TABLE t AS SELECT * FROM t` and a concurrent `INSERT INTO t` both exited with 0, and the inserted rows were
gone. So did any statement or `--save` that replaced a table which it read.

**Cause.** The save had the mode `Replace`, which the catalog accepts whatever has happened to the table.

**Fix.** If any table that a statement opened has the name of its destination, the save has the new mode `ReplaceUnchanged`, with the version and the
number of files that were read. The catalog checks both when it accepts the job, and in the entry that publishes. All of a statement's tables are
opened in one place, so this covers subqueries, other spellings, several jobs and statements that end in the client.

**Test.** `a_table_is_not_replaced_by_what_was_computed_before_an_insert` and `a_job_without_a_condition_does_not_replace_its_input_after_an_insert`
in `crates/control/control/tests/scenarios/tables.rs`, and `compacting_a_table_keeps_a_confirmed_insert` in `tools/reproductions/saved.py`.

**Cost.** Format version 11. Such a statement now fails if the table changes while it runs, so a table is compacted only in a pause of its inserts.
The catalog decides only after `cluster finalize`. Before that, the client checks the table just before it publishes or submits, and a leader of this
release checks it again before it ends a job. Those checks miss an insert that commits in the same instant, and a leader that has restored the job
from a snapshot of version 10 cannot make its own. A client of 0.2.0 gets only the leader's check, and only if its last job reads the table.
