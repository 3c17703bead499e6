# A request id that was reused after an insert into its input gave the old answer

Bug 44 of the audit of `bdc434ae`.

**How it showed.** A count with a request id was repeated after an INSERT into its table, and printed the first count with exit code 0.

**Cause.** A fingerprint had each table's version, which an insert keeps.

**Fix.** The fingerprint's details have the number of files in the cluster tables that the request reads. The table that it saves to is left out, so
an INSERT that reads its own table is still recognized. The refusal says whether the earlier job has published, so that nobody runs an INSERT twice on
its advice.

**Test.** `a_request_is_not_a_retry_after_an_insert_into_its_input` in `crates/control/control/tests/scenarios/request_ids.rs`, and
`a_request_id_is_refused_after_an_insert_into_its_input` in `tools/reproductions/known.py`.

**Cost.** Format version 11. It takes effect for requests that a client of this release first submits after `cluster finalize`. A retry over a table
that takes inserts all the time is now usually refused, and `job wait` gives its outcome.
