# A PUT was signed again as if it had no body

Bug 2411, found by an independent model tester of object stores.

**How it showed.** A commit to a bucket in another region, or just after a role's keys had expired, was refused with XAmzContentSHA256Mismatch.

**Cause.** Two places signed a request again without its digest, and the library cannot hash the body of a PUT.

**Fix.** Both call `sign_again`, which passes on the digest that the request had.

**Test.** `a_catalog_in_another_region_can_be_written` and `an_export_goes_on_if_the_keys_expire_at_a_write` in `tools/reproductions/s3_protocol.py`.

**Cost.** None.
