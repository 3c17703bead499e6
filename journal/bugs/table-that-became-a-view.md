# A request id overlooked that its table had become a view

Bug 991, found by an independent model tester of recorded histories.

**How it showed.** The request exited with 0 and the old rows.

**Cause.** A first try without definitions was taken for one of 0.3.0, which recorded none.

**Fix.** A fingerprint of format 13 says that it covers definitions.

**Test.** `a_request_id_notices_that_its_table_has_become_a_view` in `tools/reproductions/request_ids.py`.

**Cost.** Up to six bytes for each remembered id.
