# A job's result gained the rows that were later inserted into its table

Bug 26 of the audit of `bdc434ae`.

**How it showed.** After `run --save totals` and an INSERT INTO totals, `job wait`, a retry with the same request id, or a slow `--output`
delivered the inserted rows too, with exit code 0.

**Cause.** An insert adds its files to the version that the job made, and the leader answered a request for the job's result with all the
files of that version.

**Fix.** The leader returns only the first files, which add up to the bytes and the rows that the catalog remembers as the job's output. If
it has forgotten the job, or the table came from an upload, it says that the result is gone. The table can still be read by its name.

**Test.** `a_result_does_not_gain_the_files_of_later_inserts` and `a_table_is_no_result_if_nothing_says_which_files_it_began_with` in
`crates/control/control/tests/scenarios/results.rs`.

**Cost.** None. It takes effect as soon as the leader runs this release.
