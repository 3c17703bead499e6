# A request id that was reused after an insert into its input gave the old answer

Bug 44 of the audit of `bdc434ae`.

**How it showed.** A count with a request id was repeated after an INSERT into its table, and printed the first count with exit code 0.

**Cause.** A fingerprint had each table's version, which an insert keeps.

**Fix.** The fingerprint's details have the number of files in the cluster tables that the request reads. The table that it saves to is left out, so
an INSERT that reads its own table is still recognized. The refusal says whether the earlier job has published, so that nobody runs an INSERT twice on
its advice.

A statement that ends in the client has no job, so only the two digests in its output tell a retry from a new request. It now records the second digest
twice, once with the number of files in its lowest bits. Release 0.2.0 needs only one digest to match, and a record without that mark is compared as before.

**Test.** `a_request_is_not_a_retry_after_an_insert_into_its_input` in `crates/control/control/tests/scenarios/request_ids.rs`,
`an_output_is_not_that_of_a_request_whose_input_has_had_an_insert_since` in `crates/programs/client/src/output/owner.rs`, and
`a_request_id_is_refused_after_an_insert_into_its_input` in `tools/reproductions/known.py`.

**Cost.** Format version 11. It takes effect for requests that a client of this release first submits after `cluster finalize`. A retry over a table
that takes inserts all the time is now usually refused, and `job wait` gives its outcome. The mark needs no finalization. It takes the place of the
digest of the listed files, so an output no longer recognizes a request that reads a cluster table and also files, if a filter on `now()` selects other files.
