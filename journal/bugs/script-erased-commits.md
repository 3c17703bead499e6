# A script erased commits to an output that an earlier statement had read

Bug 244, which the fixes of bugs [284](delta-rewrite-erased-appends.md) and [291](job-wait-erased-commits.md) left.

**How it showed.** A script copied a Delta table or a folder into a table of the cluster, and its last statement replaced the source's partitions from that copy.
What another writer had committed in between was erased, with exit code 0.

**Cause.** Only the paths of the last statement were compared with the output.

**Fix.** Each statement on a cluster hands the digests of its paths on to the next. If one overlaps the output, its partitions must be unchanged since the
command started, even if the last statement starts again. The digests also go into the last job's record, so `job wait` makes its check too.

**Test.** `a_script_erases_no_commit_to_an_output_that_an_earlier_statement_has_read` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** The export also fails if the earlier statement's rows never reached the last one. Separate commands know nothing of each other's input.
