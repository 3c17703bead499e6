# An answer from S3 that was cut short failed a statement

Bug 842, found by an independent model tester of the known issues.

**How it showed.** An UPDATE failed when the completion of an upload, or a 404, lost its end.

**Cause.** The library does not retry an error in a body that it reads itself.

**Fix.** The body of every refusal is read by our HTTP client, where a cut counts as an interruption. A completion is repeated, and then finds its object.

**Test.** `an_answer_from_s3_that_is_cut_short_is_retried` in `tools/reproductions/limits.py`.

**Cost.** None.
