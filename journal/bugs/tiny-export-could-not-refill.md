# A tiny export could not refill its output after 10 minutes

Bug 981, found by an independent model tester of recorded histories.

**How it showed.** After `rm -r out/*`, repeating a tiny request failed, because its result had expired.

**Cause.** A tiny export with a request id had become a job, so that it has an order. Its retry could only fetch that job's result.

**Fix.** If the output has the request's receipt but not its rows, the result is gone and the input is unchanged, the client computes the rows, as it does without a cluster.

**Test.** `a_tiny_export_refills_its_output_after_its_result_has_expired` in `crates/programs/cli/tests/commands/refills.rs`.

**Cost.** It caused bug 1116, and kept [bug 1115](refill-read-the-clock-again.md).
