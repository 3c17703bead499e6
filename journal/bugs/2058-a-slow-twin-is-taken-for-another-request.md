# A slow attempt at a DELETE was taken for another request

Bug 2058, found by an independent model tester of request ids.

**How it showed.** Its table was altered and a twin succeeded. The slow attempt then said that the id belonged to another request, and exited with 4.

**Cause.** The client left the statement's own table out when it asked about a retry, but the catalog compared it when the job was submitted.

**Fix.** Both use `RequestFingerprint::without_own_table`. The catalog does so from format 15 on.

**Test.** `a_twin_that_began_before_a_replacement_gets_its_requests_outcome` in `tools/reproductions/records.py`.
