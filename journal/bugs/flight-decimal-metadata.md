# JDBC knew no decimal's precision or scale

Bug 893, found by an independent model tester of release 0.3.0.

**How it showed.** The metadata of results and prepared statements gave 0 for both.

**Cause.** The driver reads them from Flight SQL's column metadata, which the gateway did not set.

**Fix.** Every schema that the gateway sends has both.

**Test.** `jdbc_is_told_a_decimals_precision_and_scale` in `tools/reproductions/connectors.py`.

**Cost.** None.
