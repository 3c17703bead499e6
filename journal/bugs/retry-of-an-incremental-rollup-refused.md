# The retry of a job that had replaced one of its inputs was refused, with advice to run it again

Bug 38 of the audit of `bdc434ae`.

**How it showed.** A statement added a day to running totals and saved them under their own name. Its retry exited with 2 and advised a new request
id, which added the day twice.

**Cause.** The versions of several inputs were hashed together, so the exception for a job that replaced its own input applied only to a statement
with one.

**Fix.** A fingerprint also has the version of its destination apart from the digest of its other inputs, and two fingerprints that both have these
details are compared by them. The combined digest is unchanged, and is what older requests and the markers of exports are compared by. Every refusal
now says whether the earlier job has succeeded, has failed or is still open.

**Test.** `a_job_that_replaced_one_of_two_inputs_is_recognized_until_either_changes` in `crates/control/control/tests/scenarios/request_ids.rs`, and
`a_retry_gets_its_job_when_that_replaced_one_of_two_inputs` in `tools/reproductions/saved.py`.

**Cost.** Format version 11, and about 50 more bytes for each of the 8,192 remembered request ids. It takes effect for requests that a client of this
release first submits after `cluster finalize`. The retry of an earlier one is still refused, but a leader of this release then says that its job has
published.
