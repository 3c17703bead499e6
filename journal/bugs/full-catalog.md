# A full catalog stopped queries of the tables that exist

Bug 103 of the audit of `bdc434ae`.

**How it showed.** The save that crossed the catalog's budget succeeded. Every job was then refused with exit code 3, until a table was dropped.

**Cause.** An upload was checked without its schema, and a job's result not at all. Every submission was checked, even if it saved nothing.

**Fix.** The leader refuses a save that would not fit once the version that it replaces has gone. A job that saves nothing is refused only if the catalog
is over its budget, and either results already take an eighth of that budget, or retired versions take all of it. So a catalog that 0.2.0 overfilled can
be read too. The sizes that are counted are now constants, because a command's effect depended on `size_of`.

At first, dropped and replaced versions still got requests refused until their purge (bug 142), which takes 2 s, or 15 s after a change of leader. They could also fail a job at its end.
A request that only those keep out now waits for the purge, and the check at the end of a save leaves them out.

**Test.** `a_save_that_overfills_the_catalog_is_refused_and_tables_can_still_be_read` in `crates/control/control/tests/scenarios/tables.rs`,
and those in `full_catalog.rs` beside it.

**Cost.** The catalog may exceed its budget by an eighth, which is 0.5% of the memory cap. A job whose files do not fit fails at its end. Until
`cluster finalize`, a full catalog still refuses a query over so many external files that their list must be stored.
