# A NULL struct that `deltalake` had written stopped every change

Bug 1084, found by an independent model tester of connectors.

**How it showed.** A DELETE of another row failed. The fix of 751 caused it.

**Cause.** Spark's rule for a struct with a required field was applied to rows that are only copied.

**Fix.** It applies only to inserts, overwrites and exports.

**Test.** `a_null_struct_that_deltalake_wrote_does_not_stop_changes` in `tools/reproductions/lakes.py`.

**Cost.** An UPDATE or a MERGE can store such a NULL, as the protocol and `deltalake` allow.
