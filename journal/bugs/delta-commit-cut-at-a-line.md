# A commit that had lost its last lines was read as whole

Bug 749, found by an independent model tester of the known issues.

**How it showed.** A sum lacked a partition after the commit file was cut at the end of a line.

**Cause.** Nothing in a commit says how long it is.

**Fix.** The store through which the kernel reads and writes puts the number of lines into each commit's `commitInfo`, and checks it in each commit that it reads.

**Test.** `a_delta_commit_that_is_cut_at_the_end_of_a_line_is_refused` in `tools/reproductions/lakes.py`. `counted_commits.rs` cuts at every line.

**Cost.** A commit is read whole before it is parsed. Commits of 0.3.0 and of other writers have no count. Their `operationMetrics` mean different things for each operation and engine, so they are not used.
