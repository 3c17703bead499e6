# A percentile failed if the holders of its first job's result were lost

Bug 119 of the audit of `bdc434ae`.

**How it showed.** Three workers of seven were killed between the two jobs of a percentile, and the statement failed although its input was left.

**Cause.** An intermediate result is a stored file with three replicas, and has no lineage.

**Fix.** If a failure says that no replica of such a result could be read, the command or the gateway binds the statement anew and runs it again, at most twice. That happens only
if its final job was never submitted or has failed, and nothing has been printed. The audit no longer excuses such failures.

**Test.** `a_percentile_survives_the_loss_of_a_minority_between_its_two_jobs` in `tools/reproductions/known.py` showed the bug, but leaves one of the four replicas that there
are now. `a_statement_starts_again_if_its_final_job_fails_for_a_lost_result` in `tools/reproductions/output.py` forces the restart. It waits 20 s for the task's retries.
It keeps the final job in the queue until the result is lost, since a job that runs preempts a stalled one within 3 s.

**Cost.** A statement that starts again repeats all of its work, and its final job may get another id.

**A statement that ends in the client printed its header first** (bug 157), and could then not start again. Its first batch is now computed before anything is delivered, in
the gateway too. A loss after that is like the loss of any result during its download. The test is
`a_statement_that_ends_in_the_client_starts_again_until_it_has_printed_a_row` in `tools/reproductions/output.py`.

**A final job cannot start again under a request id or `--detach`** (bug 157). So an intermediate result now has one more replica than the largest minority has workers, up to the
four that a file can have. From seven workers on, that writes a third more for it. The test is `a_percentile_with_a_request_id_survives_the_loss_of_a_minority_in_its_second_job`.

**What is left** of bug 157 needs nine workers or more, or fewer failure domains than those replicas. A request id keeps the outcome of its job, and the audit reports such a
failure. A second job under a derived id was considered, but every retry, `job wait` and each output's record would have to follow the chain, and a client of
0.2.0 would not: it would exit with 1 for a request that has published. The leader could recompute the result if it kept the earlier job's plan, which changes the log's format. The expected failure is
`a_percentile_with_a_request_id_survives_the_loss_of_four_workers_of_nine`.

**In 0.3.0** a percentile is [one job](../cutting-into-stages.md), whose lost files are recomputed, so that case holds too. The tests named above were [changed or deleted](../replaced-tests.md#one-engine-copies-of-runs-and-elastic-workers).
