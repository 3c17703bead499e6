# A closed pipe gave exit code 0 although the work was not done

Bug 8 of the audit of `bdc434ae`.

**How it showed.** With `| head`, a script stopped at its first query and exited with 0, so its CREATE TABLE never ran. `EXPLAIN ANALYZE --save` saved
nothing, and `job wait --json` exited with 0 for a failed job.

**Cause.** A broken pipe ended the command wherever it was met, and was then reported as success.

**Fix.** The functions that print ignore a closed pipe, and the command goes on. No error is turned into success, and an error in printing never
replaces the outcome of a job.

**Test.** `a_closed_pipe_neither_skips_work_nor_hides_a_failure` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** A script whose reader has gone now runs to its end.
